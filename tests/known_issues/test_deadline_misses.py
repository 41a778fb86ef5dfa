"""At up to 10% loss, every step must meet its deadline."""

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Scenario, WorkloadOptions, create_config, run_scenario
from tests.known_issues.support import mark_known_issue
from tests.support.jobs import TIMEOUT_S
from tests.support.scripts import wait_for_exit, write_job


@mark_known_issue("about 3% of the steps take over 200 ms on an idle machine", strict=False)
def test_reference_job_meets_its_deadline_at_10_percent_loss(jobs):
    """It needs 32 idle cores; beside other tests, the lack of CPU time causes further misses.

    `full` misses its deadline far more often, but does not fit on one machine.
    """
    overrides = {"job.step_count": 40, "transport.site_rate_mbit": 200}
    overrides |= {"transport.encoding": "compact", "cluster.failure_timeout_s": 30}
    job = jobs.start_job("reference", overrides=overrides, faults=[{"drop": 0.1}])
    wait_for_exit(job, TIMEOUT_S)  # A job that needs longer has missed its deadline too.
    assert job.get_report()["deadline_miss_count"] == 0


@mark_known_issue("with momentum, a step omits no worker")
def test_job_with_adam_meets_its_deadline_if_one_link_fails_for_a_tenth_of_the_time(jobs):
    script = """
    model = UseCounts(128)
    with Trainer(model, torch.optim.Adam(model.parameters())) as trainer:
        for batch in trainer.iterate_batches(lambda partition, step: torch.arange(128)):
            time.sleep(0.1)
            trainer.minimize_loss(model(batch))
    """
    settings = {
        "job.step_count": 150,
        "cluster.worker_count": 4,
        "sync.loss_limit": 0.25,
        "sync.staleness_bound": 16,
        "sync.step_deadline_ms": 1000,
    }
    outage = {"drop": 1.0, "start_s": 3, "duration_s": 1.5, "period_s": 15}
    faults = [{"source": "worker:3", "destination": "server", **outage}]
    job = jobs.run_job(write_job(jobs, script, settings), faults=faults)
    intervals_ms = [event["interval_ms"] for event in job.read_events("step_closed", hop="shard")]
    assert max(filter(None, intervals_ms)) < settings["sync.step_deadline_ms"]


@mark_known_issue("`ltps verify` calls the link insufficient, although it suffices from the start")
def test_job_meets_its_deadline_after_a_link_slows_to_a_sufficient_rate():
    """With `start_s=0`, the longest step takes 282 of 300 ms."""
    settings = {"cluster.sites": ["a"], "job.step_count": 20, "checkpoint.interval_s": 60}
    rules = [FaultRule(source="worker:1", rate_mbit=20, start_s=0.5)]
    workload = WorkloadOptions(weight_row_count=2000)
    for seed in range(3):
        result = run_scenario(Scenario(seed, create_config(settings), workload, rules))
        assert result.verification.promises[2].status == "passed"
