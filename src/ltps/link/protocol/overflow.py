"""Tells an overflowing queue from random loss, by shortening the queue when the loss rises.

If the loss persists behind the shortest queue, it is random, and the queue grows back.
"""

import math

from ltps.link.compilation import jitable
from ltps.link.protocol.state import LossCounts, Path, view_noise

QUEUE_SIZE = 80_000
"""The bytes that all senders of a bottleneck together keep in its queue, at a scale of 1."""
_MAX_QUEUE_DELAY_S, _MIN_QUEUE_SIZE = 0.04, 10_000
"""Their sum replaces `QUEUE_SIZE` on a very slow link, where heartbeats would wait too long."""
MIN_RATE = 10_000.0
_MIN_QUEUE_SCALE, _MAX_QUEUE_SCALE = 0.2, 2.0
_SHORT_QUEUE_SCALE = 0.7
"""Below this, the estimate of the random loss may rise gradually."""
_REDUCTION_FACTOR = 0.6
_SCALE_ACCELERATION, _MAX_SCALE_STEP = 0.001, 0.03
_STARVED_FACTOR, _STARVATION_GAIN, _MIN_LIMIT_S = 1.03, 4.0, 0.5
_MAX_RATE_LAG, _RATE_LAG_GAIN = 0.08, 30.0
_LIMIT_STEP = 0.0003
"""Per round."""
_EPISODE_S, _LOSS_FALL, _RATE_FALL = 2.0, 0.75, 0.6
"""Loss is random if it has not fallen to its fraction, although the rate has."""
_MIN_HIDDEN_EXCESS = 0.15
_LOSS_MEMORY_COUNT = 1000
_MAX_RANDOM_LOSS_RATE = 0.35
_LOSS_FACTOR, _LOSS_MARGIN = 1.2, 0.01
_MIN_ALARM_COUNT, _ALARM_COUNT_PER_LOSS_RATE = 8, 100


@jitable
def get_loss_rate(counts: LossCounts) -> float:
    return counts.lost / max(counts.total, 1.0)


@jitable
def get_own_delay(path: Path) -> float:
    """Return the delay of a queue that holds `QUEUE_SIZE`."""
    link_rate = path.sender_count * path.rate
    return min(QUEUE_SIZE / link_rate, _MAX_QUEUE_DELAY_S + _MIN_QUEUE_SIZE / link_rate)


@jitable
def is_queue_hidden(path: Path) -> bool:
    return view_noise(path).peak_s > get_own_delay(path)


@jitable
def get_queue_scale(path: Path) -> float:
    """A sender's limit is suspended while it falls behind those that have seen no overflow."""
    lag = max(path.rate_lag - _MAX_RATE_LAG, 0.0) * (path.scale_limit < 1)
    return min(path.queue_scale * (1 + _RATE_LAG_GAIN * lag), _MAX_QUEUE_SCALE)


@jitable
def grow_queue_scale(path: Path, rate_factor: float, now: float) -> None:
    """Called once per round. The step grows, so that no sender stays behind the others for long."""
    path.scale_step = min(path.scale_step + _SCALE_ACCELERATION, _MAX_SCALE_STEP)
    # Senders without a limit starve one that has it, whose rate `rate_factor` then keeps raising.
    is_old = now > path.overflow_time + _MIN_LIMIT_S
    starvation = max(rate_factor - _STARVED_FACTOR, 0.0) * is_old
    path.scale_limit += _LIMIT_STEP + _STARVATION_GAIN * starvation
    limit = path.scale_limit if path.scale_limit < 1 else _MAX_QUEUE_SCALE
    path.queue_scale = min(path.queue_scale + path.scale_step, limit)


@jitable
def _add_losses(counts: LossCounts, total: int, lost_count: int) -> None:
    decay = min(_LOSS_MEMORY_COUNT / (counts.total + total), 1.0)
    counts.total, counts.lost = (counts.total + total) * decay, (counts.lost + lost_count) * decay


