"""What a clipped step carries into later steps."""

import pytest

from ltps.exchange.owner.clipping import ClippingHistory

# The outlier of every tenth step has the opposite sign, and is clipped to 1.2 times the others.
SCRIPT = """
import torch, ltps.torch

model = torch.nn.ParameterList([torch.zeros(64 * 400)])
signs = torch.randn(64 * 400, generator=torch.Generator().manual_seed(0))
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=1, maximize=True)) as trainer:
    for step in trainer.iterate_batches(lambda partition, step: step):
        ((model[0] * signs).sum() * (-1e6 if step % 10 == 5 else 1)).backward()
        trainer.clip_gradient_norm(1.2 * signs.norm().item())
        trainer.step()
    trainer.log_metrics({"progress": (model[0] @ signs / (signs @ signs)).item()})
"""


def test_lost_chunks_and_rounding_errors_of_an_outlier_do_not_replace_later_steps(jobs):
    settings = {"job.step_count": 100, "transport.error_correction": False, "transport.mtu": 1500}
    job = jobs.run_job(jobs.write_job(SCRIPT, settings), faults=[{"drop": 0.08}])
    values = [event["values"] for event in job.read_events("metrics")]
    [progress, *_] = [item["progress"] for item in values if "progress" in item]
    # Without the scaling, 10 further steps would move backwards: the progress would be below 68.
    assert progress == pytest.approx(90 - 12, abs=3)


def test_only_a_step_that_is_clipped_more_than_usual_scales_what_it_carries():
    history = ClippingHistory()
    for _ in range(20):
        factors = history.record_step(0.1, staleness_bound=4)
    assert (factors == 1).all()
    history.record_step(0.001, staleness_bound=4)
    assert history.record_step(0.2, staleness_bound=4)[:4] == pytest.approx([1, 1, 0.01, 1])


def test_first_steps_of_a_job_that_always_clips_are_not_clipped_twice():
    history = ClippingHistory()
    assert all((history.record_step(0.1, staleness_bound=4) == 1).all() for _ in range(5))
