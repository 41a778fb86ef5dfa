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

from ltps.exchange.compact.stripes import Stripes
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Values
from ltps.tensors.shard_state import ShardState

ERROR_FRACTION = 0.25
CONVERGED_ROW_QUANTILE = 0.125
MAX_MEDIAN_RATIO = 2
"""The size counts as at most this multiple of the update at CONVERGED_ROW_QUANTILE."""
SAMPLE_ROW_COUNT = 32
AVERAGING_STEP_COUNT = 8
EXACT = -1
"""The maximum error of a stripe that is always sent as fp32."""


class _Sample(NamedTuple):
    """Random rows of a stage's gradient, with their values before its update."""

    ids: Ids
    values: Values
    row_count: int
    """Of the gradient."""


def _select_quantile(values: Values, quantile: float) -> Values:
    return np.sort(values, axis=0)[int(quantile * (len(values) - 1))]


class RowPrecision:
    def __init__(self, stripes: Stripes, state: ShardState) -> None:
        self._stripes = stripes
        self._state = state
        self._max_errors = np.zeros(len(stripes.widths), np.float32)
        """By stripe."""
        self._update_sizes = [np.zeros(width, np.float32) for width in stripes.row_widths]
        self._generator = np.random.default_rng(state.shard)
        self.samples: dict[int, list[_Sample]] | None = None
        """Of each stage of the last step, by segment. None once they are measured."""

    def sample_rows(
        self, gradient: dict[int, tuple[Ids, Values]], is_first_stage: bool = True
    ) -> None:
        """Call this before each stage's update."""
        if is_first_stage or self.samples is None:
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
            stripes = self._stripes.by_segment[segment]
            if segment not in samples:
                self._max_errors[stripes] = 0
            elif any(sample.row_count for sample in samples[segment]):
                medians = self._measure_medians(segment, samples[segment])
                sizes += (medians - sizes) / AVERAGING_STEP_COUNT
                np.fmin(sizes, 2 * medians, out=sizes)  # Follows a drop of the rate at once.
                smallest_sizes = np.minimum.reduceat(sizes, self._stripes.columns[stripes])
                self._max_errors[stripes] = ERROR_FRACTION * smallest_sizes

    def get_max_errors(self, is_exact: bool = False) -> Values:
        """Return them by stripe."""
        return np.full_like(self._max_errors, EXACT) if is_exact else self._max_errors

    def _measure_medians(self, segment: int, samples: list[_Sample]) -> Values:
        """Return the median update of each column. Each stage counts by its number of rows."""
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
