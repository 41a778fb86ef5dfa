"""Shards that wait for each other's gradient norms while they move, on real processes."""

import pytest

from tests.support.jobs import run_ltps

# All gradients are positive, so each clipped step adds exactly 1 to the sum of the parameters.
SCRIPT = """
import torch, ltps.torch

model = torch.nn.Embedding.from_pretrained(torch.zeros(3000, 32), freeze=False, sparse=True)
model.bias = torch.nn.Parameter(torch.zeros(2000))

def load_batch(partition, step):
    return torch.cat([torch.arange(20), 20 + (torch.arange(200) * 7 + 211 * step) % 2980])

optimizer = torch.optim.SGD(model.parameters(), lr=1, maximize=True)
with ltps.torch.Trainer(model, optimizer, get_ids=lambda ids: {"weight": ids}) as trainer:
    for ids in trainer.iterate_batches(load_batch):
        (model(ids).sum() + model.bias.sum()).backward()
        trainer.clip_gradient_norm(1, norm_type=1)
        trainer.step()
"""
SETTINGS = {
    "job.step_count": 1_000_000,
    "cluster.worker_count": 4,
    "cluster.shard_count": 9,
    "cluster.server_count": 4,
    "cluster.sites": ["a", "b"],
}


def test_every_step_has_the_clipped_norm_while_servers_drain(jobs):
    job = jobs.start_job(jobs.write_job(SCRIPT, SETTINGS), faults=[{"drop": 0.1}])
    directory = job.output_directory
    job.wait_for_step(5)
    for server in "server:0", "server:1":
        run_ltps("drain", directory, server)
    job.wait_for_step(job.get_status()["step"] + 10)
    job.process.terminate()
    job.wait_for_exit(143)
    assert len(job.read_events("generation_started")) == 1
    assert not job.read_events("handover_cancelled")
    run_ltps("export", directory, directory / "model.safetensors")
    total = sum(values.sum(dtype=float) for values in job.load_model().values())
    assert total == pytest.approx(job.get_status()["saved_step"], abs=0.02)
