"""The loss of one host or disk loses no saved checkpoint, and ends no checkpointing."""

import shutil
import time

import pytest

from ltps.exchange.assignment import ExitCode
from tests.recovery.storage_hosts import StorageHosts
from tests.recovery.support import (
    assert_states_match_reference,
    stop_job,
    wait_for_next_checkpoint,
    wait_for_next_event,
    write_job,
)
from tests.support.jobs import run_ltps, wait_until


def test_nothing_is_saved_while_one_of_two_hosts_is_down(jobs):
    hosts = StorageHosts(jobs, {"a": 2, "b": 1})
    job = hosts.start_training()
    hosts.kill_hosts("b")
    job.wait_for_event("checkpoint_started", lambda record: record["generation"] > 1)
    delayed = job.wait_for_event("checkpoint_delayed", timeout_s=90)
    assert "only one host" in delayed["reason"]
    assert {saved["generation"] for saved in job.read_events("checkpoint_saved")} == {1}
    hosts.start_hosts("b")
    wait_for_next_checkpoint(job)
    stop_job(job)
    assert hosts.has_parts_on_two_hosts(job.read_events("checkpoint_saved")[-1])
    assert_states_match_reference(job)


def test_saved_checkpoint_is_copied_to_a_new_host_and_to_an_emptied_store(jobs):
    hosts = StorageHosts(jobs, {"a": 2, "b": 1}, {"checkpoint.interval_s": 3600})
    job = hosts.start_hosts("a", overrides={"cluster.server_count": 2})
    job.wait_for_step(2)
    stop_job(job)
    assert "replicas are on one host" in job.read_output()
    [saved] = job.read_events("checkpoint_saved")
    job = hosts.start_hosts()
    wait_until(lambda: hosts.has_parts_on_two_hosts(saved), 90)
    [store] = hosts.get_directory("b").glob("hosts/*/server-0")
    shutil.rmtree(store.rename(jobs.directory / "removed"))
    wait_until(lambda: hosts.has_parts_on_two_hosts(saved), 90)
    assert job.read_events("checkpoint_saved") == [saved]


@pytest.mark.parametrize("fault", ["read_error", "corrupt_write"])
def test_checkpoints_continue_after_a_fault_of_the_only_replica(jobs, fault):
    hosts = StorageHosts(jobs, {"a": 3})
    job = hosts.start_training()
    (path := hosts.get_fault_path("a", fault)).touch()
    failure = job.wait_for_event("store_failed")
    wait_for_next_event(job, "checkpoint_saved", failure["time"], timeout_s=60)
    stop_job(job)
    assert not path.exists()
    assert len(job.read_events("generation_started")) == 1
    assert_states_match_reference(job)


def test_final_checkpoint_that_lost_a_part_is_computed_again(jobs):
    settings = {"job.step_count": 5, "checkpoint.interval_s": 3600, "cluster.stall_timeout_s": 60}
    hosts = StorageHosts(jobs, {"a": 3}, settings)
    hosts.get_fault_path("a", "corrupt_write").touch()
    job = hosts.start_hosts()
    job.wait_for_exit()
    assert [(s["generation"], s["step"]) for s in job.read_events("checkpoint_saved")] == [(2, 5)]
    assert_states_match_reference(job)


def test_checkpoints_avoid_the_hung_disk_of_a_server_without_a_shard(jobs):
    hosts = StorageHosts(jobs, dict.fromkeys("abcd", 1), {"cluster.server_count": 3})
    job = hosts.start_hosts("abc")
    wait_for_next_checkpoint(job)
    hosts.start_hosts("d")
    job.wait_for_event("part_stored", node="server:3")
    (path := hosts.get_fault_path("d", "hang")).touch()
    for _ in range(3):
        wait_for_next_event(job, "checkpoint_saved", timeout_s=90)
    path.unlink()
    stop_job(job)
    assert len(job.read_events("generation_started")) == 1
    assert_states_match_reference(job)


def test_only_shard_leaves_a_hung_disk(jobs):
    settings = {"cluster.shard_count": 1, "cluster.stall_timeout_s": 60}
    hosts = StorageHosts(jobs, dict.fromkeys("abc", 1), settings)
    job = hosts.start_training()
    owner = job.wait_for_step(0)["node"]
    path = hosts.get_fault_path(hosts.get_server_host(owner), "hang")
    path.touch()
    detection = job.wait_for_event("slow_server_detected", timeout_s=90)
    wait_for_next_checkpoint(job)
    assert (detection["name"], detection["cause"]) == (owner, "disk")
    assert len(job.read_events("generation_started")) == 1
    wait_for_next_checkpoint(job)
    hosts.kill_hosts(next(name for name in "bc" if name != hosts.get_server_host(owner)))
    job.wait_for_event("node_lost")
    path.unlink()
    wait_for_next_checkpoint(job)  # It needs the vote of the disk that has returned.
    stop_job(job)
    assert_states_match_reference(job, shard_count=1)


