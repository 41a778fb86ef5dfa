"""The evaluation script of the bundled jobs: held-out loss and NDCG, overall and by slice.

The slices are "site:NAME" (that site's traffic), "rare" (routes made of the 99% least popular
segments) and "shard:N" (routes made of that shard's rows).
"""

import sys
from collections import defaultdict
from collections.abc import Iterator, Mapping

import numpy as np
import safetensors.torch
import torch

from ltps.config.schema import JobConfig
from ltps.evaluation import open_checkpoint
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec
from ltps.workloads.data import CANDIDATE_COUNT, Batch, RouteDataset
from ltps.workloads.model import RouteRanker, compute_loss, compute_ndcg
from ltps.workloads.options import RankerOptions, parse_options

_TABLE_SEGMENT = 1
_BATCH_LIST_COUNT = 256
_MIN_SHARD_LIST_COUNT = 16
_RARE_RANK_FRACTION = 0.01
_SHARD_MIN_RANK = 100
"""Without this limit, a shard's few most popular rows would be most of its slice."""


def generate_held_out_batches(
    config: JobConfig, options: RankerOptions, batch_count: int
) -> Iterator[tuple[str, Batch]]:
    """Yield (slice name, batch), `batch_count` times for each site and slice."""
    dataset = RouteDataset(config, options)
    generator = dataset.create_held_out_generator()
    shard_count = config.cluster.shard_count
    layout = Layout(ModelSpec((), ()), shard_count)
    ids_per_list = CANDIDATE_COUNT * options.route_length
    id_count = _BATCH_LIST_COUNT * ids_per_list
    shard_id_count = max(id_count, _MIN_SHARD_LIST_COUNT * shard_count * ids_per_list)
    rare_rank = 1 + int(_RARE_RANK_FRACTION * options.segment_count)
    for site_index, site in batch_count * list(enumerate(config.cluster.sites)):
        ids = dataset.sample_segment_ids(generator, site_index, id_count)
        yield f"site:{site}", dataset.build_batch(generator, site_index, ids)
        ids = dataset.sample_segment_ids(generator, site_index, id_count // 2, rare_rank)
        yield "rare", dataset.build_batch(generator, site_index, ids)
        ids = dataset.sample_segment_ids(generator, site_index, shard_id_count, _SHARD_MIN_RANK)
        shards = layout.locate_rows(_TABLE_SEGMENT, dataset.get_table_ids(ids))
        for shard in range(shard_count):
            shard_ids = ids[shards == shard]
            if len(shard_ids := shard_ids[len(shard_ids) % ids_per_list :]):
                yield f"shard:{shard}", dataset.build_batch(generator, site_index, shard_ids)


@torch.no_grad()
def evaluate_state(
    state: Mapping[str, torch.Tensor],
    config: JobConfig,
    options: RankerOptions,
    batch_count: int = 4,
) -> dict[str, float]:
    """Return "loss" and "ndcg" of the state_dict `state`, and "METRIC/SLICE" for each slice."""
    model = RouteRanker(options)
    model.load_state_dict(state, assign=True)
    samples: dict[str, list[float]] = defaultdict(list)
    for slice_name, batch in generate_held_out_batches(config, options, batch_count):
        scores = model(batch)
        for metric, compute_metric in (("loss", compute_loss), ("ndcg", compute_ndcg)):
            value = float(compute_metric(scores, batch.relevance))
            if slice_name.startswith("site:"):
                samples[metric].append(value)
            samples[f"{metric}/{slice_name}"].append(value)
    return {name: float(np.mean(values)) for name, values in samples.items()}


def main() -> None:
    checkpoint = open_checkpoint()
    # The file is memory-mapped, so only the rows that the batches look up are read.
    state = safetensors.torch.load_file(checkpoint.path)
    checkpoint.log_metrics(evaluate_state(state, checkpoint.config, parse_options(sys.argv[1:])))


if __name__ == "__main__":
    main()
