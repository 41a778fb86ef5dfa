"""Copies batches that are read ahead, out of reused buffers and shared memory."""

import copy
import enum
import numbers
from pathlib import PurePath
from typing import Any

import numpy as np
import torch

_MAX_DEPTH = 8
_MAX_COST = 256 << 20
"""In bytes. A batch that exceeds it probably refers to its dataset."""
_OBJECT_COST = 1 << 10
_IMMUTABLE_TYPES = (
    *(type(None), numbers.Number, np.generic, str, bytes, range, enum.Enum, PurePath),
    *(torch.Size, torch.dtype, torch.device),
)


class UncopyableBatchError(Exception):
    """The batch holds something other than data, such as a file or a lock."""


def is_resource(value: object) -> bool:
    names = "__del__", "__exit__", "close", "__call__"
    return any(name in vars(base) for base in type(value).__mro__ for name in names)


def copy_batch(batch: Any) -> Any:
    """Unlike `copy.deepcopy`, copy only the viewed part of a tensor, and refuse resources."""
    remaining_cost = _MAX_COST

    def copy_value(value: Any, depth: int) -> Any:
        nonlocal remaining_cost
        is_dense = isinstance(value, torch.Tensor) and value.layout == torch.strided
        remaining_cost -= (
            value.nbytes if is_dense or isinstance(value, np.ndarray) else _OBJECT_COST
        )
        if remaining_cost < 0 or depth > _MAX_DEPTH:
            raise UncopyableBatchError
        if isinstance(value, torch.Tensor):
            return value.clone()
        if isinstance(value, np.ndarray | bytearray):
            return copy.copy(value)
        if isinstance(value, _IMMUTABLE_TYPES):
            return value
        if type(value) in (list, tuple) or (isinstance(value, tuple) and hasattr(value, "_make")):
            build = getattr(value, "_make", type(value))
            return build([copy_value(item, depth + 1) for item in value])
        if is_resource(value):
            raise UncopyableBatchError
        if not (isinstance(value, dict) or getattr(value, "__dict__", None)):
            raise UncopyableBatchError
        result = copy.copy(value)
        items = result if isinstance(result, dict) else vars(result)
        for key, item in items.items():
            items[key] = copy_value(item, depth + 1)
        return result

    return copy_value(batch, 0)
