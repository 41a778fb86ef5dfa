"""Hands workers the snapshots of their optimizers.

A restore and the job's end get that of a checkpoint. A successor in a rewind, and a worker whose
weights have drifted, get that of a live worker, which uploads it once for all of them.
"""

from collections import defaultdict, deque

import msgspec

from ltps.control.optimizer_messages import OptimizerSnapshotProvided, OptimizerSnapshotRequested
from ltps.exchange.assignment import Assignment
from ltps.link.interfaces import Message, NodeContext, Peer, PeerId, Priority
from ltps.server.checkpointing import WorkerStateTable

MAX_UNSENT_BYTES = 256 << 20
"""Further replies wait, since each is a copy and all workers ask at once."""


class OptimizerSnapshotService:
    """Serves the generation of `assignment`."""

    def __init__(
        self, context: NodeContext, table: WorkerStateTable, assignment: Assignment
    ) -> None:
        self._context = context
        self._table = table
        self._restored_step = None if assignment.rewind else assignment.first_step
        self._requests: dict[PeerId, OptimizerSnapshotRequested] = {}
        self._replies: deque[tuple[Peer, Message]] = deque()
        self._asked_ids: dict[int, set[PeerId]] = defaultdict(set)
        """By version."""
        self._awaited_ids: dict[int, PeerId] = {}

    def handle_message(
        self, source: PeerId, message: OptimizerSnapshotRequested | OptimizerSnapshotProvided
    ) -> None:
        if isinstance(message, OptimizerSnapshotRequested):
            self._requests[source] = message
            return
        self._awaited_ids.pop(message.request.version, None)
        if message.snapshot:
            self._table.add_snapshot(message.snapshot)
            self._asked_ids.pop(message.request.version, None)

    def queue_reply(self, worker: Peer, reply: Message) -> None:
        """Send a large message, of which every worker may need one."""
        self._replies.append((worker, reply))

    def send_replies(self, workers: dict[PeerId, Peer], has_first_shard: bool) -> None:
        for source, request in list(self._requests.items()) if has_first_shard else ():
            if source in workers and (reply := self._find_reply(request, workers)):
                self.queue_reply(workers[source], reply)
                del self._requests[source]
        network, flows = self._context.network, self._context.flows
        while self._replies and not (flows and flows.count_unsent_bytes() > MAX_UNSENT_BYTES):
            worker, message = self._replies.popleft()
            if worker.peer_id in workers:
                network.add_peer(worker)
                network.send_message(worker.peer_id, message, Priority.BULK)

    def _find_reply(
        self, request: OptimizerSnapshotRequested, workers: dict[PeerId, Peer]
    ) -> OptimizerSnapshotProvided | None:
        """Return None while a worker is being asked."""
        snapshot = self._table.select_snapshot(version := request.version)
        if snapshot and request.final_checksum is not None:
            is_equal = snapshot.checksum == request.final_checksum
            snapshot = None if is_equal else msgspec.structs.replace(snapshot, state=b"")
        # The last steps before a checkpoint may have had no gradient, and so no snapshot.
        is_saved = request.final_checksum is not None or version == self._restored_step
        if is_saved or (snapshot and snapshot.version == version):
            return OptimizerSnapshotProvided(request, snapshot)
        if self._awaited_ids.get(version) in workers:
            return None
        if not (others := workers.keys() - self._asked_ids[version] - self._requests.keys()):
            return OptimizerSnapshotProvided(request, None, is_available=False)
        worker = min(
            map(workers.__getitem__, others),
            key=lambda item: (item.index != request.source_index, item.index),
        )
        self._asked_ids[version].add(worker.peer_id)
        self._awaited_ids[version] = worker.peer_id
        self._context.network.add_peer(worker)
        self._context.network.send_message(worker.peer_id, request)
        return None
