"""The script's variables that a LambdaLR's function reads, which its `state_dict()` omits."""

import contextlib
import dis
import functools
from collections.abc import Callable, Iterable, Iterator, Sequence
from types import CodeType, FunctionType, MethodType
from typing import Any, NamedTuple

from torch.optim.lr_scheduler import LambdaLR, LRScheduler

from ltps.torch.restore.script_objects import is_script_module


class ScheduleVariable(NamedTuple):
    name: str
    value: float | None
    assign: Callable[[float], None] | None
    """None if the rates depend on its earlier values too, so that a restore cannot use it."""


Variables = dict[str, ScheduleVariable]
"""By a key that is the same in every run of the script."""


def read_schedule_variables(
    schedulers: Iterable[LRScheduler],
    outer_schedulers: Sequence[LRScheduler],
    saved_objects: Sequence[object],
) -> Variables:
    """Return their numbers, except those that a restore sets by other means.

    It sets the members of `saved_objects`, and `epoch` by running the script's loop. That does not
    suffice for a MultiplicativeLR whose earlier steps are recomputed.
    """
    values, saved_ids = {}, set(map(id, saved_objects))
    for index, scheduler in enumerate(schedulers):
        is_restorable = isinstance(scheduler, LambdaLR) or id(scheduler) in saved_ids
        is_assignable = is_restorable and scheduler in outer_schedulers
        for group_index, item in enumerate(getattr(scheduler, "lr_lambdas", ())):
            saved_ids.add(id(item))  # A scheduler's state_dict has a callable object's attributes.
            for name, owner, value, assign in _generate_variables(item, set()):
                is_epoch = name.rpartition(".")[2] == "epoch"
                is_restored = is_restorable and (is_epoch or id(owner) in saved_ids)
                if isinstance(value, int | float | None) and not is_restored:
                    key = f"{name} (of scheduler {index}, group {group_index})"
                    while key in values:  # Another function has a variable of that name.
                        key += "'"
                    values[key] = ScheduleVariable(name, value, assign if is_assignable else None)
    return values


def find_lost_change(initial: Variables, current: Variables) -> str | None:
    """Return the name of a changed one that is no float: a flag or an index may guard a branch."""
    for key in initial.keys() ^ current.keys():
        return (initial | current)[key].name
    for key, (name, value, assign) in current.items():
        first_value = initial[key].value
        was_number = first_value is not None and not isinstance(first_value, bool)
        if value != first_value and not (assign and was_number and isinstance(value, float)):
            return name
    return None


def _generate_variables(
    target: Any, visited: set[object]
) -> Iterator[tuple[str, object, Any, Callable[[float], None]]]:
    """Yield the name, container, value and setter of each variable, and of its named members.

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
    cells = dict(zip(code.co_freevars, function.__closure__ or (), strict=True))
    for name, cell in cells.items():
        with contextlib.suppress(ValueError):  # It is unassigned.
            variables[name] = cell.cell_contents
    if isinstance(target, MethodType) and code.co_argcount:
        variables[code.co_varnames[0]] = target.__self__
    for name, value in variables.items():
        owner, key = (
            (cells[name], "cell_contents") if name in cells else (function.__globals__, name)
        )
        yield name, None, value, functools.partial(_set_member, owner, key)
        callees = [value]
        members = dict(enumerate(value[:2])) if isinstance(value, list) else value
        members = members if isinstance(members, dict) else getattr(value, "__dict__", {})
        for key in (*code.co_names, *code.co_consts):
            if key in members:
                yield (
                    f"{name}.{key}",
                    value,
                    members[key],
                    functools.partial(_set_member, value, key),
                )
                callees.append(members[key])
            elif isinstance(method := getattr(type(value), str(key), None), FunctionType):
                callees.append(MethodType(method, value))
        for callee in callees:
            inner = callee.__func__ if isinstance(callee, MethodType) else callee
            if isinstance(inner, FunctionType) and (
                inner.__globals__ is function.__globals__ or is_script_module(inner.__module__)
            ):
                yield from _generate_variables(callee, visited)


def _set_member(owner: Any, key: Any, value: float) -> None:
    if isinstance(owner, list | dict):
        owner[key] = value
    else:
        setattr(owner, key, value)


@functools.cache
def _list_global_names(code: CodeType) -> list[str]:
    """Python 3.11's `inspect.getclosurevars` takes attribute names for globals."""
    return [item.argval for item in dis.get_instructions(code) if item.opname == "LOAD_GLOBAL"]
