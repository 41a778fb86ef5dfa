"""Checks the promises on the values that training scripts send and read.

To run other seeds: `PROMISE_SEEDS="$(seq 100 139)" pytest tests/promises -k random -n 4`.
"""

import random

import pytest

from tests.promises import record
from tests.promises.cluster import (
    CHURN_FAILURES,
    DISK_FAILURES,
    HOST_FAILURES,
    PLACEMENT_FAILURES,
    PROCESS_FAILURES,
    RELAY_FAILURES,
    TracedCluster,
)
from tests.promises.same_data import find_skipped_batches

NO_PARITY = {"transport.error_correction": False}
"""At 10% loss, parity recovers nearly every chunk, so residuals and the limit would go untested."""
ONE_ROW_PER_CHUNK = {
    **NO_PARITY,
    "transport.encoding": "fp32",
    "transport.mtu": 576,
}
LOSSY_NETWORK = [
    {"drop": 0.1, "duplicate": 0.1, "reorder": 0.1},
    {"duplicate": 0.05, "duplicate_delay_ms": 700},
]
CONGESTED_NETWORK = [
    {"drop": 0.03, "burst_length": 8, "corrupt": 0.01, "jitter_ms": 3},
    {"drop": 0.2, "start_s": 1, "duration_s": 3, "period_s": 7},
    {"reorder": 0.02, "reorder_delay_ms": 1000, "duplicate": 0.2, "duplicate_delay_ms": 3000},
    {"destination": "server:1", "rate_mbit": 20, "buffer_kb": 16},
]
KERNEL_FAULT_SCRIPT = """
ip link set lo up
nft 'add table ip faults
add chain ip faults input { type filter hook prerouting priority 0; }
add rule ip faults input numgen random mod 100 < 10 dup to 127.0.0.1
add rule ip faults input numgen random mod 100 < 10 drop'
exec "$@"
"""
KERNEL_FAULT_PREFIX = ["unshare", "--net", "sh", "-ec", KERNEL_FAULT_SCRIPT, "sh"]
"""Drops and duplicates whole GSO packets."""
PRIVATE_ROWS = {"sync.prefetch_depth": 2}
COMPACT = {"transport.encoding": "compact"}
RELAYS = {"transport.host_relay": True}
DIRECT_WORKERS = {"transport.host_relay": False}
SPARE_SERVERS = {"cluster.server_count": 6}
NO_REWINDS = {"checkpoint.rewind": False}
STATELESS = {"job.arguments": ["--stateless"]}
ROW_SETTINGS = {
    "shared_rows": {
        **ONE_ROW_PER_CHUNK,
        **DIRECT_WORKERS,
        "sync.prefetch_depth": 1,
        "job.step_count": 100,
    },
    "private_rows_and_relays": {
        **ONE_ROW_PER_CHUNK,
        **PRIVATE_ROWS,
        **RELAYS,
        "job.step_count": 100,
    },
}
DEADLINE_MS = 500
PRIORITY_PREFIX = ["nice", "-n", "-20"]
"""Promise 3 assumes that processes get a CPU when they need one, also while other tests run."""


