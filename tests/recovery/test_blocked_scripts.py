"""Scripts that block while their processes stay alive."""

import numpy as np
import pytest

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
    job = jobs.run_job(write_job(jobs, statement, {"data.max_partition_absence_s": 10}))
    assert [record["name"] for record in job.read_events("node_lost")] == ["worker:1"]
    assert job.read_events("job_ended")[-1]["exit_code"] == ExitCode.FINISHED
    assert len(job.read_events("generation_started")) == 1


def test_script_that_holds_the_gil_beyond_the_failure_timeout_is_not_evicted(jobs):
    job = jobs.run_job(write_job(jobs, "ctypes.PyDLL(None).sleep(5)", {}))
    assert job.read_events("node_lost") == []
    np.testing.assert_allclose(job.load_model()["weight"], 2, rtol=1e-6)
