"""The Trainer takes over the script's optimizers. Any other use of them is adopted or refused."""

import contextlib
import gc
import inspect
from collections import OrderedDict
from collections.abc import Container, Iterable, Iterator, MutableMapping
from typing import Any, NoReturn, TypeVar

from torch import Tensor, nn, optim
from torch.optim import Optimizer
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from ltps.tensors.model import OptimizerKind
from ltps.torch.model.optimizers.torchrec_wrappers import get_torchrec_name
from ltps.torch.rowwise_adagrad import RowwiseAdagrad

T = TypeVar("T")

_OPTIMIZER_KINDS: dict[type[Optimizer], OptimizerKind] = {
    optim.SGD: "sgd",
    optim.Adagrad: "adagrad",
    RowwiseAdagrad: "rowwise_adagrad",
    optim.Adam: "adam",
    optim.AdamW: "adamw",
    optim.SparseAdam: "sparse_adam",
    optim.RMSprop: "rmsprop",
}
_HOOK_NAMES = ("step_pre", "step_post", "state_dict_pre", "state_dict_post")


def get_optimizer_kind(optimizer: Optimizer, tables: Container[Tensor]) -> OptimizerKind:
    """`tables` are the weights that become tables if their optimizer allows it."""
    if get_torchrec_name(optimizer) == "RowWiseAdagrad" and all(
        not group["weight_decay"] and all(item in tables for item in group["params"])
        for group in optimizer.param_groups
    ):
        return "rowwise_adagrad"
    return _OPTIMIZER_KINDS.get(type(optimizer), "worker")


class _RemoteState(MutableMapping[Tensor, Any]):
    """Replaces `optimizer.state`, on which a reset of the momentum would have no effect."""

    def __init__(self, description: str) -> None:
        self._description = description

    def _refuse_access(self, *_: object) -> NoReturn:
        raise RuntimeError(f"the state of {self._description}; a script cannot use it")

    __getitem__ = __setitem__ = __delitem__ = __iter__ = __len__ = _refuse_access


class RemoteOptimizer:
    """An optimizer whose step and state have moved to the shards, or to the Trainer."""

    def __init__(self, optimizer: Optimizer, description: str, is_local: bool) -> None:
        self.optimizer, self.description, self.is_local = optimizer, description, is_local
        self._members = self._list_members()
        location = "belongs to the Trainer" if is_local else "is on the shards"
        state = self._state = _RemoteState(f"{description} {location}")
        self._local_state = optimizer.state
        if not is_local:
            optimizer.state.clear()  # Adagrad's constructor allocates a copy of every table.
        for name in _HOOK_NAMES:  # A wrapper may not call the constructor of Optimizer.
            vars(optimizer).setdefault(f"_optimizer_{name}_hooks", OrderedDict())
        vars(optimizer).update(state=state, _opt_called=True)  # Or schedulers warn about the order.
        self._step_hook = optimizer.register_step_pre_hook(_refuse_step)
        optimizer.register_state_dict_pre_hook(lambda item: vars(item).update(state={}))
        optimizer.register_state_dict_post_hook(lambda item, _: vars(item).update(state=state))
        self.check_unmodified()

    @contextlib.contextmanager
    def unlock_optimizer(self) -> Iterator[None]:
        """Give a local optimizer its state and its `step` for a block."""
        attributes = vars(self.optimizer)
        attributes["state"] = self._local_state
        self._step_hook.remove()
        try:
            yield
        finally:
            self._local_state, attributes["state"] = attributes["state"], self._state
            self._step_hook = self.optimizer.register_step_pre_hook(_refuse_step)

    def check_unmodified(self) -> None:
        optimizer = self.optimizer
        if self._list_members() != self._members or vars(optimizer)["state"] is not self._state:
            raise RuntimeError(
                f"{self.description} was changed: add_param_group(), load_state_dict() and "
                'assignments to its state or "params" are not supported under a Trainer'
            )
        step = vars(optimizer).get("step")
        functions = [
            *optimizer._optimizer_step_pre_hooks.values(),
            *optimizer._optimizer_step_post_hooks.values(),
            *_global_optimizer_pre_hooks.values(),
            *_global_optimizer_post_hooks.values(),
            *([step] if step and not hasattr(step, "_wrapped_by_lr_sched") else []),
        ]
        for function in functions:
            module = getattr(function, "__module__", None) or ""
            if not module.startswith(("ltps.", "torch.profiler.")):
                raise RuntimeError(
                    f"{self.description} has the step hook or wrapper "
                    f"{getattr(function, '__qualname__', function)}, which ltps cannot run; "
                    "call it before or after trainer.step()"
                )

    def _list_members(self) -> list[list[int]]:
        groups = self.optimizer.param_groups  # `list.copy` waits for no pending parameter.
        return [
            [id(group), *map(id, list.copy(items) if isinstance(items, list) else items)]
            for group in groups
            for items in [group["params"]]
        ]


