"""A lost process costs a pause: no survivor computes a step again, and no value changes."""

import functools
import itertools

import numpy as np
import pytest

from ltps.control.sequential_messages import BEFORE_FIRST_STEP
from ltps.exchange.assignment import ExitCode
from ltps.exchange.worker import retained_steps
from ltps.exchange.worker.retained_steps import RetainedSteps
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, WorkloadOptions
from ltps.simulation.runner import Simulation
from ltps.simulation.scenario import Scenario, create_config
from ltps.simulation.workload import CountingWorkload
from ltps.worker.rotation import PartitionRotation

STEP_COUNT = 30
FAULT_STEP = 19
EXACT = {"sync.staleness_bound": 0, "sync.loss_limit": 0, "transport.encoding": "fp32"}
SETTINGS = {
    "job.step_count": STEP_COUNT,
    "cluster.worker_count": 6,
    "cluster.server_count": 3,
    "checkpoint.interval_s": 1000,
    "transport.host_relay": True,
}
TARGETS = ["worker:2", "relay:2", "server:1", "site:c"]


@pytest.fixture(autouse=True)
def use_reproducible_gradients(monkeypatch):
    """Each process computes the same one for a batch, and their sums depend on the order."""
    compute_gradient = CountingWorkload.compute_gradient

    def compute_from_batch(self, cells, ids, rng):
        rng = np.random.default_rng([*cells[0], *ids])
        gradient = compute_gradient(self, cells, ids, rng)
        for values in gradient.dense_values[:-1], gradient.tables["embeddings"][1]:
            values *= rng.lognormal(size=values.shape)
        return gradient

    monkeypatch.setattr(CountingWorkload, "compute_gradient", compute_from_batch)


def create_simulation(settings=EXACT, is_sequential=True, faults=(), seed=0, loss=0.0, **options):
    step = BEFORE_FIRST_STEP if is_sequential else None
    options["needs_complete_steps"] = settings is EXACT
    workload = WorkloadOptions(sequential_step=step, weight_gradient_fraction=0.3, **options)
    rules = [FaultRule(drop=loss)] if loss else []
    config = create_config(SETTINGS | settings)
    return Simulation(Scenario(seed, config, workload, rules, list(faults)))


def inject_fault(simulation, fault, delay_s=0.0, step=FAULT_STEP):
    simulation.run_until_version(step)
    end_time = simulation.scheduler.now + delay_s
    simulation.scheduler.run_until(lambda: simulation.scheduler.now >= end_time, 1)
    simulation.faults.inject_fault(fault)
    return simulation


def run_to_end(simulation):
    """Return the result and the final values."""
    simulation.run_until_version(STEP_COUNT - 1)
    servers = [slot for slot in simulation.cluster.select_slots("server") if slot.process]
    planes = [slot.process.node.data_plane for slot in servers]
    result = simulation.run()
    # The previous owner of a shard that has just moved still holds an older version.
    states = [state for plane in planes if plane for state in plane.states.values()]
    states.sort(key=lambda state: int(state.update_counts[0].sum()))
    states = {state.shard: state for state in states}.values()
    assert not result.violations and result.outcome.exit_code == ExitCode.FINISHED
    return result, {
        (segment, row): state.read_rows(segment, np.array([row])).tobytes()
        for state in states
        for segment in range(3)
        for row in state.list_ids(segment).tolist()
    }


@functools.cache
def compute_expected_values():
    return run_to_end(create_simulation())[1]


def list_recoveries(result):
    return result.get_records("generation_started")[1:]


def check_single_rewind(result):
    [started] = list_recoveries(result)
    assert started.get("is_rewind"), started
    for index in set(range(6)).difference(started.get("successors", ())):
        steps = result.get_records("worker_step", node=f"worker:{index}")
        assert [item["step"] for item in steps if not item.get("is_resent")] == sorted(
            {item["step"] for item in steps if not item.get("is_resent")}
        )
        assert {item["step"] for item in steps} == set(range(STEP_COUNT))
    assert not result.get_records("batches_skipped")
    return started


