"""Runs a backward pass in two parts, where no code of the script can observe the order."""

import time
from collections.abc import Callable, Collection, Mapping

import torch
from torch import Tensor
from torch.utils.hooks import RemovableHandle

from ltps.logs.training_events import OverlapMeasured
from ltps.tensors.codec import MAX_GRADIENT_MAGNITUDE
from ltps.torch.model.overlap.graph import SplitPlan, plan_split
from ltps.torch.model.overlap.products import WeightProduct, compute_max_magnitude
from ltps.torch.model.remote_table import RemoteTable

MIN_TORCH_VERSION, MAX_TORCH_VERSION = (2, 9), (2, 14)
"""The split reads attributes of autograd nodes, which PyTorch does not promise to keep."""
_MAX_EVENT_STEP_COUNT = 32
_SMALL_PLAN_REUSE_COUNT = 15
"""Inspecting a graph takes time too, so one that is too small to split stands for the next ones."""


class BackwardSplitter:
    def __init__(
        self,
        names: Mapping[Tensor, str],
        tables: Collection[RemoteTable],
        emit_event: Callable[[OverlapMeasured], None],
    ) -> None:
        self._names = names
        self._tables = tables
        table_names = {table.name for table in tables}
        self._dense_parameters = [item for item, name in names.items() if name not in table_names]
        self._emit_event = emit_event
        self._next_hook_id = RemovableHandle.next_id
        self._event = OverlapMeasured(0, 0, 0.0, [])
        self._logged_step_count = 0
        self._step_obstacles: list[str] | None = None
        self._reused_plans: list[SplitPlan] = []

    def run_backward(
        self,
        loss: Tensor,
        push_rows: Callable[[], None],
        push_tiles: Callable[[list[WeightProduct]], None],
        was_clipped: bool,
    ) -> None:
        """Run `loss.backward()`. If it is split, call `push_rows` between the two parts.

        `push_tiles` then takes the products that it sends out of their list. `was_clipped` is true
        if the script has clipped gradients that exist, which this pass then may not change.
        """
        plan = self._create_plan(loss, was_clipped)
        self._step_obstacles = plan.obstacles
        handles = [item.node.register_prehook(item.record_gradient) for item in plan.products]
        self._next_hook_id = RemovableHandle.next_id
        try:
            loss.backward(inputs=plan.inputs or None)
        finally:
            for handle in handles:
                handle.remove()
        if plan.products and self._may_be_non_finite(plan.products):
            plan.obstacles.append("a weight's gradient may be non-finite")
            _compute_products(plan.products)
        elif plan.products:
            push_rows()
            start_time = time.monotonic()
            push_tiles(plan.products)
            _compute_products(plan.products)
            self._event.split_step_count += 1
            self._event.overlap_ms += 1000 * (time.monotonic() - start_time)

    def _may_be_non_finite(self, products: list[WeightProduct]) -> bool:
        """A non-finite gradient is discarded whole, but pushed rows cannot be recalled."""
        # A product, which is at most half the limit, may be added to an accumulated gradient.
        limit = MAX_GRADIENT_MAGNITUDE / 2
        return any(item.may_overflow() for item in products) or not all(
            compute_max_magnitude(item.grad) <= limit
            for item in self._dense_parameters
            if item.grad is not None
        )

    def record_step(self) -> None:
        """Log the steps since the previous event, at growing intervals."""
        event, obstacles, self._step_obstacles = self._event, self._step_obstacles, None
        if obstacles is None:
            obstacles = ["the script calls step() instead of minimize_loss()"]
        event.obstacles += [item for item in obstacles if item not in event.obstacles]
        event.step_count += 1
        if event.step_count >= min(self._logged_step_count, _MAX_EVENT_STEP_COUNT):
            self._emit_event(event)
            self._logged_step_count += event.step_count
            self._event = OverlapMeasured(0, 0, 0.0, [])

    def _create_plan(self, loss: Tensor, was_clipped: bool) -> SplitPlan:
        version = tuple(map(int, torch.__version__.split(".")[:2]))
        if not MIN_TORCH_VERSION <= version <= MAX_TORCH_VERSION:
            return SplitPlan([f"the split is not tested with PyTorch {torch.__version__}"])
        if was_clipped:
            return SplitPlan(["the script clips before the last backward pass"])
        if torch.is_anomaly_enabled() or torch.is_inference_mode_enabled():
            return SplitPlan(["anomaly detection or inference mode is enabled"])
        # The graph does not show an activation's hooks, but each registration takes an id.
        if RemovableHandle.next_id != self._next_hook_id:
            return SplitPlan(["the step registers a hook"] if self._logged_step_count else [])
        if loss.grad_fn is None:
            return SplitPlan([])
        if self._reused_plans:
            return self._reused_plans.pop()
        row_value_count = sum(table.count_trained_values() for table in self._tables)
        # The dense segment's rows travel during the computation too.
        row_value_count += sum(map(Tensor.numel, self._dense_parameters))
        plan = plan_split(loss.grad_fn, self._names, row_value_count)
        self._reused_plans = [plan] * _SMALL_PLAN_REUSE_COUNT if plan.is_too_small else []
        return plan


def _compute_products(products: list[WeightProduct]) -> None:
    while products:  # Releases each product's operands before the next one.
        products.pop().backpropagate()
