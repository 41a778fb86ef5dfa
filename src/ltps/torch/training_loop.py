"""The script's loops over `iterate_batches`: yields their batches, and follows rollbacks."""

import contextlib
import itertools
from collections.abc import Generator, Iterable, Iterator
from typing import Any

from ltps.control.sequential_messages import BEFORE_FIRST_STEP
from ltps.exchange.assignment import ExitCode, WorkerState
from ltps.torch.data.batches import BatchSource, DataEnd, FunctionSource, RowPrefetcher
from ltps.torch.data.loader_kinds import estimate_length
from ltps.torch.data.loader_source import LoaderSource
from ltps.torch.model.replica import ModelReplica
from ltps.torch.model.schedule import Schedule
from ltps.torch.restore.local_state import LocalState
from ltps.torch.restore.loop_counters import LoopCounters
from ltps.torch.restore.loop_replay import MAX_LOGGED_LOOP_COUNT
from ltps.torch.restore.serialization import decode_value
from ltps.torch.worker_steps import WorkerSteps, fail_job
from ltps.worker.client import WorkerClient
from ltps.worker.node import StepStart

MAX_EMPTY_LOOP_COUNT = 10_000
"""Ends a `while True` epoch loop, which would otherwise keep a finished job running."""


class TrainingLoop:
    def __init__(
        self,
        client: WorkerClient,
        steps: WorkerSteps,
        replica: ModelReplica,
        local_state: LocalState,
        schedule: Schedule,
        prefetcher: RowPrefetcher,
    ) -> None:
        self.partition_index = steps.worker_index
        self._client = client
        self._steps = steps
        self._state = steps.state
        self._local_state = local_state
        self._replica = replica
        self._schedule = schedule
        self._prefetcher = prefetcher
        self._empty_loop_counter = itertools.count(1)
        self._owes_last_iteration = False
        self._finished_loop_count = 0
        self._final_state: WorkerState | None = None

    def begin_first_step(self) -> None:
        start = self._steps.begin_step()
        self._steps.step_index = start.step if start and not self._state.replay.is_enabled else 0
        states = start.restored_states if start else self._client.get_restored_states()
        self._state.restore_buffers(states)

    def _open_source(self, source: Any, epoch_count: float | None) -> BatchSource:
        steps = self._steps
        is_iterable, config, state = isinstance(source, Iterable), self._client.config, self._state
        if steps.is_last_loop or (state.source is not None and not is_iterable):
            raise RuntimeError(
                "to call iterate_batches repeatedly, pass an iterable and omit epoch_count"
            )
        if epoch_count is not None and not is_iterable:
            raise ValueError("epoch_count applies to iterables, not to a load_batch function")
        if epoch_count is not None and epoch_count < 1:
            raise ValueError(f"epoch_count must be at least 1, got {epoch_count}")
        if isinstance(state.source, LoaderSource):
            self._close_loop(state.source)  # A wrapper may keep it open after its `break`.
        steps.loop_end_state = None
        steps.is_last_loop = not (is_iterable and epoch_count is None and steps.is_entered)
        steps.awaits_all_workers = not (steps.start and steps.start.is_rejoining)
        if not is_iterable:
            load_batch = state.variables.observe_read()(source)
            state.source = FunctionSource(load_batch, self._client, steps.worker_index)
            return state.source
        if not isinstance(state.source, LoaderSource):
            state.source = LoaderSource(
                steps.worker_index, config.cluster.worker_count, self._substitute_initial_state
            )
        self._local_state.exclude_source(source)
        if not steps.is_finished:
            # Under loss, a step is delivered completely only if it is known to be the last.
            needs_end = config.sync.loss_limit > 0 and not estimate_length(source)
            needs_next_batch = self._prefetcher.is_enabled or needs_end
            state.source.open_loop(source, epoch_count or 1, needs_next_batch, steps.is_last_loop)
        elif (count := next(self._empty_loop_counter)) > MAX_EMPTY_LOOP_COUNT:
            raise RuntimeError(
                f"iterate_batches was called {count} times after the job had finished; "
                "leave the epoch loop once trainer.is_finished"
            )
        return state.source

    def generate_batches(
        self, source: Any, epoch_count: float | None, counters: LoopCounters
    ) -> Generator[Any, None, None]:
        steps = self._steps
        state, batches = self._state, self._open_source(source, epoch_count)
        if state.counters:
            state.counters.is_replaced = True
        state.counters = counters
        state.variables.begin_loop(source)
        state.replay.begin_loop(may_be_skipped=state.is_skipping or not state.generation)
        if not steps.is_finished:
            if not self._is_loop_skipped():
                self.restart_for_replay()
            if state.is_stateful():
                steps.require_sequential_steps(BEFORE_FIRST_STEP)
            state.record_initial_state()
            if steps.start is None and not state.generation:  # It started after the last step.
                self._restore_last_step()
        try:
            yield from self._run_steps(batches)
        finally:
            if state.counters is counters and isinstance(batches, LoaderSource):
                self._close_loop(batches)
                state.variables.load_due_record()  # A `break` may have left a skipped batch.
        if steps.is_finished and not (state.generation or steps.is_last_loop):
            yield from self._skip_finished_loop(source)

    def _restore_last_step(self) -> None:
        """A stop may have interrupted that step's iteration, which is then repeated as usual."""
        state, states = self._state, self._client.get_restored_states()
        state.restore_states(states, 0)
        own = states.get(self._steps.worker_index)
        if own and own.step == self._client.config.job.step_count and _is_mid_iteration(own):
            state.generation, self._steps.step_index = self._client.get_generation(), own.step
            self._owes_last_iteration = True

    def _repeat_iteration(self, next_step: int) -> Iterator[Any]:
        self._state.end_skipping()
        self._steps.step_index = next_step - 1
        self._schedule.seek_step(self._steps.step_index)
        yield from self._state.repeat_iteration()

    def _skip_finished_loop(self, source: Iterable[Any]) -> Iterator[Any]:
        """Yield one batch to a script that has started after the last step, and undo its effect.

        Up to the loop in which the job finished, that includes the code between the loops.
        """
        state = self._state
        is_logged = self._finished_loop_count <= len(state.replay.log)
        if not (
            self._final_state and (is_logged or len(state.replay.log) == MAX_LOGGED_LOOP_COUNT)
        ):
            self._final_state = state.copy_state()
        self._finished_loop_count += 1
        state.is_skipping = True
        try:
            yield from itertools.islice(source, 1)
        finally:
            self._local_state.restore_state(self._final_state)
            self._replica.reset_step()
            state.variables.load_due_record()
            state.is_skipping = False  # The script's final code has yet to take effect.

    def _is_loop_skipped(self) -> bool:
        return isinstance(self._state.source, LoaderSource) and self._state.source.is_loop_skipped

    def restart_for_replay(self, has_left_early: bool = False) -> None:
        if self._state.replay.request_replay(has_left_early):
            self._client.restart_script(is_replay=True)

    def _check_position_reached(self) -> None:
        """Call this at the end of the script's data, before which a restored position must lie."""
        steps = self._steps
        is_pending = self._is_loop_skipped() or self._state.pending_counts
        if steps.start and is_pending and not self._state.was_final:
            self.restart_for_replay(has_left_early=True)
            fail_job(
                self._client,
                ExitCode.INVALID_INPUT,
                f"the script of worker:{steps.worker_index} ended its loops before it reached the "
                f"data position of step {steps.start.step}; after a resume it must call "
                "iterate_batches for every completed epoch again, also while trainer.is_skipping",
            )

    def _check_loop_site(self, step: int) -> None:
        """A position counts loops, so the script must pass the same ones as the earlier run."""
        if difference := self._state.variables.describe_other_loop():
            self.restart_for_replay(has_left_early=True)
            fail_job(
                self._client,
                ExitCode.INVALID_INPUT,
                f"the script of worker:{self._steps.worker_index} cannot reach the data position "
                f"of step {step}: {difference}. Decide on a `break` also while is_skipping, "
                "from `state` or from trainer.average_metrics, which repeats its earlier results",
            )

    def finish_after_loops(self) -> None:
        steps = self._steps
        state = self._state
        if state.source is None:
            raise RuntimeError("the script left the Trainer without a loop over iterate_batches")
        steps.require_sequential_steps(steps.step_index)  # No worker may have missed the `break`.
        if isinstance(state.source, LoaderSource):
            self._close_loop(state.source)
        self._client.set_loop_progress(None)
        if steps.start is None or steps.start.generation == state.generation:
            self.restart_for_replay()
            self._check_position_reached()
            steps.leave_steps()
        final_state = None
        while not steps.is_finished:
            if (start := steps.start) and start.generation != state.generation:
                if not final_state or start.restored_states.get(steps.worker_index) != final_state:
                    self._client.restart_script()
                state.generation, state.next_step = start.generation, start.step
            final_state = steps.finish_steps()

    def _run_steps(self, batches: BatchSource) -> Generator[Any, None, None]:
        steps = self._steps
        while not steps.is_finished:
            if (start := steps.start) is None and self._owes_last_iteration:
                next_step = self._state.next_step
                if self._is_loop_skipped() and not steps.is_last_loop:
                    yield from self._state.seek_step(next_step, is_last_loop=False)
                    return
                yield from self._state.replay_ended_counts(self._set_step_index)
                self._owes_last_iteration = False
                if self._state.can_repeat_iteration(next_step):
                    yield from self._repeat_iteration(next_step)
                self._state.end_skipping()
            elif start is None:
                self._state.variables.observe_values(is_thorough=True)
                if steps.is_last_loop and steps.data_end is DataEnd.CERTAIN:
                    self._client.set_loop_progress(None)
                steps.finish_steps()
            elif start.preview == "standby":
                steps.begin_step()
            elif not steps.is_step_open:
                if start.generation != self._state.generation:
                    self._restore_generation(start)
                self._check_loop_site(start.step)
                if self._client.is_finish_requested(start.step):
                    steps.leave_steps()
                    continue
                yield from self._state.replay_ended_counts(self._set_step_index)
                if self._state.can_repeat_iteration(start.step):
                    yield from self._repeat_iteration(start.step)
                    continue
                if self._is_at_restored_position(start):  # A skipped batch stands for that step's.
                    steps.step_index = max(self._state.trained_version - 1, 0)
                has_batch = yield from self._state.seek_step(start.step, steps.is_last_loop)
                if has_batch and start.preview:
                    self._prefetcher.request_rows(batches, start.step)
                    steps.begin_step()
                elif has_batch:
                    steps.open_step(start, batches)
                elif steps.is_last_loop:
                    self._check_position_reached()
                    self._client.set_loop_progress(None)
                    steps.leave_steps()
                else:
                    steps.offer_state()
                    return
            elif batch := batches.take_batch(steps.step_index):
                self._local_state.restore_own_buffers()
                self._state.begin_iteration()
                self.partition_index = batch.partition
                self._replica.begin_batch(
                    batch.value, steps.request_predicted_rows(batch, steps.step_index)
                )
                yield batch.value
                del batch
            elif steps.is_last_loop:
                self._client.set_loop_progress(None)
                steps.leave_steps()
            else:
                return

    @contextlib.contextmanager
    def _substitute_initial_state(self) -> Iterator[None]:
        step_index, self._steps.step_index = self._steps.step_index, 0
        try:
            with self._local_state.substitute_user_values(self._state.initial_state):
                yield
        finally:
            self._steps.step_index = step_index

    def _set_step_index(self, step_index: int) -> None:
        self._steps.step_index = step_index

    def _is_at_restored_position(self, start: StepStart) -> bool:
        if isinstance(source := self._state.source, LoaderSource):
            return source.pending_position is not None and not source.is_loop_skipped
        return self._steps.step_index == start.step

    def _close_loop(self, source: LoaderSource) -> None:
        steps = self._steps
        steps.end_repetition()
        if steps.is_last_loop or steps.is_finished:
            source.release_iterator()
        elif source.is_loop_open:
            state, is_skipped = self._state, source.is_loop_skipped
            if steps.is_step_open:
                state.variables.observe_values()
                steps.loop_end_state = state.take_snapshot()
            source.close_loop()
            if is_skipped:
                steps.step_index = state.end_skipped_loop(steps.step_index)
            else:
                state.end_skipping()  # A `break` may have left the restored position's batch.
                state.replay.record_loop_end(steps.step_index)
                self._client.set_loop_progress(steps.get_loop_progress(), state.idle_step_count)

    def _restore_generation(self, start: StepStart) -> None:
        """Only a stateless loop, which has nothing to restore, continues in its process."""
        if self._state.generation:
            self._state.variables.observe_values()
            if self._steps.is_sequential or self._steps.has_carried_state():
                self._client.restart_script()
        self._steps.begin_generation(start)


def _is_mid_iteration(state: WorkerState) -> bool:
    return bool(decode_value(state.trainer_state)["trainer"].get("is_mid_iteration"))
