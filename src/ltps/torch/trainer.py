"""The training loop of a worker process."""

import functools
import math
import sys
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from typing import Any, Self, SupportsFloat, TypeVar

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from ltps.checkpoint.evaluated_checkpoint import describe_stop, get_current_checkpoint
from ltps.config.schema import DataScope, JobConfig
from ltps.exchange.assignment import ExitCode
from ltps.exchange.rewind_limits import find_rewind_obstacle
from ltps.logs.table_events import ModelNotice
from ltps.logs.training_events import MetricsLogged
from ltps.tensors.layout import Ids, Values
from ltps.tensors.model import Initializer
from ltps.torch.data.batches import GetIds, RowPrefetcher
from ltps.torch.job_client import open_client
from ltps.torch.model.clipped_gradients import ClippedGradients
from ltps.torch.model.dense_embeddings import describe_large_embeddings, find_table_candidates
from ltps.torch.model.gradient_edits import GradientMonitor
from ltps.torch.model.initial_values import collect_initial_values, update_dense_values
from ltps.torch.model.model_spec import describe_model
from ltps.torch.model.optimizers.worker_optimizers import WorkerOptimizers
from ltps.torch.model.overlap.splitter import BackwardSplitter
from ltps.torch.model.parameter_audit import ParameterAudit, get_parameter_names
from ltps.torch.model.replica import ModelReplica
from ltps.torch.model.schedule import Schedule
from ltps.torch.model.script_optimizers import adopt_backward_optimizers
from ltps.torch.restore.local_state import LocalState, Stateful, UserState
from ltps.torch.restore.loop_counters import BatchIterator, LoopCounters
from ltps.torch.restore.loop_draws import record_validation
from ltps.torch.training_loop import TrainingLoop
from ltps.torch.validation.metric_averaging import MetricAverager
from ltps.torch.validation.monitor import ValidationMonitor
from ltps.torch.validation.pooled_metrics import MetricPool
from ltps.torch.validation.tensor_encoding import decode_tensors, encode_tensor
from ltps.torch.validation.validated_buffers import ValidatedBuffers
from ltps.torch.validation.validated_weights import ValidatedWeights
from ltps.torch.worker_steps import WorkerSteps, fail_job
from ltps.worker.child_processes import read_inherited_job
from ltps.worker.client import JobEndedError
from ltps.worker.control import SECOND_TRAINER_MESSAGE

T = TypeVar("T")


def get_job_config() -> JobConfig:
    """Return the running job's configuration, with `--set` options applied."""
    if checkpoint := get_current_checkpoint():
        return checkpoint.config
    return job[0] if (job := read_inherited_job()) else open_client().config


def get_worker_count() -> int:
    """Return the number of workers and of data partitions."""
    return get_job_config().cluster.worker_count


def get_worker_index() -> int:
    """Return this worker's index, for scripts that need it before they build a Trainer."""
    if job := read_inherited_job():
        return job[1]
    _refuse_evaluation_script("get_worker_index")
    return open_client().wait_for_identity().index


def _refuse_evaluation_script(name: str) -> None:
    if get_current_checkpoint():
        raise RuntimeError(f"job.evaluation_script is no worker, so it cannot call {name}")