@jitable
def _handle_excess_loss(path: Path, now: float) -> None:
    loss_rate = get_loss_rate(path.suspect_losses)
    is_queue_shortest = path.queue_scale <= 1.2 * _MIN_QUEUE_SCALE and not path.is_queue_long
    is_new = (
        now > path.overflow_time + _EPISODE_S or loss_rate < _LOSS_FALL * path.episode_loss_rate
    )
    is_new |= path.episode_loss_rate > _MAX_RANDOM_LOSS_RATE
    is_random = is_queue_shortest and loss_rate < _MAX_RANDOM_LOSS_RATE
    if is_queue_hidden(path):
        is_random = (
            not is_new
            and loss_rate < _MAX_RANDOM_LOSS_RATE
            and path.rate < _RATE_FALL * path.episode_rate
        )
        path.rate = path.episode_rate if is_random else path.rate
    if is_random:
        path.losses.total, path.losses.lost = path.suspect_losses.total, path.suspect_losses.lost
        path.random_loss_rate, path.scale_step = loss_rate, _MAX_SCALE_STEP
        path.scale_limit, path.overflow_time = 1.0, -math.inf
        return
    path.queue_scale = max(path.queue_scale * _REDUCTION_FACTOR, _MIN_QUEUE_SCALE)
    if path.is_inter_site:  # Three quarters of a short queue are left to bursts and to TCP.
        rate = max(path.rate, path.mean_rate, path.max_delivery_rate)
        buffer_size = path.peak_delay * path.sender_count * rate
        path.scale_limit = max(buffer_size / (4 * QUEUE_SIZE), _MIN_QUEUE_SCALE)
    min_excess = _MIN_HIDDEN_EXCESS if is_queue_hidden(path) else 0.0
    factor = 1 - min(max(loss_rate - path.random_loss_rate, min_excess), 0.5)
    path.rate = max(path.rate * factor, MIN_RATE)
    path.max_delivery_rate *= factor
    path.scale_step, path.empty_round_count, path.is_starting = 0.0, 0, False
    path.overflow_time = now
    if is_new:
        path.episode_rate, path.episode_loss_rate = path.rate, loss_rate


@jitable
def record_losses(path: Path, total: int, lost_count: int, send_time: float, now: float) -> None:
    """Count `total` resolved packets, of which the newest was sent at `send_time`."""
    _add_losses(path.losses, total, lost_count)
    loss_rate, deviation = get_loss_rate(path.losses), math.sqrt(path.losses.lost + 1)
    path.random_loss_rate = min(
        path.random_loss_rate, loss_rate + 3 * deviation / path.losses.total
    )
    if path.queue_scale < _SHORT_QUEUE_SCALE and not (path.is_queue_long or is_queue_hidden(path)):
        weight = min(total / (2 * _LOSS_MEMORY_COUNT), 1.0)
        path.random_loss_rate += (loss_rate - path.random_loss_rate) * weight
    if send_time <= path.reduction_time + path.network_rtt:
        return
    # A cumulative sum test, in which a single run of lost packets cannot raise the alarm.
    excess_count = lost_count - total * (_LOSS_FACTOR * path.random_loss_rate + _LOSS_MARGIN)
    alarm_count = _MIN_ALARM_COUNT + _ALARM_COUNT_PER_LOSS_RATE * path.random_loss_rate
    path.excess_loss_count += min(excess_count, alarm_count / 3)
    _add_losses(path.suspect_losses, total, lost_count)
    decay = 1 - 2 * total / _LOSS_MEMORY_COUNT
    path.peak_delay = max(path.peak_delay * decay, path.last_delay - view_noise(path).peak_s)
    if path.excess_loss_count > alarm_count:
        _handle_excess_loss(path, now)
        path.excess_loss_count, path.reduction_time = 0.0, now
    if path.excess_loss_count <= 0:
        path.excess_loss_count = path.suspect_losses.total = path.suspect_losses.lost = 0.0
