"""Checksums by which a replay is compared with the batches that were consumed."""

import contextlib
import dataclasses
import itertools
import math
import re
import zlib
from collections import deque
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple, Self

import numpy as np
import torch

from ltps.torch.data.batch_copy import is_resource

REPLAY_ADVICE = (
    "Seed whatever generates, splits or shuffles the data, with a generator that no code under "
    "`not trainer.is_skipping` uses. For other data, start a new run from job.initial_checkpoint"
)
_FIELD_COUNT = 8
_MAX_DEPTH = 8
_MAX_ARRAY_COUNT = 256
_MAX_ROW_LENGTH = 256
"""Longer rows of an array, such as images, are sampled at equal intervals."""
_FLOAT_TOLERANCE = 1e-5
"""Relative to the norm of a field's values, since CPUs round `log` and the like differently."""
_PATH_PREFIX = re.compile(r"^/(.*/)?(tmp\w{8})?")
"""The directory of an absolute path, and the random part of a temporary file's name."""

FloatSum = tuple[int, float, float]
"""Of a field: its row count, a weighted sum of its values, and the sum of their squares."""


class _Array(NamedTuple):
    values: np.ndarray
    names: np.ndarray | None = None
    """Only if `values` are the CRCs of strings: their CRCs without `_PATH_PREFIX`."""


@dataclasses.dataclass(frozen=True)
class Digest:
    """Of a sequence of batches. Part of the checkpoint format.

    Each field of a batch has its own CRC, so the digest does not depend on the batch size.
    """

    integer_crcs: tuple[int, ...] = (0,) * _FIELD_COUNT
    float_crcs: tuple[int, ...] = (0,) * _FIELD_COUNT
    distinct_crcs: tuple[int, ...] = ()
    """Of the integers of single batches: the first two values that differ."""
    float_sums: tuple[FloatSum, ...] = ((0, 0.0, 0.0),) * _FIELD_COUNT
    """Empty up to release 0.3."""
    name_crcs: dict[int, int] = dataclasses.field(default_factory=dict)
    """By field that holds strings: their CRC without `_PATH_PREFIX`."""
    row_crcs: dict[int, int] = dataclasses.field(default_factory=dict)
    """By field that is not in `varying_fields`: the CRC of the row that it repeats."""
    varying_fields: tuple[int, ...] = ()
    """Those with two different rows within one process."""

    def add_batch(self, batch: Any) -> Self:
        integers, floats, distinct = list(self.integer_crcs), list(self.float_crcs), 0
        sums, name_crcs, row_crcs = list(self.float_sums), dict(self.name_crcs), dict(self.row_crcs)
        varying = set(self.varying_fields)
        for index, (array, names) in enumerate(_list_arrays(batch)):
            crcs, field = floats if array.dtype.kind in "fc" else integers, index % _FIELD_COUNT
            crcs[field] = zlib.crc32(array.data, crcs[field])
            if crcs is floats and sums:
                sums[field] = _add_floats(sums[field], array)
            if crcs is integers and len(self.distinct_crcs) < 2:
                distinct = zlib.crc32(array.data, distinct)
            if field in name_crcs or names is not None:
                data = array.data if names is None else names.data
                name_crcs[field] = zlib.crc32(data, name_crcs.get(field, 0))
            if field not in varying:
                crc = zlib.crc32(array[0].data)
                if row_crcs.setdefault(field, crc) != crc or (array != array[:1]).any():
                    varying.add(field)
        distinct_crcs = tuple(dict.fromkeys((*self.distinct_crcs, distinct)))[:2]
        values = tuple(integers), tuple(floats), distinct_crcs, tuple(sums)
        return type(self)(*values, name_crcs, row_crcs, tuple(sorted(varying)))

    def find_changed_fields(self, other: "Digest") -> set[int]:
        """Return the fields of the batches that differ by more than rounding errors."""
        crcs = zip(self.integer_crcs, other.integer_crcs, strict=True)
        sums = zip(self.float_sums, other.float_sums, strict=False)
        return {index for index, (first, second) in enumerate(crcs) if first != second} | {
            index
            for index, ((_, first, square_sum), (_, second, _)) in enumerate(sums)
            if abs(first - second) > _FLOAT_TOLERANCE * math.sqrt(square_sum)
        }

    def find_process_fields(self, other: "Digest", is_same_launch: bool) -> set[int]:
        """Return the changed fields that describe the process instead of its samples.

        These are paths with the same file names, a constant string, and within a launch any
        constant. There are none unless an unchanged field distinguishes the samples.
        """
        changed = self.find_changed_fields(other)
        if changed.issuperset(self.varying_fields):
            return set()
        constant = changed.difference(self.varying_fields, other.varying_fields)
        strings = changed & self.name_crcs.keys() & other.name_crcs.keys()
        paths = {field for field in strings if self.name_crcs[field] == other.name_crcs[field]}
        return paths | (constant if is_same_launch else constant & strings)

    def enter_process(self) -> Self:
        """Return the digest for another process to extend, whose constants may differ."""
        return dataclasses.replace(self, row_crcs={})

    def find_fields(self) -> set[int]:
        return self.find_changed_fields(Digest())

    def has_same_samples(self, other: Self, is_same_launch: bool = False) -> bool:
        """Compare what identifies the samples: floats only if no integers distinguish batches."""
        ignored = self.find_process_fields(other, is_same_launch)
        pairs = [(self.integer_crcs, other.integer_crcs)]
        pairs += [(self.float_crcs, other.float_crcs)] * (len(self.distinct_crcs) < 2)
        fields = set(range(_FIELD_COUNT)) - ignored
        return all(first[field] == second[field] for first, second in pairs for field in fields)


