"""Lowers the allowance for host noise where long delays come with more loss.

The bursts of a few senders change a queue as abruptly as host noise changes the delay. A target
delay that follows this jitter would grow with the queue, until the queue overflows.
"""

from ltps.link.compilation import Record, jitable
from ltps.link.rate_ceiling import LossCounter, has_more_loss

_EPOCH_PACKET_COUNT = 400
_LONG_DELAY_FRACTION = 0.7
"""Of the peak delay."""
_MIN_FRACTION = 1 / 4
_BACKOFF_FACTOR = 0.75
_GROWTH_FACTOR = 1.004


class NoiseLimit(Record):
    fraction: float = 1.0
    """Scales the allowance."""
    short_delay_loss: LossCounter
    long_delay_loss: LossCounter


@jitable
def update_noise_limit(
    limit: NoiseLimit, peak_fraction: float, packet_count: int, lost_count: int
) -> None:
    """Record packets whose delay was `peak_fraction` of the peak delay."""
    short, long = limit.short_delay_loss, limit.long_delay_loss
    counter = long if peak_fraction > _LONG_DELAY_FRACTION else short
    counter.packet_count += packet_count
    counter.lost_count += lost_count
    if short.packet_count + long.packet_count < _EPOCH_PACKET_COUNT:
        return
    factor = _GROWTH_FACTOR
    if short.packet_count and long.packet_count:
        if has_more_loss(long, short, 0.0):
            factor = _BACKOFF_FACTOR
        elif has_more_loss(short, long, 0.0):  # Bursts of random loss pass both tests alike.
            factor = 1 / _BACKOFF_FACTOR
    limit.fraction = min(max(limit.fraction * factor, _MIN_FRACTION), 1.0)
    short.packet_count = short.lost_count = long.packet_count = long.lost_count = 0.0
