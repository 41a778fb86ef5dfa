"""Without a checkpoint, a generation starts from worker 0's values, also if it is absent."""

import pytest

from tests.launcher.scripts import create_script
from tests.support.scripts import STOP_AT_MARKER, wait_while_running

PRETRAINED_VALUE = 1_000_000
SETUP = f"""
if ltps.torch.get_worker_index() == 0:
    while os.path.exists(os.path.join(os.path.dirname(__file__), "loading")):
        time.sleep(0.05)
    torch.nn.init.constant_(model.weight, {PRETRAINED_VALUE})
"""
SCRIPT = create_script(SETUP, f"time.sleep(0.05)\n{STOP_AT_MARKER}")
SETTINGS = {"cluster.worker_count": 2, "cluster.shard_count": 2, "checkpoint.interval_s": 3600}


def test_start_waits_for_a_slowly_loading_worker_0(jobs):
    (marker := jobs.directory / "loading").touch()
    settings = SETTINGS | {"job.step_count": 3, "cluster.stall_timeout_s": 80}
    job = jobs.start_job(jobs.write_job(SCRIPT, settings))

    def has_wait_ended():
        reasons = [event["reason"] for event in job.read_events("recovery_blocked")]
        return job.read_events("generation_started") or "initial values" in "".join(reasons)

    wait_while_running(job, has_wait_ended)
    marker.unlink()
    job.wait_for_exit()
    assert job.load_model()["weight"].min() > PRETRAINED_VALUE


def test_rollback_to_step_0_has_another_host_start_worker_0(jobs):
    job_file = jobs.write_job(
        SCRIPT, SETTINGS | {"cluster.shard_count": 3, "checkpoint.rewind": False}
    )
    job = jobs.start_node(job_file, "output", run_coordinator=True, server_count=1)
    first_host = jobs.start_node(job_file, "first", worker_count=1, server_count=1)
    job.wait_for_event("node_joined", name="worker:0")
    jobs.start_node(job_file, "second", worker_count=1, server_count=1)
    job.wait_for_step(3)
    first_host.kill_host()
    restart = job.wait_for_event("generation_started", lambda event: event["generation"] > 1)
    job.wait_for_event("step_closed", lambda event: event["generation"] > 1 and event["step"] > 2)
    (jobs.directory / "finish").touch()
    job.wait_for_exit()
    assert restart["first_step"] == 0
    assert job.load_model()["weight"].min() > PRETRAINED_VALUE


def test_no_other_site_takes_index_0_of_a_loader_whose_host_is_late(jobs):
    script = """
        import os, torch, ltps.torch
        model = torch.nn.Linear(2, 1, bias=False)
        torch.nn.init.zeros_(model.weight)
        batches = [torch.eye(2)["ab".index(os.environ["LOCAL_DATA"])]] * 5
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=2.0)) as trainer:
            for batch in trainer.iterate_batches(batches, epoch_count=1):
                (-model(batch).sum()).backward()
                trainer.step()
    """
    settings = {"cluster.sites": ["a", "b"], "cluster.failure_timeout_s": 2}
    job_file = jobs.write_job(script, SETTINGS | settings | {"transport.encoding": "fp32"})

    def start_host(site, **options):
        options["environment"] = {"LOCAL_DATA": site}
        return jobs.start_node(job_file, site, site=site, worker_count=1, **options)

    job = start_host("b", run_coordinator=True, server_count=2)
    job.wait_for_event("recovery_blocked", lambda event: "initial values" in event["reason"])
    # A request for another worker would follow after 5 failure timeouts.
    with pytest.raises(TimeoutError):
        job.wait_for_event("node_joined", name="worker:0", timeout_s=20)
    start_host("a")
    job.wait_for_exit()
    assert job.load_model()["weight"].tolist() == [[5, 5]]


def test_job_starts_although_worker_0_cannot_reach_one_server(jobs):
    settings = {"job.step_count": 3, "cluster.stall_timeout_s": 40, "transport.host_relay": False}
    path = ["worker:0", "server:1"]
    faults = [{"source": ends[0], "destination": ends[1], "drop": 1} for ends in (path, path[::-1])]
    job = jobs.run_job(jobs.write_job(SCRIPT, SETTINGS | settings), faults=faults)
    assert job.load_model()["weight"].min() > PRETRAINED_VALUE
