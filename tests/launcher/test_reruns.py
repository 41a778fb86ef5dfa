"""A further launch on a run's directories, or on a copy, loses and falsifies nothing of it."""

import os
import shutil
import subprocess
import sys
from unittest.mock import Mock

import pytest
from safetensors import safe_open
from safetensors.numpy import load_file
from safetensors.torch import load, save

from ltps.checkpoint.score import Score, read_score, write_score
from ltps.control.best_messages import BestChanged
from ltps.exchange.assignment import ExitCode
from ltps.launcher.best_checkpoint import BestDirectory
from ltps.simulation import create_config
from tests.launcher.scripts import create_script
from tests.support.etcd import EtcdCluster
from tests.support.jobs import TIMEOUT_S, run_ltps
from tests.support.scripts import (
    BEST_SCORE,
    SINGLE_WORKER,
    STOP_AT_MARKER,
    wait_while_running,
)

ALL_ROLES = {"run_coordinator": True, "worker_count": 1, "server_count": 2}
EVALUATION_SCRIPT = """
from ltps.evaluation import open_checkpoint

checkpoint = open_checkpoint()
assert checkpoint.step != {failing_step}
checkpoint.log_metrics({{"score": {score}}})
"""
LATE_LAUNCHER = """
import glob, os, sys, time

if "ltps.launcher.foreground_host" in sys.orig_argv and os.environ["LTPS_RESTART"] == "1":
    while len(glob.glob("output/logs/worker-*")) < 2:
        time.sleep(0.02)
"""
PEAK_AT_STEP_2 = "if batch == 2: trainer.average_metrics({'score': 1.0})"


@pytest.fixture
def run_with_etcd(jobs, tmp_path):
    def run_job(directory, step_count, *flags, expected_exit_code=0):
        overrides = {"job.step_count": step_count}
        job = jobs.start_node(job_file, directory, *flags, overrides=overrides, **ALL_ROLES)
        if expected_exit_code is not None:
            job.wait_for_exit(expected_exit_code)
        return job

    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"cluster.worker_count": 1, "metadata.etcd_endpoints": etcd.endpoints}
        job_file = jobs.write_job(
            create_script(in_step="time.sleep(300 * (batch == 6))"),
            settings | {"cluster.stall_timeout_s": 30},
        )
        yield run_job


def test_restart_that_only_etcd_knows_of_does_not_erase_a_backup(run_with_etcd, tmp_path):
    run_with_etcd("output", 3)
    shutil.copytree(tmp_path / "output", tmp_path / "backup")
    job = run_with_etcd("output", 7, "--restart", expected_exit_code=None)
    wait_while_running(job, (tmp_path / "output/restart-id").exists)
    job.kill_host()  # After its first step, and before its first checkpoint.
    job = run_with_etcd("backup", 5, expected_exit_code=ExitCode.INVALID_INPUT)
    assert "pass --resume" in job.read_output()
    job = run_with_etcd("backup", 5, "--resume")
    assert [event["first_step"] for event in job.read_events("generation_started")] == [0, 3]
    assert job.get_status()["saved_step"] == 5


def test_original_resumes_after_a_launch_on_its_copy(run_with_etcd, tmp_path):
    run_with_etcd("output", 2)
    shutil.copytree(tmp_path / "output", tmp_path / "copy")
    run_with_etcd("copy", 4)
    run_with_etcd("output", 5, expected_exit_code=ExitCode.CHECKPOINT_LOST)
    job = run_with_etcd("output", 5, "--resume")
    assert [event["first_step"] for event in job.read_events("generation_started")] == [0, 2]


def test_restart_that_only_validates_erases_nothing(jobs, tmp_path):
    script = create_script(in_step="time.sleep(2 * (batch == 0)); assert 'FAILS' not in os.environ")
    script = script.replace(
        "    for batch", "    trainer.average_metrics({'score': 1.0})\n    for batch"
    )
    job_file = jobs.write_job(script, SINGLE_WORKER | BEST_SCORE | {"job.step_count": 3})
    job = jobs.run_job(job_file)
    jobs.start_job(job_file, "--restart", environment={"FAILS": "1"}).wait_for_exit(ExitCode.FAILED)
    run_ltps("export", job.output_directory, tmp_path / "export")
    for model in job.load_model(), load_file(tmp_path / "export"):
        assert (model["weight"] == 3).all()

    jobs.start_job(job_file, "--restart", overrides={"job.step_count": 2}).wait_for_exit()
    assert (job.load_model()["weight"] == 2).all()
    assert (load_file(job.output_directory / "best/model.safetensors")["weight"] == 0).all()


