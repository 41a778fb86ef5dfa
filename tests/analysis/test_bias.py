import numpy as np
import pytest

from ltps.analysis.status import find_bias, find_current_bias
from ltps.analysis.summary import JobSummary
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from tests.analysis.synthetic_job import SyntheticJob, create_loss_matrix, summarize_records

SITE_C_WORKERS = slice(8, 12)


def find_subjects(job: SyntheticJob) -> list[tuple[str, str]]:
    summary = summarize_records(job.generate_records())
    return sorted((f.subject, f.cause) for f in find_bias(summary, summary.delivery))


@pytest.mark.parametrize(
    ("loss", "expected_subject"),
    [
        (create_loss_matrix(0.02, 0.08, SITE_C_WORKERS, 2), "site:c -> server:2"),
        (create_loss_matrix(0.10, 0.15, shards=2), "server:2"),
        (create_loss_matrix(0.02, 0.09, SITE_C_WORKERS), "site:c"),
        (create_loss_matrix(0.02, 0.09, SITE_C_WORKERS, slice(0, 4)), "site:c"),
        (create_loss_matrix(0.02, 0.10, workers=5), "worker:5"),
        (create_loss_matrix(0.02, 0.40, workers=5), "worker:5"),
    ],
)
def test_network_loss_is_attributed_to_the_narrowest_subject(loss, expected_subject):
    job = SyntheticJob(get_loss=lambda step: loss)
    assert find_subjects(job) == [(expected_subject, "network_loss")]


def test_lossy_worker_does_not_hide_a_lossy_link_of_its_site():
    loss = create_loss_matrix(0.02, 0.10, SITE_C_WORKERS, 2)
    loss[9] += 0.35
    subjects = find_subjects(SyntheticJob(get_loss=lambda step: loss))
    assert subjects == [("site:c -> server:2", "network_loss"), ("worker:9", "network_loss")]


def test_socket_overflow_is_distinguished_from_network_loss():
    loss = create_loss_matrix(0.01, 0.09, shards=[1, 4])
    subjects = find_subjects(SyntheticJob(get_loss=lambda step: loss, overflowing_server=4))
    assert subjects == [("server:1", "network_loss"), ("server:4", "socket_overflow")]


@pytest.mark.parametrize("lossy_steps", [range(110, 170), range(100, 290)])
def test_socket_overflow_between_two_counter_events_is_not_network_loss(lossy_steps):
    loss = create_loss_matrix(0.0, 0.2, shards=4)
    job = SyntheticJob(
        step_count=290,
        get_loss=lambda step: loss * (step in lossy_steps),
        overflowing_server=4,
        counter_interval=100,
    )
    summary = summarize_records(job.generate_records())
    findings = find_bias(summary, summary.delivery) + find_current_bias(summary)
    assert {(f.subject, f.cause) for f in findings} == {("server:4", "socket_overflow")}


def test_uneven_socket_overflow_does_not_name_a_worker():
    loss = create_loss_matrix(0.0, 0.3, shards=4)
    loss[5, 4] = 0.9
    subjects = find_subjects(SyntheticJob(get_loss=lambda step: loss, overflowing_server=4))
    assert subjects == [("server:4", "socket_overflow")]


@pytest.mark.parametrize(("workers", "subject"), [({7}, "worker:7"), ({0, 1, 2, 3}, "site:a")])
def test_slow_workers_are_distinguished_from_network_loss(workers, subject):
    job = SyntheticJob(is_skipped=lambda worker, step: worker in workers and step % 3 == 0)
    assert find_subjects(job) == [(subject, "slow_worker")]


def test_past_episode_is_in_the_final_findings_but_not_in_the_current_ones():
    loss = create_loss_matrix(0.02, 0.10, SITE_C_WORKERS, 2)
    job = SyntheticJob(step_count=600, get_loss=lambda step: loss if 100 <= step < 200 else 0.02)
    summary = summarize_records(job.generate_records())
    (finding,) = find_bias(summary, summary.delivery)
    assert finding.first_step == pytest.approx(100, abs=15)
    assert finding.last_step == pytest.approx(199, abs=15)
    assert finding.applied_share == pytest.approx(0.90, abs=0.015)
    assert finding.peer_share == pytest.approx(0.98, abs=0.005)
    assert find_current_bias(summary) == []


