"""The content of checkpoint parts: one safetensors file per shard, and one for all workers."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence

import numpy as np

from ltps.checkpoint.file_system import Buffer
from ltps.checkpoint.format import FORMAT_VERSION, CheckpointError, CorruptDataError
from ltps.checkpoint.store import PIECE_SIZE
from ltps.exchange.assignment import WorkerState
from ltps.tensors.layout import DENSE_SEGMENT, Layout, Values
from ltps.tensors.optimizers import MAX_SLOT_COUNT
from ltps.tensors.safetensors_header import (
    Header,
    InvalidHeaderError,
    TensorEntry,
    create_entry,
    encode_header,
    read_header,
)
from ltps.tensors.shard_state import ShardSnapshot, ShardState

_ARRAY_NAMES = ["parameters", *(f"slot{index}" for index in range(MAX_SLOT_COUNT))]


class NonFiniteStateError(CheckpointError):
    """Trained parameters have overflowed, and must not replace a good checkpoint."""


def encode_shard_part(snapshot: ShardSnapshot) -> Iterator[Buffer]:
    """Yield the part in pieces. Equal states have equal parts, at any step or generation."""
    tensors = {
        f"{segment}.update_counts": create_entry("I64", counts.shape)
        for segment, counts in enumerate(snapshot.update_counts)
    }
    arrays = [
        (segment, array_index, shape)
        for segment in range(len(snapshot.layout.segments))
        for array_index, shape in enumerate(snapshot.get_shapes(segment))
    ]
    for segment, array_index, shape in arrays:
        tensors[f"{segment}.{_ARRAY_NAMES[array_index]}"] = create_entry("F32", shape)
    yield encode_header(tensors, _get_metadata(snapshot.shard, snapshot.layout.shard_count))
    yield b"".join(counts.tobytes() for counts in snapshot.update_counts)
    for segment, array_index, (row_count, width) in arrays:
        for rows in _split_rows(row_count, 4 * width):
            values = snapshot.read_rows(segment, array_index, rows.start, rows.stop)
            if array_index == 0:
                _check_finite(snapshot, segment, rows.start, values)
            yield values.data.cast("B")


def get_source_shards(old_shard_count: int, new_shard_count: int, shard: int) -> list[int]:
    """Return the shards of a checkpoint whose parts `load_shard_part` needs to restore `shard`."""
    return [shard] if old_shard_count == new_shard_count else list(range(old_shard_count))


def load_shard_part(
    states: Sequence[ShardState],
    source_shard: int,
    source_shard_count: int,
    pieces: Iterable[Buffer],
) -> None:
    """Copy the rows of one part that belong to `states`, which share one layout.

    Consumes `pieces` to the end. After an exception, load the same part from another replica or
    discard `states`.
    """
    reader = _PieceReader(pieces)
    header = reader.read_header()
    if header.metadata != (metadata := _get_metadata(source_shard, source_shard_count)):
        raise CorruptDataError(f"part has metadata {header.metadata}, expected {metadata}")
    layout = states[0].layout
    source_layout = Layout(layout.model, source_shard_count)
    destinations = [_get_destinations(state, header) for state in states]
    for name, entry in header.tensors.items():
        if name not in destinations[0]:
            raise CorruptDataError(f"part has an unexpected tensor {name!r}")
        segment = int(name.partition(".")[0])
        arrays = [arrays_by_name[name] for arrays_by_name in destinations]
        if segment != DENSE_SEGMENT and name.endswith(".update_counts"):
            # Counts differ between shards if one of them missed a step's gradients for the table.
            [(_, counts)] = reader.read_rows(name, entry, 1, arrays[0])
            for state, array in zip(states, arrays, strict=True):
                if state.shard % source_shard_count == source_shard:
                    array[:] = counts
            continue
        source_segment = source_layout.segments[segment]
        for rows, values in reader.read_rows(
            name, entry, source_segment.local_row_count, arrays[0]
        ):
            if source_shard_count == layout.shard_count:
                for state, array in zip(states, arrays, strict=True):
                    if state.shard == source_shard:
                        array[rows] = values
                continue
            ids = source_layout.get_global_rows(source_shard, np.arange(rows.start, rows.stop))
            shards, local_rows = layout.locate_rows(ids[ids < source_segment.row_count])
            for state, array in zip(states, arrays, strict=True):
                selection = np.flatnonzero(shards == state.shard)
                array[local_rows[selection]] = values.take(selection, axis=0)
    reader.check_end()


def encode_workers_part(states: Mapping[int, WorkerState]) -> bytes:
    contents = {}
    for index, state in sorted(states.items()):
        contents[f"{index}.buffers"] = state.buffers
        contents[f"{index}.trainer_state"] = state.trainer_state
    tensors = {name: create_entry("U8", [len(data)]) for name, data in contents.items()}
    steps = {str(index): str(state.step) for index, state in sorted(states.items())}
    return b"".join([encode_header(tensors, steps), *contents.values()])


def decode_workers_part(data: bytes) -> dict[int, WorkerState]:
    reader = _PieceReader([data])
    header = reader.read_header()
    contents = {name: reader.read_bytes(entry.size) for name, entry in header.tensors.items()}
    reader.check_end()
    try:
        return {
            int(index): WorkerState(
                int(step), contents[f"{index}.buffers"], contents[f"{index}.trainer_state"]
            )
            for index, step in header.metadata.items()
        }
    except (KeyError, ValueError) as error:
        raise CorruptDataError(f"malformed workers part: {error!r}") from error


def decode_buffers(data: bytes) -> dict[str, tuple[TensorEntry, bytes]]:
    """Split `WorkerState.buffers` into its tensors, without interpreting their dtypes."""
    if not data:
        return {}
    reader = _PieceReader([data])
    tensors = reader.read_header().tensors
    return {name: (entry, reader.read_bytes(entry.size)) for name, entry in tensors.items()}


class _PieceReader:
    """Reads a safetensors file sequentially from pieces of any size."""

    def __init__(self, pieces: Iterable[Buffer]) -> None:
        self._pieces = iter(pieces)
        self._remainder = memoryview(b"")

    def read_bytes(self, size: int) -> bytes:
        fragments = []
        while size > len(self._remainder):
            fragments.append(self._remainder)
            size -= len(self._remainder)
            if (piece := next(self._pieces, None)) is None:
                raise CorruptDataError(f"part is truncated: expected {size} more bytes")
            self._remainder = memoryview(piece)
        fragments.append(self._remainder[:size])
        self._remainder = self._remainder[size:]
        return b"".join(fragments)

    def read_header(self) -> Header:
        try:
            return read_header(self.read_bytes)
        except InvalidHeaderError as error:
            raise CorruptDataError(str(error)) from error

    def read_rows(
        self, name: str, entry: TensorEntry, row_count: int, template: np.ndarray
    ) -> Iterator[tuple[slice, np.ndarray]]:
        """Yield the next tensor in pieces. It must have `row_count` rows like `template`'s."""
        row_shape = template.shape[1:]
        row_entry = create_entry("F32" if template.dtype == np.float32 else "I64", row_shape)
        if (entry.dtype, entry.shape) != (expected := (row_entry.dtype, (row_count, *row_shape))):
            raise CorruptDataError(
                f"tensor {name!r} is {(entry.dtype, entry.shape)}, expected {expected}"
            )
        for rows in _split_rows(row_count, row_entry.size):
            data = self.read_bytes((rows.stop - rows.start) * row_entry.size)
            yield rows, np.frombuffer(data, template.dtype).reshape(-1, *row_shape)

    def check_end(self) -> None:
        if size := sum(map(len, itertools.chain([self._remainder], self._pieces))):
            raise CorruptDataError(f"part has {size} bytes after its last tensor")


