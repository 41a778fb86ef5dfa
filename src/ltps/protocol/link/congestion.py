"""Rate control from one-way queueing delay; journal/congestion-control.md has the evidence.

Three loops set the rate:
- A proportional term follows every delay sample, so a sender takes over an idle link within
  one feedback delay.
- The base rate adapts slowly until the standing queue equals the target. It persists while the
  sender is idle, so there is no slow start.
- `RateCeiling` handles buffers that are shorter than the target.
"""

import math

from ltps.protocol.link.rate_ceiling import (
    MIN_RATE,
    NOISE_DELAY_S,
    RateCeiling,
    compute_fairness_factor,
)

_TARGET_DELAY_S = 0.0022
_HORIZON_S = 0.003
"""The queueing delay that halves the rate, on a path without propagation delay."""
_MAX_JITTER_S = 0.03
_DERIVATIVE_GAIN = 0.5
_INTEGRAL_GAIN = 0.05
_RAMP_FACTOR = 1.2
_MAX_RATE = 1.25e9
_MIN_SAMPLE_COUNT = 3
_MIN_UTILIZATION = 0.5
_MIN_DATA_PACKET_COUNT = 64
_DELIVERY_RATE_DECAY = 0.98
_MIN_QUEUE_BYTES = 80_000
"""What all senders together may always keep queued, so that neither jitter nor TCP starves them."""
_NOISE_JITTER_FACTOR = 4
_MAX_NOISE_BYTES = 96_000
"""The most that one sender keeps queued on the assumption that the delay comes from the hosts."""
_DRAIN_PERIOD_S = 0.45


