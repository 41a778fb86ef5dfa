"""A rate limit for overflow that the delay does not reveal: a buffer shorter than the host noise.

Overflow differs from random loss in that a lower rate reduces it. While the loss significantly
exceeds its baseline, the ceiling falls. If the loss does not fall with it, it becomes the new
baseline, and the cuts are undone. One of many senders cannot change the loss of a shared link, so
all of them use the same measurement, which the receivers pool, and therefore cut together.
"""

import math

from ltps.link.compilation import Record, jitable

MIN_RATE, MAX_RATE = 125e3, 1.25e9
_EPOCH_PACKET_COUNT = 128
"""The sender's own packets per decision."""
_BASELINE_EPOCH_COUNT = 8
_MAX_INITIAL_BASELINE = 0.08
_SIGNIFICANT_DEVIATIONS = 2.5
_MIN_EXCESS_LOSS = 0.01
_BACKOFF_FACTOR = 0.92
_CONCLUSIVE_FACTOR = 0.55
"""Loss that persists at this fraction of the rate, or with an empty queue, is random."""
_GROWTH_INCREMENT = 0.01
"""The growth per epoch accelerates, so that a wrong cut is soon forgotten."""


class LossCounter(Record):
    packet_count: float
    lost_count: float


@jitable
def count_packets(
    counter: LossCounter, packet_count: float, lost_count: float, memory: float
) -> None:
    """Keep the loss rate of approximately the last `memory` packets."""
    counter.packet_count += packet_count
    counter.lost_count += lost_count
    if counter.packet_count > memory:
        counter.lost_count *= memory / counter.packet_count
        counter.packet_count = memory


@jitable
def get_loss_rate(counter: LossCounter) -> float:
    return max(counter.lost_count, 0.0) / max(counter.packet_count, 1.0)


@jitable
def has_more_loss(counter: LossCounter, other: LossCounter, min_deviation: float) -> bool:
    """A one-sided two-proportion z-test."""
    lost_count = max(counter.lost_count + other.lost_count, 0.0)
    variance = lost_count * (1 - lost_count / (counter.packet_count + other.packet_count))
    deviation = math.sqrt(variance / (counter.packet_count * other.packet_count))
    margin = _SIGNIFICANT_DEVIATIONS * max(deviation, min_deviation) + _MIN_EXCESS_LOSS
    return get_loss_rate(counter) - get_loss_rate(other) > margin


class RateCeiling(Record):
    rate: float = MAX_RATE
    """Limits the base rate."""
    queue_fraction: float = 1.0
    """Scales the bytes that the sender may put in the bottleneck's queue."""
    has_overflowed: bool
    """Set after each epoch with excess loss, until a reader clears it."""
    has_excess_loss: bool
    """In the previous epoch."""
    previous_loss_rate: float
    deviation: float
    """The observed standard deviation of the epochs' loss rates."""
    growth: float
    epoch: LossCounter
    own_count: int
    """The sender's packets in `epoch`. Negative while reports still predate the last cut."""
    cut_time: float = -math.inf
    cut_factor: float = 1.0
    """The product of the consecutive cuts. The following fields are from before the first."""
    uncut_rate: float
    uncut_loss_rate: float
    uncut_queue_fraction: float


@jitable
def update_ceiling(
    ceiling: RateCeiling, baseline: LossCounter, rate: float, is_queue_empty: bool, now: float
) -> bool:
    """Evaluate the epoch if it is complete, and return whether `rate` was cut."""
    epoch = ceiling.epoch
    if min(ceiling.own_count, epoch.packet_count / 2) < _EPOCH_PACKET_COUNT:
        return False
    if not baseline.packet_count:
        baseline.packet_count = epoch.packet_count
        baseline.lost_count = min(epoch.lost_count, _MAX_INITIAL_BASELINE * epoch.packet_count)
    if ceiling.cut_factor == 1:
        # Correlated loss also falls without a cut, on average by its deviation over sqrt(pi).
        decrease = max(ceiling.previous_loss_rate - get_loss_rate(epoch), 0.0)
        deviation = math.sqrt(math.pi) * decrease
        ceiling.deviation += (deviation - ceiling.deviation) / (2 * _BASELINE_EPOCH_COUNT)
    ceiling.previous_loss_rate = get_loss_rate(epoch)
    if has_more_loss(epoch, baseline, ceiling.deviation):
        _handle_excess_loss(ceiling, baseline, rate, is_queue_empty, now)
    else:
        epoch_count = (
            1 if has_more_loss(baseline, epoch, ceiling.deviation) else _BASELINE_EPOCH_COUNT
        )
        memory = epoch_count * epoch.packet_count
        count_packets(baseline, epoch.packet_count, epoch.lost_count, memory)
        ceiling.has_excess_loss, ceiling.cut_factor = False, 1.0
        ceiling.growth += _GROWTH_INCREMENT
        ceiling.rate = min(ceiling.rate * (1 + ceiling.growth), MAX_RATE)
        ceiling.queue_fraction = min(ceiling.queue_fraction * (1 + ceiling.growth), 1.0)
    epoch.packet_count, epoch.lost_count, ceiling.own_count = 0.0, 0.0, 0
    return ceiling.cut_time == now


@jitable
def _handle_excess_loss(
    ceiling: RateCeiling, baseline: LossCounter, rate: float, is_queue_empty: bool, now: float
) -> None:
    epoch, loss_rate = ceiling.epoch, get_loss_rate(ceiling.epoch)
    # With overflow alone, this ratio of the delivered fractions would equal `cut_factor`.
    delivery_ratio = (1 - ceiling.uncut_loss_rate) / max(1 - loss_rate, _MIN_EXCESS_LOSS)
    if ceiling.cut_factor == 1 or delivery_ratio < math.sqrt(ceiling.cut_factor):
        ceiling.cut_factor, ceiling.uncut_rate, ceiling.uncut_loss_rate = 1.0, rate, loss_rate
        ceiling.uncut_queue_fraction = ceiling.queue_fraction
    elif ceiling.cut_factor <= _CONCLUSIVE_FACTOR or is_queue_empty:
        baseline.packet_count, baseline.lost_count = epoch.packet_count, epoch.lost_count
        ceiling.rate = max(ceiling.uncut_rate * min(delivery_ratio, 1.0), MIN_RATE)
        ceiling.queue_fraction = ceiling.uncut_queue_fraction
        ceiling.has_excess_loss, ceiling.cut_factor = False, 1.0
        return
    factor = max(_BACKOFF_FACTOR * (1 - loss_rate) / (1 - get_loss_rate(baseline)), 1 / 2)
    ceiling.queue_fraction = max(ceiling.queue_fraction * factor**2, 1 / 4)
    if ceiling.has_excess_loss:  # A single epoch may be a transient that the delay has corrected.
        ceiling.rate, ceiling.cut_time = max(factor * rate, MIN_RATE), now
        ceiling.cut_factor *= factor
    ceiling.growth, ceiling.has_excess_loss, ceiling.has_overflowed = 0.0, True, True
