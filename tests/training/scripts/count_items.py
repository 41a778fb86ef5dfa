"""Each item of a shuffled DataLoader adds to its own table row.

Arguments: one of LOOP_STYLES, then the partition sizes.
"""

import sys
import time
from pathlib import Path

import torch
from torch.utils.data import DataLoader

import ltps

PATH = Path(__file__)
EPOCH_COUNT = 3
BATCHES_PER_STEP = 2
DECAY = 0.99
LOOP_STYLES = {"single_loop": [EPOCH_COUNT], "epoch_loop": [None] * EPOCH_COUNT}
"""The `epoch_count` of each call of iterate_batches."""

if __name__ == "__main__":
    sizes = list(map(int, sys.argv[2:]))
    model = torch.nn.Module()
    model.counts = torch.nn.Embedding(sum(sizes), 1, sparse=True, device="meta")
    model.rate_sum = torch.nn.Parameter(torch.zeros(()))
    model.batch_count = torch.nn.Buffer(torch.tensor(0))
    scheduled_optimizer = torch.optim.SGD([model.rate_sum], lr=1)
    state = {"item_sum": 0}
    with ltps.torch.Trainer(
        model,
        [torch.optim.SGD(model.counts.parameters(), lr=1), scheduled_optimizer],
        torch.optim.lr_scheduler.ExponentialLR(scheduled_optimizer, DECAY),
        state=state,
        initializers={"counts.weight": ltps.torch.constant_initializer(0)},
        get_ids=lambda items: {"counts.weight": items},
    ) as trainer:
        partition = torch.arange(sum(sizes)).split(sizes)[trainer.worker_index]
        loader = DataLoader(partition, shuffle=len(partition) > 0)
        for epoch_count in LOOP_STYLES[sys.argv[1]]:
            for items in trainer.iterate_batches(loader, epoch_count):
                (-model.counts(items).sum() - model.rate_sum / BATCHES_PER_STEP).backward()
                model.batch_count += 1
                if model.batch_count % BATCHES_PER_STEP == 0:
                    time.sleep(0.05)
                    trainer.step()
                state["item_sum"] += items.item()
            if len(partition):
                print(f"the last item was {items}")  # A skipped epoch must define `items` too.
    trainer.log_metrics(state)
