"""A worker: joins the control protocol to one data plane per generation.

The caller has at most one outstanding `begin_step`, `pull_rows` or `finish`.
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from ltps.config.schema import DataScope
from ltps.control.optimizer_messages import OptimizerSnapshotProvided, OptimizerSnapshotRequested
from ltps.control.relay_paths import RelayPathChecker
from ltps.control.rewind_messages import MAX_REWIND_STEP_COUNT
from ltps.control.script_messages import BuffersRequested, LoopProgress, RenormalizationEnded
from ltps.control.tensor_sums import EncodedArrays
from ltps.exchange.assignment import Assignment, ExitCode, Outcome, WorkerState
from ltps.exchange.context import Context
from ltps.exchange.wire.payloads import StepSummary
from ltps.exchange.worker.gradient import NO_ROWS, DenseViews, Gradient, StepPush, TableGradients
from ltps.exchange.worker.reads import RowLookup
from ltps.exchange.worker.retained_steps import RetainedSteps
from ltps.exchange.worker.worker import WorkerExchange
from ltps.link.flows import ChunkCounts, Payload
from ltps.link.interfaces import (
    DataPlaneMessage,
    Message,
    NodeContext,
    Peer,
    PeerId,
)
from ltps.logs.training_events import BatchesSkipped, IdleStep, ReadersAwaited
from ltps.tensors.alignment import allocate_rows
from ltps.tensors.layout import DENSE_SEGMENT, DENSE_WIDTH, Ids, Layout, Values
from ltps.tensors.model import Hyperparameters, ModelSpec, NormLimit
from ltps.worker.control import SUBSTITUTION_REASON, WorkerControl
from ltps.worker.move import MoveParticipant, Preview
from ltps.worker.renormalization import RowRenormalizer

DEPARTURE_DELAY_S = 0.1
"""For the delivery of a departing worker's last rows within its site, repairs included."""
FINAL_PULL_TIMEOUT_COUNT = 10
"""In failure timeouts. No recovery replaces a server that is lost after the job has finished."""


@dataclass(frozen=True)
class StepStart:
    generation: int
    """It changes only if the script must restore its state, and so not in a rewind."""
    step: int
    dense: Values
    """Segment 0: the same array for every step, rewritten only between steps."""
    is_restore: bool
    """Whether this is the first step of this process or of a new generation."""
    restored_states: dict[int, WorkerState]
    needs_state: bool
    """Whether a checkpoint needs `submit_state` for this step."""
    prefetched_rows: Mapping[str, RowLookup]
    """By table: lookups that another thread may gather from."""
    first_step: int = 0
    """The generation's first step."""
    first_absent_step: int = 0
    """Follows the last step of this worker's earlier incarnations; at least `first_step`."""
    is_rejoining: bool = False
    """Whether this is the first step of a worker that joined a running generation."""
    preview: Preview | None = None
    """If set, the script may not compute the step yet."""
    is_handover: bool = False
    """Whether the script must call `hand_over` before it computes the step."""


