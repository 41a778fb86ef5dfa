"""A late relay counts with all of its workers, also those that no end marker has included yet."""

from ltps.simulation import Fault, WorkloadOptions
from ltps.simulation.training_script import TrainingScript
from tests.simulation.test_reader_waits import create_simulation, run_to_end


def test_step_waits_for_a_late_relay_that_a_worker_has_just_rejoined(monkeypatch):
    """Two workers of eight are within the limit, but three of nine are not."""
    settings = {"cluster.worker_count": 9, "transport.host_relay": True, "sync.loss_limit": 0.3}
    settings |= {"sync.staleness_bound": 4, "checkpoint.interval_s": 60, "data.scope": "global"}
    workload = WorkloadOptions(compute_s=0.03, lag_factors={7: 1.1})
    faults = [Fault("kill", "worker:6", 0.5, 0.2)]
    simulation = create_simulation(faults, settings, hosts_per_site=3, workload=workload)
    push_gradient, delayed_steps = TrainingScript._push_gradient, set()

    def push_late(script, start, ids, now):
        process = simulation.cluster.select_slots("worker:6")[0].process
        is_first = process and process.is_alive and process.node.control.first_step == start.step
        is_late = bool(is_first) and script._identity.index in (7, 8)
        delayed_steps.update([start.step] * is_late)
        script._call_later(0.6 * is_late, lambda now: push_gradient(script, start, ids, now))

    monkeypatch.setattr(TrainingScript, "_push_gradient", push_late)
    result = run_to_end(simulation)
    closed_steps = result.get_records("step_closed")
    [closed] = [x for x in closed_steps if x["hop"] == "shard" and x["step"] in delayed_steps]
    assert closed["interval_ms"] > 600
    [aggregated] = result.get_records("step_closed", hop="aggregator", step=closed["step"])
    assert not aggregated["sites"][0]["absent_senders"]
