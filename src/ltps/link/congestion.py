"""Rate control from one-way queueing delay; journal/congestion-control.md has the evidence.

- The rate follows every delay sample, as a multiple of the base rate.
- The base rate follows the rate, until the delay equals the target.
- A burst starts at the base rate that the start of the previous one arrived at. Later rates are
  forgotten, because they include the shares of senders that have finished.
- Bursts that end before their feedback are limited by the delivery rate instead.
- `RateCeiling` handles overflow that the delay does not reveal.
"""

import math

from ltps.link.compilation import Record, jitable
from ltps.link.noise_limit import NoiseLimit
from ltps.link.rate_ceiling import MAX_RATE, MIN_RATE, LossCounter, RateCeiling, update_ceiling

HORIZON_S = 0.003
"""The time in which a controller removes a queue. It must exceed the usual feedback delay."""
MIN_QUANTUM_COUNT = 4
_EMPTY_QUEUE_DELAY_S = 0.0003
_MAX_NOISE_DELAY_S = 0.03
_BASE_DELAY_ERROR_S = 0.001
"""A small route change or host wake-ups add a steady delay like this, which no rate reduces."""
LOW_RATE = 4e6
"""Below this rate, the target delay increasingly allows for `_BASE_DELAY_ERROR_S`."""
_INTEGRAL_GAIN = 0.18
_START_HORIZON_COUNT = 10.0
_RAMP_HORIZON_COUNT = 20.0
"""After this long below the target delay, the base rate grows as if half of the link were free."""
_IDLE_TIMEOUT_S = 0.01
_PEAK_GROWTH = 1.1
_PEAK_DECAY = 0.997
"""Per sample, so that the peak delay settles at the 97th percentile."""
_MEMORY_COUNT = 48
"""The samples of the jitter's moving average, and the packets per sender of the share's."""
_MIN_FAIR_SHARE = 0.8
_FAIRNESS_EXPONENT = 0.3
_DRAIN_PERIOD_S = 0.45
_MIN_OWN_QUEUE_SIZE = 50_000
"""A sender with fewer delayed bytes than this does not count as the cause of the delay."""
_MIN_LIMITED_RATE = 15e6
"""At a lower rate, bursts outlast their feedback and need no delivery rate or noise limit."""


class RateController(Record):
    """Controls the rate, in bytes per second, of one traffic class to or from one site."""

    start_rate: float
    queue_size: float
    """The bytes that this sender keeps in the bottleneck's queue."""
    min_target_delay: float
    noise_factor: float
    """The allowance for delay in the hosts, as a multiple of the jitter."""
    release_time: float = -math.inf
    """When the bytes that were sent so far would have left at the controlled rate."""
    is_backlogged: bool
    limited_time: float = -math.inf
    """When data last waited for the pacer. Only a rate that limits the sender adapts."""
    base_rate: float
    gain: float = 1.0
    """The rate as a multiple of `base_rate`, until `gain_expiry`."""
    gain_expiry: float = -math.inf
    target_delay: float
    queue_delay: float
    smoothed_delay: float
    peak_delay: float = _EMPTY_QUEUE_DELAY_S
    jitter: float
    """The mean difference between consecutive delay samples."""
    start_time: float
    """Of the current burst."""
    newest_send_time: float
    sample_time: float
    burst_horizon_count: float
    ramp_horizon_count: float
    """The sampled sending time: of this burst, and since the delay last exceeded the target."""
    empty_queue_time: float
    own_count: float
    fair_count: float
    """The recent packets of this sender, and the mean of all senders in its site."""
    ceiling: RateCeiling
    noise_limit: NoiseLimit


@jitable
def get_rate(controller: RateController, now: float) -> float:
    gain = controller.gain if now < controller.gain_expiry else 1.0
    return min(controller.base_rate, controller.ceiling.rate) * gain