def adopt_backward_optimizers(model: nn.Module) -> dict[Tensor, list[Optimizer]]:
    """Return the optimizers of `_apply_optimizer_in_backward`, and remove its hooks."""
    optimizers: dict[Tensor, list[Optimizer]] = {
        parameter: items
        for parameter in model.parameters()
        if (items := vars(parameter).get("_in_backward_optimizers"))
    }
    if optimizers:
        from torch.distributed.optim import apply_optimizer_in_backward as registry

        for parameter in optimizers:
            registry.param_to_acc_grad_map.pop(parameter, None)
            for handle in registry.param_to_optim_hook_handle_map.pop(parameter, ()):
                handle.remove()
    return optimizers


def find_other_instances(base: type[T], known: Iterable[T]) -> Iterator[T]:
    """Yield the process's instances of `base` that are not `known`. This scans the whole heap."""
    known_ids = set(map(id, known))
    classes = [base]
    for item_class in classes:
        classes += item_class.__subclasses__()
    for item in gc.get_referrers(*classes):
        if type(item) in classes and id(item) not in known_ids:
            yield item


def _find_restriction(optimizer: Optimizer) -> str | None:
    """Return why the workers cannot run `optimizer` on an averaged gradient, or None."""
    if not hasattr(optimizer, "param_groups"):
        return "it has no param_groups"
    closure = inspect.signature(type(optimizer).step).parameters.get("closure")
    if (closure and closure.default is closure.empty) or hasattr(optimizer, "second_step"):
        return "it evaluates the loss several times per step"
    if all(callable(getattr(optimizer, name, None)) for name in ("train", "eval")):
        return "its train() and eval() change the parameters between steps"
    return None


def check_optimizer(optimizer: Optimizer, kind: OptimizerKind, description: str) -> None:
    """Refuse an optimizer that the Trainer cannot take over."""
    if kind == "worker" and (reason := _find_restriction(optimizer)):
        raise ValueError(f"optimizer {description} is not supported: {reason}")
    if _refuse_step in getattr(optimizer, "_optimizer_step_pre_hooks", {}).values():
        raise ValueError(f"{description} already belongs to a Trainer")
    if any(group.get("differentiable") for group in optimizer.param_groups):
        raise ValueError(f"{description}: differentiable=True is not supported")
    if kind == "worker":
        return
    option = "initial_accumulator_value"
    if (
        kind.endswith("adagrad")
        and type(optimizer) is not RowwiseAdagrad
        and any(group[option] != optimizer.defaults[option] for group in optimizer.param_groups)
    ):
        raise ValueError(f"PyTorch ignores {option} in a parameter group; pass it to Adagrad()")
    if any(state and state.get("step", 1) for state in optimizer.state.values()):
        raise ValueError(f"{description} has state from earlier steps, which shards cannot load")


def _refuse_step(optimizer: Optimizer, *_: Any) -> None:
    raise RuntimeError(f"replace {type(optimizer).__name__}.step() with trainer.step()")
