"""The encoding and the arithmetic of `Trainer.sum_tensors` (journal/pooled-metrics.md)."""

from collections.abc import Iterable, Mapping

import msgspec
import numpy as np

_MAX_WORKER_BYTES = 16 << 20
_MAX_JOB_BYTES = 512 << 20
_INTEGER_TYPES = tuple(map(np.dtype, ("u1", "i2", "u2", "i4", "u4", "i8")))


class SumError(ValueError):
    """The workers' tensors have no sum that can be returned."""


class EncodedArray(msgspec.Struct, frozen=True, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    data: bytes


EncodedArrays = dict[str, EncodedArray]


def encode_array(array: np.ndarray) -> EncodedArray:
    """Integers and booleans travel in the narrowest type that holds their values."""
    if array.dtype.kind != "f":
        low, high = int(array.min(initial=0)), int(array.max(initial=0))
        types = (t for t in _INTEGER_TYPES if np.iinfo(t).min <= low and high <= np.iinfo(t).max)
        if (dtype := next(types, None)) is None:
            raise SumError(f"{high} exceeds int64")
        array = array.astype(dtype)
    return EncodedArray(array.dtype.str, array.shape, array.tobytes())


def decode_array(encoded: EncodedArray) -> np.ndarray:
    """Return a new array. Every integer type becomes int64."""
    array = _view_array(encoded)
    return array.astype(array.dtype if array.dtype.kind == "f" else np.int64)


def get_byte_count(arrays: EncodedArrays) -> int:
    return sum(len(array.data) for array in arrays.values())


def check_size(byte_count: int, worker_count: int) -> None:
    """The coordinator sends the sums to every worker, and a checkpoint may hold every copy."""
    if byte_count > (limit := min(_MAX_WORKER_BYTES, _MAX_JOB_BYTES // worker_count)):
        raise SumError(
            f"the sums between two steps take {byte_count} bytes, and the limit with "
            f"{worker_count} workers is {limit}"
        )


def sum_arrays(arrays_by_worker: Mapping[int, EncodedArrays]) -> EncodedArrays:
    """Sum each name over the workers that have it, in the order of their indexes."""
    terms: dict[str, dict[int, EncodedArray]] = {}
    for index, arrays in sorted(arrays_by_worker.items()):
        for name, array in arrays.items():
            terms.setdefault(name, {})[index] = array
    sums = {}
    for name, by_worker in terms.items():
        (first_index, first), *others = by_worker.items()
        for index, other in others:
            if other.shape != first.shape:
                raise SumError(
                    f"{name!r} has shape {first.shape} on worker:{first_index} and {other.shape} "
                    f"on worker:{index}"
                )
        sums[name] = encode_array(_sum_terms(name, by_worker.values())) if others else first
    return sums


def _sum_terms(name: str, terms: Iterable[EncodedArray]) -> np.ndarray:
    arrays = list(map(_view_array, terms))
    if float_types := {array.dtype for array in arrays if array.dtype.kind == "f"}:
        with np.errstate(all="ignore"):
            return _accumulate(arrays, np.float64).astype(np.result_type(*float_types))
    total = _accumulate(arrays, np.int64)
    if any(array.itemsize == 8 for array in arrays):
        error = np.abs(_accumulate(arrays, np.float64) - total)  # A wraparound differs by 2**64.
        if error.max(initial=0) > 2.0**63:
            raise SumError(f"the sum of {name!r} exceeds int64")
    return total


def _accumulate(arrays: list[np.ndarray], dtype: type) -> np.ndarray:
    total: np.ndarray = np.zeros(arrays[0].shape, dtype)
    for array in arrays:
        total += array
    return total


def _view_array(encoded: EncodedArray) -> np.ndarray:
    return np.frombuffer(encoded.data, encoded.dtype).reshape(encoded.shape)
