"""A training script for `benchmarks.exposed_time`: about 350 ms of real computation per step.

Arguments: a name of `MODELS`, then options of the `full` preset. Every model has that job's ids per
batch and about a million dense parameters. The steps cycle through `MODES`.
"""

import copy
import sys
import time

import torch
from torch import nn

from ltps.torch import RowwiseAdagrad, Trainer, get_job_config
from ltps.workloads.data import FEATURE_COUNT, Batch, RouteDataset
from ltps.workloads.model import TABLE_WIDTH, RouteRanker, compute_loss
from ltps.workloads.options import RankerOptions, parse_options
from ltps.workloads.train import INITIALIZERS, get_ids

MODES = ("plain", "separate", "minimize_loss", "clipped")
"""A plain step computes an unconverted copy of the model, and pushes no gradient."""
MODE_STEP_COUNT = 8
WARM_UP_STEP_COUNT = 8
PLAIN_METRIC_NAME = "plain_ms"
_PLAIN_ROW_COUNT = 1 << 16


def create_table(options: RankerOptions) -> nn.Embedding:
    weight = torch.empty(options.segment_count, TABLE_WIDTH, device="meta")
    return nn.Embedding.from_pretrained(weight, freeze=False, sparse=True)


def create_head(input_size: int, first_size: int, second_size: int) -> nn.Module:
    return nn.Sequential(
        *(nn.Linear(input_size, first_size), nn.ReLU()),
        *(nn.Linear(first_size, second_size), nn.ReLU()),
        nn.Linear(second_size, 1, bias=False),
    )


class CrossNetwork(nn.Module):
    """DCN-v2, stacked."""

    def __init__(self, options: RankerOptions) -> None:
        super().__init__()
        width = options.route_length * TABLE_WIDTH + FEATURE_COUNT
        self.segments = create_table(options)
        self.layers = nn.ModuleList(nn.Linear(width, width) for _ in range(3))
        self.head = create_head(width, 896, 576)

    def forward(self, batch: Batch) -> torch.Tensor:
        inputs = torch.cat([self.segments(batch.segment_ids).flatten(2), batch.features], 2)
        values = inputs
        for layer in self.layers:
            values = inputs * layer(values) + values
        return self.head(values).squeeze(2)


class AttentionRanker(nn.Module):
    """A Transformer layer over the segments of each route."""

    def __init__(self, options: RankerOptions, width: int = 128) -> None:
        super().__init__()
        self.segments = create_table(options)
        self.encoder = nn.Sequential(
            nn.Linear(TABLE_WIDTH, width),
            nn.TransformerEncoderLayer(width, 4, 3 * width, dropout=0, batch_first=True),
        )
        self.head = create_head(width + FEATURE_COUNT, 896, 768)

    def forward(self, batch: Batch) -> torch.Tensor:
        routes = self.encoder(self.segments(batch.segment_ids.flatten(0, 1))).mean(1)
        inputs = torch.cat([routes, batch.features.flatten(0, 1)], 1)
        return self.head(inputs).view(batch.relevance.shape)


_SHORT_ROUTES = ["--list-count=480", "--route-length=4"]
MODELS = {
    "dcn": (CrossNetwork, _SHORT_ROUTES),
    "attention": (AttentionRanker, []),
    "ranker": (RouteRanker, _SHORT_ROUTES),
}


def get_mode(step: int) -> str:
    if step < WARM_UP_STEP_COUNT:
        return "minimize_loss"
    return MODES[(step - WARM_UP_STEP_COUNT) // MODE_STEP_COUNT % len(MODES)]


def time_plain_step(model: nn.Module, batch: Batch) -> float:
    batch = batch._replace(segment_ids=batch.segment_ids % _PLAIN_ROW_COUNT)
    start_time = time.monotonic()
    compute_loss(model(batch), batch.relevance).backward()
    duration_ms = 1000 * (time.monotonic() - start_time)
    model.zero_grad()
    return duration_ms


def main() -> None:
    model_class, arguments = MODELS[sys.argv[1]]
    config, options = get_job_config(), parse_options(["full", *arguments, *sys.argv[2:]])
    torch.manual_seed(config.job.seed)
    model = model_class(options)
    plain_model = copy.deepcopy(model)
    plain_model.segments.weight = nn.Parameter(0.01 * torch.randn(_PLAIN_ROW_COUNT, TABLE_WIDTH))
    dense_parameters = [item for item in model.parameters() if item is not model.segments.weight]
    optimizers = [
        RowwiseAdagrad(model.segments.parameters(), options.table_learning_rate),
        torch.optim.AdamW(dense_parameters, 3e-4),
    ]
    with Trainer(model, optimizers, initializers=INITIALIZERS, get_ids=get_ids) as trainer:
        for batch in trainer.iterate_batches(RouteDataset(config, options).load_batch):
            if (mode := get_mode(trainer.step_index)) == "plain":
                trainer.log_metrics({PLAIN_METRIC_NAME: time_plain_step(plain_model, batch)})
                trainer.step()
                continue
            loss = compute_loss(model(batch), batch.relevance)
            if mode == "separate":
                loss.backward()
                trainer.step(loss)
            else:
                trainer.minimize_loss(loss, max_norm=1.0 if mode == "clipped" else None)


if __name__ == "__main__":
    main()
