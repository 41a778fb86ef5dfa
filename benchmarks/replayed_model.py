"""A training script for `benchmarks.slow_hosts`: a small ranker, and a sleep as the computation.

Arguments: the run to replay, the seed of the hosts' order, and "loader" or "".
"""

import os
import sys
import time
from pathlib import Path

import numpy as np

BATCH_SIZE, ROW_COUNT = 16, 10_000


def load_script_times(run: str, seed: int, workers_per_host: int) -> np.ndarray:
    """Return seconds by step, host and worker. A worker stands for the slowest of several."""
    times = np.load(Path(__file__).with_name("script_times.npz"))[run] / 1000
    times = times.reshape(len(times), 64, workers_per_host, -1).max(3)
    return np.concatenate([times, times[::-1]])[:, np.random.default_rng(seed).permutation(64)]


def train_model(run: str, seed: int, is_loader: bool) -> None:
    import torch

    from ltps.torch import Trainer, get_worker_index

    times = load_script_times(run, seed, int(os.environ["LOCAL_WORLD_SIZE"]))
    times = times[:, int(os.environ["REPLAYED_HOST"]) % 64, int(os.environ["LOCAL_RANK"])]

    def load_batch(index: int, step: int, count: int = BATCH_SIZE) -> torch.Tensor:
        generator = torch.Generator().manual_seed(index << 20 | step)
        return torch.randint(ROW_COUNT, (count, 4), generator=generator)

    table, tower = torch.nn.EmbeddingBag(ROW_COUNT, 16, sparse=True), torch.nn.Linear(16, 1)
    model = torch.nn.Sequential(table, tower)
    optimizers = [torch.optim.Adagrad(table.parameters()), torch.optim.AdamW(tower.parameters())]
    samples = load_batch(get_worker_index(), 0, 1000 * BATCH_SIZE)
    source = torch.utils.data.DataLoader(samples, BATCH_SIZE) if is_loader else load_batch  # type: ignore[arg-type]
    with Trainer(model, optimizers, get_ids=lambda ids: {"0.weight": ids}) as trainer:
        for ids in trainer.iterate_batches(source):
            end_time = time.monotonic() + times[trainer.step_index % len(times)]
            loss = (model(ids) - 1).square().mean()
            loss.backward()
            time.sleep(max(end_time - time.monotonic(), 0))
            trainer.step(loss)


if __name__ == "__main__":
    train_model(sys.argv[1], int(sys.argv[2]), sys.argv[3] == "loader")
