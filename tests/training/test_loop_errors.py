"""Mistakes in the training loop end the job with a message that names them."""

import pytest
import torch

from ltps.exchange.assignment import ExitCode
from tests.training.scripts import regression
from tests.training.settings import EXACT_MODE

SCRIPT = """
    import pytest, torch, ltps

    model = torch.nn.Embedding(9, 2, sparse=True)
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters())) as trainer:
        for ids in trainer.iterate_batches(lambda partition, step: torch.tensor(step)):
            model(ids).sum().backward()
            trainer.step()
            with pytest.raises(RuntimeError, match="at most once per batch"):
                trainer.step()
    with pytest.raises(RuntimeError, match="cannot look up 'weight'.*end of the `with` block"):
        model(ids)
    next(trainer.iterate_batches([]))
"""


@pytest.mark.parametrize(
    ("step_count", "message"),
    [(10, "id 9 is out of range for 'weight'"), (9, "pass an iterable and omit epoch_count")],
)
def test_error_ends_the_job(jobs, step_count, message):
    job_file = jobs.write_job(SCRIPT, {**EXACT_MODE, "job.step_count": step_count})
    assert message in jobs.run_job(job_file, ExitCode.FAILED).read_output()


def test_failed_evaluation_is_in_the_verdict(jobs, tmp_path):
    evaluation_script = tmp_path / "evaluate.py"
    evaluation_script.write_text("raise ValueError('no data')")
    settings = {**EXACT_MODE, "job.step_count": 2, "job.evaluation_script": evaluation_script}
    job = jobs.run_job(jobs.write_job(regression.PATH, settings), ExitCode.FAILED)
    verdict = job.get_report()["verdict"]
    assert verdict["level"] == "failed"
    assert "job.evaluation_script raised ValueError: no data" in verdict["headline"]


def test_initial_state_in_another_format_is_invalid_input(jobs, tmp_path):
    torch.save(regression.Regression().state_dict(), path := tmp_path / "model.pt")
    job_file = jobs.write_job(regression.PATH, {**EXACT_MODE, "job.initial_state": path})
    output = jobs.run_job(job_file, ExitCode.INVALID_INPUT).read_output()
    assert "model.pt" in output and "safetensors" in output and "Traceback" not in output
