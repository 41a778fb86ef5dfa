"""Detects a link whose loss stays above the loss limit.

A cumulative sum of log-likelihood ratios compares a loss of 0.8 x limit with one of 1.2 x limit
(10% and 15% by default). The window therefore adapts to the traffic: a few steps with thousands
of chunks per step, many steps with tens.
"""

import math

EVIDENCE_THRESHOLD = 16.0
MIN_STEP_COUNT = 6
"""No step contributes more than this part of the threshold, since loss in a step is correlated."""


class LinkMonitor:
    def __init__(self, loss_limit: float) -> None:
        limit = min(max(loss_limit, 0.01), 0.5)
        healthy, degraded = 0.8 * limit, 1.2 * limit
        self._lost_weight = math.log(degraded / healthy)
        self._received_weight = math.log((1 - degraded) / (1 - healthy))
        self.is_degraded = False
        self._reset_window()

    def _reset_window(self) -> None:
        self._evidence = 0.0
        self._sent_count = self._lost_count = 0

    def record_step(self, sent_count: int, lost_count: int) -> float | None:
        """Return the window's loss fraction if this step changes `is_degraded`, else None."""
        ratio = lost_count * self._lost_weight + (sent_count - lost_count) * self._received_weight
        increment = -ratio if self.is_degraded else ratio
        self._evidence += min(increment, EVIDENCE_THRESHOLD / (MIN_STEP_COUNT - 0.5))
        self._sent_count += sent_count
        self._lost_count += lost_count
        if self._evidence <= 0:
            self._reset_window()
        if self._evidence < EVIDENCE_THRESHOLD:
            return None
        loss_fraction = self._lost_count / self._sent_count
        self.is_degraded = not self.is_degraded
        self._reset_window()
        return loss_fraction
