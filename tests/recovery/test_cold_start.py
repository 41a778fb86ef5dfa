"""A relaunch resumes from the saved step, whichever disk was lost and whichever host is late."""

import shutil
import signal
import subprocess
import time
from functools import partial

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.server.store_witness import get_witness_path
from tests.recovery.storage_hosts import StorageHosts
from tests.recovery.support import (
    stop_job,
    wait_for_next_checkpoint,
    wait_for_next_event,
    write_job,
)
from tests.support.jobs import wait_until

SHORT_WAIT = {"cluster.stall_timeout_s": 25}


def crash_job(hosts):
    """Return the saved step."""
    hosts.kill_hosts()
    return hosts.job.read_events("checkpoint_saved")[-1]["step"]


def resume_with_late_hosts(hosts, first_names, late_names):
    """Return the first step of a launch whose late hosts start once it has decided to wait."""
    start = time.time()
    job = hosts.start_hosts(first_names)

    def has_decided():
        return any(
            record["event"] == "generation_started" or "may hold" in record.get("reason", "")
            for record in job.read_events()
            if record["time"] > start
        )

    if late_names:
        wait_until(has_decided)
        hosts.start_hosts(late_names)
    return wait_for_next_event(job, "generation_started", start, timeout_s=90)["first_step"]


def revert_majority(hosts):
    """Leave the newest checkpoint's manifest only on host b, and return its step."""
    hosts.start_training()
    crash_job(hosts)
    shutil.copytree(hosts.get_directory("a"), backup := hosts.get_directory("backup"))
    wait_for_next_checkpoint(hosts.start_hosts("ab", overrides=SHORT_WAIT))
    saved_step = crash_job(hosts)
    hosts.erase_host("a")
    backup.rename(hosts.get_directory("a"))
    return saved_step


def clear_witnesses(hosts):
    """Have the effect of a reboot of all hosts."""
    for name in hosts.launchers:
        for directory in hosts.get_directory(name).glob("hosts/*/server-*"):
            get_witness_path(directory).unlink(missing_ok=True)


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_launch_waits_for_the_only_store_with_the_newest_checkpoint(jobs, has_rebooted):
    hosts = StorageHosts(jobs, dict.fromkeys("abc", 1))
    saved_step = revert_majority(hosts)
    if has_rebooted:
        clear_witnesses(hosts)
    assert resume_with_late_hosts(hosts, "ac", "b") >= saved_step


def test_newer_checkpoint_that_appears_after_the_wait_is_restored(jobs):
    hosts = StorageHosts(jobs, dict.fromkeys("abc", 1))
    saved_step, start = revert_majority(hosts), time.time()
    clear_witnesses(hosts)
    overrides = SHORT_WAIT | {"checkpoint.interval_s": 3600}
    job = hosts.start_hosts("ac", overrides=overrides)
    outdated = wait_for_next_event(job, "generation_started", start)
    hosts.start_hosts("b", overrides=overrides)
    restored = wait_for_next_event(job, "generation_started", outdated["time"], timeout_s=90)
    assert outdated["first_step"] < saved_step <= restored["first_step"]
    assert "only 2 of 3 servers are running" in job.read_output()


def test_host_that_returns_after_a_forced_resume_does_not_revive_its_checkpoint(jobs):
    hosts = StorageHosts(jobs, dict.fromkeys("abc", 1))
    abandoned_step, start = revert_majority(hosts), time.time()
    overrides = {"checkpoint.interval_s": 3600}
    job = hosts.start_hosts("ac", "--resume", overrides=SHORT_WAIT | overrides)
    accepted = wait_for_next_event(job, "generation_started", start, timeout_s=180)
    hosts.kill_hosts()
    job = hosts.start_hosts("abc", overrides=overrides)
    restored = wait_for_next_event(job, "generation_started", accepted["time"], timeout_s=180)
    assert restored["first_step"] == accepted["first_step"] < abandoned_step


def test_launch_without_a_server_does_not_wait_if_the_other_disks_are_known_to_be_current(jobs):
    hosts = StorageHosts(jobs, dict.fromkeys("abc", 1))
    hosts.start_training()
    saved_step, start = crash_job(hosts), time.time()
    job = hosts.start_hosts("ab", overrides={"cluster.stall_timeout_s": 3600})
    restored = wait_for_next_event(job, "generation_started", start, timeout_s=180)
    assert restored["first_step"] >= saved_step