@jitable
def get_burst_size(controller: RateController) -> float:
    """Return the most bytes that this sender may have in the bottleneck's queue."""
    return 2 * controller.queue_size * controller.ceiling.queue_fraction


@jitable
def is_queue_short(controller: RateController) -> bool:
    return controller.queue_delay < controller.target_delay / 2


@jitable
def restart_if_idle(controller: RateController, now: float) -> None:
    if now > controller.release_time + _IDLE_TIMEOUT_S:
        controller.base_rate, controller.burst_horizon_count = controller.start_rate, 0.0
        controller.smoothed_delay = controller.target_delay  # The other senders start now too.
        controller.start_time = controller.empty_queue_time = now


@jitable
def _compute_deficit(controller: RateController) -> float:
    """Return the factor by which this sender is slower than the others, or 1."""
    deficit = _MIN_FAIR_SHARE * controller.fair_count / max(controller.own_count, 1.0)
    return min(max(deficit, 1.0), 4.0)


@jitable
def add_loss_sample(
    controller: RateController,
    baseline: LossCounter,
    own_count: int,
    sender_count: int,
    packet_count: int,
    lost_count: int,
    send_time: float,
    now: float,
) -> None:
    """Record the packets of `sender_count` senders, of which this one sent `own_count`."""
    ceiling = controller.ceiling
    newest_send_time = max(controller.newest_send_time, controller.start_time)
    if send_time <= max(ceiling.cut_time, newest_send_time - _MAX_NOISE_DELAY_S):
        return
    fair_count = packet_count / sender_count
    decay = min(_MEMORY_COUNT / max(controller.fair_count + fair_count, 1.0), 1.0)
    controller.own_count = (controller.own_count + own_count) * decay
    controller.fair_count = (controller.fair_count + fair_count) * decay
    ceiling.own_count += own_count
    if ceiling.own_count < own_count:
        return
    ceiling.epoch.packet_count += packet_count
    ceiling.epoch.lost_count += lost_count
    rate = min(controller.base_rate, ceiling.rate) * _compute_deficit(controller)
    own_delay = controller.queue_size / controller.base_rate
    is_queue_empty = controller.smoothed_delay + _EMPTY_QUEUE_DELAY_S < own_delay / 2
    if update_ceiling(ceiling, baseline, rate, is_queue_empty, now):
        # A receiver detects a loss at the sender's next quantum, and reports it at the one after.
        ceiling.own_count = -2 * MIN_QUANTUM_COUNT * min(sender_count, _MEMORY_COUNT)


@jitable
def add_delay_sample(
    controller: RateController, delay: float, send_time: float, min_rtt: float, now: float
) -> None:
    """Record the queueing delay of a packet that was sent at about `send_time`."""
    target = _update_target(controller, delay)
    if send_time < controller.newest_send_time:
        return  # Feedback from a less delayed peer has overtaken this.
    horizon = max(HORIZON_S, target) + min_rtt
    # Old feedback has less weight, because the rate has changed since.
    duration = max(send_time - max(controller.newest_send_time, controller.start_time), 0.0)
    weight = min(duration / max(min(horizon, _MAX_NOISE_DELAY_S), now - send_time), 1.0)
    # On a far slower link, credit stops the sender before the pacer has limited it for long.
    is_overloaded = delay > 2 * max(target, _MAX_NOISE_DELAY_S)
    if is_overloaded:
        weight = min((now - controller.sample_time) / _MAX_NOISE_DELAY_S, 1.0)
    controller.newest_send_time, controller.sample_time = send_time, now
    controller.smoothed_delay += (delay - controller.smoothed_delay) * weight / 2
    gain = max((target + horizon) / (delay + horizon), 1 / 8)
    if controller.limited_time > send_time - horizon or is_overloaded:
        _adapt_base_rate(controller, gain, weight)
    # One short delay may predate a queue, so an increase follows the smoothed delay.
    gain = min(gain, max((target + horizon) / (controller.smoothed_delay + horizon), 1.0))
    drain_duration = now - controller.empty_queue_time - _DRAIN_PERIOD_S
    if delay < _EMPTY_QUEUE_DELAY_S or drain_duration > 3 * horizon:
        controller.empty_queue_time = now
    elif drain_duration > 0:
        gain = min(gain, 1 / 4)  # Receivers need an empty queue to measure the base delay.
    controller.gain, controller.gain_expiry = gain, send_time + delay + 2 * max(horizon, delay)


