"""Rate control from one-way queueing delay; journal/congestion-control.md has the evidence.

Three loops set the rate:
- A proportional term follows every delay sample, so a sender takes over an idle link within
  one feedback delay.
- The base rate adapts slowly until the standing queue equals the target. It persists while the
  sender is idle, so there is no slow start.
- `RateCeiling` handles buffers that are shorter than the target.
"""

import math

from ltps.link.compilation import Record, jitable
from ltps.link.rate_ceiling import (
    MIN_RATE,
    NOISE_DELAY_S,
    RateCeiling,
    add_sample,
    compute_fairness_factor,
    detect_overflow,
    reduce_rate,
    regulate_rate,
)

_TARGET_DELAY_S = 0.0022
_HORIZON_S = 0.003
"""The queueing delay that halves the rate, on a path without propagation delay."""
_MAX_TARGET_DELAY_S = 0.03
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


class RateController(Record):
    """Controls the rate, in bytes per second, of all traffic to or from one site."""

    queue_delay: float
    has_overflowed: bool
    """Set at each buffer overflow, until a reader clears it."""
    limited_time: float = -math.inf
    """When data last waited for the pacer. Only a rate that limits the sender adapts."""
    sent_size: int
    unused_duration: float
    """The scheduler adds the bytes it sent and the time it woke late, for one interval."""
    rate: float
    base_rate: float
    delivery_rate: float
    mtu: int
    stall_factor: float
    """The target delay as a multiple of the RMS jitter, if that is more than the default."""
    ceiling: RateCeiling
    min_queue_size: float
    smoothed_delay: float
    jitter: float
    jitter_square: float
    """The mean and the mean square of the differences between consecutive delay samples."""
    target_delay: float = _TARGET_DELAY_S
    sample_time: float = -math.inf
    feedback_expiry: float = -math.inf
    interval_start: float = -math.inf
    interval_min_delay: float = math.inf
    interval_sample_count: int
    interval_packet_count: int
    interval_lost_count: int
    empty_interval_count: int
    newest_send_time: float = -math.inf
    increase_time: float = -math.inf
    empty_queue_time: float
    drain_end_time: float = -math.inf


def create_controller(
    initial_rate: float, mtu: int, stall_factor: float, sender_count: int = 1
) -> RateController:
    """`sender_count` is the expected number of controllers that share the bottleneck."""
    controller = RateController.create_record()
    controller.rate = controller.base_rate = controller.delivery_rate = initial_rate
    controller.mtu, controller.min_queue_size = mtu, _MIN_QUEUE_BYTES / sender_count
    controller.stall_factor = stall_factor
    return controller


@jitable
def get_rate(controller: RateController, now: float) -> float:
    if now > controller.feedback_expiry + 2 * controller.queue_delay:  # That queue has drained.
        return min(controller.base_rate, controller.ceiling.rate)
    if now > controller.feedback_expiry:
        return min(min(controller.rate, controller.base_rate), controller.ceiling.rate)
    return min(controller.rate, controller.ceiling.rate)


@jitable
def get_max_burst_duration(controller: RateController) -> float:
    """Return how much time a sender that wakes late may make up for at once."""
    return min(_HORIZON_S, controller.ceiling.buffer_delay / 2)


@jitable
def is_queue_short(controller: RateController) -> bool:
    max_delay = min(_TARGET_DELAY_S, controller.ceiling.buffer_delay) / 4
    return controller.queue_delay <= max(max_delay, _compute_noise_delay(controller) / 2)


@jitable
def add_loss_sample(
    controller: RateController,
    peak_delay: float,
    packet_count: int,
    lost_count: int,
    send_time: float,
) -> None:
    """Record the outcome of packets that were sent at about `send_time`."""
    controller.interval_packet_count += packet_count
    controller.interval_lost_count += lost_count
    add_sample(controller.ceiling, peak_delay, packet_count, lost_count, send_time)


