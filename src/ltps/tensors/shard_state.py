"""The parameters and optimizer state of one shard, and copy-on-write snapshots of them."""

import weakref
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ltps.tensors import optimizers
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Layout, Values
from ltps.tensors.model import Hyperparameters, OptimizerKind, ParameterSpec
from ltps.tensors.optimizer_kernels import mark_large_rows
from ltps.tensors.row_kernels import compute_local_rows

_MIN_VELOCITY = 1e-20
"""A table row whose momentum has decayed below this is no longer updated on every step."""


class ShardState:
    """All lists are indexed by segment. A new state is zero."""

    def __init__(self, layout: Layout, shard: int) -> None:
        self.layout = layout
        self.shard = shard
        self.parameters: list[Values] = [
            np.zeros((segment.local_row_count, segment.row_width), np.float32)
            for segment in layout.segments
        ]
        self.slots: list[list[Values]] = [[] for _ in layout.segments]
        """Per-row optimizer state, such as momentum; see `optimizers.get_slot_count`."""
        self.update_counts: list[Ids] = [np.zeros(1, np.int64) for _ in layout.segments]
        """PyTorch's `state["step"]`: one per dense row, and one for a whole table."""
        self.update_counts[DENSE_SEGMENT] = np.zeros(len(self.parameters[DENSE_SEGMENT]), np.int64)
        self._snapshots: list[weakref.ref[ShardSnapshot]] = []
        self._moving_rows: dict[int, Ids] = {}
        """By segment of a table with SGD momentum: the rows whose momentum is not negligible."""
        self._norm_limits = {
            layout.table_segments[parameter.name]: parameter.norm_limit
            for parameter in layout.model.parameters
            if parameter.norm_limit
        }
        self.group_rows: list[list[tuple[int, range]]] = [[] for _ in layout.segments]
        """The trained local rows, as (parameter group index, consecutive rows)."""
        for parameter in layout.model.parameters:
            if parameter.group_index is not None:
                self._add_to_group(parameter, parameter.group_index)

    def read_rows(self, segment: int, ids: Ids) -> Values:
        """Return a copy of the rows with global `ids`. Raises IndexError if one is out of range."""
        return self.parameters[segment].take(self._locate_rows(segment, ids), axis=0, mode="clip")

    def apply_rows(
        self, segment: int, ids: Ids, gradient: Values, hyperparameters: Hyperparameters, step: int
    ) -> None:
        """Run optimizer step `step` on the rows with global `ids` (unique, in any order).

        Call it at most once per segment and step. Frozen rows are ignored.
        """
        local_rows = self._locate_rows(segment, ids)
        if len(self.group_rows[segment]) and (local_rows[1:] < local_rows[:-1]).any():
            order = local_rows.argsort()
            local_rows, gradient = local_rows[order], gradient[order]
        self.apply_gradient(segment, local_rows, gradient, hyperparameters)

    def _locate_rows(self, segment: int, ids: Ids) -> Ids:
        shard_count = self.layout.shard_count
        padded_row_count = self.layout.segments[segment].local_row_count * shard_count
        return compute_local_rows(ids, padded_row_count, shard_count)

    def apply_gradient(
        self, segment: int, local_rows: Ids, gradient: Values, hyperparameters: Hyperparameters
    ) -> None:
        """Run one optimizer step on `local_rows` (sorted, unique). Frozen rows are ignored."""
        parameters = self.parameters[segment]
        if gradient.shape != (len(local_rows), parameters.shape[1]):
            raise ValueError(
                f"gradient has shape {gradient.shape}, "
                f"expected {(len(local_rows), parameters.shape[1])}"
            )
        if len(local_rows) and not 0 <= local_rows.min() <= local_rows.max() < len(parameters):
            raise IndexError(f"local_rows of segment {segment} must be below {len(parameters)}")
        local_rows = np.ascontiguousarray(local_rows, np.int64)
        gradient = np.ascontiguousarray(gradient, np.float32)
        looked_up_rows = local_rows
        if segment != DENSE_SEGMENT and any(
            hyperparameters[index].get("momentum") for index, _ in self.group_rows[segment]
        ):
            local_rows, gradient = self._add_moving_rows(segment, local_rows, gradient)
        for reference in self._snapshots:
            if snapshot := reference():
                snapshot.preserve_rows(segment, local_rows)
        if segment in self._norm_limits:
            optimizers.renormalize_rows(parameters, looked_up_rows, *self._norm_limits[segment])
        for group_index, rows in self.group_rows[segment]:
            kind = self.layout.model.groups[group_index].optimizer
            options = hyperparameters[group_index]
            self._allocate_group_slots(segment, kind, options)
            start, stop = local_rows.searchsorted((rows.start, rows.stop))
            optimizers.apply_update(
                kind,
                options,
                self.parameters[segment],
                self.slots[segment],
                self.update_counts[segment],
                local_rows[start:stop],
                gradient[start:stop],
                is_table=segment != DENSE_SEGMENT,
            )

    def take_snapshot(self) -> "ShardSnapshot":
        """Return a view of the current state that later gradients do not change."""
        snapshot = ShardSnapshot(self)
        live_references = [reference for reference in self._snapshots if reference()]
        self._snapshots = [*live_references, weakref.ref(snapshot)]
        return snapshot

    def allocate_slots(self, segment: int, slot_count: int) -> None:
        slots = self.slots[segment]
        while len(slots) < slot_count:
            row_count, width = self.parameters[segment].shape
            groups = self.layout.model.groups
            if any(groups[i].optimizer == "rowwise_adagrad" for i, _ in self.group_rows[segment]):
                width = 1
            # Unlike np.zeros, np.full takes the page faults now instead of during steps.
            slots.append(np.full((row_count, width), 0, np.float32))

    def _add_moving_rows(self, segment: int, rows: Ids, gradient: Values) -> tuple[Ids, Values]:
        """As in PyTorch, momentum also moves the rows that earlier gradients contained."""
        self.allocate_slots(segment, 1)
        velocity = self.slots[segment][0]
        if (candidates := self._moving_rows.get(segment)) is None:
            candidates = np.arange(len(velocity))
        is_moving = np.zeros(len(velocity), np.bool_)
        mark_large_rows(velocity, candidates, _MIN_VELOCITY, is_moving)
        is_moving[rows] = True
        moving_rows = self._moving_rows[segment] = np.flatnonzero(is_moving)
        padded_gradient = np.zeros((len(moving_rows), gradient.shape[1]), np.float32)
        padded_gradient[moving_rows.searchsorted(rows)] = gradient
        return moving_rows, padded_gradient

    def _allocate_group_slots(
        self, segment: int, kind: OptimizerKind, options: dict[str, Any]
    ) -> None:
        self.allocate_slots(segment, optimizers.get_slot_count(kind, options))

    def _add_to_group(self, parameter: ParameterSpec, group_index: int) -> None:
        segment, rows = get_local_rows(self.layout, self.shard, parameter)
        group_rows = self.group_rows[segment]
        if group_rows and group_rows[-1][0] == group_index and group_rows[-1][1].stop == rows.start:
            group_rows[-1] = (group_index, range(group_rows[-1][1].start, rows.stop))
        else:
            group_rows.append((group_index, rows))
        group = self.layout.model.groups[group_index]
        self._allocate_group_slots(segment, group.optimizer, group.options)
        if initial_value := group.options.get("initial_accumulator_value"):
            self.slots[segment][0][rows.start : rows.stop] = initial_value


