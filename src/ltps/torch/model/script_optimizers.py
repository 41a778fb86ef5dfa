"""The script's optimizers only describe updates. Any other use of them is adopted or refused."""

import gc
from collections.abc import Iterable, Iterator, MutableMapping
from typing import Any, NoReturn, TypeVar

from torch import Tensor, nn, optim
from torch.optim import Optimizer
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from ltps.tensors.model import OptimizerKind
from ltps.torch.rowwise_adagrad import RowwiseAdagrad

T = TypeVar("T")

OPTIMIZER_KINDS: dict[type[Optimizer], OptimizerKind] = {
    optim.SGD: "sgd",
    optim.Adagrad: "adagrad",
    RowwiseAdagrad: "rowwise_adagrad",
    optim.Adam: "adam",
    optim.AdamW: "adamw",
    optim.SparseAdam: "sparse_adam",
    optim.RMSprop: "rmsprop",
}


class _RemoteState(MutableMapping[Tensor, Any]):
    """Replaces `optimizer.state`, on which a reset of the momentum would have no effect."""

    def __init__(self, description: str) -> None:
        self._description = description

    def _refuse_access(self, *_: object) -> NoReturn:
        raise RuntimeError(
            f"the state of {self._description} is on the shards; a script cannot use it"
        )

    __getitem__ = __setitem__ = __delitem__ = __iter__ = __len__ = _refuse_access


class RemoteOptimizer:
    """An optimizer whose step and state have moved to the shards."""

    def __init__(self, optimizer: Optimizer, description: str) -> None:
        self._optimizer, self._description = optimizer, description
        self._members = self._list_members()
        state = self._state = _RemoteState(description)
        optimizer.state.clear()  # Adagrad's constructor allocates a copy of every table.
        vars(optimizer).update(state=state, _opt_called=True)  # Or schedulers warn about the order.
        optimizer.register_step_pre_hook(_refuse_step)
        optimizer.register_state_dict_pre_hook(lambda item: vars(item).update(state={}))
        optimizer.register_state_dict_post_hook(lambda item, _: vars(item).update(state=state))
        self.check_unmodified()

    def check_unmodified(self) -> None:
        optimizer = self._optimizer
        if self._list_members() != self._members or vars(optimizer)["state"] is not self._state:
            raise RuntimeError(
                f"{self._description} was changed: add_param_group(), load_state_dict() and "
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
                    f"{self._description} has the step hook or wrapper "
                    f"{getattr(function, '__qualname__', function)}, which the shards cannot run; "
                    "call it before or after trainer.step()"
                )

    def _list_members(self) -> list[list[int]]:
        groups = self._optimizer.param_groups  # `list.copy` waits for no pending parameter.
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


def check_optimizer(optimizer: Optimizer, description: str) -> None:
    """Refuse an optimizer that the shards cannot take over."""
    if type(optimizer) not in OPTIMIZER_KINDS:
        supported = ", ".join(optimizer_class.__name__ for optimizer_class in OPTIMIZER_KINDS)
        raise ValueError(f"optimizer {description} is not supported; use one of {supported}")
    if _refuse_step in optimizer._optimizer_step_pre_hooks.values():
        raise ValueError(f"{description} already belongs to a Trainer")
    if any(group.get("differentiable") for group in optimizer.param_groups):
        raise ValueError(f"{description}: differentiable=True is not supported")
    option = "initial_accumulator_value"
    if type(optimizer) is optim.Adagrad and any(
        group[option] != optimizer.defaults[option] for group in optimizer.param_groups
    ):
        raise ValueError(f"PyTorch ignores {option} in a parameter group; pass it to Adagrad()")
    if any(state and state.get("step", 1) for state in optimizer.state.values()):
        raise ValueError(f"{description} has state from earlier steps, which shards cannot load")


def _refuse_step(optimizer: Optimizer, *_: Any) -> None:
    raise RuntimeError(
        f"replace {type(optimizer).__name__}.step() with trainer.step(): the shards run optimizers"
    )