@pytest.mark.parametrize(
    ("formula", "best_step"), [("checkpoint.step", 4), ("-checkpoint.step", 2)]
)
def test_corrected_evaluation_script_scores_the_best_checkpoint_again(
    jobs, tmp_path, formula, best_step
):
    settings = SINGLE_WORKER | BEST_SCORE | {"job.evaluation_script": "evaluate.py"}
    job_file = jobs.write_job(create_script(), settings)
    launches = (2, 4, 1000), (3, 4, 1000), (4, 4, 1000), (4, -1, formula)
    for step_count, failing_step, score in launches:
        source = EVALUATION_SCRIPT.format(failing_step=failing_step, score=score)
        (tmp_path / "evaluate.py").write_text(source)
        exit_code = ExitCode.FAILED if step_count == failing_step else 0
        job = jobs.run_job(job_file, exit_code, overrides={"job.step_count": step_count})
    score = read_score(job.output_directory / "best")
    assert (score.step, abs(score.metrics["score"])) == (best_step, best_step)
    assert (load_file(job.output_directory / "best/model.safetensors")["weight"] == best_step).all()
    run_ltps("report", job.output_directory, "--check")  # Step 3 has only an earlier score.


def test_resume_with_other_arguments_scores_the_best_checkpoint_again(jobs, tmp_path):
    source = EVALUATION_SCRIPT.format(failing_step=-1, score="int(sys.argv[1]) + checkpoint.step")
    (tmp_path / "evaluate.py").write_text(f"import sys{source}")
    settings = SINGLE_WORKER | BEST_SCORE | {"job.evaluation_script": "evaluate.py"}
    job_file = jobs.write_job(create_script(), settings)
    jobs.run_job(job_file, overrides={"job.step_count": 2, "job.arguments": ["100"]})
    overrides = {"job.step_count": 4, "job.arguments": ["10"]}
    (job := jobs.start_job(job_file, "--resume", overrides=overrides)).wait_for_exit()
    assert read_score(job.output_directory / "best") == Score(4, {"score": 14})
    run_ltps("report", job.output_directory, "--check")


@pytest.mark.parametrize("is_validated", [True, False])
def test_evaluation_without_the_metric_replaces_only_its_own_score(jobs, tmp_path, is_validated):
    epilogue = "trainer.average_metrics({'score': 9.0 * (model.weight.max().item() == 2)})"
    settings = {"job.evaluation_script": "evaluate.py", "checkpoint.best_threshold": 5}
    script = create_script() + f"    {epilogue}" * is_validated
    job_file = jobs.write_job(script, SINGLE_WORKER | BEST_SCORE | settings)
    source = EVALUATION_SCRIPT.format(failing_step=-1, score=9)
    without_metric = source.replace('"score"', '"other"')
    (path := tmp_path / "evaluate.py").write_text(without_metric if is_validated else source)
    jobs.run_job(job_file, overrides={"job.step_count": 2})
    path.write_text(f"{without_metric}# Changed.")
    job = jobs.start_job(job_file, "--resume", overrides={"job.step_count": 2 + is_validated})
    job.wait_for_exit(0 if is_validated else ExitCode.FAILED)
    assert read_score(job.output_directory / "best").step == 2


def test_rerun_after_the_stop_time_repeats_the_final_script_code(jobs):
    script = create_script(epilogue="assert 'FAILS' not in os.environ, os.environ['FAILS']")
    job_file = jobs.write_job(script, SINGLE_WORKER | {"job.step_count": 2})
    jobs.run_job(job_file, ExitCode.FAILED, environment={"FAILS": "first failure"})
    overrides = {"job.stop_time": "2020-01-01T00:00"}
    job = jobs.run_job(
        job_file, ExitCode.FAILED, overrides=overrides, environment={"FAILS": "second failure"}
    )
    assert "second failure" in job.read_output()
    assert (jobs.run_job(job_file, overrides=overrides).load_model()["weight"] == 2).all()