class ShardSnapshot:
    """A copy-on-write view: the state saves a row here before it first modifies that row.

    Taking a snapshot therefore does not stall the step loop, and it holds at most one copy of the
    rows that changed during its lifetime. `read_rows` may run concurrently with `apply_gradient`.
    """

    def __init__(self, state: ShardState) -> None:
        self.layout = state.layout
        self.shard = state.shard
        self.group_rows = state.group_rows
        self.update_counts = [counts.copy() for counts in state.update_counts]
        self._arrays = [
            [parameters, *slots]
            for parameters, slots in zip(state.parameters, state.slots, strict=True)
        ]
        self._is_preserved = [np.zeros(len(rows), np.bool_) for rows in state.parameters]
        self._preserved: list[list[tuple[Ids, list[Values]]]] = [[] for _ in state.parameters]

    def get_shapes(self, segment: int) -> list[tuple[int, ...]]:
        """Return the shapes of the segment's arrays: the parameters, then each slot."""
        return [array.shape for array in self._arrays[segment]]

    def preserve_rows(self, segment: int, local_rows: Ids) -> None:
        is_preserved: NDArray[np.bool_] = self._is_preserved[segment]
        rows = local_rows[~is_preserved[local_rows]]
        if len(rows):
            is_preserved[rows] = True
            copies = [array.take(rows, axis=0) for array in self._arrays[segment]]
            self._preserved[segment].append((rows, copies))

    def read_rows(self, segment: int, array_index: int, start: int, stop: int) -> Values:
        # The live rows are copied first: any row that changed during the copy is then preserved.
        values = self._arrays[segment][array_index][start:stop].copy()
        for rows, copies in list(self._preserved[segment]):
            first, last = rows.searchsorted((start, stop))
            if first < last:
                values[rows[first:last] - start] = copies[array_index][first:last]
        return values


def get_parameter_rows(layout: Layout, parameter: ParameterSpec) -> tuple[int, range]:
    """Return the segment of `parameter` and its global rows."""
    if parameter.is_table:
        return layout.table_segments[parameter.name], range(parameter.shape[0])
    return DENSE_SEGMENT, layout.dense_rows[parameter.name]


def get_local_rows(layout: Layout, shard: int, parameter: ParameterSpec) -> tuple[int, range]:
    """Return the segment of `parameter` and its local rows on `shard`."""
    segment, rows = get_parameter_rows(layout, parameter)
    bounds = np.array([rows.start, rows.stop])
    local_bounds = bounds // layout.shard_count
    local_bounds += layout.get_global_rows(shard, local_bounds) < bounds
    return segment, range(*local_bounds.tolist())
