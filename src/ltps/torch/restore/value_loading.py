"""Loads saved values into the objects that a script has, so that their aliases stay valid."""

import contextlib
from collections import defaultdict, deque
from collections.abc import Iterable
from typing import Any

import numpy as np
from torch import Tensor

from ltps.torch.restore.serialization import encode_value


class ValueLoader:
    def __init__(self, writable_objects: Iterable[Any]) -> None:
        """Any other object may be part of the data, as after `previous = batch`."""
        self._writable_ids = set(map(id, writable_objects))

    def load_value(
        self, target: Any, saved: Any, is_assigned: bool = False, is_nested: bool = False
    ) -> Any:
        """Return `target` if it equals `saved` or can be changed to it, and otherwise `saved`.

        No object is changed twice, and none if the script `is_assigned` it to its variable.
        """
        if type(target) is not type(saved):
            return saved
        is_writable = id(target) in self._writable_ids and not is_assigned
        if is_equal_value(target, saved):
            self._writable_ids.difference_update(map(id, list_parts(target)))
            return target
        if is_writable:
            self._writable_ids.remove(id(target))
        is_tracked = isinstance(target, Tensor) and target.requires_grad and target.is_leaf
        if isinstance(saved, Tensor | np.ndarray):
            # An optimizer of the script may have a tracked item, which is never part of the data.
            is_writable = is_tracked and not is_assigned if is_nested else is_writable
            if is_writable and (target.shape, target.dtype) == (saved.shape, saved.dtype):
                with contextlib.suppress(RuntimeError, ValueError):  # It is expanded or read-only.
                    array: Any = target.data if isinstance(target, Tensor) else target
                    array[...] = saved
                    return target
            if is_tracked and isinstance(saved, Tensor) and saved.dtype == target.dtype:
                saved.requires_grad_()
            return saved
        if isinstance(saved, dict):
            for key, item in saved.items():
                saved[key] = self.load_value(target.get(key), item, not is_writable, True)
        elif isinstance(saved, list | tuple):
            is_copied = is_assigned if isinstance(saved, tuple) else not is_writable
            pairs = zip(list(target), saved, strict=False)
            items = [self.load_value(*pair, is_copied, True) for pair in pairs]
            saved = getattr(saved, "_make", type(saved))([*items, *saved[len(items) :]])
        if not (is_writable and isinstance(saved, dict | list | deque | set)):
            return saved
        target.clear()
        (target.update if isinstance(saved, dict | set) else target.extend)(saved)
        return target


def convert_to_builtin(value: Any) -> Any:
    """Return a defaultdict as a dict, a namedtuple as a tuple, and any other `value` unchanged."""
    if type(value) is defaultdict:
        return dict(value)
    return tuple(value) if _is_namedtuple(value) else value


def convert_from_builtin(saved: Any, template: Any) -> Any:
    """Invert `convert_to_builtin` for a value that had the type of `template`."""
    if type(template) is defaultdict and type(saved) is dict:
        return defaultdict(template.default_factory, saved)
    if _is_namedtuple(template) and type(saved) is tuple and len(saved) == len(template):
        return getattr(template, "_make", type(template))(saved)
    return saved


def _is_namedtuple(value: Any) -> bool:
    """Include PyTorch's, such as the result of `Tensor.max(dim)`."""
    kind = type(value)
    is_named = hasattr(kind, "_make") or kind.__module__ == "torch.return_types"
    return isinstance(value, tuple) and is_named


def is_equal_value(value: Any, saved: Any) -> bool:
    value, saved = convert_to_builtin(value), convert_to_builtin(saved)
    if isinstance(saved, set):  # Its encoding depends on the order of insertion.
        return type(value) is set and value == saved
    with contextlib.suppress(TypeError, UnicodeEncodeError):
        return encode_value(value, "variable") == encode_value(saved, "variable")
    return False


def list_parts(value: Any) -> list[Any]:
    """Return the containers and arrays of a plain value, itself included."""
    if isinstance(value, list | tuple | deque | dict):
        items = list(value.values() if isinstance(value, dict) else value)
        return [value, *(part for item in items for part in list_parts(item))]
    return [value] if isinstance(value, set | Tensor | np.ndarray) else []


def get_owner_id(value: Any) -> int:
    """Return the id of a container, or one that all views of an array have in common."""
    if isinstance(value, Tensor):
        return int(value.untyped_storage()._cdata)
    return id(value.base if isinstance(value, np.ndarray) and value.base is not None else value)