def test_stop_signal_saves_the_shard_of_a_hung_disk_on_another_server(jobs):
    settings = {"cluster.shard_count": 1, "cluster.stall_timeout_s": 90}
    hosts = StorageHosts(jobs, dict.fromkeys("abc", 1), settings)
    job = hosts.start_training()
    owner = job.wait_for_step(0)["node"]
    (path := hosts.get_fault_path(hosts.get_server_host(owner), "hang")).touch()
    step = wait_for_next_event(job, "step_closed", hop="shard")["step"]
    job.wait_for_step(step + 5)
    job.process.terminate()
    ended = job.wait_for_event("job_ended")
    path.unlink()
    job.wait_for_exit(ExitCode.TERMINATED)
    assert ended["saved_step"] > step and "no further checkpoint" not in ended["reason"]
    assert_states_match_reference(job, shard_count=1)


def test_disk_that_stays_hung_has_no_vote(jobs):
    hosts = StorageHosts(jobs, dict.fromkeys("abcd", 1), {"cluster.stall_timeout_s": 60})
    job = hosts.start_training()
    (path := hosts.get_fault_path("d", "hang")).touch()
    hang_time = time.time()
    job.wait_for_event("slow_server_detected", timeout_s=90)
    wait_for_next_event(job, "checkpoint_saved", hang_time + 30, timeout_s=90)
    wait_for_next_checkpoint(job)
    hosts.kill_hosts("c")
    restored = wait_for_next_event(job, "generation_started", hang_time, timeout_s=90)
    wait_for_next_event(job, "checkpoint_saved", restored["time"], timeout_s=90)
    path.unlink()
    stop_job(job)
    assert_states_match_reference(job)


def test_last_steps_are_computed_again_without_a_hung_disk(jobs):
    settings = {"job.step_count": 5, "checkpoint.interval_s": 3600, "cluster.stall_timeout_s": 60}
    hosts = StorageHosts(jobs, dict.fromkeys("abc", 1), settings)
    (path := hosts.get_fault_path("c", "hang_shard")).touch()
    job = hosts.start_hosts()
    saved = job.wait_for_event("checkpoint_saved", timeout_s=120)
    path.unlink()
    job.wait_for_exit()
    assert (saved["generation"], saved["step"]) == (2, 5)
    assert_states_match_reference(job)


def test_drain_that_would_leave_one_server_fails(jobs):
    hosts = StorageHosts(jobs, {"a": 1, "b": 2})
    job = hosts.start_training()
    assert "need 2 servers" in hosts.drain_host("b", ExitCode.FAILED).stderr
    assert job.read_events("server_drained") == []


def test_drained_host_has_no_vote(jobs):
    hosts = StorageHosts(jobs, dict.fromkeys("abcd", 1))
    job = hosts.start_training()
    hosts.drain_host("d")
    start = time.time()
    hosts.kill_hosts("cd")
    restored = wait_for_next_event(job, "generation_started", start, timeout_s=90)
    wait_for_next_event(job, "checkpoint_saved", restored["time"])
    stop_job(job)
    assert_states_match_reference(job)


def test_file_system_without_directory_sync_is_named(jobs):
    hosts = StorageHosts(jobs, {"a": 3}, {"job.step_count": 2})
    hosts.get_fault_path("a", "no_directory_sync").touch()
    job = hosts.start_hosts()
    job.wait_for_exit()
    assert job.read_output().count("does not implement fsync for directories") == 1


def test_stores_behind_a_link_are_exported_and_start_a_job(jobs):
    for name in "output", "large-disk":
        (jobs.directory / name).mkdir()
    (jobs.directory / "output/hosts").symlink_to(jobs.directory / "large-disk")
    job_file = write_job(jobs, {"job.step_count": 2})
    directory = jobs.run_job(job_file).output_directory
    run_ltps("export", directory, path := jobs.directory / "exported.safetensors")
    assert path.read_bytes() == (directory / "model.safetensors").read_bytes()
    jobs.run_job(job_file, output_name="next", overrides={"job.initial_checkpoint": directory})
