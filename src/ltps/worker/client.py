"""The blocking interface between a training script's thread and its WorkerNode."""

import contextlib
import functools
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, NoReturn, Protocol

import numpy as np

from ltps.config.schema import DataScope
from ltps.control.optimizer_messages import OptimizerSnapshotProvided, OptimizerSnapshotRequested
from ltps.control.script_messages import FinishRequested, LoopProgress, ScriptPhase
from ltps.control.sequential_messages import SCRIPT_RESTART_REASON
from ltps.control.tensor_sums import EncodedArrays
from ltps.exchange.assignment import ExitCode, OptimizerSnapshot, Outcome, WorkerState
from ltps.exchange.wire.payloads import StepSummary
from ltps.exchange.worker.gradient import DenseViews, Gradient, TableGradients, are_finite
from ltps.exchange.worker.reads import RowLookup
from ltps.link.interfaces import Peer
from ltps.tensors.codec import limits_magnitude
from ltps.tensors.layout import Ids, Layout, Values
from ltps.tensors.model import Hyperparameters, ModelSpec, NormLimit
from ltps.worker.array_spool import ArraySpool
from ltps.worker.child_processes import configure_child_processes
from ltps.worker.control import WorkerControl
from ltps.worker.node import StepStart, WorkerNode
from ltps.worker.optimizer_snapshots import SnapshotSource
from ltps.worker.script_clock import ScriptClock
from ltps.worker.speed import PROBE_INTERVAL_S, measure_probe

OUTCOME_POLL_INTERVAL_S = 0.05


class Scheduler(Protocol):
    def call_soon(self, function: Callable[[float], Any], /) -> None:
        """Call `function(now)` on the node's thread, in call order."""


class JobEndedError(SystemExit):
    """The job ended, or this worker was evicted, during a blocking call."""

    def __init__(self, outcome: Outcome) -> None:
        super().__init__(int(outcome.exit_code))
        self.outcome = outcome


class ScriptRestart(BaseException):
    """Unwinds the script, whose process the launcher then replaces."""


