"""A rate limit for bottlenecks whose buffer overflows before the delay reaches its target.

It reacts only to loss that correlates with queueing delay, which random loss does not.
"""

import math

from ltps.link.compilation import Record, jitable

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
_TARGET_FILL = 0.62
_MAX_MARGIN_S = 0.0008
_MEMORY_COUNT = 2000
_RECENT_MEMORY_COUNT = 100
_LOSS_GAIN = 8


@jitable
def compute_fairness_factor(rate: float) -> float:
    """Scale a delay target: a slower sender tolerates a longer queue, so rates converge."""
    return min(max(math.sqrt(_REFERENCE_RATE / rate), 0.65), 1.6)


class LossCounter(Record):
    packet_count: float
    lost_count: float


@jitable
def count_packets(counter: LossCounter, packet_count: int, lost_count: int, memory: int) -> None:
    """Keep the loss rate of approximately the last `memory` packets."""
    counter.packet_count += packet_count
    counter.lost_count += lost_count
    if counter.packet_count > memory:
        counter.lost_count *= memory / counter.packet_count
        counter.packet_count = memory


@jitable
def get_loss_rate(counter: LossCounter) -> float:
    return max(counter.lost_count, 0.0) / max(counter.packet_count, 1.0)


class RateCeiling(Record):
    rate: float = math.inf
    buffer_delay: float = math.inf
    """The queueing delay at which the buffer last overflowed."""
    short_queue: LossCounter
    recent_short_queue: LossCounter
    long_queue: LossCounter
    late_packets: LossCounter
    mean_delay: float
    peak_delay: float
    overflow_time: float = -math.inf
    overflow_loss: float
    min_rate: float
    buffer_delay_growth: float


@jitable
def add_sample(
    ceiling: RateCeiling, delay: float, packet_count: int, lost_count: int, send_time: float
) -> None:
    is_long = delay > max(0.8 * ceiling.mean_delay, NOISE_DELAY_S)
    if lost_count > 8 and lost_count > 0.75 * packet_count:
        is_long = True  # A whole burst was dropped, so `delay` is that of a later probe.
    else:
        ceiling.mean_delay += (delay - ceiling.mean_delay) * min(packet_count / 200, 1.0)
    ceiling.peak_delay = max(ceiling.peak_delay, delay)
    count_packets(ceiling.late_packets, packet_count, max(-lost_count, 0), _MEMORY_COUNT)
    if send_time >= ceiling.overflow_time:
        counter = ceiling.long_queue if is_long else ceiling.short_queue
        count_packets(counter, packet_count, lost_count, _MEMORY_COUNT // (2 if is_long else 1))
    if not is_long:
        _detect_loss_burst(ceiling, packet_count, lost_count)


@jitable
def _detect_loss_burst(ceiling: RateCeiling, packet_count: int, lost_count: int) -> None:
    """Restart the baseline when random loss rises, which would look like repeated overflows."""
    recent, baseline = ceiling.recent_short_queue, ceiling.short_queue
    count_packets(recent, packet_count, lost_count, _RECENT_MEMORY_COUNT)
    expected_count = get_loss_rate(baseline) * recent.packet_count
    if recent.lost_count > expected_count + 3 * math.sqrt(expected_count + 1):
        baseline.packet_count, baseline.lost_count = recent.packet_count, recent.lost_count


@jitable
def detect_overflow(ceiling: RateCeiling, now: float) -> bool:
    """Test whether packets that saw a long queue were lost significantly more often."""
    short, long = ceiling.short_queue, ceiling.long_queue
    if min(short.packet_count, long.packet_count) < 10:
        return False
    lost_count = max(short.lost_count + long.lost_count, 0.0)
    deviation = math.sqrt(lost_count / (short.packet_count * long.packet_count))
    # A queue that stays at its maximum yields few short samples, and is evidence itself.
    is_saturated = ceiling.rate == math.inf and ceiling.mean_delay > 0.7 * ceiling.peak_delay
    margin = (
        0.002 + (1 if is_saturated else 3) * deviation + 2 * get_loss_rate(ceiling.late_packets)
    )
    if get_loss_rate(long) - get_loss_rate(short) <= margin:
        ceiling.peak_delay *= _PEAK_DELAY_DECAY
        return False
    ceiling.buffer_delay = max(ceiling.peak_delay, 2 * NOISE_DELAY_S)
    ceiling.overflow_time, ceiling.buffer_delay_growth = now, 0.0
    ceiling.overflow_loss = min(get_loss_rate(long) - get_loss_rate(short), _MAX_CUT)
    long.packet_count = long.lost_count = 0.0
    return True


@jitable
def reduce_rate(ceiling: RateCeiling, base_rate: float, delivery_rate: float) -> None:
    """React to an overflow. `delivery_rate` is the recent maximum."""
    # The rate before random loss is this sender's share of the bottleneck.
    share = delivery_rate / (1 - min(get_loss_rate(ceiling.short_queue), 0.3))
    sending_rate = min(ceiling.rate, 1.5 * base_rate)
    rate = _BACKOFF_FACTOR * max(min(ceiling.rate, max(1.1 * share, 0.6 * base_rate)), 0.85 * share)
    # Compressed acknowledgments inflate `share`; the excess loss bounds it.
    ceiling.rate = max(
        min(rate, sending_rate * (1 - ceiling.overflow_loss)), _MIN_SHARE * share, MIN_RATE
    )
    ceiling.min_rate = 0.8 * ceiling.rate


@jitable
def regulate_rate(ceiling: RateCeiling, noise_delay: float) -> None:
    """Steer the mean delay towards a level that leaves room for bursts."""
    target = max(_TARGET_FILL * ceiling.buffer_delay, ceiling.buffer_delay - _MAX_MARGIN_S)
    # Host noise inflates `buffer_delay` and hides further overflows, but not their loss.
    hidden_loss = get_loss_rate(ceiling.long_queue) * min(noise_delay / ceiling.buffer_delay, 1.0)
    target *= compute_fairness_factor(ceiling.rate) / (1 + _LOSS_GAIN * hidden_loss)
    headroom = max(1 - ceiling.mean_delay / target, -0.5)
    gain = _EMPTY_QUEUE_GAIN if headroom > 0.75 and ceiling.rate < _REFERENCE_RATE else _GAIN
    ceiling.rate = max(ceiling.rate * (1 + gain * headroom), ceiling.min_rate)
    ceiling.buffer_delay_growth += _BUFFER_DELAY_ACCELERATION
    ceiling.buffer_delay = min(ceiling.buffer_delay * (1 + ceiling.buffer_delay_growth), 1.0)
