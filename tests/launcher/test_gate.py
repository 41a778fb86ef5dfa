"""What a job delivers, and what may start the next one."""

import re
import shutil
import signal

import pytest
from safetensors import safe_open

from ltps.checkpoint.warm_start.checkpoint_source import CheckpointSource
from ltps.checkpoint.warm_start.state_source import StateSource
from ltps.exchange.assignment import ExitCode
from ltps.launcher.model_export import export_from_directory
from tests.launcher.scripts import EXACT_SETTINGS, create_script
from tests.support.jobs import run_ltps, wait_until

SETTINGS = {**EXACT_SETTINGS, "cluster.worker_count": 1, "job.step_count": 6}
GATE = {"checkpoint.best_metric": "auc", "checkpoint.best_mode": "max"}
GATE["checkpoint.best_threshold"] = 0.8
EVALUATION_SCRIPT = """
import os, time
from ltps.evaluation import open_checkpoint

checkpoint = open_checkpoint()
print("evaluating", flush=True)
while "HOLD_PATH" in os.environ and os.path.exists(os.environ["HOLD_PATH"]):
    time.sleep(0.02)
checkpoint.log_metrics({"auc": float(os.environ["AUC"])})
"""


def write_job(jobs, script):
    (path := jobs.directory / "evaluate.py").write_text(EVALUATION_SCRIPT)
    return jobs.write_job(script, SETTINGS | GATE | {"job.evaluation_script": path})


def start_hosts(jobs, job_file, **options):
    """The coordinator's host has no store, and the worker's host nothing else."""
    return [
        jobs.start_node(job_file, "output", run_coordinator=True, **options),
        jobs.start_node(job_file, "servers", server_count=2, **options),
        jobs.start_node(job_file, "worker", worker_count=1, **options),
    ]


def check_report(job, expected_exit_code):
    arguments = ("report", job.output_directory, "--check")
    return run_ltps(*arguments, expected_exit_code=expected_exit_code).stdout


def list_defects(jobs, *directories):
    """Return why each way to start from `directories` is refused."""
    defects = []
    for directory in directories:
        export_from_directory(directory, path := jobs.directory / "export.safetensors")
        defects += [CheckpointSource(directory).defect, StateSource(path).defect]
        if (directory / "model.safetensors").exists():
            defects.append(StateSource(directory).defect)
    return defects


def test_missed_threshold_fails_every_host_and_starts_no_other_job(jobs):
    (hold_path := jobs.directory / "hold").touch()
    environment = {"AUC": "0.25", "HOLD_PATH": str(hold_path)}
    hosts = start_hosts(jobs, write_job(jobs, create_script()), environment=environment)
    wait_until(lambda: "evaluating" in hosts[0].read_output())
    hosts[0].signal_node("coordinator:0")  # Its successor decides the result.
    hold_path.unlink()
    reason = "no checkpoint reached checkpoint.best_threshold = 0.8: the best auc is 0.25"
    for host in hosts:
        host.wait_for_exit(ExitCode.FAILED)
        assert reason in host.read_output()
    job = hosts[0]
    assert re.match(f"failed: .*{reason}", check_report(job, 1))
    directories = job.output_directory, job.output_directory / "best", hosts[1].output_directory
    defects = list_defects(jobs, *directories)
    assert len(defects) == 8 and all(reason in defect for defect in defects)

    overrides = {"job.initial_state": job.output_directory / "model.safetensors"}
    job_file = jobs.write_job(create_script(), SETTINGS | overrides)
    assert (
        reason in jobs.run_job(job_file, ExitCode.INVALID_INPUT, output_name="next").read_output()
    )


def test_exception_after_the_job_fails_every_host_until_a_rerun_succeeds(jobs):
    script = create_script(epilogue="assert os.environ['AUC'] == '0.9', 'upload failed'")
    job_file = write_job(jobs, script)
    hosts = start_hosts(jobs, job_file, environment={"AUC": "0.85"})
    for host in hosts:
        host.wait_for_exit(ExitCode.FAILED)
    job = hosts[0]
    assert re.match("failed: .*upload failed", check_report(job, 1))
    assert all("upload failed" in defect for defect in list_defects(jobs, job.output_directory))

    for host in start_hosts(jobs, job_file, environment={"AUC": "0.9"}):
        host.wait_for_exit()
    assert list_defects(jobs, job.output_directory) == [None] * 3
    assert check_report(job, 0).startswith("good: ")


