"""Hands workers the snapshots of their optimizers: for a restore, after drift, and at the end."""

import msgspec

from ltps.control.optimizer_messages import OptimizerSnapshotProvided, OptimizerSnapshotRequested
from ltps.exchange.assignment import OptimizerSnapshot
from ltps.link.interfaces import NodeContext, Peer, PeerId, Priority
from ltps.server.checkpointing import WorkerStateTable

MAX_UNSENT_BYTES = 256 << 20
"""Further replies wait, since each is a copy and all workers ask at once."""


class OptimizerSnapshotService:
    """Serves one generation."""

    def __init__(self, context: NodeContext, table: WorkerStateTable) -> None:
        self._context = context
        self._table = table
        self._requests: dict[PeerId, OptimizerSnapshotRequested] = {}
        self._forwarded_request: OptimizerSnapshotRequested | None = None

    def handle_message(
        self, source: PeerId, message: OptimizerSnapshotRequested | OptimizerSnapshotProvided
    ) -> None:
        if isinstance(message, OptimizerSnapshotRequested):
            self._requests[source] = message
        elif message.snapshot:
            self._table.add_snapshot(message.snapshot)

    def send_replies(self, workers: dict[PeerId, Peer]) -> None:
        flows = self._context.flows
        for source, request in list(self._requests.items()):
            snapshot = self._table.select_snapshot(request.version)
            is_current = snapshot is not None and snapshot.version == request.version
            if source not in workers:
                del self._requests[source]
            elif request.source_index is not None and not is_current:
                self._forward_request(request, workers)
            elif not flows or flows.count_unsent_bytes() < MAX_UNSENT_BYTES:
                del self._requests[source]
                reply = OptimizerSnapshotProvided(request, _select_content(request, snapshot))
                self._context.network.add_peer(workers[source])
                self._context.network.send_message(source, reply, Priority.BULK)

    def _forward_request(
        self, request: OptimizerSnapshotRequested, workers: dict[PeerId, Peer]
    ) -> None:
        for worker in workers.values() if request != self._forwarded_request else ():
            if worker.index == request.source_index:
                self._forwarded_request = request
                self._context.network.add_peer(worker)
                self._context.network.send_message(worker.peer_id, request)


def _select_content(
    request: OptimizerSnapshotRequested, snapshot: OptimizerSnapshot | None
) -> OptimizerSnapshot | None:
    if snapshot is None or request.final_checksum is None:
        return snapshot
    is_equal = snapshot.checksum == request.final_checksum
    return None if is_equal else msgspec.structs.replace(snapshot, state=b"")
