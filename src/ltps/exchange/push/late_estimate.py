"""Stands in for the dense gradients of late workers, until the next step.

A late gradient acts like one of stale parameters, which makes momentum oscillate. So a shard adds
an estimate of it, from the other workers, and subtracts that in the next step: every batch still
ends with the weight `1 / worker_count`. Table rows have too few writers for an estimate.
"""

import numpy as np

from ltps.exchange.sparse_rows import SegmentRows, SparseRows, add_rows
from ltps.exchange.wire.messages import EndMarker
from ltps.tensors.layout import DENSE_SEGMENT, DENSE_WIDTH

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


def add_estimate(rows: SegmentRows, correction: SparseRows, ratio: float) -> SparseRows:
    """Add `correction` and an estimate to the dense `rows`. Return the next step's correction."""
    if len(correction[0]):
        rows[DENSE_SEGMENT] = add_rows(rows.get(DENSE_SEGMENT, NO_ROWS), correction)
    if not ratio or DENSE_SEGMENT not in rows:
        return NO_ROWS
    ids, values = rows[DENSE_SEGMENT]
    estimate = np.float32(ratio) * values
    values += estimate
    return ids.copy(), -estimate
