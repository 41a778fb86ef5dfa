"""An Accelerator whose processes are the workers of an ltps job; see docs/frameworks.md."""

import weakref
from collections.abc import Iterator, Mapping
from typing import Any, NoReturn

import accelerate
from accelerate.data_loader import DataLoaderShard
from accelerate.optimizer import AcceleratedOptimizer
from torch import Tensor, nn
from torch.utils.data import IterableDataset

from ltps.tensors.model import Initializer
from ltps.torch.data.batches import GetIds
from ltps.torch.integrations import process_group
from ltps.torch.integrations.session import RESUME_ADVICE, Session
from ltps.torch.trainer import Trainer, get_worker_count

process_group.is_required = True
process_group.adapt_accelerate()


class _Optimizer(AcceleratedOptimizer):
    accelerator: "Accelerator"

    def step(self, closure: Any = None) -> None:
        if closure:
            raise ValueError("ltps does not support optimizer.step(closure)")
        if self.gradient_state.sync_gradients:
            self.accelerator.get_loop_session().step_optimizer(self.optimizer)

    def zero_grad(self, set_to_none: bool | None = None) -> None:
        session = self.accelerator.session
        if not (session and session.is_step_pending(self.optimizer)):
            super().zero_grad(set_to_none)


class Accelerator(accelerate.Accelerator):
    """Train in `for batch in accelerator.iterate_batches(loader)`, and then call `end_training`.

    `initializers` and `get_ids` are those of `ltps.torch.Trainer`.
    """

    step: int

    def __init__(
        self,
        *arguments: Any,
        initializers: Mapping[str, Initializer] | None = None,
        get_ids: GetIds | None = None,
        **options: Any,
    ) -> None:
        super().__init__(*arguments, **options)
        self.session: Session | None = None
        self.trainer_options = {"initializers": initializers, "get_ids": get_ids}
        self._is_source_sized = False
        self._synchronized_loaders: weakref.WeakSet[Any] = weakref.WeakSet()
        unsupported = {
            f"distributed_type={self.distributed_type.value}": self.multi_device
            or self.distributed_type not in ("NO", "MULTI_CPU"),
            f"device={self.device}": self.device.type != "cpu",
            f"mixed_precision={self.mixed_precision!r}": self.mixed_precision not in ("no", "bf16"),
            "dispatch_batches=True": self.dispatch_batches,
            f"rng_types={self.rng_types}": self.rng_types != ["generator"],
        }
        if names := [name for name, is_used in unsupported.items() if is_used]:
            raise ValueError(f"ltps does not support accelerate's {', '.join(names)}")
        self.dataloader_config.dispatch_batches = False  # Each worker reads its part of a stream.
        if self.num_processes != get_worker_count():
            raise RuntimeError(
                "import ltps.torch.integrations.accelerate or .transformers before the script "
                "builds TrainingArguments or another Accelerator"
            )

    @property
    def trainer(self) -> Trainer:
        """Reading it ends the preparation: the model moves to the shards."""
        return self.start_session().trainer

    def prepare_model(
        self, model: nn.Module, device_placement: bool | None = None, evaluation_mode: bool = False
    ) -> nn.Module:
        """Apply autocast and `torch.compile`, but not DistributedDataParallel."""
        return super().prepare_model(model, device_placement=False, evaluation_mode=True)

    def prepare_optimizer(self, optimizer: Any, device_placement: bool | None = None) -> Any:
        prepared = super().prepare_optimizer(optimizer, device_placement=False)
        prepared.__class__, prepared.accelerator = _Optimizer, self
        return prepared

    def start_session(self, *schedulers: Any) -> Session:
        if self.session:
            return self.session
        optimizers = [item.optimizer for item in self._optimizers]
        groups = [group for optimizer in optimizers for group in optimizer.param_groups]
        trained = {parameter for group in groups for parameter in group["params"]}
        models = [item for item in self._models if not trained.isdisjoint(item.parameters())]
        if len(models) != 1:
            raise ValueError(
                f"the prepared optimizers train {len(models)} prepared models, but ltps needs "
                "exactly one; combine several in an nn.ModuleDict"
            )
        schedulers += tuple(item.scheduler for item in self._schedulers)
        for scheduler in schedulers:
            if isinstance(getattr(scheduler, "optimizer", None), AcceleratedOptimizer):
                scheduler.optimizer = scheduler.optimizer.optimizer
        self.session = Session(models[0], optimizers, schedulers, self.trainer_options)
        process_group.session = self.session
        return self.session

    def get_loop_session(self) -> Session:
        if not (self.session and self.session.has_begun_loop):
            raise RuntimeError("train in `for batch in accelerator.iterate_batches(loader)`")
        return self.session

    def get_source(self, loader: Any) -> Any:
        """Return this worker's DataLoader without accelerate's wrapper, which reads ahead."""
        session = self.start_session()
        if not isinstance(loader, DataLoaderShard) or loader.skip_batches:
            raise ValueError(
                "iterate_batches needs a DataLoader from accelerator.prepare(), without "
                f"skip_first_batches() or a progress bar around it, got {type(loader).__name__}"
            )
        generator = loader.synchronized_generator
        if generator and loader not in self._synchronized_loaders:  # The workers shard one order.
            self._synchronized_loaders.add(loader)
            generator.set_state(*session.gather_tensors(generator.get_state(), 0))
        return loader.base_dataloader

    def iterate_batches(self, loader: Any) -> Iterator[Any]:
        """Yield one epoch of the prepared `loader`, as `Trainer.iterate_batches` does."""
        source = self.get_source(loader)
        self._is_source_sized = not isinstance(source.dataset, IterableDataset)
        return self.trainer.iterate_batches(source)

    def _do_sync(self) -> None:
        """As in accelerate, an epoch's last batch ends its step."""
        session, state = self.get_loop_session(), self.gradient_state
        if state.sync_with_dataloader and state.num_steps > 1 and not self._is_source_sized:
            raise ValueError(
                "ltps cannot tell the last batch of an IterableDataset; accumulate with "
                "GradientAccumulationPlugin(num_steps=..., sync_with_dataloader=False)"
            )
        self.step = 0 if state.sync_with_dataloader and session.is_at_last_batch else self.step + 1
        state._set_sync_gradients(self.step % state.num_steps == 0)

    def backward(self, loss: Tensor, **options: Any) -> None:
        self.get_loop_session().record_loss(loss.detach() / self.gradient_accumulation_steps)
        super().backward(loss, **options)

    def clip_grad_norm_(self, parameters: Any, max_norm: float, norm_type: float = 2) -> Tensor:
        """Accelerate's own would compute the norm of this worker's gradient."""
        return nn.utils.clip_grad_norm_(parameters, max_norm, norm_type)

    def end_training(self) -> None:
        """Wait until the job has finished and is saved."""
        self.get_loop_session().finish_job()
        for tracker in self.trackers:
            tracker.finish()

    def save_state(self, *arguments: Any, **options: Any) -> NoReturn:
        raise RuntimeError(
            f"remove save_state() and load_state(): ltps saves the optimizer; {RESUME_ADVICE}"
        )

    load_state = save_state
