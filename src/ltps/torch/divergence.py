"""Detection of a persistently non-finite or exploding loss."""

import math
import statistics
from dataclasses import dataclass, field

MAX_BAD_STEP_COUNT = 20
"""Consecutive non-finite or exploding steps after which a worker stops the job."""
MAX_FINAL_BAD_STEP_COUNT = 3
"""The same at the end of the job, where no later step can show a recovery."""
LOSS_GROWTH_LIMIT = 100.0
GRADIENT_GROWTH_LIMIT = 1e6
"""Higher than the loss's limit: gradients grow by orders of magnitude from small initial values."""
_REFERENCE_STEP_COUNT = 9


@dataclass
class DivergenceMonitor:
    """Compares each step's loss, or else its gradient norm, with those of the first steps."""

    initial_values: dict[str, list[float]] = field(default_factory=dict)
    """The first nonzero magnitudes of each quantity. Checkpoints include them."""
    bad_step_count: int = 0
    problem: str | None = None
    """What is wrong with the latest step."""

    def record_loss(self, loss: float, is_gradient_finite: bool) -> None:
        self._record_value("loss", loss, LOSS_GROWTH_LIMIT, is_gradient_finite)

    def record_gradient_norm(self, norm: float) -> None:
        self._record_value("gradient norm", norm, GRADIENT_GROWTH_LIMIT, math.isfinite(norm))

    def _record_value(
        self, quantity: str, value: float, growth_limit: float, is_gradient_finite: bool
    ) -> None:
        initial = self.initial_values.setdefault(quantity, [])
        if value and math.isfinite(value) and len(initial) < _REFERENCE_STEP_COUNT:
            initial.append(abs(value))
        reference = _compute_reference(initial)
        if not math.isfinite(value):
            self.problem = f"the {quantity} is non-finite ({value})"
        elif not is_gradient_finite:
            self.problem = "the gradient is non-finite"
        elif value > growth_limit * reference:
            self.problem = f"the {quantity} exploded from {reference:.3g} to {value:.3g}"
        else:
            self.problem = None
        self.bad_step_count = self.bad_step_count + 1 if self.problem else 0


def _compute_reference(initial_values: list[float]) -> float:
    if not initial_values:
        return math.inf
    # The median tolerates an unusually easy first batch. The cap keeps an explosion that starts
    # with the first update from becoming the reference. Only magnitudes tell those two apart, and
    # one of up to 1 is ordinary for a loss, however small the first one was.
    first = initial_values[0]
    return min(max(first, statistics.median_high(initial_values)), max(100 * first, 1.0))