def parse_digest(values: dict[str, Any] | None) -> Digest | None:
    if not values:
        return None
    values = {"float_sums": (), **values}
    values.pop("contents", None)  # Of the batches, in an earlier release's digest of indices.
    return Digest(**values)


def _add_floats(total: FloatSum, rows: np.ndarray) -> FloatSum:
    row_count, weighted_sum, square_sum = total
    values = rows.view(rows.real.dtype).astype(np.float64)
    if not np.isfinite(values).all():
        np.nan_to_num(values, copy=False, nan=1, posinf=2, neginf=-2)
    row_sums = np.einsum("ij,j->i", values, _compute_weights(1 << 40, values.shape[1]))
    weighted_sum += float(np.einsum("i,i", row_sums, _compute_weights(row_count, len(rows))))
    return (
        row_count + len(rows),
        weighted_sum,
        square_sum + float(np.einsum("ij,ij", values, values)),
    )


def _compute_weights(start: int, count: int) -> np.ndarray:
    """Return pseudorandom ones with a magnitude from 1 to 2, by a hash of their index."""
    hashes = np.arange(start + 1, start + 1 + count, dtype=np.uint64) * np.uint64(
        0x9E3779B97F4A7C15
    )
    fractions = (hashes * (hashes >> np.uint64(32))).view(np.int64) / 2.0**63
    return fractions + np.copysign(1, fractions)


def compute_field_crcs(batch: Any) -> tuple[int, ...]:
    """Return a CRC of each field that varies within `batch`, or of all fields if none varies."""
    arrays = [array for array, _ in _list_arrays(batch)]
    varying = [array for array in arrays if (array != array[:1]).any()]
    return tuple(zlib.crc32(array.data) for array in (varying or arrays)[: 2 * _FIELD_COUNT])


def describe_first_rows(batch: Any) -> tuple[tuple[int, int], ...]:
    """Return the size of each field, and the CRC of its first row."""
    arrays = _list_arrays(batch)[:_FIELD_COUNT]
    return tuple((array.size, zlib.crc32(array[0].data)) for array, _ in arrays)


def is_index_batch(batch: Any) -> bool:
    """Return whether `batch` is only an integer or a vector of them."""
    arrays = _list_arrays(batch)
    if len(arrays) != 1:
        return False
    values, names = arrays[0]
    return values.dtype.kind in "iu" and values.shape[1] == 1 and names is None


def _list_arrays(batch: Any) -> list[_Array]:
    """Return the data of `batch` as contiguous matrices with one row per sample."""
    arrays = []
    for array, names in itertools.islice(_generate_arrays(batch, 0), _MAX_ARRAY_COUNT):
        if array.size:
            rows = array.reshape(len(array) if array.ndim else 1, -1)
            rows = np.ascontiguousarray(rows[:, :: 1 + rows.shape[1] // _MAX_ROW_LENGTH])
            arrays.append(_Array(rows, names))
    return arrays


def _generate_arrays(value: Any, depth: int) -> Iterator[_Array]:
    if isinstance(value, torch.Tensor):
        yield _Array(_convert_tensor(value))
    elif isinstance(value, np.ndarray | np.generic) and value.dtype.kind in "biufcmM":
        yield _Array(np.asarray(value.astype(np.int64) if value.dtype.kind in "mM" else value))
    elif isinstance(value, float):
        yield _Array(np.array(value))
    elif isinstance(value, int | str | bytes | bytearray):
        yield _convert_scalars([value])
    elif depth < _MAX_DEPTH:
        children = _list_children(value)
        types = set(map(type, children))
        if len(types) == 1 and isinstance(children[0], int | float | np.number):
            array = np.array(children)
            if not array.dtype.hasobject:
                yield _Array(array)
                return
        if types <= {int, str, bytes}:
            yield _convert_scalars(children)
            return
        for child in children:
            yield from _generate_arrays(child, depth + 1)


def _convert_scalars(values: list[Any]) -> _Array:
    crcs = np.array(list(map(_compute_scalar_crc, values)))
    if not any(isinstance(value, str) for value in values):
        return _Array(crcs)
    names = crcs.copy()
    for index, value in enumerate(values):
        if isinstance(value, str) and value.startswith("/"):
            names[index] = _compute_scalar_crc(_PATH_PREFIX.sub("", value))
    return _Array(crcs, names)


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
