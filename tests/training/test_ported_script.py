"""A script that keeps its DistributedDataParallel idioms, in a real job with a resume."""

import torch

from tests.training.settings import EXACT_MODE

STEP_COUNT = 30
DEFINITIONS = """
import torch, ltps
from torch.nn.utils import clip_grad_norm_

torch.manual_seed(0)
model, inputs = torch.nn.Linear(3, 1), torch.randn(99, 2, 3)
optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.1)  # Written for epochs.
weight = model.weight.data
"""
LOOP = f"""
with ltps.torch.Trainer(model, optimizer, scheduler) as trainer:
    for index, batch in enumerate(trainer.iterate_batches(lambda rank, step: inputs[step, rank])):
        model(batch).square().mean().backward()
        clip_grad_norm_(model.parameters(), 0.1)
        trainer.step()
        if index == {STEP_COUNT - 1}:
            break
assert weight.equal(model.weight)
"""


def test_model_equals_pytorch_and_the_verdict_names_the_scheduler(jobs):
    job_file = jobs.write_job(DEFINITIONS + LOOP, {**EXACT_MODE, "cluster.worker_count": 2})
    jobs.run_job(job_file, overrides={"job.step_count": 3})
    job = jobs.run_job(job_file)

    exec(DEFINITIONS, script := {})
    model = script["model"]
    for batch in script["inputs"][:STEP_COUNT]:
        model.zero_grad()
        model(batch).square().mean().backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 0.1)
        script["optimizer"].step()
        script["scheduler"].step()
    actual = {name: torch.tensor(values) for name, values in job.load_model().items()}
    torch.testing.assert_close(actual, model.state_dict())
    verdict = job.get_report()["verdict"]
    assert verdict["headline"].startswith(f"Finished {STEP_COUNT} steps")
    assert verdict["level"] == "warning"
    assert "scheduler count epochs" in verdict["problems"][0]
