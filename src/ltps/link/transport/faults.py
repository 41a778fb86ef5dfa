"""Seeded fault injection on batches of outgoing datagrams. Performs no I/O."""

import heapq
import itertools
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from ltps.link.burst import IP_UDP_HEADER_SIZE
from ltps.link.interfaces import Address, ChunkBatch
from ltps.link.transport.faults_file import FaultFile, FaultRule

DELAY_TICKS_PER_S = 4000
"""Delays are rounded up to whole ticks, so that delayed datagrams stay batched."""
DELIVERY_TYPE = np.dtype([("index", np.intp), ("delay_s", float), ("is_corrupt", bool)], align=True)
PREDRAWN_OUTCOME_COUNT = 2048

Deliveries = NDArray[Any]
"""One DELIVERY_TYPE record per delivered copy of a datagram."""
Sizes = Sequence[int] | NDArray[np.int32]


class NodeLabel(Protocol):
    """The attributes that selectors match; `Peer` has them."""

    @property
    def role(self) -> str: ...
    @property
    def index(self) -> int: ...
    @property
    def site(self) -> str: ...


LabelKey = tuple[str, int, str] | None


def matches_selector(selector: str, label: LabelKey) -> bool:
    if label is None:
        return selector == "*"
    role, index, site = label
    return selector in ("*", role, f"{role}:{index}", f"site:{site}")


class OutcomeSequence:
    """Random booleans, one per datagram: independent, or in bursts (the Gilbert model).

    Outcomes are drawn ahead, so a batch without a true outcome costs one `bytes.find`.
    """

    def __init__(self, rng: np.random.Generator, probability: float, burst_length: float = 1):
        self._rng = rng
        self._probability = probability
        self._burst_length = burst_length
        self._is_in_burst = burst_length > 1 and rng.random() < probability
        self._outcomes = b""
        self._offset = 0

    def draw_mask(self, count: int) -> NDArray[np.bool_] | None:
        """Return the next `count` outcomes, or None if all are false."""
        if not self._probability:
            return None
        while self._offset + count > len(self._outcomes):
            self._outcomes = self._outcomes[self._offset :] + self._generate_outcomes().tobytes()
            self._offset = 0
        start = self._offset
        self._offset += count
        if self._outcomes.find(1, start, self._offset) < 0:
            return None
        return np.frombuffer(self._outcomes, np.bool_, count, start)

    def _generate_outcomes(self) -> NDArray[np.bool_]:
        if self._burst_length == 1 or self._probability == 1:
            return self._rng.random(PREDRAWN_OUTCOME_COUNT) < self._probability
        end_probability = 1 / self._burst_length
        start_probability = min(1, end_probability * self._probability / (1 - self._probability))
        outcomes = np.empty(PREDRAWN_OUTCOME_COUNT + 1, np.bool_)
        # Run lengths are memoryless, so outcomes[0] stands for the last outcome already drawn.
        is_in_burst = self._is_in_burst
        offset = 0
        while offset < len(outcomes):
            length = int(self._rng.geometric(end_probability if is_in_burst else start_probability))
            outcomes[offset : offset + length] = is_in_burst
            offset += length
            is_in_burst = not is_in_burst
        self._is_in_burst = bool(outcomes[-1])
        return outcomes[1:]


class RuleState:
    """The random sequences and the queue that all paths matching one rule share."""

    def __init__(self, rule: FaultRule, rng: np.random.Generator):
        self.rule = rule
        self.drops = OutcomeSequence(rng, rule.drop)
        self.duplicates = OutcomeSequence(rng, rule.duplicate)
        self.reorderings = OutcomeSequence(rng, rule.reorder)
        self.corruptions = OutcomeSequence(rng, rule.corrupt)
        self._queue_empty_time = -np.inf

    def enqueue_datagrams(
        self, lengths: NDArray[np.int32], rate_mbit: float, now: float
    ) -> NDArray[np.float64]:
        """Return the queueing delays of the leading datagrams that fit in the buffer."""
        bytes_per_s = rate_mbit * 1e6 / 8
        backlog_s = max(0.0, self._queue_empty_time - now)
        delays = backlog_s + np.cumsum(lengths + IP_UDP_HEADER_SIZE) / bytes_per_s
        delays = delays[delays <= self.rule.buffer_kb * 1024 / bytes_per_s]
        if len(delays):
            self._queue_empty_time = now + float(delays[-1])
        return delays


