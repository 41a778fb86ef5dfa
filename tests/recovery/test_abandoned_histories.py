"""A host that returns must not revive the steps that a restored backup has abandoned."""

import shutil
import time

import pytest
from safetensors.numpy import load_file

from ltps.exchange.assignment import ExitCode
from ltps.server.store_witness import get_witness_path
from tests.launcher.scripts import ENDLESS_STEP_COUNT
from tests.recovery.support import stop_job, wait_for_next_event
from tests.support.jobs import run_ltps
from tests.support.scripts import (
    BEST_SCORE,
    SINGLE_WORKER,
    wait_for_exit,
    wait_while_running,
    write_job,
)

SCRIPT = """
model = UseCounts(1)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for step in trainer.iterate_batches(lambda partition, step: step):
        trainer.minimize_loss(model(0) * float(os.environ["INCREMENT"]))
        if step % 2:
            trainer.average_metrics({"score": -abs(model.counts.item() - 3.4)})
"""
SETTINGS = SINGLE_WORKER | {"cluster.sites": ["main"], "cluster.server_count": 3}


class BackupHosts:
    """Each host has one server. The first host of a launch has the coordinator and the worker."""

    def __init__(self, jobs, backup_names, settings=None):
        """Train two steps, and back up the hosts `backup_names`."""
        self._jobs, self._backup_names = jobs, backup_names
        self._job_file = write_job(jobs, SCRIPT, SETTINGS | (settings or {}))
        self.run_hosts("abc", 2)
        for name in backup_names:
            shutil.copytree(jobs.directory / name, jobs.directory / "backup" / name)

    def start_host(self, name, step_count, *flags, is_first=False, increment=1):
        return self._jobs.start_node(
            self._job_file,
            name,
            *flags,
            run_coordinator=is_first,
            worker_count=int(is_first),
            server_count=1,
            overrides={"job.step_count": step_count},
            environment={"INCREMENT": str(increment)},
        )

    def start_hosts(self, names, step_count, *flags, increment=1):
        flags += ("--set=cluster.stall_timeout_s=25",) * (len(names) < 3)
        return [
            self.start_host(
                name, step_count, *flags, is_first=name == names[0], increment=increment
            )
            for name in names
        ]

    def run_hosts(self, names, step_count, *flags, increment=1):
        """Return the exported weight, to which each step adds `increment`."""
        hosts = self.start_hosts(names, step_count, *flags, increment=increment)
        for host in hosts:
            wait_for_exit(host, 180)
        return hosts[0].load_model()["counts"].item()

    def clear_witnesses(self):
        for directory in self._jobs.directory.glob("?/hosts/*/server-*"):
            get_witness_path(directory).unlink(missing_ok=True)

    def restore_backup(self):
        """Also have the effect of a reboot."""
        self.clear_witnesses()
        for name in self._backup_names:
            shutil.rmtree(self._jobs.directory / name)
            shutil.copytree(self._jobs.directory / "backup" / name, self._jobs.directory / name)


@pytest.mark.parametrize(
    ("names", "flags"), [("ab", ["--resume"]), ("abd", ["--resume"]), ("abd", [])]
)
def test_returning_host_does_not_replace_the_steps_that_followed_a_backup(jobs, names, flags):
    hosts = BackupHosts(jobs, "ab")
    hosts.run_hosts("abc", 6)
    hosts.restore_backup()
    assert hosts.run_hosts(names, 4, *flags, increment=100) == 202
    assert hosts.run_hosts("abc", 8) == 206


@pytest.mark.parametrize(
    ("backup_names", "later_names"),
    [("ab", "abc"), ("abc", "abd")],
    ids=["missing_host", "host_that_joined_later"],
)
def test_launch_stops_if_a_host_returns_to_a_backup_that_was_resumed_as_an_ordinary_relaunch(
    jobs, backup_names, later_names
):
    hosts = BackupHosts(jobs, backup_names)
    hosts.run_hosts(later_names, 6)
    hosts.restore_backup()
    assert hosts.run_hosts(backup_names, 4, increment=100) == 202
    hosts.clear_witnesses()  # The launch then waits for the returning host.
    coordinator, *others = hosts.start_hosts(later_names, 8)
    for host in coordinator, *others:
        wait_for_exit(host, 180, ExitCode.INVALID_INPUT)
    assert "has diverged" in coordinator.read_output()
    assert coordinator.load_model()["counts"].item() == 202
    for name in later_names:
        shutil.copytree(jobs.directory / name / "hosts", jobs.directory / "all" / name)
    export = run_ltps("export", jobs.directory / "all", jobs.directory / "x", expected_exit_code=1)
    assert "has diverged" in export.stderr
    shutil.rmtree(jobs.directory / later_names[-1])
    assert hosts.run_hosts(later_names, 8) == 206


def test_running_job_refuses_a_host_with_the_steps_that_a_backup_has_undone(jobs):
    hosts = BackupHosts(jobs, "ab")
    hosts.clear_witnesses()
    hosts.run_hosts("abc", 6, "--resume")  # Its branch outranks the launches that follow.
    hosts.restore_backup()
    assert hosts.run_hosts("ab", 4, increment=100) == 202
    start_time = time.time()
    job, _ = hosts.start_hosts("ab", ENDLESS_STEP_COUNT)
    start = wait_for_next_event(job, "generation_started", start_time, timeout_s=90)
    returning = hosts.start_host("c", ENDLESS_STEP_COUNT, "--set=cluster.stall_timeout_s=25")
    wait_for_exit(returning, 180, ExitCode.INVALID_INPUT)
    assert "has diverged" in returning.read_output()
    stop_job(job)
    assert job.read_events("generation_started")[-1] == start


