"""Checks each change of a counter cell against what the workers pushed in one generation."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable

import numpy as np

from ltps.config.schema import SyncSection
from ltps.exchange.assignment import MAX_REWIND_STEP_COUNT
from ltps.link.interfaces import PeerId
from ltps.logs.exchange_events import StepClosed
from ltps.simulation.batch_oracle import Batch, BatchOracle
from ltps.simulation.workload import (
    CELL_REUSE_PERIOD,
    ROW_COUNTER_SEGMENT,
    Cell,
    CountingWorkload,
)
from ltps.tensors.layout import DENSE_SEGMENT, DENSE_WIDTH, Ids
from ltps.tensors.shard_state import ShardState

INCREMENT_TOLERANCE = 0.05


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
        self._estimates: dict[tuple[int, int], np.ndarray] = {}
        """By shard and version: what its last step added for late workers, in increments."""
        self._late_increments: dict[int, list[tuple[Cell, Batch]]] = defaultdict(list)
        """By the step that applied them."""
        self._stop_step = math.inf
        """A rewind passes the unapplied increments from this step on to the next generation."""
        self._pending: dict[int, dict[Cell, Batch]] = {}
        """The unapplied increments, by step."""
        self._applied_batches: set[Batch] = set()

    def record_push(self, batch: Batch, cells: list[Cell]) -> None:
        self._pending.setdefault(batch.step, {}).update(dict.fromkeys(cells, batch))
        self._counts["pushed_cells"] += len(cells)

    def continue_rewound(self, source: "CounterOracle", version: int) -> None:
        """Expect the increments and corrections that `version` of `source` lacked."""
        steps = range(version - self._bound, version)
        source._stop_step = steps.start
        items = [item for step in steps for item in source._pending.get(step, {}).items()]
        for step in range(version, version + self._bound):
            items += source._late_increments.get(step, ())
        for cell, batch in items:
            if batch.step < version:
                self._pending.setdefault(batch.step, {})[cell] = batch
                self._counts["rewound_late_cells"] += 1
                self._applied_batches |= {batch} & source._applied_batches
        self._estimates = {key: i for key, i in source._estimates.items() if key[1] == version}

    def observe_state(self, state: ShardState, version: int, closed: StepClosed | None) -> None:
        """Check what the step `closed` changed. With None, `state` is the generation's first."""
        self._estimates.pop((state.shard, version - 2 * MAX_REWIND_STEP_COUNT), None)
        self._late_increments.pop(version - 2 * MAX_REWIND_STEP_COUNT, None)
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
                amounts = corrected + self._estimates.get((state.shard, version - 1), 0)
                if closed.estimate_ratio:
                    self._estimates[state.shard, version] = corrected * closed.estimate_ratio
                self._counts["estimates"] += bool(closed.estimate_ratio)
            local_rows, columns = np.nonzero(~(np.abs(amounts) < INCREMENT_TOLERANCE))
            rows = ids[local_rows]
            first_row = self._first_dense_row if segment == DENSE_SEGMENT else 0
            cells = np.column_stack([local_rows, rows, columns])[rows >= first_row]
            for local_row, row, column in cells.tolist():
                self._check_increment(
                    closed, (segment, row, column), float(amounts[local_row, column])
                )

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
            if batch := self._pending.get(step, {}).pop(cell, None):
                if not self._pending[step]:
                    del self._pending[step]
                self._applied_batches.add(batch)
                if step < closed.step:
                    self._late_increments[closed.step].append((cell, batch))
                self._batches.check_increment(batch, amount / closed.divisor)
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

    def check_unapplied_increments(self, finished_workers: set[PeerId], stop_step: float) -> None:
        for step, increments in self._pending.items():
            for cell, batch in increments.items():
                if (
                    step < min(stop_step, self._stop_step)
                    and batch.worker.peer_id in finished_workers
                ):
                    self._report_violation(
                        f"cell {cell} of {batch.worker.name}, step {step}, was never applied"
                    )

    def check_partial_batches(self, stop_step: float) -> None:
        """Check that each batch below `stop_step` was applied whole or not at all."""
        for step, increments in self._pending.items():
            for cell, batch in increments.items():
                if step < min(stop_step, self._stop_step) and batch in self._applied_batches:
                    self._report_violation(
                        f"the model has a part of the batch of {batch.worker.name} in step {step}, "
                        f"but lacks cell {cell}"
                    )
                    break
