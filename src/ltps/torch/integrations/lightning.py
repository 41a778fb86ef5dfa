"""A Lightning Strategy that trains on an ltps job; see docs/frameworks.md."""

import contextlib
import dataclasses
import fcntl
import functools
import importlib
import inspect
import itertools
import math
import os
import sys
from collections.abc import Callable, Iterator, Mapping
from typing import Any
from unittest import mock

import torch
from torch import Tensor
from torch.optim import Optimizer

from ltps.tensors.model import Initializer
from ltps.torch.data.batches import GetIds
from ltps.torch.integrations.session import RESUME_ADVICE, Session, refuse_saving_tables
from ltps.torch.restore.object_kinds import mark_transient
from ltps.torch.restore.serialization import decode_value, encode_value
from ltps.torch.trainer import Trainer, get_job_config, get_worker_count, get_worker_index

# Lightning is published under two names, whose classes cannot be mixed.
_IS_STANDALONE = "pytorch_lightning" in sys.modules and "lightning" not in sys.modules
pl: Any = importlib.import_module("pytorch_lightning" if _IS_STANDALONE else "lightning.pytorch")
_environments = importlib.import_module(f"{pl.__name__}.plugins.environments")
_results = importlib.import_module(f"{pl.__name__}.trainer.connectors.logger_connector.result")
_SETUP_MODULES = (
    *("trainer.trainer", "trainer.call", "utilities.data", "checkpoint_connector"),
    *("fit_loop", "evaluation_loop", "prediction_loop", "model_checkpoint"),
)
_RESULT_ATTRIBUTES = {
    *("value", "cumulated_batch_size", "has_reset"),
    *("_computed", "_forward_cache", "_update_count"),
}


