"""With prefetching, private rows and packet loss, every read equals PyTorch's."""

import runpy

import pytest
import torch

STEP_COUNT, WORKER_COUNT = 40, 4
DEFINITIONS = """
import torch, ltps.torch
from torch import nn

torch.manual_seed(0)
model = nn.ModuleDict({name: nn.Embedding(3000, width, sparse=True) for name, width in [
    ("adam", 70), ("adagrad", 8), ("momentum", 4), ("unannounced", 4)]})
zeros = ltps.torch.constant_initializer(0.0)
model["expiring"] = ltps.torch.DynamicEmbedding(4, initializer=zeros, expiry_step_count=3)
model["growing"] = ltps.torch.DynamicEmbedding(4, initializer=zeros)
optimizers = [
    torch.optim.SparseAdam(model["adam"].parameters(), lr=0.05, eps=1e-3),
    torch.optim.Adagrad(model["adagrad"].parameters(), lr=0.3, lr_decay=0.1, eps=1e-3),
    torch.optim.SGD(model["momentum"].parameters(), lr=0.1, momentum=0.8),
    torch.optim.SGD(
        [model[name].weight for name in ("unannounced", "expiring", "growing")], lr=0.5
    ),
]

def load_batch(partition, step):
    generator = torch.Generator().manual_seed(100 * step + partition)
    skewed_ids = (3000 ** torch.rand(150, generator=generator)).long()
    return torch.cat([skewed_ids, 2000 + step // 3 * 10 + torch.arange(10)])

def get_ids(ids):
    return {f"{name}.weight": ids[::2] if name == "unannounced" else ids for name in model}

def compute_loss(ids):
    scores = sum(table(ids).mean(1) for table in model.values())
    return (scores - ids.sin()).square().sum() / 10

if __name__ == "__main__":
    with ltps.torch.Trainer(model, optimizers, get_ids=get_ids) as trainer:
        for ids in trainer.iterate_batches(load_batch):
            compute_loss(ids).backward()
            trainer.step()
"""


@pytest.mark.parametrize("has_relays", [False, True])
def test_default_exchange_with_fp32_values_matches_pytorch(jobs, tmp_path, has_relays):
    settings = {
        "job.step_count": STEP_COUNT,
        "cluster.worker_count": WORKER_COUNT,
        "cluster.shard_count": 3,
        "cluster.sites": ["a", "b"],
        "cluster.failure_timeout_s": 60,
        "sync.loss_limit": 0,
        "transport.encoding": "fp32",
        "transport.mtu": 1500,
        "transport.host_relay": has_relays,
    }
    faults = [{"drop": 0.1, "duplicate": 0.1, "reorder": 0.1}]
    job = jobs.start_job(jobs.write_job(DEFINITIONS, settings), faults=faults)
    (tmp_path / "reference.py").write_text(DEFINITIONS)
    names = runpy.run_path(str(tmp_path / "reference.py"))
    for step in range(STEP_COUNT):
        batches = [names["load_batch"](partition, step) for partition in range(WORKER_COUNT)]
        (names["compute_loss"](torch.cat(batches)) / WORKER_COUNT).backward()
        for optimizer in names["optimizers"]:
            optimizer.step()
            optimizer.zero_grad()
    job.wait_for_exit()
    exported = {name: torch.from_numpy(values) for name, values in job.load_model().items()}
    torch.testing.assert_close(exported, dict(names["model"].state_dict()), rtol=1e-4, atol=1e-4)
    steps = job.read_events("step_closed", hop="shard")
    assert sum(bool(event.get("private_stage_ms")) for event in steps) > 0.7 * len(steps)
