"""Refuses a `checkpoint.best_metric` of other weights than those that a checkpoint would have."""

import torch
from torch import nn

from ltps.torch.model.remote_table import RemoteWeight
from ltps.torch.model.replica import ModelReplica


class ValidatedWeights:
    """A validation is the forward passes since the last step or `average_metrics` that had any."""

    def __init__(self, model: nn.Module, replica: ModelReplica, metric_name: str) -> None:
        self.metric_name = metric_name
        self._model = model
        self._replica = replica
        self._parameters = dict(model.named_parameters())
        self._parameter_ids = set(map(id, model.parameters()))
        self._module_types = {type(module) for module in model.modules()}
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

    def record_pass(self, module: nn.Module, is_in_model: bool) -> None:
        if not (is_in_model or type(module) in self._module_types):
            return
        if not is_in_model and not any(item is not None for item in module._parameters.values()):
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
                is_other = is_other or self._has_run_modified_copy()
        if is_other:
            raise RuntimeError(
                f"average_metrics got checkpoint.best_metric = {self.metric_name!r} after a "
                "validation of other weights than the model's, such as a moving average, which no "
                "checkpoint exports. Report it for the model's own weights first, and the other "
                "metrics in a later call; or keep the average in buffers of the model"
            )

    def _has_other_values(self) -> bool:
        """`torch.func.functional_call` replaces the Parameters themselves."""
        for name, parameter in self._model.named_parameters():
            own = self._parameters.get(name)
            if id(parameter) not in self._parameter_ids and (
                own is None or isinstance(own, RemoteWeight) or not own.equal(parameter.to(own))
            ):
                return True
        return self._replica.has_other_values()

    def _has_run_modified_copy(self) -> bool:
        """Return whether a module has run that differs from the model's only in its values."""
        for module in self._other_modules.values():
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
