"""Mistakes in the training loop end the job with a message that names them."""

import pytest

from ltps.protocol.assignment import ExitCode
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
        with pytest.raises(RuntimeError, match="cannot look up 'weight' after the loop"):
            model(ids)
        next(trainer.iterate_batches([]))
"""


@pytest.mark.parametrize(
    ("step_count", "message"),
    [(10, "id 9 is out of range for 'weight'"), (9, "for several epochs, pass epoch_count")],
)
def test_error_ends_the_job(jobs, step_count, message):
    job_file = jobs.write_job(SCRIPT, {**EXACT_MODE, "job.step_count": step_count})
    assert message in jobs.run_job(job_file, ExitCode.FAILED).read_output()
