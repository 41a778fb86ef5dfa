"""Hands workers the snapshots of their optimizers: for a restore, after drift, and at the end."""

from collections import deque

import msgspec

from ltps.control.optimizer_messages import OptimizerSnapshotProvided, OptimizerSnapshotRequested
from ltps.exchange.assignment import OptimizerSnapshot
from ltps.link.interfaces import Message, NodeContext, Peer, PeerId, Priority
from ltps.server.checkpointing import WorkerStateTable

MAX_UNSENT_BYTES = 256 << 20
"""Further replies wait, since each is a copy and all workers ask at once."""


class OptimizerSnapshotService:
    """Serves one generation."""

    def __init__(self, context: NodeContext, table: WorkerStateTable) -> None:
        self._context = context
        self._table = table
        self._requests: dict[PeerId, OptimizerSnapshotRequested] = {}
        self._replies: deque[tuple[Peer, Message]] = deque()
        self._forwarded_request: OptimizerSnapshotRequested | None = None

    def handle_message(
        self, source: PeerId, message: OptimizerSnapshotRequested | OptimizerSnapshotProvided
    ) -> None:
        if isinstance(message, OptimizerSnapshotRequested):
            self._requests[source] = message
        elif message.snapshot:
            self._table.add_snapshot(message.snapshot)

    def queue_reply(self, worker: Peer, reply: Message) -> None:
        """Send a message whose size all workers' replies have."""
        self._replies.append((worker, reply))

    def send_replies(self, workers: dict[PeerId, Peer], has_first_shard: bool) -> None:
        for source, request in list(self._requests.items()) if has_first_shard else ():
            snapshot = self._table.select_snapshot(request.version)
            is_current = snapshot is not None and snapshot.version == request.version
            if source not in workers:
                del self._requests[source]
            elif request.source_index is not None and not is_current:
                self._forward_request(request, workers)
            else:
                del self._requests[source]
                reply = OptimizerSnapshotProvided(request, _select_content(request, snapshot))
                self.queue_reply(workers[source], reply)
        network, flows = self._context.network, self._context.flows
        while self._replies and not (flows and flows.count_unsent_bytes() > MAX_UNSENT_BYTES):
            worker, message = self._replies.popleft()
            if worker.peer_id in workers:
                network.add_peer(worker)
                network.send_message(worker.peer_id, message, Priority.BULK)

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
