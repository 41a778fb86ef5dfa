"""The steps of a worker: starts each, and pushes its gradient and its state."""

import math
from collections.abc import Callable
from typing import NoReturn

import msgspec
import torch

from ltps.checkpoint.parts import list_changed_buffers
from ltps.control.script_messages import LAST_ITERATION, LoopProgress
from ltps.exchange.assignment import ExitCode, Outcome, WorkerState
from ltps.logs.training_events import StepCountEstimated
from ltps.tensors.layout import Ids
from ltps.tensors.model import NormLimit
from ltps.torch.data.batches import Batch, BatchSource, DataEnd, RowPrefetcher
from ltps.torch.data.loader_source import LoaderSource
from ltps.torch.divergence import MAX_BAD_STEP_COUNT, MAX_FINAL_BAD_STEP_COUNT
from ltps.torch.model.gradient_norm import NormResults
from ltps.torch.model.overlap.products import WeightProduct
from ltps.torch.model.replica import ModelReplica, estimate_norm
from ltps.torch.model.schedule import Schedule
from ltps.torch.restore.local_state import LocalState
from ltps.torch.restore.loop_state import LoopState
from ltps.torch.restore.random_state import GeneratorSet, States
from ltps.torch.restore.step_recorder import RecordError, StepRecorder
from ltps.worker.client import JobEndedError, WorkerClient
from ltps.worker.node import StepStart


def fail_job(client: WorkerClient, exit_code: ExitCode, reason: str) -> NoReturn:
    client.fail(exit_code, reason)
    raise JobEndedError(Outcome(exit_code, reason))