class WorkerNode:
    def __init__(self, context: NodeContext) -> None:
        self.context = context
        self.control = WorkerControl(context)
        self.control.has_final_parameters = self._has_version
        self.control.has_pushed_step = self._has_pushed_step
        self.control.is_idle = lambda: (
            self._is_idle and not (self._data_plane and self._steps.is_resending)
        )
        self._is_idle = False
        """Whether the caller waits for readers or for the end of the job; outdated in a resend."""
        self._reader_wait_start_time: float | None = None
        self._interrupted_script_s = 0.0
        self._inherited_wait_count = 0
        self._inherited_wait_end_time = -math.inf
        self.control.is_script_waiting = lambda: self._operation is not None
        self._relay_paths = RelayPathChecker(context.network, context.config.cluster)
        self._renormalizer = RowRenormalizer()
        self._move = MoveParticipant(context, self.control)
        self._assignment: Assignment | None = None
        self._data_plane: WorkerExchange | None = None
        self._steps: RetainedSteps
        """Exists with `_data_plane`."""
        self.control.get_retained_steps = lambda: (
            None if self.is_step_interrupted() else self._steps
        )
        self._caller_generation: int | None = None
        """The generation of the caller's last step; what it computes for another is dropped."""
        self._dense_version: tuple[int, int, StepSummary | None] | None = None
        self._restored_step = 0
        self._captured_checkpoint: tuple[int, int] | None = None
        self._operation: Callable[[float], float | None] | None = None
        """The outstanding call. It returns None when complete, else its next timer."""
        self._wait_start_time: float | None = None
        self._departure_time = math.inf
        self.is_closed = False
        """Whether the outcome is known and the final account is logged."""

    @property
    def outcome(self) -> Outcome | None:
        return self.control.outcome

    def _has_version(self, version: int) -> bool:
        return self._data_plane is None or self._data_plane.get_oldest_version() >= version

    def _has_pushed_step(self, step: int) -> bool:
        return self._data_plane is not None and self._steps.step > step

    def await_identity(self, on_ready: Callable[[Peer], None]) -> None:
        def try_identity(now: float) -> float | None:
            if self.control.identity is None:
                return math.inf
            on_ready(self.control.identity)
            return None

        self._operation = try_identity

    def declare_model(
        self,
        model: ModelSpec,
        initial_values: Mapping[str, np.ndarray],
        data_scope: DataScope,
        initial_state: WorkerState | None = None,
    ) -> Layout:
        self._layout = Layout.from_config(model, self.context.config)
        row_count = self._layout.segments[DENSE_SEGMENT].row_count
        self.dense = allocate_rows(row_count, DENSE_WIDTH, np.zeros)
        self.control.declare_model(model, initial_values, data_scope, initial_state)
        return self._layout

    def restrict_data_scope(self, data_scope: DataScope) -> None:
        self.control.restrict_data_scope(self._layout.model, data_scope)

    def _get_caller_data_plane(self) -> WorkerExchange | None:
        plane = self._data_plane
        return plane if plane and plane.script_generation == self._caller_generation else None

    def is_step_interrupted(self) -> bool:
        """Return whether the generation of the caller's step has ended. Safe on its thread."""
        return self._get_caller_data_plane() is None

    def get_averaged_norm(self) -> tuple[int, float] | None:
        """Safe on the caller's thread."""
        plane = self._get_caller_data_plane()
        return plane.averaged_norm if plane else None

    def get_dense_version(self) -> tuple[int, int, StepSummary | None] | None:
        """Return the generation and version of `dense`. Safe on the caller's thread."""
        return None if self.is_step_interrupted() else self._dense_version

    def set_weights_checksum(self, checksum: int) -> None:
        if plane := self._get_caller_data_plane():
            plane.weights_checksum = checksum

    def fetch_optimizer_snapshot(
        self,
        request: OptimizerSnapshotRequested,
        on_ready: Callable[[OptimizerSnapshotProvided | None], None],
    ) -> None:
        """Call `on_ready` with the reply, or with None once the caller's generation has ended."""
        snapshots = self.control.optimizer_snapshots
        snapshots.request_snapshot(request)
        self._operation = lambda now: (
            on_ready(snapshots.reply) if snapshots.reply or self.is_step_interrupted() else math.inf
        )

    def _may_proceed(self, plane: WorkerExchange, now: float) -> bool:
        """Return whether a step may start or, if none is left, the last one's result is read."""
        control = self.control
        self._is_idle = plane.has_steps_left and control.must_wait_for_readers(plane.step)
        if control.is_sequential and control.has_script_started and self.is_step_interrupted():
            self._is_idle = False  # It must restart now, or its restart costs a further rollback.
        self._log_reader_wait(plane.context.generation, now)
        if plane.has_steps_left:
            return not self._is_idle
        if has_result := self._has_version(plane.step):
            plane.read_dense(self.dense)
        return has_result

    def _log_reader_wait(self, generation: int, now: float) -> None:
        """Time a wait for readers, and log it when it ends."""
        if (count := self.control.inherited_wait_count) != self._inherited_wait_count:
            self._inherited_wait_count, self._inherited_wait_end_time = count, now
        start_time = self._reader_wait_start_time
        if self._is_idle and start_time is None:
            self._reader_wait_start_time = now
        elif not self._is_idle and start_time is not None:
            duration_ms, self._reader_wait_start_time = round((now - start_time) * 1000, 3), None
            inherited_ms = round(max(0.0, self._inherited_wait_end_time - start_time) * 1000, 3)
            self.context.events.emit(ReadersAwaited(generation, duration_ms, inherited_ms))

    def begin_step(
        self, on_ready: Callable[[StepStart | None], None], allows_pending_dense: bool = False
    ) -> None:
        """Call `on_ready` once parameters are current, or with None if no step is left.

        With `allows_pending_dense`, the later dense rows may be pending; see `has_dense_rows`.
        """

        def try_begin(now: float) -> float | None:
            if self._data_plane and self.control.is_successor:
                if (start := self._preview_step(self._data_plane)) is None:
                    return math.inf
                on_ready(start)
                return None
            if (plane := self._data_plane) is None or not self._may_proceed(plane, now):
                return math.inf
            if self._must_await_confirmation():
                return math.inf
            if plane.has_steps_left and not plane.can_start_step(allows_pending_dense):
                return math.inf
            if plane.has_steps_left and self.control.is_departing:
                return self._depart(plane, now)
            step_start = self._start_step(plane) if plane.has_steps_left else None
            if step_start is None and self._caller_generation != plane.script_generation:
                self._log_final_absence(plane)
            if not (self.control.is_initial_worker or self._get_caller_data_plane()):
                self.control.last_jump = plane.context.generation, plane.step
            self._caller_generation = plane.script_generation
            self._dense_version = plane.script_generation, plane.step, plane.summary
            self.control.has_script_started = True
            on_ready(step_start)
            return None

        if plane := self._data_plane:
            plane.phases.end_phase(plane.step, "data")
        self._operation = try_begin

    def _preview_step(self, plane: WorkerExchange) -> StepStart | None:
        if (preview := self._move.select_preview(plane)) is None:
            return None
        plane.read_dense(self.dense)
        self._caller_generation, self.control.has_script_started = plane.script_generation, True
        states, steps = self.control.restored_states, (plane.context.first_step, plane.step)
        return StepStart(
            plane.script_generation,
            plane.step,
            self.dense,
            True,
            states,
            False,
            {},
            *steps,
            True,
            preview,
        )

    def hand_over(self, state: WorkerState | str | None, on_ready: Callable[[None], None]) -> None:
        """Leave the open step to a successor. `on_ready` is called only if the move has failed."""
        plane = self._get_caller_data_plane() if self._move.hand_over(state) else None
        self._operation = lambda now: math.inf if plane is self._data_plane else on_ready(None)

    def _depart(self, plane: WorkerExchange, now: float) -> float:
        """Exit between two batches, since only a rollback removes a part of one."""
        if plane.get_oldest_version() < plane.step:  # The private rows follow this version.
            return math.inf
        self._departure_time = min(self._departure_time, now + DEPARTURE_DELAY_S)
        if now < self._departure_time:
            return self._departure_time
        self.control.leave_job("its host has left the job")
        return math.inf

    def has_dense_rows(self, rows: range) -> bool:
        """Return whether `rows` are current, or the step is interrupted. Safe on any thread."""
        plane = self._get_caller_data_plane()
        return plane is None or plane.dense_reads.has_rows(rows)

    def await_dense_rows(self, rows: range, on_ready: Callable[[None], None]) -> None:
        self._operation = lambda now: on_ready(None) if self.has_dense_rows(rows) else math.inf

    def _must_await_confirmation(self) -> bool:
        if must_wait := self.control.is_awaiting_confirmation:
            self.control.enter_generation()
        return must_wait

    def require_sequential_steps(self, step: int, on_ready: Callable[[bool], None]) -> None:
        """Make every worker run each iteration from `step` on; see `SequentialStepsRequired`.

        Call `on_ready` with True once that is certain, or with False after a rollback.
        """
        self.control.require_sequential_steps(step)

        def try_confirm(now: float) -> float | None:
            is_current = self._get_caller_data_plane() is not None
            if is_current and self._must_await_confirmation():
                return math.inf
            on_ready(is_current)
            return None

        self._operation = try_confirm

    def _log_final_absence(self, plane: WorkerExchange) -> None:
        """A worker that rejoins with no step left gets no StepStart from which to log this."""
        context, first_step = plane.context, plane.first_absent_step
        if (step_count := plane.step - first_step) > 0:
            context.events.emit(
                BatchesSkipped(first_step, step_count, context.generation, context.identity.index)
            )

    def _start_step(self, plane: WorkerExchange) -> StepStart:
        generation, checkpoint_step = plane.context.generation, self.control.checkpoint_step
        prefetched_rows = plane.start_step(self.dense)
        self.control.step = plane.step
        needs_state = False
        if checkpoint_step is not None and plane.step >= checkpoint_step:
            needs_state = self._captured_checkpoint != (generation, checkpoint_step)
            self._captured_checkpoint = (generation, checkpoint_step)
        is_restore = plane.script_generation != self._caller_generation
        is_rejoining = is_restore and (
            self.control.lacks_record or not self.control.is_initial_worker
        )
        first_step = plane.context.first_step
        if self._move.has_taken_over:
            self._move.has_taken_over, is_restore = False, True
            is_rejoining = not self.control.is_sequential
            first_step = first_step if is_rejoining else plane.step
        self.control.record_step_start(plane.step)
        states = self.control.restored_states if is_restore else {}
        if is_restore:
            self._restored_step = first_step
        return StepStart(
            plane.script_generation,
            plane.step,
            self.dense,
            is_restore,
            states,
            needs_state,
            prefetched_rows,
            self._restored_step,
            plane.first_absent_step,
            is_rejoining,
            is_handover=self._move.is_handover_step(plane.step),
        )

    def get_partition(self, step: int) -> int:
        """Return the partition to read for `step`; a membership change does not alter an answer."""
        return self.control.get_partition(self._caller_generation, step)

    def prefetch_rows(self, step: int, ids_by_table: dict[str, Ids]) -> dict[str, RowLookup]:
        return self._steps.request_rows(step, ids_by_table) if self._get_caller_data_plane() else {}

    def pull_rows(self, table: str, ids: Ids, on_ready: Callable[[Values], None]) -> None:
        """Call `on_ready` with the rows, or with zeros if the step's generation has ended."""
        lookups: dict[WorkerExchange, RowLookup] = {}

        def request_rows() -> RowLookup | None:
            if (plane := self._get_caller_data_plane()) is None or self._steps.is_resending:
                return None
            if plane not in lookups:
                lookups[plane] = self._steps.request_rows(plane.step, {table: ids})[table]
            return lookups[plane]

        def try_gather(now: float) -> float | None:
            if (rows := request_rows()) is None:
                width = self._layout.segments[self._layout.table_segments[table]].row_width
                on_ready(np.zeros((len(ids), width), np.float32))
            elif (values := rows.gather_rows(ids)) is None:
                return math.inf
            else:
                on_ready(values)
            return None

        request_rows()
        self._operation = try_gather

    def renormalize_rows(self, table: str, ids: Ids, on_ready: Callable[[None], None]) -> None:
        """Call `on_ready` once the shards have done so, or the generation or the job has ended."""
        plane = None

        def try_complete(now: float) -> float | None:
            nonlocal plane
            timer = None
            is_due = plane is None and not self.control.is_successor
            if is_due and (plane := self._get_caller_data_plane()):
                self._renormalizer.replace_requests(plane.context, table, ids)
                self.control.renormalized_version = plane.context.generation, plane.step
                self._steps.exclude_step(plane.step, "has applied max_norm to rows since then")
            if plane and plane is self._data_plane and not self.control.job_outcome:
                timer = self._renormalizer.send_requests(plane.context, now)
            if timer is not None:
                return timer
            on_ready(None)
            return None

        self._operation = try_complete

    def pull_final_rows(
        self, table: str, ids: Ids, on_ready: Callable[[Values], None], now: float
    ) -> None:
        """Like `pull_rows`, after `on_finished`. A timeout closes this node."""
        rows = self._data_plane and self._data_plane.request_final_rows(table, ids)
        deadline = now + FINAL_PULL_TIMEOUT_COUNT * self.context.config.cluster.failure_timeout_s

        def try_gather(now: float) -> float | None:
            if rows and (values := rows.gather_rows(ids)) is not None:
                on_ready(values)
            elif now < deadline:
                return deadline
            else:
                self.release_shards()
            return None

        self._operation = try_gather

    def release_shards(self) -> None:
        self.control.needs_shards = False

    def push_rows(
        self,
        tables: TableGradients,
        hyperparameters: Hyperparameters,
        is_flush: bool,
        norm_limit: NormLimit | None = None,
    ) -> None:
        """`tables` are finite."""
        if plane := self._get_caller_data_plane():
            plane.idle_step_count = self.control.idle_step_count
            self._steps.push_rows(
                tables, hyperparameters, is_flush or self._is_flushed(), norm_limit
            )

    def push_dense_views(self, views: DenseViews) -> None:
        """`views` are finite, and follow `push_rows`."""
        if self._get_caller_data_plane():
            self._steps.push_dense_views(views)

    def _is_flushed(self) -> bool:
        version = self._steps.step + 1
        has_residual = self.context.config.transport.encoding == "compact"
        is_last = has_residual and self._move.is_handover_step(version)
        return is_last or self.control.is_flushed(version)

    def push_gradient(
        self,
        gradient: Gradient,
        hyperparameters: Hyperparameters,
        is_last: bool,
        is_flush: bool,
        now: float,
        norm_limit: NormLimit | None = None,
        awaits_all_workers: bool = False,
        script_s: float | None = None,
        loading_s: float = 0.0,
    ) -> None:
        plane = self._get_caller_data_plane()
        if script_s is not None:  # The new generation has waited for an interrupted step too.
            script_s += self._interrupted_script_s
            self._interrupted_script_s = 0.0 if plane else script_s
        if plane:
            self.control.enter_generation()
            plane.script_s, plane.loading_s, step = script_s, loading_s, self._steps.step
            if (partition := self.get_partition(step)) != plane.context.identity.index:
                self._steps.exclude_step(step, SUBSTITUTION_REASON)
            is_flush = is_flush or awaits_all_workers or self._is_flushed()
            idle_count = self.control.idle_step_count
            push = StepPush(
                gradient, hyperparameters, is_last, is_flush, partition, norm_limit, idle_count
            )
            if (duration_s := plane.measure_script_time(now)) is not None:
                self.control.script_times.add_sample(duration_s, now)
            self._steps.push_gradient(push, now)

    def push_idle_step(self, now: float) -> None:
        if plane := self._get_caller_data_plane():
            self.context.events.emit(IdleStep(plane.context.generation, self._steps.step))
            self.push_gradient(Gradient(*NO_ROWS, {}), [], False, True, now)

    def average_metrics(
        self,
        values: dict[str, float],
        weight: float,
        on_ready: Callable[[Any], None],
        progress: LoopProgress | None = None,
        arrays: EncodedArrays | None = None,
    ) -> None:
        """Call `on_ready` with the weighted means, or with `values` if the generation has ended.

        With `arrays`, it gets `ScriptSession.summed_arrays` instead.
        """
        control = self.control
        if (plane := self._get_caller_data_plane()) is None:
            on_ready(values if arrays is None else arrays)
            return
        control.enter_generation()
        step = control.saved_step if control.job_outcome else self._steps.step
        control.offer_metrics(plane.context.generation, step or 0, values, weight, progress, arrays)

        def try_complete(now: float) -> float | None:
            if control.is_averaging:
                return math.inf
            on_ready(control.averaged_metrics if arrays is None else control.summed_arrays)
            return None

        self._operation = try_complete

    def fetch_buffers(self, index: int, on_ready: Callable[[bytes | None], None]) -> None:
        control, plane = self.control, self._get_caller_data_plane()
        if control.is_successor:
            on_ready(None)
            return
        if plane:
            control.request_buffers(
                BuffersRequested(plane.context.generation, self._steps.step, index)
            )

        def try_complete(now: float) -> float | None:
            if self._get_caller_data_plane() is None:
                on_ready(None)
            elif control.buffer_reply:
                on_ready(control.buffer_reply.buffers)
            else:
                return math.inf
            return None

        self._operation = try_complete

    def submit_state(self, state: WorkerState) -> None:
        if self._get_caller_data_plane():
            self.control.submit_state(state)

    def submit_record(self, record: WorkerState | str) -> None:
        if self._get_caller_data_plane():
            self.control.records.add_record(record)

    def finish(
        self,
        state: WorkerState,
        on_rollback: Callable[[], None],
        on_finished: Callable[[], None] | None = None,
    ) -> None:
        """Report the end of this worker's steps, then wait for the outcome or a new generation.

        With `on_finished`, the shards of a finished job serve rows until `release_shards`.
        """
        self.control.needs_shards = on_finished is not None
        if self._get_caller_data_plane():
            self.control.enter_generation()
            self.control.end_loading()
        reported_plane, self._is_idle = None, True

        def try_report(now: float) -> float | None:
            nonlocal reported_plane
            if (plane := self._get_caller_data_plane()) is None:
                self.release_shards()
                on_rollback()
                return None
            if on_finished and self.control.is_retaining_shards:
                plane.read_dense(self.dense)
                on_finished()
                return None
            plane.record_script_end(now)
            if self.control.is_successor or not self.control.may_leave(plane.step):
                return math.inf
            plane.leave()
            if reported_plane is not plane and plane.is_drained:
                reported_plane = plane
                self.control.step = plane.step
                self.control.report_finished(state)
            return math.inf

        self._operation = try_report

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if isinstance(message, RenormalizationEnded):
            self._renormalizer.handle_reply(message, now)
        elif not isinstance(message, DataPlaneMessage):
            if reason := self._relay_paths.handle_message(source, message, now):
                self.control.leave_job(reason)
            self.control.handle_message(source, message, now)
            self._follow_assignment()
        elif self._data_plane:
            self._data_plane.handle_message(source, message)

    def handle_payload(
        self, source: PeerId, tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
        if self._data_plane:
            self._data_plane.handle_payload(source, tag, payload)

    def _follow_assignment(self) -> None:
        assignment, identity = self.control.assignment, self.control.identity
        if assignment is None or identity is None or assignment is self._assignment:
            return
        previous, self._assignment = self._assignment, assignment
        if self._data_plane and previous and previous.generation == assignment.generation:
            self._data_plane.update_assignment(assignment)
            return
        if self._data_plane:
            self._data_plane.close("rollback")
        context = Context(self.context, identity, assignment, self._layout)
        is_initial = identity.peer_id in assignment.initial_workers
        plane = WorkerExchange(context, is_initial, self.control.script_generation)
        if plane.script_generation == assignment.generation:
            self._steps = RetainedSteps(plane, MAX_REWIND_STEP_COUNT)
        else:
            self._steps.continue_in(plane)
        self._data_plane = plane
        self._move.set_plane(plane)
        self._wait_start_time = self._reader_wait_start_time = None

    def poll(self, now: float) -> float:
        timer = math.inf
        if is_resending := bool(self._data_plane and self._steps.is_resending):
            control = self.control
            self._steps.resend_steps(
                now, lambda step: step < control.get_wait_step(), control.is_flushed
            )
            is_resending = self._steps.is_resending
        if self._operation and not (self.outcome or is_resending):
            timer = self._poll_operation(self._operation, now)
        if self._data_plane:
            self._move.poll(now)
            self._data_plane.limit_empty_steps(self.control.get_wait_step())
            timer = min(timer, self._data_plane.send_pending(now))
            self.control.report_first_step(
                self._data_plane.next_step, self._data_plane.get_oldest_version()
            )
            if self._data_plane.is_established:
                self.control.end_loading()
        timer = min(timer, self.control.poll(now))
        if self.outcome and (plane := self._data_plane):
            if plane.is_drained and self._operation:  # Otherwise the script is using `dense`.
                plane.read_dense(self.dense)
            plane.close("shutdown", self.outcome.exit_code == ExitCode.EVICTED)
            self._data_plane = None
        self.is_closed = self.outcome is not None
        return timer

    def _poll_operation(self, operation: Callable[[float], float | None], now: float) -> float:
        plane = self._data_plane
        if plane and self._wait_start_time is not None:
            plane.wait_s += now - self._wait_start_time
        self._operation = self._wait_start_time = None
        timer = operation(now)
        if timer is None:
            # The callback may have started the next operation.
            return math.inf if self._operation is None else now
        self._operation, self._wait_start_time = operation, now
        return timer
