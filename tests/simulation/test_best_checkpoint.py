"""The best checkpoint is replicated and retained, and saving it stops no worker."""

from pathlib import Path

import pytest

from ltps.checkpoint.store import StoreReader
from ltps.control.messages import CheckpointAnnounced
from ltps.coordinator.checkpoints import CheckpointScheduler
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault
from ltps.worker.control import WorkerControl
from tests.simulation.validation import ValidatedSimulation

SETTINGS = {
    "job.step_count": 50,
    "checkpoint.best_metric": "score",
    "checkpoint.best_mode": "max",
    "checkpoint.retention_count": 1,
}


def check_best(simulation, expected_step, expected_score=None):
    """A majority of the stores name it, and two hold each part, beside a later checkpoint."""
    result = simulation.run()
    assert result.violations == []
    slots = [slot for slot in simulation.cluster.select_slots("server") if not slot.outage_count]
    stores = [StoreReader(slot.disk, Path("/data/0")) for slot in slots]
    records = [store.read_record().run.best for store in stores]
    assert all(record == records[0] for record in records)
    manifest, metrics = records[0].manifest, records[0].metrics
    assert manifest.checkpoint_id.step == expected_step
    assert metrics == {"score": expected_score or simulation.scores[expected_step]}
    for part, info in manifest.parts.items():
        assert sum(store.verify_part(manifest.checkpoint_id, part, info) for store in stores) >= 2
    assert len({key for store in stores for key in store.list_checkpoints()}) == 2
    return result


def test_model_that_the_job_starts_from_can_be_the_best_and_be_restored(monkeypatch):
    settings = SETTINGS | {"checkpoint.interval_s": 100}
    faults = [Fault("kill", "server:1", delay_s=0.3)]
    simulation = ValidatedSimulation(monkeypatch, {0: 9, 45: 5}, settings, faults=faults)
    restore = check_best(simulation, 0).get_records("generation_started")[-1]
    assert (restore["restored_generation"], restore["first_step"]) == (1, 0)


def test_workers_wait_for_no_disk_although_checkpoints_overlap(monkeypatch):
    scores = {5: 1, 6: 2, 7: 3, 8: 0}
    settings = SETTINGS | {"checkpoint.interval_s": 100, "cluster.failure_timeout_s": 5}
    simulation = ValidatedSimulation(monkeypatch, scores, settings, task_duration_s=0.2)
    result = check_best(simulation, 7)
    assert min(item["duration_s"] for item in result.get_records("checkpoint_saved")) > 0.5
    assert max(map(max, simulation.wait_times.values())) < 0.1


@pytest.mark.parametrize("delay_s", [0, 0.003, 0.01, 0.03, 0.1])
@pytest.mark.parametrize("target", ["coordinator", "server:1", "coordinator,server:2"])
def test_process_is_killed_while_the_best_version_is_saved(monkeypatch, target, delay_s):
    options = {"rules": [FaultRule(drop=0.05)], "task_duration_s": 0.01}
    simulation = ValidatedSimulation(monkeypatch, {5: 1, 10: 3, 11: 2}, SETTINGS, **options)
    faults = [Fault("kill", target)]

    def kill_process(step, index):
        if (step, index) == (10, 2) and faults:
            simulation.scheduler.call_later(delay_s, simulation.faults.inject_fault, faults.pop())

    simulation.on_offer = kill_process
    check_best(simulation, 10)


def test_best_checkpoint_outlasts_all_stores_that_first_held_it(monkeypatch):
    settings = SETTINGS | {"job.step_count": 150}
    faults = [Fault("empty_disk", f"server:{index}", delay_s=2) for index in range(3)]
    simulation = ValidatedSimulation(monkeypatch, {5: 1}, settings, faults=faults)
    check_best(simulation, 5)
    assert len(simulation.faults.injected_faults) == 3


