"""The training loop of a worker process."""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, Self, SupportsFloat, TypeVar

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from ltps.config import DataScope, JobConfig
from ltps.events.training import MetricsLogged
from ltps.protocol.assignment import ExitCode, WorkerState
from ltps.tensors.layout import Ids, Values
from ltps.tensors.model import Initializer
from ltps.torch.batches import BatchSource, FunctionSource, GetIds, RowPrefetcher
from ltps.torch.divergence import MAX_BAD_STEP_COUNT, MAX_FINAL_BAD_STEP_COUNT, DivergenceMonitor
from ltps.torch.loader_source import LoaderSource
from ltps.torch.local_state import LocalState, UserState
from ltps.torch.model_spec import describe_model
from ltps.torch.replica import ModelReplica, estimate_norm
from ltps.torch.schedule import Schedule
from ltps.worker.client import get_current_client
from ltps.worker.node import StepStart

T = TypeVar("T")


def get_job_config() -> JobConfig:
    """Return the running job's configuration, with `--set` options applied."""
    return get_current_client().config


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
        initial_state = self.config.job.initial_state
        self._spec = describe_model(model, self._schedule, initializers or {}, bool(initial_state))
        self._local_state = LocalState(model, self._spec, {} if state is None else state)

        identity = self._client.wait_for_identity()
        self.worker_index = identity.index
        self.worker_count = self.config.cluster.worker_count
        self.site = identity.site
        self.partition_index = identity.index
        self.generation = 0
        self.step_index = 0

        self._initial_values = {
            parameter.name: model.get_parameter(parameter.name).detach().contiguous().numpy()
            for parameter in self._spec.parameters
            if parameter.initializer is None and initial_state is None
        }
        if initial_state is not None and self.worker_index == 0:
            self._local_state.load_initial_buffers(initial_state)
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
        self._is_step_open = False
        self._is_finished = False
        self._connect_hook = model.register_forward_pre_hook(self._connect_before_forward)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        if error_type is not None or self._is_finished:
            return
        if self._source is None:
            raise RuntimeError("the script left the Trainer without a loop over iterate_batches")
        # The script left its loop early, which ends this worker's data.
        is_rolled_back = self._start is not None and self._start.generation != self.generation
        if is_rolled_back or not self._finish():
            # A rollback needs the loop again, so the launcher has to restart the script.
            raise SystemExit(ExitCode.EVICTED)

    def iterate_batches(
        self, source: Callable[[int, int], T] | Iterable[T], epoch_count: int | None = 1
    ) -> Iterator[T]:
        """Yield this worker's batches until the job has finished and is saved.

        Args:
            source: A DataLoader or other iterable over this worker's partition, or a function
                `load_batch(partition_index, step)` that depends only on its arguments.
            epoch_count: Passes over an iterable; None repeats it until `job.step_count`.
        """
        batches = self._open_source(source, epoch_count)
        if self._start is None:  # This process started after the last step.
            states = self._client.get_restored_states()
            self._restore_state(states, min((s.step for s in states.values()), default=0), batches)
        while not self._is_finished:
            if self._start is None:
                if not self._finish():
                    self._begin_step()
                continue
            self._open_step(self._start, batches)
            while self._is_step_open:
                if (batch := batches.take_batch(self.step_index)) is None:
                    self._start, self._is_step_open = None, False
                else:
                    self.partition_index = batch.partition
                    yield batch.value

    def step(self, loss: SupportsFloat | None = None) -> None:
        """Push and clear the gradients, then wait for the parameters of the next step.

        `loss` is logged as the metric "loss", and is the best signal of divergence.
        """
        if not self._is_step_open or self._source is None:
            raise RuntimeError("call trainer.step() at most once per batch of iterate_batches")
        if loss is not None:
            loss = _convert_scalar(loss)
            self.log_metrics({"loss": loss})
        is_last = self._source.end_step(self.step_index)
        self._push_gradient(loss, is_last)
        if not is_last:
            self._prefetcher.load_batches(self._source, self._next_step)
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
        self._client.events.emit(MetricsLogged(self.step_index, "training", scalars))

    def _open_source(self, source: Any, epoch_count: int | None) -> BatchSource:
        if self._source is not None:
            raise RuntimeError("call iterate_batches once; for several epochs, pass epoch_count")
        if epoch_count is not None and epoch_count < 1:
            raise ValueError(f"epoch_count must be at least 1 or None, got {epoch_count}")
        if isinstance(source, Iterable):
            if self._data_scope not in (None, "worker"):
                raise ValueError(
                    "a script that looks up table rows before it passes its DataLoader to "
                    'iterate_batches needs data.scope = "worker"'
                )
            self._source = LoaderSource(
                source, epoch_count, self.worker_index, self.worker_count, self.config.job.seed
            )
            self._connect("worker")
        else:
            if epoch_count != 1:
                raise ValueError("epoch_count applies to iterables, not to a load_batch function")
            self._source = FunctionSource(source, self._client, self.worker_index)
            self._connect(self.config.data.scope)
        return self._source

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
        if self._is_finished:
            raise RuntimeError(
                f"cannot look up {table!r} after the loop, because the shards have stopped; "
                "use job.evaluation_script or the exported model"
            )
        self._connect(self.config.data.scope)
        return self._client.pull_rows(table, ids)

    def _begin_step(self) -> None:
        self._start = self._client.begin_step()
        self._replica.reset_step()

    def _open_step(self, start: StepStart, source: BatchSource) -> None:
        """Enter `start.step`, once the script has run all of its previous iteration."""
        self.generation, self.step_index = start.generation, start.step
        self._schedule.seek_step(start.step)
        if start.is_restore:
            self._restore_state(start.restored_states, start.step, source)
        if start.needs_state:
            self._pending_state = self._capture_state(start.step)
            self._schedule.save_snapshot()
        self._prefetcher.request_rows(source, start.step)
        self._is_step_open = True

    def _push_gradient(self, loss: float | None, is_last: bool) -> None:
        gradient = self._replica.collect_gradient()
        hyperparameters = self._schedule.get_hyperparameters()
        is_finite = self._client.push_gradient(gradient, hyperparameters, is_last)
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

    def _stop_diverged_job(self) -> None:
        self._client.fail(
            ExitCode.DIVERGED,
            f"training diverged: {self._divergence.problem} on worker {self.worker_index}, for "
            f"{self._divergence.bad_step_count} steps up to step {self.step_index}",
        )
        raise SystemExit(ExitCode.DIVERGED)

    def _finish(self) -> bool:
        if self._divergence.bad_step_count >= MAX_FINAL_BAD_STEP_COUNT:
            self._stop_diverged_job()
        self._is_finished = self._client.finish(self._capture_state(self._next_step))
        return self._is_finished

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
        # An earlier incarnation may have trained on the batches of every step since the state.
        source.restore_position(values["position"], max(step - (state.step if state else 0), 0))
        self._divergence = DivergenceMonitor(values["divergence"])
        self._pending_state = None
        self._next_step = step


def _convert_scalar(value: SupportsFloat) -> float:
    return float(value.detach() if isinstance(value, Tensor) else value)
