"""Prepares a loader's components for a pass: sets their epoch, and makes their order repeatable.

`set_epoch` is wrapped in its class, which keeps instances picklable, so that the script's own calls
prevail. One from before the first loop is inferred from `self.epoch` and from the script's code.
"""

import contextlib
import contextvars
import dataclasses
import functools
import inspect
import sys
import traceback
from collections.abc import Iterator
from typing import Any

from torch.utils.data import DataLoader

from ltps.torch.loader_components import list_components

_RECORD_NAME = "_ltps_set_epoch_calls"
_trainer_epoch = contextvars.ContextVar[int | None]("trainer_epoch", default=None)
"""Set during the Trainer's calls, which a component may delegate to others."""
_open_passes: list[tuple[int, list[Any]]] = []
"""While the Trainer reads: the epoch and its prepared components, also for a wrapper's thread."""


@dataclasses.dataclass
class _Calls:
    script_argument: Any = None
    """Of the script's latest call; None if it has made none."""
    is_overridden: bool = False
    """Whether the Trainer has called the method since."""
    loop_arguments: dict[int, Any] = dataclasses.field(default_factory=dict)
    """By the first epoch of a loop: the argument of the script's call, or None if it is unknown."""


def record_script_epochs(components: list[Any], first_epoch: int) -> None:
    """Record the epochs that the script has set for the loop that starts at `first_epoch`."""
    components = [item for item in components if hasattr(type(item), "set_epoch")]
    new_classes = set(filter(_wrap_method, {type(item) for item in components}))
    is_called = bool(new_classes) and _has_script_call()
    for component in components:
        attributes = getattr(component, "__dict__", {})
        if (calls := attributes.get(_RECORD_NAME)) is None:
            calls = attributes[_RECORD_NAME] = _Calls()
            epoch = attributes.get("epoch", attributes.get("_epoch"))
            epoch = epoch if isinstance(epoch, int) and epoch > 0 else None
            if epoch or (is_called and type(component) in new_classes):
                calls.loop_arguments[first_epoch] = epoch
                calls.script_argument = epoch if is_called else None
        if calls.script_argument is not None:
            calls.loop_arguments[first_epoch] = calls.script_argument


def prepare_components(components: list[Any], epoch: int) -> None:
    token = _trainer_epoch.set(epoch)
    try:
        for component in components:
            if hasattr(component, "set_epoch"):
                component.set_epoch(epoch)
            if isinstance(component, DataLoader):
                component.in_order = True  # A replay cannot repeat the timing of its processes.
    finally:
        _trainer_epoch.reset(token)


@contextlib.contextmanager
def prepare_nested_loaders(components: list[Any], epoch: int) -> Iterator[None]:
    """Prepare each DataLoader that starts in this block, however a wrapper refers to it."""
    _wrap_data_loader()
    _open_passes.append((epoch, components))
    try:
        yield
    finally:
        _open_passes.pop()


@functools.cache
def _wrap_data_loader() -> None:
    method = DataLoader.__iter__

    @functools.wraps(method)
    def create_iterator(loader: DataLoader[Any]) -> Any:
        for epoch, prepared in _open_passes[-1:]:
            prepared_ids, nested = set(map(id, prepared)), list_components(loader).values()
            components = [item for item in nested if id(item) not in prepared_ids]
            record_script_epochs(components, epoch)
            prepare_components(components, epoch)
        return method(loader)

    DataLoader.__iter__ = create_iterator  # type: ignore[method-assign,assignment]


def _wrap_method(component_class: Any) -> bool:
    """Return False if `set_epoch` is already wrapped, or cannot be."""
    method = inspect.getattr_static(component_class, "set_epoch", None)
    if not inspect.isfunction(method) or hasattr(method, _RECORD_NAME):
        return False

    @functools.wraps(method)
    def call_method(self: Any, *arguments: Any, **keywords: Any) -> Any:
        calls = getattr(self, "__dict__", {}).setdefault(_RECORD_NAME, _Calls())
        if (epoch := _trainer_epoch.get()) is None:
            result = method(self, *arguments, **keywords)
            caller = sys._getframe(1)
            if caller.f_code.co_name != "__init__" or caller.f_locals.get("self") is not self:
                calls.script_argument = next(iter((*arguments, *keywords.values())), None)
                calls.is_overridden = False
            return result
        start = max((item for item in calls.loop_arguments if item <= epoch), default=None)
        if start is None:
            return method(self, *arguments, **keywords)
        if epoch == max(calls.loop_arguments) and not calls.is_overridden:
            return None
        calls.is_overridden, argument = True, calls.loop_arguments[start]
        if isinstance(argument, int):  # The passes of `epoch_count` count on from the script's.
            return method(self, argument + epoch - start)
        return method(self, epoch if argument is None else argument)

    setattr(call_method, _RECORD_NAME, True)
    component_class.set_epoch = call_method
    return True


def _has_script_call() -> bool:
    """Return whether a calling function, or another one of its module, names `set_epoch`."""
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        if not frame.f_globals.get("__name__", "").startswith("ltps."):
            functions = filter(inspect.isfunction, list(frame.f_globals.values()))
            codes = [item.__code__ for item in functions if item.__globals__ is frame.f_globals]
            if any("set_epoch" in code.co_names for code in (frame.f_code, *codes)):
                return True
    return False
