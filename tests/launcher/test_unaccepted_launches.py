"""A launch changes no result until it is accepted, and `--restart` deletes only the run's files."""

import time

import numpy as np
import pytest
from safetensors.numpy import save_file

from ltps.checkpoint.warm_start.checkpoint_source import CheckpointSource
from ltps.exchange.assignment import ExitCode
from ltps.launcher.result_files import remove_results
from tests.launcher.scripts import (
    ENDLESS_STEP_COUNT,
    EVALUATION_SCRIPT,
    EXACT_SETTINGS,
    create_script,
)
from tests.support.jobs import wait_until

SCRIPT = create_script("""
torch.nn.init.constant_(model.weight, int(os.environ.get("INITIAL_WEIGHT", 0)))
source = [0] * int(os.environ.get("BATCH_COUNT", 5))
""")
SETTINGS = EXACT_SETTINGS | {"cluster.worker_count": 1}
PAST_TIME = "2020-01-01T00:00"
USER_PATHS = (
    "logs/2030/trips.csv",
    "logs/train-old/output.txt",
    "tensorboard/events.out.tfevents.1.host.2.0",
    "best/notes.txt",
    "best-step-notes/notes.txt",
    "best-step-40-backup/store.json",
    "inputs.json",
)


def write_gated_job(jobs):
    (script := jobs.directory / "evaluate.py").write_text(EVALUATION_SCRIPT)
    settings = {
        "job.evaluation_script": script,
        "checkpoint.best_metric": "weight",
        "checkpoint.best_mode": "max",
        "checkpoint.best_threshold": 3,
    }
    return jobs.write_job(SCRIPT, SETTINGS | settings)


def read_results(job):
    directory, verdict = job.output_directory, job.get_report()["verdict"]
    paths = [*directory.rglob("*.safetensors"), *directory.glob("best/*.json")]
    defects = [CheckpointSource(path).defect for path in (directory, directory / "best")]
    return verdict, defects, {path: path.read_bytes() for path in paths}


@pytest.fixture
def night(jobs):
    """A night with the score 5 and the verdict `good`."""
    return jobs.run_job(write_gated_job(jobs))


@pytest.mark.parametrize(
    ("arguments", "overrides"),
    [
        ([], {"checkpoint.best_threshold": 9, "cluster.worker_count": 2, "job.step_count": 5}),
        ([], {"checkpoint.best_threshold": 9, "job.stop_time": PAST_TIME}),
        (["--restart"], {"job.stop_time": PAST_TIME}),
        (["--restart"], {"job.initial_checkpoint": "misspelled"}),
        (["--restart"], {"job.initial_checkpoint": "output/best"}),
        (["--restart"], {"job.initial_state": "other-shape.safetensors"}),
        (["--restart"], {"job.initial_state": "non-finite.safetensors"}),
        (["--restart"], {"job.initial_checkpoint": "."}),
    ],
)
def test_refused_launch_changes_no_result(jobs, night, monkeypatch, arguments, overrides):
    monkeypatch.chdir(jobs.directory)
    save_file({"weight": np.zeros((3, 3), np.float32)}, "other-shape.safetensors")
    save_file({"weight": np.full((4, 64), np.nan, np.float32)}, "non-finite.safetensors")
    expected = read_results(night)
    job = jobs.start_job(write_gated_job(jobs), *arguments, overrides=overrides)
    job.wait_for_exit(ExitCode.INVALID_INPUT)
    assert read_results(job) == expected


@pytest.mark.parametrize("arguments", [[], ["--restart"]])
def test_script_that_fails_before_training_changes_no_result(jobs, night, arguments):
    expected = read_results(night)
    job = jobs.start_job(write_gated_job(jobs), *arguments, environment={"INITIAL_WEIGHT": "?"})
    job.wait_for_exit(ExitCode.FAILED)
    assert "ValueError" in job.read_output()
    assert read_results(job) == expected


def test_run_can_be_extended_after_a_restart_that_had_no_batch(jobs, night):
    expected, job_file = read_results(night), write_gated_job(jobs)
    job = jobs.start_job(job_file, "--restart", environment={"BATCH_COUNT": "0"})
    job.wait_for_exit(ExitCode.FAILED)
    assert "nothing was trained" in job.read_output()
    assert read_results(job) == expected
    jobs.write_job(create_script(), name="longer")
    overrides = {"job.script": jobs.directory / "longer_script.py", "job.step_count": 8}
    (job := jobs.start_job(job_file, "--resume", overrides=overrides)).wait_for_exit()
    assert [item["first_step"] for item in job.read_events("generation_started")] == [0, 5]
    assert job.get_report()["verdict"]["level"] == "good"
    np.testing.assert_array_equal(job.load_model()["weight"], 8)


def test_restart_replaces_the_score_and_keeps_the_users_files(jobs, night):
    paths = [night.output_directory / name for name in USER_PATHS]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.write_text("not written by ltps")
    job_file = write_gated_job(jobs)
    job = jobs.start_job(job_file, "--restart", environment={"INITIAL_WEIGHT": "-9"})
    job.wait_for_exit(ExitCode.FAILED)
    assert [path for path in paths if not path.exists()] == []
    assert job.get_report()["best_checkpoint"]["metrics"] == {"weight": -4}
    assert len(job.read_events("generation_started")) == 1

    expected = read_results(job)
    assert all(expected[1])
    overrides = {"job.arguments": ["other"], "checkpoint.best_threshold": -9}
    jobs.run_job(job_file, ExitCode.INVALID_INPUT, overrides=overrides)
    assert read_results(job) == expected


def test_files_of_other_programs_with_the_names_of_results_are_kept(tmp_path):
    (tmp_path / "best").mkdir()
    for name in "report.html", "best/metrics.json":
        (tmp_path / name).write_text("{}")
    for name in "model.safetensors", "best/model.safetensors":
        save_file({"weight": np.zeros(1)}, tmp_path / name, {"format": "pt"})
    expected = sorted(tmp_path.rglob("*"))
    remove_results(tmp_path)
    assert sorted(tmp_path.rglob("*")) == expected


@pytest.mark.parametrize("arguments", [[], ["--restart"]])
def test_hosts_that_rejoin_with_restart_discard_nothing(jobs, arguments):
    settings = {"job.step_count": ENDLESS_STEP_COUNT, "checkpoint.interval_s": 0.5}
    job_file = jobs.write_job(create_script(), SETTINGS | settings)
    cluster = jobs.start_node(job_file, "cluster", worker_count=1, server_count=2)
    job = jobs.start_node(job_file, "output", *arguments, run_coordinator=True)
    job.wait_for_event("checkpoint_saved")
    wait_until(lambda: list(job.output_directory.glob("tensorboard/*")))
    paths = [*job.output_directory.glob("logs/*"), *job.output_directory.glob("tensorboard/*")]
    if not arguments:
        latecomer = jobs.start_node(job_file, "latecomer", "--restart", server_count=1)
        latecomer.wait_for_exit(ExitCode.INVALID_INPUT)
    job.kill_host()
    job = jobs.start_node(job_file, "output", "--restart", run_coordinator=True)
    if not arguments:
        job.wait_for_exit(ExitCode.INVALID_INPUT)
        job = jobs.start_node(job_file, "output", run_coordinator=True)
    start_time = time.time()
    job.wait_for_event("checkpoint_saved", lambda record: record["time"] > start_time)
    job.process.terminate()
    for host in job, cluster:
        host.wait_for_exit(ExitCode.TERMINATED)
    assert len(job.read_events("generation_started")) == 1
    assert all(path.exists() for path in paths)
