"""Checksums by which a replay is compared with the batches that were consumed."""

import contextlib
import dataclasses
import itertools
import zlib
from collections import deque
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any, Self

import numpy as np
import torch

from ltps.torch.batch_copy import is_resource

REPLAY_ADVICE = (
    "Seed whatever generates, splits or shuffles the data. For other data, start a new run from "
    "job.initial_checkpoint"
)
_FIELD_COUNT = 8
_MAX_DEPTH = 8
_MAX_ARRAY_COUNT = 256
_MAX_ROW_LENGTH = 256
"""Longer rows of an array, such as images, are sampled at equal intervals."""


@dataclasses.dataclass(frozen=True)
class Digest:
    """Of a sequence of batches. Part of the checkpoint format.

    Each field of a batch has its own CRC, so the digest does not depend on the batch size.
    """

    integer_crcs: tuple[int, ...] = (0,) * _FIELD_COUNT
    float_crcs: tuple[int, ...] = (0,) * _FIELD_COUNT
    distinct_crcs: tuple[int, ...] = ()
    """Of the integers of single batches: the first two values that differ."""

    def add_batch(self, batch: Any) -> Self:
        integers, floats, distinct = list(self.integer_crcs), list(self.float_crcs), 0
        for index, array in enumerate(_list_arrays(batch)):
            crcs = floats if array.dtype.kind in "fc" else integers
            crcs[index % _FIELD_COUNT] = zlib.crc32(array.data, crcs[index % _FIELD_COUNT])
            if crcs is integers and len(self.distinct_crcs) < 2:
                distinct = zlib.crc32(array.data, distinct)
        distinct_crcs = tuple(dict.fromkeys((*self.distinct_crcs, distinct)))[:2]
        return type(self)(tuple(integers), tuple(floats), distinct_crcs)

    def has_same_samples(self, other: Self) -> bool:
        """Floats count only if nothing else distinguishes batches: CPUs round them differently."""
        return self.integer_crcs == other.integer_crcs and (
            len(self.distinct_crcs) > 1 or self.float_crcs == other.float_crcs
        )


def compute_field_crcs(batch: Any) -> tuple[int, ...]:
    """Return a CRC of each field that varies within `batch`, or of all fields if none varies."""
    arrays = _list_arrays(batch)
    varying = [array for array in arrays if (array != array[:1]).any()]
    return tuple(zlib.crc32(array.data) for array in (varying or arrays)[: 2 * _FIELD_COUNT])


def has_other_samples(
    saved: Collection[int],
    actual: Collection[int],
    load_reseeded: Callable[[], Collection[int]],
    load_other: Callable[[], Collection[int]],
) -> bool:
    """Compare the field CRCs of two loads of one batch.

    One equal field suffices, since augmentations and CPUs' rounding may differ. Ignored are the
    constant fields, which `load_other` finds in another batch, and the random ones, which
    `load_reseeded` does not repeat with other random numbers.
    """
    if set(saved) == set(actual):
        return False
    fields = set(actual).intersection(load_reseeded()).difference(load_other())
    return bool(fields) and fields.isdisjoint(saved)


def _list_arrays(batch: Any) -> list[np.ndarray]:
    """Return the data of `batch` as contiguous matrices with one row per sample."""
    arrays = []
    for array in itertools.islice(_generate_arrays(batch, 0), _MAX_ARRAY_COUNT):
        if array.size:
            rows = array.reshape(len(array) if array.ndim else 1, -1)
            arrays.append(np.ascontiguousarray(rows[:, :: 1 + rows.shape[1] // _MAX_ROW_LENGTH]))
    return arrays


def _generate_arrays(value: Any, depth: int) -> Iterator[np.ndarray]:
    if isinstance(value, torch.Tensor):
        yield _convert_tensor(value)
    elif isinstance(value, np.ndarray | np.generic) and value.dtype.kind in "biufcmM":
        yield np.asarray(value.astype(np.int64) if value.dtype.kind in "mM" else value)
    elif isinstance(value, float):
        yield np.array(value)
    elif isinstance(value, int | str | bytes | bytearray):
        yield np.array(_compute_scalar_crc(value))
    elif depth < _MAX_DEPTH:
        children = _list_children(value)
        types = set(map(type, children))
        if len(types) == 1 and isinstance(children[0], int | float | np.number):
            array = np.array(children)
            if not array.dtype.hasobject:
                yield array
                return
        if types <= {int, str, bytes}:
            yield np.array(list(map(_compute_scalar_crc, children)))
            return
        for child in children:
            yield from _generate_arrays(child, depth + 1)


def _compute_scalar_crc(value: int | str | bytes | bytearray) -> int:
    return zlib.crc32(ascii(value).encode() if isinstance(value, int | str) else value)


def _convert_tensor(tensor: torch.Tensor) -> np.ndarray:
    if tensor.layout == torch.sparse_coo:
        tensor = tensor._indices()
    elif tensor.is_nested:
        tensor = tensor.values()
    elif tensor.layout != torch.strided:
        return _convert_tensor(tensor.to_sparse_coo())
    try:
        return tensor.numpy(force=True)
    except (TypeError, RuntimeError):  # NumPy lacks the data type, or it is a tensor subclass.
        return tensor.float().numpy(force=True) if type(tensor) is torch.Tensor else np.empty(0)


def _list_children(value: Any) -> list[Any]:
    if isinstance(value, list | tuple | deque):
        return list(value)
    if isinstance(value, range | slice):
        return [value.start, value.stop, value.step]
    if isinstance(value, np.ndarray):
        return value.ravel()[:_MAX_ROW_LENGTH].tolist()
    if hasattr(type(value), "__array__"):  # A table or column of Apache Arrow, pandas or Polars.
        with contextlib.suppress(TypeError, ValueError, NotImplementedError):
            names = getattr(value, "column_names", getattr(value, "columns", None))
            return [np.asarray(value)] if names is None else [value[name] for name in names]
    if not isinstance(value, Mapping):
        if is_resource(value):
            return []
        slots = {name: getattr(value, name, None) for name in getattr(value, "__slots__", ())}
        value = slots | getattr(value, "__dict__", {})
    return [value[key] for key in sorted(value, key=str)]
