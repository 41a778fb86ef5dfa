"""At-most-once application and unbiased compensation, on real processes."""

import numpy as np
import pytest

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Scenario, WorkloadOptions, create_config, run_scenario

EXPIRING_DEADLINE_MS = 1
"""Lost chunks become residuals only once the step timer has expired."""
COUNTING_SCRIPT = """
import torch, ltps.torch

config = ltps.torch.get_job_config()
worker_count = config.cluster.worker_count
model = torch.nn.Embedding(config.job.step_count * worker_count * 100, 64, sparse=True)
torch.nn.init.zeros_(model.weight)
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=worker_count)) as trainer:
    for message in trainer.iterate_batches(lambda partition, step: step * worker_count + partition):
        (-model(torch.arange(100) + 100 * message).sum()).backward()
        trainer.step()
"""

OPTIMUM_SCRIPT = """
import torch, ltps.torch

model = torch.nn.ParameterList([torch.zeros(64 * 10 * 32)])
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=0.1)) as trainer:
    for target in trainer.iterate_batches(lambda partition, step: [2.0, -1.0, -1.0][partition]):
        ((model[0] - target).square().sum() / 2).backward()
        trainer.log_metrics({"mean": model[0].mean()})
        trainer.step()
"""


@pytest.mark.parametrize("aggregation", [False, True])
@pytest.mark.parametrize("loss_limit", [0.125, 0.5])
def test_each_row_is_counted_once(jobs, aggregation, loss_limit):
    settings = {
        "job.step_count": 150,
        "cluster.worker_count": 6,
        "cluster.shard_count": 3,
        "cluster.sites": ["a", "b", "c"],
        "sync.aggregation": aggregation,
        "sync.loss_limit": loss_limit,
        "sync.step_deadline_ms": EXPIRING_DEADLINE_MS,
        "transport.mtu": 576,
        "transport.encoding": "fp32",
        "transport.error_correction": False,
    }
    faults = {"drop": 0.2, "duplicate": 0.2, "duplicate_delay_ms": 200, "reorder": 0.2}
    job = jobs.run_job(jobs.write_job(COUNTING_SCRIPT, settings), faults=[faults])

    weight = job.load_model()["weight"]
    counts = weight[:, 0].round()
    assert abs(weight - counts[:, None]).max() < 1e-3
    assert set(counts.tolist()) == {1}
    # At its shutdown, a hop logs a discard of 0 blocks if a message followed its last event.
    discards = {(e["reason"], e["block_count"]) for e in job.read_events("gradient_discarded")}
    assert discards <= {("shutdown", 0)}
    closed_steps = job.read_events("step_closed")
    assert sum(site["missing"] for event in closed_steps for site in event["sites"]) > 0
    job.verify_logs()


@pytest.mark.parametrize("staleness_bound", [4, 0])
def test_drops_on_one_worker_do_not_move_the_optimum(jobs, staleness_bound):
    settings = {
        "job.step_count": 200,
        "cluster.worker_count": 3,
        "cluster.shard_count": 1,
        "sync.staleness_bound": staleness_bound,
        "sync.step_deadline_ms": EXPIRING_DEADLINE_MS,
        "transport.error_correction": False,
    }
    job = jobs.run_job(
        jobs.write_job(OPTIMUM_SCRIPT, settings), faults=[{"source": "worker:0", "drop": 0.25}]
    )
    means = [event["values"]["mean"] for event in job.read_events("metrics") if event["step"] >= 50]
    print(f"mean parameter: {np.mean(means):.4f}")
    assert abs(np.mean(means)) < 0.03  # Dropping the lost chunks would give less than -0.09.


@pytest.mark.parametrize("has_relays", [False, True])
def test_lost_critical_chunks_are_retransmitted_before_the_timer(has_relays):
    settings = {"job.step_count": 20, "sync.prefetch_depth": 0, "sync.loss_limit": 0.5}
    settings |= {"transport.error_correction": False, "transport.host_relay": has_relays}
    workload = WorkloadOptions(weight_row_count=400, weight_gradient_fraction=0.3)
    config = create_config(settings | {"sync.staleness_bound": 2})  # No quorum omits a sender.
    result = run_scenario(Scenario(0, config, workload, [FaultRule(drop=0.05)]))
    assert result.violations == []
    sites = [site for record in result.get_records("step_closed") for site in record["sites"]]
    assert sum(site["lost"] for site in sites) > 20
    assert sum(site["missing"] for site in sites) == 0
