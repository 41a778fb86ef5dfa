"""Servers and coordinators that return with an empty, old, corrupt or full disk."""

import os
import resource
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from ltps.exchange.assignment import ExitCode
from tests.recovery.support import (
    EXACT,
    assert_no_saved_step_lost,
    assert_states_match_reference,
    find_replicas,
    get_data_directory,
    stop_job,
    wait_for_generation,
    wait_for_next_checkpoint,
    wait_for_next_event,
    wait_for_working_servers,
    write_job,
)
from tests.support.jobs import Job


def flip_last_bit(path: Path) -> None:
    data = path.read_bytes()
    path.write_bytes(data[:-1] + bytes(value ^ 1 for value in data[-1:]))


def truncate_file(path: Path) -> None:
    os.truncate(path, path.stat().st_size // 2)


def damage_files(pattern: str, damage: Callable[[Path], None]) -> Callable[[Path], object]:
    return lambda directory: [damage(path) for path in directory.rglob(pattern)]


def restart_with_damage(job: Job, node: str, damage: Callable[[Path], object]) -> None:
    pid = job.signal_node(node, signal.SIGSTOP)
    time.sleep(0.2)  # Lets a file operation that is in progress complete.
    damage(get_data_directory(job, node))
    os.kill(pid, signal.SIGKILL)


def replace_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination)
    shutil.copytree(source, destination)


@pytest.mark.parametrize("node", ["server:1", "coordinator:0"])
def test_node_returns_with_a_damaged_disk(jobs, node):
    job = jobs.start_job(write_job(jobs, EXACT))
    backup = jobs.directory / "backup"
    damages = [
        lambda directory: shutil.copytree(directory, backup),
        damage_files("*.safetensors", flip_last_bit),
        lambda directory: replace_directory(backup, directory),
        damage_files("*.*", truncate_file),
        shutil.rmtree,
    ]
    wait_for_next_checkpoint(job)
    for damage in damages:
        start = time.time()
        restart_with_damage(job, node, damage)
        wait_for_next_event(job, "process_started", start, node=node)
        wait_for_working_servers(job)
    stop_job(job)
    rollback_count = len(job.read_events("generation_started")) - 1
    assert rollback_count >= len(damages) if node == "server:1" else rollback_count == 0
    assert_states_match_reference(job)


def test_resume_with_old_metadata_and_an_old_store_loses_no_saved_step(jobs):
    job_file = write_job(jobs, EXACT)
    job = jobs.run_job(job_file, overrides={"job.step_count": 10})
    directories = [get_data_directory(job, node) for node in ("coordinator:0", "server:0")]
    for directory in directories:
        shutil.copytree(directory, jobs.directory / "backup" / directory.name)
    jobs.run_job(job_file, overrides={"job.step_count": 20})
    for directory in directories:
        replace_directory(jobs.directory / "backup" / directory.name, directory)
    job = jobs.run_job(job_file, overrides={"job.step_count": 30})
    assert [record["first_step"] for record in job.read_events("generation_started")] == [0, 10, 20]
    assert_states_match_reference(job)


@pytest.mark.parametrize(
    "damage",
    [Path.unlink, flip_last_bit, lambda path: shutil.rmtree(path.parents[2])],
    ids=["deleted", "corrupt", "erased_stores"],
)
def test_loss_of_both_replicas_stops_the_job(jobs, damage):
    job_file = write_job(jobs)
    job = jobs.start_job(job_file)
    wait_for_next_checkpoint(job)
    wait_for_next_checkpoint(job)
    stop_job(job)
    saved = job.read_events("checkpoint_saved")[-1]
    replicas = find_replicas(jobs.directory, saved, "shard-1")
    assert len(replicas) == 2
    for path in replicas:
        damage(path)
    job = jobs.run_job(job_file, ExitCode.CHECKPOINT_LOST)
    reason = job.read_events("job_ended")[-1]["reason"]
    assert f"step {saved['step']} " in reason
    assert "shard-1" in reason
    assert len(job.read_events("generation_started")) == 1


def test_checkpoints_avoid_a_store_that_cannot_write(jobs):
    environment = {"TABLE_ROW_COUNT": "200000"}
    job = jobs.start_job(write_job(jobs, {"checkpoint.rewind": False}), environment=environment)
    wait_for_next_checkpoint(job)
    pid = job.get_process("server:1")["pid"]
    # A part has 8 MB, so its write fails midway while the event log still fits.
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE, (6 << 20, resource.RLIM_INFINITY))
    store_id = job.wait_for_event("store_failed", node="server:1")["store_id"]
    saved = wait_for_next_checkpoint(job)
    assert len(saved["replicas"]["shard-1"]) == 2
    assert store_id not in saved["replicas"]["shard-1"]
    job.signal_node("server:0")
    wait_for_generation(job, {0, 1, 2}, saved["time"])
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    assert store_id in wait_for_next_checkpoint(job)["replicas"]["shard-1"]
    stop_job(job)
    assert_no_saved_step_lost(job)


@pytest.mark.parametrize("retention_count", [1, 3])
def test_retention_keeps_the_newest_saved_checkpoints(jobs, retention_count):
    job = jobs.start_job(write_job(jobs, {"checkpoint.retention_count": retention_count}))
    for _ in range(4):
        wait_for_next_checkpoint(job)
    stop_job(job)
    counts = [
        len(find_replicas(jobs.directory, saved, "shard-0"))
        for saved in job.read_events("checkpoint_saved")
    ]
    assert counts == [0] * (len(counts) - retention_count) + [2] * retention_count


def test_corrupt_manifests_and_old_metadata_never_resume_from_an_older_checkpoint(jobs):
    job_file = write_job(jobs, {"checkpoint.retention_count": 10})
    job = jobs.start_job(job_file)
    wait_for_next_checkpoint(job)
    metadata_directory = get_data_directory(job, "coordinator:0")
    ignore_journal = shutil.ignore_patterns("*-journal")  # SQLite may remove it during the copy.
    shutil.copytree(metadata_directory, jobs.directory / "backup", ignore=ignore_journal)
    backup_time = time.time()
    wait_for_next_checkpoint(job)
    stop_job(job)
    replace_directory(jobs.directory / "backup", metadata_directory)
    for saved in job.read_events("checkpoint_saved"):
        if saved["time"] > backup_time:
            damage_files(f"*-step-{saved['step']}/manifest.json", truncate_file)(jobs.directory)
    job = jobs.run_job(job_file, ExitCode.CHECKPOINT_LOST)
    assert "corrupt manifest" in job.read_events("job_ended")[-1]["reason"]


def test_store_of_another_run_is_refused_and_left_intact(jobs):
    job_file = write_job(jobs, {"job.step_count": 5})
    other = jobs.run_job(job_file, output_name="other", overrides={"job.step_count": 9})
    directory = get_data_directory(jobs.run_job(job_file), "server:2")
    replace_directory(get_data_directory(other, "server:2"), directory)
    truncate_file(directory / "store.json")
    parts = sorted(jobs.directory.rglob("shard-*.safetensors"))
    job = jobs.run_job(job_file, ExitCode.INVALID_INPUT, overrides={"job.step_count": 20})
    assert "different training runs" in job.read_events("job_ended")[-1]["reason"]
    assert sorted(jobs.directory.rglob("shard-*.safetensors")) == parts
