"""The training script of the bundled jobs."""

import functools
import sys

import torch

from ltps.torch import RowwiseAdagrad, Trainer, get_job_config, normal_initializer
from ltps.workloads.data import Batch, RouteDataset
from ltps.workloads.model import TABLE_NAME, RouteRanker, build_ranker, compute_loss
from ltps.workloads.options import RankerOptions, parse_options
from ltps.workloads.padding import add_padding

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


def main() -> None:
    config, options = get_job_config(), parse_options(sys.argv[1:])
    dataset = RouteDataset(config, options)
    model = build_ranker(options, config.job.seed)
    add_padding(model, options.compute_ms)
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
            trainer.minimize_loss(compute_loss(model(batch), batch.relevance))


if __name__ == "__main__":
    main()
