"""At up to 10% loss, every step must meet its deadline."""

import numpy as np

from tests.known_issues.support import mark_known_issue
from tests.launcher.scripts import create_script
from tests.recovery.support import throttle_process, wait_for_next_event
from tests.support.jobs import run_ltps


@mark_known_issue("about 3% of the steps take over 200 ms on an idle machine", strict=False)
def test_reference_job_meets_its_deadline_at_10_percent_loss(jobs):
    """It needs 32 idle cores; beside other tests, the lack of CPU time causes further misses.

    `full` misses its deadline far more often, but does not fit on one machine.
    """
    overrides = {"job.step_count": 40, "transport.site_rate_mbit": 200}
    job = jobs.run_job("reference", overrides=overrides, faults=[{"drop": 0.1}])
    assert job.get_report()["deadline_miss_count"] == 0


@mark_known_issue("a saturated server pauses its shard to copy it", strict=False)
def test_steps_meet_the_deadline_while_a_shard_leaves_a_slow_server(jobs):
    settings = {
        "cluster.worker_count": 1,
        "cluster.shard_count": 1,
        "cluster.server_count": 3,
        "sync.step_deadline_ms": 2000,
    }
    setup = "model.table = torch.nn.Embedding(500_000, 16, sparse=True)"
    in_step = "model.table(torch.arange(20_000)).sum().backward()"
    job_file = jobs.write_job(create_script(setup, in_step), settings)
    job = jobs.start_job(job_file, faults=[{"drop": 0.1}])
    job.wait_for_step(5, node="server:0")
    with throttle_process(job.get_process("server:0")["pid"], factor=10):
        run_ltps("drain", job.output_directory, "server:0")
    wait_for_next_event(job, "step_closed", hop="shard")
    times = [event["time"] for event in job.read_events("step_closed", hop="shard")]
    assert np.diff(times[5:]).max().item() < 2