def test_late_score_of_the_earlier_best_does_not_replace_a_newer_best(tmp_path):
    config = create_config(BEST_SCORE)
    launch = Mock(output_directory=tmp_path, connection=Mock(config=config))
    launch.evaluation_sources.compute_digests.return_value = {"job.script": "new"}
    client = Mock(run_identity=None)
    best = BestDirectory(launch, Mock(), client, tmp_path / "evaluation")
    client.best_change = BestChanged(Score(2, {"score": 9.0}), "run", is_outdated=True)
    best.follow_record()
    assert best.get_outdated_step() == 2
    client.best_change = BestChanged(newer := Score(5, {"score": 3.0}), "run")
    best.follow_record()
    write_score(tmp_path / "evaluation", Score(2, {"score": 1.0}))
    best.end_rescoring(is_complete=True)
    best.follow_record()
    assert best.score == read_score(tmp_path / "best") == newer


def test_best_checkpoint_is_scored_again_before_those_of_the_resumed_training(jobs, tmp_path):
    """The new scores peak at the first new checkpoint, and stay below the earlier script's."""
    settings = {"job.evaluation_script": "evaluate.py", "checkpoint.interval_s": 0.5}
    script = create_script(in_step=f"time.sleep(0.05)\n{STOP_AT_MARKER}")
    job_file = jobs.write_job(script, SINGLE_WORKER | BEST_SCORE | settings)
    (path := tmp_path / "evaluate.py").write_text(
        EVALUATION_SCRIPT.format(failing_step=-1, score=9)
    )
    jobs.start_node(
        job_file, "output", overrides={"job.step_count": 2}, **ALL_ROLES
    ).wait_for_exit()
    formula = "(checkpoint.step > 2) / checkpoint.step"
    path.write_text(EVALUATION_SCRIPT.format(failing_step=-1, score=formula))
    job = jobs.start_node(job_file, "output", "--resume", **ALL_ROLES)
    step = job.wait_for_event("metrics", lambda event: event["step"] > 2)["step"]
    job.wait_for_event("metrics", lambda event: event["step"] > step)
    (tmp_path / "finish").touch()
    job.wait_for_exit()
    assert read_score(job.output_directory / "best").metrics == {"score": 1 / step}
    assert (load_file(job.output_directory / "best/model.safetensors")["weight"] == step).all()


def test_best_checkpoint_survives_an_interrupted_collection_and_empty_stores(jobs, tmp_path):
    """The first launch cannot complete `best`, as if it were killed after its downloads."""
    job_file = jobs.write_job(create_script(in_step=PEAK_AT_STEP_2), SINGLE_WORKER | BEST_SCORE)
    (obstacle := tmp_path / "output/best/store.json").mkdir(parents=True)

    def start_hosts(data_directory, step_count):
        options = {"overrides": {"job.step_count": step_count}}
        arguments = "--data-directory", tmp_path / data_directory
        return [
            jobs.start_node(
                job_file, "output", *arguments, run_coordinator=True, server_count=2, **options
            ),
            jobs.start_node(job_file, "worker", worker_count=1, **options),
        ]

    for host in start_hosts("first", 5):
        host.wait_for_exit(ExitCode.FAILED)
        assert "cannot write the best checkpoint" in host.read_output()
    obstacle.rmdir()
    job, _ = start_hosts("second", 7)
    job.wait_for_exit()
    assert (job.load_model()["weight"] == 7).all()
    assert (load_file(job.output_directory / "best/model.safetensors")["weight"] == 2).all()


def test_resume_without_a_step_keeps_the_verdict(jobs):
    job_file = jobs.write_job(create_script(), SINGLE_WORKER | {"job.step_count": 2})
    job = jobs.run_job(job_file)
    jobs.start_job(job_file, "--resume").wait_for_exit(None)
    run_ltps("report", job.output_directory, "--check")

    overrides = {"job.step_count": 4, "job.stop_time": "2020-01-01T00:00"}
    jobs.run_job(job_file, ExitCode.STOP_TIME, overrides=overrides)
    run_ltps("report", job.output_directory, "--check")

    for _ in range(2):  # The second launch has the recorded inputs, but nothing has trained them.
        jobs.start_job(job_file, "--resume", overrides={"job.arguments": ["next"]}).wait_for_exit()
        assert "the last run trained nothing" in job.get_report()["verdict"]["problems"][0]


