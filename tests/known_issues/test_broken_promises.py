"""Promises 2, 3 and 5 must hold also with rewinds, worker moves and unequal gradients."""

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.simulation import Fault, Scenario, Simulation, WorkloadOptions, create_config
from ltps.simulation.oracle import Oracle
from ltps.simulation.workload import ROW_COUNTER_SEGMENT, CountingWorkload
from tests.known_issues.support import create_case

WORKER_COUNT, LATE_STEP = 8, 12
SETTINGS = {"cluster.worker_count": WORKER_COUNT, "cluster.sites": ["a"], "job.step_count": 30}


def create_simulation(settings, **options):
    """Each worker has its own host. That of worker 0 is late in LATE_STEP."""

    def get_script_time(host, local_index, step):
        return 0.09 if (host, step) == ("host-0", LATE_STEP) else 0.05

    config = create_config(SETTINGS | {"checkpoint.interval_s": 60} | settings)
    workload = WorkloadOptions(get_script_time=get_script_time, **options)
    return Simulation(Scenario(config=config, workload=workload, hosts_per_site=WORKER_COUNT))


def run_to_end(simulation):
    result = simulation.run()
    if result.violations or result.outcome.exit_code != ExitCode.FINISHED:
        pytest.fail(f"{result.outcome}: {result.violations}")  # No known issue covers that.
    return result


@pytest.mark.parametrize(
    "settings",
    [
        pytest.param({"sync.staleness_bound": 0}, id="staleness_bound_0"),
        create_case("defaults", "the repeated step has the gradient that was late before", {}),
    ],
)
def test_resent_gradients_have_read_the_versions_of_their_new_generation(monkeypatch, settings):
    pulls, check_pull = [], Oracle.check_pull

    def record_pull(oracle, worker, generations, step, segment, rows, values):
        pulls.append((worker, step, segment, rows.copy(), values.copy()))
        check_pull(oracle, worker, generations, step, segment, rows, values)

    monkeypatch.setattr(Oracle, "check_pull", record_pull)
    simulation = create_simulation(settings)
    simulation.run_until_version(LATE_STEP + 3)
    simulation.faults.inject_fault(Fault("kill", "server:1"))
    _, rewind = run_to_end(simulation).get_records("generation_started")
    if not (rewind["is_rewind"] and rewind["first_step"] <= LATE_STEP) or rewind["successors"]:
        pytest.fail(f"expected a rewind to step {LATE_STEP} or an earlier one: {rewind}")

    stale_reads, generations = [], range(rewind["generation"], rewind["generation"] + 1)
    monkeypatch.setattr(simulation.oracle, "_report_violation", stale_reads.append)
    for worker, step, *read in pulls:
        if step >= rewind["first_step"]:
            check_pull(simulation.oracle, worker, generations, step, *read)
    assert stale_reads == []


@pytest.mark.parametrize(
    "may_move",
    [
        pytest.param(False, id="without_moves"),
        create_case("with_moves", "the step of a move waits for the spare's loader", True),
    ],
)
def test_slow_worker_of_a_sequential_job_causes_no_deadline_miss(may_move):
    started_hosts = {f"host-{index}" for index in range(WORKER_COUNT)}

    def get_script_time(host, local_index, step):
        start_s = 0 if host in started_hosts else 1.0
        started_hosts.add(host)
        return start_s + (0.1 if host == "host-0" else 0.05)

    settings = {"job.step_count": 60, "cluster.move_slow_workers": may_move}
    config = create_config(SETTINGS | settings)
    workload = WorkloadOptions(get_script_time=get_script_time, sequential_step=-1)
    scenario = Scenario(0, config, workload, hosts_per_site=WORKER_COUNT, spare_host_count=1)
    steps = run_to_end(Simulation(scenario)).get_records("step_closed", hop="shard")
    assert max(item["interval_ms"] or 0 for item in steps) <= config.sync.step_deadline_ms


@pytest.mark.parametrize(
    "other_row_count",
    [
        pytest.param(256, id="equal_gradients"),
        create_case("large_gradient", "an absent worker counts only by its share of workers", 1),
    ],
)
def test_step_lacks_at_most_the_loss_limit_of_a_sites_rows(monkeypatch, other_row_count):
    row_counts, list_cells = [256] + [other_row_count] * 7, CountingWorkload.list_cells
    monkeypatch.setattr(
        CountingWorkload,
        "list_cells",
        lambda self, index, step: list_cells(self, index, step)[: 1 + row_counts[index]],
    )
    simulation = create_simulation({"cluster.shard_count": 1}, counter_rows_per_step=256)
    run_to_end(simulation)
    increments = simulation.oracle._get_generation(1).counters._late_increments
    late_cells = [
        cell for items in increments.values() for cell, batch in items if batch.step == LATE_STEP
    ]
    late_count = sum(segment == ROW_COUNTER_SEGMENT for segment, _, _ in late_cells)
    assert late_count <= simulation.scenario.config.sync.loss_limit * sum(row_counts)
