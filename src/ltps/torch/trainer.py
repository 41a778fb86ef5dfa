"""The training loop of a worker process."""

import functools
import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, Self, SupportsFloat, TypeVar

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from ltps.config.schema import DataScope, JobConfig
from ltps.exchange.assignment import ExitCode, Outcome, WorkerState
from ltps.logs.table_events import ModelNotice
from ltps.logs.training_events import BatchesSkipped, MetricsLogged, StepCountEstimated
from ltps.tensors.layout import Ids, Values
from ltps.tensors.model import Initializer
from ltps.torch.batches import BatchSource, FunctionSource, GetIds, RowPrefetcher
from ltps.torch.dense_embeddings import describe_large_embeddings
from ltps.torch.divergence import MAX_BAD_STEP_COUNT, MAX_FINAL_BAD_STEP_COUNT, DivergenceMonitor
from ltps.torch.initial_values import collect_initial_values
from ltps.torch.loader_source import LoaderSource
from ltps.torch.local_state import LocalState, UserState
from ltps.torch.model_spec import describe_model
from ltps.torch.replica import ModelReplica, estimate_norm
from ltps.torch.schedule import Schedule
from ltps.worker.client import JobEndedError, get_current_client
from ltps.worker.node import StepStart

T = TypeVar("T")

MAX_EMPTY_LOOP_COUNT = 10_000
"""Ends a `while True` epoch loop, which would otherwise keep a finished job running."""


def get_job_config() -> JobConfig:
    """Return the running job's configuration, with `--set` options applied."""
    return get_current_client().config


def get_worker_count() -> int:
    """Return the number of workers and of data partitions."""
    return get_job_config().cluster.worker_count


def get_worker_index() -> int:
    """Return this worker's index, for scripts that need it before they build a Trainer."""
    return get_current_client().wait_for_identity().index