class LtpsStrategy(pl.strategies.ParallelStrategy):
    """`initializers` and `get_ids` are those of `ltps.torch.Trainer`."""

    strategy_name = "ltps"
    is_distributed = True
    model: Any
    root_device = torch.device("cpu")

    def __init__(
        self, initializers: Mapping[str, Initializer] | None = None, get_ids: GetIds | None = None
    ) -> None:
        environment = _environments.LightningEnvironment()  # Also under Slurm.
        environment.set_world_size(get_worker_count())
        environment.set_global_rank(get_worker_index())
        super().__init__(cluster_environment=environment)
        self.session: Session | None = None
        self._trainer_options = {"initializers": initializers, "get_ids": get_ids}

    @property
    def trainer(self) -> Trainer:
        return self._get_session("strategy.trainer").trainer

    @property
    def distributed_sampler_kwargs(self) -> dict[str, int]:
        return {"num_replicas": self.world_size, "rank": self.global_rank}

    def model_to_device(self) -> None:
        """A table may be on the meta device."""

    def setup_environment(self) -> None:
        super().setup_environment()
        pl.strategies.ddp.reset_seed()  # So that dropout draws what it does under DDPStrategy.
        trainer = self.lightning_module.trainer
        # The launcher handles signals: it saves the job before it ends the workers.
        trainer._signal_connector.register_signal_handlers = lambda: None
        connector = trainer._data_connector
        connector.prepare_data = functools.partial(_prepare_data, connector)
        trainer.fit_loop.__class__ = _FitLoop

    def _check_trainer(self, trainer: Any) -> None:
        unsupported = {
            "a second fit()": self.session,
            "sync_batchnorm=True": self._layer_sync,
            "val_check_interval as a duration": getattr(trainer, "_val_check_time_interval", None),
            "training_step(dataloader_iter)": "dataloader_iter"
            in inspect.signature(self.lightning_module.training_step).parameters,
        }
        for callback in trainer.callbacks:
            is_refused = isinstance(callback, _get_unsupported_callbacks())
            unsupported[f"the callback {type(callback).__name__}"] = is_refused
        if names := [name for name, is_used in unsupported.items() if is_used]:
            raise ValueError(f"LtpsStrategy does not support {', '.join(names)}")
        if trainer.checkpoint_callbacks:
            refuse_saving_tables(self.model, "ModelCheckpoint", "enable_checkpointing=False")

    def setup(self, trainer: Any) -> None:
        if trainer.state.fn != "fit":
            return super().setup(trainer)
        self._check_trainer(trainer)
        # The inherited method would also move Adagrad's state, which may be on the meta device.
        self.model = self.precision_plugin.convert_module(self.model)
        self.setup_optimizers(trainer)
        self.setup_precision_plugin()
        loop = trainer.fit_loop.epoch_loop
        saved_objects = [config.scheduler for config in self.lr_scheduler_configs]
        saved_objects.insert(0, _LoggedValues(loop._results, self))
        self.session = Session(
            self.lightning_module, self.optimizers, saved_objects, self._trainer_options
        )
        for wrapper in self._lightning_optimizers:
            vars(wrapper)["zero_grad"] = functools.partial(self._clear_gradients, wrapper.optimizer)
        displays = pl.callbacks.ProgressBar, pl.callbacks.ModelSummary
        bars = [item for item in trainer.callbacks if isinstance(item, displays)]
        mark_transient(*trainer.loggers, *bars, trainer.profiler, trainer._signal_connector)
        mark_transient(loop._results, loop.val_loop)  # No checkpoint lies within a validation.

    def _get_session(self, name: str) -> Session:
        if self.session is None:
            raise RuntimeError(
                f"{name} works only from on_fit_start() on, when the workers have joined the job; "
                "to evaluate the initial model, use num_sanity_val_steps=-1"
            )
        return self.session

    def on_train_start(self) -> None:
        """Each worker has chosen the version of its log directory alone."""
        for callback in self.lightning_module.trainer.checkpoint_callbacks:
            if isinstance(callback, pl.callbacks.ModelCheckpoint):
                callback.dirpath = self.broadcast(str(callback.dirpath))

    def pre_backward(self, closure_loss: Tensor) -> None:
        self._get_session("backward()").record_loss(closure_loss)

    def optimizer_step(
        self, optimizer: Optimizer, closure: Callable[[], Any], model: Any = None
    ) -> Any:
        result = self.precision_plugin._wrap_closure(self.lightning_module, optimizer, closure)
        self._get_session("optimizer.step()").step_optimizer(optimizer)
        return result

    def _clear_gradients(self, optimizer: Optimizer, set_to_none: bool = True) -> None:
        if not (self.session and self.session.is_step_pending(optimizer)):
            optimizer.zero_grad(set_to_none)

    def on_validation_end(self) -> None:
        trainer = self.lightning_module.trainer
        if self.session and trainer.state.fn == "fit" and not trainer.sanity_checking:
            self.session.log_validation(trainer._results.metrics(on_step=False)["callback"])

    def load_checkpoint(self, *arguments: Any, **options: Any) -> Any:
        if self.lightning_module.trainer.state.fn == "fit":
            raise ValueError(f"remove ckpt_path from fit(): {RESUME_ADVICE}")
        return super().load_checkpoint(*arguments, **options)

    def save_checkpoint(self, checkpoint: dict[str, Any], *arguments: Any, **options: Any) -> None:
        """The optimizer's state is on the shards, so the file must not look resumable."""
        checkpoint.pop("optimizer_states", None)
        super().save_checkpoint(checkpoint, *arguments, **options)

    def teardown(self) -> None:
        """Nothing has to move to the CPU."""
        self.precision_plugin.teardown()
        self.checkpoint_io.teardown()

    def _is_local_call(self) -> bool:
        """Before training, Lightning only agrees on a log directory and checks loaders' lengths."""
        if self.world_size == 1:
            return True
        is_training = self.session and self.session.has_begun_loop
        module_name = sys._getframe(2).f_globals["__name__"]
        is_internal = module_name.startswith(pl.__name__) and module_name.endswith(_SETUP_MODULES)
        return is_internal and not is_training

    def barrier(self, name: str | None = None) -> None:
        if not self._is_local_call():
            self._get_session("barrier()").trainer.sum_tensors({})

    def broadcast(self, obj: Any, src: int = 0) -> Any:
        if self._is_local_call():
            return obj
        data = torch.frombuffer(bytearray(encode_value(obj, "broadcast()")), dtype=torch.uint8)
        [result] = self._get_session("broadcast()").gather_tensors(data, src)
        return decode_value(result.numpy().tobytes())

    def reduce(self, tensor: Any, group: Any = None, reduce_op: Any = "mean") -> Any:
        if not isinstance(tensor, Tensor) or self._is_local_call():
            return tensor
        operation = getattr(reduce_op, "name", reduce_op or "sum").lower()
        return self._get_session("sync_dist=True").reduce_tensor(tensor, operation)

    def reduce_boolean_decision(self, decision: bool, all: bool = True) -> bool:
        if self._is_local_call():
            return decision
        return bool(self.reduce(torch.tensor(int(decision)), reduce_op="min" if all else "max"))

    def all_gather(self, tensor: Tensor, group: Any = None, sync_grads: bool = False) -> Tensor:
        if sync_grads:
            raise ValueError("LtpsStrategy does not support all_gather(sync_grads=True)")
        if self.world_size == 1:
            return tensor.detach()[None]
        return torch.stack(self._get_session("all_gather()").gather_tensors(tensor))


def _prepare_data(connector: Any) -> None:
    """Workers cannot wait for one another yet, so those of a host call the hooks in turn."""
    ranks = mock.patch.dict(os.environ, LOCAL_RANK="0", NODE_RANK="0")
    with get_job_config().job.script.open("rb") as file, ranks:
        fcntl.flock(file, fcntl.LOCK_EX)
        type(connector).prepare_data(connector)