def test_renamed_metric_replaces_the_best_score_of_the_earlier_script(jobs):
    for step_count, name, score in (3, "score", 1000.0), (6, "corrected_score", 1.0):
        script = create_script(in_step=f"trainer.average_metrics({{'{name}': {score}}})")
        settings = {"job.step_count": step_count, "checkpoint.best_metric": name}
        job_file = jobs.write_job(script, SINGLE_WORKER | BEST_SCORE | settings)
        (job := jobs.start_job(job_file, "--resume")).wait_for_exit()
    assert read_score(job.output_directory / "best") == Score(3, {"corrected_score": 1.0})


@pytest.mark.parametrize(
    ("score", "has_warning"), [("1.0", True), ("2000.0", False)], ids=["worse", "better"]
)
def test_best_score_of_an_earlier_training_script_is_named(jobs, score, has_warning):
    for step_count, value in (3, "1000.0"), (6, score):
        script = create_script(in_step=f"trainer.average_metrics({{'score': {value}}})")
        settings = SINGLE_WORKER | BEST_SCORE | {"job.step_count": step_count}
        (job := jobs.start_job(jobs.write_job(script, settings), "--resume")).wait_for_exit()
    verdict = job.get_report()["verdict"]
    assert ("an earlier version of the training script" in str(verdict)) == has_warning
    assert verdict["level"] == ("warning" if has_warning else "good")


def test_correction_of_the_final_code_keeps_the_best_score_without_a_warning(jobs):
    for is_corrected, exit_code in (False, ExitCode.FAILED), (True, ExitCode.FINISHED):
        in_step = "trainer.average_metrics({'score': -abs(trainer.step_index - 1)})"
        script = create_script(in_step=in_step, epilogue=f"assert {is_corrected}")
        settings = SINGLE_WORKER | BEST_SCORE | {"job.step_count": 3}
        job = jobs.run_job(jobs.write_job(script, settings), exit_code)
    assert job.read_events("training_script_changed")
    assert job.get_report()["verdict"]["level"] == "good"


def test_slow_rerun_after_the_stop_time_runs_the_final_script_code(jobs):
    script = create_script(epilogue="assert 'FAILS' not in os.environ, os.environ['FAILS']")
    delay = "    time.sleep(5 * ('second' in os.environ['FAILS']))\n"
    script = script.replace("    for batch", f"{delay}    for batch")
    job_file = jobs.write_job(script, SINGLE_WORKER | {"job.step_count": 2})
    jobs.run_job(job_file, ExitCode.FAILED, environment={"FAILS": "first failure"})
    overrides, environment = {"job.stop_time": "2020-01-01T00:00"}, {"FAILS": "second failure"}
    job = jobs.run_job(job_file, ExitCode.FAILED, overrides=overrides, environment=environment)
    assert "second failure" in job.read_output()


def test_restart_of_a_copy_leaves_the_stores_of_the_original(jobs, tmp_path):
    job_file = jobs.write_job(create_script(), SINGLE_WORKER)

    def run_host(name, step_count, *flags):
        flags += ("--data-directory", tmp_path / "data")
        overrides = {"job.step_count": step_count}
        job = jobs.start_node(job_file, name, *flags, overrides=overrides, **ALL_ROLES)
        job.wait_for_exit()
        return job

    shutil.rmtree(run_host("original", 3).output_directory / "collected-checkpoint")
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    assert (run_host("copy", 2, "--restart").load_model()["weight"] == 2).all()
    job = run_host("original", 5)
    assert [event["first_step"] for event in job.read_events("generation_started")] == [0, 3]


def test_best_checkpoint_is_not_exported_from_a_minority_of_the_stores(jobs, tmp_path):
    settings = {"job.step_count": 4, "cluster.server_count": 3}
    job_file = jobs.write_job(
        create_script(in_step=PEAK_AT_STEP_2), SINGLE_WORKER | BEST_SCORE | settings
    )
    directory = jobs.run_job(job_file).output_directory
    shutil.rmtree(directory / "best/checkpoints")  # As after a killed launcher.
    run_ltps("export", directory / "best", tmp_path / "export")
    first, *others = directory.glob("hosts/*/server-*")
    for store in others:
        shutil.copytree(store / "checkpoints", first / "checkpoints", dirs_exist_ok=True)
        shutil.rmtree(store)
    result = run_ltps("export", directory / "best", tmp_path / "export", expected_exit_code=1)
    assert "found only 1 of 3 stores" in result.stderr