class Trainer:
    """Trains `model` on the cluster that started this script; see docs/training.md.

    Args:
        model: Converted in place. The weights of `sparse=True` embeddings move to the shards.
        optimizers: Describe the updates, which the shards apply.
        schedulers: Stepped by the Trainer, once per step.
        state: Saved in checkpoints and restored in place. An object with `state_dict` and
            `load_state_dict`, or a dict of such objects and plain values.
        initializers: Initial distributions by parameter name, for meta-device parameters.
        get_ids: Maps a batch to the ids that it looks up, by table name, to prefetch their rows.

    Attributes:
        step_index: The step of the latest batch. It counts from 0, jumps forward when this
            worker lags, and rewinds on a rollback.
        partition_index: The data partition of the latest batch.
        generation: Increases with every rollback and resume.
        is_finished: Whether the job has finished and is saved.
        is_skipping: Whether an earlier run completed the epoch of the latest `iterate_batches`.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizers: Optimizer | Sequence[Optimizer],
        schedulers: LRScheduler | Sequence[LRScheduler] = (),
        state: UserState | None = None,
        initializers: Mapping[str, Initializer] | None = None,
        get_ids: GetIds | None = None,
    ) -> None:
        self._client = get_current_client()
        self.config = self._client.config
        self._schedule = Schedule(
            [optimizers] if isinstance(optimizers, Optimizer) else list(optimizers),
            [schedulers] if isinstance(schedulers, LRScheduler) else list(schedulers),
        )
        job = self.config.job
        self._spec = describe_model(
            model, self._schedule, initializers or {}, job.has_warm_start(), job.seed
        )
        self._local_state = LocalState(model, self._spec, {} if state is None else state)

        identity = self._client.wait_for_identity()
        self.worker_index = identity.index
        self.worker_count = self.config.cluster.worker_count
        self.site = identity.site
        self.partition_index = identity.index
        self.generation = 0
        self.step_index = 0

        try:
            self._initial_values = collect_initial_values(model, self._spec, job)
        except ValueError as error:
            self._stop_job(ExitCode.INVALID_INPUT, str(error))
        for message in describe_large_embeddings(model, self._spec) if not identity.index else ():
            self._client.events.emit(ModelNotice(message, is_warning=True))
        self._schedule.disable_local_updates()
        self._replica = ModelReplica(model, self._spec, self._pull_rows)
        tables = {
            name: self._replica.tables[parameter.name]
            for parameter in self._spec.parameters
            for name in (parameter.name, *parameter.aliases)
            if parameter.is_table
        }
        self._prefetcher = RowPrefetcher(get_ids, tables, self._client)
        self._divergence = DivergenceMonitor()
        self._data_scope: DataScope | None = None
        self._source: BatchSource | None = None
        self._start: StepStart | None = None
        """The step that the parameters are for; None once no step is left."""
        self._pending_state: WorkerState | None = None
        self._next_step = 0
        self._estimated_step_count = 0
        self._empty_loop_counter = itertools.count(1)
        self._is_step_open = False
        self._is_entered = False
        self._is_last_loop = False
        self.is_skipping = False
        self.is_finished = False
        self._connect_hook = model.register_forward_pre_hook(self._connect_before_forward)

    def __enter__(self) -> Self:
        self._is_entered = True
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self._is_entered = False
        if self.is_finished:
            self._client.release_shards()
            self._replica.reset_step()
        elif error_type is None:
            self._finish_after_loops()

    def iterate_batches(
        self, source: Callable[[int, int], T] | Iterable[T], epoch_count: float | None = None
    ) -> Iterator[T]:
        """Yield this worker's batches.

        Args:
            source: A DataLoader or other iterable over this worker's partition, or a function
                `load_batch(partition_index, step)` that depends only on its arguments.
            epoch_count: Passes over an iterable; `math.inf` repeats it until `job.step_count`.
                Without it, a call is one epoch, and the `with` block may contain more calls.
                With it, or with a function, the loop ends once the job has finished and is saved.
        """
        batches = self._open_source(source, epoch_count)
        if self._start is None and not self.generation and not self.is_finished:
            # This process started after the last step.
            states = self._client.get_restored_states()
            self._restore_state(states, min((s.step for s in states.values()), default=0), batches)
        while not self.is_finished:
            if (start := self._start) is None:
                self._finish()
            elif not self._is_step_open:
                yield from self._resume_epoch(start, batches)
                if not (self._is_last_loop or batches.peek_batches(start.step, 0)):
                    return
                self._open_step(start, batches)
            elif batch := batches.take_batch(self.step_index):
                self.partition_index = batch.partition
                prefetch_rows = functools.partial(self._client.prefetch_rows, self.step_index)
                self._replica.request_predicted_rows(batch.value, prefetch_rows)
                yield batch.value
            elif self._is_last_loop:
                self._start, self._is_step_open = None, False
            else:
                return
        if not self.generation and not self._is_last_loop and isinstance(source, Iterable):
            self.is_skipping = True
            yield from itertools.islice(source, 1)

    def step(self, loss: SupportsFloat | None = None) -> None:
        """Push and clear the gradients, then wait for the parameters of the next step.

        `loss` is logged as the metric "loss", and is the best signal of divergence.
        """
        if self.is_skipping:
            return
        if not self._is_step_open or self._source is None:
            raise RuntimeError("call trainer.step() at most once per batch of iterate_batches")
        if loss is not None:
            loss = _convert_scalar(loss)
            self.log_metrics({"loss": loss})
        is_loop_end = self._source.end_step(self.step_index)
        self._push_gradient(loss, is_loop_end)
        if not is_loop_end:
            self._prefetcher.load_batches(self._source, self._next_step)
            self._log_step_count_estimate()
        self._begin_step()

    def clip_gradient_norm(self, max_norm: float, norm_type: float = 2.0) -> float:
        """Scale this worker's gradients, tables included, to a total norm of at most `max_norm`.

        Returns the norm before clipping.
        """
        if not (max_norm > 0 and norm_type > 0):
            raise ValueError(f"max_norm={max_norm} and norm_type={norm_type} must be positive")
        return self._replica.clip_gradient_norm(max_norm, norm_type)

    def log_metrics(self, values: Mapping[str, SupportsFloat]) -> None:
        """Record scalars for the current step. Name a slice "metric/slice"."""
        scalars: dict[str, float | None] = {
            str(name): _convert_scalar(value) for name, value in values.items()
        }
        # The lookups of a step that a rollback interrupts return zeros.
        if not (self.is_skipping or (self._is_step_open and self._client.is_step_interrupted())):
            self._client.events.emit(MetricsLogged(self.step_index, "training", scalars))

    def _open_source(self, source: Any, epoch_count: float | None) -> BatchSource:
        is_iterable = isinstance(source, Iterable)
        if self._is_last_loop or (self._source is not None and not is_iterable):
            raise RuntimeError(
                "to call iterate_batches repeatedly, pass an iterable and omit epoch_count"
            )
        if epoch_count is not None and not is_iterable:
            raise ValueError("epoch_count applies to iterables, not to a load_batch function")
        if epoch_count is not None and epoch_count < 1:
            raise ValueError(f"epoch_count must be at least 1, got {epoch_count}")
        self._is_last_loop = not (is_iterable and epoch_count is None and self._is_entered)
        if not is_iterable:
            self._source = FunctionSource(source, self._client, self.worker_index)
            self._connect(self.config.data.scope)
            return self._source
        if not isinstance(self._source, LoaderSource):
            self._source = LoaderSource(self.worker_index, self.worker_count, self.config.job.seed)
        if not self.is_finished:
            self._source.open_epochs(source, epoch_count or 1)
        elif (count := next(self._empty_loop_counter)) > MAX_EMPTY_LOOP_COUNT:
            raise RuntimeError(
                f"iterate_batches was called {count} times after job.step_count was reached; "
                "leave the epoch loop once trainer.is_finished"
            )
        self._connect("worker")
        if self._data_scope != "worker":
            self._data_scope = "worker"
            self._client.restrict_data_scope("worker")
        return self._source

    @torch.inference_mode(False)  # The first use may be a validation pass.
    def _connect(self, data_scope: DataScope) -> None:
        """Join the job. This waits for the first use, because a DataLoader decides `data_scope`."""
        if self._data_scope is not None:
            return
        self._data_scope = data_scope
        self._connect_hook.remove()
        self._initial_state = self._capture_state(0)
        layout = self._client.declare_model(
            self._spec, self._initial_values, data_scope, self._initial_state
        )
        self._initial_values = {}
        self._replica.bind_snapshot(layout, self._client.get_dense())
        self._begin_step()

    def _connect_before_forward(self, *_: object) -> None:
        if self._replica.tables:
            self._connect(self.config.data.scope)

    def _pull_rows(self, table: str, ids: Ids) -> Values:
        if not self.is_finished:
            self._connect(self.config.data.scope)
            return self._client.pull_rows(table, ids)
        try:
            return self._client.pull_final_rows(table, ids)
        except JobEndedError:
            cause = "do not answer" if self._is_entered else "stop at the end of the `with` block"
            raise RuntimeError(
                f"cannot look up {table!r}: the job has finished and the shards {cause}; "
                "use job.evaluation_script or the exported model"
            ) from None

    def _begin_step(self) -> None:
        self._start = self._client.begin_step()
        self._replica.reset_step()

    def _resume_epoch(self, start: StepStart, source: BatchSource) -> Iterator[Any]:
        """Apply a pending restore. If it skips this epoch, yield one batch without training on it.

        That batch defines the variables, such as `loss`, that the script reads after its loop.
        """
        if start.generation == self.generation:
            return
        self.step_index = start.step
        self._restore_state(start.restored_states, start.step, source)
        if source.skipped_sample is None or self._is_last_loop:
            self.generation, self.is_skipping = start.generation, False
        else:
            self.is_skipping = True
            yield from (batch.value for batch in source.skipped_sample)
            self._restore_state(start.restored_states, start.step, source)

    def _open_step(self, start: StepStart, source: BatchSource) -> None:
        """Enter `start.step`, once the script has run all of its previous iteration."""
        self.step_index = start.step
        self._schedule.seek_step(start.step)
        if start.needs_state:
            self._pending_state = self._capture_state(start.step)
            self._schedule.save_snapshot()
        self._prefetcher.request_rows(source, start.step)
        self._is_step_open = True

    def _push_gradient(self, loss: float | None, is_loop_end: bool) -> None:
        gradient = self._replica.collect_gradient()
        hyperparameters = self._schedule.get_hyperparameters()
        is_last = is_loop_end and self._is_last_loop
        is_finite = self._client.push_gradient(gradient, hyperparameters, is_last, is_loop_end)
        self._is_step_open = False
        self._next_step = self.step_index + 1
        if loss is None:
            self._divergence.record_gradient_norm(
                estimate_norm(gradient) if is_finite else math.nan
            )
        else:
            self._divergence.record_loss(loss, is_finite)
        if self._divergence.bad_step_count >= MAX_BAD_STEP_COUNT:
            self._stop_diverged_job()
        # A checkpoint needs this worker's state, so none is saved while the loss is bad.
        if self._pending_state is not None and not self._divergence.problem:
            self._client.submit_state(self._pending_state)
            self._pending_state = None

    def _log_step_count_estimate(self) -> None:
        if not (self._is_last_loop and isinstance(self._source, LoaderSource)):
            return
        remaining_count = self._source.estimate_remaining_steps()
        if remaining_count and self._next_step + remaining_count != self._estimated_step_count:
            self._estimated_step_count = self._next_step + remaining_count
            self._client.events.emit(StepCountEstimated(self._estimated_step_count))

    def _stop_job(self, exit_code: ExitCode, reason: str) -> None:
        self._client.fail(exit_code, reason)
        raise JobEndedError(Outcome(exit_code, reason))

    def _stop_diverged_job(self) -> None:
        self._stop_job(
            ExitCode.DIVERGED,
            f"training diverged: {self._divergence.problem} on worker {self.worker_index}, for "
            f"{self._divergence.bad_step_count} steps up to step {self.step_index}",
        )

    def _finish(self) -> WorkerState:
        """Wait for the end of the job, or for a rollback's first step. Return the final state."""
        if self._divergence.bad_step_count >= MAX_FINAL_BAD_STEP_COUNT:
            self._stop_diverged_job()
        state = self._capture_state(self._next_step)
        retain_shards = self._is_entered and bool(self._replica.tables)
        self.is_finished = self._client.finish(state, retain_shards)
        if self.is_finished:
            self._replica.reset_step()
        else:
            self._begin_step()
        return state

    def _finish_after_loops(self) -> None:
        if self._source is None:
            raise RuntimeError("the script left the Trainer without a loop over iterate_batches")
        final_state = None
        while not self.is_finished:
            if (start := self._start) and start.generation != self.generation:
                if self.is_skipping:
                    self._restore_state(start.restored_states, start.step, self._source)
                elif not final_state or start.restored_states.get(self.worker_index) != final_state:
                    self._client.restart_script()
                self.generation, self._next_step = start.generation, start.step
                self.is_skipping = False
            final_state = self._finish()

    def _capture_state(self, step: int) -> WorkerState:
        values = {
            "position": None if self._source is None else self._source.get_position(),
            "divergence": self._divergence.initial_values,
        }
        return self._local_state.capture_state(step, values)

    def _restore_state(
        self, states: Mapping[int, WorkerState], step: int, source: BatchSource
    ) -> None:
        is_own = self.worker_index in states
        state = states[self.worker_index if is_own else min(states)] if states else None
        if state is None or state.step == 0:
            values = self._local_state.restore_state(self._initial_state, is_own=True)
            if state is not None:  # As in DistributedDataParallel, buffers start from worker 0's.
                self._local_state.restore_buffers(state)
        else:
            values = self._local_state.restore_state(state, is_own)
        if not self.is_skipping:
            self._restore_position(source, values["position"], state.step if state else 0)
        self._replica.reset_step()
        self._divergence = DivergenceMonitor(values["divergence"])
        self._pending_state = None
        self._next_step = step

    def _restore_position(self, source: BatchSource, position: Any, position_step: int) -> None:
        """Advance `position` past every batch that an earlier incarnation may have trained on.

        A partition that was trained on in this generation stays aligned with the other workers'.
        Any other, as after a script's restart for a rollback, is read from the restored step on.
        """
        step = first_absent_step = position_step
        if start := self._start:
            step = start.step if start.first_absent_step > start.first_step else start.first_step
            first_absent_step = max(start.first_absent_step, position_step)
        if not source.restore_position(position, max(step - position_step, 0)):
            self._client.restart_script()
        if step > first_absent_step:
            self._client.events.emit(BatchesSkipped(first_absent_step, step - first_absent_step))


def _convert_scalar(value: SupportsFloat) -> float:
    return float(value.detach() if isinstance(value, Tensor) else value)