@pytest.mark.parametrize(
    "settings",
    [
        pytest.param({"job.arguments": ["--step-time-s=0.1"]}, id="defaults"),
        pytest.param(
            {**PRIVATE_ROWS, **RELAYS, **NO_PARITY, "job.arguments": ["--step-time-s=0.1"]},
            id="relays",
        ),
        pytest.param(
            {
                "sync.loss_limit": 0.6,
                "sync.staleness_bound": 10,
                "job.arguments": ["--step-time-s=0.1", "--straggle-s=1.5"],
            },
            id="straggler",
        ),
    ],
)
def test_every_step_meets_the_deadline_under_sustained_loss(jobs, settings):
    settings = {**settings, "job.step_count": 100, "sync.step_deadline_ms": DEADLINE_MS}
    cluster = TracedCluster(jobs, settings, LOSSY_NETWORK, command_prefix=PRIORITY_PREFIX)
    job = cluster.run_job()
    checker = cluster.create_checker()
    assert checker.find_violations() == []
    times_ms, delayed_steps = checker.measure_step_times_ms(), set()
    if "sync.loss_limit" in settings:
        assert max(times_ms.pop(0)) > 1500
        # A checkpoint's step waits for the straggler, and so does any once its budget is spent.
        delays = job.read_events("step_delayed")
        delayed_steps = {item["step"] for item in delays if "worker:0" in item["absent_senders"]}
        delayed_steps = {step for step in delayed_steps if 15 <= step % 30 <= 25}
        assert not find_skipped_batches(checker.history).any()
    for first_interval_ms, *intervals_ms in times_ms.values():
        assert len(intervals_ms) == 98
        for step, interval_ms in enumerate(intervals_ms, 1):
            assert interval_ms < DEADLINE_MS + 1500 * (step in delayed_steps), (step, delayed_steps)
        for straggle_step in 15, 45, 75:  # Each straggle is waited for once.
            waits_ms = intervals_ms[straggle_step - 1 : straggle_step + 10]
            assert sum(max(wait_ms - DEADLINE_MS, 0) for wait_ms in waits_ms) < 1500
        assert first_interval_ms < 10_000  # The first step waits for every worker to start.


@pytest.mark.parametrize("name", ROW_SETTINGS)
def test_flaky_link_causes_no_bias_and_is_reported(jobs, name):
    rules = [{"source": "site:a", "destination": "server:2", "drop": 0.5}]
    cluster = TracedCluster(jobs, ROW_SETTINGS[name] | {"transport.reroute": False}, rules)
    report = cluster.run_job().get_report()
    checker = cluster.create_checker()
    assert checker.find_violations() == []
    assert checker.delivery.measure_unapplied_fraction() < 0.01
    links = [(link["source"], link["destination"]) for link in report["degraded_links"]]
    assert links == [("site:a", "server:2")]
    assert report["shards"][2]["delayed_step_count"] > 0


def test_drained_aggregators_deliver_the_private_rows_of_their_last_step(jobs):
    settings = {**ONE_ROW_PER_CHUNK, **PRIVATE_ROWS, **SPARE_SERVERS, "job.step_count": 50}
    # With this delay, aggregators spend about half of a step in its private stage.
    cluster = TracedCluster(jobs, settings, [{"source": "worker", "delay_ms": 250}])
    cluster.run_job(4 * [TracedCluster.drain_server])
    assert cluster.create_checker().find_violations() == []


def test_training_waits_for_a_partition_without_a_reader(jobs):
    settings = {**DIRECT_WORKERS, **STATELESS, "job.step_count": 60, "data.scope": "worker"}
    cluster = TracedCluster(jobs, settings, LOSSY_NETWORK)
    job = cluster.run_job([TracedCluster.isolate_worker])
    checker = cluster.create_checker()
    assert checker.find_violations() == []
    assert job.read_events("readers_changed", is_waiting=True)
    # Only the step in flight can close without the isolated worker.
    assert find_skipped_batches(checker.history).sum() <= 1


@pytest.mark.parametrize(
    ("failures", "settings", "is_multi_host"),
    [
        pytest.param(PROCESS_FAILURES, ONE_ROW_PER_CHUNK, False, id="processes"),
        pytest.param(PROCESS_FAILURES, ONE_ROW_PER_CHUNK | STATELESS, False, id="rejoins"),
        pytest.param(PROCESS_FAILURES[:4], ONE_ROW_PER_CHUNK | NO_REWINDS, False, id="rollbacks"),
        pytest.param(
            PROCESS_FAILURES[:4],
            ONE_ROW_PER_CHUNK | STATELESS | NO_REWINDS,
            False,
            id="rejoins_without_rewinds",
        ),
        pytest.param(DISK_FAILURES, NO_PARITY | COMPACT, False, id="disks"),
        pytest.param(HOST_FAILURES, PRIVATE_ROWS | COMPACT, True, id="hosts"),
        pytest.param(
            RELAY_FAILURES + 2 * PLACEMENT_FAILURES,
            {**ONE_ROW_PER_CHUNK, **PRIVATE_ROWS, **RELAYS, **SPARE_SERVERS},
            False,
            id="relays",
        ),
        pytest.param(
            2 * PLACEMENT_FAILURES + PROCESS_FAILURES[:2],
            {**ONE_ROW_PER_CHUNK, **PRIVATE_ROWS, **SPARE_SERVERS, "job.arguments": ["--clip"]},
            False,
            id="clipping",
        ),
    ],
)
def test_promises_hold_through_failures(jobs, failures, settings, is_multi_host):
    settings = {**settings, "job.step_count": 140}
    cluster = TracedCluster(jobs, settings, LOSSY_NETWORK, is_multi_host=is_multi_host)
    job = cluster.run_job(failures)
    assert cluster.create_checker().find_violations() == []
    job.verify_logs()