@pytest.mark.parametrize("is_sequential", [False, True])
@pytest.mark.parametrize("target", TARGETS)
@pytest.mark.parametrize("delay_s", [0, 0.02, 0.04, 0.052])
def test_rewind_changes_no_bit_of_the_model(target, is_sequential, delay_s):
    simulation = create_simulation(is_sequential=is_sequential)
    result, values = run_to_end(inject_fault(simulation, Fault("kill", target, 0.3), delay_s))
    assert check_single_rewind(result)["first_step"] > 0
    assert values == compute_expected_values()


@pytest.mark.parametrize(("target", "seed"), list(itertools.product(TARGETS, range(3))))
def test_rewind_applies_each_gradient_once_although_buckets_close_early(target, seed):
    settings = {"sync.loss_limit": 0.5, "sync.step_deadline_ms": 150}
    simulation = create_simulation(settings, seed=seed, loss=0.1, straggler_probability=0.05)
    result, _ = run_to_end(inject_fault(simulation, Fault("kill", target, 0.3), 0.01 * seed))
    check_single_rewind(result)
    assert result.counts["estimates"] or result.get_records("step_closed", hop="relay")
    assert result.counts["resent_batches"]


@pytest.mark.parametrize("delay_s", [0, 0.002, 0.01, 0.05, 0.2])
@pytest.mark.parametrize("second_target", ["worker:2", "worker:5", "server:2", "coordinator"])
@pytest.mark.parametrize("first_target", ["worker:2", "server:1"])
def test_failure_during_a_rewind_changes_no_bit(first_target, second_target, delay_s):
    trigger = "generation_started" if delay_s != 0.01 else "node_joined"
    second = Fault("kill", second_target, 0.3, delay_s, trigger)
    simulation = create_simulation(faults=[second])
    result, values = run_to_end(inject_fault(simulation, Fault("kill", first_target, 0.3)))
    assert len(result.injected_faults) == 2 and values == compute_expected_values()


def test_oracle_finds_a_gradient_that_is_not_resent(monkeypatch):
    continue_in = RetainedSteps.continue_in

    def drop_dense_gradients(self, exchange):
        continue_in(self, exchange)
        for push in self._pushes:
            push.gradient.dense_values[:] = 0

    monkeypatch.setattr(RetainedSteps, "continue_in", drop_dense_gradients)
    simulation = inject_fault(create_simulation(), Fault("kill", "worker:2", 0.3), 0.02)
    assert any("was never applied" in item for item in simulation.run().violations)


def test_job_with_large_gradients_rolls_back_and_says_why(monkeypatch):
    monkeypatch.setattr(retained_steps, "STEP_BYTE_LIMIT", 0)
    simulation = inject_fault(create_simulation(), Fault("kill", "worker:2", 0.3), 0.02)
    result, values = run_to_end(simulation)
    [started] = list_recoveries(result)
    assert started["first_step"] == 0 and "keeps no gradient of more" in started["rollback_cause"]
    assert values == compute_expected_values()


def test_no_survivor_substitutes_for_a_worker_that_awaits_its_successor(monkeypatch):
    """A script that reads ahead would load that partition, which prevents the rewind."""
    set_substitutions, partitions = PartitionRotation.set_substitutions, set()

    def record_substitutions(self, substitutions):
        partitions.update(substitutions)
        return set_substitutions(self, substitutions)

    monkeypatch.setattr(PartitionRotation, "set_substitutions", record_substitutions)
    settings = EXACT | {"cluster.sites": ["a"], "data.scope": "global"}
    simulation = create_simulation(settings, is_sequential=False)
    inject_fault(simulation, Fault("kill", "worker:2", 0.8))
    result, _ = run_to_end(simulation)
    assert check_single_rewind(result)["first_step"] > 0
    assert not partitions
