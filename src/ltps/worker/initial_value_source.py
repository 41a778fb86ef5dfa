"""Serves a worker's initial values as the parts of a checkpoint, one piece in memory at a time."""

import math
from collections.abc import Mapping

import numpy as np

from ltps.checkpoint.format import WORKERS_PART, get_part_names
from ltps.checkpoint.parts import encode_workers_part
from ltps.checkpoint.replication import RANGE_SIZE, PartRangeRequest
from ltps.checkpoint.tensor_stream import LazyTensor, PieceReader, open_tensors
from ltps.exchange.assignment import WorkerState
from ltps.tensors.keyed_store import IDS
from ltps.tensors.layout import Ids, Layout, Values
from ltps.tensors.model import ParameterSpec, get_sibling_name
from ltps.tensors.shard_state import get_local_rows, get_parameter_rows
from ltps.tensors.state_file import InitialStateError, take_rows


class InitialValueSource:
    """`read_range` runs on the executor."""

    def __init__(
        self, layout: Layout, values: Mapping[str, np.ndarray], state: WorkerState | None
    ) -> None:
        self._layout = layout
        self._values = values
        self._state = state
        self._open_parts: dict[tuple[str, int], tuple[int, PieceReader]] = {}
        """By the part and the next offset of each download."""

    def read_range(self, request: PartRangeRequest, worker_index: int) -> tuple[int, bytes]:
        part, offset = request.part, request.offset
        if (part, offset) in self._open_parts:
            size, reader = self._open_parts.pop((part, offset))
        else:
            size, reader = self._open_part(part, worker_index)
            for start in range(0, offset, RANGE_SIZE):
                reader.read_bytes(min(RANGE_SIZE, offset - start))
        if offset + RANGE_SIZE < size:
            self._open_parts[part, offset + RANGE_SIZE] = size, reader
        return size, reader.read_bytes(min(RANGE_SIZE, size - offset))

    def _open_part(self, part: str, worker_index: int) -> tuple[int, PieceReader]:
        if part != WORKERS_PART:
            return self.open_rows(get_part_names(self._layout.shard_count).index(part))
        data = encode_workers_part({worker_index: self._state} if self._state else {})
        return len(data), PieceReader([data])

    def open_rows(self, shard: int) -> tuple[int, PieceReader]:
        """Return the size and a reader of the `initial_rows` of `create_initial_state`."""
        tensors, names = {}, set(self._values)
        for parameter in self._layout.model.parameters:
            if parameter.name not in names:
                continue
            if parameter.dynamic:
                ids_name = get_sibling_name(parameter.name, IDS)
                segment = self._layout.table_segments[parameter.name]
                shards = self._layout.locate_rows(segment, self._values[ids_name])
                rows = np.flatnonzero(shards == shard)
                for name in (ids_name, parameter.name):
                    tensors[name] = LazyTensor.from_array(self._values[name])._replace(rows=rows)
            else:
                tensors[parameter.name] = self._select_rows(parameter, shard)
        return open_tensors(tensors, {})

    def _select_rows(self, parameter: ParameterSpec, shard: int) -> LazyTensor:
        layout, shape = self._layout, self._values[parameter.name].shape
        if math.prod(shape) != math.prod(parameter.shape):
            raise InitialStateError(
                f"the initial values of {parameter.name!r} have shape {shape}, "
                f"expected {parameter.shape}"
            )
        segment, local_rows = get_local_rows(layout, shard, parameter)
        first_row = get_parameter_rows(layout, parameter)[1].start
        width = layout.segments[segment].row_width
        shard_rows = layout.get_default_rows(segment, shard)

        def read_rows(rows: Ids) -> Values:
            values = self._values[parameter.name].reshape(-1)  # A spool maps it for this call.
            return take_rows(values, shard_rows.list_ids(rows) - first_row, width)

        return LazyTensor(np.empty((0, width), np.float32), local_rows, read_rows)
