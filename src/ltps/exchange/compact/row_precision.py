"""The rounding error that a table's rows may have on their way to the workers.

It is a fraction of the size of the table's recent updates, so a row that is read is as close to the
shard's as one that is a fraction of a step old. The size is the median over rows, of the column
with the smallest updates: neither a few new rows nor a dominant column can raise it. Nor can a
majority of new rows, since the size is also limited by the rows that change least.

Each block gets the narrowest encoding within that error. A table that the last step did not train
has no update, so its rows are exact.
"""

from typing import NamedTuple

import numpy as np

from ltps.exchange.compact.row_encoding import EncodedRows, encode_rows
from ltps.exchange.plans.plan import Plan
from ltps.tensors.codec import INT8
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Layout, Values
from ltps.tensors.shard_state import ShardState

ERROR_FRACTION = 0.25
CONVERGED_ROW_QUANTILE = 0.125
MAX_MEDIAN_RATIO = 2
"""The size counts as at most this multiple of the update at CONVERGED_ROW_QUANTILE."""
SAMPLE_ROW_COUNT = 32
AVERAGING_STEP_COUNT = 8
EXACT = -1
"""The maximum error of a table that is always sent as fp32."""


class _Sample(NamedTuple):
    """Random rows of a bucket's gradient, with their values before its update."""

    ids: Ids
    values: Values
    row_count: int
    """Of the gradient."""


def _select_quantile(values: Values, quantile: float) -> Values:
    return np.sort(values, axis=0)[int(quantile * (len(values) - 1))]


def encode_table_rows(
    plan: Plan, positions: Ids, packed: Values, max_errors: Values
) -> EncodedRows:
    """`max_errors` is indexed by segment."""
    return encode_rows(plan, positions, packed, np.full(len(max_errors), INT8), max_errors)


class RowPrecision:
    def __init__(self, layout: Layout, state: ShardState) -> None:
        self._state = state
        self._max_errors = np.zeros(len(layout.segments), np.float32)
        """By segment."""
        self._update_sizes = [np.zeros(item.row_width, np.float32) for item in layout.segments]
        self._generator = np.random.default_rng(state.shard)
        self.samples: dict[int, list[_Sample]] | None = None
        """Of each bucket of the last step, by segment. None once they are measured."""

    def sample_rows(
        self, gradient: dict[int, tuple[Ids, Values]], is_first_bucket: bool = True
    ) -> None:
        """Call this before each bucket's update."""
        if is_first_bucket or self.samples is None:
            self.measure_updates()
            self.samples = {}
        for segment, (ids, _) in gradient.items():
            if segment != DENSE_SEGMENT:
                count = min(len(ids), SAMPLE_ROW_COUNT)
                sample_ids = self._generator.choice(ids, count, replace=False)
                sample = _Sample(sample_ids, self._state.read_rows(segment, sample_ids), len(ids))
                self.samples.setdefault(segment, []).append(sample)

    def measure_updates(self) -> None:
        """Call this after a step's last update."""
        samples, self.samples = self.samples, None
        if samples is None:
            return
        for segment, sizes in enumerate(self._update_sizes):
            if segment not in samples:
                self._max_errors[segment] = 0
            elif any(sample.row_count for sample in samples[segment]):
                medians = self._measure_medians(segment, samples[segment])
                sizes += (medians - sizes) / AVERAGING_STEP_COUNT
                np.fmin(sizes, 2 * medians, out=sizes)  # Follows a drop of the rate at once.
                self._max_errors[segment] = ERROR_FRACTION * sizes.min()

    def get_max_errors(self, is_exact: bool = False) -> Values:
        """Return them by segment."""
        return np.full_like(self._max_errors, EXACT) if is_exact else self._max_errors

    def _measure_medians(self, segment: int, samples: list[_Sample]) -> Values:
        """Return the median update of each column. Each bucket counts by its number of rows."""
        fraction = SAMPLE_ROW_COUNT / sum(sample.row_count for sample in samples)
        parts = [(sample, slice(round(fraction * sample.row_count))) for sample in samples]
        ids = np.concatenate([sample.ids[part] for sample, part in parts])
        previous = np.concatenate([sample.values[part] for sample, part in parts])
        updates = np.abs(self._state.read_rows(segment, ids) - previous)
        medians = _select_quantile(updates, 0.5)
        if median_norm := _select_quantile(norms := updates.sum(axis=1), 0.5):
            converged_norm = _select_quantile(norms[norms != 0], CONVERGED_ROW_QUANTILE)
            medians *= min(MAX_MEDIAN_RATIO * converged_norm, median_norm) / median_norm
        return medians
