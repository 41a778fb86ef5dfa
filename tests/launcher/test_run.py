"""`ltps run` on real processes."""

import contextlib
import datetime
import signal

import numpy as np
import psutil
import pytest
from safetensors.numpy import load_file

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import (
    ENDLESS_STEP_COUNT,
    EVALUATION_SCRIPT,
    EXACT_SETTINGS,
    create_script,
)
from tests.support.jobs import run_ltps, wait_until
from tests.support.preloading import PRELOAD_PREFIX, continue_launchers, wait_for_imports

ENDLESS_SETTINGS = {**EXACT_SETTINGS, "job.step_count": ENDLESS_STEP_COUNT}
SUBPROCESS_SETUP = """
import subprocess
subprocess.Popen(["sleep", "600"], start_new_session=True)
source = torch.utils.data.DataLoader(range(10**6), num_workers=1)
"""


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def test_script_runs_like_a_python_program_and_a_finished_job_resumes(jobs, tmp_path):
    (tmp_path / "sibling.py").write_text("VALUE = 7")
    (tmp_path / "evaluate.py").write_text(EVALUATION_SCRIPT)
    epilogue = """
        import atexit, numpy, sibling
        atexit.register(print, "atexit ran")
        unclosed_file = open(f"{sys.argv[1]}/result-{trainer.worker_index}", "w")
        print(__name__, sibling.VALUE, torch.get_num_threads(), file=unclosed_file)
        print(torch.rand(1).item(), numpy.random.rand(), file=unclosed_file)
    """
    settings = {"job.step_count": 20, "job.arguments": [str(tmp_path)], "cluster.shard_count": 1}
    settings |= {"job.evaluation_script": "evaluate.py", **EXACT_SETTINGS}
    job_file = jobs.write_job(create_script(epilogue=epilogue), settings)
    job = jobs.run_job(job_file)
    first, second = ((tmp_path / f"result-{index}").read_text().split() for index in range(2))
    assert first[:3] == ["__main__", "7", "1"]
    assert first[3] != second[3] and first[4] != second[4]
    assert job.read_output().count("atexit ran") == 2
    assert job.read_events("metrics", source="evaluation")[-1]["values"] == {"weight": 20}

    for step_count in 20, 30:
        (job.output_directory / "model.safetensors").unlink()
        job = jobs.run_job(
            job_file, overrides={"job.step_count": step_count}, environment={"LTPS_RESUME": "1"}
        )
        np.testing.assert_array_equal(job.load_model()["weight"], step_count)
        assert len(job.read_events("step_closed", hop="shard")) == step_count
    job.verify_logs()


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("def broken(:", "SyntaxError"),
        ("pass", "exited before training finished"),
        ("raise SystemExit('bad option')", "SystemExit: bad option"),
        (create_script(in_step="1 / (batch + trainer.worker_index - 5)"), "1 / (batch"),
        (create_script(epilogue="{}['epilogue']"), "KeyError: 'epilogue'"),
        ("import os; os._exit(9)", "keeps crashing: exited with code 9"),
    ],
    ids=["syntax", "no_trainer", "exit", "in_step", "epilogue", "crash_loop"],
)
def test_script_failure_ends_the_job(jobs, script, expected):
    job = jobs.run_job(jobs.write_job(script, {"job.step_count": 20}), ExitCode.FAILED)
    assert expected in job.read_output()
    assert job.read_output().count("Traceback") <= 1
    assert "runpy" not in job.read_output()


def test_failed_evaluation_keeps_the_model(jobs, tmp_path):
    (tmp_path / "evaluate.py").write_text("raise ValueError('no held-out data')")
    settings = {**EXACT_SETTINGS, "job.step_count": 5, "job.evaluation_script": "evaluate.py"}
    job = jobs.run_job(jobs.write_job(create_script(), settings), ExitCode.FAILED)
    assert "job.evaluation_script raised ValueError: no held-out data" in job.read_output()
    np.testing.assert_array_equal(job.load_model()["weight"], 5)


