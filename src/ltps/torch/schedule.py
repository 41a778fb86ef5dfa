"""Optimizer hyperparameters as a function of the step.

Every worker must send the same hyperparameters for a step, whatever steps it skipped and whenever
it started. Schedulers are therefore never loaded from a checkpoint: they are stepped from step 0,
or from an in-memory snapshot, to the step in question.
"""

import copy
from collections import deque
from collections.abc import Sequence
from typing import Any, NamedTuple

from torch import Tensor, optim
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, OneCycleLR, ReduceLROnPlateau

from ltps.tensors.model import GroupSpec, Hyperparameters, OptimizerKind
from ltps.tensors.optimizers import select_options
from ltps.torch.rowwise_adagrad import RowwiseAdagrad

_OPTIMIZER_KINDS: dict[type[Optimizer], OptimizerKind] = {
    optim.SGD: "sgd",
    optim.Adagrad: "adagrad",
    RowwiseAdagrad: "rowwise_adagrad",
    optim.Adam: "adam",
    optim.AdamW: "adamw",
    optim.SparseAdam: "sparse_adam",
    optim.RMSprop: "rmsprop",
}
_SNAPSHOT_COUNT = 4


class _Snapshot(NamedTuple):
    step: int
    groups: list[dict[str, Any]]
    schedulers: list[dict[str, Any]]


class Schedule:
    def __init__(self, optimizers: Sequence[Optimizer], schedulers: Sequence[LRScheduler]) -> None:
        for scheduler in schedulers:
            _check_scheduler(scheduler, optimizers)
        for optimizer in optimizers:
            _check_optimizer(optimizer, schedulers)
        self._optimizers = optimizers
        self._schedulers = schedulers
        self._groups = self._list_groups()
        self._step = 0
        self._scheduler_steps = self._get_scheduler_steps()
        self._initial_snapshot = self._take_snapshot()
        self._snapshots: deque[_Snapshot] = deque(maxlen=_SNAPSHOT_COUNT)

    def disable_local_updates(self) -> None:
        for optimizer in self._optimizers:
            optimizer.state.clear()  # Adagrad's constructor allocates a copy of every table.
            optimizer.register_step_pre_hook(_refuse_step)
            vars(optimizer)["_opt_called"] = True  # Otherwise schedulers warn about call order.

    def get_group_parameters(self) -> list[list[Tensor]]:
        return [group["params"] for _, group in self._groups]

    def get_group_specs(self) -> tuple[GroupSpec, ...]:
        kinds = [_OPTIMIZER_KINDS[type(optimizer)] for optimizer, _ in self._groups]
        return tuple(map(GroupSpec, kinds, self.get_hyperparameters()))

    def get_hyperparameters(self) -> Hyperparameters:
        if [id(group) for _, group in self._list_groups()] != [id(g) for _, g in self._groups]:
            raise RuntimeError(
                "optimizer.add_param_group() and optimizer.load_state_dict() are not supported "
                "under a Trainer"
            )
        self._check_scheduler_steps()
        return [
            select_options(_OPTIMIZER_KINDS[type(optimizer)], group)
            for optimizer, group in self._groups
        ]

    def save_snapshot(self) -> None:
        """Make a later `seek_step` back to the current step fast."""
        self._snapshots.append(self._take_snapshot())

    def seek_step(self, step: int) -> None:
        if not self._schedulers:
            return
        self._check_scheduler_steps()
        if step < self._step:
            earlier = [snapshot for snapshot in self._snapshots if snapshot.step <= step]
            self._load_snapshot(earlier[-1] if earlier else self._initial_snapshot)
        for _ in range(self._step, step):
            for scheduler in self._schedulers:
                if not _is_exhausted(scheduler):
                    scheduler.step()
        self._step = step
        self._scheduler_steps = self._get_scheduler_steps()

    def _list_groups(self) -> list[tuple[Optimizer, dict[str, Any]]]:
        return [
            (optimizer, group) for optimizer in self._optimizers for group in optimizer.param_groups
        ]

    def _get_scheduler_steps(self) -> list[int]:
        # ChainedScheduler has no counter of its own.
        return [
            member.last_epoch
            for scheduler in self._schedulers
            for member in _list_members(scheduler)
            if hasattr(member, "last_epoch")
        ]

    def _check_scheduler_steps(self) -> None:
        if self._get_scheduler_steps() != self._scheduler_steps:
            raise RuntimeError("remove scheduler.step(): the Trainer steps `schedulers` itself")

    def _take_snapshot(self) -> _Snapshot:
        groups = [
            {name: value for name, value in group.items() if name != "params"}
            for _, group in self._groups
        ]
        states = [scheduler.state_dict() for scheduler in self._schedulers]
        return copy.deepcopy(_Snapshot(self._step, groups, states))

    def _load_snapshot(self, snapshot: _Snapshot) -> None:
        snapshot = copy.deepcopy(snapshot)
        for scheduler, state in zip(self._schedulers, snapshot.schedulers, strict=True):
            scheduler.load_state_dict(state)
        for (_, group), options in zip(self._groups, snapshot.groups, strict=True):
            group.update(options)
        self._step = snapshot.step


def _list_members(scheduler: LRScheduler) -> list[LRScheduler]:
    return [scheduler, *getattr(scheduler, "_schedulers", ())]


def _is_exhausted(scheduler: LRScheduler) -> bool:
    """OneCycleLR raises past its last step, which a lagging worker's data can outlast."""
    return any(
        isinstance(member, OneCycleLR) and member.last_epoch >= member.total_steps - 1
        for member in _list_members(scheduler)
    )


def _refuse_step(optimizer: Optimizer, *_: Any) -> None:
    raise RuntimeError(
        f"replace {type(optimizer).__name__}.step() with trainer.step(): the shards run optimizers"
    )


def _check_scheduler(scheduler: LRScheduler, optimizers: Sequence[Optimizer]) -> None:
    if isinstance(scheduler, ReduceLROnPlateau):
        raise ValueError(
            "ReduceLROnPlateau is not supported: hyperparameters must be a function of the step"
        )
    if scheduler.optimizer not in optimizers:
        raise ValueError(f"the optimizer of {type(scheduler).__name__} is not in `optimizers`")


def _check_optimizer(optimizer: Optimizer, schedulers: Sequence[LRScheduler]) -> None:
    name = type(optimizer).__name__
    if type(optimizer) not in _OPTIMIZER_KINDS:
        supported = ", ".join(optimizer_class.__name__ for optimizer_class in _OPTIMIZER_KINDS)
        raise ValueError(f"optimizer {name} is not supported; use one of {supported}")
    if _refuse_step in optimizer._optimizer_step_pre_hooks.values():
        raise ValueError(f"{name} already belongs to a Trainer")
    if any(group.get("differentiable") for group in optimizer.param_groups):
        raise ValueError(f"{name}(differentiable=True) is not supported")
    option = "initial_accumulator_value"
    if type(optimizer) is optim.Adagrad and any(
        group[option] != optimizer.defaults[option] for group in optimizer.param_groups
    ):
        raise ValueError(f"PyTorch ignores {option} in a parameter group; pass it to Adagrad()")
    if any(state and state.get("step", 1) for state in optimizer.state.values()):
        raise ValueError(f"{name} has state from earlier steps, which the shards cannot load")
    is_scheduled = any("initial_lr" in group for group in optimizer.param_groups)
    if is_scheduled and all(scheduler.optimizer is not optimizer for scheduler in schedulers):
        raise ValueError(f"{name} has a learning rate scheduler that is not in `schedulers`")
