"""The Trainer of a framework's training loop, which has no `with` block (journal/frameworks.md)."""

import contextlib
from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from ltps.control.script_messages import LAST_ITERATION
from ltps.torch.model.dense_embeddings import find_table_candidates, find_torchrec_tables
from ltps.torch.restore.object_kinds import mark_transient
from ltps.torch.restore.script_frames import generate_frames
from ltps.torch.trainer import Trainer

RESUME_ADVICE = "run the job again to resume it, or start a new one from job.initial_checkpoint"


class Session:
    """Its Trainer stays entered until the script ends, so that a test can follow the training.

    `saved_objects`, such as the schedulers that the framework steps, are the Trainer's `state`.
    `options` are its further arguments.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizers: Sequence[Optimizer],
        saved_objects: Sequence[object],
        options: Mapping[str, Any],
    ) -> None:
        mark_transient(self)
        state = {f"{type(item).__name__}:{i}": item for i, item in enumerate(saved_objects)}
        self.trainer = Trainer(model, optimizers, state=state, **options).__enter__()
        self._state = self.trainer._steps.state
        *_, script_frame = generate_frames(None)
        self._state.variables.enter_block(script_frame)
        self._optimizers = optimizers
        self._stepped_rates: dict[Optimizer, list[float]] = {}
        """Of each optimizer whose `step` awaits those of the others."""
        self._loss: Tensor | None = None

    @property
    def has_begun_loop(self) -> bool:
        return self._state.source is not None

    @property
    def is_at_last_batch(self) -> bool:
        progress = self.trainer._steps.get_loop_progress()
        return progress is not None and progress[1] >= LAST_ITERATION

    def generate_batches(self, source: Iterable[Any]) -> Generator[Any, None, None]:
        """Yield one epoch, without the batches that only stand for a completed part of it."""
        batches: Any = self.trainer.iterate_batches(source)
        with contextlib.closing(batches):
            for batch in batches:
                if self._state.is_repeating or not self.trainer.is_skipping:
                    yield batch

    def record_loss(self, loss: Tensor) -> None:
        """Call this before each backward pass."""
        self.check_step_complete()
        if not self.trainer.is_skipping:
            self._loss = loss.detach().sum() + (0 if self._loss is None else self._loss)

    def step_optimizer(self, optimizer: Optimizer) -> None:
        """End the step once this has been called for every optimizer."""
        if optimizer in self._stepped_rates:
            self.check_step_complete()
        self._stepped_rates[optimizer] = _get_rates(optimizer)
        if len(self._stepped_rates) < len(self._optimizers):
            return
        stepped_rates, self._stepped_rates = self._stepped_rates, {}
        if any(_get_rates(item) != rates for item, rates in stepped_rates.items()):
            raise RuntimeError("step all optimizers before their schedulers")
        loss, self._loss = self._loss, None
        self.trainer.step(loss)

    def is_step_pending(self, optimizer: Optimizer) -> bool:
        """Return whether its gradients must not be cleared yet. The step clears all."""
        return optimizer in self._stepped_rates

    def check_step_complete(self) -> None:
        if self._stepped_rates:
            names = [type(item).__name__ for item in self._optimizers]
            raise RuntimeError(
                f"only {len(self._stepped_rates)} of the optimizers {names} stepped after a "
                "backward pass, but the shards apply all of them together; alternating "
                "optimizers, as in a GAN, are not supported"
            )

    def gather_tensors(self, tensor: Tensor, index: int | None = None) -> list[Tensor]:
        """Return that of each worker, or only that of worker `index`. The shapes may differ.

        `tensor` stands for a missing one. A restore replaces such a result, or the job warns of it.
        """
        trainer = self.trainer
        indexes = range(trainer.worker_count) if index is None else [index]
        own = {str(trainer.worker_index): tensor} if trainer.worker_index in indexes else {}
        parts = trainer.sum_tensors(own)
        return [parts.get(str(item), tensor).to(tensor.dtype, copy=True) for item in indexes]

    def reduce_tensor(self, tensor: Tensor, operation: str) -> Tensor:
        """`operation` is the name of a ReduceOp, in lower case, or "mean"."""
        if operation in ("sum", "avg", "mean"):
            sums = self.trainer.sum_tensors({"value": tensor, "count": 1})
            total = sums["value"] if operation == "sum" else sums["value"] / sums["count"]
            return total.to(tensor.dtype)
        functions = {"min": torch.amin, "max": torch.amax, "product": torch.prod}
        if operation not in functions:
            raise ValueError(f"ltps does not support the reduction {operation!r}")
        return functions[operation](torch.stack(self.gather_tensors(tensor)), 0)  # type: ignore[operator]

    def log_validation(self, metrics: Mapping[str, Any]) -> None:
        """Log the scalars as held-out metrics, which `checkpoint.best_metric` may name."""
        scalars = {
            name: value
            for name, value in metrics.items()
            if isinstance(value, int | float) or (isinstance(value, Tensor) and value.numel() == 1)
        }
        if scalars and self.has_begun_loop and not self.trainer.is_finished:
            self.trainer.average_metrics(scalars)

    def finish_job(self) -> None:
        """Wait until the job has finished and is saved."""
        if not self.trainer.is_finished:
            self.trainer._audit.check_registration()
            self.trainer._loop.finish_after_loops()
        self.trainer._schedule.close()

    @contextlib.contextmanager
    def handle_errors(self) -> Iterator[None]:
        """An exception in a step that a rollback has discarded only restarts the script."""
        try:
            yield
        except Exception as error:
            self.trainer.__exit__(type(error))
            raise


def refuse_saving_tables(model: nn.Module, saver_name: str, remedy: str) -> None:
    """`model.state_dict()` can read only the tables of TorchRec."""
    tables = find_table_candidates(model).difference(find_torchrec_tables(model))
    if names := [name for name, parameter in model.named_parameters() if parameter in tables]:
        raise ValueError(
            f"{saver_name} cannot save the tables {names}, which are on the shards; pass {remedy}, "
            "since the job saves and exports the model"
        )


def _get_rates(optimizer: Optimizer) -> list[float]:
    return [float(group["lr"]) for group in optimizer.param_groups]
