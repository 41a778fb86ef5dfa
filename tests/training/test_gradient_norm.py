"""The logged norm is the one that `clip_grad_norm_` returns under DistributedDataParallel."""

import pytest

from tests.training.settings import EXACT_MODE

SCRIPT = """
    import torch, ltps

    model = torch.nn.Linear(2, 1, bias=False)
    gradients = torch.tensor([[16.0, 8.0], [-10.0, 0.0]])
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters())) as trainer:
        for batch in trainer.iterate_batches(lambda index, step: gradients[index] * (step + 1)):
            model(batch).backward()
            trainer.clip_gradient_norm(7)
            trainer.step()
"""


def test_shards_log_the_norm_of_the_averaged_gradient(jobs):
    job = jobs.run_job(jobs.write_job(SCRIPT, {**EXACT_MODE, "job.step_count": 3}))
    norms = [event["values"]["averaged_gradient_norm"] for event in job.read_events("metrics")]
    assert norms == pytest.approx([5, 10, 15])
    assert "averaged_gradient_norm" in str(job.get_status())
