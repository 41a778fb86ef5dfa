"""Sums one step's gradient chunks as they arrive."""

from numba import njit

from ltps.exchange.chunks import COLD, FLAGS, OLDEST_STEP, add_values, read_integer, read_keys
from ltps.exchange.context import DataContext
from ltps.exchange.stripes import BlockTable
from ltps.link.interfaces import ChunkBatch
from ltps.logs.exchange_events import Hop
from ltps.tensors.codec import Bytes

ORIGIN_FACTOR = 1 << 16
"""A sum that is forwarded has the group `origin step * ORIGIN_FACTOR + stripe`."""


@njit("UniTuple(i8, 2)(u1[:, ::1], i8)", cache=True)
def _describe_chunks(payloads: Bytes, step: int) -> tuple[int, int]:
    """Return the number of cold chunks, and the oldest origin step."""
    cold_count = 0
    for chunk in range(len(payloads)):
        cold_count += read_integer(payloads[chunk], FLAGS) & COLD != 0
        step = min(step, read_integer(payloads[chunk], OLDEST_STEP))
    return cold_count, step


class StepSum:
    """A shard sums everything in `critical`. Other hops keep cold rows apart."""

    def __init__(
        self, context: DataContext, step: int, hop: Hop, previous: "StepSum | None"
    ) -> None:
        self._widths = context.stripes.widths
        self._step = step
        self._hop = hop
        self._origin_factor = 0 if hop == "shard" else ORIGIN_FACTOR
        self._capacities: list[int] = previous._capacities if previous else [0, 0]
        self.critical, self._cold = map(BlockTable, self._capacities)
        self._unsummed: list[tuple[Bytes, float]] = []
        self.oldest_origin_step: int | None = None
        self.batches: dict[int, ChunkBatch] = {}
        """Everything that was added, by object id."""
        self.scales: list[float] = []
        """Of `batches`. Adding them again in this order gives the same sum, bit for bit."""

    def add_batch(self, batch: ChunkBatch, scale: float = 1.0) -> None:
        self.batches[id(batch)], payloads = batch, batch.payloads
        self.scales.append(scale)
        step = self._step if self.oldest_origin_step is None else self.oldest_origin_step
        cold_count, self.oldest_origin_step = _describe_chunks(payloads, step)
        if self._hop == "shard" or not cold_count:
            self._add_payloads(self.critical, payloads, scale)
            return
        if cold_count < len(payloads):
            is_cold = payloads[:, FLAGS[0]] & COLD != 0
            self._add_payloads(self.critical, payloads[~is_cold], scale)
            payloads = payloads[is_cold]
        self._unsummed.append((payloads, scale))
        if self._hop != "relay":  # A relay gets cold rows on the critical path.
            self.sum_cold_rows()

    def sum_cold_rows(self) -> BlockTable:
        for payloads, scale in self._unsummed:
            self._add_payloads(self._cold, payloads, scale)
        self._unsummed = []
        return self._cold

    def _add_payloads(self, table: BlockTable, payloads: Bytes, scale: float) -> None:
        groups, ids = read_keys(payloads, self._widths, self._origin_factor)
        positions = table.insert_keys(ids, groups)
        add_values(payloads, self._widths, scale, table.values, positions)
        self._capacities[table is self._cold] = table.capacity
