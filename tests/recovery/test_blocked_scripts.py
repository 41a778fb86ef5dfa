"""Scripts that block while their processes stay alive."""

import numpy as np
import pytest

from ltps.control.sequential_messages import SCRIPT_RESTART_REASON
from ltps.exchange.assignment import ExitCode

SCRIPT = """
import ctypes, os, pathlib, sys, time
import torch
import ltps.torch

model = torch.nn.Embedding(40, 1, sparse=True)
torch.nn.init.zeros_(model.weight)  # Each row counts the updates of its sample.
marker = pathlib.Path(sys.argv[1])
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=2.0)) as trainer:
    for epoch in range(2):
        {statement}
        loader = torch.utils.data.DataLoader(torch.arange(trainer.worker_index, 40, 2))
        for ids in trainer.iterate_batches(loader):
            (-model(ids).sum()).backward()
            trainer.step()
"""


def write_job(jobs, statement: str, settings: dict):
    arguments = {"job.arguments": [str(jobs.directory / "marker")]}
    return jobs.write_job(SCRIPT.format(statement=statement), arguments | settings)


@pytest.mark.parametrize("sleep", ["time.sleep", "ctypes.PyDLL(None).sleep"])
def test_script_that_stops_every_shard_is_restarted(jobs, sleep):
    condition = "(epoch, trainer.worker_index, marker.exists()) == (1, 1, False)"
    statement = f"if {condition}: marker.touch(); {sleep}(1000)"
    settings = {"data.max_partition_absence_s": 10, "checkpoint.rewind": False}
    job = jobs.run_job(write_job(jobs, statement, settings))
    hung, restarted = job.read_events("node_lost")
    assert hung["name"] == "worker:1"
    # The rollback leads into worker 0's earlier loop, so its script gets a new process.
    assert (restarted["name"], restarted["reason"]) == ("worker:0", SCRIPT_RESTART_REASON)
    assert job.read_events("job_ended")[-1]["exit_code"] == ExitCode.FINISHED
    assert len(job.read_events("generation_started")) == 3
    np.testing.assert_allclose(job.load_model()["weight"], 2, rtol=1e-6)


def test_successor_of_a_hung_script_trains_each_batch_once(jobs):
    condition = "(epoch, trainer.worker_index, marker.exists()) == (1, 1, False)"
    statement = f"if {condition}: marker.touch(); time.sleep(1000)"
    job = jobs.run_job(write_job(jobs, statement, {"data.max_partition_absence_s": 10}))
    assert job.read_events("node_lost")[0]["name"] == "worker:1"
    np.testing.assert_allclose(job.load_model()["weight"], 2, rtol=1e-6)


def test_script_that_holds_the_gil_beyond_the_failure_timeout_is_not_evicted(jobs):
    job = jobs.run_job(write_job(jobs, "ctypes.PyDLL(None).sleep(5)", {}))
    assert job.read_events("node_lost") == []
    np.testing.assert_allclose(job.load_model()["weight"], 2, rtol=1e-6)


VALIDATION_SCRIPT = """
import time
import torch
import ltps.torch

model = torch.nn.Sequential(torch.nn.Linear(4, 1))


def validate(duration_s):
    model.eval()
    with torch.no_grad():
        for _ in range(10 * duration_s):
            model[0](torch.ones(4))
            time.sleep(0.1)
    model.train()


with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=0.01)) as trainer:
    for epoch in range(3):
        for batch in trainer.iterate_batches([torch.ones(4)] * 10):
            if trainer.step_index == 15:
                validate(6)
            model(batch).sum().backward()
            trainer.step()
        if (epoch, trainer.worker_index) == (0, 0):
            end_time = time.monotonic() + 35
            while time.monotonic() < end_time:
                torch.nn.functional.linear(torch.ones(4), model[0].weight)
        while epoch == 1:
            sum(range(1000))
            time.sleep(0.01)
"""


def test_validation_is_no_stall_and_no_deadline_miss_but_a_hang_ends_the_job(jobs):
    settings = {"cluster.stall_timeout_s": 30, "sync.step_deadline_ms": 5000}
    job = jobs.run_job(jobs.write_job(VALIDATION_SCRIPT, settings), ExitCode.STALLED)
    assert job.read_events("node_lost") == []
    report = job.get_report()
    assert (report["saved_step"], report["deadline_miss_count"]) == (20, 0)
    assert report["validation_time_s"] >= 41
    assert report["bias_findings"] == []
