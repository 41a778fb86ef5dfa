"""Rate control from one-way queueing delay; journal/congestion-control.md has the evidence.

The rate is `window / (queue delay + horizon)`. The delay term reacts within one feedback
delay, so a sender doubles its rate as soon as the queue is empty. The window adapts slowly
until the standing queue equals the target, and it persists while the sender is idle. Loss has
an effect only when it correlates with delay, which random loss does not.
"""

import math

_MIN_RATE = 125e3
_MAX_RATE = 1.25e9
_MAX_TARGET_DELAY_S = 0.003
_MIN_TARGET_DELAY_S = 0.0003
_MIN_SAMPLE_COUNT = 3
_GAIN = 0.08
_COMPETITIVE_QUEUE_BYTES = 40_000
"""What a sender may keep in a queue that loss-based TCP fills, unless the queue overflows."""
_DRAIN_PERIOD_S = 0.45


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


class OverflowDetector:
    """Detects a full buffer: packets that see a long queue are lost more often than others."""

    def __init__(self) -> None:
        self.mean_delay = 0.0
        self._short_queue = LossCounter()
        self._long_queue = LossCounter()

    def add_sample(self, delay: float, packet_count: int, lost_count: int) -> None:
        self.mean_delay += (delay - self.mean_delay) * min(packet_count / 300, 1.0)
        is_long = delay > max(0.7 * self.mean_delay, _MIN_TARGET_DELAY_S)
        (self._long_queue if is_long else self._short_queue).add_packets(packet_count, lost_count)

    def detect_overflow(self) -> bool:
        """Run a two-proportion test at 4 standard deviations, and age the samples."""
        short, long = self._short_queue, self._long_queue
        total_count = short.packet_count + long.packet_count
        if min(short.packet_count, long.packet_count) >= 10:
            loss_rate = max(short.lost_count + long.lost_count, 0.0) / total_count
            variance = loss_rate * (1 / short.packet_count + 1 / long.packet_count)
            if long.get_rate() - short.get_rate() > 0.005 + 4 * math.sqrt(variance):
                long.scale_counts(0.0)
                return True
        if total_count > 4000:
            long.scale_counts(0.75)
            short.scale_counts(0.75 if short.packet_count > 200 else 0.98)
        return False


class RateController:
    """Controls the rate, in bytes per second, of all traffic to or from one site."""

    def __init__(self, initial_rate: float) -> None:
        self.rate = 2 * initial_rate
        self.queue_delay = 0.0
        self.target_delay = _MAX_TARGET_DELAY_S
        self.loss = LossCounter(1000)
        self.limited_time = -math.inf
        """When data last waited for the pacer. Only a rate that limits the sender adapts."""
        self._base_rate = initial_rate
        """The rate at which `queue_delay` equals `target_delay`."""
        self._overflow_detector = OverflowDetector()
        self._competitive_bytes = float(_COMPETITIVE_QUEUE_BYTES)
        self._previous_delay = 0.0
        self._interval_start = -math.inf
        self._interval_min_delay = math.inf
        self._interval_sample_count = 0
        self._empty_interval_count = 0
        self._empty_queue_time = 0.0
        self._drain_end_time = -math.inf

    def add_sample(
        self, delay: float, packet_count: int, lost_count: int, min_rtt: float, now: float
    ) -> None:
        """Record the queueing `delay` after `packet_count` packets, `lost_count` of them lost."""
        self.loss.add_packets(packet_count, lost_count)
        self._overflow_detector.add_sample(
            max(delay, self._previous_delay), packet_count, lost_count
        )
        self.queue_delay = min(delay, self._previous_delay)
        self._previous_delay = delay
        self._interval_min_delay = min(self._interval_min_delay, delay)
        self._interval_sample_count += 1
        horizon = _MAX_TARGET_DELAY_S + min_rtt
        if (
            now - self._interval_start >= horizon + self.target_delay
            and self._interval_sample_count >= _MIN_SAMPLE_COUNT
        ):
            self._finish_interval(horizon, now)
        self.rate = self._base_rate * (self.target_delay + horizon) / (self.queue_delay + horizon)
        if now < self._drain_end_time and self.queue_delay > self.target_delay / 8:
            self.rate /= 4

    def _finish_interval(self, horizon: float, now: float) -> None:
        delay = self._interval_min_delay
        is_limited = self.limited_time >= self._interval_start - horizon
        if is_limited:
            self._adapt_target()
            self._adapt_base_rate(delay)
        if delay < self.target_delay / 8 or not is_limited:
            self._empty_queue_time = now
        elif now - self._empty_queue_time > _DRAIN_PERIOD_S:
            # Receivers need an empty queue now and then to measure the base delay.
            self._empty_queue_time = now
            self._drain_end_time = now + 3 * horizon
        self._interval_start = now
        self._interval_min_delay = math.inf
        self._interval_sample_count = 0

    def _adapt_target(self) -> None:
        if self._overflow_detector.detect_overflow():
            delay = min(self.target_delay, self._overflow_detector.mean_delay)
            self.target_delay = max(0.7 * delay, _MIN_TARGET_DELAY_S)
            self._base_rate *= 0.85
            self._empty_interval_count = 0
        else:
            self.target_delay = min(1.005 * self.target_delay, _MAX_TARGET_DELAY_S)

    def _adapt_base_rate(self, delay: float) -> None:
        if self.loss.get_rate() > 0.03:
            self._competitive_bytes = max(0.9 * self._competitive_bytes, 3000)
        else:
            self._competitive_bytes = min(self._competitive_bytes + 200, _COMPETITIVE_QUEUE_BYTES)
        # A slower sender tolerates a longer queue, so senders converge to equal rates.
        target = self.target_delay * min((12.5e6 / self._base_rate) ** 0.2, 2.0)
        target = max(target, self._competitive_bytes / self._base_rate)
        self._empty_interval_count = self._empty_interval_count + 1 if delay < target / 8 else 0
        factor = max(1 + _GAIN * (1 - delay / target), 0.7)
        if self._empty_interval_count > 4:
            factor = 1.25
        if self.loss.get_rate() > 0.35 and delay > _MIN_TARGET_DELAY_S:
            factor = min(factor, 0.9)
        self._base_rate = min(max(self._base_rate * factor, _MIN_RATE), _MAX_RATE)
