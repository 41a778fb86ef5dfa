"""A rate limit for bottlenecks whose buffer overflows before the delay reaches its target.

It reacts only to loss that correlates with queueing delay, which random loss does not.
"""

import math

MIN_RATE = 125e3
NOISE_DELAY_S = 0.0003
"""Shorter queueing delays count as an empty queue."""
_GAIN = 0.04
_EMPTY_QUEUE_GAIN = 0.2
"""For slow senders, whose few samples would otherwise take seconds to undo a cut."""
_REFERENCE_RATE = 12.5e6
_MIN_SHARE = 0.4
_BACKOFF_FACTOR = 0.9
_MAX_CUT = 0.25
_PEAK_DELAY_DECAY = 0.95
_BUFFER_DELAY_ACCELERATION = 0.0001
"""The estimate grows ever faster after an overflow, so that a wrong one is soon forgotten."""
_RECENT_PACKET_COUNT = 100
_LOSS_GAIN = 8
_TARGET_FILL = 0.62
_MAX_MARGIN_S = 0.0008


def compute_fairness_factor(rate: float) -> float:
    """Scale a delay target: a slower sender tolerates a longer queue, so rates converge."""
    return min(max((_REFERENCE_RATE / rate) ** 0.5, 0.65), 1.6)


class LossCounter:
    """A loss rate over approximately the last `memory` packets."""

    __slots__ = ("_memory", "lost_count", "packet_count")

    def __init__(self, memory: float = math.inf) -> None:
        self._memory = memory
        self.packet_count = self.lost_count = 0.0

    def add_packets(self, packet_count: int, lost_count: int) -> None:
        self.packet_count += packet_count
        self.lost_count += lost_count
        if self.packet_count > self._memory:
            self.scale_counts(self._memory / self.packet_count)

    def scale_counts(self, factor: float) -> None:
        self.packet_count *= factor
        self.lost_count *= factor

    def get_rate(self) -> float:
        return max(self.lost_count, 0.0) / max(self.packet_count, 1.0)


class RateCeiling:
    def __init__(self) -> None:
        self.rate = math.inf
        self._short_queue = LossCounter(2000)
        self._recent_short_queue = LossCounter(_RECENT_PACKET_COUNT)
        self._long_queue = LossCounter(1000)
        self._late_packets = LossCounter(2000)
        self._mean_delay = self._peak_delay = 0.0
        self.buffer_delay = math.inf
        """The queueing delay at which the buffer last overflowed."""
        self._overflow_time = -math.inf
        self._overflow_loss = self._min_rate = self._buffer_delay_growth = 0.0

    def add_sample(
        self, delay: float, packet_count: int, lost_count: int, send_time: float
    ) -> None:
        is_long = delay > max(0.8 * self._mean_delay, NOISE_DELAY_S)
        if lost_count > 8 and lost_count > 0.75 * packet_count:
            is_long = True  # A whole burst was dropped, so `delay` is that of a later probe.
        else:
            self._mean_delay += (delay - self._mean_delay) * min(packet_count / 200, 1.0)
        self._peak_delay = max(self._peak_delay, delay)
        self._late_packets.add_packets(packet_count, max(-lost_count, 0))
        if send_time >= self._overflow_time:
            counter = self._long_queue if is_long else self._short_queue
            counter.add_packets(packet_count, lost_count)
        if not is_long:
            self._detect_loss_burst(packet_count, lost_count)

    def _detect_loss_burst(self, packet_count: int, lost_count: int) -> None:
        """Restart the baseline when random loss rises, which would look like repeated overflows."""
        recent, baseline = self._recent_short_queue, self._short_queue
        recent.add_packets(packet_count, lost_count)
        expected_count = baseline.get_rate() * recent.packet_count
        if recent.lost_count > expected_count + 3 * math.sqrt(expected_count + 1):
            baseline.packet_count, baseline.lost_count = recent.packet_count, recent.lost_count

    def detect_overflow(self, now: float) -> bool:
        """Test whether packets that saw a long queue were lost significantly more often."""
        short, long = self._short_queue, self._long_queue
        if min(short.packet_count, long.packet_count) < 10:
            return False
        lost_count = max(short.lost_count + long.lost_count, 0.0)
        deviation = math.sqrt(lost_count / (short.packet_count * long.packet_count))
        # A queue that stays at its maximum yields few short samples, and is evidence itself.
        is_saturated = self.rate == math.inf and self._mean_delay > 0.7 * self._peak_delay
        margin = 0.002 + (1 if is_saturated else 3) * deviation + 2 * self._late_packets.get_rate()
        if long.get_rate() - short.get_rate() <= margin:
            self._peak_delay *= _PEAK_DELAY_DECAY
            return False
        self.buffer_delay = max(self._peak_delay, 2 * NOISE_DELAY_S)
        self._overflow_time, self._buffer_delay_growth = now, 0.0
        self._overflow_loss = min(long.get_rate() - short.get_rate(), _MAX_CUT)
        long.scale_counts(0.0)
        return True

    def reduce_rate(self, base_rate: float, delivery_rate: float) -> None:
        """React to an overflow. `delivery_rate` is the recent maximum."""
        # The rate before random loss is this sender's share of the bottleneck.
        share = delivery_rate / (1 - min(self._short_queue.get_rate(), 0.3))
        sending_rate = min(self.rate, 1.5 * base_rate)
        rate = _BACKOFF_FACTOR * max(
            min(self.rate, max(1.1 * share, 0.6 * base_rate)), 0.85 * share
        )
        # Compressed acknowledgments inflate `share`; the excess loss bounds it.
        self.rate = max(
            min(rate, sending_rate * (1 - self._overflow_loss)), _MIN_SHARE * share, MIN_RATE
        )
        self._min_rate = 0.8 * self.rate

    def regulate_rate(self, noise_delay: float) -> None:
        """Steer the mean delay towards a level that leaves room for bursts."""
        target = max(_TARGET_FILL * self.buffer_delay, self.buffer_delay - _MAX_MARGIN_S)
        # Host noise inflates `buffer_delay` and hides further overflows, but not their loss.
        hidden_loss = self._long_queue.get_rate() * min(noise_delay / self.buffer_delay, 1.0)
        target *= compute_fairness_factor(self.rate) / (1 + _LOSS_GAIN * hidden_loss)
        headroom = max(1 - self._mean_delay / target, -0.5)
        gain = _EMPTY_QUEUE_GAIN if headroom > 0.75 and self.rate < _REFERENCE_RATE else _GAIN
        self.rate = max(self.rate * (1 + gain * headroom), self._min_rate)
        self._buffer_delay_growth += _BUFFER_DELAY_ACCELERATION
        self.buffer_delay = min(self.buffer_delay * (1 + self._buffer_delay_growth), 1.0)
