"""The steps of a worker: starts each, pushes its gradient, and follows rollbacks."""

import itertools
import math
from collections.abc import Callable, Generator, Iterable
from typing import Any, NoReturn

import torch

from ltps.control.script_messages import LAST_ITERATION, LoopProgress
from ltps.control.sequential_messages import BEFORE_FIRST_STEP
from ltps.exchange.assignment import ExitCode, Outcome, WorkerState
from ltps.logs.training_events import StepCountEstimated
from ltps.tensors.layout import Ids
from ltps.torch.batches import Batch, BatchSource, DataEnd, FunctionSource, RowPrefetcher
from ltps.torch.divergence import MAX_BAD_STEP_COUNT, MAX_FINAL_BAD_STEP_COUNT
from ltps.torch.gradient_norm import NormResults
from ltps.torch.loader_adapter import estimate_length
from ltps.torch.loader_source import LoaderSource
from ltps.torch.local_state import LocalState, Stateful
from ltps.torch.loop_counters import LoopCounters
from ltps.torch.loop_replay import Means
from ltps.torch.loop_state import LoopState
from ltps.torch.random_state import GeneratorSet, States
from ltps.torch.replica import ModelReplica, estimate_norm
from ltps.torch.schedule import Schedule
from ltps.worker.client import JobEndedError, WorkerClient
from ltps.worker.node import StepStart

MAX_EMPTY_LOOP_COUNT = 10_000
"""Ends a `while True` epoch loop, which would otherwise keep a finished job running."""


def fail_job(client: WorkerClient, exit_code: ExitCode, reason: str) -> NoReturn:
    client.fail(exit_code, reason)
    raise JobEndedError(Outcome(exit_code, reason))


