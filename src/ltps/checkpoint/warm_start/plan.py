"""What a warm start loads: a patch for each shard, the buffers, and the list of differences."""

import dataclasses
import functools
import math
from collections.abc import Iterable, Mapping

import msgspec
import numpy as np
from numpy.typing import NDArray

from ltps.checkpoint.format import WORKERS_PART, get_part_names
from ltps.checkpoint.mapped_checkpoint import ColumnReaders, KeyedRows
from ltps.checkpoint.part_loader import REMOVED_IDS, get_part_metadata
from ltps.checkpoint.parts import Buffers, decode_buffers, encode_buffers
from ltps.checkpoint.tensor_stream import LazyTensor, PieceReader, open_tensors
from ltps.exchange.assignment import OptimizerSnapshot, WorkerState
from ltps.logs.table_events import ModelNotice
from ltps.tensors.keyed_store import IDS
from ltps.tensors.layout import Ids, Layout
from ltps.tensors.model import ParameterSpec
from ltps.tensors.row_store import split_rows
from ltps.tensors.shard_state import UPDATE_COUNTS, get_parameter_rows, get_store_segment
from ltps.tensors.state_file import InitialStateError

_PATCH_PREFIX = "warm-start-"
_MAX_LISTED_NAME_COUNT = 8
_WINDOW_ROW_COUNT = 1 << 20

DEFAULT_HOME = -1
Homes = NDArray[np.int16]
"""The home of each saved row of a movable table, or DEFAULT_HOME."""
_Shards = NDArray[np.uint16]


def get_patch_name(part: str) -> str:
    return _PATCH_PREFIX + part


class _Summary(msgspec.Struct):
    """The patch of the workers' part."""

    description: str
    is_strict: bool
    """Whether the buffers must match the model's, as in `load_state_dict`."""
    differences: list[str] = []
    buffers: Buffers = {}
    warning: str | None = None
    """Why the source may be a failed job's."""
    optimizer_state: bytes = b""
    """As in `OptimizerSnapshot`."""


class WarmStartPlan:
    def __init__(self, layout: Layout, description: str, is_strict: bool) -> None:
        self.layout = layout
        self.summary = _Summary(description, is_strict)
        self._blocks: dict[str, _FixedBlock | _ListedBlock] = {}
        self._update_counts: dict[str, LazyTensor] = {}

    def add_parameter(
        self,
        parameter: ParameterSpec,
        saved_shape: tuple[int, ...],
        columns: ColumnReaders,
        homes: Homes | None = None,
    ) -> None:
        """Load the first values of `parameter`; `columns` take row indices within it."""
        if saved_shape != parameter.shape:
            self.summary.differences.append(
                f"{parameter.name!r} grew from {saved_shape[0]:,} to {parameter.shape[0]:,} rows"
            )
        segment, rows = get_parameter_rows(self.layout, parameter)
        if homes is not None:
            self.add_keyed_rows(str(segment), KeyedRows(np.arange(len(homes)), columns), homes)
            return
        width = self.layout.segments[segment].row_width
        row_count, remainder = divmod(math.prod(saved_shape), width)
        for block_rows, block_width in (
            (rows[:row_count], width),
            (rows[row_count:][:1], remainder),
        ):
            if block_width:
                block = _FixedBlock(
                    self.layout, segment, block_rows, rows.start, block_width, columns
                )
                self._blocks[f"{segment}@{len(self._blocks)}"] = block

    def add_keyed_rows(self, store_name: str, rows: KeyedRows, homes: Homes | None = None) -> None:
        segment = get_store_segment(store_name)
        shards = _locate_rows(self.layout, segment, rows.ids, homes)
        if homes is not None:
            # A shard starts with the initial values of its default rows.
            default_shards = _locate_rows(self.layout, segment, rows.ids, None)
            is_moved = shards != default_shards
            removal = _ListedBlock(default_shards[is_moved], {REMOVED_IDS: rows.ids[is_moved].take})
            self._blocks[f"{segment}@{len(self._blocks)}"] = removal
        self._blocks[store_name] = _ListedBlock(shards, {IDS: rows.ids.take, **rows.columns})

    def add_update_count(self, table_name: str, update_count: int) -> None:
        name = f"{self.layout.table_segments[table_name]}.{UPDATE_COUNTS}"
        self._update_counts[name] = LazyTensor.from_array(np.array([update_count]))

    def open_patch(self, patch_name: str) -> tuple[int, PieceReader]:
        """Return the size of a patch, and a reader that holds only one piece of it in memory."""
        part, shard_count = patch_name.removeprefix(_PATCH_PREFIX), self.layout.shard_count
        if part == WORKERS_PART:
            data = msgspec.msgpack.encode(self.summary)
            return len(data), PieceReader([data])
        shard = get_part_names(shard_count).index(part)
        tensors = dict(self._update_counts)
        for name, block in self._blocks.items():
            rows, columns = block.select_rows(shard)
            for column, read_rows in columns.items() if len(rows) else ():
                template = read_rows(np.array(rows[:1]))
                tensors[f"{name}.{column}"] = LazyTensor(template, rows, read_rows)
        metadata = get_part_metadata(shard, shard_count, is_patch=True)
        return open_tensors(tensors, metadata)