def test_promises_hold_through_worker_moves(jobs):
    settings = {**ONE_ROW_PER_CHUNK, **PRIVATE_ROWS, "job.step_count": 300}
    cluster = TracedCluster(jobs, settings, LOSSY_NETWORK, is_multi_host=True)
    job = cluster.run_job([TracedCluster.move_worker, TracedCluster.kill_worker])
    assert job.read_events("worker_moved")
    assert cluster.create_checker().find_violations() == []
    job.verify_logs()


def draw_settings(generator):
    bound = generator.choice([0, 1, 2, 4, 4])
    return {
        **generator.choice([{}, ONE_ROW_PER_CHUNK]),
        "job.step_count": 140,
        "cluster.shard_count": generator.choice([3, 6]),
        "sync.staleness_bound": bound,
        "sync.loss_limit": generator.choice([0.125, 0.6]),
        "sync.prefetch_depth": generator.randint(0, 4),
        "sync.aggregation": generator.random() < 0.7,
        "checkpoint.retention_count": generator.randint(1, 2),
    }


@pytest.mark.parametrize("seed", record.SEEDS)
def test_promises_hold_in_random_scenario(jobs, seed):
    generator = random.Random(seed)
    settings = draw_settings(generator) | (PRIVATE_ROWS | NO_PARITY if seed % 2 else {})
    cluster = TracedCluster(jobs, settings, LOSSY_NETWORK, seed, generator.random() < 0.5)
    failures = generator.choices(PROCESS_FAILURES + HOST_FAILURES + DISK_FAILURES, k=8)
    job = cluster.run_job(failures)
    assert cluster.create_checker().find_violations() == []
    job.verify_logs()


@pytest.mark.parametrize("seed", record.SEEDS)
@pytest.mark.parametrize("script_settings", [{}, STATELESS], ids=["sequential", "stateless"])
def test_promises_hold_through_worker_churn(jobs, seed, script_settings):
    generator = random.Random(seed)
    settings = {**draw_settings(generator), **script_settings, "job.step_count": 80}
    if seed % 2:
        cluster = TracedCluster(jobs, settings, CONGESTED_NETWORK, seed, generator.random() < 0.5)
    else:
        cluster = TracedCluster(jobs, settings, [], seed, command_prefix=KERNEL_FAULT_PREFIX)
    failures = CHURN_FAILURES + generator.choices(PROCESS_FAILURES + HOST_FAILURES, k=2)
    job = cluster.run_job(generator.sample(failures, len(failures)))
    assert cluster.create_checker().find_violations() == []
    job.verify_logs()


@pytest.mark.parametrize("seed", record.SEEDS)
def test_promises_hold_through_random_placement_changes(jobs, seed):
    generator = random.Random(seed)
    settings = {**draw_settings(generator), **PRIVATE_ROWS, **RELAYS, **SPARE_SERVERS}
    settings["cluster.shard_count"] = generator.choice([3, 5])
    # Clipping disables the private stage.
    settings["job.arguments"] = ["--clip"] if seed % 4 == 3 else []
    rules = generator.choice([LOSSY_NETWORK, CONGESTED_NETWORK])
    cluster = TracedCluster(jobs, settings, rules, seed)
    failures = generator.choices(3 * PLACEMENT_FAILURES + RELAY_FAILURES + PROCESS_FAILURES, k=8)
    job = cluster.run_job(failures)
    assert cluster.create_checker().find_violations() == []
    job.verify_logs()
