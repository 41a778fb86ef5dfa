"""Applies one closed step to a shard's state.

The rows that workers wait for come first. The others are applied later, but before anything reads
them, so the order changes no value.
"""

import numpy as np

from ltps.exchange.closed_step import ClosedStep
from ltps.exchange.context import DataContext
from ltps.exchange.discards import log_discarded_blocks
from ltps.exchange.row_requests import RowRequest
from ltps.tensors.codec import find_finite_rows
from ltps.tensors.layout import Ids, Values
from ltps.tensors.model import Hyperparameters
from ltps.tensors.shard_state import ShardState


class ShardUpdate:
    def __init__(
        self,
        context: DataContext,
        state: ShardState,
        closed: ClosedStep,
        hyperparameters: Hyperparameters,
        waiting_requests: list[RowRequest] | None,
    ) -> None:
        """Without `waiting_requests`, every row is critical."""
        self._context = context
        self._state = state
        self._hyperparameters = hyperparameters
        self.marker = closed.marker
        self._table = table = closed.gradient.critical
        # The last entry takes the positions of absent keys.
        is_critical = np.ones(table.count + 1, np.bool_)
        if waiting_requests is not None:
            is_splittable = [
                segment.blocks_per_row == 1 and state.can_split_step(index, hyperparameters)
                for index, segment in enumerate(context.layout.segments)
            ]
            is_critical[:-1] = ~np.take(is_splittable, context.stripes.segments).take(table.groups)
            for positions in closed.gradient.critical_positions:
                is_critical[positions] = True
            for request in () if is_critical.all() else waiting_requests:
                is_critical[table.find_positions(request.ids, request.stripes)] = True
        self._remaining_positions = (~is_critical[:-1]).nonzero()[0]
        self._started_segments: set[int] = set()
        self.critical_rows = self._average_rows(is_critical[:-1].nonzero()[0], self.marker.segments)

    @property
    def is_complete(self) -> bool:
        return not len(self._remaining_positions)

    def _average_rows(self, positions: Ids, segments: list[int]) -> dict[int, tuple[Ids, Values]]:
        """Return the ids and the averaged gradient by segment, and for `segments` even if empty."""
        context, table, rows = self._context, self._table, {}
        indices_by_segment = dict.fromkeys(segments, positions[:0])
        indices_by_segment.update(context.stripes.group_blocks(table.groups[positions]))
        for segment, indices in indices_by_segment.items():
            ids, values = context.stripes.join_blocks(segment, table, positions.take(indices))
            values /= np.float32(context.config.cluster.worker_count)
            if not (is_finite := find_finite_rows(values)).all():
                keys, step = context.stripes.list_keys(segment, ids[~is_finite]), self.marker.step
                log_discarded_blocks(context, self._state.shard, step, keys, "non_finite", False)
                ids, values = ids[is_finite], values[is_finite]
            rows[segment] = ids, values
        return rows

    def apply_rows(self, rows: dict[int, tuple[Ids, Values]], scale: float = 1.0) -> None:
        for segment, (ids, gradient) in rows.items():
            if scale < 1:
                gradient *= np.float32(scale)
            is_continuation = segment in self._started_segments
            self._started_segments.add(segment)
            self._state.apply_rows(
                segment, ids, gradient, self._hyperparameters, self.marker.step, is_continuation
            )

    def apply_remaining_rows(self, max_count: int | None) -> None:
        positions = self._remaining_positions[:max_count]
        self._remaining_positions = self._remaining_positions[len(positions) :]
        self.apply_rows(self._average_rows(positions, []))
