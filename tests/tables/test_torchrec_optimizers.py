"""TorchRec's optimizers and wrappers, and clipping of some parameters, match plain PyTorch."""

import pytest
from torch.testing import assert_close

from ltps.checkpoint.export import find_newest_checkpoint
from tests.tables.scripts import torchrec_optimizers as cases
from tests.tables.test_nights import load_export
from tests.training.settings import EXACT_MODE


def train_reference(case, step_count):
    optimizer, schedulers, clip_gradients = cases.CASES[case](model := cases.Model())
    for step in range(step_count):
        model.zero_grad()
        (sum(model(cases.load_batch(partition, step)) for partition in range(2)) / 2).backward()
        norm = clip_gradients()
        assert step or norm is None or norm > 0.5
        for item in (optimizer, *schedulers):
            item.step()
    return dict(model.state_dict())


@pytest.mark.parametrize(
    ("case", "table_optimizer", "tower_optimizer"),
    [
        ("wrapped", "rowwise_adagrad", "adam"),
        ("in_backward", "rowwise_adagrad", "NAdam"),
        ("dense", "RowWiseAdagrad", "GradientClippingOptimizer"),
    ],
)
def test_resume_and_killed_worker(jobs, case, table_optimizer, tower_optimizer):
    settings = {**EXACT_MODE, "job.step_count": 6, "job.arguments": [case, str(jobs.directory)]}
    job_file = jobs.write_job(cases.PATH, settings)
    assert_close(load_export(jobs.run_job(job_file)), train_reference(case, 6))
    job = jobs.run_job(job_file, overrides={"job.step_count": 14}, environment={"LTPS_RESUME": "1"})
    assert (jobs.directory / "killed").exists()
    assert_close(load_export(job), train_reference(case, 14))
    model = find_newest_checkpoint([job.output_directory]).manifest.model
    expected = [(case != "dense", table_optimizer)] * 2 + [(False, tower_optimizer)] * 4
    assert [
        (item.is_table, model.describe_optimizer(item)) for item in model.parameters
    ] == expected
