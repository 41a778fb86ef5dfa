"""The norm of a step's averaged gradient, which does not depend on where its rows are."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterable
from fractions import Fraction

import msgspec
import numpy as np
from numba import njit

from ltps.exchange.context import URGENT_PRIORITY, Context
from ltps.exchange.wire.payloads import Level, PartialNorm
from ltps.link.interfaces import PeerId
from ltps.tensors.layout import Values
from ltps.tensors.memory import view_elements

NORM_METRIC_NAME = "averaged_gradient_norm"
TYPICAL_STEP_COUNT = 9
"""The median clipping scale of this many steps is the typical one."""

_MANTISSA_BITS = 28
"""Rounding each row's term to this makes the sum of 2^25 terms with one exponent exact."""
_MIN_EXPONENT = -1100


def sum_powers(matrices: Iterable[Values], norm_type: float) -> int:
    """Return the sum of `abs(value) ** norm_type`, or their maximum for infinity, in fixed point.

    Each row's term is rounded, and the terms are added exactly.
    """
    terms = [_compute_terms(matrix, norm_type) for matrix in matrices if matrix.size]
    values = np.concatenate([np.zeros(1), *terms]).clip(max=np.finfo(np.float64).max)
    mantissas, exponents = np.frexp(values.max(keepdims=True) if norm_type == math.inf else values)
    sums = np.bincount(exponents - _MIN_EXPONENT, np.rint(np.ldexp(mantissas, _MANTISSA_BITS)))
    return sum(int(sums[shift]) << shift for shift in sums.nonzero()[0].tolist())


def _compute_terms(matrix: Values, norm_type: float) -> np.ndarray:
    if norm_type == math.inf:
        return np.abs(matrix).max(axis=1)
    if norm_type == 2:
        return _sum_squares(np.ascontiguousarray(matrix, np.float32))
    with np.errstate(over="ignore"):
        return np.power(np.abs(matrix), norm_type, dtype=np.float64).sum(axis=1)


@njit("f8[::1](f4[:, ::1])", cache=True, nogil=True)
def _sum_squares(matrix: Values) -> np.ndarray:
    """Eight explicit partial sums: `fastmath` would round differently for each vector width."""
    terms, sums = np.empty(len(matrix)), np.empty(8)
    for row in range(len(matrix)):
        values, sums[:] = matrix[row], 0
        for start in range(0, len(values) - 7, 8):
            block = view_elements(values, start, 8)
            for lane in range(8):
                sums[lane] += np.float64(block[lane]) ** 2
        total = (sums[0] + sums[1] + (sums[2] + sums[3])) + (
            sums[4] + sums[5] + (sums[6] + sums[7])
        )
        for column in range(len(values) // 8 * 8, len(values)):
            total += np.float64(values[column]) ** 2
        terms[row] = total
    return terms


def add_totals(totals: list[int], norm_type: float) -> int:
    """Combine results of `sum_powers`."""
    return max(totals) if norm_type == math.inf else sum(totals)


def compute_norm(totals: list[int], norm_type: float) -> float:
    total = add_totals(totals, norm_type)
    value = float(min(Fraction(total, 1 << _MANTISSA_BITS - _MIN_EXPONENT), Fraction(2) ** 1023))
    return value if norm_type == math.inf else value ** (1 / norm_type)


def compute_clipping_scale(max_norm: float, norm: float) -> float:
    """Return the factor of `clip_grad_norm_`."""
    return min(max_norm / (norm + 1e-6), 1.0)


class ClippingHistory(msgspec.Struct):
    """Scales what a clipped step carries into later ones, as if its norm had been typical.

    The late part of an outlier would otherwise replace the gradient of the step that it joins. The
    step's whole scale would be too much: where every step is clipped, it would apply twice.
    """

    scales: list[float] = msgspec.field(default_factory=list)
    """Of the recent steps, newest first."""
    norm_limits: list[tuple[float, float] | None] = msgspec.field(default_factory=list)
    """Likewise."""

    def record_step(
        self, scale: float, staleness_bound: int, norm_limit: tuple[float, float] | None = None
    ) -> Values:
        """Return the factors for the next step's sum, by age, if that step is clipped."""
        self.scales = [scale, *self.scales][: max(TYPICAL_STEP_COUNT, staleness_bound)]
        self.norm_limits = [norm_limit, *self.norm_limits][: len(self.scales)]
        return self.compute_factors()

    def get_late_scale(self, age: int, is_clipped: bool) -> float:
        """Return the factor of a gradient from `age` steps before a step that `is_clipped`."""
        return float(self.compute_factors()[age]) if is_clipped else self.scales[age - 1]

    def compute_factors(self) -> Values:
        typical_scale = statistics.median(self.scales[:TYPICAL_STEP_COUNT] or [1])
        factors = [item / typical_scale if item < typical_scale else 1 for item in self.scales]
        return np.array([1, *factors], np.float32)


class PartialNorms:
    """One owner's table. It reports to every other owner, so a step needs one hop."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._totals: dict[int, dict[PeerId, int]] = defaultdict(dict)
        """By step and owner."""
        self._combined_step = -1

    def add_report(self, source: PeerId, report: PartialNorm) -> None:
        if report.step > self._combined_step:
            self._totals[report.step][source] = int.from_bytes(report.total, "little")

    def report_total(self, step: int, total: int) -> None:
        context = self._context
        report = PartialNorm(step, total.to_bytes(-(-total.bit_length() // 8), "little"))
        self.add_report(context.identity.peer_id, report)
        for server in context.topology.owners:
            if server != context.identity:
                payload = context.build_payload(server.peer_id, report)
                context.send_payload(server.peer_id, Level.OWNER, report, payload, URGENT_PRIORITY)

    def report_unclipped_steps(self, version: int) -> None:
        """Release the owners that wait for this one, which had no worker's gradient to clip."""
        own_id, owner_count = self._context.identity.peer_id, len(self._context.topology.owners)
        for step in [key for key in self._totals if key < version]:
            if own_id not in self._totals[step]:
                self.report_total(step, 0)
            if len(self._totals.get(step, ())) == owner_count:
                del self._totals[step]

    def take_norm(self, step: int, norm_type: float) -> float | None:
        """Return the norm, or None while an owner has not reported."""
        if len(self._totals[step]) < len(self._context.topology.owners):
            return None
        self._combined_step = step
        return compute_norm(list(self._totals.pop(step).values()), norm_type)
