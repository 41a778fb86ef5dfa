"""The norm is the one that `clip_grad_norm_` returns under DistributedDataParallel."""

import math

import pytest

from ltps.torch.model.gradient_norm import NormResults
from tests.training.settings import EXACT_MODE

SCRIPT = """
    import torch, ltps

    model = torch.nn.Linear(2, 1, bias=False)
    gradients = torch.tensor([[16.0, 8.0], [-10.0, 0.0]])
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters())) as trainer:
        for batch in trainer.iterate_batches(lambda index, step: gradients[index] * (step + 1)):
            model(batch).backward()
            norm = trainer.clip_gradient_norm(torch.inf if trainer.step_index == 1 else 7)
            estimate = norm.item()
            trainer.step()
            trainer.log_metrics({"estimate": estimate, "norm": norm})
"""


@pytest.mark.parametrize("hops", [{"cluster.sites": ["a", "b"]}, {"transport.host_relay": True}])
def test_shards_log_and_workers_get_the_norm_of_the_averaged_gradient(jobs, hops):
    job = jobs.run_job(jobs.write_job(SCRIPT, {**EXACT_MODE, **hops, "job.step_count": 3}))

    def read_metric(name, **fields):
        events = job.read_events("metrics", **fields)
        return [event["values"][name] for event in events if name in event["values"]]

    assert read_metric("averaged_gradient_norm") == pytest.approx([5, 10, 15])
    assert read_metric("norm", node="worker:0") == pytest.approx([5, 10, 15])
    assert read_metric("norm", node="worker:1") == pytest.approx([5, 10, 15])
    assert read_metric("estimate", node="worker:1") == pytest.approx([10, 10, 15])
    assert "averaged_gradient_norm" in str(job.get_status())


def test_several_calls_in_one_step_clip_to_the_lowest_limit(jobs):
    script = """
        import torch, ltps

        model = torch.nn.Linear(1, 1, bias=False)
        torch.nn.init.zeros_(model.weight)
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), 1)) as trainer:
            for batch in trainer.iterate_batches(lambda index, step: torch.tensor([100.0])):
                model(batch).backward()
                norms = [trainer.clip_gradient_norm(limit) for limit in (1, 5, torch.inf)]
                trainer.step()
                values = [*norms, model.weight.item()]
                trainer.log_metrics({f"value_{index}": item for index, item in enumerate(values)})
    """
    job = jobs.run_job(jobs.write_job(script, {**EXACT_MODE, "job.step_count": 2}))
    values = job.read_events("metrics", node="worker:0")[0]["values"]
    assert list(values.values()) == pytest.approx([100, 1, 1, -1])


def test_result_of_a_pipelined_step_arrives_later_and_a_non_finite_one_remains():
    results = NormResults()
    norms = [results.create_result(step, norm) for step, norm in enumerate([8, math.inf])]
    results.set_averaged_norm(0, 2)
    results.set_averaged_norm(1, 3)
    norms.append(results.create_result(2, 400))
    assert list(map(float, norms)) == [2, math.inf, 100]
