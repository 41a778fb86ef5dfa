"""Turns the sum of a closed step into the rows of a shard's averaged gradient, and applies it."""

from dataclasses import dataclass, field

import numpy as np

from ltps.exchange.context import DataContext
from ltps.exchange.pull.row_plan import Mask
from ltps.exchange.push.closed_step import ClosedStep
from ltps.exchange.push.discards import log_discarded_blocks
from ltps.exchange.push.late_estimate import add_estimate
from ltps.exchange.sparse_rows import SegmentRows, add_segments
from ltps.exchange.wire.chunks import Stage
from ltps.exchange.wire.messages import EndMarker
from ltps.tensors.codec import find_finite_rows, limits_magnitude
from ltps.tensors.layout import DENSE_SEGMENT
from ltps.tensors.model import Hyperparameters
from ltps.tensors.shard_state import ShardState


@dataclass(slots=True)
class Update:
    """What determines a stage's update, besides its averaged rows."""

    marker: EndMarker
    hyperparameters: Hyperparameters
    estimate_ratio: float = 0.0
    clipping_scale: float = 1.0
    added_rows: SegmentRows = field(default_factory=dict)
    """The previous step's negated estimate, and what the first stage has withheld for this one."""
    withheld_masks: dict[int, Mask] = field(default_factory=dict)
    """Rows in a first message that belong to a later stage. They wait, to get one update."""
    continued_segments: list[int] = field(default_factory=list)
    """The tables whose optimizer step an earlier stage has begun."""


def average_rows(
    context: DataContext, shard: int, closed: ClosedStep, logs_discards: bool = True
) -> SegmentRows:
    """A segment that any worker trained has an entry, even if it has no row on this shard."""
    table, marker, rows = closed.gradient.blocks, closed.marker, {}
    positions_by_segment = dict.fromkeys(marker.segments, np.empty(0, np.int64))
    positions_by_segment.update(context.stripes.group_blocks(table.groups))
    for segment, positions in positions_by_segment.items():
        ids, values = context.stripes.join_blocks(segment, table, positions)
        values /= np.float32(context.config.cluster.worker_count)
        if not (is_finite := find_finite_rows(values, limits_magnitude(marker.norm_limit))).all():
            keys = context.stripes.list_keys(segment, ids[~is_finite])
            if logs_discards:
                log_discarded_blocks(context, shard, marker.step, keys, "non_finite", False)
            ids, values = ids[is_finite], values[is_finite]
        rows[segment] = ids, values
    return rows


def updates_dense_rows(marker: EndMarker) -> bool:
    return marker.stage != Stage.PRIVATE and Stage.DENSE not in marker.later_stages


def complete_rows(rows: SegmentRows, update: Update) -> SegmentRows:
    """Add what earlier stages have left, and the estimate. Return the next step's correction."""
    add_segments(rows, update.added_rows)
    if update.estimate_ratio and updates_dense_rows(update.marker) and DENSE_SEGMENT in rows:
        return {DENSE_SEGMENT: add_estimate(rows[DENSE_SEGMENT], update.estimate_ratio)}
    return {}


def apply_update(state: ShardState, rows: SegmentRows, update: Update) -> SegmentRows:
    """Apply the completed `rows`, which then holds what was applied. Return the withheld rows."""
    marker, withheld = update.marker, {}
    for _, gradient in rows.values() if update.clipping_scale < 1 else ():
        gradient *= np.float32(update.clipping_scale)
    for segment, mask in update.withheld_masks.items():
        if mask.any():
            ids, gradient = rows[segment]
            withheld[segment], rows[segment] = (
                (ids[mask], gradient[mask]),
                (ids[~mask], gradient[~mask]),
            )
    for segment, (ids, gradient) in rows.items():
        is_continuation = segment in update.continued_segments
        state.apply_rows(
            segment, ids, gradient, update.hyperparameters, marker.step, is_continuation
        )
    if marker.stage == Stage.FIRST:  # A table whose rows expire has no private stage.
        state.end_step(marker.step)
    return withheld
