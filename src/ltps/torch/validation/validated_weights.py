"""Refuses a `checkpoint.best_metric` of other weights than those that a checkpoint would have."""

import weakref
from collections.abc import Callable, Iterable

import torch
from torch import nn

from ltps.logs.table_events import ModelNotice
from ltps.torch.model.remote_table import RemoteWeight
from ltps.torch.model.replica import ModelReplica


class ValidatedWeights:
    """A validation is the forward passes since the last step or `average_metrics` that had any."""

    def __init__(
        self,
        model: nn.Module,
        replica: ModelReplica,
        metric_name: str,
        emit_event: Callable[[ModelNotice], None],
    ) -> None:
        self.metric_name = metric_name
        self._model = model
        self._replica = replica
        self._parameters = dict(model.named_parameters())
        self._parameter_ids = set(map(id, model.parameters()))
        self._module_types = {type(module) for module in model.modules()}
        self._emit_event = emit_event
        self._has_warned = False
        self._teacher_sums = weakref.WeakKeyDictionary[nn.Module, float]()
        """Of the parameters of each other module when it first ran in a step."""
        self.reset_validation()

    def reset_validation(self) -> None:
        self._first_module: nn.Module | None = None
        """Each of its calls begins a pass, so that the weights are checked once per pass."""
        self._other_modules: dict[int, nn.Module] = {}
        self._has_swapped_pass = self._was_swapped_at_eval = self._is_reported = False

    def record_eval_call(self) -> None:
        """This is the only sign of a compiled model's validation."""
        if self._is_reported:
            self.reset_validation()
        self._was_swapped_at_eval = self._was_swapped_at_eval or self._has_other_values()

    def record_pass(self, module: nn.Module, is_in_model: bool, is_in_step: bool) -> None:
        """`is_in_step` is set for the passes between a batch and its step, in training mode."""
        if not (is_in_model or type(module) in self._module_types):
            return
        if not is_in_model and not any(item is not None for item in module._parameters.values()):
            return
        if is_in_step and not is_in_model and module not in self._teacher_sums:
            self._teacher_sums[module] = _sum_parameters(module)
        if is_in_step and torch.is_grad_enabled():
            return
        if self._is_reported:
            self.reset_validation()
        if not is_in_model:
            self._other_modules[id(module)] = module
        elif self._first_module is None or self._first_module is module:
            self._first_module = module
            self._has_swapped_pass = self._has_swapped_pass or self._has_other_values()

    def check_metrics(self, values: dict[str, float], are_passes_visible: bool) -> None:
        self._is_reported = True
        if self.metric_name not in values:
            return
        if self._first_module:
            is_other = self._has_swapped_pass
        else:
            is_other = self._was_swapped_at_eval or self._has_other_values()
            is_compiled = any(item._compiled_call_impl for item in self._model.modules())
            if are_passes_visible or not is_compiled:  # Otherwise the model may have run too.
                is_other = is_other or self._has_modified_copy(self._other_modules.values())
        if is_other:
            raise RuntimeError(
                f"average_metrics got checkpoint.best_metric = {self.metric_name!r} after a "
                "validation of other weights than the model's, such as a moving average, which no "
                "checkpoint exports. Report it for the model's own weights first, and the other "
                "metrics in a later call; or keep the average in buffers of the model"
            )
        if self._first_module and not self._has_warned:
            self._check_copies()

    def _check_copies(self) -> None:
        """Any metric may be that of a copy which ran too, unless it is a frozen teacher."""
        candidates = (
            module
            for module in self._other_modules.values()
            if self._teacher_sums.get(module) != _sum_parameters(module)
        )
        if self._has_modified_copy(candidates):
            self._has_warned = True
            message = (
                f"checkpoint.best_metric = {self.metric_name!r} may describe weights that no "
                "checkpoint exports: its validation also ran a modified copy of the model, such as "
                "a moving average. Run only the model before reporting it, and the copy before a "
                "later average_metrics"
            )
            self._emit_event(ModelNotice(message, is_warning=True, may_harm_model=True))

    def _has_other_values(self) -> bool:
        """`torch.func.functional_call` replaces the Parameters themselves."""
        for name, parameter in self._model.named_parameters():
            own = self._parameters.get(name)
            if id(parameter) not in self._parameter_ids and (
                own is None or isinstance(own, RemoteWeight) or not own.equal(parameter.to(own))
            ):
                return True
        return self._replica.has_other_values()

    def _has_modified_copy(self, modules: Iterable[nn.Module]) -> bool:
        """Return whether one of `modules` differs from the model's only in its values."""
        for module in modules:
            for name, parameter in module.named_parameters(recurse=False):
                if id(parameter) in self._parameter_ids:
                    continue
                originals = [
                    original
                    for item in self._model.modules()
                    if type(item) is type(module)
                    and (original := item._parameters.get(name)) is not None
                    and not isinstance(original, RemoteWeight)
                    and original.shape == parameter.shape
                ]
                if originals and not any(
                    torch.equal(original.to(parameter), parameter) for original in originals
                ):
                    return True
        return False


def _sum_parameters(module: nn.Module) -> float:
    parameters = module.parameters(recurse=False)
    return sum(
        float(item.detach().sum(dtype=torch.float64))
        for item in parameters
        if type(item) is nn.Parameter and item.is_cpu and item.is_floating_point()
    )
