"""No other worker trains a step that a hop has accepted from an evicted one."""

import pytest

from ltps.simulation import Fault, WorkloadOptions
from ltps.simulation.training_script import TrainingScript
from tests.simulation.test_reader_waits import create_simulation, run_to_end

OPEN_STEP = 4


@pytest.mark.parametrize("has_relay", [False, True])
def test_substitute_omits_an_open_step_that_the_evicted_worker_has_pushed(monkeypatch, has_relay):
    """The other workers choose their partitions for that step only after the eviction."""
    settings = {"transport.host_relay": has_relay, "data.scope": "global", "job.step_count": 12}
    settings |= {"sync.prefetch_depth": 0, "sync.step_deadline_ms": None}
    workload = WorkloadOptions(compute_s=0.03, flush_probability=1)  # No bucket is held back.
    simulation = create_simulation([], settings, workload=workload)
    begin_step = TrainingScript._begin_step

    def begin_step_late(script):
        if script._identity.index == 0 and script._next_step == OPEN_STEP + 1:
            kill = Fault("kill", "worker:0", 5)
            simulation.scheduler.call_later(0.01, simulation.faults.inject_fault, kill)
        is_late = script._identity.index > 0 and script._next_step == OPEN_STEP
        script._call_later(0.5 * is_late, lambda now: begin_step(script))

    monkeypatch.setattr(TrainingScript, "_begin_step", begin_step_late)
    result = run_to_end(simulation)
    assert len(result.get_records("generation_started")) == 1
    pushes = result.get_records("worker_step", partition=0)
    assert [item["node"] for item in pushes if item["step"] == OPEN_STEP] == ["worker:0"]
    assert pushes[-1]["node"] != "worker:0"