def create_inter_site_loss(loss: float) -> np.ndarray:
    return loss * (np.arange(12)[:, None] // 4 != np.arange(6) // 2)


def test_bad_link_is_named_among_uniformly_lossy_inter_site_links():
    loss = create_inter_site_loss(0.07)
    loss[SITE_C_WORKERS, 2] = 0.15
    subjects = find_subjects(SyntheticJob(get_loss=lambda step: loss))
    assert subjects == [("site:c -> server:2", "network_loss")]


@pytest.mark.parametrize("skips_steps", [False, True])
def test_late_chunks_of_a_slow_worker_are_not_network_loss(skips_steps):
    job = SyntheticJob(
        get_loss=lambda step: create_loss_matrix(0.0, 0.6, workers=5),
        is_skipped=lambda worker, step: skips_steps and worker == 5 and step % 3 == 0,
    )
    records = list(job.generate_records())
    for record in records:
        if (record["event"], record["node"]) == ("worker_step", "worker:5"):
            record["interval_ms"] = 150
    summary = summarize_records(records)
    findings = find_bias(summary, summary.delivery)
    assert [(finding.subject, finding.cause) for finding in findings] == [
        ("worker:5", "slow_worker")
    ]


UNBIASED_JOBS = {
    "lossless": {"get_loss": lambda step: 0.0},
    "uniform": {"get_loss": lambda step: 0.10},
    "uniform_small_messages": {"get_loss": lambda step: 0.20, "chunk_count": 1},
    "correlated": {"get_loss": lambda step: 0.10, "burst_length": 50},
    "shared_bursts": {"get_loss": lambda step: 0.2 if step % 100 < 30 else 0.02},
    "ordinary_inter_site_loss": {"get_loss": lambda step: create_inter_site_loss(0.03)},
    "uniform_inter_site_loss": {"get_loss": lambda step: create_inter_site_loss(0.1)},
    "short_burst_on_one_link": {
        "get_loss": lambda step: create_loss_matrix(0.02, 0.2 if 90 < step < 99 else 0.02, shards=2)
    },
}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("name", UNBIASED_JOBS)
def test_unbiased_job_has_no_finding_at_any_time(name, seed):
    summary, findings = JobSummary(), []
    for record in SyntheticJob(step_count=300, seed=seed, **UNBIASED_JOBS[name]).generate_records():
        summary.observe(record)
        if record["event"] == "checkpoint_saved":
            findings += find_current_bias(summary)
    assert findings + find_bias(summary, summary.delivery) == []


def test_reordering_does_not_make_the_last_workers_of_a_step_lossy():
    settings = {
        "cluster.worker_count": 6,
        "job.step_count": 120,
        "checkpoint.interval_s": 100,
        "sync.loss_limit": 0.3,
        "transport.encoding": "fp32",
        "transport.error_correction": False,
    }
    scenario = Scenario(
        config=create_config(settings),
        rules=[FaultRule(drop=0.1, reorder=0.12), FaultRule(source="worker:4", drop=0.15)],
        workload=WorkloadOptions(weight_row_count=200, lag_factors={1: 1.2, 3: 1.2}),
    )
    summary = summarize_records(run_scenario(scenario).records)
    findings = find_bias(summary, summary.delivery)
    assert [(item.subject, item.cause) for item in findings] == [("worker:4", "network_loss")]


def test_loss_of_a_worker_whose_script_is_also_slow_is_network_loss():
    settings = {"cluster.sites": ["a"], "cluster.worker_count": 4, "job.step_count": 100}
    workload = WorkloadOptions(weight_row_count=200, compute_s=0.05, lag_factors={3: 2})
    rules = [FaultRule(source="worker:3", drop=0.15)]
    records = run_scenario(Scenario(0, create_config(settings), workload, rules)).records
    summary = summarize_records(records)
    findings = find_bias(summary, summary.delivery)
    assert [(item.subject, item.cause) for item in findings] == [("worker:3", "network_loss")]


@pytest.mark.parametrize(("lossy_worker_drop", "expected"), [(0, []), (0.15, ["worker:3"])])
def test_traffic_within_a_host_is_no_reference_for_the_network(lossy_worker_drop, expected):
    """Workers 0 and 2 share a host with one server each, and workers 1 and 3 with none."""
    settings = {"cluster.sites": ["a"], "cluster.worker_count": 4, "cluster.shard_count": 2}
    config = create_config(settings | {"job.step_count": 150, "transport.mtu": 576})
    rules = [
        FaultRule(source=f"worker:{worker}", destination=f"server:{server}", drop=0.1)
        for worker in range(4)
        for server in range(2)
        if worker != 2 * server
    ]
    rules.append(FaultRule(source="worker:3", drop=lossy_worker_drop))
    workload = WorkloadOptions(counter_rows_per_step=24, counter_width=256, compute_s=0.01)
    result = run_scenario(Scenario(0, config, workload, rules, hosts_per_site=4))
    summary = summarize_records(result.records)
    assert [finding.subject for finding in find_bias(summary, summary.delivery)] == expected


@pytest.mark.parametrize(
    ("seed", "lossy_worker_drop", "expected"),
    [*((seed, 0, []) for seed in range(4)), (0, 0.15, ["worker:3"])],
)
def test_uniform_loss_names_nobody_after_a_drain(seed, lossy_worker_drop, expected):
    """Afterwards, all traffic of workers 2 and 3 crosses the network, and none of the others'."""
    settings = {"cluster.sites": ["a"], "cluster.worker_count": 4, "cluster.server_count": 3}
    config = create_config(settings | {"job.step_count": 150, "transport.mtu": 576})
    rules = [
        FaultRule(source=f"worker:{worker}", destination=f"server:{server}", drop=0.1)
        for worker in range(4)
        for server in range(3)
        if worker // 2 != server // 2
    ]
    rules.append(FaultRule(source="worker:3", drop=lossy_worker_drop))
    workload = WorkloadOptions(counter_rows_per_step=24, counter_width=256, compute_s=0.01)
    faults = [Fault("drain", "server:2", delay_s=0.3)]
    result = run_scenario(Scenario(seed, config, workload, rules, faults, hosts_per_site=2))
    assert result.get_records("shard_activated")
    summary = summarize_records(result.records)
    assert [finding.subject for finding in find_bias(summary, summary.delivery)] == expected


@pytest.mark.parametrize(("drop", "expected"), [(0.1, []), (0.25, ["worker:1"])])
def test_only_sender_on_another_host_is_named_above_the_promised_loss(drop, expected):
    settings = {"cluster.sites": ["a"], "cluster.worker_count": 2, "cluster.shard_count": 1}
    config = create_config(settings | {"job.step_count": 150, "transport.mtu": 576})
    workload = WorkloadOptions(counter_rows_per_step=24, counter_width=256, compute_s=0.01)
    rules = [FaultRule(source="worker:1", drop=drop)]
    summary = summarize_records(
        run_scenario(Scenario(0, config, workload, rules, hosts_per_site=2)).records
    )
    assert [finding.subject for finding in find_bias(summary, summary.delivery)] == expected