def test_launch_stops_if_every_disk_with_the_newest_checkpoint_is_reverted_or_missing(jobs):
    hosts = StorageHosts(jobs, dict.fromkeys("abc", 1))
    hosts.start_training()
    old_step = crash_job(hosts)
    for name in "ab":
        shutil.copytree(hosts.get_directory(name), hosts.get_directory(f"backup-{name}"))
    start = time.time()
    job = hosts.start_hosts("ab", overrides=SHORT_WAIT)
    wait_for_next_event(job, "checkpoint_saved", start)
    wait_for_next_checkpoint(job)
    assert crash_job(hosts) > old_step
    for name in "ab":
        hosts.erase_host(name)
        hosts.get_directory(f"backup-{name}").rename(hosts.get_directory(name))
    for names, overrides in ("ac", SHORT_WAIT), ("abc", {}):
        job = hosts.start_hosts(names, overrides=overrides)
        job.wait_for_exit(ExitCode.CHECKPOINT_LOST, timeout_s=180)
        assert "has returned to an earlier state" in job.read_output()
        assert len(job.read_events("generation_started")) == 1
        hosts.kill_hosts()
    job = hosts.start_hosts("ac", "--resume", overrides=SHORT_WAIT)
    assert wait_for_next_event(job, "generation_started", start)["first_step"] >= old_step


def test_launch_on_an_empty_disk_waits_for_the_other_host(jobs):
    hosts = StorageHosts(jobs, {"a": 2, "b": 1})
    hosts.start_training()
    saved_step = crash_job(hosts)
    hosts.erase_host("a")
    assert resume_with_late_hosts(hosts, "a", "b") >= saved_step


@pytest.mark.parametrize("server_count", [2, 3])
def test_host_with_half_of_the_stores_or_more_returns_empty(jobs, server_count):
    hosts = StorageHosts(jobs, {"a": 2, "b": server_count})
    job = hosts.start_training()
    saved = job.read_events("checkpoint_saved")[-1]
    hosts.erase_host("b")
    hosts.start_hosts("b")
    restored = wait_for_next_event(job, "generation_started", saved["time"], timeout_s=90)
    wait_for_next_checkpoint(job)
    stop_job(job)
    assert restored["first_step"] >= saved["step"]
    assert hosts.has_parts_on_two_hosts(job.read_events("checkpoint_saved")[-1])


def test_collected_checkpoint_is_resumed_beside_a_remaining_store(jobs):
    hosts = StorageHosts(jobs, dict.fromkeys("abc", 1))
    saved_step = stop_job(hosts.start_training())["saved_step"]
    for name in "bc":
        hosts.launchers[name].wait_for_exit(ExitCode.TERMINATED)
        hosts.erase_host(name)
    assert resume_with_late_hosts(hosts, "abc", "") == saved_step


@pytest.mark.parametrize("witness", ["logs", "workers"])
def test_stores_that_are_all_older_than_a_known_saved_step_are_not_resumed(jobs, witness):
    job_file, directory = write_job(jobs, {"cluster.sites": ["main"]}), jobs.directory / "a"
    start_servers = partial(jobs.start_node, job_file, "a", server_count=3, run_coordinator=True)
    start_workers = partial(jobs.start_node, job_file, "b", worker_count=3)
    job, workers = start_servers(), start_workers()
    wait_for_next_checkpoint(job)
    job.signal_host(signal.SIGSTOP)
    subprocess.run(["cp", "-a", directory, jobs.directory / "backup"], check=False)
    job.signal_host(signal.SIGCONT)
    for _ in range(2):  # The workers have then heard of the first one.
        wait_for_next_checkpoint(job)
    job.kill_host()
    for name in ["hosts", "coordinator"] if witness == "logs" else [""]:
        (directory / name).rename(jobs.directory / f"lost-{name}")
        (jobs.directory / "backup" / name).rename(directory / name)
    if witness == "logs":
        workers.kill_host()
        start_workers()
    job = start_servers()
    job.wait_for_exit(ExitCode.CHECKPOINT_LOST, timeout_s=90)
    assert "was saved, but no running store has one after step" in job.read_output()


def test_launch_waits_although_one_host_has_a_backup_of_all_stores(jobs):
    hosts = StorageHosts(jobs, dict.fromkeys("abc", 1))
    hosts.start_training()
    crash_job(hosts)
    for name in "abc":
        source = hosts.get_directory(name) / "hosts"
        shutil.copytree(source, hosts.get_directory("backup") / "hosts", dirs_exist_ok=True)
    hosts.start_training()
    saved_step = crash_job(hosts)
    hosts.erase_host("a")
    hosts.get_directory("backup").rename(hosts.get_directory("a"))
    assert resume_with_late_hosts(hosts, "a", "bc") >= saved_step


@pytest.mark.parametrize("remedy", ["copy", "lower_server_count"])
def test_job_resumes_from_the_stores_of_one_of_two_hosts(jobs, remedy):
    hosts = StorageHosts(jobs, {"a": 2, "b": 2})
    hosts.start_training()
    saved_step, start = crash_job(hosts), time.time()
    hosts.erase_host("b")
    if remedy == "copy":
        shutil.copytree(hosts.get_directory("a") / "hosts", hosts.get_directory("b") / "hosts")
        job = hosts.start_hosts()
    else:
        job = hosts.start_hosts("a", overrides=SHORT_WAIT | {"cluster.server_count": 2})
    restored = wait_for_next_event(job, "generation_started", start, timeout_s=90)
    assert saved_step <= restored["first_step"] < wait_for_next_checkpoint(job)["step"]
