"""The model has all of a lost worker's batch or nothing, and only a part costs a rollback."""

import pytest

from ltps.coordinator.partial_batches import PARTIAL_BATCH_REASON, PartialBatchDetector
from ltps.exchange.hop.forwarder import Forwarder
from ltps.exchange.hop.inbox import Inflow
from ltps.simulation import Fault, WorkloadOptions
from tests.simulation.support import create_step_kill, trigger_step_kill
from tests.simulation.test_reader_waits import create_simulation, run_to_end

KILL = create_step_kill("worker:2", 0.5)
SETTINGS = {"cluster.sites": ["a", "b"], "cluster.server_count": 2, "sync.staleness_bound": 4}


def list_rollback_reasons(result):
    return [item["reason"] for item in result.get_records("generation_started")[1:]]


@pytest.mark.parametrize("leader_delay_s", [None, 1e-5, 0.002, 0.01])
def test_partial_batch_is_rolled_back_also_by_a_new_leader(leader_delay_s):
    faults = [KILL]
    if leader_delay_s:
        faults += [Fault("kill", "coordinator", 0.1, leader_delay_s, trigger_event="node_lost")]
    simulation = trigger_step_kill(create_simulation(faults, SETTINGS), is_partial=True)
    assert len(list_rollback_reasons(run_to_end(simulation))) == 1


def test_oracle_finds_a_partial_batch(monkeypatch):
    """Without a rollback, hops would wait for the rest of the batch forever."""
    remove_client = Forwarder._remove_client

    def end_messages(self, client, *arguments):
        remove_client(self, client, *arguments)
        for gathering in self._inbox.iterate_gatherings():
            if client in gathering.inbox.summed_clients:
                inflow = Inflow(contributors=1 << client.peer.index, chunk_count=1, is_settled=True)
                gathering.inflows.setdefault(client, inflow)

    monkeypatch.setattr(Forwarder, "_remove_client", end_messages)
    monkeypatch.setattr(PartialBatchDetector, "handle_report", lambda *arguments: None)
    simulation = trigger_step_kill(create_simulation([KILL], SETTINGS), is_partial=True)
    violations = simulation.run().violations
    assert any("has a part of the batch of worker:2" in item for item in violations)


@pytest.mark.parametrize(("weight_gradient_fraction", "rollback_count"), [(0, 0), (0.5, 1)])
def test_relayed_worker_causes_a_rollback_only_between_its_rows_and_its_dense_gradient(
    weight_gradient_fraction, rollback_count
):
    workload = WorkloadOptions(compute_s=0.03, weight_gradient_fraction=weight_gradient_fraction)
    settings = {"transport.host_relay": True}
    simulation = create_simulation([], settings, workload=workload)
    simulation.run_until_version(4)
    end_time = simulation.scheduler.now + 0.026  # Late in the computation of step 4.
    simulation.scheduler.run_until(lambda: simulation.scheduler.now >= end_time, 1)
    simulation.faults.inject_fault(Fault("kill", "worker:2", 0.5))
    result = run_to_end(simulation)
    assert list_rollback_reasons(result) == [f"worker:2 {PARTIAL_BATCH_REASON}"] * rollback_count


def test_lost_relay_is_detected_if_a_finished_worker_is_evicted_last():
    workload = WorkloadOptions(compute_s=0.03, stop_steps=(1, 60, 60))
    faults = [Fault("kill", "worker:0", 3, delay_s=0.3), Fault("kill", "relay", 0.01, 1e-5)]
    settings = {"transport.host_relay": True, "cluster.failure_timeout_s": 1.0}
    simulation = create_simulation(faults, settings, workload=workload, has_launchers=False)
    assert list_rollback_reasons(run_to_end(simulation)) == ["lost the relay of worker:0"]


def test_worker_without_private_rows_has_pushed_its_whole_batch_before_the_next_version():
    simulation = create_simulation([KILL], SETTINGS | {"sync.prefetch_depth": 0})
    assert list_rollback_reasons(run_to_end(trigger_step_kill(simulation, is_partial=True))) == []