def _get_unsupported_callbacks() -> tuple[type, ...]:
    """They overwrite the parameters, or train trial steps."""
    names = (
        "StochasticWeightAveraging WeightAveraging ModelPruning BatchSizeFinder LearningRateFinder"
    )
    return tuple(getattr(pl.callbacks, name) for name in names.split())


@dataclasses.dataclass
class _LoggedValues:
    """The epoch's totals of `self.log`. A restore could not rebuild their objects' closures."""

    results: Any
    strategy: LtpsStrategy

    def state_dict(self) -> dict[str, Any]:
        return {
            key: (
                vars(item.meta) | {"reduce_fx": item.meta.reduce_fx.__name__, "_sync": None},
                (item.meta.sync.should, item.meta.sync.rank_zero_only),
                {
                    name: value
                    for name, value in vars(item).items()
                    if name in _RESULT_ATTRIBUTES and (item.is_tensor or name != "value")
                },
            )
            for key, item in self.results.items()
        }

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.results.clear()
        for key, (fields, sync_fields, attributes) in state.items():
            meta = _results._Metadata(**fields)
            meta.sync = _results._Sync(self.strategy.reduce, *sync_fields)
            item = self.results[key] = _results._ResultMetric(meta, "value" in attributes)
            vars(item).update(attributes)
            if not item.is_tensor:
                item.value = self.strategy.lightning_module.get_submodule(meta.metric_attribute)


@dataclasses.dataclass
class _MarkedStream:
    """Yields each batch with the epoch's batch count, or with 0 while that is unknown."""

    datasets: list[Any]
    """The loaders, under a name by which the data position finds them."""
    combined_loader: Any
    batch_count: float

    def __iter__(self) -> Iterator[tuple[Any, float]]:
        if self.batch_count < math.inf:  # Lightning reads ahead only without a length.
            yield from ((item[0], self.batch_count) for item in self.combined_loader)
            return
        items = itertools.chain(self.combined_loader, [None])
        for count, (item, following) in enumerate(itertools.pairwise(items), 1):
            yield item[0], 0 if following else count  # type: ignore[index]


class _BatchFetcher:
    """Replaces Lightning's data fetcher, which would start a pass in `setup_data`."""

    def __init__(self, batch: Any = None, done: bool = False) -> None:
        self._batch, self.done = batch, done

    def __iter__(self) -> "_BatchFetcher":
        return self

    def __next__(self) -> tuple[Any, int, int]:
        return self._batch, 0, 0

    def setup(self, loader: Any) -> None:
        """Give the CombinedLoader its length, without a pass."""
        mode = pl.utilities.combined_loader._SUPPORTED_MODES[loader._mode]
        loader._iterator = mode["iterator"](loader.flattened, loader.limits)
        mark_transient(loader)

    def teardown(self) -> None:
        """The Trainer closes the pass."""


class _FitLoop(pl.loops._FitLoop):
    """Its progress, the callbacks and the module are restored as objects of the script."""

    _data_fetcher = property(lambda self: _BatchFetcher(), lambda self, value: None)

    def run(self) -> None:
        with self.trainer.strategy.session.handle_errors():
            super().run()

    @property
    def done(self) -> bool:
        return self.trainer.strategy.trainer.is_finished or super().done

    def advance(self) -> None:
        session, loop, loader = (
            self.trainer.strategy.session,
            self.epoch_loop,
            self._combined_loader,
        )
        if loader._mode == "sequential":
            super().advance()  # It raises.
        source, is_marked = loader.iterables, False
        if loader.flattened != [source] or not pl.utilities.data.sized_len(source):
            source, is_marked = _MarkedStream(loader.flattened, loader, self.max_batches), True
        loop.reset()
        with contextlib.closing(session.generate_batches(source)) as batches:
            for item in batches:
                batch, last_count = item if is_marked else (item, self.max_batches)
                fetcher = _BatchFetcher(batch, loop.batch_idx + 2 == last_count)
                try:
                    loop.advance(fetcher)
                    session.check_step_complete()
                    loop.on_advance_end(fetcher)
                except StopIteration:  # From on_train_batch_start() returning -1.
                    break
                finally:
                    loop.on_iteration_done()
                if loop.done:
                    break

    def on_advance_end(self) -> None:
        trainer = self.trainer.strategy.trainer
        if trainer.is_skipping:  # An earlier run has completed this epoch.
            self.epoch_progress.increment_processed()
            self.epoch_progress.increment_completed()
        elif self.epoch_loop.batch_progress.current.ready or not trainer.is_finished:
            super().on_advance_end()

    def on_run_end(self) -> None:
        self.trainer.strategy.session.finish_job()
        super().on_run_end()
