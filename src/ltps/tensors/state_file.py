"""Reads selected rows of a state_dict in a safetensors file (`job.initial_state`)."""

import math
from pathlib import Path

import numpy as np

from ltps.tensors.layout import Ids, Values
from ltps.tensors.model import ModelSpec, ParameterSpec
from ltps.tensors.safetensors_header import InvalidHeaderError, read_header

_STORAGE_TYPES = {"F16": "<f2", "BF16": "<u2", "F32": "<f4", "F64": "<f8"}


class InitialStateError(ValueError):
    """A parameter has no usable initial values."""


class StateFile:
    """Raises InitialStateError unless the file has every parameter of `model`."""

    def __init__(self, path: Path, model: ModelSpec) -> None:
        self._path = path
        try:
            with path.open("rb") as file:
                self._header = read_header(file.read)
            size = path.stat().st_size
        except OSError as error:
            raise self._create_error(error.strerror) from error
        except InvalidHeaderError as error:
            raise self._create_error(f"{error}; use safetensors.torch.save_model") from error
        if size != (expected_size := self._header.get_file_size()):
            raise self._create_error(f"size is {size} bytes, expected {expected_size}")
        self._keys = {parameter.name: self._find_key(parameter) for parameter in model.parameters}

    def read_rows(self, parameter: ParameterSpec, rows: Ids, width: int) -> Values:
        """Return `rows` (sorted, not empty) of the flattened parameter. Maps only their span."""
        key = self._keys[parameter.name]
        dtype = self._header.tensors[key].dtype
        storage_type = np.dtype(_STORAGE_TYPES[dtype])
        start = int(rows[0]) * width
        stop = min((int(rows[-1]) + 1) * width, math.prod(parameter.shape))
        offset = self._header.get_offset(key) + start * storage_type.itemsize
        span = np.memmap(self._path, storage_type, "r", offset, stop - start)
        values = take_rows(np.asarray(span), rows - rows[0], width)
        if dtype == "BF16":
            return (values.astype(np.uint32) << 16).view(np.float32)
        return values.astype(np.float32, copy=False)

    def _find_key(self, parameter: ParameterSpec) -> str:
        for key in (parameter.name, *parameter.aliases):
            if (entry := self._header.tensors.get(key)) is None:
                continue
            if entry.shape != tuple(parameter.shape):
                raise self._create_error(
                    f"{key!r} has shape {entry.shape}, expected {parameter.shape}"
                )
            if entry.dtype not in _STORAGE_TYPES:
                raise self._create_error(
                    f"{key!r} has dtype {entry.dtype}, expected one of {', '.join(_STORAGE_TYPES)}"
                )
            return key
        similar_keys = [key for key in self._header.tensors if key.endswith("." + parameter.name)]
        hint = f" (found {similar_keys[0]!r})" if similar_keys else ""
        raise self._create_error(f"parameter {parameter.name!r} is missing{hint}")

    def _create_error(self, reason: str | None) -> InitialStateError:
        return InitialStateError(f"job.initial_state {self._path}: {reason}")


def take_rows(flat_values: np.ndarray, rows: Ids, width: int) -> np.ndarray:
    """Return the sorted `rows` of `flat_values` as a matrix. A partial last row is zero-padded."""
    full_row_count, remainder = divmod(len(flat_values), width)
    matrix = flat_values[: full_row_count * width].reshape(full_row_count, width)
    if rows[-1] < full_row_count:
        return matrix[rows]
    last_row = np.pad(flat_values[full_row_count * width :], (0, width - remainder))
    return np.vstack([matrix[rows[:-1]], last_row])
