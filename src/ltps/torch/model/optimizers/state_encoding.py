"""Saves and loads what an optimizer's steps have changed. Part of the checkpoint format.

`state_dict()` would not do: it omits attributes, and `load_state_dict` replaces the parameter
groups and converts integer tensors to float. Loading imports no module and calls no constructor.
"""

import enum
import functools
import sys
import zlib
from collections import OrderedDict, defaultdict, deque
from collections.abc import Container, Mapping
from types import BuiltinFunctionType, FunctionType, SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from ltps.torch.restore.serialization import encode_value

_PLAIN_TYPES = (type(None), bool, int, float, str, bytes, np.ndarray, np.generic)
_UNSAVED_ATTRIBUTES = ("state", "param_groups", "params", "step", "_opt_called")
_NAMED_TYPES = (type, FunctionType, BuiltinFunctionType)


def list_members(optimizer: Optimizer) -> list[Optimizer]:
    """Return `optimizer` and all that it wraps."""
    members = [optimizer]
    for member in members:
        values = [item for name, item in vars(member).items() if name not in _UNSAVED_ATTRIBUTES]
        for value in values:
            if isinstance(value, dict | list | tuple):
                values += value.values() if isinstance(value, dict) else value
            elif isinstance(value, Optimizer) and value not in members:
                members.append(value)
    return members


class OptimizerState:
    def __init__(self, optimizer: Optimizer, names: Mapping[Tensor, str]) -> None:
        self._members = members = list_members(optimizer)
        self._groups = {
            names[group["params"][0]]: group
            for member in reversed(members)
            for group in member.param_groups
            if group["params"]
        }
        parameters = [item for group in optimizer.param_groups for item in group["params"]]
        shapes = sorted((names[item], *item.shape) for item in parameters)
        self.key = repr(([type(member).__name__ for member in members], shapes))
        """Equal for two optimizers if one can load the other's state."""
        self._references: dict[str, Any] = {
            **{f"parameter {name}": item for item, name in names.items()},
            **{f"group {name}": group for name, group in self._groups.items()},
            **{f"optimizer {index}": member for index, member in enumerate(members)},
        }
        self._tensors = {
            (index, name): value
            for index, member in enumerate(members)
            for name, value in vars(member).items()
            if isinstance(value, Tensor) and value not in names
        }
        """Attributes that keep their identity, since views or keys of the state may need it."""
        self._references |= {f"tensor {key}": item for key, item in self._tensors.items()}
        self._packages = {
            base.__module__.partition(".")[0] for item in members for base in type(item).__mro__
        } - {"torch", "builtins", "abc", "typing"}
        """Those whose objects may be part of the state."""
        self._scheduled_ids = set(map(id, optimizer.param_groups))
        self.record_mappings()
        self._initial_digests = {
            key: self._compute_digest(value) for key, value in self._list_attributes(())
        }

    def record_mappings(self) -> None:
        """Call this while `optimizer.state` is not replaced by its guard."""
        self._mappings = [member.state for member in self._members]
        self._references |= {f"state {index}": item for index, item in enumerate(self._mappings)}

    def _list_scopes(self) -> dict[Any, dict[str, Any]]:
        return {**dict(enumerate(map(vars, self._members))), **self._groups}

    def _list_attributes(self, own_keys: Container[tuple[int, str]]) -> list[tuple[Any, Any]]:
        """Return ((scope key, name), value) for each value that is no hyperparameter."""
        tensor_ids = set(map(id, self._tensors.values()))
        return [
            (
                (key, name),
                value.detach() if id(value) in tensor_ids else value,
            )
            for key, scope in self._list_scopes().items()
            for name, value in list(scope.items())
            if name not in (("params",) if key in self._groups else _UNSAVED_ATTRIBUTES)
            if not name.endswith("_hooks")
            if id(scope) not in self._scheduled_ids or (id(scope), name) in own_keys
        ]

    def _compute_digest(self, value: Any) -> int:
        tree = _Encoder(self._references, self._packages, is_strict=False).build_tree(value, "")
        return zlib.crc32(encode_value(tree, "optimizer"))

    def save_values(self, own_keys: Container[tuple[int, str]]) -> Any:
        """Return a value for `encode_value`. `own_keys` are as in `Schedule.optimizer_keys`."""
        encoder = _Encoder(self._references, self._packages, is_strict=True)
        states = [
            encoder.build_tree(dict(mapping), "state")
            if all(mapping is not earlier for earlier in self._mappings[:index])
            else None
            for index, mapping in enumerate(self._mappings)
        ]
        attributes = {
            key: encoder.build_tree(value, key[1])
            for key, value in self._list_attributes(own_keys)
            if key not in self._initial_digests
            or self._initial_digests[key] != self._compute_digest(value)
        }
        kept_keys = [
            key
            for key, item in self._tensors.items()
            if vars(self._members[key[0]]).get(key[1]) is item
        ]
        return states, attributes, kept_keys

    def load_values(self, saved: Any) -> list[tuple[int, str]]:
        """Load a result of `save_values`, and return its `own_keys`."""
        decoder, scopes = _Decoder(self._references, self._packages), self._list_scopes()
        for mapping, tree in zip(self._mappings, saved[0], strict=True):
            if tree is not None:
                mapping.clear()
                mapping.update(decoder.parse_tree(tree))
        for (key, name), tree in saved[1].items():
            value = decoder.parse_tree(tree)
            if (key, name) in saved[2] and (tensor := self._tensors.get((key, name))) is not None:
                tensor.data = tensor.data.copy_(value) if tensor.shape == value.shape else value
            else:
                scopes.get(key, {})[name] = value
        return [(id(scopes[key]), name) for key, name in saved[1] if key in self._groups]


