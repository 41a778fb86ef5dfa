"""Combines the shards' partial norms of a step's averaged gradient, for clipping."""

import statistics
from collections import defaultdict

import msgspec
import numpy as np

from ltps.exchange.context import DataContext
from ltps.exchange.push.step_sum import StepSum
from ltps.exchange.wire.messages import PartialNorm
from ltps.logs.training_events import MetricsLogged
from ltps.tensors.layout import Values

NORM_METRIC_NAME = "averaged_gradient_norm"
TYPICAL_STEP_COUNT = 9
"""The median clipping scale of this many steps is the typical one."""


def compute_norm(arrays: list[Values], norm_type: float) -> float:
    norms = [
        np.linalg.norm(item.ravel().astype(np.float64), norm_type) for item in arrays if item.size
    ]
    return float(np.linalg.norm(np.append(norms, 0.0), norm_type))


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

    def compute_factors(self) -> Values:
        typical_scale = statistics.median(self.scales[:TYPICAL_STEP_COUNT] or [1])
        factors = [item / typical_scale if item < typical_scale else 1 for item in self.scales]
        return np.array([1, *factors], np.float32)

    def clip_carried_chunks(self, context: DataContext, total: StepSum, step: int) -> StepSum:
        """Return the sum of an unclipped `step`, with the chunks of clipped steps clipped.

        Each gets the scale of its own step. That step's norm lacked them, so their own norm on
        this shard is limited to `max_norm` too.
        """
        max_age = 0 if total.oldest_origin_step is None else step - total.oldest_origin_step
        limits = self.norm_limits[:max_age]
        if not any(limits):
            return total
        max_norm, norm_type = next(filter(None, limits))
        scales = np.array([1, *self.scales[:max_age]], np.float32)
        is_clipped = np.array([False, *map(bool, limits)])
        carried = total.rescale_chunks(context, scales * is_clipped).blocks
        norm = compute_norm([carried.values[: carried.count]], norm_type)
        norm /= context.config.cluster.worker_count
        scales[is_clipped] *= compute_clipping_scale(max_norm, norm)
        return total.rescale_chunks(context, scales)


class GradientNorms:
    """One server's table. A shard reports to every server with a shard, so a step needs one hop."""

    def __init__(self, context: DataContext) -> None:
        self._context = context
        self._norms: dict[int, dict[int, float]] = defaultdict(dict)
        """By step and shard."""

    def add_report(self, report: PartialNorm) -> None:
        self._norms[report.step].setdefault(report.shard, report.norm)

    def report_norm(self, report: PartialNorm) -> None:
        self.add_report(report)
        context = self._context
        for peer_id in dict.fromkeys(item.peer_id for item in context.assignment.shard_servers):
            if peer_id != context.identity.peer_id:
                context.outbox.add_message(peer_id, report)

    def report_unclipped_steps(self, shard: int, version: int) -> None:
        """Release the shards that wait for `shard`, which had no worker's gradient to clip."""
        for step, norms in list(self._norms.items()):
            if step < version and shard not in norms:
                self.report_norm(PartialNorm(shard, step, 0.0))

    def list_reports(self, shard: int) -> list[PartialNorm]:
        """Return those of `shard` that another shard may still wait for."""
        items = self._norms.items()
        return [PartialNorm(shard, step, norms[shard]) for step, norms in items if shard in norms]

    def repeat_reports(self) -> None:
        """Inform the servers that have gained a shard."""
        for step, norms in list(self._norms.items()):
            for shard, norm in norms.items():
                self.report_norm(PartialNorm(shard, step, norm))

    def get_norm(self, shard: int, step: int, norm_type: float) -> float | None:
        """Return the norm of the averaged gradient, or None while a shard has not reported."""
        norms = self._norms[step]
        if len(norms) < self._context.layout.shard_count:
            return None
        for earlier_step in [key for key in self._norms if key < step]:
            del self._norms[earlier_step]
        norm = float(np.linalg.norm([norms[shard] for shard in sorted(norms)], norm_type))
        if shard == 0:
            self._context.events.emit(MetricsLogged(step, "training", {NORM_METRIC_NAME: norm}))
        return norm
