"""What a connection has received: replay protection, one-way delay and acknowledgments."""

import math
from typing import Annotated

import numpy as np

from ltps.link.burst import TIMESTAMP_MODULUS, BurstHeader
from ltps.link.compilation import Bytes, Floats, Record, Words, jitable
from ltps.link.frames import MAX_BITMAP_SIZE

WINDOW_SIZE = 4096
_ACKNOWLEDGMENT_REPEAT_COUNT = 5
"""Each packet is reported in this many consecutive acknowledgments."""
REORDERING_MEMORY_S = 2.0
_OUTLIER_DELAY_S = 0.025
_MAX_CLOCK_DRIFT = 50e-6
_BASE_DELAY_INTERVAL_S = 1.0
_ROUTE_CHANGE_DELAY_S = 0.002
# Spurious probes from a few peers are cheap, and from hundreds they overload the process.
UNDELAYED_PEER_COUNT = 32
_MIN_HOST_DELAY_PER_PEER_S = 40e-6
_MAX_HOST_DELAY_PER_PEER_S = 400e-6


@jitable
def convert_timestamp_difference(difference_us: int) -> float:
    """Return the signed value, in seconds, of a difference modulo `TIMESTAMP_MODULUS`."""
    half = TIMESTAMP_MODULUS // 2
    return ((difference_us + half & TIMESTAMP_MODULUS - 1) - half) * 1e-6


class ReplayWindow(Record):
    """Accepts each packet number once. Numbers older than `WINDOW_SIZE` count as replayed."""

    largest: int
    bits: Annotated[Bytes, np.uint8, WINDOW_SIZE // 8]
    """A ring with one bit per packet number."""


@jitable
def _get_packet_bit(window: ReplayWindow, number: int) -> int:
    return window.bits[(number & WINDOW_SIZE - 1) >> 3] >> (number & 7) & 1


@jitable
def accept_packet(window: ReplayWindow, number: int) -> bool:
    """Record `number` and return whether it is new."""
    if number <= window.largest:
        if number <= max(window.largest - WINDOW_SIZE, 0) or _get_packet_bit(window, number):
            return False
    else:
        for skipped in range(max(window.largest, number - WINDOW_SIZE) + 1, number):
            window.bits[(skipped & WINDOW_SIZE - 1) >> 3] &= 0xFF ^ 1 << (skipped & 7)
        window.largest = number
    window.bits[(number & WINDOW_SIZE - 1) >> 3] |= 1 << (number & 7)
    return True


class QueueDelayEstimator(Record):
    """Subtracts the base delay, which includes the clock offset, from one-way transit times."""

    origin_us: int = -1
    sample_count: int
    base_delay: float
    interval_minimum: float
    interval_start: float


@jitable
def estimate_delay(estimator: QueueDelayEstimator, transit_us: int, now: float) -> float:
    if estimator.origin_us < 0:
        estimator.origin_us, estimator.interval_start = transit_us, now
    transit = convert_timestamp_difference(transit_us - estimator.origin_us)
    if transit < estimator.interval_minimum:
        estimator.interval_minimum = transit
        estimator.base_delay = min(estimator.base_delay, transit)
    elapsed = now - estimator.interval_start
    estimator.sample_count += 1
    if elapsed > _BASE_DELAY_INTERVAL_S and estimator.sample_count >= 4:
        estimator.sample_count = 0
        # Senders drain their own queue in every interval, so a delay that persists is not
        # theirs to remove: it is a longer route or another protocol's standing queue.
        excess = estimator.interval_minimum - estimator.base_delay
        if excess <= _ROUTE_CHANGE_DELAY_S:
            excess = min(excess, elapsed * _MAX_CLOCK_DRIFT)
        estimator.base_delay += excess
        estimator.interval_start, estimator.interval_minimum = now, transit
    return max(0.0, transit - estimator.base_delay)


class ReceiveHistory(Record):
    received_count: int
    queue_delay: float
    arrival_time: float = -math.inf
    transit_us: int
    host_delay: float
    reordering_time: float = -math.inf
    acknowledged_largest: int
    payload_size: int
    """The largest since the previous acknowledgment."""
    previous_payload_size: int
    lowest_numbers: Annotated[Words, int, _ACKNOWLEDGMENT_REPEAT_COUNT]
    """One per recent acknowledgment; the first one collects for the next acknowledgment."""
    recent_delays: Annotated[Floats, float, 3]
    delay_estimator: QueueDelayEstimator
    window: ReplayWindow


@jitable
def record_arrival(
    history: ReceiveHistory, burst: BurstHeader, lowest: int, highest: int, now: float
) -> None:
    """Record the timing of accepted datagrams with packet numbers from `lowest` to `highest`."""
    queue_delay = estimate_delay(history.delay_estimator, burst.transit_us, burst.arrival_time)
    delays = history.recent_delays
    # The delayed duplicate of a lost datagram is new here, but says nothing about the path.
    is_outlier = queue_delay > 2 * min(min(delays[0], delays[1]), delays[2]) + _OUTLIER_DELAY_S
    if lowest < history.acknowledged_largest and not is_outlier:
        history.reordering_time = burst.arrival_time
        history.lowest_numbers[0] = min(history.lowest_numbers[0], lowest)
    if highest < history.window.largest:
        return
    delays[0], delays[1], delays[2] = queue_delay, delays[0], delays[1]
    if not is_outlier:
        history.arrival_time = burst.arrival_time
        history.queue_delay = queue_delay
        history.host_delay = now - burst.arrival_time
        history.transit_us = burst.transit_us


@jitable
def estimate_host_delay(history: ReceiveHistory, peer_count: int) -> float:
    max_delay = 1.0
    if peer_count <= UNDELAYED_PEER_COUNT:
        max_delay = peer_count * _MAX_HOST_DELAY_PER_PEER_S
    return min(max(history.host_delay, peer_count * _MIN_HOST_DELAY_PER_PEER_S), max_delay)


@jitable
def get_bitmap_size(history: ReceiveHistory) -> int:
    lowest = history.window.largest
    for index in range(_ACKNOWLEDGMENT_REPEAT_COUNT):
        lowest = min(lowest, history.lowest_numbers[index])
    return min((history.window.largest - lowest >> 3) + 2, MAX_BITMAP_SIZE)


@jitable
def write_bitmap(history: ReceiveHistory, data: Bytes, offset: int, size: int) -> None:
    """Write the acknowledgment bitmap, and start collecting for the next acknowledgment."""
    largest = history.window.largest
    byte = 0
    for age in range(8 * size):
        byte = byte >> 1 | _get_packet_bit(history.window, largest - age) << 7
        data[offset + (age >> 3)] = byte
    if largest > history.acknowledged_largest:
        history.acknowledged_largest = largest
        numbers = history.lowest_numbers
        for index in range(_ACKNOWLEDGMENT_REPEAT_COUNT):
            numbers[index], largest = largest, numbers[index]
        history.previous_payload_size, history.payload_size = history.payload_size, 0
