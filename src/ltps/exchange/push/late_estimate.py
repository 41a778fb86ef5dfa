"""Stands in for the gradients of late workers, until the next step.

A late gradient acts like one of stale parameters. So a shard adds an estimate of its dense part,
from the other workers, and subtracts that in the next step: every batch still ends with the weight
`1 / worker_count`.

Tables get no estimate: it does more harm than the delay (journal/late-estimate.md).
"""

import numpy as np

from ltps.exchange.sparse_rows import SparseRows
from ltps.exchange.wire.messages import EndMarker
from ltps.tensors.layout import DENSE_WIDTH

NO_ROWS: SparseRows = np.empty(0, np.int64), np.empty((0, DENSE_WIDTH), np.float32)
MAX_ESTIMATED_FRACTION = 0.125
"""Of the workers. Each estimate includes the previous one's error, times its ratio."""


def compute_estimate_ratio(marker: EndMarker) -> float:
    """Return the late workers per contributor of a closed step."""
    late_count = min(marker.omitted_count, int(MAX_ESTIMATED_FRACTION * marker.worker_count))
    contributor_count = marker.worker_count - marker.omitted_count
    is_estimated = 0 < late_count < contributor_count and not (marker.is_flush or marker.norm_limit)
    return late_count / contributor_count if is_estimated else 0.0


def add_estimate(rows: SparseRows, ratio: float) -> SparseRows:
    """Add an estimate to the values of `rows`, in place. Return the next step's correction."""
    ids, values = rows
    estimate = np.float32(ratio) * values
    values += estimate
    return ids.copy(), -estimate