class _Encoder:
    """A tree is a plain value, or a tuple that begins with a tag."""

    def __init__(self, references: dict[str, Any], packages: set[str], is_strict: bool) -> None:
        self._keys: dict[int, int | str] = {id(item): key for key, item in references.items()}
        self._values: list[Any] = []
        """Keeps the ids in `_keys` in use."""
        self._packages, self._is_strict = packages, is_strict

    def build_tree(self, value: Any, path: str) -> Any:
        kind = type(value)
        if isinstance(value, enum.Enum):
            return "name", kind.__module__, f"{kind.__qualname__}.{value.name}"
        if kind is int and isinstance(self._keys.get(value), str):  # As in `state[id(parameter)]`.
            return "id", self._keys[value]
        if isinstance(value, _PLAIN_TYPES):
            return value
        if id(value) in self._keys:
            return "reference", self._keys[id(value)]
        if kind in (tuple, torch.Size):
            return "tuple", [self.build_tree(item, path) for item in value]
        if kind is torch.dtype:
            return "name", "torch", str(value).removeprefix("torch.")
        if kind is torch.device:
            return "device", str(value)
        if isinstance(value, _NAMED_TYPES):
            name = value.__module__, value.__qualname__
            if _find_object(*name, self._packages) is value:
                return "name", *name
        self._values.append(value)
        key = self._keys[id(value)] = len(self._values)
        if isinstance(value, Tensor) and value.layout == torch.strided:
            strides = torch.empty_like(value, device="meta").stride()  # They affect the rounding.
            return "tensor", key, value.detach(), strides, value.requires_grad
        if kind is torch.Generator:
            return "generator", key, value.get_state()
        if kind in (list, set, deque):
            items = [self.build_tree(item, path) for item in value]
            return kind.__name__, key, items, getattr(value, "maxlen", None)
        if kind in (dict, OrderedDict, defaultdict):
            factory = self.build_tree(getattr(value, "default_factory", None), path)
            return kind.__name__, key, self._build_pairs(value, path), factory
        is_own = _find_object(kind.__module__, kind.__qualname__, self._packages) is kind
        if is_own and _is_plain_class(kind, self._packages) and hasattr(value, "__dict__"):
            pairs = self._build_pairs(vars(value), path)
            return "object", key, pairs, (kind.__module__, kind.__qualname__)
        if self._is_strict:
            raise TypeError(f"its {path} holds a {kind.__name__}, which a checkpoint cannot hold")
        return "opaque", id(value)

    def _build_pairs(self, mapping: Mapping[Any, Any], path: str) -> list[Any]:
        return [
            (
                self.build_tree(key, path),
                self.build_tree(item, f"{path}[{key!r}]" if isinstance(key, str) else path),
            )
            for key, item in list(mapping.items())
        ]


class _Decoder:
    def __init__(self, references: dict[str, Any], packages: set[str]) -> None:
        self._objects: dict[int | str, Any] = {**references}  # type: ignore[dict-item]
        self._packages = packages

    def parse_tree(self, tree: Any) -> Any:
        if not isinstance(tree, tuple):
            return tree
        match tree:
            case "reference", key:
                return self._objects[key]
            case "id", key:
                return id(self._objects[key])
            case "tuple", items:
                return tuple(map(self.parse_tree, items))
            case "device", name:
                return torch.device(name)
            case "name", module, name:
                return self._get_object(module, name)
            case "tensor", key, tensor, strides, requires_grad:
                if tensor.stride() != strides:
                    tensor = tensor.new_empty_strided(tensor.shape, strides).copy_(tensor)
                return self._objects.setdefault(key, tensor.requires_grad_(requires_grad))
            case "generator", key, state:
                return self._objects.setdefault(key, torch.Generator().set_state(state))
            case "list" | "set" | "deque" as tag, key, items, max_length:
                value: Any = (
                    [] if tag == "list" else set() if tag == "set" else deque(maxlen=max_length)
                )
                self._objects[key] = value
                (value.update if tag == "set" else value.extend)(map(self.parse_tree, items))
                return value
        tag, key, pairs, details = tree
        if tag == "object":
            if not _is_plain_class(kind := self._get_object(*details), self._packages):
                raise ValueError(f"{kind} is no class of the optimizer's package")
            value = SimpleNamespace() if kind is SimpleNamespace else object.__new__(kind)
        elif tag == "defaultdict":
            value = defaultdict(self.parse_tree(details))
        else:
            value = OrderedDict() if tag == "OrderedDict" else {}
        self._objects[key], members = value, vars(value) if tag == "object" else value
        members.update((self.parse_tree(name), self.parse_tree(item)) for name, item in pairs)
        return value

    def _get_object(self, module: str, name: str) -> Any:
        if (value := _find_object(module, name, self._packages)) is None:
            raise ValueError(f"the optimizer's saved state needs {module}.{name}, which is missing")
        return value


def _is_plain_class(kind: Any, packages: set[str]) -> bool:
    return kind is SimpleNamespace or (
        isinstance(kind, type)
        and kind.__module__.partition(".")[0] in packages
        and kind.__new__ is object.__new__
        and not issubclass(kind, nn.Module)
    )


def _find_object(module: str, name: str, packages: set[str]) -> Any:
    """Return a loaded constant, container type, or class or function of `packages`; else None."""
    try:
        value = functools.reduce(getattr, name.split("."), sys.modules[module])
    except (KeyError, AttributeError):
        return None
    is_constant = isinstance(value, enum.Enum | torch.dtype)
    is_container = any(value is item for item in (dict, list, set, int, float, SimpleNamespace))
    is_own = str(getattr(value, "__module__", "")).partition(".")[0] in packages
    return value if is_constant or is_container or is_own else None
