"""SIGKILL in every phase of a checkpoint and of a recovery, during training at 10% loss."""

import sys
import time

import pytest

from tests.recovery import crash_points
from tests.recovery.crash_points import COORDINATOR_POINTS, RECOVERY_POINTS, SERVER_POINTS
from tests.recovery.support import (
    EXACT,
    assert_no_saved_step_lost,
    assert_states_match_reference,
    stop_job,
    wait_for_next_checkpoint,
    wait_for_next_event,
    wait_for_working_servers,
    write_job,
)
from tests.support.jobs import Job, JobRunner, Settings, wait_until


def start_job(jobs: JobRunner, settings: Settings) -> Job:
    job = jobs.start_job(
        write_job(jobs, {**settings, "checkpoint.interval_s": 0.5}),
        faults=[{"drop": 0.1}],
        command_prefix=[sys.executable, crash_points.__file__],
        environment={"CRASH_DIRECTORY": str(jobs.directory)},
    )
    wait_for_next_checkpoint(job)
    return job


def trigger_crash(jobs: JobRunner, job: Job, point: str) -> None:
    trigger = jobs.directory / f"{point}.process"
    trigger.touch()
    if point in RECOVERY_POINTS:
        job.signal_node("server:1")
    wait_until(lambda: not trigger.exists())


def crash_servers(jobs: JobRunner, job: Job, points: list[str]) -> None:
    for point in points:
        start = time.time()
        trigger_crash(jobs, job, point)
        wait_for_next_event(job, "generation_started", start)
        wait_for_working_servers(job)
    stop_job(job)
    assert len(job.read_events("generation_started")) > len(points)


def test_server_crashes_restore_the_exact_state(jobs):
    job = start_job(jobs, EXACT)
    crash_servers(jobs, job, list(SERVER_POINTS))
    assert_states_match_reference(job)


def test_server_crashes_during_pipelined_training_restore_the_saved_parts(jobs):
    job = start_job(jobs, {})
    crash_servers(jobs, job, list(SERVER_POINTS))
    for started in job.read_events("generation_started")[1:]:
        for restored in job.read_events("shard_restored", generation=started["generation"]):
            replicas = job.read_events(
                "part_stored",
                generation=started["restored_generation"],
                step=started["first_step"],
                part=f"shard-{restored['shard']}",
            )
            assert {replica["checksum"] for replica in replicas} == {restored["checksum"]}
    assert_no_saved_step_lost(job)


@pytest.mark.parametrize("has_rewinds", [False, True])
def test_second_crash_during_a_recovery_restores_the_exact_state(jobs, has_rewinds):
    job = start_job(jobs, EXACT | {"checkpoint.rewind": has_rewinds})
    crash_servers(jobs, job, list(RECOVERY_POINTS))
    assert_states_match_reference(job)


def test_coordinator_crashes_cause_no_rollback(jobs):
    job = start_job(jobs, EXACT)
    for point in COORDINATOR_POINTS:
        trigger_crash(jobs, job, point)
        wait_for_next_checkpoint(job)
    stop_job(job)
    assert len(job.read_events("job_started")) == len(COORDINATOR_POINTS) + 1
    assert len(job.read_events("generation_started")) == 1
    assert job.read_events("node_lost") == []
    assert_states_match_reference(job)


@pytest.mark.parametrize("points", [SERVER_POINTS, COORDINATOR_POINTS], ids=["server", "leader"])
def test_crashes_of_all_processes_resume_the_exact_state(jobs, points):
    job = start_job(jobs, EXACT)
    for point in points:
        (jobs.directory / f"{point}.host").touch()
        job.wait_for_exit(-9)
        job = start_job(jobs, EXACT)
    stop_job(job)
    assert len(job.read_events("generation_started")) > len(points)
    assert_states_match_reference(job)
