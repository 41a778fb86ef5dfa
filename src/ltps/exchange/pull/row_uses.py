"""How many workers read each block of a plan, for `sync.current_row_threshold`.

A request counts as one use of each of its keys. A hop that merges requests reports the others in a
`RowUses`, so the shard's totals do not depend on how the requests were merged.
"""

import numpy as np

from ltps.exchange.pull.row_keys import decode_keys
from ltps.exchange.pull.row_plan import Mask, RowPlan
from ltps.exchange.wire.messages import USE_COUNT_TYPE, RowUses
from ltps.exchange.wire.stripes import Stripes
from ltps.tensors.layout import Ids


class UseCounter:
    def __init__(self, plan: RowPlan, stripes: Stripes) -> None:
        self._plan = plan
        self._stripes = stripes
        self._counts: Ids = np.zeros(0, np.int64)

    def _get_counts(self) -> Ids:
        """Return a view, by position."""
        if len(self._counts) < self._plan.count:
            self._counts = np.pad(self._counts, (0, self._plan.capacity - len(self._counts)))
        return self._counts[: self._plan.count]

    def add_request(self, positions: Ids) -> None:
        self._get_counts()[positions] += 1

    def add_report(self, report: RowUses) -> None:
        positions = self._plan.insert_keys(*decode_keys(report.keys, self._stripes))
        self._get_counts()[positions] += np.frombuffer(report.counts, USE_COUNT_TYPE)

    def take_unreported_uses(self, requested_count: int) -> tuple[Ids, Ids]:
        """Return positions and counts, less a request for the blocks from `requested_count` on."""
        counts = self._get_counts()
        counts[requested_count:] -= 1
        positions = (counts > 0).nonzero()[0]
        taken_counts, counts[positions] = counts[positions], 0
        return positions, taken_counts

    def find_infrequent_blocks(self, threshold: float) -> Mask:
        """Compare with the table's most used row of this shard, which errs toward current rows."""
        counts, segments = self._get_counts(), self._stripes.segments[self._plan.groups]
        max_counts = np.zeros(len(self._stripes.by_segment), np.int64)
        np.maximum.at(max_counts, segments, counts)
        return counts < threshold * max_counts[segments]
