"""Sums one step's gradient chunks as they arrive."""

import numpy as np
from numba import njit

from ltps.exchange.chunks import COLD, FLAGS, OLDEST_STEP, add_values, read_integer, read_keys
from ltps.exchange.context import DataContext
from ltps.exchange.stripes import BlockTable
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.codec import Bytes
from ltps.tensors.layout import Ids

ORIGIN_FACTOR = 1 << 16
"""A sum that is forwarded has the group `origin step * ORIGIN_FACTOR + stripe`."""


@njit("Tuple((b1[::1], i8, i8))(u1[:, ::1], i8, i8)", cache=True)
def _classify_chunks(
    payloads: Bytes, step: int, min_origin_step: int
) -> tuple[np.ndarray, int, int]:
    """Return which chunks are background traffic, how many, and the oldest origin step of all."""
    mask, count, oldest_step = np.empty(len(payloads), np.bool_), 0, step
    for chunk in range(len(payloads)):
        origin_step = read_integer(payloads[chunk], OLDEST_STEP)
        is_cold = read_integer(payloads[chunk], FLAGS) & COLD != 0
        mask[chunk] = origin_step >= min_origin_step and (is_cold or origin_step < step)
        count, oldest_step = count + mask[chunk], min(oldest_step, origin_step)
    return mask, count, oldest_step


class StepSum:
    """A hop that forwards the sum can defer what is cold or late.

    A shard sums everything in `critical`, and `critical_positions` are the blocks that are neither.
    """

    def __init__(
        self, context: DataContext, step: int, is_forwarded: bool, previous: "StepSum | None"
    ) -> None:
        self._widths = context.stripes.widths
        self._step = step
        self._origin_factor = ORIGIN_FACTOR * is_forwarded
        self._min_origin_step = step + 1 if is_forwarded else 0
        while is_forwarded and context.can_defer(self._min_origin_step - 1, step):
            self._min_origin_step -= 1
        self._capacities: list[int] = previous._capacities if previous else [0, 0]
        self.critical, self._background = map(BlockTable, self._capacities)
        self._unsummed: list[tuple[Bytes, float]] = []
        self.critical_positions: list[Ids] = []
        self.oldest_origin_step: int | None = None
        self.batches: dict[int, ChunkBatch] = {}
        """Everything that was added, by object id."""

    def add_batch(self, batch: ChunkBatch, scale: float = 1.0) -> None:
        self.batches[id(batch)] = batch
        payloads = batch.payloads
        mask, count, oldest_step = _classify_chunks(payloads, self._step, self._min_origin_step)
        if self.oldest_origin_step is None or oldest_step < self.oldest_origin_step:
            self.oldest_origin_step = oldest_step
        if not self._origin_factor:
            positions = self._add_payloads(self.critical, payloads, scale)
            self.critical_positions += [positions] * (count < len(payloads))
            return
        if count < len(payloads):
            self._add_payloads(self.critical, payloads[~mask] if count else payloads, scale)
        if count:
            self._unsummed.append((payloads[mask] if count < len(payloads) else payloads, scale))
            if not self.critical.count:  # Otherwise the step is about to close.
                self.sum_background()

    @property
    def has_background(self) -> bool:
        return bool(self._unsummed or self._background.count)

    def sum_background(self) -> BlockTable:
        for payloads, scale in self._unsummed:
            self._add_payloads(self._background, payloads, scale)
        self._unsummed = []
        return self._background

    def _add_payloads(self, table: BlockTable, payloads: Bytes, scale: float) -> Ids:
        groups, ids = read_keys(payloads, self._widths, self._origin_factor)
        positions = table.insert_keys(ids, groups)
        add_values(payloads, self._widths, scale, table.values, positions)
        self._capacities[table is self._background] = table.capacity
        return positions
