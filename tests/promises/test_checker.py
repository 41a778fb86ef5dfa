"""Checks records of sustained loss, and that the checker detects violations planted in them."""

import copy
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.promises import record
from tests.promises.checks import PromiseChecker
from tests.promises.cluster import WORKER_COUNT, TracedCluster
from tests.promises.history import NEVER
from tests.promises.same_data import check_batches
from tests.promises.test_promises import LOSSY_NETWORK, ROW_SETTINGS
from tests.support.jobs import JobRunner


def run_lossy_job(jobs, settings, rules=LOSSY_NETWORK):
    cluster = TracedCluster(jobs, settings, rules)
    cluster.run_job()
    return cluster.create_checker()


def list_kinds(violations):
    return {violation.partition(":")[0] for violation in violations}


def replace_values(observation, index, value):
    values = observation.load_values()
    values[index] = value
    observation.load_values = lambda: values


@pytest.fixture(scope="module")
def lossy_checker(tmp_path_factory):
    with JobRunner(tmp_path_factory.mktemp("lossy")) as jobs:
        return run_lossy_job(jobs, ROW_SETTINGS["shared_rows"])


def test_sustained_loss_is_compensated(lossy_checker):
    assert lossy_checker.find_violations() == []
    assert lossy_checker.delivery.measure_unapplied_fraction() < 0.01


def test_private_rows_are_prefetched_and_compensated(jobs):
    checker = run_lossy_job(jobs, ROW_SETTINGS["private_rows_and_relays"])
    assert checker.find_violations() == []
    assert checker.claims.has_relays
    assert checker.delivery.measure_unapplied_fraction() < 0.01
    command = [sys.executable, "-m", "tests.promises", "check", jobs.directory / "record"]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)
    assert output.startswith("600 worker steps") and output.endswith("\n0 violations\n")


def test_late_workers_of_a_large_site_get_estimates_that_leave_no_trace(jobs):
    settings = {**ROW_SETTINGS["private_rows_and_relays"], "job.step_count": 56}
    settings |= {"cluster.worker_count": 16, "cluster.sites": ["a"], "cluster.shard_count": 2}
    settings["job.arguments"] = ["--step-time-s=0.1", "--straggle-s=1"]
    checker = run_lossy_job(jobs, settings, [])
    assert checker.claims.estimate_ratios
    assert checker.find_violations() == []
    claims = checker.claims
    claims.estimate_ratios = {key: 1.01 * ratio for key, ratio in claims.estimate_ratios.items()}
    violations = PromiseChecker(jobs.directory / "record", claims).find_violations()
    # The read that holds the unexplained estimate differs from the later, corrected ones.
    assert "changed twice" in list_kinds(violations)


def test_values_alone_reveal_a_job_that_exceeds_the_loss_limit(jobs):
    """A slow uplink leaves a part of each message of worker 0 for the next step."""
    settings = {**ROW_SETTINGS["shared_rows"], "job.step_count": 40, "sync.loss_limit": 0.25}
    settings["sync.step_deadline_ms"] = 100
    checker = run_lossy_job(jobs, settings, [{"drop": 0.2}, {"source": "worker:0", "rate_mbit": 1}])
    assert checker.find_violations() == []
    checker.sync = checker.sync.model_copy(update={"loss_limit": 0.125})
    violations = checker.find_violations()
    assert list_kinds(violations) == {"over the loss limit"}
    checker.claims.missing_counts = {}
    assert set(checker.find_violations()) > set(violations)


def test_checker_detects_planted_values(lossy_checker):
    generation = lossy_checker.history.checkpoints[-1].generation
    updates = record.get_gradient(generation) * record.get_learning_rate(np.arange(100))
    for kind, update in [
        ("not a single update", 2 * updates[55]),
        ("not a single update", updates[55] * WORKER_COUNT / (WORKER_COUNT - 1)),
        ("not a single update", updates[55] + updates[58]),
        ("changed twice", updates[59]),
        ("stale gradient", updates[60]),
        ("applied before its step", updates[54]),
        ("inexact checkpoint", 0),
        ("checkpoint lacks a gradient", 0),
    ]:
        checker = copy.deepcopy(lossy_checker)
        for read in checker.history.reads:
            read.is_exact = kind == "changed twice" or update == 0
        replace_values(checker.history.checkpoints[-1], (55, 0), update / WORKER_COUNT)
        assert kind in list_kinds(checker.find_violations())


