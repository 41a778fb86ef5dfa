"""A MessagePack encoding of nested Python, NumPy and PyTorch values that runs no code to decode."""

import contextlib
import enum
import functools
import re
from collections import Counter, OrderedDict, deque
from collections.abc import Callable
from typing import Any

import numpy as np
import safetensors.torch
import torch
from msgspec import msgpack


class _Tag(enum.IntEnum):
    """Part of the checkpoint format."""

    LIST = 0
    TUPLE = 1
    SET = 2
    DEQUE = 3
    DICT = 4
    ORDERED_DICT = 5
    COUNTER = 6
    BIG_INTEGER = 7
    TENSOR = 8
    ARRAY = 9
    NUMPY_SCALAR = 10
    TENSOR_BYTES = 11
    """For a dtype that safetensors lacks, such as complex128."""
    SURROGATES = 12
    """A string that is not valid UTF-8, such as a file's name."""


_MIN_SCANNED_LENGTH = 8
_SCALAR_TYPES = frozenset([type(None), bool, float, str, bytes])
_COLLECTIONS: dict[int, Any] = {_Tag.LIST: list, _Tag.TUPLE: tuple, _Tag.SET: set}
_MAPPINGS: dict[int, Any] = {_Tag.DICT: dict, _Tag.ORDERED_DICT: OrderedDict, _Tag.COUNTER: Counter}
_CONTAINER_TAGS = {container: tag for tag, container in (_COLLECTIONS | _MAPPINGS).items()}


def encode_tensors(tensors: dict[str, torch.Tensor]) -> bytes:
    """Return `tensors` as safetensors. They may share memory and have any strides."""
    return safetensors.torch.save(
        {
            name: tensor.detach().clone(memory_format=torch.contiguous_format)
            for name, tensor in tensors.items()
        }
    )


def encode_value(value: Any, name: str) -> bytes:
    """Encode `value`, or raise a TypeError with the path from `name` to the unsupported part."""
    return snapshot_value(value, name)()


def snapshot_value(value: Any, name: str) -> Callable[[], bytes]:
    """Copy `value` now, and return a function that does the rest of `encode_value`."""
    tree = _build_tree(value, name)
    return lambda: msgpack.encode(tree, enc_hook=lambda tensor: encode_tensors({"value": tensor}))


def decode_value(data: bytes) -> Any:
    return _parse_tree(msgpack.decode(data))


def get_tensor_bytes(tensor: torch.Tensor) -> bytes:
    items = tensor.detach().resolve_conj().flatten().clone(memory_format=torch.contiguous_format)
    return items.view(torch.uint8).numpy().tobytes()


@functools.cache
def _is_safetensors_dtype(dtype: torch.dtype) -> bool:
    with contextlib.suppress(KeyError):
        safetensors.torch.load(encode_tensors({"value": torch.empty(1, dtype=dtype)}))
        return True
    return False


def _build_tree(value: Any, path: Any) -> Any:
    """Return a MessagePack scalar, or a list with a tag. `path` is a name or a (path, key) pair."""
    kind = type(value)
    if kind is str and not value.isascii() and re.search("[\ud800-\udfff]", value):
        return [_Tag.SURROGATES, value.encode(errors="surrogatepass")]
    if kind in _SCALAR_TYPES or (kind is int and value.bit_length() <= 63):
        return value
    tag = _CONTAINER_TAGS.get(kind)
    if tag in _MAPPINGS:
        pairs = list(value.items())  # Another thread may change a script's variable.
        return [tag, *[[_build_tree(key, path), _build_tree(x, (path, key))] for key, x in pairs]]
    if tag is not None:
        items = list(value)
        if len(items) > _MIN_SCANNED_LENGTH and _has_only_numbers(items):
            return [tag, *items]  # A history of losses grows long, and is copied at every step.
        return [tag, *[_build_tree(item, (path, index)) for index, item in enumerate(items)]]
    if isinstance(value, torch.Tensor) and _is_safetensors_dtype(value.dtype):
        return [_Tag.TENSOR, value.detach().clone()]
    if isinstance(value, torch.Tensor):
        dtype_name = str(value.dtype).removeprefix("torch.")
        return [_Tag.TENSOR_BYTES, dtype_name, list(value.shape), get_tensor_bytes(value)]
    if isinstance(value, np.ndarray | np.generic) and value.dtype.kind in "biufc":
        array_tag = _Tag.ARRAY if isinstance(value, np.ndarray) else _Tag.NUMPY_SCALAR
        return [array_tag, value.dtype.str, value.shape, value.tobytes()]
    if kind is int:
        return [_Tag.BIG_INTEGER, hex(value)]
    if kind is deque:
        return [_Tag.DEQUE, _build_tree(list(value), path), value.maxlen]
    raise TypeError(
        f"{_format_path(path)} has type {kind.__name__}, which a checkpoint cannot hold; use "
        "numbers, strings, bytes, tensors, NumPy arrays, lists, tuples, sets and dicts"
    )


def _format_path(path: Any) -> str:
    return path if isinstance(path, str) else f"{_format_path(path[0])}[{path[1]!r}]"


def _has_only_numbers(items: Any) -> bool:
    types = set(map(type, items))
    return types <= {float} or (types == {int} and max(map(abs, items)).bit_length() <= 63)


def _parse_tree(tree: Any) -> Any:
    match tree:
        case [_Tag.TENSOR, data]:
            return safetensors.torch.load(data)["value"].clone()  # With a resizable storage.
        case [_Tag.TENSOR_BYTES, dtype_name, shape, data]:
            tensor = torch.empty(shape, dtype=getattr(torch, dtype_name))
            tensor.view(-1).view(torch.uint8).numpy()[:] = np.frombuffer(data, np.uint8)
            return tensor
        case [_Tag.ARRAY | _Tag.NUMPY_SCALAR as tag, dtype, shape, data]:
            array = np.frombuffer(data, dtype).reshape(shape).copy()
            return array if tag == _Tag.ARRAY else array[()]
        case [_Tag.SURROGATES, data]:
            return data.decode(errors="surrogatepass")
        case [_Tag.BIG_INTEGER, digits]:
            return int(digits, 16)
        case [_Tag.DEQUE, items, max_length]:
            return deque(_parse_tree(items), max_length)
        case [tag, *items] if tag in _MAPPINGS:
            return _MAPPINGS[tag]({_parse_tree(key): _parse_tree(item) for key, item in items})
        case [tag, *items]:
            return _COLLECTIONS[tag](map(_parse_tree, items))
    return tree
