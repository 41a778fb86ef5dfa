"""Records the script's own calls of `set_epoch`, so that the Trainer's do not override them.

The method is wrapped in its class, which keeps instances picklable. That happens when the class is
defined, since a call may precede the first loop over the object, or the Trainer itself.
"""

import builtins
import contextlib
import contextvars
import dataclasses
import functools
import inspect
import sys
import weakref
from typing import Any

import torch

_WRAPPER_MARK = "_ltps_records_calls"
_CLASS_STATEMENT = compile("_ltps_build_class()", "<class statement>", "eval")
trainer_epoch = contextvars.ContextVar[int | None]("trainer_epoch", default=None)
"""Set during the Trainer's calls, which a component may delegate to others."""
_is_constructing = contextvars.ContextVar("is_constructing", default=False)
"""Likewise for the call by which a constructor initializes its own object."""


@dataclasses.dataclass
class EpochCalls:
    script_argument: Any = None
    """Of the script's latest call; None if it has made none."""
    is_overridden: bool = False
    """Whether the Trainer has called the method since."""
    is_known: bool = False
    """Whether a loop has used the object."""
    loop_arguments: dict[int, Any] = dataclasses.field(default_factory=dict)
    """By the first epoch of a loop: the argument of the script's call."""


_records: dict[int, EpochCalls] = {}
"""By the id of the object, whose attributes belong to the script."""


def get_epoch_calls(component: object) -> EpochCalls:
    calls = _records.get(key := id(component))
    if calls is None:
        calls = EpochCalls()
        with contextlib.suppress(TypeError):  # Its `__slots__` allow no weak reference.
            weakref.finalize(component, _records.pop, key).atexit = False
            _records[key] = calls
    return calls


@functools.cache
def watch_classes() -> None:
    """Wrap `set_epoch` in all existing classes, and in those of later `class` statements."""
    visited_ids: set[int] = set()
    pending: list[type] = [object]
    while pending:
        subclasses: list[type] = type.__subclasses__(pending.pop())
        subclasses = [item for item in subclasses if id(item) not in visited_ids]
        visited_ids.update(map(id, subclasses))
        pending += subclasses
        for item in subclasses:
            wrap_set_epoch(item)
    build_class = builtins.__build_class__

    def build_watched_class(*arguments: Any, **keywords: Any) -> Any:
        # A metaclass, such as pydantic's, may read the variables of its caller's frame.
        frame, build = sys._getframe(1), functools.partial(build_class, *arguments, **keywords)
        variables = {**frame.f_locals, "_ltps_build_class": build}
        result = eval(_CLASS_STATEMENT, frame.f_globals, variables)
        if isinstance(result, type):
            wrap_set_epoch(result)
        return result

    builtins.__build_class__ = build_watched_class


def wrap_set_epoch(owner: Any) -> None:
    """Wrap the method if `owner` defines it."""
    method = vars(owner).get("set_epoch")
    if not inspect.isfunction(method) or hasattr(method, _WRAPPER_MARK):
        return

    @functools.wraps(method)
    def call_method(self: Any, *arguments: Any, **keywords: Any) -> Any:
        if torch.compiler.is_compiling():
            return method(self, *arguments, **keywords)
        if inspect.getattr_static(type(self), "set_epoch", None) is not call_method:
            return method(self, *arguments, **keywords)  # A subclass's method has recorded it.
        calls = get_epoch_calls(self)
        if (epoch := trainer_epoch.get()) is None:
            caller = sys._getframe(1)
            own_name = caller.f_code.co_name if caller.f_locals.get("self") is self else None
            if own_name == "load_state_dict" and calls.is_known:
                return None  # A state from between two passes has the earlier one's epoch.
            token = _is_constructing.set(own_name == "__init__" or _is_constructing.get())
            try:
                if not _is_constructing.get():
                    calls.script_argument = next(iter((*arguments, *keywords.values())), None)
                    calls.is_overridden = False
                return method(self, *arguments, **keywords)
            finally:
                _is_constructing.reset(token)
        start = max((item for item in calls.loop_arguments if item <= epoch), default=None)
        if start is None:
            return method(self, *arguments, **keywords)
        if epoch == max(calls.loop_arguments) and not calls.is_overridden:
            return None
        calls.is_overridden, argument = True, calls.loop_arguments[start]
        if isinstance(argument, int):  # The passes of `epoch_count` count on from the script's.
            argument += epoch - start
        return method(self, argument)

    setattr(call_method, _WRAPPER_MARK, True)
    owner.set_epoch = call_method