def _get_metadata(shard: int, shard_count: int) -> dict[str, str]:
    return {"version": str(FORMAT_VERSION), "shard": str(shard), "shard_count": str(shard_count)}


def _split_rows(row_count: int, row_size: int) -> Iterator[slice]:
    length = max(1, PIECE_SIZE // row_size)
    return (slice(start, min(start + length, row_count)) for start in range(0, row_count, length))


def _get_destinations(state: ShardState, header: Header) -> dict[str, np.ndarray]:
    """Return the state's arrays by tensor name, with at least the slots that the part has."""
    destinations: dict[str, np.ndarray] = {}
    for segment, parameters in enumerate(state.parameters):
        names = [f"{segment}.{name}" for name in ("update_counts", *_ARRAY_NAMES)]
        if missing_names := [name for name in names[:2] if name not in header.tensors]:
            raise CorruptDataError(f"part has no tensor {missing_names[0]!r}")
        state.allocate_slots(segment, sum(name in header.tensors for name in names[2:]))
        arrays: list[np.ndarray] = [state.update_counts[segment], parameters, *state.slots[segment]]
        destinations.update(zip(names, arrays, strict=False))
    return destinations


def _check_finite(snapshot: ShardSnapshot, segment: int, first_row: int, values: Values) -> None:
    if (is_finite := np.isfinite(values)).all():
        return
    for row in (first_row + np.flatnonzero(~is_finite.all(axis=1))).tolist():
        if any(row in trained_rows for _, trained_rows in snapshot.group_rows[segment]):
            raise NonFiniteStateError(
                f"shard {snapshot.shard} has non-finite parameters in "
                f"{snapshot.layout.segments[segment].name}"
            )
