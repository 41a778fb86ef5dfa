"""Real processes whose rows move."""

from collections import defaultdict

import numpy as np
import pytest
import safetensors.torch
import torch
from torch.testing import assert_close

from tests.homes import train_regions
from tests.training.settings import EXACT_MODE

SETTINGS = {"cluster.worker_count": 3, "cluster.shard_count": 3, "cluster.sites": ["a", "b", "c"]}


def train_reference(step_count, max_norm):
    model = train_regions.Model()
    optimizers = train_regions.build_optimizers(model)
    for step in range(step_count):
        model.zero_grad()
        model(torch.cat([train_regions.load_batch(index, step) for index in range(3)])).backward()
        if max_norm:
            gradients = [item.grad for item in model.parameters()]
            values = [item.coalesce().values() if item.is_sparse else item for item in gradients]
            norm = torch.cat([item.flatten() for item in values]).norm()
            for gradient in gradients:
                gradient *= min(max_norm / (norm + 1e-6), 1)
        for optimizer in optimizers:
            optimizer.step()
    return dict(model.state_dict())


def read_remote_shares(job):
    """Return the share of the table rows that aggregators have sent to another site, by step."""
    counts = defaultdict(lambda: np.zeros(2))
    for item in job.read_events("gradient_forwarded"):
        if item["node"].startswith("server"):
            counts[item["step"]] += item["remote_row_count"], item["table_row_count"]
    return [remote / total for _, (remote, total) in sorted(counts.items())]


@pytest.mark.parametrize("max_norm", [0, 0.2])
def test_two_nights_of_moving_rows_equal_one_pytorch_run(jobs, max_norm):
    job_file = jobs.write_job(train_regions.PATH, EXACT_MODE | SETTINGS)
    overrides = {"job.arguments": ["0", str(max_norm)], "job.step_count": 25}
    first = jobs.run_job(
        job_file, overrides=overrides, faults=[{"drop": 0.05}], output_name="first"
    )
    overrides = {
        "job.arguments": ["25", str(max_norm)],
        "job.step_count": 45,
        "job.initial_checkpoint": first.output_directory,
        "cluster.shard_count": 5,
    }
    second = jobs.run_job(job_file, overrides=overrides)

    exported = safetensors.torch.load_file(second.output_directory / "model.safetensors")
    assert_close(exported, train_reference(70, max_norm), atol=2e-5, rtol=1e-4)
    first_shares, second_shares = map(read_remote_shares, (first, second))
    assert first_shares[0] > 0.6 > 0.25 > first_shares[-1]
    assert second_shares[0] < 0.25  # The homes have carried over.
    assert second_shares[5] > 0.8 > 0.3 > second_shares[-1]
    first.verify_logs()
    second.verify_logs()
    assert all(item["expired_count"] >= 0 for item in second.read_events("dynamic_table_changed"))
