"""Drives a `WorkerNode` as the Trainer does, and shows the oracle what it pushes and pulls."""

import dataclasses
import functools
from collections import defaultdict
from collections.abc import Callable

import numpy as np

from ltps.exchange.assignment import WorkerState
from ltps.exchange.worker.gradient import Gradient
from ltps.link.interfaces import Peer
from ltps.simulation.batch_oracle import Batch
from ltps.simulation.oracle import Oracle
from ltps.simulation.workload import EMBEDDING_SEGMENT, EMBEDDINGS, ROW_COUNTERS
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Values
from ltps.worker.node import StepStart, WorkerNode


class TrainingScript:
    """`call_later(delay_s, callback)` calls `callback(now)` in the worker's process."""

    def __init__(
        self,
        node: WorkerNode,
        oracle: Oracle,
        call_later: Callable[[float, Callable[[float], None]], None],
    ) -> None:
        self._node = node
        self._oracle = oracle
        self._workload = oracle.workload
        self._call_later = call_later
        self._config = node.context.config
        self._rng = np.random.default_rng(list(node.context.network.peer_id))
        self._next_step = 0
        self._is_sequential = False
        self._prefetched_step = -1
        self._pushed_generation = 0
        self._substituted: dict[int, list[int]] = defaultdict(list)
        """By step: the partitions for which this worker took turns when it chose or began it."""
        node.await_identity(self._start_script)

    def _start_script(self, identity: Peer) -> None:
        if start_s := self._workload.options.start_s:
            self._call_later(start_s, lambda now: self._declare_model(identity))
        else:
            self._declare_model(identity)

    def _declare_model(self, identity: Peer) -> None:
        self._identity = identity
        self._oracle.worker_sites[identity.index] = identity.site
        stop_steps = self._workload.options.stop_steps
        self._stop_step = stop_steps[identity.index] if stop_steps else 2**31
        self._node.declare_model(
            self._workload.model,
            self._workload.initial_values,
            self._workload.data_scope,
            self._capture_state(),
        )
        self._begin_step()

    def _capture_state(self) -> WorkerState:
        return Oracle.create_worker_state(self._identity.index, self._next_step)

    def _begin_step(self) -> None:
        # As in the Trainer, each worker awaits the later dense tiles in its own share of the steps.
        allows_pending_dense = (self._next_step + self._identity.index) % 3 > 0
        self._node.begin_step(self._handle_start, allows_pending_dense)

    def _handle_start(self, start: StepStart | None) -> None:
        step, assignment = self._workload.options.sequential_step, self._node.control.assignment
        self._start_generation = assignment.generation if assignment else 0
        if start and start.preview:
            stop_step = start.step + self._config.sync.prefetch_depth + 1
            for ahead in range(start.step, stop_step) if start.preview == "prefetch" else ():
                self._prefetch_rows(ahead)
            self._begin_step()
            return
        is_plain = start and not start.is_restore and start.step < self._stop_step
        if is_plain and (step is None or self._is_sequential):
            self._require_sequential_steps(start)
        else:
            self._await_dense_rows(lambda: self._require_sequential_steps(start))

    def _await_dense_rows(self, on_ready: Callable[[], None]) -> None:
        if self._node.has_dense_rows(rows := range(len(self._node.dense))):
            on_ready()
        else:
            self._oracle.counts["dense_waits"] += 1
            self._node.await_dense_rows(rows, lambda _: on_ready())

    def _check_dense_rows(self, start: StepStart) -> None:
        """Check those that the node has declared current."""
        node, ids = self._node, range(self._workload.options.weight_row_count)
        rows = np.array([row for row in ids if node.has_dense_rows(range(row, row + 1))], np.int64)
        self._check_pull(start, DENSE_SEGMENT, rows, start.dense[rows])

    def _check_pull(self, start: StepStart, segment: int, rows: Ids, values: Values) -> None:
        """A rewind within the step may have followed some of its reads."""
        generations = range(self._start_generation, self._get_generation(start) + 1)
        self._oracle.check_pull(self._identity, generations, start.step, segment, rows, values)

    def _get_generation(self, start: StepStart) -> int:
        """Return the one that gets the step's gradient."""
        assignment = self._node.control.assignment
        is_current = assignment and not self._is_interrupted(start)
        return assignment.generation if assignment and is_current else self._start_generation

    def _require_sequential_steps(self, start: StepStart | None) -> None:
        """The script changes its state at the end of the iteration of `sequential_step`."""
        step = self._workload.options.sequential_step
        if step is None or (start and start.step <= step):
            self._pull_rows(start)
            return

        def continue_step(is_confirmed: bool) -> None:
            self._is_sequential = True
            if not is_confirmed:
                self._begin_step()
                return
            if start and start.step < self._stop_step:
                self._oracle.check_sequential_step(self._identity, start, self._next_step)
            self._pull_rows(start)

        if self._is_sequential:
            continue_step(True)
        else:
            self._node.require_sequential_steps(step, continue_step)

    def _pull_rows(self, start: StepStart | None) -> None:
        node, workload = self._node, self._workload
        if start is not None:
            self._next_step = min(start.step, self._stop_step)
        if start is None or start.step >= self._stop_step:
            on_finished = self._pull_final_rows if workload.options.reads_final_rows else None
            node.finish(self._capture_state(), self._begin_step, on_finished)
            return
        if start.is_restore:
            self._prefetched_step = -1
            self._substituted.clear()
            self._oracle.check_restored_states(self._identity, start)
        self._has_pending_dense = not node.has_dense_rows(range(len(start.dense)))
        if not self._is_interrupted(start):
            self._check_dense_rows(start)
        if start.needs_state:
            node.submit_state(self._capture_state())
        if self._is_sequential:
            node.submit_record(self._capture_state())
        if start.is_handover:
            state = self._capture_state() if node.control.is_sequential else None
            node.hand_over(state, lambda _: self._load_batch(start))
        else:
            self._load_batch(start)

    def _load_batch(self, start: StepStart) -> None:
        node, workload = self._node, self._workload
        self._partition = self._choose_partition(start.step)
        partitions = [self._identity.index, *self._substituted.pop(start.step)]
        self._oracle.record_read(self._get_generation(start), start.step, partitions)
        ids = workload.select_lookup_ids(self._partition, start.step)
        node.pull_rows(EMBEDDINGS, ids, functools.partial(self._compute_step, start, ids))
        stop_step = min(self._config.job.step_count or self._stop_step, self._stop_step)
        stop_step = min(stop_step, start.step + 1 + self._config.sync.prefetch_depth)
        for step in range(max(start.step, self._prefetched_step) + 1, stop_step):
            self._prefetch_rows(step)

    def _prefetch_rows(self, step: int) -> None:
        """Now and then one row is left to be pulled on demand.

        The counters that are read get private marks, and the others travel as critical rows.
        """
        node, workload, self._prefetched_step = self._node, self._workload, step
        ids = workload.select_lookup_ids(self._choose_partition(step), step)
        node.prefetch_rows(step, {EMBEDDINGS: ids[step % 4 == 0 :]})
        cells = workload.list_cells(self._identity.index, step)[1::2]
        node.prefetch_rows(step, {ROW_COUNTERS: np.array([row for _, row, _ in cells], np.int64)})

    def _choose_partition(self, step: int) -> int:
        substitutions = self._node.control.reader_orders.substitutions
        self._substituted[step] += [key for key, first in substitutions.items() if first <= step]
        partition = self._node.get_partition(step)
        for earlier_step in range(self._next_step, step):  # A later turn makes it their reader too.
            self._substituted[earlier_step].append(partition)
        return partition

    def _compute_step(self, start: StepStart, ids: Ids, values: Values) -> None:
        if values.any() or not self._is_interrupted(start):
            self._check_pull(start, EMBEDDING_SEGMENT, ids, values)
        options = self._workload.options
        max_factor = 10 if self._rng.random() < options.straggler_probability else 1.1
        lag_factor = options.lag_factors.get(self._identity.index, 1)
        duration_s = options.compute_s * lag_factor * self._rng.uniform(0.9, max_factor)
        if options.get_script_time:
            context = self._node.context
            duration_s = options.get_script_time(context.host_id, context.local_index, start.step)
        self._script_s, self._weight_s = duration_s, 0.0
        # As in `Trainer.minimize_loss`. In a quarter of the steps, every second worker splits.
        if options.weight_gradient_fraction and start.step % 4 < 2 + self._identity.index % 2:
            self._weight_s = duration_s * self._rng.uniform(0, 2 * options.weight_gradient_fraction)
        push_gradient = functools.partial(self._push_gradient, start, ids)

        def finish_forward_pass() -> None:
            if self._has_pending_dense and not self._is_interrupted(start):
                self._check_dense_rows(start)
            self._call_later(duration_s - self._weight_s, push_gradient)

        self._await_dense_rows(finish_forward_pass)

    def _is_interrupted(self, start: StepStart) -> bool:
        return self._node.control.script_generation != start.generation

    def _push_gradient(self, start: StepStart, ids: Ids, now: float) -> None:
        workload = self._workload
        cells = workload.list_cells(self._identity.index, start.step)
        gradient = workload.compute_gradient(cells, ids, self._rng)
        is_finite = self._rng.random() >= workload.options.non_finite_probability
        is_flush = self._rng.random() < workload.options.flush_probability
        if is_finite:
            batch = Batch(self._identity, self._partition, start.step)
            self._oracle.record_push(self._get_generation(start), batch, cells)
        else:
            gradient.dense_values[0, 0] = np.nan
        if is_finite and self._weight_s:
            is_last = start.step + 1 >= self._stop_step and not workload.options.breaks_loop
            self._node.push_rows(gradient.tables, workload.hyperparameters, is_flush or is_last)
            dense = dataclasses.replace(gradient, tables={})
            dense = self._push_first_tiles(dense)
            self._call_later(
                self._weight_s, functools.partial(self._end_step, start, dense, is_flush)
            )
        else:
            self._end_step(start, gradient, is_flush, now)

    def _push_first_tiles(self, gradient: Gradient) -> Gradient:
        """Send some of the first dense rows, and return the others."""
        rows, values = gradient.dense_rows, gradient.dense_values
        count = self._rng.integers(len(rows))
        self._node.push_dense_views([(0, values[:count])])
        return Gradient(rows[count:], values[count:], {})

    def _end_step(self, start: StepStart, gradient: Gradient, is_flush: bool, now: float) -> None:
        workload = self._workload
        self._next_step = start.step + 1
        self._oracle.record_due_worker(self._identity, self._get_generation(start), self._next_step)
        is_last = self._next_step >= self._stop_step and not workload.options.breaks_loop
        gradient = gradient.refuse_non_finite()
        # A first step has no interval from which `ltps verify` could subtract the waits.
        is_first = start.generation != self._pushed_generation
        script_s = self._script_s if is_first or self._node.is_step_interrupted() else None
        self._pushed_generation = start.generation
        self._node.push_gradient(
            gradient, workload.hyperparameters, is_last, is_flush, now, script_s=script_s
        )
        self._begin_step()

    def _pull_final_rows(self) -> None:
        ids = np.arange(self._workload.options.embedding_row_count)

        def check_rows(values: Values) -> None:
            self._oracle.check_final_rows(self._identity, ids, values)
            self._node.release_shards()

        self._call_later(
            self._workload.options.compute_s,
            functools.partial(self._node.pull_final_rows, EMBEDDINGS, ids, check_rows),
        )
