"""Resume, warm start and export, compared with uninterrupted single-process training."""

import pytest
import torch
from safetensors.torch import load_file, save_file

from tests.support.jobs import run_ltps
from tests.training.scripts import regression
from tests.training.settings import EXACT_MODE


def train_reference(model, step_count):
    optimizers, scheduler = regression.build_optimizers(model)
    for step in range(step_count):
        model.zero_grad()
        model(regression.generate_global_batch(step)).backward()
        for optimizer_or_scheduler in (*optimizers, scheduler):
            optimizer_or_scheduler.step()


def assert_export_matches(job, expected):
    path = job.output_directory / "export.safetensors"
    run_ltps("export", job.output_directory, path)
    actual = regression.Regression()
    actual.load_state_dict(load_file(path), strict=True)
    torch.testing.assert_close(actual.state_dict(), expected.state_dict())
    final_bias = job.read_events("metrics")[-1]["values"]["final_bias"]
    assert final_bias == actual.tower[2].bias.item()


def test_resume_with_other_worker_and_shard_counts(jobs):
    job_file = jobs.write_job(regression.PATH, {**EXACT_MODE, "job.step_count": 5})
    jobs.run_job(job_file)
    # Another seed changes the script's initial values, which the checkpoint must override.
    overrides = {"job.step_count": 11, "job.seed": 1}
    refused = jobs.start_job(job_file, "--resume", overrides={**overrides, "job.arguments": ["5"]})
    assert refused.wait_for_exit(None) != 0
    assert "tower.0.weight" in refused.read_output()

    overrides |= {"cluster.worker_count": 3, "cluster.shard_count": 3}
    job = jobs.run_job(job_file, overrides=overrides, environment={"LTPS_RESUME": "1"})
    assert job.read_events("generation_started")[-1]["first_step"] == 5
    torch.manual_seed(0)
    expected = regression.Regression()
    train_reference(expected, step_count=11)
    assert_export_matches(job, expected)
    assert_export_matches(
        jobs.run_job(job_file, overrides=overrides, environment={"LTPS_RESUME": "1"}), expected
    )


def write_warm_start_job(jobs, state_dict):
    path = jobs.directory / "yesterday.safetensors"
    save_file(state_dict, path)
    settings = {**EXACT_MODE, "job.step_count": 5, "job.initial_state": path}
    return jobs.write_job(regression.PATH, settings)


def test_warm_start(jobs):
    torch.manual_seed(7)
    expected = regression.Regression()
    job = jobs.run_job(write_warm_start_job(jobs, expected.state_dict()))
    train_reference(expected, step_count=5)
    assert_export_matches(job, expected)


@pytest.mark.parametrize("missing_name", ["projection", "table.weight"])
def test_warm_start_from_a_different_model_is_refused(jobs, missing_name):
    state_dict = regression.Regression().state_dict()
    del state_dict[missing_name]
    job = jobs.start_job(write_warm_start_job(jobs, state_dict))
    assert job.wait_for_exit(None) != 0
    assert missing_name in job.read_output()
    assert not job.read_events("step_closed")