@pytest.mark.parametrize(("last_auc", "expected_exit_code"), [(0.25, 1), (None, 0)])
def test_best_checkpoint_replaces_a_last_one_that_has_not_passed(
    jobs, last_auc, expected_exit_code
):
    script = create_script(
        in_step=f"""
        if auc := {{2: 0.9, 5: {last_auc}}}.get(batch):
            trainer.average_metrics({{"auc": auc}})
        """
    )
    job = jobs.run_job(jobs.write_job(script, SETTINGS | GATE))
    assert (job.load_model()["weight"] == 2).all()
    with safe_open(job.output_directory / "model.safetensors", "np") as file:
        assert file.metadata()["step"] == "2"
    assert "the model is the best checkpoint, step 2" in check_report(job, expected_exit_code)
    source = CheckpointSource(job.output_directory)
    assert (source.defect, source.parent.step) == (None, 2)
    _, last_export, model = list_defects(jobs, job.output_directory)
    assert ("step 6 has no metric that reaches" in last_export, model) == (True, None)

    if last_auc:
        overrides = {"job.initial_checkpoint": job.output_directory}
        job = jobs.run_job(
            jobs.write_job(create_script(), SETTINGS | overrides), output_name="next"
        )
        assert (job.load_model()["weight"] == 8).all()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_job_is_delivered_once_although_its_last_evaluation_is_interrupted(jobs, signal_number):
    job_file = write_job(jobs, create_script())
    job = jobs.start_job(job_file, environment={"AUC": "0.9", "HOLD_PATH": str(job_file)})
    wait_until(lambda: "evaluating" in job.read_output())
    check_report(job, 1)
    job.signal_host(signal_number)
    job.wait_for_exit(ExitCode.TERMINATED if signal_number == signal.SIGTERM else -signal_number)
    assert not (job.output_directory / "model.safetensors").exists()
    assert "best_threshold" not in job.read_output()
    assert "best_threshold" in CheckpointSource(job.output_directory).defect
    check_report(job, 1)

    job = jobs.run_job(job_file, environment={"AUC": "0.9"})
    report = job.get_report()
    assert (report["verdict"]["level"], (job.load_model()["weight"] == 6).all()) == ("good", True)
    if signal_number == signal.SIGKILL:
        return
    jobs.run_job(job_file, ExitCode.INVALID_INPUT, overrides={"sync.step_deadline_ms": 1})
    check_report(job, 0)
    for key in ("incidents", "step_deadline_ms", "best_checkpoint", "model_path"):
        assert job.get_report()[key] == report[key]
    assert list_defects(jobs, job.output_directory) == [None] * 3


def test_rerun_after_stop_job_runs_the_final_code_and_trains_nothing(jobs):
    epilogue = "assert os.environ['AUC'] == '0.9'\nprint('uploaded', model.weight.max().item())"
    script = create_script(in_step="if batch == 2: trainer.stop_job()", epilogue=epilogue)
    job_file = write_job(jobs, script)
    for auc, expected_exit_code in ("0.85", ExitCode.FAILED), ("0.9", 0):
        for host in (hosts := start_hosts(jobs, job_file, environment={"AUC": auc})):
            host.wait_for_exit(expected_exit_code)
    assert "uploaded 3.0" in hosts[2].read_output()
    assert (hosts[0].load_model()["weight"] == 3).all()
    assert check_report(hosts[0], 0).startswith("good: ")


def test_resume_from_the_collected_checkpoint_alone_keeps_the_best(jobs):
    in_step = "if batch in (2, 8): trainer.average_metrics({'auc': 0.9 if batch == 2 else 0.1})"
    job_file = jobs.write_job(create_script(in_step=in_step), SETTINGS | GATE)
    options = {"run_coordinator": True, "worker_count": 1, "server_count": 2}
    for step_count in 6, 10:
        overrides = {"job.step_count": step_count}
        (job := jobs.start_node(job_file, "output", overrides=overrides, **options)).wait_for_exit()
        for name in "hosts", "coordinator":
            shutil.rmtree(job.output_directory / name)
    assert (job.load_model()["weight"] == 2).all()


def test_best_checkpoint_without_a_trained_step_fails_the_gate(jobs):
    """The runbook serves `best`, although the last step reaches the threshold too."""
    script = create_script().replace(
        "    for batch", "    trainer.average_metrics({'auc': 0.95})\n    for batch"
    )
    script = script.rstrip() + "\n    trainer.average_metrics({'auc': 0.9})\n"
    job = jobs.run_job(jobs.write_job(script, SETTINGS | GATE))
    with safe_open(job.output_directory / "best/model.safetensors", "numpy") as best:
        assert not best.get_tensor("weight").any()
    assert (job.load_model()["weight"] == 6).all()
    assert "no trained step has a better auc than step 0" in check_report(job, 1)