class WorkerSteps:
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
        self.worker_index = client.wait_for_identity().index
        self.is_finished = False
        self.is_entered = False
        """Whether the script is in the Trainer's `with` block."""
        self.has_placeholder_rows = False
        """Whether a lookup of the open step has returned zeros, on which the script may fail."""
        self.norm_limit: NormLimit | None = None
        """That with which the shards clip the open step."""
        self.norm_results = NormResults()
        self.handover_problem: str | None = None
        """Set by the owner if no spare can continue from any state of this job."""
        self.recorder = StepRecorder(client.submit_record)
        self._client = client
        self._local_state = local_state
        self._replica = replica
        replica.wait_for_rows, replica.check_lookup = self._wait_for_dense_rows, self.check_lookup
        self._schedule = schedule
        self._prefetcher = prefetcher
        self.start: StepStart | None = None
        """The step that the parameters are for; None once no step is left."""
        self._pending_states: list[WorkerState] = []
        self.is_sequential = False
        self._step_random_states: States = {}
        """Of a stateless loop, from the start of a step until it loads the next batch."""
        self._offered_state: Callable[[], WorkerState] | None = None
        self._offered_generation = 0
        self._has_renormalized_rows = False
        """Whether the shards have renormalized rows since `_offered_state` was taken."""
        self.loop_end_state: Callable[[], WorkerState] | None = None
        """Set between two loops if the first ended within a step."""
        self.last_norm_limit: NormLimit | None = None
        self._waiting_state: WorkerState | None = None
        """From before a call whose wait `job.step_count` has ended, which a resume must repeat."""
        self._estimated_step_count = 0
        self.is_step_open = False
        self.data_end: DataEnd | None = None
        """Set once the open step takes no more batches."""
        self._may_repeat_last_step = False
        """Set from a restore to its first step, if a `trainer.step()` follows the script's loop."""
        self.is_last_loop = False
        self.awaits_all_workers = False
        """Whether the next step follows a pause, in which other workers may have fallen behind."""

    def require_sequential_steps(self, step: int) -> None:
        """Make every worker run each iteration from `step` on, by a rollback if one has not."""
        if not (self.is_sequential or self.is_finished):
            if not self._client.require_sequential_steps(step):
                self.begin_step()
                self._client.restart_script()
            self.is_sequential = True

    def has_carried_state(self) -> bool:
        """Return whether a loop that has been stateless so far now depends on its earlier steps."""
        counters, random_states = self.state.counters, self._step_random_states
        return (
            self._schedule.has_edits()
            or self.state.variables.has_carried_change
            or bool(random_states and random_states != GeneratorSet().get_states())
            or not (counters and counters.is_single_loop)
        )

    def _check_carried_state(self) -> None:
        """Call this before a gradient or a state leaves the worker."""
        if not self.is_sequential and self.has_carried_state():
            self.require_sequential_steps(self.step_index)
        self._step_random_states = {}

    def store_renormalized_rows(self, is_gradient_final: bool = False) -> None:
        """As in PyTorch, a lookup with `max_norm` changes its rows also without a gradient."""
        for name, table in self._replica.tables.items():
            ids = table.take_renormalized_ids(is_gradient_final)
            if len(ids) and not (self.is_finished or self.state.is_skipping):
                self._client.renormalize_rows(name, ids)
                self._has_renormalized_rows = True

    def _must_repeat_lookups(self) -> bool:
        """Return whether a lookup has changed rows since the state that is offered for this step.

        A shard's snapshot may precede that change, so a restore must repeat the lookup. Newer
        buffers take precedence, since a best checkpoint exports those of the offered state.
        """
        tables = self._replica.tables.values()
        return (
            self._offered_generation == self.state.generation
            and self._offered_state is not None
            and (self._has_renormalized_rows or any(item.has_renormalized_ids() for item in tables))
            and not self._local_state.has_changed_buffers()
        )

    def push_rows(self) -> None:
        """Send the tables' final gradients. If that is refused, `push_step` refuses them again."""
        if self.is_step_open and self.state.source:
            self._check_carried_state()
            is_flush = self._is_final(self._end_step(self.state.source)) or self.awaits_all_workers
            with self._client.script_clock.exclude_time():
                self._replica.check_unmodified()
                self.store_renormalized_rows(is_gradient_final=True)
                tables = self._replica.collect_row_gradients()
                hyperparameters = self._schedule.get_hyperparameters()
                if self._client.push_rows(tables, hyperparameters, is_flush, self.norm_limit):
                    self._replica.has_pushed_rows = True
                    self._replica.pushed_tables.update(tables)

    def push_tiles(self, products: list[WeightProduct]) -> None:
        """After the rows, compute `products` and send the whole dense gradient."""
        if self._replica.has_pushed_rows:
            self._replica.push_tiles(products, self._client.push_dense_views)

    def _wait_for_dense_rows(self, rows: range) -> bool:
        with self._client.script_clock.exclude_time():
            self._client.wait_for_dense_rows(rows)
        return self._client.has_pending_dense

    def _end_step(self, source: BatchSource) -> DataEnd:
        if self.data_end is None:
            self.data_end = source.end_step(self.step_index)
            if progress := self.get_loop_progress():
                self.state.idle_step_count += self.step_index - self.state.trained_version
            self._client.set_loop_progress(progress, self.state.idle_step_count)
        return self.data_end

    def _is_final(self, end: DataEnd) -> bool:
        return end is not DataEnd.NO or self._client.is_finish_requested(self.step_index + 1)

    def push_step(self, loss: float | None) -> None:
        state = self.state
        # The end of the job may have cut short a loop that a `trainer.step()` follows.
        if self._may_repeat_last_step or (self.is_finished and not self.is_last_loop):
            self._may_repeat_last_step, self.norm_limit = False, None
            return
        if not self.is_step_open or state.source is None:
            raise RuntimeError("call trainer.step() at most once per batch of iterate_batches")
        self._check_carried_state()
        end = self._end_step(state.source)
        state.restored_means = []
        state.record_loss(loss)
        with self._client.script_clock.exclude_time():
            self._push_gradient(loss, end)
        self.is_step_open = self.awaits_all_workers = False
        state.next_step = state.trained_version = self.step_index + 1
        if state.divergence.bad_step_count >= MAX_BAD_STEP_COUNT:
            self._fail_diverged_job()
        self._submit_pending_states()
        state.variables.record_push()
        self.offer_state(is_mid_iteration=True)
        if end is not DataEnd.CERTAIN:
            self._prefetcher.load_batches(state.source, state.next_step)
            self._request_next_rows(state.source, state.next_step)
            self._log_step_count_estimate()
        self.begin_step(allows_pending_dense=self._replica.pending.can_defer)

    def _submit_pending_states(self) -> None:
        """A checkpoint needs this worker's state, so none is saved while the loss is bad."""
        while self._pending_states and not self.state.divergence.problem:
            self._client.submit_state(self._pending_states.pop(0))

    def get_loop_progress(self) -> LoopProgress | None:
        source = self.state.source
        if not (self.start and isinstance(source, LoaderSource)):
            return None
        epoch, batch_count = source.get_loop_progress()
        return epoch, min(batch_count, LAST_ITERATION) if source.is_loop_open else math.inf

    def push_idle_step(self) -> None:
        """The state stays the one from before the script's call, which a restore thus repeats."""
        state = self.state
        encode = None if state.divergence.problem else self._offered_state
        assert self.start
        if encode and self.start.needs_state and not self._pending_states:
            self._pending_states.append(state.advance_snapshot(encode)())
        self._submit_pending_states()
        self._client.push_idle_step()
        state.next_step += 1
        self._publish_offer()
        with self._replica.keep_swapped_values():
            start = self.begin_step()
        if start is None:
            self.is_step_open = False
            self._waiting_state = self._offered_state() if self._offered_state else None
        elif self.is_step_open and not self.is_interrupted():
            self.step_index = start.step
            self._schedule.seek_step(start.step)
            if encode and start.needs_state:
                self._pending_states.append(state.advance_snapshot(encode)())
            if encode:
                self._record_step(start, state.advance_snapshot(encode))

    def end_repetition(self, loss: object = None) -> None:
        """Let the rest of a repeated iteration take effect, from its `trainer.step()` on."""
        if self.state.is_repeating:
            self.state.restore_loss(loss)
            self.state.end_skipping()
            self.offer_state(is_mid_iteration=True)

    def request_finish(self, reason: str) -> None:
        if self.start and not (self.state.is_skipping or self.is_interrupted()):
            step = self.start.step + self.is_step_open
            self._client.request_finish(self.start.generation, step, reason)

    def is_interrupted(self) -> bool:
        """Return whether a rollback has undone the step that the script is at."""
        if self.start and 0 < self.state.generation < self.start.generation:
            return True
        return self.is_step_open and self._client.is_step_interrupted()

    def check_lookup(self, is_training: bool) -> None:
        """A lookup during a rollback has no values, so only a discarded step may use it."""
        is_discarded = self.is_step_open and is_training and torch.is_grad_enabled()
        if not (is_discarded and self.is_entered):
            self.restart_if_rolled_back()
        self.has_placeholder_rows = self._client.is_step_interrupted()

    def restart_if_rolled_back(self) -> None:
        if not self.is_finished and self._client.is_step_interrupted():
            self.begin_step()
            self._client.restart_script()

    def _request_next_rows(self, source: BatchSource, step: int) -> None:
        """Have the shards send the predicted rows of `step` together with its dense parameters."""
        for batch in source.peek_batches(step, 0)[:1]:
            self.request_predicted_rows(batch, step)

    def request_predicted_rows(self, batch: Batch, step: int) -> dict[str, Ids]:
        if batch.prediction is None or batch.prediction[0] != step:
            batch.prediction = step, self._replica.predictor.predict_ids(batch.value)
            if batch.prediction[1]:
                self._client.request_current_rows(*batch.prediction)
        return batch.prediction[1]

    def leave_steps(self) -> None:
        self.state.end_skipping()
        self.start, self.is_step_open = None, False

    def begin_step(self, allows_pending_dense: bool = False) -> StepStart | None:
        client = self._client
        with client.script_clock.exclude_time():
            self._replica.pending.end_deferral()
            self._replica.reset_step()
            start = client.begin_step(allows_pending_dense)
            self.start, self.has_placeholder_rows = start, False
            self._replica.record_published_values(allows_pending_dense and client.has_pending_dense)
            if not (start and start.generation == self.state.generation):
                self._replica.pending.wait_for_all()
        if averaged_norm := self._client.averaged_norm:
            self.norm_results.set_averaged_norm(*averaged_norm)
        return self.start

    def begin_generation(self, start: StepStart) -> None:
        if isinstance(self.state.source, LoaderSource):
            self.awaits_all_workers = True
        self.step_index, self._waiting_state = start.step, None
        self._pending_states, self._may_repeat_last_step = [], start.step > 0
        self.state.restore_generation(start)

    def open_step(self, start: StepStart, source: BatchSource) -> None:
        """Enter `start.step`, once the script has run all of its previous iteration."""
        self.step_index = start.step
        self.state.variables.load_due_record()
        self._schedule.seek_step(start.step)
        self._prefetcher.request_rows(source, start.step)
        self.offer_state(is_thorough=start.needs_state or start.is_handover)
        earlier = self._offered_state if self._must_repeat_lookups() else None
        encode = earlier and self.state.advance_snapshot(earlier)
        if start.needs_state:
            self._pending_states.append((encode or self.state.take_snapshot())())
            self._schedule.save_snapshot()
        self._record_step(start, encode or self.state.encode_record)
        if start.is_handover and not self.state.divergence.problem:
            self._submit_pending_states()
            self._client.hand_over(lambda: self._encode_handover(source, encode))
        self.is_step_open, self.data_end, self._may_repeat_last_step = True, None, False
        self._step_random_states = {} if self.is_sequential else GeneratorSet().get_states()

    def _encode_handover(
        self, source: BatchSource, encode: Callable[[], WorkerState] | None
    ) -> WorkerState | str:
        """Return the state before the open step, or why no spare can continue from it at once."""
        if isinstance(source, LoaderSource) and source.is_stream:
            return "a spare would have to read the loader's stream again, which has no state_dict"
        try:
            self.state.encode_record()
        except RecordError as error:
            return str(error)
        return self.handover_problem or (encode or self.state.take_snapshot())()

    def _record_step(self, start: StepStart, encode: Callable[[], WorkerState]) -> None:
        if self.is_sequential and self.recorder.is_enabled:
            is_required = start.is_restore or self._client.is_checkpoint_step(start.step)
            is_required |= start.is_handover
            self.recorder.record_step(start.step, encode, is_required)

    def offer_state(self, is_mid_iteration: bool = False, is_thorough: bool = False) -> None:
        state = self.state
        state.variables.observe_values(is_thorough)
        self._check_carried_state()
        if not state.is_skipping and (is_mid_iteration or not self._must_repeat_lookups()):
            self._offered_generation, self._has_renormalized_rows = state.generation, False
            if not self.loop_end_state:
                state.later_means = list(state.restored_means)
            # A step after the loop precedes the rest of the epoch, which a restore repeats.
            self._offered_state = self.loop_end_state or state.take_snapshot(
                is_mid_iteration=is_mid_iteration
            )
            self._publish_offer()

    def _publish_offer(self) -> None:
        state = self.state
        encode = state.advance_snapshot(self._offered_state) if self._offered_state else None
        if encode and state.divergence.problem:
            self._client.offer_buffers(state.generation, state.next_step, encode)
            encode = None
        self._client.offer_state(state.generation, state.next_step, encode)

    def _push_gradient(self, loss: float | None, end: DataEnd) -> None:
        self.store_renormalized_rows(is_gradient_final=True)
        gradient = self._replica.collect_gradient()
        is_finite = self._client.push_gradient(
            gradient,
            self._schedule.get_hyperparameters(),
            is_last=end is DataEnd.CERTAIN and self.is_last_loop,
            is_flush=self._is_final(end),
            norm_limit=self.norm_limit,
            awaits_all_workers=self.awaits_all_workers,
        )
        self.last_norm_limit, self.norm_limit = self.norm_limit, None
        if not is_finite:
            self._local_state.restore_non_finite_buffers()
        divergence = self.state.divergence
        if loss is None:
            divergence.record_gradient_norm(estimate_norm(gradient) if is_finite else math.nan)
        else:
            divergence.record_loss(loss, is_finite)

    def _log_step_count_estimate(self) -> None:
        source, step = self.state.source, self.state.next_step
        if not (self.is_last_loop and isinstance(source, LoaderSource)):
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
            f"training diverged: {divergence.problem} on worker {self.worker_index}, for "
            f"{divergence.bad_step_count} steps up to step {self.step_index}",
        )

    def finish_steps(self) -> WorkerState:
        """Wait for the end of the job, or for a rollback's first step. Return the final state."""
        if self.state.divergence.bad_step_count >= MAX_FINAL_BAD_STEP_COUNT:
            self._fail_diverged_job()
        self._replica.check_unmodified(is_final=True)
        self.store_renormalized_rows()
        state = self.state.take_snapshot(is_final=True)()
        if state.idle_step_count and self._offered_state:
            earlier = msgspec.structs.replace(self._offered_state(), changed_buffer_names=())
            names = list_changed_buffers(state.buffers, earlier)
            state = msgspec.structs.replace(state, recomputed_buffer_names=names)
        if self._waiting_state:
            state = msgspec.structs.replace(state, trainer_state=self._waiting_state.trainer_state)
        retains_shards = self.is_entered or self._replica.has_readable_tables
        self.is_finished = self._client.finish(state, retain_shards=retains_shards)
        if self.is_finished:
            self._replica.record_published_values()
            self._replica.reset_step()
        else:
            self.begin_step()
        return state
