"""Sums one step's gradient chunks as they arrive."""

import numpy as np
from numba import njit

from ltps.exchange.context import DataContext
from ltps.exchange.wire.chunks import (
    FLAGS,
    NO_SCALES,
    ORIGIN_STEP,
    PRIVATE,
    add_values,
    count_blocks,
    read_integer,
    read_keys,
)
from ltps.exchange.wire.stripes import DENSE_STRIPE, BlockTable
from ltps.link.interfaces import ChunkBatch
from ltps.logs.exchange_events import Hop
from ltps.tensors.codec import INLINED, Bytes
from ltps.tensors.id_index import look_up_keys
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import DENSE_SEGMENT, MAX_BLOCK_WIDTH, Ids, Values

ORIGIN_FACTOR = 1 << 16
"""A sum that is forwarded has the group `origin step * ORIGIN_FACTOR + stripe`."""
_GROUP_CHUNK_COUNT = 8
"""So many chunks and their sums stay in the first-level cache between two passes."""


@njit("UniTuple(i8, 2)(u1[:, ::1], i8)", cache=True)
def _describe_chunks(payloads: Bytes, step: int) -> tuple[int, int]:
    """Return the number of private chunks, and the oldest origin step."""
    private_count = 0
    for chunk in range(len(payloads)):
        private_count += read_integer(payloads[chunk], FLAGS) & PRIVATE != 0
        step = min(step, read_integer(payloads[chunk], ORIGIN_STEP))
    return private_count, step


@njit(**INLINED)
def _insert_dense_keys(
    dense_positions: np.ndarray,
    dense_group: int,
    keys: Ids,
    count: int,
    groups: Ids,
    ids: Ids,
    positions: Ids,
) -> int:
    """Like `look_up_keys`, for `dense_group` and without hashing. That then omits these keys."""
    for index in range(len(ids)):
        if groups[index] == dense_group:
            row = ids[index]
            if dense_positions[row] == ABSENT:
                dense_positions[row] = count
                keys[count, 0], keys[count, 1] = row, dense_group
                count += 1
            positions[index], groups[index] = dense_positions[row], -1
    return count


@njit(
    "UniTuple(i8, 2)(u1[:, ::1], i8[::1], i8, i8, f4[::1], i4[::1], i4[::1], i8[:, ::1],"
    " f4[:, ::1], i8)",
    cache=True,
    nogil=True,
)
def _add_chunks(
    payloads: Bytes,
    widths: Ids,
    origin_factor: int,
    step: int,
    scales: Values,
    dense_positions: np.ndarray,
    slots: np.ndarray,
    keys: Ids,
    values: Values,
    count: int,
) -> tuple[int, int]:
    """Return the table's new `count`, and a checksum that keeps the prefetching loads."""
    checksum = 0
    for start in range(0, len(payloads), _GROUP_CHUNK_COUNT):
        chunks = payloads[start : start + _GROUP_CHUNK_COUNT]
        for chunk in range(len(chunks)):  # Parsing would wait for one cache line at a time.
            for offset in range(0, chunks.shape[1], 64):
                checksum += chunks[chunk, offset]
        groups, ids = read_keys(chunks, widths, origin_factor)
        positions, previous_count = np.empty_like(ids), count
        dense_group = origin_factor * step + DENSE_STRIPE
        count = _insert_dense_keys(
            dense_positions, dense_group, keys, count, groups, ids, positions
        )
        count = look_up_keys(slots, keys, count, groups, ids, positions, True)
        for position in range(previous_count, count):
            for column in range(MAX_BLOCK_WIDTH):
                values[position, column] = 0
        add_values(chunks, widths, step, scales, values, positions)
    return count, checksum


class StepSum:
    """A relay gets its workers' private rows with the others, and sums them later and apart."""

    def __init__(
        self,
        context: DataContext,
        step: int,
        hop: Hop,
        previous: "StepSum | None" = None,
        scales: Values = NO_SCALES,
    ) -> None:
        """`previous` is a sum of similar size. `scales` is as in `add_values`."""
        self._widths = context.stripes.widths
        self._step = step
        self._hop = hop
        self.scales = scales
        self._origin_factor = 0 if hop == "shard" else ORIGIN_FACTOR
        dense = context.layout.segments[DENSE_SEGMENT]
        # Growing to the size of a large model would take several times its page faults.
        shard_count = 1 if hop == "relay" else context.layout.shard_count
        capacity = 9 * -(-dense.row_count // shard_count) // 8
        self._capacities: list[int] = previous._capacities if previous else [capacity, 0]
        self.blocks, self._private_blocks = map(BlockTable, self._capacities)
        self._dense_positions = np.full(dense.row_count, ABSENT, np.int32)
        """In `blocks`, by id: no private chunk has a dense block."""
        self._private_payloads: list[Bytes] = []
        self.oldest_origin_step: int | None = None
        self.batches: dict[int, ChunkBatch] = {}
        """By object id. Adding them again in this order gives the same sum, bit for bit."""

    def add_batch(self, batch: ChunkBatch) -> None:
        self.batches[id(batch)], payloads = batch, batch.payloads
        step = self._step if self.oldest_origin_step is None else self.oldest_origin_step
        private_count, self.oldest_origin_step = _describe_chunks(payloads, step)
        if self._hop != "relay" or not private_count:
            self._add_payloads(self.blocks, payloads)
        elif private_count == len(payloads):
            self._private_payloads.append(payloads)
        else:
            is_private = payloads[:, FLAGS[0]] & PRIVATE != 0
            self._add_payloads(self.blocks, payloads[~is_private])
            self._private_payloads.append(payloads[is_private])

    def rescale_chunks(self, context: DataContext, scales: Values) -> "StepSum":
        """Return a sum of the same chunks with other `scales`."""
        total = StepSum(context, self._step, self._hop, self, scales)
        for batch in self.batches.values():
            total.add_batch(batch)
        return total

    def sum_private_rows(self) -> BlockTable:
        for payloads in self._private_payloads:
            self._add_payloads(self._private_blocks, payloads)
        self._private_payloads = []
        return self._private_blocks

    def _add_payloads(self, table: BlockTable, payloads: Bytes) -> None:
        table.reserve_keys(count_blocks(payloads))
        state = self._dense_positions, table.slots, table.keys, table.values, table.count
        table.count, _ = _add_chunks(
            payloads, self._widths, self._origin_factor, self._step, self.scales, *state
        )
        self._capacities[table is self._private_blocks] = table.capacity