@dataclasses.dataclass
class _FixedBlock:
    """The first `width` values of consecutive global rows of one parameter."""

    layout: Layout
    segment: int
    global_rows: range
    first_parameter_row: int
    width: int
    columns: ColumnReaders

    def select_rows(self, shard: int) -> tuple[Ids | range, ColumnReaders]:
        shard_rows = self.layout.get_default_rows(self.segment, shard)
        read_ids = shard_rows.list_ids

        def read_rows(column: str, local_rows: Ids) -> np.ndarray:
            values = self.columns[column](read_ids(local_rows) - self.first_parameter_row)
            return values[:, : self.width] if values.ndim == 2 else values

        columns = {column: functools.partial(read_rows, column) for column in self.columns}
        return shard_rows.get_local_range(self.global_rows), {IDS: read_ids, **columns}


class _ListedBlock:
    """Rows with the given `shards`; `columns` take indices into that array."""

    def __init__(self, shards: _Shards, columns: ColumnReaders) -> None:
        self._order = shards.argsort(kind="stable").astype(np.min_scalar_type(len(shards)))
        self._sizes, self._columns = np.bincount(shards), columns

    def select_rows(self, shard: int) -> tuple[Ids | range, ColumnReaders]:
        start, stop = self._sizes[:shard].sum(), self._sizes[: shard + 1].sum()
        return self._order[start:stop].astype(np.int64), self._columns


def _locate_rows(layout: Layout, segment: int, ids: Ids, homes: Homes | None) -> _Shards:
    shards, start = np.empty(len(ids), np.uint16), 0
    slot_shards = np.vstack([layout.slot_shards, layout.default_shards])
    for window_ids in split_rows(ids, _WINDOW_ROW_COUNT):
        window = slice(start, start := start + len(window_ids))
        window_homes = DEFAULT_HOME if homes is None else homes[window]
        shards[window] = slot_shards[window_homes, layout.compute_slots(segment, window_ids)]
    return shards


def check_shape(parameter: ParameterSpec, saved_shape: tuple[int, ...], may_grow: bool) -> None:
    """Raise InitialStateError unless `parameter` has `saved_shape`, or may have gained rows."""
    if saved_shape == parameter.shape:
        return
    message = f"{parameter.name!r} has shape {saved_shape}, expected {parameter.shape}"
    if not saved_shape or saved_shape[1:] != parameter.shape[1:] or saved_shape > parameter.shape:
        raise InitialStateError(f"{message}; only its first dimension may grow")
    if not may_grow:
        raise InitialStateError(f"{message}; new rows need an entry in `initializers`")


def format_keys(keys: Iterable[str]) -> str:
    names = sorted(map(repr, keys))
    if len(names) > _MAX_LISTED_NAME_COUNT:
        names[_MAX_LISTED_NAME_COUNT:] = [f"and {len(names) - _MAX_LISTED_NAME_COUNT} more"]
    return ", ".join(names)


def merge_buffers(
    states: Mapping[int, WorkerState], patch: bytes
) -> tuple[dict[int, WorkerState], list[ModelNotice]]:
    """Return the initial worker `states` with the saved buffers, and the start-up messages."""
    summary = msgspec.msgpack.decode(patch, type=_Summary)
    merged_states, problems = {}, []
    snapshot = OptimizerSnapshot(0, 0, b"", data) if (data := summary.optimizer_state) else None
    for index, state in states.items():
        buffers, saved = decode_buffers(state.buffers), summary.buffers
        if summary.is_strict and (unexpected := saved.keys() - buffers.keys()):
            problems.append(f"the model has no entry {format_keys(unexpected)}")
        if summary.is_strict and (missing := buffers.keys() - saved.keys()):
            problems.append(f"buffer {format_keys(missing)} is missing")
        for name in sorted(buffers.keys() | saved.keys()):
            if name not in saved or name not in buffers:
                change = "was removed" if name in saved else "is new"
                summary.differences.append(f"buffer {name!r} {change}")
            elif (shape := saved[name][0].shape) == (expected := buffers[name][0].shape):
                buffers[name] = saved[name]
            elif summary.is_strict:
                problems.append(f"buffer {name!r} has shape {shape}, expected {expected}")
            else:
                summary.differences.append(
                    f"buffer {name!r} changed from shape {shape} to {expected} and starts anew"
                )
        merged_states[index] = msgspec.structs.replace(
            state, buffers=encode_buffers(buffers), optimizer_snapshot=snapshot
        )
    if problems:
        raise InitialStateError(f"{summary.description}: {'; '.join(problems)}")
    lines = [f"  {difference}" for difference in summary.differences or ["the model is unchanged"]]
    notices = [ModelNotice("\n".join([f"starting from {summary.description}:", *lines]))]
    if summary.warning:
        message = f"{summary.description}: {summary.warning}"
        notices.append(ModelNotice(message, is_warning=True, may_harm_model=True))
    return merged_states, notices
