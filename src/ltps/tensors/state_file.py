"""Reads a state_dict in safetensors format, from one file or from a sharded directory."""

import hashlib
from collections.abc import Mapping
from pathlib import Path

import msgspec
import numpy as np

from ltps.tensors.layout import Ids, Values
from ltps.tensors.model import get_plain_name
from ltps.tensors.safetensors_header import InvalidHeaderError, TensorEntry, read_header

FLOAT_DTYPES = ("F16", "BF16", "F32", "F64")

_STORAGE_TYPES = {"F16": "f2", "BF16": "u2", "F32": "f4", "F64": "f8", "I32": "i4", "I64": "i8"}
_SAMPLE_COUNT = 64
_SAMPLE_SIZE = 64 << 10


class InitialStateError(ValueError):
    """A parameter has no usable initial values."""


class _ShardIndex(msgspec.Struct):
    weight_map: dict[str, str]


class MappedTensor:
    def __init__(self, entry: TensorEntry, data: np.ndarray) -> None:
        self.entry = entry
        self.data = data
        """The tensor's bytes."""

    def get_array(self) -> np.ndarray:
        """Return the tensor; bfloat16 values appear as uint16."""
        return self.data.view(_STORAGE_TYPES[self.entry.dtype]).reshape(self.entry.shape)

    def read_rows(self, rows: Ids, width: int) -> Values:
        """Return `rows` (sorted, not empty) of the flattened tensor, as float32."""
        values = take_rows(self.get_array().reshape(-1), rows, width)
        if self.entry.dtype == "BF16":
            return (values.astype(np.uint32) << 16).view(np.float32)
        return values.astype(np.float32, copy=False)


def map_tensors(path: Path) -> dict[str, MappedTensor]:
    """Map a safetensors file into memory. Raises OSError or InvalidHeaderError."""
    with path.open("rb") as file:
        header = read_header(file.read)
        data = np.asarray(np.memmap(file, np.uint8, "r"))
    if len(data) != header.get_file_size():
        raise InvalidHeaderError(f"size is {len(data)} bytes, expected {header.get_file_size()}")
    return {
        name: MappedTensor(entry, data[header.get_offset(name) :][: entry.size])
        for name, entry in header.tensors.items()
    }


def map_state_dict(path: Path) -> dict[str, MappedTensor]:
    """Map a safetensors file, the files of an index (*.json), or a directory with one of either."""
    state_dict: dict[str, MappedTensor] = {}
    file_path = path
    try:
        for file_path, keys in list_state_files(path).items():
            tensors = map_tensors(file_path)
            for key in tensors if keys is None else keys:
                if key not in tensors:
                    raise InitialStateError(
                        f"{file_path.name} lacks {key!r}, contrary to the index"
                    )
                if state_dict.setdefault(get_plain_name(key), tensors[key]) is not tensors[key]:
                    raise InitialStateError(f"{get_plain_name(key)!r} appears twice")
    except OSError as error:
        name = "" if error.filename in (None, str(path)) else f"{error.filename}: "
        raise InitialStateError(f"{name}{error.strerror}") from error
    except InvalidHeaderError as error:
        name = "" if file_path == path else f"{file_path.name}: "
        raise InitialStateError(f"{name}{error}; use safetensors.torch.save_model") from error
    return state_dict


def compute_fingerprint(state_dict: dict[str, MappedTensor], is_sampled: bool = True) -> str:
    """Hash all names, shapes and values; with `is_sampled`, only 4 MiB of each tensor."""
    digest = hashlib.sha256()
    for name, tensor in sorted(state_dict.items()):
        digest.update(msgspec.json.encode([name, tensor.entry.dtype, tensor.entry.shape]))
        stride = max(len(tensor.data) // _SAMPLE_COUNT if is_sampled else 0, _SAMPLE_SIZE)
        for start in range(0, len(tensor.data), stride):
            digest.update(tensor.data[start : start + _SAMPLE_SIZE].data)
    return digest.hexdigest()


def read_state_metadata(path: Path) -> dict[str, str]:
    """Return the safetensors metadata of a `path` that `map_state_dict` has accepted."""
    metadata: dict[str, str] = {}
    for file_path in list_state_files(path):
        with file_path.open("rb") as file:
            metadata |= read_header(file.read).metadata
    return metadata


def list_state_files(path: Path) -> Mapping[Path, list[str] | None]:
    """Return the safetensors files, each with its keys, or None for all of its keys."""
    if path.is_dir():
        paths = sorted(path.glob("*.safetensors.index.json")) or sorted(path.glob("*.safetensors"))
        paths = [item for item in paths if item.name.startswith("model.safetensors")] or paths
        if len(paths) != 1:
            raise InitialStateError(
                "a directory must contain one *.safetensors.index.json or a single *.safetensors "
                f"file, but this one has {len(paths)}"
            )
        path = paths[0]
    if path.suffix != ".json":
        return {path: None}
    try:
        index = msgspec.json.decode(path.read_bytes(), type=_ShardIndex)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InitialStateError(f"not the JSON index of sharded safetensors: {error}") from error
    keys_by_path: dict[Path, list[str]] = {}
    for key, file_name in index.weight_map.items():
        keys_by_path.setdefault(path.parent / file_name, []).append(key)
    return keys_by_path


def take_rows(flat_values: np.ndarray, rows: Ids, width: int) -> np.ndarray:
    """Return the sorted `rows` of `flat_values` as a matrix. A partial last row is zero-padded."""
    full_row_count, remainder = divmod(len(flat_values), width)
    matrix = flat_values[: full_row_count * width].reshape(full_row_count, width)
    if rows[-1] < full_row_count:
        return matrix[rows]
    last_row = np.pad(flat_values[full_row_count * width :], (0, width - remainder))
    return np.vstack([matrix[rows[:-1]], last_row])
