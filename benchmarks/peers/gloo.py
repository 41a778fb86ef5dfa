"""Synchronous fp32 training on PyTorch's gloo backend.

The tower uses DistributedDataParallel. The table is sharded over the workers and exchanged with
all-to-all collectives.
"""

from collections.abc import Iterator

import torch
from torch import distributed

from benchmarks.peers.ranker import ParameterShard, ShardedRanker


def exchange_rows(
    values: torch.Tensor, send_counts: list[int], receive_counts: list[int]
) -> torch.Tensor:
    received = values.new_empty((sum(receive_counts), *values.shape[1:]))
    distributed.all_to_all_single(received, values, receive_counts, send_counts)
    return received


def run_worker(
    ranker: ShardedRanker, table: ParameterShard, rendezvous_url: str, worker: int
) -> Iterator[int]:
    """Train, yielding each step once it is applied."""
    worker_count = ranker.shard_count
    distributed.init_process_group("gloo", rendezvous_url, rank=worker, world_size=worker_count)
    tower = torch.nn.parallel.DistributedDataParallel(ranker.model.tower)
    scheduler = torch.optim.lr_scheduler.LambdaLR(
        ranker.tower_optimizer, ranker.compute_learning_rate_factor
    )
    ones = [1] * worker_count
    for step in range(ranker.config.job.step_count):
        batch = ranker.load_batch(worker, step)
        pull_counts = list(map(len, batch.local_ids))
        serve_counts = exchange_rows(torch.tensor(pull_counts), ones, ones).tolist()
        ids = exchange_rows(torch.cat(batch.local_ids), pull_counts, serve_counts)
        rows = exchange_rows(table.values.index_select(0, ids), serve_counts, pull_counts)
        gradients = ranker.compute_row_gradients(tower, batch, rows)
        gradients = exchange_rows(gradients, pull_counts, serve_counts)
        table.apply_row_gradients(ids.split(serve_counts), gradients.split(serve_counts))
        ranker.tower_optimizer.step()
        scheduler.step()
        yield step
    # If DDP held the last reference to the group, it would join its threads under the GIL.
    del tower
    distributed.destroy_process_group()
