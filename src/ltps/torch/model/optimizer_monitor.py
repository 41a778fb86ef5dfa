"""Intercepts the optimizers and schedulers that a script creates or steps under a Trainer."""

import functools
import weakref
from collections.abc import Callable
from typing import Any, Protocol

from torch import Tensor
from torch.optim import Optimizer, lr_scheduler
from torch.optim.lr_scheduler import LRScheduler


class OptimizerMonitor(Protocol):
    def check_new_group(self, optimizer: Optimizer, parameters: list[Tensor]) -> None: ...

    def begin_scheduler_step(self, scheduler: LRScheduler) -> bool:
        """Return False to omit the step."""


monitors: weakref.WeakSet[OptimizerMonitor] = weakref.WeakSet()


def add_monitor(monitor: OptimizerMonitor) -> None:
    _install_wrappers()
    monitors.add(monitor)


@functools.cache
def _install_wrappers() -> None:
    """They are on the classes, since a scheduler's `state_dict` has all instance attributes."""
    add_group = Optimizer.add_param_group

    @functools.wraps(add_group)
    def add_checked_group(optimizer: Optimizer, param_group: dict[str, Any]) -> None:
        add_group(optimizer, param_group)
        for monitor in monitors:
            monitor.check_new_group(optimizer, optimizer.param_groups[-1]["params"])

    Optimizer.add_param_group = add_checked_group  # type: ignore[assignment]
    for item in vars(lr_scheduler).values():
        if isinstance(item, type) and issubclass(item, LRScheduler) and "step" in vars(item):
            item.step = _wrap_step(item.step)  # type: ignore[method-assign]


def _wrap_step(step: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(step)
    def run_step(scheduler: LRScheduler, *args: Any, **kwargs: Any) -> None:
        if all(monitor.begin_scheduler_step(scheduler) for monitor in monitors):
            step(scheduler, *args, **kwargs)

    return run_step
