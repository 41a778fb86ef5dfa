"""The promise of the same data, on real processes."""

import dataclasses
import json
import os
import signal

import numpy as np
import pytest

from ltps.control.sequential_messages import SCRIPT_RESTART_REASON
from ltps.exchange.assignment import ExitCode
from ltps.link.transport.process_state import is_process_stopped
from tests.support.jobs import wait_until
from tests.support.slow_steps import delay_steps
from tests.training.scripts import data_cases
from tests.training.scripts.data_cases import Case
from tests.training.settings import EXACT_MODE

PAUSE_SCRIPT = """
    import os, signal, sys, time, torch, ltps

    model = torch.nn.Embedding.from_pretrained(torch.zeros(3 * 80, 1), freeze=False, sparse=True)
    model.mean = torch.nn.Parameter(torch.ones(1))  # Fits the mean worker index.
    optimizers = [torch.optim.SGD([model.weight], lr=3), torch.optim.Adam([model.mean], lr=0.05)]
    with ltps.torch.Trainer(model, optimizers) as trainer:
        index, marker = trainer.worker_index, trainer.config.job.script.with_name("paused")
        for rows in torch.arange(80 * index, 80 * index + 80).split(40):
            for row in trainer.iterate_batches(rows):
                ((model.mean - index).square() - model(row)).sum().backward()
                if sys.argv[1] == "in_epoch" and row == 22:
                    marker.write_text(str(os.getpid()))
                    os.kill(os.getpid(), signal.SIGSTOP)
                time.sleep(0.02 * (index > 0))
                trainer.step()
            time.sleep(2 * (sys.argv[1] == "between_epochs" and index == 0))
"""


def run_job_with_pause(jobs, pause):
    settings = {"cluster.worker_count": 3, "job.arguments": [pause], "sync.loss_limit": 0.4}
    settings |= {"transport.encoding": "fp32", "cluster.failure_timeout_s": 30}
    job_file = jobs.write_job(PAUSE_SCRIPT, settings)
    job = jobs.start_job(job_file)
    if pause == "in_epoch":
        marker = job_file.with_name("paused")
        wait_until(lambda: marker.exists() and job.read_events("step_delayed", step=22))
        wait_until(lambda: marker.read_text() and is_process_stopped(int(marker.read_text())))
        os.kill(int(marker.read_text()), signal.SIGCONT)
    job.wait_for_exit()
    assert job.get_status()["saved_step"] == 80
    return job


def test_paused_worker_trains_every_batch(jobs):
    job = run_job_with_pause(jobs, "in_epoch")
    model = job.load_model()
    counts = job.get_report()["partition_batches"][0]
    assert (counts["trained_count"], counts["skipped_count"]) == (80, 0)
    assert model["weight"] == pytest.approx(1)
    assert model["mean"] == pytest.approx(1, abs=0.25)


def test_next_epoch_waits_for_a_worker_that_validates(jobs):
    weights = run_job_with_pause(jobs, "between_epochs").load_model()["weight"]
    assert weights[40] == pytest.approx(1)


def test_job_waits_for_a_site_that_alone_can_read_its_data(jobs):
    script = """
        import math, time, torch, ltps

        model = torch.nn.Linear(1, 1)
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters())) as trainer:
            for batch in trainer.iterate_batches(torch.ones(9, 1), math.inf):
                model(batch).backward()
                time.sleep(0.05)
                trainer.step()
    """
    settings = {"cluster.worker_count": 3, "cluster.sites": ["a", "b"], "sync.loss_limit": 0.4}
    settings |= {
        "data.scope": "site",
        "data.max_partition_absence_s": 6,
        "checkpoint.interval_s": 1,
    }
    job_file = jobs.write_job(script, settings)
    job = jobs.start_node(
        job_file, "output", site="a", worker_count=2, server_count=2, run_coordinator=True
    )
    other = jobs.start_node(job_file, "other", site="b", worker_count=1)
    job.wait_for_event("worker_step", lambda event: event["step"] > 5, site="b")
    saved_step = job.wait_for_event("checkpoint_saved")["step"]
    other.kill_host()
    job.wait_for_exit(ExitCode.STALLED)
    change = job.read_events("readers_changed")[-1]
    assert change["is_waiting"] and list(change["unread"]) == ["b"]
    closed = job.read_events("step_closed", hop="shard", shard=0)
    assert sum(event["time"] > change["time"] for event in closed) <= 2
    # A checkpoint of a later step would lack the lost worker's data position.
    last_saved_step = job.read_events("checkpoint_saved")[-1]["step"]
    assert job.read_events("job_ended")[-1]["saved_step"] == last_saved_step
    assert saved_step <= last_saved_step <= closed[-1]["step"] + 1