def test_checker_detects_planted_reads_and_batches(lossy_checker):
    checker = copy.deepcopy(lossy_checker)
    replace_values(checker.history.reads[350], ..., 0)
    checker.saved_steps.append((0.0, 10))
    checker.claims.report["verdict"]["level"] = "good"
    for step in checker.history.steps[:10]:
        step.partition_index = (step.partition_index + 1) % WORKER_COUNT
    assert list_kinds(checker.find_violations()) == {
        "stale read",
        "saved step lost",
        "batch trained twice",
        "uncounted batches",
        "uneven data called good",
    }


def test_checker_attributes_a_repeated_step_to_each_process_that_pushed_it(lossy_checker):
    for is_pushed in False, True:
        checker = copy.deepcopy(lossy_checker)
        history = checker.history
        history.decode_elements()
        assert all(step.is_pushed for step in history.steps)
        step = copy.copy(history.steps[55])
        step.partition_index = (step.partition_index + 1) % WORKER_COUNT
        step.is_pushed = is_pushed
        history.steps.append(step)
        kinds = list_kinds(check_batches(history, checker.claims))
        assert kinds == ({"batch trained twice"} if is_pushed else set())


def test_checker_allows_each_hop_its_limit_and_only_logged_loss(lossy_checker):
    checker = copy.deepcopy(lossy_checker)
    assert checker.find_violations() == []
    history, claims = checker.history, checker.claims
    generation = history.checkpoints[-1].generation
    # Workers 0 and 1 are in site a, and workers 2 and 3 in site b. Two hops may omit 19 of a site's
    # 150 elements, and a chunk has a part of at most 2.25 rows.
    for workers, row_count, applied_step, logged_counts, expected in [
        ([0], 19, 56, {"aggregator": 9}, set()),
        ([0], 20, 56, {"aggregator": 9}, {"over the loss limit"}),
        ([0], 19, 56, {"aggregator": 8}, {"unlogged loss"}),
        ([0], 1, NEVER, {"aggregator": 1}, {"unapplied gradient"}),
        ([2], 1, 56, {}, {"unlogged loss"}),
        ([2, 3], 9, 56, {"shard": 4}, set()),
        ([2, 3], 10, 56, {"shard": 5}, {"over the loss limit"}),
        ([2, 3], 9, 56, {"aggregator": 4, "shard": 2}, set()),
        ([2, 3], 10, 56, {"aggregator": 4, "shard": 2}, {"over the loss limit", "unlogged loss"}),
    ]:
        site = "ab"[workers[0] // 2]
        claims.absent_workers = {}
        claims.missing_counts = {
            (generation, site, hop, 55): count for hop, count in logged_counts.items()
        }
        history.applied_steps[:] = history.slot_versions[:, 1, None, None]
        history.applied_steps[history.slots[generation, 55], workers, :row_count] = applied_step
        assert list_kinds(checker.delivery.check_sites()) == expected, (workers, row_count)
    # Values bound only the sum over two hops, so each hop's logged fraction is checked too.
    history.applied_steps[:] = history.slot_versions[:, 1, None, None]
    claims.max_missing_fraction = 4 / 25
    assert list_kinds(checker.delivery.check_sites()) == {"over the loss limit"}


def test_checker_allows_a_killed_worker_to_lose_only_its_last_steps(lossy_checker):
    checker = copy.deepcopy(lossy_checker)
    assert checker.find_violations() == []
    history = checker.history
    history.applied_steps[history.slots[history.checkpoints[-1].generation, 55], 2, 0] = NEVER
    checker.claims.has_failures = True
    [run] = [run for run in history.runs.values() if run[0].worker_index == 2]
    for last_step, is_allowed in (60, False), (59, True):
        del run[last_step + 1 :]
        kinds = list_kinds(checker.delivery.check_sites())
        assert ("unapplied gradient" not in kinds) == is_allowed