@jitable
def add_delay_sample(
    controller: RateController, delay: float, send_time: float, min_rtt: float, now: float
) -> None:
    """Record the queueing delay of a packet that was sent at about `send_time`."""
    # A shared queue changes slowly. Delay that jumps between samples comes from the hosts, so it
    # lowers the gain and raises the target, as far as the buffer allows.
    change = min(abs(delay - controller.queue_delay), _MAX_TARGET_DELAY_S)
    controller.jitter += (change - controller.jitter) / 128
    controller.jitter_square += (change * change - controller.jitter_square) / 128
    max_target = min(controller.ceiling.buffer_delay / 2, _MAX_TARGET_DELAY_S)
    target = min(controller.stall_factor * math.sqrt(controller.jitter_square), max_target)
    controller.target_delay = target = max(target, _TARGET_DELAY_S)
    horizon = max(target * _HORIZON_S / _TARGET_DELAY_S, 2 * controller.jitter) + min_rtt
    weight = min((now - controller.sample_time) / (2 * horizon), 1.0)
    controller.queue_delay = delay
    controller.smoothed_delay += (delay - controller.smoothed_delay) * weight
    controller.sample_time = now
    controller.feedback_expiry = now + 2 * horizon
    controller.interval_min_delay = min(controller.interval_min_delay, delay)
    controller.interval_sample_count += 1
    controller.newest_send_time = max(controller.newest_send_time, send_time)
    if (
        now - controller.interval_start >= horizon + target
        and controller.interval_sample_count >= _MIN_SAMPLE_COUNT
    ):
        _finish_interval(controller, horizon, now)
    predicted_delay = max(delay + _DERIVATIVE_GAIN * (delay - controller.smoothed_delay), 0.0)
    controller.rate = controller.base_rate * (target + horizon) / (predicted_delay + horizon)
    if now < controller.drain_end_time and delay > NOISE_DELAY_S:
        controller.rate /= 4
    controller.rate = max(controller.rate, controller.base_rate / 8)


@jitable
def _finish_interval(controller: RateController, horizon: float, now: float) -> None:
    delay = controller.interval_min_delay
    start_time = controller.interval_start
    if controller.interval_packet_count >= _MIN_DATA_PACKET_COUNT:
        # The feedback on a short burst arrives after its end.
        start_time = min(start_time, controller.newest_send_time)
    is_limited = controller.limited_time >= start_time - horizon
    has_overflowed = detect_overflow(controller.ceiling, now)
    controller.has_overflowed |= has_overflowed
    if is_limited:
        _adapt_rates(controller, has_overflowed, horizon, now)
    if delay < NOISE_DELAY_S or not is_limited:
        controller.empty_queue_time = now
    elif now - controller.empty_queue_time > _DRAIN_PERIOD_S:
        # Receivers need an empty queue now and then to measure the base delay.
        controller.empty_queue_time = now
        controller.drain_end_time = now + 3 * horizon
    controller.interval_start = now
    controller.interval_min_delay = math.inf
    controller.interval_sample_count = controller.interval_packet_count = (
        controller.interval_lost_count
    ) = 0
    controller.sent_size, controller.unused_duration = 0, 0.0


@jitable
def _adapt_rates(
    controller: RateController, has_overflowed: bool, horizon: float, now: float
) -> None:
    duration = max(now - controller.interval_start - controller.unused_duration, horizon)
    received_size = (
        controller.interval_packet_count - controller.interval_lost_count
    ) * controller.mtu
    controller.delivery_rate = max(
        min(controller.sent_size, received_size) / duration,
        controller.delivery_rate * _DELIVERY_RATE_DECAY,
        MIN_RATE,
    )
    # An increase needs a rate that is in use, and feedback on the previous increase.
    is_in_use = controller.sent_size > _MIN_UTILIZATION * controller.base_rate * duration
    can_increase = is_in_use and controller.newest_send_time >= controller.increase_time
    if can_increase:
        controller.increase_time = now
    if has_overflowed:
        reduce_rate(controller.ceiling, controller.base_rate, controller.delivery_rate)
    elif can_increase and controller.rate >= controller.ceiling.rate:
        regulate_rate(controller.ceiling, _compute_noise_delay(controller))
    min_delay, mean_delay = controller.interval_min_delay, controller.smoothed_delay
    tolerated_delay = max(1.5 * controller.target_delay, _compute_min_target(controller))
    can_increase &= mean_delay < tolerated_delay + controller.jitter
    _adapt_base_rate(controller, (min_delay + min(mean_delay, 2 * min_delay)) / 2, can_increase)


@jitable
def _compute_min_target(controller: RateController) -> float:
    """Return the delay to tolerate because a lower rate might not remove it."""
    return max(_compute_noise_delay(controller), controller.min_queue_size / controller.base_rate)


@jitable
def _compute_noise_delay(controller: RateController) -> float:
    return min(_NOISE_JITTER_FACTOR * controller.jitter, _MAX_NOISE_BYTES / controller.base_rate)


@jitable
def _adapt_base_rate(controller: RateController, delay: float, can_increase: bool) -> None:
    target = controller.target_delay * compute_fairness_factor(controller.base_rate)
    target = max(target, _compute_min_target(controller))
    controller.empty_interval_count = (
        controller.empty_interval_count + 1 if delay < target / 8 else 0
    )
    factor = max(1 + _INTEGRAL_GAIN * (1 - delay / target), 0.7)
    if controller.empty_interval_count > 4:
        factor = _RAMP_FACTOR
    if not can_increase:
        factor = min(factor, 1.0)
    base_rate = max(controller.base_rate * factor, MIN_RATE)
    controller.base_rate = min(base_rate, 1.25 * controller.ceiling.rate, _MAX_RATE)
