"""What a connection has received: replay protection, one-way delay and acknowledgments."""

import math
from collections import deque
from collections.abc import Sequence

from ltps.protocol.link.burst import TIMESTAMP_MODULUS, Burst
from ltps.protocol.link.frames import MAX_BITMAP_SIZE, Acknowledgment

WINDOW_SIZE = 4096
_WINDOW_MASK = (1 << WINDOW_SIZE) - 1
_ACKNOWLEDGMENT_REPEAT_COUNT = 5
"""Each packet is reported in this many consecutive acknowledgments."""
_REORDERING_MEMORY_S = 2.0
_OUTLIER_DELAY_S = 0.025
_MAX_CLOCK_DRIFT = 50e-6
_BASE_DELAY_INTERVAL_S = 1.0
_ROUTE_CHANGE_DELAY_S = 0.002
# Spurious probes from a few peers are cheap, and from hundreds they overload the process.
UNDELAYED_PEER_COUNT = 32
_MIN_HOST_DELAY_PER_PEER_S = 40e-6
_MAX_HOST_DELAY_PER_PEER_S = 400e-6


def convert_timestamp_difference(difference_us: int) -> float:
    """Return the signed value, in seconds, of a difference modulo `TIMESTAMP_MODULUS`."""
    half = TIMESTAMP_MODULUS // 2
    return ((difference_us + half) % TIMESTAMP_MODULUS - half) * 1e-6


class ReplayWindow:
    """Accepts each packet number once. Numbers older than `WINDOW_SIZE` count as replayed."""

    __slots__ = ("bits", "largest")

    def __init__(self) -> None:
        self.largest = 0
        self.bits = 1
        """Bit i is set if packet `largest - i` was received."""

    def accept_packets(self, packet_numbers: Sequence[int]) -> Sequence[int]:
        """Record `packet_numbers` and return the indices of those that are new."""
        count = len(packet_numbers)
        if packet_numbers == list(range(self.largest + 1, self.largest + 1 + count)):
            self.bits = ((self.bits + 1 << count) - 1) & _WINDOW_MASK
            self.largest += count
            return range(count)
        largest = max(packet_numbers)
        if largest > self.largest:
            self.bits = (self.bits << min(largest - self.largest, WINDOW_SIZE)) & _WINDOW_MASK
            self.largest = largest
        largest = self.largest
        if largest - min(packet_numbers) < WINDOW_SIZE:
            mask = 0
            for number in packet_numbers:
                mask |= 1 << (largest - number)
            if not mask & self.bits and mask.bit_count() == count:
                self.bits |= mask
                return range(count)
        indices = []
        for index, number in enumerate(packet_numbers):
            age = largest - number
            if age < WINDOW_SIZE and not self.bits & (1 << age):
                self.bits |= 1 << age
                indices.append(index)
        return indices


class QueueDelayEstimator:
    """Subtracts the base delay, which includes the clock offset, from one-way transit times."""

    __slots__ = ("_base", "_interval_minimum", "_interval_start", "_origin_us", "_sample_count")

    def __init__(self) -> None:
        self._origin_us: int | None = None
        self._sample_count = 0
        self._base = self._interval_minimum = self._interval_start = 0.0

    def estimate_delay(self, transit_us: int, now: float) -> float:
        if self._origin_us is None:
            self._origin_us, self._interval_start = transit_us, now
        transit = convert_timestamp_difference(transit_us - self._origin_us)
        if transit < self._interval_minimum:
            self._interval_minimum = transit
            self._base = min(self._base, transit)
        elapsed = now - self._interval_start
        self._sample_count += 1
        if elapsed > _BASE_DELAY_INTERVAL_S and self._sample_count >= 4:
            self._sample_count = 0
            # Senders drain their own queue in every interval, so a delay that persists is not
            # theirs to remove: it is a longer route or another protocol's standing queue.
            excess = self._interval_minimum - self._base
            is_route_change = excess > _ROUTE_CHANGE_DELAY_S
            self._base += excess if is_route_change else min(excess, elapsed * _MAX_CLOCK_DRIFT)
            self._interval_start, self._interval_minimum = now, transit
        return max(0.0, transit - self._base)


class ReceiveHistory:
    def __init__(self) -> None:
        self.window = ReplayWindow()
        self.received_count = 0
        self.queue_delay = self.peak_queue_delay = 0.0
        self.arrival_time = -math.inf
        self._delay_estimator = QueueDelayEstimator()
        self._recent_delays = deque([0.0], 3)
        self._transit_us = 0
        self._host_delay = 0.0
        self._reordering_time = -math.inf
        # One entry per recent acknowledgment; the last one collects for the next acknowledgment.
        self._lowest_numbers = deque([0], _ACKNOWLEDGMENT_REPEAT_COUNT)
        self._payload_sizes = deque([0], 2)
        self._acknowledged_largest = 0

    def record_burst(self, burst: Burst, now: float) -> None:
        """Record datagrams that `window` has accepted."""
        self.received_count += len(burst.packet_numbers)
        self._payload_sizes[-1] = max(self._payload_sizes[-1], *burst.get_payload_sizes())
        queue_delay = self._delay_estimator.estimate_delay(burst.transit_us, burst.arrival_time)
        # The delayed duplicate of a lost datagram is new here, but says nothing about the path.
        is_outlier = queue_delay > 2 * min(self._recent_delays) + _OUTLIER_DELAY_S
        lowest = min(burst.packet_numbers)
        if lowest < self._acknowledged_largest and not is_outlier:
            self._reordering_time = burst.arrival_time
            self._lowest_numbers[-1] = min(self._lowest_numbers[-1], lowest)
        if max(burst.packet_numbers) < self.window.largest:
            return
        self._recent_delays.append(queue_delay)
        if not is_outlier:
            self.arrival_time = burst.arrival_time
            self.queue_delay = queue_delay
            self.peak_queue_delay = max(self.peak_queue_delay, queue_delay)
            self._host_delay = now - burst.arrival_time
            self._transit_us = burst.transit_us % TIMESTAMP_MODULUS

    def count_unacknowledged_packets(self) -> int:
        return self.window.largest - self._acknowledged_largest

    def get_bitmap_size(self) -> int:
        return min((self.window.largest - min(self._lowest_numbers)) // 8 + 2, MAX_BITMAP_SIZE)

    def build_acknowledgment(self, peer_count: int, now: float) -> Acknowledgment:
        largest = self.window.largest
        size = self.get_bitmap_size()
        host_delay = max(self._host_delay, peer_count * _MIN_HOST_DELAY_PER_PEER_S)
        if peer_count <= UNDELAYED_PEER_COUNT:
            host_delay = min(host_delay, peer_count * _MAX_HOST_DELAY_PER_PEER_S)
        acknowledgment = Acknowledgment(
            largest,
            (self.window.bits & ((1 << 8 * size) - 1)).to_bytes(size, "little"),
            self.received_count,
            max(self._payload_sizes),
            self._transit_us,
            int(self.queue_delay * 1e6),
            int(self.peak_queue_delay * 1e6),
            int(min(host_delay, 1.0) * 1e6),
            now - self._reordering_time < _REORDERING_MEMORY_S,
        )
        if largest > self._acknowledged_largest:
            self._acknowledged_largest = largest
            self._lowest_numbers.append(largest)
            self._payload_sizes.append(0)
            self.peak_queue_delay = 0.0
        return acknowledgment
