"""Checks the promises on the values that training scripts send and read.

To run other seeds: `PROMISE_SEEDS="$(seq 100 139)" pytest tests/promises -k random -n 4`.
"""

import copy
import random

import numpy as np
import pytest

from tests.promises import record
from tests.promises.cluster import (
    CHURN_FAILURES,
    DISK_FAILURES,
    HOST_FAILURES,
    PROCESS_FAILURES,
    TracedCluster,
)
from tests.support.jobs import JobRunner

ONE_ROW_PER_CHUNK = {
    "transport.encoding": "fp32",
    "transport.mtu": 576,
    "sync.extrapolation": False,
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
"""Drops and duplicates whole GSO packets. Fault rules would disable the servers' I/O threads."""
DEADLINE_MS = 10_000
"""Long enough for a loaded machine, so it detects only stalls. Benchmarks measure step times."""


@pytest.fixture(scope="module", params=[True, False], ids=["deferred_rows", "immediate_rows"])
def row_settings(request):
    return {**ONE_ROW_PER_CHUNK, "job.step_count": 100, "sync.defer_rows": request.param}


@pytest.fixture(scope="module")
def lossy_checker(tmp_path_factory, row_settings):
    settings = {**row_settings, "sync.step_deadline_ms": DEADLINE_MS}
    with JobRunner(tmp_path_factory.mktemp("lossy")) as jobs:
        cluster = TracedCluster(jobs, settings, LOSSY_NETWORK)
        cluster.run_job()
    return cluster.create_checker()


def test_sustained_loss_is_compensated_without_a_stall(lossy_checker):
    assert lossy_checker.find_violations() == []
    assert lossy_checker.measure_unapplied_fraction() < 0.01
    assert lossy_checker.measure_step_times_ms().max() < DEADLINE_MS


def test_checker_detects_planted_violations(lossy_checker):
    def find_names(checker):
        return {violation.partition(":")[0] for violation in checker.find_violations()}

    generation = lossy_checker.history.checkpoints[-1].generation
    updates = [
        record.get_gradient(generation) * record.get_learning_rate(step) / record.WORKER_COUNT
        for step in range(100)
    ]
    for name, value in {
        "overweight": 2 * updates[55],
        "not a single update": updates[55] + updates[58],
        "changed twice": updates[59],
        "stale gradient": updates[60],
        "applied before its step": updates[54],
        "inexact checkpoint": 0,
    }.items():
        checker = copy.deepcopy(lossy_checker)
        checker.settings["sync.extrapolation"] = name not in ("changed twice", "inexact checkpoint")
        checker.history.checkpoints[-1].values[55, 0] = value
        assert name in find_names(checker)

    checker = copy.deepcopy(lossy_checker)
    checker.history.reads[300].values[:] = 0
    checker.saved_steps.append((0.0, 10))
    checker.loss_limit = 0.01
    assert find_names(checker) >= {"stale read", "saved step lost", "over the loss limit"}


def test_checker_allows_no_deferred_rows_from_the_shards_own_site(lossy_checker):
    checker = copy.deepcopy(lossy_checker)
    assert checker.find_violations() == []
    generation = checker.history.checkpoints[-1].generation
    # Workers 0 and 1 and shard 0 are in site a. A quarter of their rows is twice the limit.
    rows = np.flatnonzero(checker.shards[55, : record.TABLE_ROW_COUNT] == 0)[::4]
    checker.history.applied_steps[generation, 55, :2, rows] = 56
    (violation,) = checker.check_loss_limit()
    assert "site='a' shard=0 step=55" in violation


def test_checker_allows_a_remote_site_only_logged_loss_within_each_hops_limit(lossy_checker):
    checker = copy.deepcopy(lossy_checker)
    assert checker.find_violations() == []
    generation = checker.history.checkpoints[-1].generation
    applied_steps = checker.history.applied_steps[generation]
    due_step = 55 + checker.defers_rows
    for hop, step, missing_count, workers, row_count, is_violation in [
        ("shard", due_step, 0, [2], 1, True),
        ("aggregator", 55, 6, [2], 6, False),
        ("aggregator", 55, 7, [2], 7, True),
        ("shard", due_step, 3, [2, 3], 3, False),
        ("shard", due_step, 4, [2, 3], 4, True),
        ("shard", 54, 3, [2, 3], 3, True),
    ]:
        # Workers 2 and 3 are in site b. Their link to shard 0 is lossless, except for one message.
        for key, counts in checker.site_counts.items():
            if key[1:3] == ("b", 0):
                counts.update(missing=0, expected=25 if key[3] == "shard" else 50)
        checker.site_counts[generation, "b", 0, hop, step]["missing"] = missing_count
        rows = np.flatnonzero(checker.shards[55] == 0)[:row_count]
        applied_steps[:, 2:4] = np.arange(100)[:, None, None]
        applied_steps[55][np.ix_(workers, rows)] = due_step + 1
        violations = ["site='b' shard=0 step=55" in text for text in checker.check_loss_limit()]
        assert violations == [True] * is_violation, (hop, step, missing_count)


def test_flaky_link_causes_no_bias_and_is_reported(jobs, row_settings):
    rules = [{"source": "site:a", "destination": "server:2", "drop": 0.5}]
    cluster = TracedCluster(jobs, row_settings, rules)
    report = cluster.run_job().get_report()
    checker = cluster.create_checker()
    assert checker.find_violations() == []
    assert checker.measure_unapplied_fraction() < 0.01
    links = [(link["source"], link["destination"]) for link in report["degraded_links"]]
    assert links == [("site:a", "server:2")]
    assert report["shards"][2]["delayed_step_count"] > 0


@pytest.mark.parametrize(
    ("failures", "settings", "is_multi_host"),
    [
        pytest.param(PROCESS_FAILURES, ONE_ROW_PER_CHUNK, False, id="processes"),
        pytest.param(DISK_FAILURES, {}, False, id="disks"),
        pytest.param(HOST_FAILURES, {}, True, id="hosts"),
    ],
)
def test_promises_hold_through_failures(jobs, failures, settings, is_multi_host):
    settings = {**settings, "job.step_count": 140}
    cluster = TracedCluster(jobs, settings, LOSSY_NETWORK, is_multi_host=is_multi_host)
    job = cluster.run_job(failures)
    assert cluster.create_checker().find_violations() == []
    job.verify_logs()


def draw_settings(generator):
    bound = generator.choice([0, 1, 2, 4, 4])
    return {
        **generator.choice([{}, ONE_ROW_PER_CHUNK]),
        "job.step_count": 140,
        "cluster.shard_count": generator.choice([3, 6]),
        "sync.staleness_bound": bound,
        # Rescaled values cannot be decoded, so synchronous jobs wait for every chunk.
        "sync.loss_limit": generator.choice([0.125, 0.6]) if bound else 0,
        "sync.pipeline_depth": generator.randint(0, min(bound, 2)),
        "sync.prefetch_depth": generator.randint(0, 4),
        "sync.aggregation": generator.random() < 0.7,
        "checkpoint.retention_count": generator.randint(1, 2),
    }


@pytest.mark.parametrize("seed", record.SEEDS)
def test_promises_hold_in_random_scenario(jobs, seed):
    generator = random.Random(seed)
    settings = draw_settings(generator)
    cluster = TracedCluster(jobs, settings, LOSSY_NETWORK, seed, generator.random() < 0.5)
    failures = generator.choices(PROCESS_FAILURES + HOST_FAILURES + DISK_FAILURES, k=8)
    job = cluster.run_job(failures)
    assert cluster.create_checker().find_violations() == []
    job.verify_logs()


@pytest.mark.parametrize("seed", record.SEEDS)
def test_promises_hold_through_worker_churn(jobs, seed):
    generator = random.Random(seed)
    settings = {**draw_settings(generator), "job.step_count": 80}
    if seed % 2:
        cluster = TracedCluster(jobs, settings, CONGESTED_NETWORK, seed, generator.random() < 0.5)
    else:
        cluster = TracedCluster(jobs, settings, [], seed, command_prefix=KERNEL_FAULT_PREFIX)
    failures = CHURN_FAILURES + generator.choices(PROCESS_FAILURES + HOST_FAILURES, k=2)
    job = cluster.run_job(generator.sample(failures, len(failures)))
    assert cluster.create_checker().find_violations() == []
    job.verify_logs()
