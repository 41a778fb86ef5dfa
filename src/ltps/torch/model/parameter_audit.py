"""Accounts, in every step, for each parameter of the model and for each one's gradient."""

import functools
import gc
from collections.abc import Callable, Collection, Container, Mapping, Sequence

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from ltps.tensors.model import get_plain_name
from ltps.torch.model.script_optimizers import find_other_instances

_BACKWARD_ADVICE = "remove _apply_optimizer_in_backward, and give the Trainer its optimizer"


def get_parameter_names(model: nn.Module) -> dict[Tensor, str]:
    return {parameter: get_plain_name(name) for name, parameter in model.named_parameters()}


class ParameterAudit:
    """`backward_parameters` are those that PyTorch would update within each backward pass."""

    def __init__(
        self,
        model: nn.Module,
        optimizers: Sequence[Optimizer],
        backward_parameters: Collection[Tensor],
        emit_warning: Callable[[str], None],
    ) -> None:
        self._model = model
        self._optimizers = optimizers
        self._emit_warning = emit_warning
        self._registered = self._list_registered_parameters()
        names = get_parameter_names(model)
        trained = {parameter for item in optimizers for parameter in _list_parameters(item)}
        self._untrained = {key: name for key, name in names.items() if key not in trained}
        """The parameters of no optimizer, until each one's first gradient."""
        self._local_parameters = {
            key: name
            for key, name in names.items()
            if key in trained and key.dtype != torch.float32
        }
        """They have an optimizer but are not on the shards, so they must stay frozen."""
        self._backward_names = [names[parameter] for parameter in backward_parameters]
        self._updated_names: set[str] = set()
        self._accumulators = []
        """A Parameter refers to its node only weakly."""
        for parameter in backward_parameters:
            with torch._C.DisableTorchFunctionSubclass():
                if parameter.requires_grad:
                    node = torch.autograd.graph.get_gradient_edge(parameter).node
                    node.register_hook(functools.partial(self._record_update, names[parameter]))
                    self._accumulators.append(node)

    def reset_step(self) -> None:
        self._updated_names.clear()

    def check_clipping(self, omitted_names: Container[str]) -> None:
        for name in (item for item in self._backward_names if item not in omitted_names):
            raise RuntimeError(
                f"clip_gradient_norm would also clip {name!r}, which PyTorch updates before any "
                f"clipping; pass the other `parameters`, or {_BACKWARD_ADVICE}"
            )

    def check_gradients(self) -> None:
        for parameter, name in self._local_parameters.items():
            if parameter.grad is not None:
                raise RuntimeError(
                    f"parameter {name!r} was unfrozen, but has dtype {parameter.dtype}; use float32"
                )
        if names := {key: name for key, name in self._untrained.items() if key.grad is not None}:
            self._check_untrained(names)

    def _list_registered_parameters(self) -> dict[str, Tensor]:
        return dict(self._model.named_parameters(remove_duplicate=False))

    def check_registration(self) -> None:
        old, new = self._registered, self._list_registered_parameters()
        if old.keys() == new.keys() and all(new[name] is old[name] for name in old):
            return
        # Wrapping a submodule in torch.compile changes only the names.
        old, new = ({get_plain_name(key): item[key] for key in item} for item in (old, new))
        for name in (*old, *new):
            if old.get(name) is not new.get(name):
                change = "added" if name not in old else "replaced" if name in new else "removed"
                raise RuntimeError(
                    f"parameter {name!r} was {change} on the worker, but not on the shards; "
                    "complete the model before the Trainer"
                )

    def _check_untrained(self, names: Mapping[Tensor, str]) -> None:
        gc.collect()
        for optimizer in find_other_instances(Optimizer, self._optimizers):
            for name in filter(None, map(names.get, _list_parameters(optimizer))):
                raise RuntimeError(
                    f"parameter {name!r} has a gradient, but its optimizer "
                    f"{type(optimizer).__name__} is not in `optimizers`; add that optimizer, or "
                    "freeze the parameter with requires_grad_(False)"
                )
        others = f" and {len(names) - 1} more have" if len(names) > 1 else " has"
        self._emit_warning(
            f"parameter {next(iter(names.values()))!r}{others} a gradient but no optimizer, and "
            "will not change; if that is intended, call requires_grad_(False)"
        )
        self._untrained = {key: name for key, name in self._untrained.items() if key not in names}

    def _record_update(self, name: str, *_: object) -> None:
        if name in self._updated_names:
            raise RuntimeError(
                f"a second backward pass would update {name!r} again, but the shards update it "
                f"once per step; {_BACKWARD_ADVICE}"
            )
        self._updated_names.add(name)


def _list_parameters(optimizer: Optimizer) -> list[Tensor]:
    return [item for group in getattr(optimizer, "param_groups", ()) for item in group["params"]]
