"""An outdated or failed model must not pass as a job's result, and a good one must."""

import datetime
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
from safetensors import safe_open
from safetensors.numpy import load_file

from ltps.config.loading import load_config
from ltps.coordinator.run_request import RunRequest
from ltps.exchange.assignment import ExitCode
from ltps.launcher.input_files import add_input_files
from tests.launcher.scripts import create_script
from tests.recovery.support import wait_for_next_checkpoint
from tests.support.jobs import TIMEOUT_S, run_ltps
from tests.support.scripts import BEST_SCORE, SINGLE_WORKER, wait_while_running, write_job

ALL_ROLES = {"run_coordinator": True, "worker_count": 1, "server_count": 2}


def format_stop_time(delay_s):
    return (datetime.datetime.now() + datetime.timedelta(seconds=delay_s)).isoformat("T", "seconds")


def read_metadata(path):
    with safe_open(path, "numpy") as file:
        return file.metadata()


def test_warm_start_uses_no_outdated_best_checkpoint(jobs):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for epoch in range(2):
            for _ in trainer.iterate_batches(range(5)):
                trainer.minimize_loss(model(0))
            trainer.average_metrics({"score": model.counts.item()})
            wait_for_stop_signal()
    """
    settings = {"cluster.server_count": 2, "cluster.failure_timeout_s": 3}
    job_file = write_job(jobs, script, SINGLE_WORKER | BEST_SCORE | settings)
    roles = {"run_coordinator": True, "worker_count": 1}
    servers = jobs.start_node(job_file, "servers", server_count=2)
    first = jobs.start_node(job_file, "first", environment={"EXPECTS_STOP_SIGNAL": "1"}, **roles)
    wait_while_running(first, (first.output_directory / "best").exists)
    first.process.terminate()
    for host in first, servers:
        host.wait_for_exit(ExitCode.TERMINATED)
    jobs.start_node(job_file, "servers", server_count=2)
    second = jobs.start_node(job_file, "second", **roles)
    second.wait_for_exit()
    assert second.load_model()["counts"] == 10

    overrides = {"job.initial_checkpoint": first.output_directory / "best"}
    job = jobs.run_job(job_file, None, overrides=overrides)
    if job.process.returncode != ExitCode.INVALID_INPUT:
        assert job.load_model()["counts"] == 20

    # Either host may lead a launch of the next job, so their inputs must not conflict.
    outdated, current = (
        add_input_files(
            RunRequest(),
            load_config(job_file, [f"job.initial_checkpoint={host.output_directory}/best"]),
            None,
        ).inputs
        for host in (first, second)
    )
    assert outdated.items() < current.items()


def test_failed_evaluation_fails_a_job_that_reached_its_stop_time(jobs, tmp_path):
    (tmp_path / "evaluate.py").write_text("raise ValueError('the model is rejected')")
    settings = {"job.evaluation_script": "evaluate.py", "job.stop_time": format_stop_time(25)}
    script = create_script(in_step="time.sleep(0.2)")
    jobs.run_job(jobs.write_job(script, SINGLE_WORKER | settings), ExitCode.FAILED)


def test_job_that_starts_after_its_stop_time_reports_no_success(jobs):
    settings = SINGLE_WORKER | {"job.stop_time": format_stop_time(-60)}
    job = jobs.run_job(jobs.write_job(create_script(), settings), None)
    assert job.process.returncode in (ExitCode.FAILED, ExitCode.INVALID_INPUT)


def test_export_of_a_running_job_is_marked_below_the_threshold(jobs, tmp_path):
    script = create_script(in_step="if batch == 2: trainer.average_metrics({'score': 1.0})")
    settings = SINGLE_WORKER | BEST_SCORE | {"checkpoint.best_threshold": 2}
    job = jobs.start_node(jobs.write_job(script, settings), "output", **ALL_ROLES)
    wait_while_running(job, (job.output_directory / "best/metrics.json").exists)
    for source in job.output_directory, job.output_directory / "best":
        run_ltps("export", source, tmp_path / "export.safetensors")
        assert "ltps_failure" in read_metadata(tmp_path / "export.safetensors")


def test_export_after_an_interrupted_one_is_current_or_fails(jobs, tmp_path):
    job_file = jobs.write_job(create_script(), SINGLE_WORKER | {"checkpoint.interval_s": 2})
    job = jobs.start_node(job_file, "output", "--data-directory", tmp_path / "data", **ALL_ROLES)
    directory = job.output_directory
    job.wait_for_event("checkpoint_saved")
    # The command is killed when it would rename its finished file.
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys\n"
        "def exit_at_rename(event, arguments):\n"
        "    if event == 'os.rename' and str(arguments[1]).endswith('first.safetensors'):\n"
        "        os.kill(os.getpid(), 15)\n"
        "sys.addaudithook(exit_at_rename)\n"
    )
    arguments = ["export", directory, directory / "first.safetensors"]
    export = jobs.start_command(arguments, environment={"PYTHONPATH": str(tmp_path)})
    assert export.wait_for_exit(None) != 0
    saved_step = wait_for_next_checkpoint(job)["step"]
    job.kill_host()
    path = tmp_path / "second.safetensors"
    if run_ltps("export", directory, path, expected_exit_code=None).returncode == 0:
        np.testing.assert_array_less(saved_step - 1, load_file(path)["weight"])


def test_night_whose_gate_was_interrupted_is_linked_by_the_same_command(jobs, tmp_path):
    jobs.write_job(create_script(), SINGLE_WORKER | {"job.step_count": 3})
    wrapper = tmp_path / "bin/ltps"
    wrapper.parent.mkdir()
    wrapper.write_text(
        "#!/bin/sh\n"
        'if [ "$1" = report ] && mkdir interrupted; then kill $PPID; fi\n'
        f'exec {sys.executable} -m ltps "$@"\n'
    )
    wrapper.chmod(0o755)
    command = [Path(__file__).parents[2] / "examples/nightly/run_night.sh", "1"]
    environment = os.environ | {"PATH": f"{wrapper.parent}:{os.environ['PATH']}"}
    for _ in range(2):
        subprocess.run(command, cwd=tmp_path, env=environment, timeout=TIMEOUT_S)
    run_ltps("report", tmp_path / "nights/1", "--check")
    assert (tmp_path / "nights/current").resolve() == tmp_path / "nights/1"


def test_finished_night_is_linked_once_although_its_report_cannot_be_written(jobs, tmp_path):
    """The job has ended, but a crash has left no trace of the script that ran it."""
    job_file = jobs.write_job(create_script(), SINGLE_WORKER | {"job.step_count": 3})
    jobs.run_job(job_file, output_name="nights/1", overrides={"job.arguments": ["1"]})
    (tmp_path / "nights/1/report.html").symlink_to("/dev/full")
    command = [Path(__file__).parents[2] / "examples/nightly/run_night.sh", "1"]
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    options = {"cwd": tmp_path, "env": environment, "timeout": TIMEOUT_S}
    assert subprocess.run(command, **options).returncode == 0
    assert (tmp_path / "nights/current").resolve() == tmp_path / "nights/1"
    (tmp_path / "nights/current").unlink()
    (tmp_path / "nights/current").symlink_to("2")  # A retry must not replace a later night.
    assert subprocess.run(command, **options).returncode == ExitCode.INVALID_INPUT
    assert (tmp_path / "nights/current").readlink() == Path("2")


def test_damaged_part_of_the_best_directory_is_read_from_the_other_replica(jobs, tmp_path):
    script = create_script(in_step="if batch == 2: trainer.average_metrics({'score': 1.0})")
    job = jobs.run_job(jobs.write_job(script, SINGLE_WORKER | BEST_SCORE | {"job.step_count": 5}))
    best = job.output_directory / "best"
    [shard_path] = best.glob("checkpoints/*/shard-0.safetensors")
    shard_path.write_bytes(bytes(shard_path.stat().st_size))  # And the store's hard link with it.
    shard_path.with_name("workers.safetensors").unlink()
    run_ltps("export", best, tmp_path / "export")
    np.testing.assert_array_equal(load_file(tmp_path / "export")["weight"], 2)
    settings = SINGLE_WORKER | {"job.step_count": 1, "job.initial_checkpoint": best}
    job = jobs.run_job(jobs.write_job(create_script(), settings), output_name="next")
    np.testing.assert_array_equal(job.load_model()["weight"], 3)
