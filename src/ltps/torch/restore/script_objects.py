"""The state inside the objects that a step trains with: the model, a loss module, a sampler."""

import dataclasses
import functools
import inspect
import sys
import sysconfig
from argparse import Namespace
from collections.abc import Iterable, Mapping
from types import CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any

from torch import nn

from ltps.torch.restore.random_state import is_generator
from ltps.torch.restore.script_slice import AccessPath, find_member_inputs

_LIBRARY_NAMES = {"ltps", "torch", *sys.stdlib_module_names} - {"__main__"}
_MAX_DEPTH = 4

Scope = Mapping[str, Any]


def is_library(module_name: str) -> bool:
    return module_name.partition(".")[0] in _LIBRARY_NAMES


def get_member(owner: object, key: object) -> Any:
    """Run no code of the script. Return Ellipsis if there is no such item or attribute."""
    if isinstance(owner, list | tuple) and isinstance(key, int):
        return owner[key] if 0 <= key < len(owner) else ...
    if isinstance(owner, Mapping):
        return dict.get(owner, key, ...) if isinstance(owner, dict) else ...
    members = getattr(owner, "__dict__", {})
    if isinstance(owner, nn.Module) and key not in members:
        return owner._modules.get(str(key), owner._buffers.get(str(key), ...))
    return members.get(key, ...)


def get_record_attributes(value: object) -> dict[str, Any]:
    """Return those of a namespace, a dataclass or an instance of one of the script's classes."""
    kind = type(value)
    is_record = kind in (SimpleNamespace, Namespace) or dataclasses.is_dataclass(kind)
    is_own = is_record or is_script_module(kind.__module__)
    return getattr(value, "__dict__", {}) if is_own and not isinstance(value, type) else {}


class ObjectState:
    """What the result of using an object depends on, in it and in the objects that it uses."""

    def __init__(
        self, name: str, root: object, keys: AccessPath, model: nn.Module, loop_globals: Scope
    ) -> None:
        """`keys` lead from `root` to the member that is used. `loop_globals` are not examined."""
        self.root = root
        self.attributes: dict[str, tuple[object, AccessPath]] = {}
        """The owner and the keys of each value that is changed cumulatively."""
        self.inputs: list[tuple[str, object, AccessPath]] = []
        """The name of the owner, the owner and the keys of each value that it depends on."""
        self.generators: dict[str, Any] = {}
        self.modules: dict[str, nn.Module] = {}
        """Those that are not part of `model`."""
        self._module_ids = set(map(id, model.modules()))
        self._loop_globals = loop_globals
        self._visited: set[tuple[int, object]] = set()
        self._visit_path(name, root, keys, 0)

    def _visit_path(self, name: str, value: Any, keys: AccessPath, depth: int) -> None:
        for key in keys:
            self._visit_member(name, value, key, depth)
            if (member := get_member(value, key)) is ...:
                return
            name, value = f"{name}.{key}", member
        self._visit_member(name, value, "__call__", depth)

    def _visit_member(self, name: str, owner: Any, key: object, depth: int) -> None:
        if depth > _MAX_DEPTH or (id(owner), key) in self._visited:
            return
        self._visited.add((id(owner), key))
        if is_generator(owner):
            self.generators[name] = owner
        elif isinstance(owner, FunctionType):
            module = sys.modules.get(owner.__module__)
            self._visit_member(owner.__module__, module, owner.__name__, depth)
        elif isinstance(owner, ModuleType):
            if vars(owner) is not self._loop_globals and is_script_module(owner.__name__):
                self._visit_functions(name, owner, vars(owner).values(), key, depth)
        elif isinstance(owner, nn.Module) and key in ("__call__", "forward"):
            if id(owner) not in self._module_ids:
                self.modules[name] = owner
            self._module_ids.update(map(id, owner.modules()))
            for path, module in owner.named_modules(prefix=name):
                self._visit_methods(path, module, "forward", depth)
        else:
            self._visit_methods(name, owner, key, depth)

    def _visit_methods(self, name: str, owner: object, key: object, depth: int) -> None:
        classes = (item for item in type(owner).__mro__ if is_script_module(item.__module__))
        members = [member for item in classes for member in vars(item).values()]
        self._visit_functions(name, owner, members, key, depth)

    def _visit_functions(
        self, name: str, owner: object, members: Iterable[Any], key: object, depth: int
    ) -> None:
        if not (functions := _select_functions(members)):
            return
        inputs, changed = find_member_inputs(tuple(functions), key)
        module = owner if isinstance(owner, ModuleType) else sys.modules[type(owner).__module__]
        for path in sorted(inputs | changed, key=str):
            is_own = path[0] == "self"
            prefix, root, keys = (
                (name, owner, path[1:]) if is_own else (module.__name__, module, path)
            )
            if keys:
                self.inputs.append((prefix, root, keys))
            if keys and path in changed:
                self.attributes[".".join(map(str, (prefix, *keys)))] = root, keys
            if keys and (member := get_member(root, keys[0])) is not ...:
                self._visit_path(f"{prefix}.{keys[0]}", member, keys[1:], depth + 1)


def _select_functions(members: Iterable[Any]) -> list[CodeType]:
    functions = (item.fget if isinstance(item, property) else item for item in members)
    return [
        function.__code__
        for item in functions
        if type(item) is FunctionType
        and type(function := inspect.unwrap(item)) is FunctionType
        and is_script_module(function.__module__)
        and function.__name__ != "__init__"
    ]


@functools.cache
def is_script_module(name: str | None) -> bool:
    """Installed packages are too large to slice."""
    path = getattr(sys.modules.get(name or ""), "__file__", None)
    directories = sysconfig.get_path("purelib"), sysconfig.get_path("platlib")
    is_installed = not path or path.startswith(directories) or "-packages/" in path
    return name is not None and not is_library(name) and (name == "__main__" or not is_installed)
