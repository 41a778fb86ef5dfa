"""What one connection has yet to send at one priority."""

from collections import deque
from collections.abc import Callable, Sequence

import numpy as np

from ltps.protocol.interfaces import ChunkBatch
from ltps.protocol.link.stream import SendStream


class ChunkTransfer:
    """Implements `Transfer`."""

    __slots__ = ("chunks", "lost_indices", "needs_repair", "next_index", "on_sent", "queue")

    def __init__(
        self,
        queue: "SendQueue",
        chunks: ChunkBatch,
        needs_repair: bool,
        on_sent: Callable[[], None] | None,
    ) -> None:
        self.queue = queue
        self.chunks = chunks
        self.needs_repair = needs_repair
        self.on_sent = on_sent
        self.next_index = 0
        self.lost_indices: list[int] = []

    def cancel(self) -> None:
        self.queue.chunk_count -= len(self.chunks) - self.next_index + len(self.lost_indices)
        self.next_index = len(self.chunks)
        self.lost_indices = []
        self.needs_repair = False
        self.on_sent = None
        self.queue.discard_finished_transfers()

    def notify_sent(self) -> None:
        on_sent, self.on_sent = self.on_sent, None
        if on_sent is not None:
            on_sent()

    def get_chunks(self, indices: Sequence[int], copy_count: int = 1) -> ChunkBatch:
        if isinstance(indices, range) and copy_count == 1:
            if len(indices) == len(self.chunks.lengths):
                return self.chunks
            return self.chunks[indices.start : indices.stop]
        return self.chunks[np.array(list(indices) * copy_count)]


class SendQueue:
    """Stream segments go first, then lost chunks, then new chunks in submission order."""

    __slots__ = ("_transfers", "chunk_count", "priority", "sent_transfers", "stream")

    def __init__(self, priority: int) -> None:
        self.priority = priority
        self.stream = SendStream(priority)
        self.chunk_count = 0
        self.sent_transfers: list[ChunkTransfer] = []
        """Transfers whose `on_sent` is due as soon as `stream` is empty."""
        self._transfers: deque[ChunkTransfer] = deque()

    def count_datagrams(self, payload_size: int) -> int:
        return self.chunk_count + self.stream.count_segments(payload_size)

    def add_transfer(self, transfer: ChunkTransfer) -> None:
        self._transfers.append(transfer)
        self.chunk_count += len(transfer.chunks)

    def requeue_chunks(self, transfer: ChunkTransfer, indices: list[int]) -> None:
        if not transfer.needs_repair:
            return
        if not self._transfers or self._transfers[0] is not transfer:
            self._transfers.appendleft(transfer)
        transfer.lost_indices += indices
        self.chunk_count += len(indices)

    def take_chunks(self, max_count: int) -> tuple[ChunkTransfer, Sequence[int]]:
        """Remove up to `max_count` chunks of one transfer. Requires `chunk_count > 0`."""
        transfer = self._transfers[0]
        indices: Sequence[int]
        if transfer.lost_indices:
            indices = transfer.lost_indices[:max_count]
            del transfer.lost_indices[:max_count]
        else:
            end = min(transfer.next_index + max_count, len(transfer.chunks))
            indices = range(transfer.next_index, end)
            transfer.next_index = end
            if end == len(transfer.chunks) and transfer.on_sent is not None:
                self.sent_transfers.append(transfer)
        self.chunk_count -= len(indices)
        self.discard_finished_transfers()
        return transfer, indices

    def discard_finished_transfers(self) -> None:
        transfers = self._transfers
        while transfers:
            if transfers[0].lost_indices or transfers[0].next_index < len(transfers[0].chunks):
                break
            transfers.popleft()