@pytest.mark.parametrize(
    "case",
    [
        Case("augmented", "single", "numpy", ("torch",), 2, True, has_get_ids=True, epoch_count=9),
        Case("chunk_dataset", "islice", "random", ("random", "numpy"), epoch_count=12),
    ],
)
@pytest.mark.parametrize("has_rewinds", [False, True])
def test_steps_equal_plain_pytorch_after_a_resume_and_a_lost_process(jobs, case, has_rewinds):
    settings = {**EXACT_MODE, "job.arguments": [json.dumps(dataclasses.asdict(case))]}
    job_file = jobs.write_job(data_cases.PATH, settings | {"checkpoint.rewind": has_rewinds})
    jobs.run_job(job_file, overrides={"job.step_count": 10})
    with delay_steps(jobs.directory, first_step=30) as prefix:
        job = jobs.start_job(job_file, command_prefix=prefix)
        job.wait_for_step(19)
        job.signal_node("worker:1" if has_rewinds else "server:1")
    job.wait_for_exit()
    for index, hashes in enumerate(job.load_model()["weight"].reshape(2, -1)):
        expected = list(map(data_cases.hash_records, case.run_plain_pytorch(index)))
        assert np.trim_zeros(hashes, "b").tolist() == expected
    if has_rewinds:
        assert job.read_events("node_lost", name="worker:1")
        return
    first_steps = [event["first_step"] for event in job.read_events("generation_started")]
    # The new processes of the two workers join together, or one after the other.
    assert first_steps in ([0, 10, 10, 10], [0, 10, 10, 10, 10])
    losses = job.read_events("node_lost")
    restarted = sorted(item["name"] for item in losses if item["reason"] == SCRIPT_RESTART_REASON)
    assert restarted == ["worker:0", "worker:1"]
    assert [item["name"] for item in losses if item["name"] not in restarted] == ["server:1"]


def test_break_adds_no_step_and_loses_no_prefetched_row_gradient(jobs):
    script = """
        import itertools, torch, ltps

        model = torch.nn.Embedding.from_pretrained(torch.zeros(99, 1), freeze=False, sparse=True)
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        batches = [torch.tensor([0, row]) for row in range(1, 99)]
        with ltps.torch.Trainer(model, optimizer, get_ids=lambda ids: {"weight": ids}) as trainer:
            for ids in itertools.islice(trainer.iterate_batches(batches), 60):
                (-model(ids).sum()).backward()
                trainer.step()
    """
    job = jobs.run_job(jobs.write_job(script, {"cluster.sites": ["a", "b"]}))
    expected = [60] + [1] * 60 + [0] * 38
    np.testing.assert_allclose(job.load_model()["weight"].ravel(), expected, rtol=0.01)
    assert job.read_events("job_ended")[-1]["saved_step"] == 60
    job.verify_logs()


def test_job_whose_site_has_no_data_is_not_good(jobs):
    script = """
        import torch, ltps

        model = torch.nn.Linear(1, 1)
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters())) as trainer:
            for batch in trainer.iterate_batches(torch.ones(5 * (trainer.site == "a"), 1)):
                model(batch).backward()
                trainer.step()
    """
    job = jobs.run_job(jobs.write_job(script, {"cluster.sites": ["a", "b"]}))
    assert "no batch of partition 1 (site b) was trained" in job.read_output()
    assert job.get_report()["verdict"]["level"] == "warning"