class WorkerClient:
    is_restarting = False
    """Whether `restart_script` has been called."""
    restart_reason = SCRIPT_RESTART_REASON
    has_step_record = False
    """Whether the script has restored a record instead of a checkpoint's state."""
    has_finished = False
    """Whether `finish` has returned True."""
    averaged_norm: tuple[int, float] | None = None
    """The newest clipped step whose result `begin_step` has received, and its gradient's norm."""
    script_clock = ScriptClock()
    """Shared by all instances, since a process runs one script."""
    _control: WorkerControl | None = None
    """None in a subclass that runs a script without a cluster."""

    def __init__(self, node: WorkerNode, loop: Scheduler) -> None:
        self._node = node
        self._loop = loop
        self._control = node.control
        node.control.poll_activity = self.script_clock.poll_activity
        node.control.get_replayed_count = lambda: self.script_clock.replayed_batch_count
        self._identity: Peer | None = None
        self._process_id = os.getpid()
        self._probe_time = time.monotonic() + PROBE_INTERVAL_S
        self._start: StepStart | None = None
        self._requested_rows: dict[str, RowLookup] = {}
        self.on_finished: Callable[[], None] = lambda: None
        self.config = node.context.config
        self.events = node.context.events

    @script_clock.exclude_time()
    def _run_operation(
        self,
        start: Callable[[Callable[[Any], None], float], Any],
        on_wait: Callable[[], None] = lambda: None,
    ) -> Any:
        """Call `start(set_result, now)` on the node's thread and wait for the result."""
        if os.getpid() != self._process_id:
            raise RuntimeError(
                "a child process of a worker cannot look up tables or use the Trainer; "
                "do that in the training loop, or set num_workers=0"
            )
        self._continue_unwinding()
        future: Future[Any] = Future()

        def run(now: float) -> None:
            try:
                start(future.set_result, now)
            except Exception as error:
                future.set_exception(error)

        self._loop.call_soon(run)
        while True:
            try:
                return future.result(OUTCOME_POLL_INTERVAL_S)
            except TimeoutError:
                if self._node.is_closed and self._node.outcome:
                    raise JobEndedError(self._node.outcome) from None
                on_wait()

    def _probe_speed(self) -> None:
        if time.monotonic() >= self._probe_time:
            duration_s, add_sample = measure_probe(), self._node.control.probe_times.add_sample
            self._loop.call_soon(functools.partial(add_sample, duration_s))
            self._probe_time = time.monotonic() + PROBE_INTERVAL_S

    def _continue_unwinding(self) -> None:
        if self.is_restarting:  # A bare `except` has caught the earlier one.
            raise ScriptRestart

    def wait_for_identity(self) -> Peer:
        if self._identity is None:
            identity: Peer = self._run_operation(
                lambda set_result, _: self._node.await_identity(set_result), self._probe_speed
            )
            configure_child_processes(self.config, identity.index)
            self._identity = identity
        return self._identity

    def declare_model(
        self,
        model: ModelSpec,
        initial_values: dict[str, np.ndarray],
        data_scope: DataScope,
        initial_state: WorkerState | None = None,
    ) -> Layout:
        values = ArraySpool(initial_values if self._node.control.saved_step is None else {})
        return self._run_operation(
            lambda set_result, _: set_result(
                self._node.declare_model(model, values, data_scope, initial_state)
            )
        )

    def restart_script(self, is_replay: bool = False) -> NoReturn:
        """Run the script again in a new process, since it may have changed anything in this one.

        The job rolls back, unless `is_replay` only asks for another way to the same record.
        """
        self.is_restarting = True
        if is_replay and self.has_step_record:
            self.restart_reason = "its script needs another run to reach the data position"
        raise ScriptRestart

    def restrict_data_scope(self, data_scope: DataScope) -> None:
        """Replace the `data_scope` of `declare_model` with a narrower one."""
        self._loop.call_soon(lambda _: self._node.restrict_data_scope(data_scope))

    def require_sequential_steps(self, step: int) -> bool:
        """Wait until no worker can miss an iteration from `step` on. False after a rollback."""
        return self._control is None or self._run_operation(
            lambda set_result, _: self._node.require_sequential_steps(step, set_result)
        )

    def get_launch_id(self) -> str | None:
        """Return what identifies this start of the whole job, across rollbacks and restarts."""
        identity = self._control and self._control.run_identity
        return identity.launch_id if identity else None

    def get_dense(self) -> Values:
        """Return the array that every StepStart refers to."""
        return self._node.dense

    def get_generation(self) -> int:
        """Return that of `get_restored_states`."""
        assignment = self._control and self._control.assignment
        return assignment.generation if assignment else 0

    def get_restored_states(self) -> dict[int, WorkerState]:
        return self._node.control.restored_states

    def begin_step(self, allows_pending_dense: bool = False) -> StepStart | None:
        """Wait until parameters are current. Return None if no step is left."""
        self._requested_rows = {}
        self._start = self._run_operation(
            lambda set_result, _: self._node.begin_step(set_result, allows_pending_dense)
        )
        self.averaged_norm = self._node.get_averaged_norm()
        return self._start

    @property
    def has_pending_dense(self) -> bool:
        """Whether some rows of `StepStart.dense` are not yet current."""
        return self._control is not None and not self._node.has_dense_rows(range(sys.maxsize))

    def wait_for_dense_rows(self, rows: range) -> None:
        """Wait until `rows` of `StepStart.dense` are current, or the step is interrupted.

        After `begin_step(allows_pending_dense=True)`, all rows precede the step's first push.
        """
        if self._control and not self._node.has_dense_rows(rows):
            self._run_operation(lambda set_result, _: self._node.await_dense_rows(rows, set_result))

    def set_snapshot_source(self, source: SnapshotSource) -> None:
        if self._control:
            self._control.optimizer_snapshots.source = source

    def get_dense_version(self) -> tuple[int, int, StepSummary | None] | None:
        """Return the generation and version that `begin_step` has read, unless that has ended."""
        return self._node.get_dense_version() if self._control else None

    def set_weights_checksum(self, checksum: int) -> None:
        self._loop.call_soon(lambda _: self._node.set_weights_checksum(checksum))

    def fetch_optimizer_snapshot(
        self, request: OptimizerSnapshotRequested
    ) -> OptimizerSnapshotProvided | None:
        """Return None if a rollback has interrupted the step."""
        return self._run_operation(
            lambda set_result, _: self._node.fetch_optimizer_snapshot(request, set_result)
        )

    def get_final_snapshot(self) -> OptimizerSnapshot | None:
        """Once the job has finished, return its weights unless this worker has them."""
        reply = self._control.optimizer_snapshots.reply if self._control else None
        return reply.snapshot if reply and reply.request.final_checksum is not None else None

    def is_step_interrupted(self) -> bool:
        return self._node.is_step_interrupted()

    def get_partition(self, step: int) -> int:
        return self._node.get_partition(step)

    def prefetch_rows(self, step: int, ids_by_table: dict[str, Ids]) -> None:
        """Start pulling the rows with ascending ids for a future `step`."""
        self._loop.call_soon(lambda _: self._node.prefetch_rows(step, ids_by_table))

    def request_current_rows(self, step: int, ids_by_table: dict[str, Ids]) -> None:
        """Start pulling rows as lookups in `step` would read them, with one request per shard."""
        lookups = self._requested_rows = {}
        self._loop.call_soon(lambda _: lookups.update(self._node.prefetch_rows(step, ids_by_table)))

    @script_clock.exclude_time()
    def pull_rows(self, table: str, ids: Ids) -> Values:
        """Return the rows with ascending `ids` for the current step, for reading only."""
        rows = self._start and self._start.prefetched_rows.get(table)
        # The node's thread is busy sending the previous gradient, so avoid waiting for it.
        values = rows.gather_rows(ids) if rows else None
        if values is None and (requested_rows := self._requested_rows.get(table)):
            values = requested_rows.gather_rows(ids)
        if values is None:
            values = self._run_operation(
                lambda set_result, _: self._node.pull_rows(table, ids, set_result)
            )
        return values

    def renormalize_rows(self, table: str, ids: Ids) -> None:
        """Wait until the shards have applied the table's `max_norm` to `ids` (unique)."""
        if self._control:
            self._run_operation(
                lambda set_result, _: self._node.renormalize_rows(table, ids, set_result)
            )

    def pull_final_rows(self, table: str, ids: Ids) -> Values:
        """Like `pull_rows`, between `finish(retain_shards=True)` and `release_shards`."""
        return self._run_operation(functools.partial(self._node.pull_final_rows, table, ids))

    @script_clock.exclude_time()
    def push_rows(
        self,
        tables: TableGradients,
        hyperparameters: Hyperparameters,
        is_flush: bool,
        norm_limit: NormLimit | None = None,
    ) -> bool:
        """Send the final gradients of `tables`, which the step's `push_gradient` then omits.

        Call this at most once per step. Return False, and send nothing, if one is not finite.
        `is_flush` is true if that `push_gradient` has `is_flush` or `awaits_all_workers`.
        Both calls have the same `norm_limit`.
        """
        self._continue_unwinding()
        if is_finite := are_finite(values for _, values in tables.values()):
            self._loop.call_soon(
                lambda _: self._node.push_rows(tables, hyperparameters, is_flush, norm_limit)
            )
        return is_finite

    @script_clock.exclude_time()
    def push_dense_views(self, views: DenseViews) -> bool:
        """Like `push_rows`, after it and any number of times, for `Gradient.dense_views`."""
        if is_finite := are_finite(values for _, values in views):
            self._loop.call_soon(lambda _: self._node.push_dense_views(views))
        return is_finite

    @script_clock.exclude_time()
    def push_gradient(
        self,
        gradient: Gradient,
        hyperparameters: Hyperparameters,
        is_last: bool = False,
        is_flush: bool = False,
        norm_limit: NormLimit | None = None,
        awaits_all_workers: bool = False,
    ) -> bool:
        """Queue `gradient`. Return False if it is refused as non-finite.

        `is_flush` marks a step that may be the last, so that it leaves no residual.
        `norm_limit` is the `max_norm` and `norm_type` with which to clip the averaged gradient.
        `awaits_all_workers` makes the step wait for every worker, as a flush does.
        """
        self._continue_unwinding()
        gradient = gradient.refuse_non_finite(limits_magnitude(norm_limit))
        self._loop.call_soon(
            functools.partial(
                self._node.push_gradient,
                gradient,
                hyperparameters,
                is_last,
                is_flush,
                norm_limit=norm_limit,
                awaits_all_workers=awaits_all_workers,
                script_s=self.script_clock.pop_elapsed_time(),
                loading_s=self.script_clock.pop_loading_time(),
            )
        )
        # Until the loop has sent the gradient, the script's Python code would delay it.
        self._run_operation(lambda set_result, _: self._loop.call_soon(set_result))
        return not gradient.refused_row_count

    def hand_over(self, encode: Callable[[], WorkerState | str]) -> None:
        """Answer `StepStart.is_handover`. It returns only if this worker must compute the step.

        `encode` returns the state before the step, or why no successor could continue from it.
        """
        state = encode() if self._node.control.is_sequential else None
        self._run_operation(lambda set_result, _: self._node.hand_over(state, set_result))

    def submit_state(self, state: WorkerState) -> None:
        self._loop.call_soon(lambda _: self._node.submit_state(state))

    def submit_record(self, record: WorkerState | str) -> None:
        """Provide the state from which a successor can compute `record.step`, or why none can."""
        if self._control:
            self._loop.call_soon(lambda _: self._node.submit_record(record))

    def is_checkpoint_step(self, step: int) -> bool:
        return self._control is not None and self._control.flushed_version == step

    def offer_state(
        self, generation: int, step: int, encode: Callable[[], WorkerState] | None
    ) -> None:
        """Provide the state before `step`, in case the job stops while the script is busy."""
        if self._control:
            self._control.offers.add_offer(generation, step, encode)

    def offer_buffers(self, generation: int, step: int, encode: Callable[[], WorkerState]) -> None:
        """Like `offer_state`, for a state that serves `fetch_buffers` but no checkpoint."""
        if self._control:
            self._control.offers.add_validation_offer(generation, step, encode)

    def request_finish(self, generation: int, step: int, reason: str) -> None:
        """Ask all workers, this one included, not to start `step`."""
        if control := self._control:
            request = FinishRequested(step, reason, generation)
            if step < control.finish_step:
                control.finish_request = request
            self._loop.call_soon(lambda _: control.request_finish(request))

    def fetch_buffers(self, index: int) -> bytes | None:
        """Return the buffers of worker `index`, if that has trained the previous step."""
        if self._control is None:
            return None
        return self._run_operation(
            lambda set_result, _: self._node.fetch_buffers(index, set_result)
        )

    def is_finish_requested(self, step: int) -> bool:
        return self._control is not None and step >= self._control.finish_step

    def set_loop_progress(self, progress: LoopProgress | None, idle_step_count: int = 0) -> None:
        if self._control:
            self._control.loop_progress, self._control.idle_step_count = progress, idle_step_count

    def push_idle_step(self) -> None:
        """Let the current step close without a batch of this worker."""
        self._loop.call_soon(self._node.push_idle_step)

    def mark_metrics_outdated(self) -> None:
        """Keep the next `average_metrics` from selecting a checkpoint."""
        if self._control:
            self._control.has_outdated_metrics = True

    def average_metrics(
        self,
        values: dict[str, float],
        weight: float,
        progress: LoopProgress | None,
        record_result: Callable[[Any], None],
        arrays: EncodedArrays | None = None,
        phase: ScriptPhase = "between_steps",
    ) -> Any:
        """Return the means, or the sums of `arrays`; see `WorkerNode.average_metrics`.

        Return None if another worker needs the current step to reach `progress`. `record_result`
        gets any other result before the node can answer a later announcement of a checkpoint.
        """
        if self._control is None:
            record_result(result := values if arrays is None else arrays)
            return result
        self._control.script_phase = phase

        def finish_call(set_result: Callable[[Any], None], result: Any) -> None:
            if result is not None:
                record_result(result)
            set_result(result)

        return self._run_operation(
            lambda set_result, _: self._node.average_metrics(
                values, weight, functools.partial(finish_call, set_result), progress, arrays
            )
        )

    def finish(self, state: WorkerState, retain_shards: bool = False) -> bool:
        """Return True once the job has finished and is saved, or False after a rollback."""
        try:
            self.has_finished = self._run_operation(
                lambda set_result, _: self._node.finish(
                    state,
                    functools.partial(set_result, False),
                    functools.partial(set_result, True) if retain_shards else None,
                )
            )
        except JobEndedError as error:
            if error.outcome.exit_code != ExitCode.FINISHED:
                raise
            self.has_finished = True
        if self.has_finished:
            self.on_finished()
        return self.has_finished

    def is_job_stopping(self) -> bool:
        return self._control is not None and self._control.is_job_stopping

    def wait_for_job_end(self, timeout_s: float) -> None:
        """Raise JobEndedError once the node has closed, or return after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            if self._node.is_closed and self._node.outcome:
                raise JobEndedError(self._node.outcome)
            time.sleep(OUTCOME_POLL_INTERVAL_S)

    def release_shards(self) -> None:
        """After `finish` has returned True, let the servers exit and wait for the node to close."""
        with contextlib.suppress(JobEndedError):
            self._run_operation(lambda *_: self._node.release_shards())

    def fail(self, exit_code: ExitCode, reason: str) -> None:
        """End the job."""
        self._loop.call_soon(lambda _: self._node.control.report_failure(exit_code, reason))


_current_client: WorkerClient | None = None


def set_current_client(client: WorkerClient) -> None:
    global _current_client
    _current_client = client


def has_current_client() -> bool:
    return _current_client is not None


def get_current_client() -> WorkerClient:
    if _current_client is None:
        raise RuntimeError("this process is no ltps worker")
    return _current_client