def test_no_process_outlives_its_worker_or_its_launcher(jobs):
    job = jobs.start_job(jobs.write_job(create_script(SUBPROCESS_SETUP), ENDLESS_SETTINGS))
    job.wait_for_step(5)
    server = psutil.Process(job.get_process("server:0")["pid"])
    assert not any("libtorch" in region.path for region in server.memory_maps())
    subprocesses = psutil.Process(job.get_process("worker:1")["pid"]).children()
    assert len(subprocesses) == 2
    killed_pid = job.signal_node("worker:1")
    wait_until(lambda: not any(map(is_running, subprocesses)))
    restart = job.wait_for_event(
        "process_started", lambda record: record["pid"] != killed_pid, node="worker:1"
    )
    job.wait_for_event("worker_step", incarnation=restart["incarnation"])

    descendants = psutil.Process(job.process.pid).children(recursive=True)
    job.signal_node("server:0", signal.SIGSTOP)
    job.process.kill()
    wait_until(lambda: not any(map(is_running, descendants)))


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_signal_to_the_process_group_saves_and_exits(jobs, signal_number):
    job_file = jobs.write_job(create_script(), {**ENDLESS_SETTINGS, "checkpoint.interval_s": 3600})
    job = jobs.start_job(job_file)
    job.wait_for_step(20)
    job.signal_host(signal_number)
    job.wait_for_exit(ExitCode.TERMINATED)
    saved_step = job.get_status()["saved_step"]
    assert saved_step > 20

    job = jobs.run_job(job_file, overrides={"job.step_count": saved_step + 10})
    assert job.read_events("generation_started")[-1]["first_step"] == saved_step
    np.testing.assert_array_equal(job.load_model()["weight"], saved_step + 10)


def test_past_and_future_stop_times_export_the_saved_checkpoint(jobs):
    job_file = jobs.write_job(create_script(), ENDLESS_SETTINGS)
    job = jobs.run_job(job_file, overrides={"job.step_count": 10})
    (job.output_directory / "model.safetensors").unlink()
    for delay_s in -1, 20:
        wait_for_imports(job := jobs.start_job(job_file, command_prefix=PRELOAD_PREFIX))
        stop_time = datetime.datetime.now() + datetime.timedelta(seconds=delay_s)
        jobs.write_job(create_script(), ENDLESS_SETTINGS | {"job.stop_time": stop_time.isoformat()})
        continue_launchers(job)
        job.wait_for_exit(ExitCode.STOP_TIME)
        assert datetime.datetime.now() >= stop_time
        saved_step = job.read_events("checkpoint_saved")[-1]["step"]
        np.testing.assert_array_equal(job.load_model()["weight"], saved_step)
        assert (saved_step > 10) == (delay_s > 0)


def test_commands_on_a_running_job(jobs, tmp_path):
    job_file = jobs.write_job(create_script(), {**ENDLESS_SETTINGS, "checkpoint.interval_s": 0.5})
    job = jobs.start_job(job_file)
    directory = job.output_directory
    job.wait_for_event("checkpoint_saved")
    assert "already running" in jobs.run_job(job_file, ExitCode.INVALID_INPUT).read_output()

    step = int(run_ltps("export", directory, tmp_path / "model").stdout.split()[2])
    np.testing.assert_array_equal(load_file(tmp_path / "model")["weight"], step)

    assert "drop" in run_ltps("faults", directory, "--set=drop=2", expected_exit_code=2).stderr
    run_ltps("faults", directory, "--set=source=worker:1", "--set=drop=0.2")
    assert run_ltps("faults", directory).stdout == '[[rule]]\nsource = "worker:1"\ndrop = 0.2\n'
    counters = job.wait_for_event(
        "transport_counters", lambda record: "dropped" in record["fault_counts"]
    )
    assert counters["node"] == "worker:1"
    assert "no fault rules" in run_ltps("faults", directory, "--clear").stdout

    job.process.terminate()
    job.wait_for_exit(ExitCode.TERMINATED)
    assert "no job is running" in run_ltps("faults", directory, expected_exit_code=2).stderr
