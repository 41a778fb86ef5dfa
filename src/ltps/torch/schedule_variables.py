"""The script's variables that a LambdaLR's function reads, which its `state_dict()` omits."""

import contextlib
import dis
import functools
from collections.abc import Iterable, Iterator, Sequence
from types import CodeType, FunctionType, MethodType
from typing import Any

from torch.optim.lr_scheduler import LambdaLR, LRScheduler

from ltps.torch.script_objects import is_script_module

Variables = dict[tuple[int, str], float | None]
"""By the id of the function, and by name."""


def read_schedule_variables(
    schedulers: Iterable[LRScheduler], saved_objects: Sequence[object]
) -> Variables:
    """Return their numbers, except those that a restore sets.

    It sets the members of `saved_objects`, and `epoch` by running the script's loop. That does not
    suffice for a MultiplicativeLR whose earlier steps are recomputed.
    """
    values, saved_ids = {}, set(map(id, saved_objects))
    for scheduler in schedulers:
        is_restorable = isinstance(scheduler, LambdaLR) or id(scheduler) in saved_ids
        for item in getattr(scheduler, "lr_lambdas", ()):
            saved_ids.add(id(item))  # A scheduler's state_dict has a callable object's attributes.
            for name, owner, value in _generate_variables(item, set()):
                is_epoch = name.rpartition(".")[2] == "epoch"
                is_restored = is_restorable and (is_epoch or id(owner) in saved_ids)
                if isinstance(value, int | float | None) and not is_restored:
                    values[id(item), name] = value
    return values


def _generate_variables(target: Any, visited: set[object]) -> Iterator[tuple[str, object, Any]]:
    """Yield the name, the container and the value of each variable, and of its named members.

    That includes the variables of the script's functions and methods that `target` names.
    """
    while isinstance(target, functools.partial):
        target = target.func
    if not isinstance(target, FunctionType | MethodType):
        target = getattr(target, "__call__", None)  # noqa: B004
    function = target.__func__ if isinstance(target, MethodType) else target
    if not isinstance(function, FunctionType) or function in visited:
        return
    visited.add(function)
    code = function.__code__
    variables = {name: function.__globals__.get(name) for name in _list_global_names(code)}
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It is unassigned.
            variables[name] = cell.cell_contents
    if isinstance(target, MethodType) and code.co_argcount:
        variables[code.co_varnames[0]] = target.__self__
    for name, value in variables.items():
        yield name, None, value
        callees = [value]
        members = dict(enumerate(value[:2])) if isinstance(value, list) else value
        members = members if isinstance(members, dict) else getattr(value, "__dict__", {})
        for key in (*code.co_names, *code.co_consts):
            if key in members:
                yield f"{name}.{key}", value, members[key]
                callees.append(members[key])
            elif isinstance(method := getattr(type(value), str(key), None), FunctionType):
                callees.append(MethodType(method, value))
        for callee in callees:
            inner = callee.__func__ if isinstance(callee, MethodType) else callee
            if isinstance(inner, FunctionType) and (
                inner.__globals__ is function.__globals__ or is_script_module(inner.__module__)
            ):
                yield from _generate_variables(callee, visited)


@functools.cache
def _list_global_names(code: CodeType) -> list[str]:
    """Python 3.11's `inspect.getclosurevars` takes attribute names for globals."""
    return [item.argval for item in dis.get_instructions(code) if item.opname == "LOAD_GLOBAL"]