@pytest.mark.parametrize("delay_s", [0.01, 0.1, 0.3])
def test_better_versions_are_saved_while_a_server_is_drained(monkeypatch, delay_s):
    """A handover that waits for a later step's checkpoint must not hold up the workers."""
    scores = {step: step for step in range(5, 25, 2)}
    faults = [Fault("drain", "server:1", delay_s=delay_s, trigger_event="checkpoint_started")]
    settings = SETTINGS | {"job.step_count": 80, "checkpoint.interval_s": 0.2}
    simulation = ValidatedSimulation(monkeypatch, scores, settings, faults=faults)
    result = simulation.run()
    assert result.violations == []
    assert result.get_records("server_drained")
    assert 23 in [record["step"] for record in result.get_records("checkpoint_saved")]


def test_workers_continue_while_no_checkpoint_gets_its_second_replica(monkeypatch):
    faults = [Fault("full_disk", "server:0,server:1", duration_s=3)]
    scores = {step: step for step in range(5, 13)}
    simulation = ValidatedSimulation(monkeypatch, scores, SETTINGS, faults=faults)
    check_best(simulation, 12)
    assert max(map(max, simulation.wait_times.values())) < 0.1


@pytest.mark.parametrize("delay_s", [0, 0.002, 0.005])
def test_best_checkpoint_survives_a_power_loss_just_after_its_save(monkeypatch, delay_s):
    settings = SETTINGS | {"checkpoint.interval_s": 100}
    simulation = ValidatedSimulation(monkeypatch, {5: 1, 10: 3}, settings, task_duration_s=0.01)
    acknowledge = CheckpointScheduler._acknowledge_checkpoint

    def cut_power(scheduler, pending, manifest):
        acknowledge(scheduler, pending, manifest)
        if manifest.checkpoint_id.step == 10:
            simulation.scores = {5: 1}  # A resumed script has passed its validation.
            fault = Fault("power_loss", "*")
            simulation.scheduler.call_later(delay_s, simulation.faults.inject_fault, fault)

    monkeypatch.setattr(CheckpointScheduler, "_acknowledge_checkpoint", cut_power)
    check_best(simulation, 10, expected_score=3)
    assert simulation.faults.injected_faults


def test_mean_without_a_lost_worker_selects_no_checkpoint(monkeypatch):
    simulation = ValidatedSimulation(monkeypatch, {5: 1, 10: 9}, SETTINGS)

    def kill_worker(step, index):
        if (step, index) == (10, 0):
            simulation.faults.inject_fault(Fault("kill", "worker:2", duration_s=3))

    simulation.on_offer = kill_worker
    result = check_best(simulation, 5)
    assert [item["values"]["score"] for item in result.get_records("metrics")] == [1, 8.5]


def test_best_version_on_a_hung_disk_is_computed_again(monkeypatch):
    settings = SETTINGS | {"checkpoint.interval_s": 100, "job.step_count": 400}
    simulation = ValidatedSimulation(monkeypatch, {5: 1}, settings)
    simulation.run_until_version(3)
    process = simulation.cluster.select_slots("server:1")[0].process
    delays, draw_delay = [20], process._draw_task_delay
    monkeypatch.setattr(
        process, "_draw_task_delay", lambda: delays.pop() if delays else draw_delay()
    )
    result = simulation.run()
    (violation,) = result.violations  # The oracle does not know of the disk's delay.
    assert violation.startswith("no fault so far justifies a rollback: a server that holds")
    assert [item["cause"] for item in result.get_records("slow_server_detected")] == ["disk"]
    saved = result.get_records("checkpoint_saved")[0]
    assert (saved["generation"], saved["step"]) == (2, 5)


def test_worker_submits_its_state_before_it_handles_the_means(monkeypatch):
    """Otherwise its state has them if both messages arrive in one poll, unlike the others'."""
    handle_message, unanswered_steps = WorkerControl._handle_leader_message, []

    def record_answer(control, message):
        handle_message(control, message)
        if isinstance(message, CheckpointAnnounced) and message.score:
            unanswered_steps.append(control.checkpoint_step)

    monkeypatch.setattr(WorkerControl, "_handle_leader_message", record_answer)
    check_best(ValidatedSimulation(monkeypatch, {5: 1}, SETTINGS), 5)
    assert unanswered_steps == [None] * 3
