"""Tests whether observed loss exceeds the promised 10%, allowing for loss in bursts."""

import math
from collections import Counter
from collections.abc import Hashable
from typing import NamedTuple

PROMISED_LOSS_FRACTION = 0.1
MIN_LOG_LIKELIHOOD_RATIO = 14.0
"""By the Chernoff bound, 10% independent loss reaches this with probability below 1e-6."""
_CHI_SQUARED_MEDIAN = 0.455
_MAX_INDEPENDENT_MEDIAN = 2
"""Above _CHI_SQUARED_MEDIAN, because a single lost chunk already gives a statistic of 1."""
_MIN_LOSSY_PAIR_COUNT = 30
_MIN_LOSSY_PAIR_FRACTION = 0.1
"""Rarer loss is not sustained, and must not weaken the evidence of the outage that caused it."""


def compute_log_likelihood_ratio(lost_count: float, sent_count: float) -> float:
    """Return the evidence for more than PROMISED_LOSS_FRACTION, if losses are independent."""
    if lost_count <= PROMISED_LOSS_FRACTION * sent_count or sent_count <= 0:
        return 0.0
    ratio = lost_count * math.log(lost_count / sent_count / PROMISED_LOSS_FRACTION)
    if (received := sent_count - lost_count) > 0:
        ratio += received * math.log(received / sent_count / (1 - PROMISED_LOSS_FRACTION))
    return ratio


class DispersionEstimator:
    """Estimates the variance of loss counts relative to that of independent loss.

    It compares consecutive steps of each link by Pearson's chi-squared statistic. The median
    ignores the few pairs that span a change of the loss rate.
    """

    def __init__(self) -> None:
        self._previous_counts: dict[Hashable, tuple[int, int]] = {}
        self._statistic_counts: Counter[int] = Counter()
        self._pair_count = 0

    def add_step(self, link: Hashable, lost_count: int, sent_count: int) -> None:
        if sent_count <= 0:
            return
        previous = self._previous_counts.get(link)
        self._previous_counts[link] = (lost_count, sent_count)
        if previous is None:
            return
        self._pair_count += 1
        pooled = (lost_count + previous[0]) / (sent_count + previous[1])
        if 0 < pooled < 1:
            variance = pooled * (1 - pooled) * (1 / sent_count + 1 / previous[1])
            difference = lost_count / sent_count - previous[0] / previous[1]
            self._statistic_counts[round(difference**2 / variance)] += 1

    def estimate_dispersion(self) -> float:
        lossy_pair_count = self._statistic_counts.total()
        min_count = max(_MIN_LOSSY_PAIR_COUNT, _MIN_LOSSY_PAIR_FRACTION * self._pair_count)
        if lossy_pair_count < min_count:
            return 1.0
        median = rank = 0
        while (rank := rank + self._statistic_counts[median]) < lossy_pair_count / 2:
            median += 1
        return median / _CHI_SQUARED_MEDIAN if median > _MAX_INDEPENDENT_MEDIAN else 1.0


class ExcessLoss(NamedTuple):
    log_likelihood_ratio: float = 0.0
    description: str = ""
    fraction: float = 0.0


NO_EXCESS_LOSS = ExcessLoss()


def describe_excess_loss(lost_count: float, sent_count: float, path: str) -> ExcessLoss:
    """Return NO_EXCESS_LOSS for insignificant loss."""
    ratio = compute_log_likelihood_ratio(lost_count, sent_count)
    if ratio <= MIN_LOG_LIKELIHOOD_RATIO:
        return NO_EXCESS_LOSS
    fraction = lost_count / sent_count
    return ExcessLoss(ratio, f"loss above 10%: {fraction:.0%} {path}", fraction)
