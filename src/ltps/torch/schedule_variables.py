"""The script's variables that a LambdaLR's function reads, which its `state_dict()` omits."""

import contextlib
import dis
import functools
import inspect
from collections.abc import Iterable, Iterator, Sequence
from types import CodeType, FunctionType
from typing import Any

from torch.optim.lr_scheduler import LambdaLR, LRScheduler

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
        for function in filter(inspect.isfunction, getattr(scheduler, "lr_lambdas", ())):
            for name, owner, value in _generate_variables(function, {function}):
                is_epoch = name.rpartition(".")[2] == "epoch"
                is_restored = is_restorable and (is_epoch or id(owner) in saved_ids)
                if isinstance(value, int | float | None) and not is_restored:
                    values[id(function), name] = value
    return values


def _generate_variables(
    function: FunctionType, visited: set[FunctionType]
) -> Iterator[tuple[str, object, Any]]:
    """Yield the name, the container and the value of each variable, and of its named members.

    That includes the variables of the functions of the same file that `function` names.
    """
    code = function.__code__
    variables = {name: function.__globals__.get(name) for name in _list_global_names(code)}
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It is unassigned.
            variables[name] = cell.cell_contents
    for name, value in variables.items():
        yield name, None, value
        if isinstance(value, FunctionType) and value not in visited:
            visited.add(value)
            is_in_file = value.__globals__ is function.__globals__
            yield from _generate_variables(value, visited) if is_in_file else ()
        members = dict(enumerate(value[:2])) if isinstance(value, list) else value
        members = members if isinstance(members, dict) else getattr(value, "__dict__", {})
        for key in (*code.co_names, *code.co_consts):
            if key in members:
                yield f"{name}.{key}", value, members[key]


@functools.cache
def _list_global_names(code: CodeType) -> list[str]:
    """Python 3.11's `inspect.getclosurevars` takes attribute names for globals."""
    return [item.argval for item in dis.get_instructions(code) if item.opname == "LOAD_GLOBAL"]
