"""A worker's side of `server/optimizer_snapshots.py`. It runs on the node's thread."""

from typing import Protocol

import msgspec

from ltps.control.optimizer_messages import OptimizerSnapshotProvided, OptimizerSnapshotRequested
from ltps.exchange.assignment import Assignment, OptimizerSnapshot, WorkerState
from ltps.link.interfaces import Network, PeerId, Priority


class SnapshotSource(Protocol):
    """The optimizers that the script's thread runs."""

    position: tuple[int, int]
    """The script's generation, and the version of the weights."""
    is_reference: bool
    """Whether this worker is the one whose snapshot of that version is saved."""

    def take_snapshot(self, generation: int, version: int) -> OptimizerSnapshot | None:
        """Return None unless that is the `position`. It does not block."""

    def compute_checksum(self) -> int: ...


class OptimizerSnapshots:
    def __init__(self, network: Network) -> None:
        self.source: SnapshotSource | None = None
        """None unless the workers run an optimizer."""
        self.reply: OptimizerSnapshotProvided | None = None
        """To the latest `request_snapshot`."""
        self._network = network
        self._request: OptimizerSnapshotRequested | None = None
        self._server_id: PeerId | None = None
        """The server that has `_request`."""
        self._forwarded_requests: list[tuple[PeerId, OptimizerSnapshotRequested]] = []

    def get_version(self) -> int:
        return self.source.position[1] if self.source else 0

    def is_behind(self, generation: int, version: int) -> bool:
        return self.source is not None and self.source.position < (generation, version)

    def attach_snapshot(self, generation: int, state: WorkerState) -> WorkerState:
        if not (self.source and self.source.is_reference) or state.optimizer_snapshot:
            return state
        snapshot = self.source.take_snapshot(generation, state.step)
        return msgspec.structs.replace(state, optimizer_snapshot=snapshot)

    def request_snapshot(self, request: OptimizerSnapshotRequested) -> None:
        self._request, self._server_id, self.reply = request, None, None

    def request_final_weights(self, generation: int, version: int) -> bool:
        """Return whether they have arrived, or are not needed."""
        if self.source and (self._request is None or self._request.final_checksum is None):
            checksum = self.source.compute_checksum()
            self.request_snapshot(OptimizerSnapshotRequested(generation, version, None, checksum))
        return self.source is None or self.reply is not None

    def handle_message(
        self, source: PeerId, message: OptimizerSnapshotRequested | OptimizerSnapshotProvided
    ) -> None:
        if isinstance(message, OptimizerSnapshotRequested):
            self._forwarded_requests.append((source, message))
        elif message.request == self._request:
            self.reply = message

    def send_pending(self, assignment: Assignment, generation: int, has_finished: bool) -> None:
        """`generation` is that of the script, which a rewind does not change."""
        server, request = assignment.shard_servers[0], None if self.reply else self._request
        if request and request.generation < generation:
            request = None  # A rollback has ended the script's call.
        if request and (request.generation, self._server_id) != (
            assignment.generation,
            server.peer_id,
        ):
            self._request = msgspec.structs.replace(request, generation=assignment.generation)
            self._server_id = server.peer_id
            self._network.add_peer(server)
            self._network.send_message(server.peer_id, self._request)
        source = self.source if self.source and self.source.position[0] == generation else None
        for server_id, forwarded in list(self._forwarded_requests):
            is_behind = source and source.position[1] < forwarded.version
            if is_behind and not (has_finished or request):
                continue
            self._forwarded_requests.remove((server_id, forwarded))
            snapshot = source.take_snapshot(generation, forwarded.version) if source else None
            reply = OptimizerSnapshotProvided(forwarded, snapshot, snapshot is not None)
            self._network.send_message(server_id, reply, Priority.BULK)
