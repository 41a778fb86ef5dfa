"""The early rows of `minimize_loss`, in real processes and in `ltps doctor`."""

import re

import numpy as np
import pytest

from tests.support.jobs import run_ltps
from tests.training.settings import EXACT_MODE

SCRIPT = """
import os
import sys
import time
import torch
from torch import nn
import ltps

torch.manual_seed(0)
table, shared = nn.EmbeddingBag(4000, 64, sparse=True), nn.Linear(256, 256)
model = nn.Sequential(
    table, nn.Linear(64, 515), nn.Tanh(), nn.Linear(515, 256), shared, nn.Tanh(), shared
)
optimizers = [torch.optim.SparseAdam(table.parameters()), torch.optim.AdamW(model[1:].parameters())]

def load_batch(partition, step):
    generator = torch.Generator().manual_seed(100 * step + partition)
    return torch.randint(4000, (512, 8), generator=generator)

with ltps.torch.Trainer(model, optimizers) as trainer:
    for ids in trainer.iterate_batches(load_batch):
        while trainer.step_index == 20 and os.path.exists(os.environ.get("GATE_PATH", "")):
            time.sleep(0.01)
        loss = (model(ids) - ids[:, :1].sin()).square().mean()
        max_norm = 0.01 if trainer.step_index == 3 else None
        if "separate" in sys.argv:
            loss.backward()
            if max_norm:
                trainer.clip_gradient_norm(max_norm)
            trainer.step(loss)
        else:
            trainer.minimize_loss(loss, max_norm)
"""
SETTINGS = EXACT_MODE | {"job.step_count": 8, "cluster.worker_count": 2, "cluster.shard_count": 2}
OVERLAP_PATTERN = (
    r"[\d.]+ of [\d.]+ ms of computation ran after .*'4.weight' is used more than once"
)


def test_split_steps_train_the_same_model(jobs):
    job_file = jobs.write_job(SCRIPT, SETTINGS)
    split = jobs.run_job(job_file)
    separate = jobs.run_job(
        job_file, overrides={"job.arguments": ["separate"]}, output_name="separate"
    )

    np.testing.assert_equal(split.load_model(), separate.load_model())
    assert re.match(OVERLAP_PATTERN, split.get_report()["overlap"])
    assert re.match(r"no computation .* calls step\(\)", separate.get_report()["overlap"])
    split.verify_logs()


def test_doctor_reports_the_overlap_and_counts_early_rows(jobs):
    job_file = jobs.write_job(SCRIPT, SETTINGS)
    split, separate = (
        run_ltps("doctor", job_file, "--set", f"job.arguments={arguments}").stdout
        for arguments in ("[]", '["separate"]')
    )

    assert re.search(OVERLAP_PATTERN, split)
    size_pattern = r"[\d.]+ MB per step"
    assert re.findall(size_pattern, split) == re.findall(size_pattern, separate) != []


@pytest.mark.parametrize("has_rewinds", [False, True])
def test_tiles_and_pending_layers_survive_loss_and_a_lost_server(jobs, has_rewinds):
    settings = {"job.step_count": 24, "transport.host_relay": True, "checkpoint.interval_s": 0.5}
    settings["checkpoint.rewind"] = has_rewinds
    job_file = jobs.write_job(SCRIPT, SETTINGS | settings)
    separate = jobs.run_job(
        job_file, overrides={"job.arguments": ["separate"]}, output_name="plain"
    )
    (gate_path := jobs.directory / "gate").touch()
    environment = {"GATE_PATH": str(gate_path)}
    split = jobs.start_job(job_file, faults=[{"drop": 0.05}], environment=environment)
    split.wait_for_step(5)
    split.signal_node("server:1")
    gate_path.unlink()
    split.wait_for_exit()

    actual, expected = split.load_model(), separate.load_model()
    for name, values in expected.items():
        np.testing.assert_allclose(actual[name], values, atol=1e-5)
    assert len(split.read_events("generation_started")) > 1
