"""Stands in for the gradients of late workers, until the next step.

A late gradient acts like one of stale parameters, which makes momentum oscillate. So a shard adds
an estimate of it, from the other workers, and subtracts that in the next step: every batch still
ends with the weight `1 / worker_count`.

Of the tables, only those with SGD momentum get an estimate, when a deadline ends the wait for a
worker. It does more harm than the delay with SGD or Adagrad, and cannot repair a late gradient with
SparseAdam (journal/late-estimate.md).
"""

import numpy as np

from ltps.exchange.sparse_rows import SegmentRows, SparseRows
from ltps.exchange.wire.messages import EndMarker
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import DENSE_WIDTH
from ltps.tensors.shard_state import ShardState

NO_ROWS: SparseRows = np.empty(0, np.int64), np.empty((0, DENSE_WIDTH), np.float32)
MAX_ESTIMATED_FRACTION = 0.125
"""Of the workers. Each estimate includes the previous one's error, times its ratio."""


def compute_estimate_ratio(marker: EndMarker) -> float:
    """Return the late workers per contributor of a closed step."""
    late_count = marker.omitted_count - marker.silent_count
    late_count = min(late_count, int(MAX_ESTIMATED_FRACTION * marker.worker_count))
    contributor_count = marker.worker_count - marker.omitted_count
    is_estimated = 0 < late_count < contributor_count and not marker.is_flush
    return late_count / contributor_count if is_estimated else 0.0


def add_estimate(state: ShardState, rows: SegmentRows, ratio: float) -> SegmentRows:
    """Add an estimate to the values of `rows`, in place. Return the next step's correction."""
    correction = {}
    for segment, (ids, values) in rows.items():
        # A dynamic table would count the correction of an id without a row toward its admission.
        table = state.dynamic_tables.get(segment)
        selection = table.rows.find_rows(ids) != ABSENT if table else slice(None)
        if len(estimate := np.float32(ratio) * values[selection]):
            values[selection] += estimate
            correction[segment] = ids[selection].copy(), -estimate
    return correction
