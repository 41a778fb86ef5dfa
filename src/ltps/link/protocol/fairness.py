"""Pulls the rates of a bottleneck's senders together, since a step ends with the slowest of them.

Every chunk carries its sender's rate, and acknowledgments return the mean over the senders. Delay
and loss do the same only slowly, if a host's noise exceeds the queue.
"""

import math

from ltps.link.compilation import jitable
from ltps.link.protocol.state import Path, RateMean
from ltps.link.protocol.wire import MEAN_CODE_SCALE

_CODES_PER_DOUBLING, _MAX_CODE, _CODE_ZERO_RATE = 8, 255, 1000.0
_MEAN_TIME_S = 0.01
_GAIN = 0.2
"""Per round."""


@jitable
def encode_rate(rate: float) -> int:
    """Return a logarithmic code of 8 bits. It is never 0, which stands for no rate."""
    return min(max(int(_CODES_PER_DOUBLING * math.log2(rate / _CODE_ZERO_RATE)), 1), _MAX_CODE)


@jitable
def record_rate_code(mean: RateMean, code: int, size: int, now: float) -> None:
    """A chunk's weight is its time at its sender's rate, so that all senders count alike."""
    if now > mean.decay_time + _MEAN_TIME_S / 8:
        decay, mean.decay_time = math.exp((mean.decay_time - now) / _MEAN_TIME_S), now
        mean.weight, mean.code_sum = mean.weight * decay, mean.code_sum * decay
    weight = size * 2.0 ** (-code / _CODES_PER_DOUBLING)
    mean.weight += weight
    mean.code_sum += weight * code


@jitable
def get_mean_code(mean: RateMean) -> int:
    return int(MEAN_CODE_SCALE * mean.code_sum / mean.weight) if mean.weight else 0


@jitable
def record_mean_code(path: Path, mean_code: int, own_code: int) -> None:
    """`own_code` is that of the acknowledged packet, which is as old as the mean."""
    if mean_code and own_code:
        error = mean_code / MEAN_CODE_SCALE - own_code
        path.round_code_error += error
        path.rate_lag += (error / _CODES_PER_DOUBLING - path.rate_lag) / 4


@jitable
def take_rate_factor(path: Path) -> float:
    """Call it at the end of a round."""
    error, path.round_code_error = path.round_code_error / path.round_sample_count, 0.0
    return 2.0 ** (_GAIN * error / _CODES_PER_DOUBLING)
