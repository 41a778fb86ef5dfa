"""Turns the sum of a closed step into the rows of a shard's averaged gradient, and applies it."""

import numpy as np

from ltps.exchange.closed_step import ClosedStep
from ltps.exchange.context import DataContext
from ltps.exchange.discards import log_discarded_blocks
from ltps.exchange.messages import EndMarker
from ltps.tensors.codec import find_finite_rows
from ltps.tensors.layout import Ids, Values
from ltps.tensors.model import Hyperparameters
from ltps.tensors.shard_state import ShardState

SegmentRows = dict[int, tuple[Ids, Values]]


def average_rows(
    context: DataContext, shard: int, closed: ClosedStep, logs_discards: bool = True
) -> SegmentRows:
    """A segment that any worker trained has an entry, even if it has no row on this shard."""
    table, marker, rows = closed.gradient.critical, closed.marker, {}
    positions_by_segment = dict.fromkeys(marker.segments, np.empty(0, np.int64))
    positions_by_segment.update(context.stripes.group_blocks(table.groups))
    for segment, positions in positions_by_segment.items():
        ids, values = context.stripes.join_blocks(segment, table, positions)
        values /= np.float32(context.config.cluster.worker_count)
        if not (is_finite := find_finite_rows(values)).all():
            keys = context.stripes.list_keys(segment, ids[~is_finite])
            if logs_discards:
                log_discarded_blocks(context, shard, marker.step, keys, "non_finite", False)
            ids, values = ids[is_finite], values[is_finite]
        rows[segment] = ids, values
    return rows


def apply_segments(
    state: ShardState,
    marker: EndMarker,
    rows: SegmentRows,
    hyperparameters: Hyperparameters,
    clipping_scale: float,
) -> None:
    for segment, (ids, gradient) in rows.items():
        if clipping_scale < 1:
            gradient *= np.float32(clipping_scale)
        state.apply_rows(segment, ids, gradient, hyperparameters, marker.step, marker.is_cold)
    if not marker.has_cold_message:
        state.end_step(marker.step)
