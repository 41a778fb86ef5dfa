"""Records a shard's updates as the chunks that it summed, and replays them on a copy of it.

The chunks of a step are usually several times smaller than the rows and optimizer state that they
change, so a copy can follow a shard over a link that could not carry those rows.
"""

import struct
from collections.abc import Callable, Iterator

import msgspec
import numpy as np

from ltps.exchange.closed_step import ClosedStep
from ltps.exchange.context import DataContext
from ltps.exchange.messages import EndMarker
from ltps.exchange.shard_update import apply_segments, average_rows
from ltps.exchange.step_sum import StepSum
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.model import Hyperparameters
from ltps.tensors.shard_state import ShardState

_RECORD_SIZE = struct.Struct("<Q")
"""Precedes each update's header, which its batches follow. A size of 0 ends the log."""


class _UpdateHeader(msgspec.Struct, array_like=True):
    marker: EndMarker
    hyperparameters: Hyperparameters
    clipping_scale: float
    batches: list[tuple[int, int, float]]
    """The shape of each batch's payloads, and its scale, in the order of summation."""


class UpdateLog:
    def __init__(self, max_size: int) -> None:
        self.size = 0
        self._max_size = max_size
        self._updates: list[tuple[bytes, list[ChunkBatch]]] = []

    @property
    def is_complete(self) -> bool:
        """False once the log has exceeded `max_size`, and dropped its updates."""
        return self.size <= self._max_size

    def add_update(
        self, closed: ClosedStep, hyperparameters: Hyperparameters, clipping_scale: float
    ) -> None:
        batches, scales = list(closed.gradient.batches.values()), closed.gradient.scales
        entries = [
            (len(batch), batch.payloads.shape[1], float(scale))
            for batch, scale in zip(batches, scales, strict=True)
        ]
        header = msgspec.msgpack.encode(
            _UpdateHeader(closed.marker, hyperparameters, float(clipping_scale), entries)
        )
        self.size += len(header) + sum(int(batch.lengths.sum()) for batch in batches)
        self._updates.append((header, batches))
        if not self.is_complete:
            self._updates.clear()

    def encode_updates(self) -> Iterator[bytes]:
        for header, batches in self._updates:
            yield _RECORD_SIZE.pack(len(header)) + header
            for batch in batches:
                yield batch.lengths.tobytes()
                yield batch.payloads[_get_used_bytes(batch)].tobytes()
        yield _RECORD_SIZE.pack(0)


def _get_used_bytes(batch: ChunkBatch) -> np.ndarray:
    """Return a mask of `batch.payloads`, whose other bytes are uninitialized."""
    return np.arange(batch.payloads.shape[1], dtype=np.int32) < batch.lengths[:, None]


def replay_updates(
    context: DataContext, state: ShardState, read_bytes: Callable[[int], bytes]
) -> None:
    """Apply an encoded log to `state`. Safe on any thread that has `state` to itself."""
    while size := _RECORD_SIZE.unpack(read_bytes(_RECORD_SIZE.size))[0]:
        header = msgspec.msgpack.decode(read_bytes(size), type=_UpdateHeader)
        total = StepSum(context, header.marker.step, "shard", None)
        for chunk_count, row_size, scale in header.batches:
            lengths = np.frombuffer(read_bytes(4 * chunk_count), np.int32).copy()
            batch = ChunkBatch(np.empty((chunk_count, row_size), np.uint8), lengths)
            data = read_bytes(int(lengths.sum()))
            batch.payloads[_get_used_bytes(batch)] = np.frombuffer(data, np.uint8)
            total.add_batch(batch, scale)
        closed = ClosedStep(header.marker, total, [])
        rows = average_rows(context, state.shard, closed, logs_discards=False)
        apply_segments(state, header.marker, rows, header.hyperparameters, header.clipping_scale)
