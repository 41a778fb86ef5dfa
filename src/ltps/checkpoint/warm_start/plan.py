"""What a warm start loads: a patch for each shard, the buffers, and the list of differences."""

import dataclasses
import functools
import math
from collections.abc import Iterable, Mapping

import msgspec
import numpy as np

from ltps.checkpoint.format import WORKERS_PART, get_part_names
from ltps.checkpoint.mapped_checkpoint import ColumnReaders, KeyedRows
from ltps.checkpoint.part_loader import get_part_metadata
from ltps.checkpoint.parts import Buffers, decode_buffers, encode_buffers
from ltps.checkpoint.tensor_stream import LazyTensor, PieceReader, open_tensors
from ltps.exchange.assignment import WorkerState
from ltps.logs.table_events import ModelNotice
from ltps.tensors.keyed_store import IDS
from ltps.tensors.layout import Ids, Layout
from ltps.tensors.model import ParameterSpec
from ltps.tensors.shard_state import UPDATE_COUNTS, get_parameter_rows, get_store_segment
from ltps.tensors.state_file import InitialStateError

_PATCH_PREFIX = "warm-start-"
_MAX_LISTED_NAME_COUNT = 8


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


class WarmStartPlan:
    def __init__(self, layout: Layout, description: str, is_strict: bool) -> None:
        self.layout = layout
        self.summary = _Summary(description, is_strict)
        self._blocks: dict[str, _FixedBlock | _KeyedBlock] = {}
        self._update_counts: dict[str, LazyTensor] = {}

    def add_parameter(
        self, parameter: ParameterSpec, saved_shape: tuple[int, ...], columns: ColumnReaders
    ) -> None:
        """Load the first values of `parameter`; `columns` take row indices within it."""
        if saved_shape != parameter.shape:
            self.summary.differences.append(
                f"{parameter.name!r} grew from {saved_shape[0]:,} to {parameter.shape[0]:,} rows"
            )
        segment, rows = get_parameter_rows(self.layout, parameter)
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

    def add_keyed_rows(self, store_name: str, rows: KeyedRows) -> None:
        self._blocks[store_name] = _KeyedBlock(self.layout, get_store_segment(store_name), rows)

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


class _KeyedBlock:
    def __init__(self, layout: Layout, segment: int, rows: KeyedRows) -> None:
        shards = layout.locate_rows(segment, rows.ids).astype(np.uint16)
        bounds = np.bincount(shards, minlength=layout.shard_count).cumsum()
        self._indices_by_shard = np.split(shards.argsort(kind="stable"), bounds)
        self._columns: ColumnReaders = {IDS: rows.ids.__getitem__, **rows.columns}

    def select_rows(self, shard: int) -> tuple[Ids | range, ColumnReaders]:
        return self._indices_by_shard[shard], self._columns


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
        merged_states[index] = msgspec.structs.replace(state, buffers=encode_buffers(buffers))
    if problems:
        raise InitialStateError(f"{summary.description}: {'; '.join(problems)}")
    lines = [f"  {difference}" for difference in summary.differences or ["the model is unchanged"]]
    notices = [ModelNotice("\n".join([f"starting from {summary.description}:", *lines]))]
    if summary.warning:
        message = f"{summary.description}: {summary.warning}"
        notices.append(ModelNotice(message, is_warning=True, may_harm_model=True))
    return merged_states, notices
