"""Keeps the memory of outgoing transfers alive while kernels refer to it."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numba import njit, typeof, types
from numpy.typing import NDArray

from ltps.link.compilation import Bytes
from ltps.link.erasure_code import MAX_GROUP_SIZE
from ltps.link.interfaces import ChunkBatch
from ltps.link.state import CHUNKS_ONCE, CHUNKS_REPAIRED, STREAM
from ltps.link.stream import encode_record
from ltps.link.tables import LinkTables, add_transfer
from ltps.link.transfer_kernels import Source
from ltps.tensors.memory import get_pointer

SentCallback = Callable[[], None] | None
_SOURCE_TYPE = types.UniTuple(types.int64, 5)


@njit(
    _SOURCE_TYPE(
        types.Array(types.uint8, 2, "C", readonly=True),
        types.Array(types.int32, 1, "C", readonly=True),
    ),
    cache=True,
)
def _describe_chunks(payloads: Bytes, lengths: NDArray[np.int32]) -> Source:
    max_length = 0
    for index in range(len(lengths)):
        if index >= len(payloads) or not 0 <= lengths[index] <= payloads.shape[1]:
            raise ValueError("chunks.lengths exceeds the shape of chunks.payloads")
        max_length = max(max_length, lengths[index])
    return len(lengths), get_pointer(payloads), get_pointer(lengths), payloads.shape[1], max_length


@njit(_SOURCE_TYPE(typeof(b"")), cache=True)
def _describe_bytes(data: bytes) -> Source:
    return len(data), get_pointer(np.frombuffer(data, np.uint8)), 0, 0, 0


class OutgoingTransfer:
    """Kernels refer to `memory` by pointer."""

    __slots__ = ("connection_index", "memory", "mode", "on_sent", "priority")

    def __init__(
        self,
        connection_index: int,
        priority: int,
        mode: int,
        on_sent: SentCallback,
    ) -> None:
        self.connection_index = connection_index
        self.priority = priority
        self.mode = mode
        self.on_sent = on_sent
        self.memory: tuple[Any, ...] = ()

    def notify_sent(self) -> None:
        on_sent, self.on_sent = self.on_sent, None
        if on_sent is not None:
            on_sent()


class TransferTable:
    def __init__(self, tables: LinkTables) -> None:
        self._tables = tables
        self.transfers: dict[int, OutgoingTransfer] = {}
        self.empty_transfers: list[OutgoingTransfer] = []
        """Those that have nothing to send, so that their callback is due."""
        self._free_indices: list[int] = []

    def add_chunks(
        self,
        connection_index: int,
        chunks: ChunkBatch,
        priority: int,
        repair: bool,
        protect: bool,
        on_sent: SentCallback,
    ) -> OutgoingTransfer:
        mode = CHUNKS_REPAIRED if repair else CHUNKS_ONCE
        transfer = OutgoingTransfer(connection_index, priority, mode, on_sent)
        if connection_index and len(chunks.lengths):
            transfer.memory = chunks.payloads, chunks.lengths
            source = _describe_chunks(*transfer.memory)
            if protect and source[0] > MAX_GROUP_SIZE:
                span_count = 2 * source[0] // MAX_GROUP_SIZE
                self._tables.reserve_spans(self._tables.shared.used_span_count + span_count)
            self._enqueue_transfer(transfer, source, protect)
        else:
            self.empty_transfers.append(transfer)
        return transfer

    def add_bytes(
        self,
        connection_index: int,
        data: bytes,
        priority: int,
        mode: int,
        on_sent: SentCallback = None,
    ) -> None:
        transfer = OutgoingTransfer(connection_index, priority, mode, on_sent)
        transfer.memory = (data,)
        self._enqueue_transfer(transfer, _describe_bytes(data))

    def move_to_stream(self, index: int, start: int, stop: int) -> None:
        """Send chunks that exceed the path MTU as records of the reliable stream."""
        transfer = self.transfers[index]
        payloads, lengths = transfer.memory
        data = b"".join(
            encode_record(payloads[row, : lengths[row]].tobytes(), is_chunk=True)
            for row in range(start, stop)
        )
        on_sent = transfer.notify_sent if stop == len(lengths) else None
        self.add_bytes(transfer.connection_index, data, transfer.priority, STREAM, on_sent)

    def release_transfer(self, index: int) -> None:
        del self.transfers[index]
        self._free_indices.append(index)

    def _enqueue_transfer(
        self, transfer: OutgoingTransfer, source: Source, protect: bool = False
    ) -> None:
        tables = self._tables
        if self._free_indices:
            index = self._free_indices.pop()
        else:
            index = len(self.transfers) + 1
            tables.reserve_transfer(index)
        self.transfers[index] = transfer
        has_callback = transfer.on_sent is not None
        fields = index, transfer.connection_index, transfer.priority, transfer.mode
        tables.reserve_spans(add_transfer(tables.arrays, (*fields, has_callback, protect, source)))