class TrainingLoop:
    def __init__(
        self,
        client: WorkerClient,
        replica: ModelReplica,
        local_state: LocalState,
        schedule: Schedule,
        prefetcher: RowPrefetcher,
    ) -> None:
        self.state = LoopState(client, local_state, replica.reset_step)
        self.step_index = 0
        self.partition_index = self._worker_index = client.wait_for_identity().index
        self.is_finished = False
        self.is_entered = False
        """Whether the script is in the Trainer's `with` block."""
        self.has_averaged_before_loop = False
        self.has_placeholder_rows = False
        """Whether a lookup of the open step has returned zeros, on which the script may fail."""
        self.norm_limit: tuple[float, float] | None = None
        """The `max_norm` and `norm_type` with which the shards clip the open step."""
        self.norm_results = NormResults()
        self._client = client
        self._local_state = local_state
        self._replica = replica
        self._schedule = schedule
        self._prefetcher = prefetcher
        self._start: StepStart | None = None
        """The step that the parameters are for; None once no step is left."""
        self._pending_states: list[WorkerState] = []
        self._is_sequential = False
        self._step_random_states: States = {}
        """Of a stateless loop, from the start of a step until it loads the next batch."""
        self._initial_buffers: set[bytes] = set()
        self._offered_state: Callable[[], WorkerState] | None = None
        self._loop_end_state: Callable[[], WorkerState] | None = None
        """Set between two loops if the first ended within a step."""
        self._last_norm_limit: tuple[float, float] | None = None
        self._estimated_step_count = 0
        self._empty_loop_counter = itertools.count(1)
        self._is_step_open = False
        self._data_end: DataEnd | None = None
        """Set once the open step takes no more batches."""
        self._may_repeat_last_step = False
        """Set from a restore to its first step, if a `trainer.step()` follows the script's loop."""
        self._is_last_loop = False
        self._awaits_all_workers = False
        """Whether the next step follows a pause, in which other workers may have fallen behind."""

    def begin_first_step(self) -> None:
        start = self._begin_step()
        self.step_index = start.step if start and not self.state.replay.is_enabled else 0
        states = start.restored_states if start else self._client.get_restored_states()
        self._initial_buffers = {state.buffers for state in states.values() if not state.step}
        self.state.restore_buffers(states)

    def _open_source(self, source: Any, epoch_count: float | None) -> BatchSource:
        is_iterable, config, state = isinstance(source, Iterable), self._client.config, self.state
        if self._is_last_loop or (state.source is not None and not is_iterable):
            raise RuntimeError(
                "to call iterate_batches repeatedly, pass an iterable and omit epoch_count"
            )
        if epoch_count is not None and not is_iterable:
            raise ValueError("epoch_count applies to iterables, not to a load_batch function")
        if epoch_count is not None and epoch_count < 1:
            raise ValueError(f"epoch_count must be at least 1, got {epoch_count}")
        if isinstance(state.source, LoaderSource):
            self._close_loop(state.source)  # A wrapper may keep it open after its `break`.
        self._loop_end_state = None
        self._is_last_loop = not (is_iterable and epoch_count is None and self.is_entered)
        self._awaits_all_workers = not (self._start and self._start.is_rejoining)
        if not is_iterable:
            state.source = FunctionSource(source, self._client, self._worker_index)
            return state.source
        if not isinstance(state.source, LoaderSource):
            state.source = LoaderSource(self._worker_index, config.cluster.worker_count)
        if not self.is_finished:
            # Under loss, a step is delivered completely only if it is known to be the last.
            needs_end = config.sync.loss_limit > 0 and not estimate_length(source)
            # A later loop may continue a stateful source at the batch where this one left it.
            is_restartable = self._is_last_loop or not isinstance(source, Stateful)
            may_read_ahead = (self._prefetcher.is_enabled or needs_end) and is_restartable
            state.source.open_loop(source, epoch_count or 1, may_read_ahead)
        elif (count := next(self._empty_loop_counter)) > MAX_EMPTY_LOOP_COUNT:
            raise RuntimeError(
                f"iterate_batches was called {count} times after the job had finished; "
                "leave the epoch loop once trainer.is_finished"
            )
        return state.source

    def generate_batches(
        self, source: Any, epoch_count: float | None, counters: LoopCounters
    ) -> Generator[Any, None, None]:
        state, batches = self.state, self._open_source(source, epoch_count)
        state.counters = counters
        state.variables.begin_loop()
        state.replay.begin_loop(may_be_skipped=state.is_skipping or not state.generation)
        if not self.is_finished:
            if not self._is_loop_skipped():
                self.restart_for_replay()
            if state.is_stateful():
                self.require_sequential_steps(BEFORE_FIRST_STEP)
            state.record_initial_state()
            if self._start is None and not state.generation:  # It started after the last step.
                state.restore_states(self._client.get_restored_states(), 0)
        try:
            yield from self._run_steps(batches)
        finally:
            if state.counters is counters and isinstance(batches, LoaderSource):
                self._close_loop(batches)
        if self.is_finished and not (state.generation or self._is_last_loop):
            state.is_skipping = True
            yield from itertools.islice(source, 1)

    def _is_loop_skipped(self) -> bool:
        return isinstance(self.state.source, LoaderSource) and self.state.source.is_loop_skipped

    def restart_for_replay(self, has_left_early: bool = False) -> None:
        if self.state.replay.request_replay(has_left_early):
            self._client.restart_script()

    def _check_position_reached(self) -> None:
        """Call this at the end of the script's data, before which a restored position must lie."""
        if self._start and self._is_loop_skipped() and not self.state.was_final:
            self.restart_for_replay(has_left_early=True)
            fail_job(
                self._client,
                ExitCode.INVALID_INPUT,
                f"the script of worker:{self._worker_index} ended its loops before it reached the "
                f"data position of step {self._start.step}; after a resume it must call "
                "iterate_batches for every completed epoch again, also while trainer.is_skipping",
            )

    def require_sequential_steps(self, step: int) -> None:
        """Make every worker run each iteration from `step` on, by a rollback if one has not."""
        if not (self._is_sequential or self.is_finished):
            if not self._client.require_sequential_steps(step):
                self._begin_step()
                self._client.restart_script()
            self._is_sequential = True

    def _check_carried_state(self) -> None:
        """Call this before a gradient or a state leaves a loop that has been stateless so far."""
        record, counters = self.state.variables.record, self.state.counters
        random_states, self._step_random_states = self._step_random_states, {}
        if not self._is_sequential and (
            self._schedule.has_edits()
            or record.values
            or record.settings
            or record.random_states
            or (random_states and random_states != GeneratorSet().get_states())
            or not (counters and counters.is_single_loop)
        ):
            self.require_sequential_steps(self.step_index)

    def push_rows(self) -> None:
        """Send the tables' final gradients. If that is refused, `push_step` refuses them again."""
        if self._is_step_open and self.state.source:
            self._check_carried_state()
            is_flush = self._is_final(self._end_step(self.state.source)) or self._awaits_all_workers
            with self._client.script_clock.exclude_time():
                self._replica.check_unmodified()
                tables = self._replica.collect_row_gradients()
                hyperparameters = self._schedule.get_hyperparameters()
                if tables and self._client.push_rows(tables, hyperparameters, is_flush):
                    self._replica.pushed_tables.update(tables)

    def push_weights(self, weights: list[torch.Tensor]) -> bool:
        """After the rows, send the final gradients of `weights`. Return whether that was done."""
        with self._client.script_clock.exclude_time():
            replica = self._replica
            is_sent = bool(replica.pushed_tables) and self._client.push_dense_views(
                replica.view_dense_gradients(weights)
            )
            replica.pushed_weights.update(weights if is_sent else ())
        return is_sent

    def _end_step(self, source: BatchSource) -> DataEnd:
        if self._data_end is None:
            self._data_end = source.end_step(self.step_index)
            if progress := self._get_loop_progress():
                self.state.idle_step_count += self.step_index - self.state.trained_version
            self._client.set_loop_progress(progress, self.state.idle_step_count)
        return self._data_end

    def _is_final(self, end: DataEnd) -> bool:
        return end is not DataEnd.NO or self._client.is_finish_requested(self.step_index + 1)

    def push_step(self, loss: float | None) -> None:
        state = self.state
        if self._may_repeat_last_step:
            self._may_repeat_last_step, self.norm_limit = False, None
            return
        if not self._is_step_open or state.source is None:
            raise RuntimeError("call trainer.step() at most once per batch of iterate_batches")
        self._check_carried_state()
        end = self._end_step(state.source)
        state.restored_means = []
        with self._client.script_clock.exclude_time():
            self._push_gradient(loss, end)
        self._is_step_open = self._awaits_all_workers = False
        state.next_step = state.trained_version = self.step_index + 1
        if state.divergence.bad_step_count >= MAX_BAD_STEP_COUNT:
            self._fail_diverged_job()
        self._submit_pending_states()
        state.variables.record_push()
        self._offer_state(is_mid_iteration=True)
        if end is not DataEnd.CERTAIN:
            self._prefetcher.load_batches(state.source, state.next_step)
            self._request_next_rows(state.source, state.next_step)
            self._log_step_count_estimate()
        self._begin_step()

    def _submit_pending_states(self) -> None:
        """A checkpoint needs this worker's state, so none is saved while the loss is bad."""
        while self._pending_states and not self.state.divergence.problem:
            self._client.submit_state(self._pending_states.pop(0))

    def _get_loop_progress(self) -> LoopProgress | None:
        source = self.state.source
        if not (self._start and isinstance(source, LoaderSource)):
            return None
        epoch, batch_count = source.get_loop_progress()
        return epoch, min(batch_count, LAST_ITERATION) if source.is_loop_open else math.inf

    def average_metrics(self, values: dict[str, float], weight: float) -> dict[str, float]:
        """Take part in the steps that other workers need to reach this call, without a batch."""
        state, progress = self.state, self._get_loop_progress()
        if state.restored_means:
            state.replay.record_means(restored := state.restored_means.pop(0))
            return dict(restored)
        if self._is_last_loop and progress and progress[1] < LAST_ITERATION:
            progress = None  # Such a script usually validates by step.
        if self._is_step_open and not self._loop_end_state:
            progress = None  # The script has a batch for this step.
        means = self._await_means(values, weight, progress, state.later_means)
        state.replay.record_means(means)
        return means

    def _await_means(
        self, values: Means, weight: float, progress: LoopProgress | None, results: list[Means]
    ) -> Means:
        while (means := self._client.average_metrics(values, weight, progress, results)) is None:
            if self._is_step_open and self._replica.has_gradients():  # An accumulated remainder.
                self.norm_limit = self.norm_limit or self._last_norm_limit
                self.push_step(None)
            else:
                self._push_idle_step()
            if self.is_interrupted():
                self._client.restart_script()
            progress = progress if self._start else None
        return means

    def _push_idle_step(self) -> None:
        """The state stays the one from before the script's call, which a restore thus repeats."""
        state, encode = self.state, self._offered_state
        assert self._start
        if encode and self._start.needs_state and not self._pending_states:
            self._pending_states.append(state.advance_snapshot(encode)())
        self._submit_pending_states()
        self._client.push_idle_step()
        state.next_step += 1
        self._publish_offer()
        with self._replica.keep_swapped_values():
            start = self._begin_step()
        if start is None:
            self._is_step_open = False
        elif self._is_step_open and not self.is_interrupted():
            self.step_index = start.step
            self._schedule.seek_step(start.step)
            if encode and start.needs_state:
                self._pending_states.append(state.advance_snapshot(encode)())

    def end_repetition(self) -> None:
        """Let the rest of a repeated iteration take effect, from its `trainer.step()` on."""
        if self.state.is_repeating:
            self.state.end_skipping()
            self._offer_state(is_mid_iteration=True)

    def load_exported_buffers(self) -> None:
        """Give a validation the exported buffers, and after a loop the epoch's last version."""
        state, local_state = self.state, self._local_state
        is_in_step = self._is_step_open and not self._loop_end_state
        if is_in_step or state.is_skipping or not (self.is_entered and state.trained_version):
            return
        if self._client.config.checkpoint.best_metric and not local_state.has_substitute_buffers:
            if (progress := self._get_loop_progress()) and progress[1] == math.inf:
                with torch.inference_mode(False):
                    self._await_means({}, 0, progress, [])
                self.restart_if_rolled_back()
            local_state.substitute_buffers(self._fetch_exported_buffers)

    def _fetch_exported_buffers(self) -> bytes | None:
        has_trained = self._start and self._start.step == self.state.trained_version
        count = self._worker_index if has_trained else self._client.config.cluster.worker_count
        replies = map(self._client.fetch_buffers, range(count))
        return next(filter(None, replies), None)

    def begin_averaging(self) -> None:
        """A mean needs the call of every worker, so none may miss this part of the script."""
        if self.state.source is None:
            self.has_averaged_before_loop = True
        elif self.is_interrupted() and not self.is_finished:
            self.restart_if_rolled_back()
            self._client.restart_script()  # Its `trainer.step()` has returned in a new generation.
        self.require_sequential_steps(self.step_index if self.state.source else BEFORE_FIRST_STEP)

    def request_finish(self, reason: str) -> None:
        if self._start and not (self.state.is_skipping or self.is_interrupted()):
            step = self._start.step + self._is_step_open
            self._client.request_finish(self._start.generation, step, reason)

    def is_interrupted(self) -> bool:
        """Return whether a rollback has undone the step that the script is at."""
        if self._start and 0 < self.state.generation < self._start.generation:
            return True
        return self._is_step_open and self._client.is_step_interrupted()

    def check_lookup(self, is_training: bool) -> None:
        """A lookup during a rollback has no values, so only a discarded step may use it."""
        is_discarded = self._is_step_open and is_training and torch.is_grad_enabled()
        if not (is_discarded and self.is_entered):
            self.restart_if_rolled_back()
        self.has_placeholder_rows = self._client.is_step_interrupted()

    def restart_if_rolled_back(self) -> None:
        if not self.is_finished and self._client.is_step_interrupted():
            self._begin_step()
            self._client.restart_script()

    def finish_after_loops(self) -> None:
        state = self.state
        if state.source is None:
            raise RuntimeError("the script left the Trainer without a loop over iterate_batches")
        self.require_sequential_steps(self.step_index)  # No worker may have missed the `break`.
        if isinstance(state.source, LoaderSource):
            self._close_loop(state.source)
        self._client.set_loop_progress(None)
        if self._start is None or self._start.generation == state.generation:
            self.restart_for_replay()
            self._check_position_reached()
            self._leave_steps()
        final_state = None
        while not self.is_finished:
            if (start := self._start) and start.generation != state.generation:
                if not final_state or start.restored_states.get(self._worker_index) != final_state:
                    self._client.restart_script()
                state.generation, state.next_step = start.generation, start.step
            final_state = self._finish_steps()

    def _request_next_rows(self, source: BatchSource, step: int) -> None:
        """Have the shards send the predicted rows of `step` together with its dense parameters."""
        for batch in source.peek_batches(step, 0)[:1]:
            self._request_predicted_rows(batch, step)

    def _request_predicted_rows(self, batch: Batch, step: int) -> dict[str, Ids]:
        if batch.prediction is None or batch.prediction[0] != step:
            batch.prediction = step, self._replica.predictor.predict_ids(batch.value)
            if batch.prediction[1]:
                self._client.request_current_rows(*batch.prediction)
        return batch.prediction[1]

    def _run_steps(self, batches: BatchSource) -> Generator[Any, None, None]:
        while not self.is_finished:
            if (start := self._start) is None:
                self.state.variables.observe_values()
                if self._is_last_loop and self._data_end is DataEnd.CERTAIN:
                    self._client.set_loop_progress(None)
                self._finish_steps()
            elif not self._is_step_open:
                if start.generation != self.state.generation:
                    self._restore_generation(start)
                if self._client.is_finish_requested(start.step):
                    self._leave_steps()
                    continue
                if self.state.can_repeat_iteration(start.step):
                    self.state.end_skipping()
                    self.step_index = start.step - 1
                    self._schedule.seek_step(self.step_index)
                    yield from self.state.repeat_iteration()
                    continue
                if self._is_at_restored_position(start):  # A skipped batch stands for that step's.
                    self.step_index = max(self.state.trained_version - 1, 0)
                has_batch = yield from self.state.seek_step(start.step, self._is_last_loop)
                if has_batch:
                    self._open_step(start, batches)
                elif self._is_last_loop:
                    self._check_position_reached()
                    self._client.set_loop_progress(None)
                    self._leave_steps()
                else:
                    self.state.variables.observe_values(is_loop_end=True)
                    self._offer_state()
                    return
            elif batch := batches.take_batch(self.step_index):
                self._local_state.restore_own_buffers()
                self.partition_index = batch.partition
                self._replica.begin_batch(
                    batch.value, self._request_predicted_rows(batch, self.step_index)
                )
                yield batch.value
                del batch
            elif self._is_last_loop:
                self._client.set_loop_progress(None)
                self._leave_steps()
            else:
                return

    def _is_at_restored_position(self, start: StepStart) -> bool:
        if isinstance(source := self.state.source, LoaderSource):
            return source.pending_position is not None and not source.is_loop_skipped
        return self.step_index == start.step

    def _leave_steps(self) -> None:
        self.state.end_skipping()
        self._start, self._is_step_open = None, False

    def _close_loop(self, source: LoaderSource) -> None:
        self.end_repetition()
        if self._is_last_loop or self.is_finished:
            source.release_iterator()
        elif source.is_loop_open:
            state, is_skipped = self.state, source.is_loop_skipped
            if self._is_step_open:
                self._loop_end_state = state.take_snapshot()
            source.close_loop()
            if is_skipped:
                self.step_index = state.end_skipped_loop(self.step_index)
            else:
                state.replay.record_loop_end(self.step_index)
                self._client.set_loop_progress(self._get_loop_progress(), state.idle_step_count)

    def _begin_step(self) -> StepStart | None:
        with self._client.script_clock.exclude_time():
            self._replica.reset_step()
            self._start, self.has_placeholder_rows = self._client.begin_step(), False
            self._replica.record_published_values()
        if averaged_norm := self._client.averaged_norm:
            self.norm_results.set_averaged_norm(*averaged_norm)
        return self._start

    def _restore_generation(self, start: StepStart) -> None:
        counters = self.state.counters
        if counters and counters.count and counters.is_single_loop and counters.has_wrappers():
            self._client.restart_script()  # The loop's count cannot be rewound.
        if self.state.generation and self._must_repeat_setup(start):
            self._client.restart_script()
        if isinstance(self.state.source, LoaderSource):
            self._awaits_all_workers = True
        self.step_index = start.step
        self._pending_states, self._may_repeat_last_step = [], start.step > 0
        self.state.restore_generation(start)

    def _must_repeat_setup(self, start: StepStart) -> bool:
        """Return whether a restarted worker's code before its loop concerns this worker too."""
        buffers = {state.buffers for state in start.restored_states.values()}
        has_new_buffers = not start.step and not buffers <= self._initial_buffers
        return self.has_averaged_before_loop or has_new_buffers

    def _open_step(self, start: StepStart, source: BatchSource) -> None:
        """Enter `start.step`, once the script has run all of its previous iteration."""
        self.step_index = start.step
        self._schedule.seek_step(start.step)
        self._prefetcher.request_rows(source, start.step)
        self._offer_state()
        if start.needs_state:
            self._pending_states.append(self.state.take_snapshot()())
            self._schedule.save_snapshot()
        self._is_step_open, self._data_end, self._may_repeat_last_step = True, None, False
        self._step_random_states = {} if self._is_sequential else GeneratorSet().get_states()

    def _offer_state(self, is_mid_iteration: bool = False) -> None:
        state = self.state
        state.variables.observe_values()
        self._check_carried_state()
        if not state.is_skipping:
            self._offered_state = None
            if not self._loop_end_state:
                state.later_means = list(state.restored_means)
            if not state.divergence.problem:
                # A step after the loop precedes the rest of the epoch, which a restore repeats.
                self._offered_state = self._loop_end_state or state.take_snapshot(
                    is_mid_iteration=is_mid_iteration
                )
            self._publish_offer()

    def _publish_offer(self) -> None:
        state = self.state
        encode = state.advance_snapshot(self._offered_state) if self._offered_state else None
        self._client.offer_state(state.generation, state.next_step, encode)

    def _push_gradient(self, loss: float | None, end: DataEnd) -> None:
        gradient = self._replica.collect_gradient()
        is_finite = self._client.push_gradient(
            gradient,
            self._schedule.get_hyperparameters(),
            is_last=end is DataEnd.CERTAIN and self._is_last_loop,
            is_flush=self._is_final(end),
            norm_limit=self.norm_limit,
            awaits_all_workers=self._awaits_all_workers,
        )
        self._last_norm_limit, self.norm_limit = self.norm_limit, None
        if not is_finite:
            self._local_state.restore_non_finite_buffers()
        divergence = self.state.divergence
        if loss is None:
            divergence.record_gradient_norm(estimate_norm(gradient) if is_finite else math.nan)
        else:
            divergence.record_loss(loss, is_finite)

    def _log_step_count_estimate(self) -> None:
        source, step = self.state.source, self.state.next_step
        if not (self._is_last_loop and isinstance(source, LoaderSource)):
            return
        remaining_count = source.estimate_remaining_steps()
        if remaining_count and step + remaining_count != self._estimated_step_count:
            self._estimated_step_count = step + remaining_count
            self._client.events.emit(StepCountEstimated(self._estimated_step_count))

    def _fail_diverged_job(self) -> NoReturn:
        divergence = self.state.divergence
        fail_job(
            self._client,
            ExitCode.DIVERGED,
            f"training diverged: {divergence.problem} on worker {self._worker_index}, for "
            f"{divergence.bad_step_count} steps up to step {self.step_index}",
        )

    def _finish_steps(self) -> WorkerState:
        """Wait for the end of the job, or for a rollback's first step. Return the final state."""
        if self.state.divergence.bad_step_count >= MAX_FINAL_BAD_STEP_COUNT:
            self._fail_diverged_job()
        self._replica.check_unmodified(is_final=True)
        state = self.state.take_snapshot(is_final=True)()
        retains_shards = self.is_entered or self._replica.has_readable_tables
        self.is_finished = self._client.finish(state, retain_shards=retains_shards)
        if self.is_finished:
            self._replica.record_published_values()
            self._replica.reset_step()
        else:
            self._begin_step()
        return state