class FaultInjector:
    """Applies every matching rule, in file order, to the datagrams that it is given.

    `stream_name` selects the random stream, so that processes sharing a seed are independent.
    """

    def __init__(self, fault_file: FaultFile | None = None, stream_name: str = ""):
        fault_file = fault_file or FaultFile()
        self.counts: Counter[str] = Counter()
        self.time_origin: float | None = None
        """The time of the first step. Rules with a time window are inactive while it is None."""
        self._rng = np.random.default_rng([fault_file.seed, *stream_name.encode()])
        self._states: list[RuleState] = []
        self._paths: dict[tuple[LabelKey, LabelKey], list[tuple[RuleState, OutcomeSequence]]] = {}
        self._delayed: list[tuple[float, int, Address, ChunkBatch]] = []
        self._sequence_numbers = itertools.count()
        self._unaffected: Deliveries = np.zeros(0, DELIVERY_TYPE)
        self.set_rules(fault_file.rule)

    def set_rules(self, rules: Sequence[FaultRule]) -> None:
        """Replace all rules. Datagrams that are already delayed keep their release time."""
        self._states = [RuleState(rule, self._rng) for rule in rules]
        self._paths = {}

    def has_rules(self) -> bool:
        return bool(self._states)

    def filter_batch(
        self,
        source: NodeLabel | None,
        destination: NodeLabel | None,
        address: Address,
        datagrams: ChunkBatch,
        now: float,
    ) -> ChunkBatch | None:
        """Return the datagrams to send now, if any, and keep copies of the delayed ones.

        `datagrams` is not modified, and is itself the result if no fault occurs.
        """
        groups = self.plan_deliveries(source, destination, datagrams.lengths, now)
        if groups is None:
            return datagrams
        immediate = None
        for delay, deliveries in groups:
            batch = self._copy_datagrams(datagrams, deliveries)
            if delay:
                entry = (now + delay, next(self._sequence_numbers), address, batch)
                heapq.heappush(self._delayed, entry)
            else:
                immediate = batch
        return immediate

    def get_next_release_time(self) -> float:
        return self._delayed[0][0] if self._delayed else np.inf

    def release_batches(self, now: float) -> Iterator[tuple[Address, ChunkBatch]]:
        """Yield the batches that `filter_batch` delayed until `now` or earlier."""
        while self.get_next_release_time() <= now:
            yield heapq.heappop(self._delayed)[2:]

    def plan_deliveries(
        self, source: NodeLabel | None, destination: NodeLabel | None, sizes: Sizes, now: float
    ) -> list[tuple[float, Deliveries]] | None:
        """Decide the faults of datagrams with UDP payloads of `sizes` bytes.

        Return the deliveries, grouped by ascending delay in seconds, or None if no fault occurred.
        """
        if not self._states:
            return None
        self.counts["offered"] += len(sizes)
        if len(self._unaffected) < len(sizes):
            self._unaffected = np.zeros(2 * len(sizes), DELIVERY_TYPE)
            self._unaffected["index"] = np.arange(2 * len(sizes))
        deliveries = unaffected = self._unaffected[: len(sizes)]
        elapsed_s = None if self.time_origin is None else now - self.time_origin
        for state, drops in self._get_path_rules(source, destination):
            if state.rule.is_active(elapsed_s):
                deliveries = self._apply_rule(state, drops, deliveries, sizes, now)
        return None if deliveries is unaffected else _group_by_delay(deliveries)

    def _get_path_rules(
        self, source: NodeLabel | None, destination: NodeLabel | None
    ) -> list[tuple[RuleState, OutcomeSequence]]:
        key = (_get_label_key(source), _get_label_key(destination))
        if key not in self._paths:
            self._paths[key] = [
                (state, self._get_drop_sequence(state))
                for state in self._states
                if matches_selector(state.rule.source, key[0])
                and matches_selector(state.rule.destination, key[1])
            ]
        return self._paths[key]

    def _get_drop_sequence(self, state: RuleState) -> OutcomeSequence:
        if state.rule.burst_length == 1:
            return state.drops
        return OutcomeSequence(self._rng, state.rule.drop, state.rule.burst_length)

    def _apply_rule(
        self,
        state: RuleState,
        drops: OutcomeSequence,
        deliveries: Deliveries,
        sizes: Sizes,
        now: float,
    ) -> Deliveries:
        """Return `deliveries` itself if no fault occurs, else a modified copy."""
        rule = state.rule
        if rule.rate_mbit is not None:
            delays = state.enqueue_datagrams(
                np.take(sizes, deliveries["index"]), rule.rate_mbit, now
            )
            self.counts["overflowed"] += len(deliveries) - len(delays)
            deliveries = _add_delays(deliveries[: len(delays)], delays)
        if (mask := self._draw_mask(drops, deliveries, "dropped")) is not None:
            deliveries = deliveries.compress(~mask)
        if (mask := self._draw_mask(state.duplicates, deliveries, "duplicated")) is not None:
            deliveries = deliveries.take(np.concatenate([np.arange(len(mask)), mask.nonzero()[0]]))
            deliveries["delay_s"][len(mask) :] += rule.duplicate_delay_ms / 1000
        if (mask := self._draw_mask(state.corruptions, deliveries, "corrupted")) is not None:
            deliveries = deliveries.copy()
            deliveries["is_corrupt"] |= mask
        if (mask := self._draw_mask(state.reorderings, deliveries, "reordered")) is not None:
            deliveries = _add_delays(deliveries, mask * (rule.reorder_delay_ms / 1000))
        if rule.delay_ms or rule.jitter_ms:
            self.counts["delayed"] += len(deliveries)
            jitter_ms = rule.jitter_ms and self._rng.random(len(deliveries)) * rule.jitter_ms
            deliveries = _add_delays(deliveries, (rule.delay_ms + jitter_ms) / 1000)
        return deliveries

    def _draw_mask(
        self, sequence: OutcomeSequence, deliveries: Deliveries, counter_name: str
    ) -> NDArray[np.bool_] | None:
        mask = sequence.draw_mask(len(deliveries))
        if mask is not None:
            self.counts[counter_name] += int(np.count_nonzero(mask))
        return mask

    def _copy_datagrams(self, datagrams: ChunkBatch, deliveries: Deliveries) -> ChunkBatch:
        indices = deliveries["index"]
        batch = ChunkBatch(
            datagrams.payloads.take(indices, axis=0), datagrams.lengths.take(indices)
        )
        if len(rows := deliveries["is_corrupt"].nonzero()[0]):
            bit_indices = self._rng.integers(batch.lengths[rows] * 8)
            batch.payloads[rows, bit_indices // 8] ^= (1 << bit_indices % 8).astype(np.uint8)
        return batch


def _get_label_key(label: NodeLabel | None) -> LabelKey:
    return None if label is None else (label.role, label.index, label.site)


def _add_delays(deliveries: Deliveries, delays_s: float | np.ndarray) -> Deliveries:
    deliveries = deliveries.copy()
    deliveries["delay_s"] += delays_s
    return deliveries


def _group_by_delay(deliveries: Deliveries) -> list[tuple[float, Deliveries]]:
    delays = np.ceil(deliveries["delay_s"] * DELAY_TICKS_PER_S) / DELAY_TICKS_PER_S
    return [(delay, deliveries.compress(delays == delay)) for delay in sorted(set(delays.tolist()))]