def test_restart_under_plain_python_keeps_its_own_log(tmp_path):
    (path := tmp_path / "train.py").write_text(create_script("source = range(3)"))
    (tmp_path / "sitecustomize.py").write_text(LATE_LAUNCHER)
    for value in "01":
        environment = os.environ | {"LTPS_OUTPUT_DIRECTORY": "output", "LTPS_RESTART": value}
        environment["PYTHONPATH"] = str(tmp_path)
        command = [sys.executable, path]
        subprocess.run(command, cwd=tmp_path, env=environment, check=True, timeout=TIMEOUT_S)
    assert len(list(tmp_path.glob("output/logs/worker-*"))) == 1
    run_ltps("report", tmp_path / "output", "--check")


def test_longer_rerun_of_a_job_that_failed_at_its_end_saves_at_the_stop_time(jobs):
    def create_epoch_script(epoch_count):
        script = create_script("source = range(2)", epilogue="assert False")
        return script.replace("(source)", f"(source, epoch_count={epoch_count})")

    jobs.run_job(jobs.write_job(create_epoch_script(1), SINGLE_WORKER), ExitCode.FAILED)
    settings = SINGLE_WORKER | {"job.stop_time": "2020-01-01T00:00"}
    script = create_epoch_script(10**6)
    (job := jobs.start_job(jobs.write_job(script, settings))).wait_for_exit(ExitCode.STOP_TIME, 120)
    assert job.load_model()["weight"][0, 0] == job.read_events("job_ended")[-1]["saved_step"] > 2


def test_gate_fails_on_a_host_whose_model_is_outdated_or_missing(jobs, tmp_path):
    job_file = jobs.write_job(create_script(), SINGLE_WORKER)
    directory = jobs.run_job(job_file, overrides={"job.step_count": 2}).output_directory
    outdated = shutil.copy(path := directory / "model.safetensors", tmp_path)
    jobs.run_job(job_file, overrides={"job.step_count": 4})
    run_ltps("report", directory, "--check")
    with safe_open(path, "pt") as file:  # As on a standby's host that missed a corrected rerun.
        metadata = file.metadata() | {"ltps_failure": "its job failed with exit code 1"}
    path.write_bytes(save(load(path.read_bytes()), metadata))
    result = run_ltps("report", directory, "--check", expected_exit_code=1)
    assert "job's model" in " ".join(result.stdout.split())
    shutil.move(outdated, path)  # As on a standby's host that was lost in the last evaluation.
    for _ in range(2):
        result = run_ltps("report", directory, "--check", expected_exit_code=1)
        assert "job's model" in " ".join(result.stdout.split())
        path.unlink(missing_ok=True)


def test_resume_without_a_step_whose_final_code_raises_keeps_the_delivered_model(jobs):
    script = create_script(epilogue="assert 'FAILS' not in os.environ")
    job_file = jobs.write_job(script, SINGLE_WORKER | {"job.step_count": 2})
    job = jobs.run_job(job_file)
    jobs.start_job(job_file, "--resume", environment={"FAILS": "1"}).wait_for_exit(None)
    with safe_open(job.output_directory / "model.safetensors", "np") as model:
        assert "ltps_failure" not in model.metadata()
    run_ltps("report", job.output_directory, "--check")


def test_failed_resume_of_a_job_whose_data_has_ended_keeps_its_result(jobs, tmp_path):
    """The script raises within its `with` block, and then after it."""
    script = create_script("source = range(2)", epilogue="assert os.environ['FAILS'] != 'after'")
    script = script.replace(
        "\nassert os", "\n    assert os.environ['FAILS'] != 'within'\nassert os"
    )
    job_file = jobs.write_job(script, SINGLE_WORKER)
    for location in "nowhere", "within", "after":
        job = jobs.start_node(
            job_file, "output", "--resume", environment={"FAILS": location}, **ALL_ROLES
        )
        job.wait_for_exit(ExitCode.FINISHED if location == "nowhere" else ExitCode.FAILED)
        run_ltps("export", job.output_directory, tmp_path / "export")
        for path in tmp_path / "export", job.output_directory / "model.safetensors":
            with safe_open(path, "np") as model:
                assert "ltps_failure" not in model.metadata()
        run_ltps("report", job.output_directory, "--check")
