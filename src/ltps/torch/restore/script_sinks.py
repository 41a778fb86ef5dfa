"""The values in a script's frames through which a call can reach a step or a metric."""

import contextlib
import dataclasses
from collections.abc import Sequence
from types import FrameType, ModuleType
from typing import Any

from torch import nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from ltps.torch.restore.script_objects import get_record_attributes, is_library
from ltps.torch.restore.script_slice import AccessPath


@dataclasses.dataclass(frozen=True)
class Sinks:
    """Of one frame. A call reaches a sink if that is its function or one of its arguments."""

    of_steps: frozenset[AccessPath] = frozenset()
    of_results: frozenset[AccessPath] = frozenset()
    """Those that get a metric, or a value whose effect is unknown."""
    schedulers: dict[str, object] = dataclasses.field(default_factory=dict)
    """The objects other than an LRScheduler that hold an optimizer or one of its groups."""


def find_sinks(frame: FrameType, optimizers: Sequence[Optimizer], owner_ids: set[int]) -> Sinks:
    """`owner_ids` are those of the objects that run the loops, whose methods are sliced anyway."""
    optimizer_ids = {
        id(item)
        for optimizer in optimizers
        for item in (optimizer, optimizer.param_groups, *optimizer.param_groups)
    }
    step_paths: set[AccessPath] = set()
    result_paths: set[AccessPath] = set()
    schedulers = {}
    for path, value in _list_variables(frame).items():
        kind = type(value)
        if kind.__module__ == "ltps.torch.trainer":
            step_paths.add(path)
            result_paths.add((*path, "average_metrics"))
        elif id(value) in optimizer_ids:
            step_paths |= {path, (*path, "param_groups")}
        elif issubclass(kind, LRScheduler):
            result_paths |= {path, (*path, "step")}
        elif id(value) in owner_ids or issubclass(kind, type | ModuleType):
            continue
        elif not optimizer_ids.isdisjoint(map(id, _list_attributes(value))):
            step_paths |= {path, *_list_methods(path, kind)}
            schedulers[".".join(map(str, path))] = value
        elif issubclass(kind, nn.Module):
            result_paths |= _list_methods(path, kind)
    return Sinks(frozenset(step_paths), frozenset(result_paths), schedulers)


def _list_variables(frame: FrameType) -> dict[AccessPath, Any]:
    """Include the attributes of those that are the script's own objects."""
    variables = frame.f_globals | dict(frame.f_locals)
    return {(name,): value for name, value in variables.items()} | {
        (name, key): item
        for name, value in variables.items()
        for key, item in list(get_record_attributes(value).items())
    }


def _list_attributes(value: object) -> list[object]:
    if is_library(str(type(value).__module__)):
        return list(get_record_attributes(value).values())
    with contextlib.suppress(AttributeError):  # This runs no `__getattr__`.
        return list(object.__getattribute__(value, "__dict__").values())
    return []


def _list_methods(path: AccessPath, kind: type) -> set[AccessPath]:
    classes = (item for item in kind.__mro__ if not is_library(str(item.__module__)))
    return {(*path, name) for item in classes for name in vars(item)}
