"""A launch with new inputs never delivers an earlier run's model."""

import numpy as np
import pytest

from ltps.config.loading import ConfigError, load_config
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.launcher.run_inputs import RunInputs
from tests.launcher.scripts import EXACT_SETTINGS, create_script

SETTINGS = {**EXACT_SETTINGS, "job.step_count": 5, "job.arguments": ["100"]}
SCRIPT = create_script("torch.nn.init.constant_(model.weight, int(sys.argv[1]))")
SECOND_NIGHT = {"job.arguments": ["200"]}


def test_rerun_of_a_finished_job_fails(jobs):
    job_file = jobs.write_job(SCRIPT, SETTINGS)
    jobs.run_job(job_file)
    job = jobs.run_job(job_file, ExitCode.INVALID_INPUT, overrides=SECOND_NIGHT)
    assert "nothing was trained, although job.arguments changed since step 5" in job.read_output()
    job = jobs.run_job(job_file, ExitCode.INVALID_INPUT)
    assert "an earlier launch has delivered this model" in job.read_output()


@pytest.mark.parametrize(
    ("first_exit_code", "override", "digest", "expected"),
    [
        (ExitCode.FINISHED, "job.step_count=5", "old", "failed"),
        (ExitCode.TERMINATED, "job.step_count=5", "old", "accepted"),
        (ExitCode.FINISHED, "job.seed=1", "old", "failed"),
        (ExitCode.FINISHED, "job.step_count=5", "new", "failed"),
        (ExitCode.FAILED, "job.step_count=5", "new", "accepted"),
        (ExitCode.STOP_TIME, 'job.arguments=["200"]', "old", "refused"),
        (ExitCode.TERMINATED, "job.initial_state=model.safetensors", "old", "refused"),
    ],
)
def test_launch_that_trains_nothing(jobs, tmp_path, first_exit_code, override, digest, expected):
    job_file = jobs.write_job(SCRIPT, SETTINGS)
    first = RunInputs(tmp_path, load_config(job_file), {"job.script": "old"}, None, False)
    first.check_outcome(Outcome(first_exit_code, ""), has_trained=True)

    def launch_again(is_resume_forced):
        config = load_config(job_file, [override], required_paths=())
        try:
            inputs = RunInputs(tmp_path, config, {"job.script": digest}, 5, is_resume_forced)
        except ConfigError:
            return "refused"
        outcome = inputs.check_outcome(Outcome(ExitCode.FINISHED, ""), has_trained=False)
        return "failed" if outcome.exit_code else "accepted"

    repeated = "failed" if expected == "accepted" else expected
    assert list(map(launch_again, [False, False, True])) == [expected, repeated, "accepted"]


def test_steps_of_a_killed_launcher_are_delivered_by_the_next(jobs, tmp_path):
    config, finished = load_config(jobs.write_job(SCRIPT, SETTINGS)), Outcome(ExitCode.FINISHED, "")
    RunInputs(tmp_path, config, {}, None, False).check_outcome(finished, has_trained=True)
    RunInputs(tmp_path, config, {}, 5, False)  # Saves step 8 and is killed.
    assert RunInputs(tmp_path, config, {}, 8, False).check_outcome(finished, False) == finished


def test_runs_share_a_data_directory(jobs, tmp_path):
    job_file = jobs.write_job(SCRIPT, SETTINGS)

    def run_hosts(output_name, cluster_output_name, overrides, expected_exit_code=0):
        options = {"worker_count": 2, "server_count": 2, "overrides": overrides}
        cluster = jobs.start_node(
            job_file, cluster_output_name, "--data-directory", tmp_path / "data", **options
        )
        job = jobs.start_node(job_file, output_name, run_coordinator=True, overrides=overrides)
        job.wait_for_exit(expected_exit_code)
        cluster.wait_for_exit(None)
        return job

    np.testing.assert_array_equal(run_hosts("first", "first", {}).load_model()["weight"], 105)
    job = run_hosts("second", "second", SECOND_NIGHT)
    np.testing.assert_array_equal(job.load_model()["weight"], 205)
    job = run_hosts("first", "first", {"job.step_count": 8})
    assert job.read_events("generation_started")[-1]["first_step"] == 5
    np.testing.assert_array_equal(job.load_model()["weight"], 108)

    job = run_hosts("third", "second", {"job.arguments": ["300"]}, ExitCode.INVALID_INPUT)
    assert "the servers' stores hold another run" in job.read_output()
    assert not (job.output_directory / "model.safetensors").exists()