@jitable
def limit_to_delivery_rate(
    controller: RateController, rate: float, delay: float, max_rate: float
) -> None:
    """Apply `max_rate` if the sample `rate` and its `delay` show that this sender built a queue."""
    # With longer delays the base rate adapts so slowly that too deep a cut would last for seconds.
    if rate * delay > _MIN_OWN_QUEUE_SIZE and delay < _MAX_NOISE_DELAY_S:
        # Host delay lowers the estimate too, but a far lower one is that of a slow link.
        is_slow_link = max_rate < _MIN_LIMITED_RATE / 4
        max_rate = max(max_rate, MIN_RATE if is_slow_link else _MIN_LIMITED_RATE)
        controller.base_rate = min(controller.base_rate, max_rate)
        controller.start_rate = min(controller.start_rate, max_rate)


@jitable
def _update_target(controller: RateController, delay: float) -> float:
    # A shared queue changes slowly, so delay that jumps between samples comes from the hosts.
    change = min(abs(delay - controller.queue_delay), _MAX_NOISE_DELAY_S)
    controller.jitter += (change - controller.jitter) / _MEMORY_COUNT
    controller.queue_delay = delay
    peak = controller.peak_delay
    peak = max(min(delay, peak * _PEAK_GROWTH), peak * _PEAK_DECAY, _EMPTY_QUEUE_DELAY_S)
    controller.peak_delay = peak
    # A delay that stays near its peak may be a full buffer, however short.
    noise_delay = min(controller.noise_factor * controller.jitter, peak / 2, _MAX_NOISE_DELAY_S)
    fraction = math.sqrt(controller.ceiling.queue_fraction)
    # A target below the hosts' own delay would otherwise lower the rate without a bound.
    if controller.base_rate > _MIN_LIMITED_RATE:
        fraction = min(fraction, controller.noise_limit.fraction)
    noise_delay *= fraction
    # A slower sender tolerates a longer queue, so the rates converge.
    own_delay = min(controller.queue_size, get_burst_size(controller)) / controller.base_rate
    error_delay = _BASE_DELAY_ERROR_S * (1 - controller.base_rate / LOW_RATE)
    noise_delay = max(noise_delay, controller.noise_factor * error_delay)
    controller.target_delay = max(own_delay, noise_delay, controller.min_target_delay)
    return controller.target_delay


@jitable
def _adapt_base_rate(controller: RateController, gain: float, weight: float) -> None:
    ceiling, exponent = controller.ceiling, _INTEGRAL_GAIN * weight
    ramp_count = (controller.ramp_horizon_count + weight) * (gain > 1)
    controller.ramp_horizon_count = ramp_count
    ramp_gain = 1 + min(ramp_count / _RAMP_HORIZON_COUNT, 1.0)
    if (
        ramp_count > _RAMP_HORIZON_COUNT
        and is_queue_short(controller)
        and not ceiling.has_excess_loss
    ):
        ceiling.rate = min(ceiling.rate * ramp_gain**exponent, MAX_RATE)
    gain *= ramp_gain * _compute_deficit(controller) ** _FAIRNESS_EXPONENT
    base_rate = max(controller.base_rate * gain**exponent, MIN_RATE)
    controller.base_rate = min(base_rate, ceiling.rate / ceiling.cut_factor)  # Cuts may be undone.
    if controller.burst_horizon_count < _START_HORIZON_COUNT:
        controller.start_rate = controller.base_rate
    controller.burst_horizon_count += weight