class RateController:
    """Controls the rate, in bytes per second, of all traffic to or from one site."""

    def __init__(self, initial_rate: float, mtu: int, sender_count: int = 1) -> None:
        """`sender_count` is the expected number of controllers that share the bottleneck."""
        self.queue_delay = 0.0
        self.has_overflowed = False
        """Set at each buffer overflow, until a reader clears it."""
        self.limited_time = -math.inf
        """When data last waited for the pacer. Only a rate that limits the sender adapts."""
        self.sent_size = 0
        self.unused_duration = 0.0
        """The scheduler adds the bytes it sent and the time it woke late, for one interval."""
        self._rate = self._base_rate = self._delivery_rate = initial_rate
        self._mtu = mtu
        self._ceiling = RateCeiling()
        self._min_queue_size = _MIN_QUEUE_BYTES / sender_count
        self._smoothed_delay = self._jitter = 0.0
        self._sample_time = self._feedback_expiry = -math.inf
        self._interval_start = -math.inf
        self._interval_min_delay = math.inf
        self._interval_sample_count = self._interval_packet_count = self._interval_lost_count = 0
        self._empty_interval_count = 0
        self._newest_send_time = self._increase_time = -math.inf
        self._empty_queue_time = 0.0
        self._drain_end_time = -math.inf

    def get_rate(self, now: float) -> float:
        if now > self._feedback_expiry + 2 * self.queue_delay:  # That queue has drained by now.
            return min(self._base_rate, self._ceiling.rate)
        if now > self._feedback_expiry:
            return min(self._rate, self._base_rate, self._ceiling.rate)
        return min(self._rate, self._ceiling.rate)

    def get_max_burst_duration(self) -> float:
        """Return how much time a sender that wakes late may make up for at once."""
        return min(_HORIZON_S, self._ceiling.buffer_delay / 2)

    def is_queue_short(self) -> bool:
        max_delay = min(_TARGET_DELAY_S, self._ceiling.buffer_delay) / 4
        return self.queue_delay <= max(max_delay, self._compute_noise_delay() / 2)

    def add_loss_sample(
        self, peak_delay: float, packet_count: int, lost_count: int, send_time: float
    ) -> None:
        """Record the outcome of packets that were sent at about `send_time`."""
        self._interval_packet_count += packet_count
        self._interval_lost_count += lost_count
        self._ceiling.add_sample(peak_delay, packet_count, lost_count, send_time)

    def add_delay_sample(self, delay: float, send_time: float, min_rtt: float, now: float) -> None:
        """Record the queueing delay of a packet that was sent at about `send_time`."""
        # A shared queue changes slowly. Delay that jumps between samples comes from the hosts,
        # so it lowers the gain and lengthens the interval whose minimum delay counts.
        self._jitter += (min(abs(delay - self.queue_delay), _MAX_JITTER_S) - self._jitter) / 128
        horizon = max(_HORIZON_S, 2 * self._jitter) + min_rtt
        weight = min((now - self._sample_time) / (2 * horizon), 1.0)
        self.queue_delay = delay
        self._smoothed_delay += (delay - self._smoothed_delay) * weight
        self._sample_time = now
        self._feedback_expiry = now + 2 * horizon
        self._interval_min_delay = min(self._interval_min_delay, delay)
        self._interval_sample_count += 1
        self._newest_send_time = max(self._newest_send_time, send_time)
        if (
            now - self._interval_start >= horizon + _TARGET_DELAY_S
            and self._interval_sample_count >= _MIN_SAMPLE_COUNT
        ):
            self._finish_interval(horizon, now)
        predicted_delay = max(delay + _DERIVATIVE_GAIN * (delay - self._smoothed_delay), 0.0)
        self._rate = self._base_rate * (_TARGET_DELAY_S + horizon) / (predicted_delay + horizon)
        if now < self._drain_end_time and delay > NOISE_DELAY_S:
            self._rate /= 4
        self._rate = max(self._rate, self._base_rate / 8)

    def _finish_interval(self, horizon: float, now: float) -> None:
        delay = self._interval_min_delay
        start_time = self._interval_start
        if self._interval_packet_count >= _MIN_DATA_PACKET_COUNT:
            # The feedback on a short burst arrives after its end.
            start_time = min(start_time, self._newest_send_time)
        is_limited = self.limited_time >= start_time - horizon
        has_overflowed = self._ceiling.detect_overflow(now)
        self.has_overflowed |= has_overflowed
        if is_limited:
            self._adapt_rates(has_overflowed, horizon, now)
        if delay < NOISE_DELAY_S or not is_limited:
            self._empty_queue_time = now
        elif now - self._empty_queue_time > _DRAIN_PERIOD_S:
            # Receivers need an empty queue now and then to measure the base delay.
            self._empty_queue_time = now
            self._drain_end_time = now + 3 * horizon
        self._interval_start = now
        self._interval_min_delay = math.inf
        self._interval_sample_count = self._interval_packet_count = self._interval_lost_count = 0
        self.sent_size, self.unused_duration = 0, 0.0

    def _adapt_rates(self, has_overflowed: bool, horizon: float, now: float) -> None:
        duration = max(now - self._interval_start - self.unused_duration, horizon)
        received_size = (self._interval_packet_count - self._interval_lost_count) * self._mtu
        self._delivery_rate = max(
            min(self.sent_size, received_size) / duration,
            self._delivery_rate * _DELIVERY_RATE_DECAY,
            MIN_RATE,
        )
        # An increase needs a rate that is in use, and feedback on the previous increase.
        is_in_use = self.sent_size > _MIN_UTILIZATION * self._base_rate * duration
        can_increase = is_in_use and self._newest_send_time >= self._increase_time
        if can_increase:
            self._increase_time = now
        if has_overflowed:
            self._ceiling.reduce_rate(self._base_rate, self._delivery_rate)
        elif can_increase and self._rate >= self._ceiling.rate:
            self._ceiling.regulate_rate(self._compute_noise_delay())
        min_delay, mean_delay = self._interval_min_delay, self._smoothed_delay
        tolerated_delay = max(1.5 * _TARGET_DELAY_S, self._compute_min_target())
        can_increase &= mean_delay < tolerated_delay + self._jitter
        self._adapt_base_rate((min_delay + min(mean_delay, 2 * min_delay)) / 2, can_increase)

    def _compute_min_target(self) -> float:
        """Return the delay to tolerate because a lower rate might not remove it."""
        return max(self._compute_noise_delay(), self._min_queue_size / self._base_rate)

    def _compute_noise_delay(self) -> float:
        return min(_NOISE_JITTER_FACTOR * self._jitter, _MAX_NOISE_BYTES / self._base_rate)

    def _adapt_base_rate(self, delay: float, can_increase: bool) -> None:
        target = _TARGET_DELAY_S * compute_fairness_factor(self._base_rate)
        target = max(target, self._compute_min_target())
        self._empty_interval_count = self._empty_interval_count + 1 if delay < target / 8 else 0
        factor = max(1 + _INTEGRAL_GAIN * (1 - delay / target), 0.7)
        if self._empty_interval_count > 4:
            factor = _RAMP_FACTOR
        if not can_increase:
            factor = min(factor, 1.0)
        base_rate = max(self._base_rate * factor, MIN_RATE)
        self._base_rate = min(base_rate, 1.25 * self._ceiling.rate, _MAX_RATE)
