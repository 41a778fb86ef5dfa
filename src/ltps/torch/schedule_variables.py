"""The script's variables that a LambdaLR's function reads, which its `state_dict()` omits."""

import inspect
from collections.abc import Iterable, Sequence

from torch.optim.lr_scheduler import LRScheduler

Variables = dict[tuple[int, str], float | None]
"""By the index of the function, and by name."""


def read_schedule_variables(
    schedulers: Iterable[LRScheduler], saved_objects: Sequence[object]
) -> Variables:
    """Return their numbers, except those that a restore sets.

    It sets the members of `saved_objects`, and `epoch` by running the script's loop.
    """
    values = {}
    functions = [item for owner in schedulers for item in getattr(owner, "lr_lambdas", ())]
    for index, function in enumerate(filter(inspect.isfunction, functions)):
        try:
            variables = inspect.getclosurevars(function)
        except ValueError:  # One of its closure's variables is unassigned.
            continue
        keys = function.__code__.co_names + function.__code__.co_consts
        for name, value in {**variables.globals, **variables.nonlocals}.items():
            if any(value is item for item in saved_objects):
                continue
            members = dict(enumerate(value[:2])) if isinstance(value, list) else value
            members = members if isinstance(members, dict) else getattr(value, "__dict__", {})
            items = {f"{name}[{key!r}]": members.get(key) for key in keys if key != "epoch"}
            for path, item in (items | {name: value}).items():
                if isinstance(item, int | float | None) and path != "epoch":
                    values[index, path] = item
    return values
