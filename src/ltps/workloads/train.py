"""The training script of the bundled jobs."""

import functools
import sys
import time

import torch

from ltps.torch import RowwiseAdagrad, Trainer, get_job_config, normal_initializer
from ltps.workloads.data import Batch, RouteDataset
from ltps.workloads.model import TABLE_NAME, RouteRanker, build_ranker, compute_loss
from ltps.workloads.options import RankerOptions, parse_options

INITIALIZERS = {TABLE_NAME: normal_initializer(std=0.01)}
_WARMUP_STEP_COUNT = 10


def build_optimizers(
    model: RouteRanker, options: RankerOptions
) -> tuple[RowwiseAdagrad, torch.optim.AdamW]:
    return (
        RowwiseAdagrad(model.segments.parameters(), options.table_learning_rate),
        torch.optim.AdamW(model.tower.parameters(), options.tower_learning_rate),
    )


def compute_learning_rate_factor(step_count: int | None, step: int) -> float:
    """Return the tower's schedule: a warm-up, then a linear decay over the job's second half."""
    decay = 2 * (1 - step / step_count) if step_count else 1
    return max(0, min(1, (step + 1) / _WARMUP_STEP_COUNT, decay))


def get_ids(batch: Batch) -> dict[str, torch.Tensor]:
    return {TABLE_NAME: batch.segment_ids}


class ComputePadding:
    """Extends each step's computation to `compute_ms` by sleeping, to emulate a larger batch.

    The interval starts after the table lookup, so that it never hides a wait for rows. The sleep
    precedes the backward pass, so that it hides no push.
    """

    def __init__(self, model: RouteRanker, compute_ms: float) -> None:
        self._duration_s = compute_ms / 1000
        self._end_time = self._backward_s = 0.0
        model.tower.register_forward_pre_hook(self._start_interval)

    def _start_interval(self, *_: object) -> None:
        self._end_time = time.monotonic() + self._duration_s

    def run_backward(self, loss: torch.Tensor) -> None:
        """Sleep for what the interval leaves after a backward pass of the recent mean length."""
        if (remaining_s := self._end_time - self._backward_s - time.monotonic()) > 0:
            time.sleep(remaining_s)
        start_time = time.monotonic()
        loss.backward()
        duration_s = time.monotonic() - start_time
        self._backward_s = 0.8 * (self._backward_s or duration_s) + 0.2 * duration_s


def main() -> None:
    config, options = get_job_config(), parse_options(sys.argv[1:])
    dataset = RouteDataset(config, options)
    model = build_ranker(options, config.job.seed)
    padding = ComputePadding(model, options.compute_ms)
    table_optimizer, tower_optimizer = build_optimizers(model, options)
    scheduler = torch.optim.lr_scheduler.LambdaLR(
        tower_optimizer, functools.partial(compute_learning_rate_factor, config.job.step_count)
    )
    with Trainer(
        model,
        [table_optimizer, tower_optimizer],
        schedulers=[scheduler],
        initializers=INITIALIZERS,
        get_ids=get_ids if options.prefetch else None,
    ) as trainer:
        for batch in trainer.iterate_batches(dataset.load_batch):
            loss = compute_loss(model(batch), batch.relevance)
            padding.run_backward(loss)
            trainer.step(loss)


if __name__ == "__main__":
    main()