def test_returning_coordinator_does_not_export_an_abandoned_best_checkpoint(jobs):
    hosts = BackupHosts(jobs, "bc", BEST_SCORE | {"checkpoint.best_threshold": -2})
    hosts.run_hosts("abc", 4)
    hosts.restore_backup()
    assert hosts.run_hosts("bc", 4, "--resume", increment=100) == 2
    assert hosts.run_hosts("abc", 6) == 2


def test_returning_coordinator_sets_its_abandoned_model_aside_in_a_refused_rerun(jobs):
    hosts = BackupHosts(jobs, "bc")
    hosts.run_hosts("abc", 4)
    hosts.restore_backup()
    assert hosts.run_hosts("bc", 4, "--resume", increment=100) == 202
    for host in hosts.start_hosts("abc", 4):
        wait_for_exit(host, 180, ExitCode.INVALID_INPUT)
    assert not (jobs.directory / "a/model.safetensors").exists()
    assert load_file(jobs.directory / "a/abandoned-model.safetensors")["counts"].item() == 4


def test_returning_coordinator_removes_its_abandoned_best_checkpoint_in_a_refused_rerun(jobs):
    hosts = BackupHosts(jobs, "bc", BEST_SCORE)
    hosts.run_hosts("abc", 4)
    hosts.restore_backup()
    hosts.run_hosts("bc", 4, "--resume", increment=100)
    for names in "abc", "bac":
        for host in hosts.start_hosts(names, 4):
            wait_for_exit(host, 180, ExitCode.INVALID_INPUT)
    assert not (jobs.directory / "a/best").exists()
    assert load_file(jobs.directory / "b/best/model.safetensors")["counts"].item() == 2


def test_export_of_diverged_branches_is_refused_or_has_the_delivered_model(jobs):
    hosts = BackupHosts(jobs, "ab")
    hosts.clear_witnesses()
    hosts.run_hosts("ac", 6, "--resume")
    hosts.restore_backup()
    expected = hosts.run_hosts("ab", 4, "--resume", increment=100)
    for name in "abc":
        shutil.copytree(jobs.directory / name, jobs.directory / "all" / name)
    path = jobs.directory / "export.safetensors"
    run_ltps("export", jobs.directory / "all", path, expected_exit_code=None)
    assert not path.exists() or load_file(path)["counts"].item() == expected


def test_moving_the_logs_away_abandons_their_best_checkpoint_and_saved_step(jobs):
    job_file = write_job(jobs, SCRIPT, SINGLE_WORKER | BEST_SCORE)

    def run_job(step_count, increment):
        environment = {"INCREMENT": str(increment)}
        return jobs.run_job(
            job_file, overrides={"job.step_count": step_count}, environment=environment
        )

    directory = run_job(2, 1).output_directory
    backup = shutil.copytree(directory, jobs.directory / "backup")
    run_job(6, 1)
    for name in "hosts", "coordinator":
        shutil.rmtree(directory / name)
        shutil.copytree(backup / name, directory / name)
    for store_directory in directory.glob("hosts/*/server-*"):
        get_witness_path(store_directory).unlink(missing_ok=True)
    (directory / "logs").rename(jobs.directory / "abandoned-logs")
    assert run_job(4, 100).load_model()["counts"].item() == 202
    assert load_file(directory / "best/model.safetensors")["counts"].item() == 2
    assert run_job(5, 100).load_model()["counts"].item() == 302


def test_last_evaluation_that_the_stores_missed_counts_in_a_branch(jobs):
    marker, evaluation_path = jobs.directory / "evaluating", jobs.directory / "evaluate.py"
    evaluation_path.write_text(f"""
import pathlib, time
from ltps.evaluation import open_checkpoint

checkpoint, marker = open_checkpoint(), pathlib.Path({str(marker)!r})
if checkpoint.step == 4:
    while not any(marker.parent.glob("a/collected-checkpoint/checkpoints/*-step-4")):
        time.sleep(0.05)  # An evaluation that precedes the job's end is stopped here.
    marker.touch()
    while marker.exists():
        time.sleep(0.05)
checkpoint.log_metrics({{"distance": abs(checkpoint.step - 4)}})
""")
    settings = {
        "job.evaluation_script": str(evaluation_path),
        "checkpoint.best_metric": "distance",
        "checkpoint.best_mode": "min",
        "cluster.failure_timeout_s": 3,
    }
    hosts = BackupHosts(jobs, "", settings)
    hosts.clear_witnesses()
    coordinator, *others = hosts.start_hosts("abc", 4, "--resume")
    wait_while_running(coordinator, marker.exists)
    for host in others:
        host.kill_host()
    time.sleep(6)  # No event shows when the leader notices, and stops writing to the last store.
    marker.unlink()
    wait_for_exit(coordinator, 180)
    assert hosts.run_hosts("abc", 7, "--set=checkpoint.best_threshold=0.5") == 4


def test_logs_that_were_moved_away_do_not_return(jobs):
    hosts = BackupHosts(jobs, "abc")
    hosts.run_hosts("abc", 6)
    [host_logs] = jobs.directory.glob("a/hosts/*/logs")
    backup_logs = jobs.directory / "backup" / host_logs.relative_to(jobs.directory)
    shutil.copytree(host_logs, backup_logs, dirs_exist_ok=True)  # As on a host without a server.
    hosts.restore_backup()
    (jobs.directory / "a/logs").rename(jobs.directory / "abandoned-logs")
    if hosts.run_hosts("abc", 3, "--resume", increment=100) != 102:
        raise RuntimeError("the backup was not resumed")
    assert hosts.run_hosts("abc", 4) == 103