class Trainer:
    """Trains `model` on the cluster that started this script; see docs/training.md.

    Args:
        model: Converted in place. The weights of `sparse=True` embeddings move to the shards.
        optimizers: The shards run those that they have, and every worker runs any other.
        schedulers: Stepped by the Trainer, once per step. One that the script steps, per epoch
            or with a metric, is an entry of `state` instead.
        state: Saved in checkpoints and restored in place. An object with `state_dict` and
            `load_state_dict`, or a dict of such objects and plain values.
        initializers: Initial distributions by parameter name, for meta-device parameters.
        get_ids: Maps a batch to the ids that it looks up, by table name, to prefetch their rows.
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
        _refuse_evaluation_script("Trainer")
        self._client = open_client()
        if self._client.has_finished:
            raise RuntimeError(SECOND_TRAINER_MESSAGE)
        self.config = self._client.config
        optimizers = [optimizers] if isinstance(optimizers, Optimizer) else list(optimizers)
        schedulers = [schedulers] if isinstance(schedulers, LRScheduler) else list(schedulers)
        backward_optimizers = adopt_backward_optimizers(model)
        for items in backward_optimizers.values():
            optimizers += [item for item in items if item not in optimizers]
        entries = state.values() if isinstance(state, Mapping) else []
        self._schedule = Schedule(
            optimizers,
            schedulers,
            [{} if state is None else state, *(e for e in entries if isinstance(e, Stateful))],
            get_parameter_names(model),
            self._client.events.emit,
            find_table_candidates(model),
        )
        optimizers = self._schedule.optimizers
        job = self.config.job
        self._spec = describe_model(
            model, self._schedule, initializers or {}, job.has_warm_start(), job.seed
        )
        local_state = LocalState(model, self._spec, state, self._schedule)

        identity = self._client.wait_for_identity()
        self.worker_index = identity.index
        self.worker_count = self.config.cluster.worker_count
        self.site = identity.site

        try:
            self._initial_values = collect_initial_values(model, self._spec, job)
        except ValueError as error:
            fail_job(self._client, ExitCode.INVALID_INPUT, str(error))
        for message in describe_large_embeddings(model, self._spec) if not identity.index else ():
            self._emit_warning(message)
        self._schedule.disable_local_updates()
        self._schedule.record_tables(self._spec)
        self._replica = ModelReplica(model, self._spec, self._pull_rows, self.worker_count)
        if self._spec.has_worker_optimizers:  # They need all tiles, so no value can be pending.
            names = get_parameter_names(model)
            self._replica.worker_optimizers = WorkerOptimizers(self._client, self._schedule, names)
        else:
            self._replica.pending.allow_deferral(self, model, optimizers)
        self._audit = ParameterAudit(model, optimizers, backward_optimizers, self._emit_warning)
        trained = {
            index: item.name
            for index, item in enumerate(self._spec.parameters)
            if item.group_index is not None
        }
        self._trained_ids = {key: id(model.get_parameter(name)) for key, name in trained.items()}
        self._gradient_monitor = GradientMonitor(
            {model.get_parameter(name): name for name in trained.values()},
            self.worker_count,
            self.clip_gradient_norm,
            self._cancel_clipping,
            backward_optimizers,
        )
        self._replica.on_reset = self._reset_checks
        tables = {
            name: self._replica.tables[parameter.name]
            for parameter in self._spec.parameters
            for name in (parameter.name, *parameter.aliases)
            if parameter.is_table
        }
        prefetcher = RowPrefetcher(get_ids, tables, self._client)
        parts = self._replica, local_state, self._schedule, prefetcher
        self._steps = WorkerSteps(self._client, *parts)
        if self._spec.has_worker_optimizers:
            self._steps.handover_problem = "the workers run an optimizer"
        self._steps.recorder.is_enabled = not find_rewind_obstacle(self.config, self._spec)
        self._loop = TrainingLoop(self._client, self._steps, *parts)
        self._averager = MetricAverager(self._client, self._steps, self._replica, local_state)
        if self.worker_count > 1:
            MetricPool(self.sum_tensors, identity.index, lambda: self._steps.is_entered).install()
        self._model = model
        self._checked_locations: set[object] = set()
        best_metric = self.config.checkpoint.best_metric
        self._validation = ValidationMonitor(
            self._client,
            model,
            lambda: self._steps.step_index >= self._steps.state.next_step,
            self._averager.prepare_validation,
            self._averager.prepare_training_pass,
            ValidatedWeights(model, self._replica, best_metric, self._client.events.emit)
            if best_metric
            else None,
            ValidatedBuffers(self._client, self._steps, local_state) if best_metric else None,
            lambda: self._steps.is_entered,
        )
        self._data_scope: DataScope | None = None
        # A closure, unlike a bound method, keeps copy.deepcopy(model) from copying the Trainer.
        self._connect_hook = model.register_forward_pre_hook(lambda *_: self._join_job())
        self._splitter = BackwardSplitter(
            get_parameter_names(model), self._replica.tables.values(), self._client.events.emit
        )

    @property
    def step_index(self) -> int:
        """The latest batch's step. A rollback lowers it; it jumps only in a stateless loop."""
        # Before its first loop, a resumed script must compute what it did at the start.
        return self._steps.step_index if self._steps.state.source else 0

    @property
    def partition_index(self) -> int:
        """The data partition of the latest batch."""
        return self._loop.partition_index

    @property
    def generation(self) -> int:
        """Increases with every rollback and resume."""
        return self._steps.state.generation

    @property
    def is_finished(self) -> bool:
        """Whether the job has finished and is saved."""
        return self._steps.is_finished

    @property
    def is_skipping(self) -> bool:
        """Whether the latest batch only stands for batches that an earlier run completed."""
        return self._steps.state.is_skipping

    def __enter__(self) -> Self:
        self._steps.is_entered = True
        self._steps.state.variables.enter_block(sys._getframe(1))
        self._join_job()
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self._steps.is_entered = False
        self._validation.remove_hook()
        self._gradient_monitor.close()
        self._schedule.close()
        if self.is_finished:
            if not self._replica.has_readable_tables:
                self._client.release_shards()
            if error_type is None:
                self._audit.check_registration()
                self._replica.check_unmodified(is_final=True)
            self._replica.reset_step()
        elif error_type is None:
            self._audit.check_registration()
            self._loop.finish_after_loops()
        elif issubclass(error_type, Exception) and self._steps.has_placeholder_rows:
            self._steps.restart_if_rolled_back()
        elif issubclass(error_type, Exception) and error_type is not JobEndedError:
            self._loop.restart_for_replay()
        if error_type is None:  # A stop may precede the end of the first epoch.
            self._schedule.warn_of_unused_schedulers()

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
        self._join_job()
        self._schedule.begin_loop()
        if not (self._steps.start and self._steps.start.preview):  # No step waits for a spare.
            self._validation.begin_pause()
        self._validation.end_eager_passes()
        if isinstance(source, Iterable) and self._data_scope != "worker":
            self._data_scope = "worker"
            self._client.restrict_data_scope("worker")
        generate = functools.partial(self._generate_batches, source, epoch_count)
        return BatchIterator(generate, self._checked_locations)

    def _generate_batches(
        self, source: Any, epoch_count: float | None, counters: LoopCounters
    ) -> Generator[Any, None, None]:
        yield from self._loop.generate_batches(source, epoch_count, counters)
        self._validation.begin_eager_passes()
        if self.is_finished:
            self._averager.prepare_validation()
            if not self._steps.is_entered:
                self._schedule.close()

    @torch.compiler.disable
    def minimize_loss(self, loss: Tensor, max_norm: float | None = None) -> None:
        """Run `loss.backward()`, `clip_gradient_norm(max_norm)` unless it is None, and `step`.

        Where that shortens a step, it sends the tables' gradients first, and computes those of the
        linear layers' weights while they travel.
        """
        self._check_rows_unsent()
        if not self.is_skipping:
            monitor, push_rows = self._gradient_monitor, lambda: self._push_rows(max_norm)
            was_clipped = bool(monitor.clipped) or monitor.clipped_ids is not None
            self._splitter.run_backward(loss, push_rows, self._steps.push_tiles, was_clipped)
        else:
            loss.backward()
        if max_norm is not None:
            self._set_norm_limit(max_norm, 2.0)
        self._finish_step(loss)

    @torch.compiler.disable
    def step(self, loss: SupportsFloat | None = None) -> None:
        """Push and clear the gradients, then wait for the parameters of the next step.

        `loss` is logged as the metric "loss", and is the best signal of divergence.
        """
        self._check_rows_unsent()
        self._finish_step(loss)

    def _push_rows(self, max_norm: float | None) -> None:
        self._audit.check_registration()
        if max_norm is not None:
            self._set_norm_limit(max_norm, 2.0)
        self._apply_wrapper_clipping()
        self._steps.push_rows()

    def _reset_checks(self) -> None:
        self._audit.reset_step()
        self._gradient_monitor.reset_step()

    def _check_rows_unsent(self) -> None:
        if self._replica.has_pushed_rows:
            raise RuntimeError(
                "minimize_loss() raised an exception after it had sent this step's row gradients, "
                "so the step cannot be repeated; let that exception end the script"
            )

    def _finish_step(self, loss: SupportsFloat | None) -> None:
        if self.is_skipping:
            self._reset_checks()
            self._validation.reset_validation()
            self._steps.end_repetition(loss)
            return
        if not self._replica.has_pushed_rows:  # No code of the script has run since `_push_rows`.
            self._audit.check_registration()
        self._audit.check_gradients()
        self._finish_clipping()
        self._apply_wrapper_clipping()
        if loss is not None:
            loss = _convert_scalar(loss)
            self.log_metrics({"loss": loss})
        self._validation.end_pause()
        if self._replica.tables:
            self._splitter.record_step()
        self._steps.push_step(loss)
        self._validation.record_step_end()

    @torch.compiler.disable
    def clip_gradient_norm(
        self, max_norm: float, norm_type: float = 2.0, parameters: Iterable[Tensor] | None = None
    ) -> Tensor:
        """Limit the total norm of this step's averaged gradient to `max_norm`.

        It covers `parameters`, or else all of them, tables included.

        Returns that norm before clipping. The average does not exist yet, so the tensor holds an
        estimate from this worker's gradient until `step` receives the step's result.
        """
        omitted = self._list_other_parameters(parameters)
        earlier_limit = self._set_norm_limit(max_norm, norm_type, omitted)
        omitted_names = self._get_names(omitted)
        norms = self._replica.compute_gradient_norms(float(norm_type), omitted_names)
        own_norm = float(torch.linalg.vector_norm(torch.tensor([0.0, *norms.values()]), norm_type))
        monitor = self._gradient_monitor
        if norms and max_norm < math.inf and not (monitor.clipped or self.is_skipping):
            clipped = [item for item, name in monitor.names.items() if name not in omitted_names]
            monitor.clipped = ClippedGradients(norms, clipped)
        if self.is_skipping:
            return torch.tensor(own_norm)
        return self._steps.norm_results.create_result(self.step_index, own_norm, earlier_limit)

    def _finish_clipping(self) -> None:
        monitor = self._gradient_monitor
        if monitor.clipped and (limit := self._steps.norm_limit):
            norms = self._replica.compute_gradient_norms(limit[1], self._get_names(limit[2:]))
            monitor.clipped.check_unchanged(norms)
        if monitor.clipped_ids is not None:  # The shards' norm includes untrained parameters.
            for parameter in self._model.parameters():
                if id(parameter) not in monitor.clipped_ids and id(parameter) not in monitor.ids:
                    parameter.grad = None

    def _cancel_clipping(self) -> None:
        self._steps.norm_limit = None

    def _apply_wrapper_clipping(self) -> None:
        if clipping := self._schedule.clipping:
            omitted = self._list_other_parameters(clipping.parameters)
            self._set_norm_limit(clipping.max_norm, clipping.norm_type, omitted)

    def _list_other_parameters(self, parameters: Iterable[Tensor] | None) -> tuple[int, ...]:
        """Return the indexes of the trained parameters that are not among `parameters`."""
        if parameters is None:
            return ()
        ids = set(map(id, [parameters] if isinstance(parameters, Tensor) else parameters))
        return tuple(index for index, key in self._trained_ids.items() if key not in ids)

    def _get_names(self, indexes: Iterable[int]) -> set[str]:
        return {self._spec.parameters[index].name for index in indexes}

    def _set_norm_limit(
        self, max_norm: float, norm_type: float, omitted: tuple[int, ...] = ()
    ) -> float:
        """Return the step's earlier limit."""
        if not (max_norm > 0 and float(norm_type) > 0):
            raise ValueError(f"max_norm={max_norm} and norm_type={norm_type} must be positive")
        self._audit.check_clipping(self._get_names(omitted))
        if self.is_skipping:
            return math.inf
        earlier = self._steps.norm_limit or (math.inf, float(norm_type), *omitted)
        earlier_limit, earlier_type = earlier[:2]
        if names := self._get_names(set(omitted) ^ set(earlier[2:])):
            raise ValueError(
                f"a step clips one set of parameters, but only one of two calls has {min(names)!r}"
            )
        if earlier_type != float(norm_type):
            raise ValueError(f"a step has one norm_type, got {earlier_type} and then {norm_type}")
        self._steps.norm_limit = (min(earlier_limit, float(max_norm)), earlier_type, *omitted)
        return earlier_limit

    def log_metrics(self, values: Mapping[str, SupportsFloat]) -> None:
        """Record scalars for the current step. Name a slice "metric/slice"."""
        record_validation()
        scalars: dict[str, float | None] = {
            str(name): _convert_scalar(value) for name, value in values.items()
        }
        if not (self.is_skipping or self._steps.is_interrupted()):
            self._client.events.emit(MetricsLogged(self._steps.step_index, "training", scalars))

    def average_metrics(
        self, values: Mapping[str, SupportsFloat], weight: SupportsFloat = 1.0
    ) -> dict[str, float]:
        """Return the weighted means over the workers that call this, and log them as held out.

        It waits for every worker that has neither finished nor moved on to a later step. If the
        means improve on `checkpoint.best_metric`, this version is saved in the background.
        """
        if not 0 <= (weight := _convert_scalar(weight)) < math.inf:
            raise ValueError(f"weight must be finite and not negative, got {weight}")
        if not self._steps.is_entered:
            raise RuntimeError("call trainer.average_metrics() inside the `with` block")
        record_validation()
        scalars = {str(name): _convert_scalar(value) for name, value in values.items()}
        if self.is_skipping:
            self._validation.reset_validation()
            return self._steps.state.replay.take_means(scalars)
        self._validation.discard_truncated_validation(scalars)
        self._validation.begin_pause()
        self._averager.begin_averaging()
        self._validation.check_metrics(scalars)
        averages = self._averager.average_metrics(scalars, weight)
        self._steps.restart_if_rolled_back()
        self._validation.check_means(averages)
        return averages

    @torch.compiler.disable
    def sum_tensors(self, tensors: Mapping[str, Any]) -> dict[str, Tensor]:
        """Return the sums over the workers, by name. It waits as `average_metrics` does.

        The values may also be numbers or NumPy arrays. Integers and booleans give exact int64 sums.
        """
        if not self._steps.is_entered:
            raise RuntimeError("call trainer.sum_tensors() inside the `with` block")
        record_validation()
        arrays = {str(name): encode_tensor(value, name) for name, value in tensors.items()}
        if self.is_skipping:
            return decode_tensors(self._averager.replay_sums(arrays))
        self._validation.discard_truncated_validation({})
        self._validation.begin_pause()
        self._averager.begin_averaging()
        sums = self._averager.sum_arrays(arrays)
        self._steps.restart_if_rolled_back()
        return decode_tensors(sums)

    def stop_job(self, reason: str = "early stopping") -> None:
        """End every worker's loops after the current step. The job is saved and exits with 0."""
        self._steps.request_finish(describe_stop(f"worker:{self.worker_index}", reason))

    @torch.inference_mode(False)  # Without a `with` block, the first use may be a validation pass.
    def _join_job(self) -> None:
        if self._data_scope is not None:
            return
        self._data_scope = self.config.data.scope
        self._connect_hook.remove()
        self._audit.check_registration()
        update_dense_values(self._model, self._spec, self._initial_values)
        layout = self._client.declare_model(
            self._spec, self._initial_values, self._data_scope, self._steps.state.copy_state()
        )
        released_bytes = sum(values.nbytes for values in self._initial_values.values())
        self._initial_values = {}
        self._replica.bind_snapshot(layout, self._client.get_dense(), released_bytes)
        self._loop.begin_first_step()

    def _emit_warning(self, message: str) -> None:
        self._client.events.emit(ModelNotice(message, is_warning=True))

    def _pull_rows(self, table: str, ids: Ids) -> Values:
        if not self.is_finished:
            self._join_job()
            values = self._client.pull_rows(table, ids)
            self._steps.check_lookup(self._model.training)
            return values
        try:
            return self._client.pull_final_rows(table, ids)
        except JobEndedError:
            is_expected = self._steps.is_entered or self._replica.has_readable_tables
            cause = "do not answer" if is_expected else "stop at the end of the `with` block"
            raise RuntimeError(
                f"cannot look up {table!r}: the job has finished and the shards {cause}; "
                "use job.evaluation_script or the exported model"
            ) from None


def _convert_scalar(value: SupportsFloat) -> float:
    return float(value.detach() if isinstance(value, Tensor) else value)
