"""Records a shard's updates as the chunks that it summed, and replays them on a copy of it.

The chunks of a step are usually several times smaller than the rows and optimizer state that they
change, so a copy can follow a shard over a link that could not carry those rows.
"""

import struct
from collections.abc import Callable, Iterator

import msgspec
import numpy as np

from ltps.exchange.context import DataContext
from ltps.exchange.push.closed_step import ClosedStep
from ltps.exchange.push.step_sum import StepSum
from ltps.exchange.shard_update import Update, apply_update, average_rows, complete_rows
from ltps.exchange.sparse_rows import EncodedSegments, decode_segments, encode_segments
from ltps.exchange.wire.messages import EndMarker
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.model import Hyperparameters
from ltps.tensors.shard_state import ShardState

_RECORD_SIZE = struct.Struct("<Q")
"""Precedes each update's header, which its batches follow. A size of 0 ends the log."""


class _UpdateHeader(msgspec.Struct, array_like=True):
    marker: EndMarker
    hyperparameters: Hyperparameters
    estimate_ratio: float
    clipping_scale: float
    added_rows: EncodedSegments
    withheld_masks: dict[int, bytes]
    continued_segments: list[int]
    scales: list[float]
    batch_shapes: list[tuple[int, int]]
    """In the order of summation."""

    def decode_update(self, context: DataContext) -> Update:
        masks = {key: np.frombuffer(mask, np.bool_) for key, mask in self.withheld_masks.items()}
        return Update(
            self.marker,
            self.hyperparameters,
            self.estimate_ratio,
            self.clipping_scale,
            decode_segments(self.added_rows, context.stripes.row_widths),
            masks,
            self.continued_segments,
        )


class UpdateLog:
    def __init__(self, max_size: int) -> None:
        self.size = 0
        self._max_size = max_size
        self._updates: list[tuple[bytes, list[ChunkBatch]]] = []

    @property
    def is_complete(self) -> bool:
        """False once the log has exceeded `max_size`, and dropped its updates."""
        return self.size <= self._max_size

    def drop_updates(self) -> None:
        """Make the log incomplete, after a change of the shard that it cannot replay."""
        self.size, self._updates = self._max_size + 1, []

    def add_update(self, gradient: StepSum, update: Update) -> None:
        batches = list(gradient.batches.values())
        fields = _UpdateHeader(
            update.marker,
            update.hyperparameters,
            update.estimate_ratio,
            float(update.clipping_scale),
            encode_segments(update.added_rows),
            {key: mask.tobytes() for key, mask in update.withheld_masks.items() if mask.any()},
            update.continued_segments,
            gradient.scales.tolist(),
            [(len(batch), batch.payloads.shape[1]) for batch in batches],
        )
        header = msgspec.msgpack.encode(fields)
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
        total = StepSum(
            context, header.marker.step, "shard", None, np.array(header.scales, np.float32)
        )
        for chunk_count, row_size in header.batch_shapes:
            lengths = np.frombuffer(read_bytes(4 * chunk_count), np.int32).copy()
            batch = ChunkBatch(np.empty((chunk_count, row_size), np.uint8), lengths)
            data = read_bytes(int(lengths.sum()))
            batch.payloads[_get_used_bytes(batch)] = np.frombuffer(data, np.uint8)
            total.add_batch(batch)
        closed = ClosedStep(header.marker, total, [])
        rows = average_rows(context, state.shard, closed, logs_discards=False)
        update = header.decode_update(context)
        complete_rows(rows, update)
        apply_update(state, rows, update)
