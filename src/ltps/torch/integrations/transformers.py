"""A `transformers.Trainer` that trains on an ltps job; see docs/frameworks.md."""

import contextlib
import copy
import dataclasses
import itertools
from collections.abc import Iterator, Mapping
from typing import Any
from unittest import mock

import transformers
from torch.utils.data import DataLoader, IterableDataset

from ltps.tensors.model import Initializer
from ltps.torch.data.batches import GetIds
from ltps.torch.integrations.accelerate import Accelerator
from ltps.torch.integrations.session import RESUME_ADVICE, refuse_saving_tables
from ltps.torch.restore.object_kinds import mark_transient


@dataclasses.dataclass
class _GroupedStream:
    """Yields the batches of one step together, since an epoch's last step may have fewer."""

    loader: DataLoader[Any]
    batch_count: int

    def __iter__(self) -> Iterator[list[Any]]:
        batches = iter(self.loader)
        while group := list(itertools.islice(batches, self.batch_count)):
            yield group


class Trainer(transformers.Trainer):
    """`initializers` and `get_ids` are those of `ltps.torch.Trainer`."""

    def __init__(
        self,
        *arguments: Any,
        initializers: Mapping[str, Initializer] | None = None,
        get_ids: GetIds | None = None,
        **options: Any,
    ) -> None:
        super().__init__(*arguments, **options)
        self.accelerator.trainer_options = {"initializers": initializers, "get_ids": get_ids}
        self._epoch_step_count = 0
        self._is_grouped = False
        if self.args.auto_find_batch_size:
            raise ValueError("ltps does not support auto_find_batch_size=True")
        if self.args.load_best_model_at_end:
            raise ValueError(
                "load_best_model_at_end=True would not change the job's export; set "
                'checkpoint.best_metric, such as "eval_loss", and use out/best'
            )
        self.args.save_only_model = True  # The optimizer's state is in the job's checkpoints.

    def create_accelerator_and_postprocess(self) -> None:
        with mock.patch("transformers.trainer.Accelerator", Accelerator):
            super().create_accelerator_and_postprocess()

    def _move_model_to_device(self, model: Any, device: Any) -> None:
        """A table may be on the meta device."""

    def train(
        self, resume_from_checkpoint: Any = None, trial: Any = None, *arguments: Any, **options: Any
    ) -> Any:
        if resume_from_checkpoint:
            raise ValueError(f"remove resume_from_checkpoint: {RESUME_ADVICE}")
        if trial is not None or self.accelerator.session:
            raise RuntimeError("a job calls train() once, so it cannot run hyperparameter_search()")
        if self.args.save_strategy != "no":
            refuse_saving_tables(self.model, "transformers", 'save_strategy="no"')
        return super().train(None, None, *arguments, **options)

    def _prepare_for_training(self, *arguments: Any, **options: Any) -> Any:
        result = super()._prepare_for_training(*arguments, **options)
        self.accelerator.start_session(self.lr_scheduler)
        for callback in self.callback_handler.callbacks:
            is_logger = type(callback).__module__.startswith("transformers.integrations")
            if is_logger or isinstance(callback, transformers.ProgressCallback):
                mark_transient(callback)
        return result

    def _run_epoch(self, *, epoch: int, train_dataloader: Any, **options: Any) -> None:
        """A restore enters the epoch as transformers' own resume does, after its trained steps."""
        session, batch_count = self.accelerator.session, self.args.gradient_accumulation_steps
        train_dataloader.set_epoch(epoch)
        source = self.accelerator.get_source(train_dataloader)
        self._epoch_step_count, self._is_grouped = 0, isinstance(source.dataset, IterableDataset)
        source = _GroupedStream(source, batch_count) if self._is_grouped else source
        batches = session.generate_batches(source)
        with session.handle_errors(), contextlib.closing(batches):
            first = next(batches, None)  # This restores the attributes of `self`.
            if first is not None or not (session.trainer.is_skipping or self.state.global_step):
                options["steps_trained_in_current_epoch"] = self._epoch_step_count * batch_count
                options |= {"epochs_trained": epoch, "resume_from_checkpoint": "ltps"}
                with mock.patch.object(self.args, "ignore_data_skip", False):
                    remaining = itertools.chain([] if first is None else [first], batches)
                    super()._run_epoch(epoch=epoch, train_dataloader=remaining, **options)
        self.control.should_training_stop |= session.trainer.is_finished

    def get_resumed_dataloader(self, train_dataloader: Any, *_: object) -> Any:
        return train_dataloader

    def _load_rng_state(self, checkpoint: object) -> None:
        """The data position includes the generators."""

    def get_batch_samples(self, epoch_iterator: Any, num_batches: int, device: Any) -> Any:
        if not self.state.global_step:
            # A checkpoint holds new objects. A resume would repeat eval_on_start on later weights.
            self.state.log_history = copy.deepcopy(self.state.log_history)
        if self._is_grouped:
            group: list[Any] = next(epoch_iterator, [])
            epoch_iterator, num_batches = iter(group), len(group)
        result = super().get_batch_samples(epoch_iterator, num_batches, device)
        self._epoch_step_count += 1
        return result

    def _evaluate(self, *arguments: Any, **options: Any) -> Any:
        metrics = super()._evaluate(*arguments, **options)
        other_suffixes = "epoch", "_runtime", "_preparation_time", "per_second", "tokens_seen"
        self.accelerator.session.log_validation(
            {name: value for name, value in metrics.items() if not name.endswith(other_suffixes)}
        )
        return metrics

    def _finalize_training(self, *arguments: Any, **options: Any) -> Any:
        self.accelerator.end_training()
        return super()._finalize_training(*arguments, **options)
