"""Decides the faults of one datagram. Real sockets and the simulator share these decisions."""

import math
from typing import Annotated, NamedTuple

import numpy as np

from ltps.link.compilation import Bytes, Record, Words, jitable
from ltps.link.protocol.wire import IP_UDP_HEADER_SIZE

COUNTER_NAMES = (
    *("offered", "overflowed", "dropped", "duplicated"),
    *("corrupted", "reordered", "delayed"),
)
_OFFERED, _OVERFLOWED, _DROPPED, _DUPLICATED, _CORRUPTED, _REORDERED, _DELAYED = range(7)
# The state of one rule on one path. The last two are the outcome of the previous datagram.
UNMATCHED, MATCHED, _HAS_DELIVERED, _HAS_DROPPED = range(4)
MAX_DELIVERY_COUNT = 16
"""Of one datagram. Several rules can each duplicate it."""
_DELAY_TICKS_PER_S = 4000
"""Delays are rounded up to whole ticks, so that delayed datagrams stay batched."""


class RuleState(Record):
    """A `FaultRule` in seconds and bytes, and the queue that all its paths share."""

    start_time: float
    duration: float
    period: float
    drop: float
    burst_length: float
    duplicate: float
    duplicate_delay: float
    delay: float
    jitter: float
    reorder: float
    reorder_delay: float
    corrupt: float
    rate: float
    buffer_size: float
    queue_empty_time: float = -math.inf


class InjectorState(Record):
    random_state: np.uint64
    counts: Annotated[Words, int, len(COUNTER_NAMES)]


class Delivery(Record):
    """One delivered copy of a datagram."""

    delay: float
    release_time: float
    """On a tick of the clock, so that rounding never swaps the datagrams of two calls."""
    is_corrupt: bool


class FaultArrays(NamedTuple):
    state: np.ndarray
    rules: np.ndarray
    paths: Bytes
    """By path and rule."""
    deliveries: np.ndarray


@jitable
def draw_uniform(state: InjectorState) -> float:
    """SplitMix64. Numba's generators are global or too slow to pass to a kernel."""
    state.random_state = value = state.random_state + np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ value >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ value >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return float((value ^ value >> np.uint64(31)) >> np.uint64(11)) * 2.0**-53


@jitable
def _draw_fault(state: InjectorState, probability: float, counter: int) -> bool:
    is_faulty = probability > 0 and draw_uniform(state) < probability
    state.counts[counter] += is_faulty
    return is_faulty


@jitable
def _get_drop_probability(rule: RuleState, path_state: int) -> float:
    """Losses are independent, or come in bursts (the Gilbert model)."""
    if rule.burst_length == 1 or rule.drop == 1 or path_state == MATCHED:
        return rule.drop
    if path_state == _HAS_DROPPED:
        return 1 - 1 / rule.burst_length
    return rule.drop / (1 - rule.drop) / rule.burst_length


@jitable
def _apply_rule(
    faults: FaultArrays, path: int, rule_index: int, count: int, size: int, now: float
) -> int:
    """Change the first `count` deliveries, and return their new number."""
    state, rule, deliveries = faults.state[0], faults.rules[rule_index], faults.deliveries
    kept_count = 0
    for index in range(count):
        queue_delay = max(rule.queue_empty_time - now, 0.0)
        queue_delay += (size + IP_UDP_HEADER_SIZE) / rule.rate
        if queue_delay > rule.buffer_size / rule.rate:
            state.counts[_OVERFLOWED] += 1
            continue
        if queue_delay:
            rule.queue_empty_time = now + queue_delay
        probability = _get_drop_probability(rule, faults.paths[path, rule_index])
        is_dropped = _draw_fault(state, probability, _DROPPED)
        faults.paths[path, rule_index] = _HAS_DROPPED if is_dropped else _HAS_DELIVERED
        deliveries[kept_count].delay = deliveries[index].delay + queue_delay
        deliveries[kept_count].is_corrupt = deliveries[index].is_corrupt
        kept_count += not is_dropped
    count = kept_count
    for index in range(kept_count):
        if count < len(deliveries) and _draw_fault(state, rule.duplicate, _DUPLICATED):
            deliveries[count].delay = deliveries[index].delay + rule.duplicate_delay
            deliveries[count].is_corrupt = deliveries[index].is_corrupt
            count += 1
    for index in range(count):
        delivery = deliveries[index]
        delivery.is_corrupt |= _draw_fault(state, rule.corrupt, _CORRUPTED)
        delivery.delay += rule.reorder_delay * _draw_fault(state, rule.reorder, _REORDERED)
        if rule.delay or rule.jitter:
            state.counts[_DELAYED] += 1
            delivery.delay += rule.delay + rule.jitter * draw_uniform(state)
    return count


@jitable
def plan_datagram(faults: FaultArrays, path: int, size: int, now: float) -> int:
    """Fill `faults.deliveries` for a UDP payload of `size` bytes, and return their number."""
    deliveries, count = faults.deliveries, 1
    deliveries[0].delay, deliveries[0].is_corrupt = 0.0, False
    faults.state[0].counts[_OFFERED] += len(faults.rules) > 0
    for index in range(len(faults.rules)):
        rule = faults.rules[index]
        elapsed = now - rule.start_time
        is_active = elapsed == math.inf or (elapsed >= 0 and elapsed % rule.period < rule.duration)
        if is_active and faults.paths[path, index] != UNMATCHED:
            count = _apply_rule(faults, path, index, count, size, now)
    for index in range(count):
        release_tick = math.ceil((now + deliveries[index].delay) * _DELAY_TICKS_PER_S)
        deliveries[index].release_time = release_tick / _DELAY_TICKS_PER_S
        tick_count = math.ceil(deliveries[index].delay * _DELAY_TICKS_PER_S)
        deliveries[index].delay = tick_count / _DELAY_TICKS_PER_S
    return count
