"""Seeded fault injection: translates rules and node labels into the arrays of the fault kernel."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Protocol

import numpy as np

from ltps.link.compilation import Floats, Words, compile_kernel
from ltps.link.transport.fault_kernel import (
    COUNTER_NAMES,
    MATCHED,
    MAX_DELIVERY_COUNT,
    Delivery,
    FaultArrays,
    InjectorState,
    RuleState,
    plan_datagram,
)
from ltps.link.transport.faults_file import FaultFile, FaultRule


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


def _get_label_key(label: NodeLabel | None) -> LabelKey:
    return None if label is None else (label.role, label.index, label.site)


def _convert_rule(rule: FaultRule, state: RuleState) -> None:
    state.duration, state.period = rule.duration_s or math.inf, rule.period_s or math.inf
    state.drop, state.burst_length, state.corrupt = rule.drop, rule.burst_length, rule.corrupt
    state.duplicate, state.duplicate_delay = rule.duplicate, rule.duplicate_delay_ms / 1000
    state.delay, state.jitter = rule.delay_ms / 1000, rule.jitter_ms / 1000
    state.reorder, state.reorder_delay = rule.reorder, rule.reorder_delay_ms / 1000
    state.rate, state.buffer_size = (rule.rate_mbit or math.inf) * 125e3, rule.buffer_kb * 1024


class FaultInjector:
    """Applies every matching rule, in file order, to the datagrams that it is given.

    `stream_name` selects the random stream, so that processes sharing a seed are independent.
    """

    def __init__(self, fault_file: FaultFile | None = None, stream_name: str = ""):
        fault_file = fault_file or FaultFile()
        seeds = np.random.SeedSequence([fault_file.seed, *stream_name.encode()])
        self._state = InjectorState.create_array(1)
        self._state["random_state"] = seeds.generate_state(1, np.uint64)
        self._time_origin: float | None = None
        self.revision = 0
        """Increases whenever the results of `find_path` become invalid."""
        self.set_rules(fault_file.rule)

    @property
    def counts(self) -> Counter[str]:
        return +Counter(dict(zip(COUNTER_NAMES, self._state["counts"][0].tolist(), strict=True)))

    @property
    def time_origin(self) -> float | None:
        """The time of the first step. Rules with a time window are inactive while it is None."""
        return self._time_origin

    @time_origin.setter
    def time_origin(self, time: float | None) -> None:
        self._time_origin = time
        origin = math.inf if time is None else time
        for rule, state in zip(self._rules, self.arrays.rules, strict=True):
            has_window = rule.start_s is not None or rule.duration_s is not None
            state.start_time = origin + (rule.start_s or 0) if has_window else -math.inf

    def set_rules(self, rules: Sequence[FaultRule]) -> None:
        """Replace all rules. Datagrams that are already delayed keep their release time."""
        self._rules, states = list(rules), RuleState.create_array(len(rules))
        for rule, state in zip(rules, states, strict=True):
            _convert_rule(rule, state)
        paths = np.zeros((1, len(rules)), np.uint8)
        deliveries = Delivery.create_array(MAX_DELIVERY_COUNT)
        self.arrays = FaultArrays(self._state, states, paths, deliveries)
        self._path_indices: dict[tuple[LabelKey, LabelKey], int] = {}
        self.time_origin = self._time_origin
        self.revision += 1

    def find_path(self, source: NodeLabel | None, destination: NodeLabel | None) -> int:
        """Return the path's index in `arrays`, which this call may replace."""
        if not self._rules:
            return 0
        key = (_get_label_key(source), _get_label_key(destination))
        if key not in self._path_indices:
            index = self._path_indices[key] = len(self._path_indices)
            if index == len(self.arrays.paths):
                paths = np.pad(self.arrays.paths, ((0, index), (0, 0)))
                self.arrays = self.arrays._replace(paths=paths)
            for rule_index, rule in enumerate(self._rules):
                if all(map(matches_selector, (rule.source, rule.destination), key)):
                    self.arrays.paths[index, rule_index] = MATCHED
        return self._path_indices[key]

    def plan_deliveries(
        self, source: NodeLabel | None, destination: NodeLabel | None, sizes: list[int], now: float
    ) -> list[tuple[float, list[int]]]:
        """Decide the faults of simulated datagrams with UDP payloads of `sizes` bytes.

        Return their indices, grouped by ascending delay in seconds. Corrupt datagrams are omitted,
        because they would fail authentication.
        """
        indices = np.empty(MAX_DELIVERY_COUNT * len(sizes), np.int64)
        delays, path = np.empty(len(indices)), self.find_path(source, destination)
        count = _plan_burst(self.arrays, path, np.array(sizes, np.int64), now, indices, delays)
        groups = defaultdict(list)
        for delay, index in zip(delays[:count].tolist(), indices[:count].tolist(), strict=True):
            groups[delay].append(index)
        return sorted(groups.items())


@compile_kernel(FaultInjector().arrays, 0, np.arange(1), 0.0, np.arange(1), np.zeros(1))
def _plan_burst(
    faults: FaultArrays, path: int, sizes: Words, now: float, indices: Words, delays: Floats
) -> int:
    count = 0
    for index in range(len(sizes)):
        for copy in range(plan_datagram(faults, path, sizes[index], now)):
            indices[count], delays[count] = index, faults.deliveries[copy].delay
            count += not faults.deliveries[copy].is_corrupt
    return count
