"""Checks each change of a counter cell against what the workers pushed in one generation."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from ltps.config.schema import SyncSection
from ltps.link.interfaces import PeerId
from ltps.logs.exchange_events import AggregatorLost, GradientDiscarded, StepClosed
from ltps.simulation.batch_oracle import Batch, BatchOracle
from ltps.simulation.workload import (
    CELL_REUSE_PERIOD,
    ROW_COUNTER_SEGMENT,
    ROW_COUNTERS,
    Cell,
    CountingWorkload,
)
from ltps.tensors.layout import DENSE_SEGMENT, DENSE_WIDTH, Ids
from ltps.tensors.shard_state import ShardState

INCREMENT_TOLERANCE = 0.05


@dataclass(slots=True)
class _Increment:
    batch: Batch
    is_explained: bool
    """Whether the logs allow it to remain unapplied."""


class CounterOracle:
    def __init__(
        self,
        workload: CountingWorkload,
        sync: SyncSection,
        batches: BatchOracle,
        counts: Counter[str],
        report_violation: Callable[[str], None],
    ) -> None:
        self._layout = workload.layout
        self._first_dense_row = workload.options.weight_row_count
        self._bound = sync.staleness_bound
        self._batches = batches
        self.lost_aggregators: list[AggregatorLost] = []
        self._counts = counts
        self._report_violation = report_violation
        self._column_counts = {
            DENSE_SEGMENT: DENSE_WIDTH,
            ROW_COUNTER_SEGMENT: CELL_REUSE_PERIOD if workload.options.region_step_count else 1,
        }
        self._values = {
            segment: np.zeros((self._layout.segments[segment].row_count, count), np.float32)
            for segment, count in self._column_counts.items()
        }
        self._versions = np.full(len(self._values[ROW_COUNTER_SEGMENT]), -1)
        """Of each row of counters, on whichever shard."""
        self._estimates: dict[int, np.ndarray] = {}
        """By shard: what its last step added for late workers, in increments."""
        self._pending: dict[tuple[int, int], dict[Cell, _Increment]] = {}
        """Increments that are neither applied nor finally discarded, by default shard and step."""
        self._applied_batches: set[Batch] = set()
        self._omitted_counts: Counter[tuple[int, int]] = Counter()
        """The discarded rows that their events only count, by shard and step."""

    def record_push(self, batch: Batch, cells: list[Cell]) -> None:
        segments, rows, _ = np.array(cells, np.int64).reshape(-1, 3).T
        shards = self._layout.locate_rows(segments, rows)
        for shard, cell in zip(shards.tolist(), cells, strict=True):
            is_explained = cell[0] == DENSE_SEGMENT  # Discard events list no dense rows.
            self._pending.setdefault((shard, batch.step), {})[cell] = _Increment(
                batch, is_explained
            )
        self._counts["pushed_cells"] += len(cells)

    def record_discard(self, discard: GradientDiscarded) -> None:
        """A discard without a shard is of a message to a relay, which has rows of any shard."""
        rows = np.array(discard.rows.get(ROW_COUNTERS, ()), np.int64)
        if discard.shard is not None:
            self._record_shard_discard(discard, discard.shard, rows.tolist())
        elif discard.reason != "non_finite":
            shards = self._layout.locate_rows(ROW_COUNTER_SEGMENT, rows)
            for shard in range(self._layout.shard_count):
                self._record_shard_discard(discard, shard, rows[shards == shard].tolist())

    def _record_shard_discard(
        self, discard: GradientDiscarded, shard: int, rows: list[int]
    ) -> None:
        increments = self._pending.get((shard, discard.origin_step), {})
        self._omitted_counts[shard, discard.origin_step] += discard.omitted_row_counts.get(
            ROW_COUNTERS, 0
        )
        for row in rows:
            cell = (ROW_COUNTER_SEGMENT, row, 0)
            if discard.reason == "expired":
                self._counts["discarded_cells"] += 1
                if not increments.pop(cell, None):
                    self._report_violation(f"{discard} lists row {row}, which is not pending")
            elif cell in increments:
                increments[cell].is_explained = True
        if not increments:
            self._pending.pop((shard, discard.origin_step), None)

    def observe_state(self, state: ShardState, version: int, closed: StepClosed | None) -> None:
        """Check what the step `closed` changed. With None, `state` is the generation's first."""
        for segment, column_count in self._column_counts.items():
            ids = state.list_ids(segment)
            values = state.read_rows(segment, ids)[:, :column_count]
            previous, self._values[segment][ids] = self._values[segment][ids], values
            if segment == ROW_COUNTER_SEGMENT:
                self._check_owner(state.shard, ids, version, closed is None)
            if closed is None:
                continue
            amounts = (values - previous) * closed.divisor
            if segment == DENSE_SEGMENT:  # An estimate that is not subtracted remains in `amounts`.
                corrected = amounts / (1 + closed.estimate_ratio)
                amounts = corrected + self._estimates.get(state.shard, 0)
                self._estimates[state.shard] = corrected * closed.estimate_ratio
                self._counts["estimates"] += bool(closed.estimate_ratio)
            local_rows, columns = np.nonzero(~(np.abs(amounts) < INCREMENT_TOLERANCE))
            rows = ids[local_rows]
            first_row = self._first_dense_row if segment == DENSE_SEGMENT else 0
            cells = np.column_stack([local_rows, rows, columns])[rows >= first_row]
            for local_row, row, column in cells.tolist():
                self._check_increment(
                    closed, (segment, row, column), float(amounts[local_row, column])
                )
        if closed:
            self._prune_increments(state.shard, closed.step - self._bound)

    def _check_owner(self, shard: int, ids: Ids, version: int, is_first: bool) -> None:
        """Each version of a row is on exactly one shard."""
        if len(rows := ids[self._versions[ids] != (-1 if is_first else version - 1)]):
            self._report_violation(
                f"shard {shard} has version {version} of the counters {rows.tolist()} after "
                f"the versions {self._versions[rows].tolist()}"
            )
        self._versions[ids] = version

    def _check_increment(self, closed: StepClosed, cell: Cell, amount: float) -> None:
        self._counts["counted_cells"] += 1
        shard = int(self._layout.locate_rows(cell[0], np.array([cell[1]]))[0])
        self._counts["moved_cells"] += shard != closed.shard
        for step in range(closed.step, closed.step - self._bound - 1, -1):
            if increment := self._pending.get((shard, step), {}).pop(cell, None):
                self._applied_batches.add(increment.batch)
                self._batches.check_increment(increment.batch, amount / closed.divisor)
                if abs(amount - 1) < INCREMENT_TOLERANCE:
                    return
                problem = "expected 1"
                break
        else:
            problem = "no worker has an unapplied increment for it within staleness_bound"
        self._report_violation(
            f"shard {closed.shard} added {amount:.3g} to cell {cell} in step {closed.step} of "
            f"generation {closed.generation}: {problem}"
        )

    def _prune_increments(self, shard: int, expired_step: int) -> None:
        increments = self._pending.pop((shard, expired_step), {})
        row_increments = {
            cell: item for cell, item in increments.items() if cell[0] != DENSE_SEGMENT
        }
        if row_increments:
            self._pending[shard, expired_step] = row_increments

    def check_unapplied_increments(self, finished_workers: set[PeerId]) -> None:
        """Check that discard events explain all that is left. A killed worker can log none."""
        for (shard, step), increments in self._pending.items():
            lost_sites = {
                lost.source_site
                for lost in self.lost_aggregators
                if lost.shard == shard and abs(lost.step - step) <= self._bound + 1
            }
            unexplained = [
                (cell, worker.name)
                for cell, item in increments.items()
                if (worker := item.batch.worker).peer_id in finished_workers
                and not (item.is_explained or worker.site in lost_sites)
            ]
            for cell, name in unexplained[self._omitted_counts[shard, step] :]:
                self._report_violation(
                    f"cell {cell} of {name}, step {step}, was neither applied "
                    f"by shard {shard} nor logged as discarded"
                )

    def check_partial_batches(self, stop_step: float) -> None:
        """Check that each batch below `stop_step` was applied whole or not at all."""
        for (shard, step), increments in self._pending.items():
            unexplained = [
                item.batch
                for item in increments.values()
                if item.batch in self._applied_batches and not item.is_explained
            ]
            if step < stop_step and len(unexplained) > self._omitted_counts[shard, step]:
                self._report_violation(
                    f"the model has a part of the batch of {unexplained[0].worker.name} in step "
                    f"{step}, of which shard {shard} lacks another"
                )
