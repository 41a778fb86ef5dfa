"""Values that must not be rounded, by default and with `transport.encoding = "compact"`."""

import numpy as np
import pytest
from safetensors.numpy import load_file

HEADER = "import ltps, torch, safetensors.torch\nfrom torch import nn\ntorch.manual_seed(0)\n"

TRAINED_SCRIPT = """
model = nn.ModuleList([nn.Linear(64, 4, bias=False), nn.Embedding(4, 64, sparse=True)])
expected = [module.weight.detach().clone() for module in model]
slopes = torch.randn(4, 64)
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=1.0)) as trainer:
    for ids in trainer.iterate_batches(lambda partition, step: torch.arange(4)):
        actual = [model[0].weight, model[1](ids)]
        assert all(map(torch.equal, actual, expected)), trainer.step_index
        trainer.minimize_loss((slopes * sum(actual)).sum())
        expected = [values - slopes for values in expected]
"""

FROZEN_SCRIPT = """
features = 47.5 + torch.rand(400, 4)
features[100:, 0] += 1e6
mask = torch.full((8, 8), -torch.inf).triu(1)
model = nn.Linear(3, 1)
model.features = nn.Embedding.from_pretrained(features.clone(), sparse=True)
model.mask = nn.Parameter(mask.clone(), requires_grad=False)
with ltps.torch.Trainer(model, torch.optim.SGD([model.weight], lr=0.1)) as trainer:
    for ids in trainer.iterate_batches(lambda partition, step: torch.arange(400)):
        assert torch.equal({actual}, {expected}), trainer.step_index
        trainer.minimize_loss(model.weight.square().sum())
"""


def run_script(jobs, script, encoding, step_count=10):
    settings = {"job.step_count": step_count, "transport.encoding": encoding}
    return jobs.run_job(jobs.write_job(HEADER + script, settings))


def test_gradients_and_parameters_travel_exactly_by_default(jobs):
    assert run_script(jobs, TRAINED_SCRIPT, None).read_events("job_ended")[-1]["saved_step"] == 10


@pytest.mark.parametrize(
    ("actual", "expected"), [("model.features(ids)", "features"), ("model.mask", "mask")]
)
def test_compact_encoding_leaves_frozen_values_exact(jobs, actual, expected):
    job = run_script(jobs, FROZEN_SCRIPT.format(actual=actual, expected=expected), "compact")
    assert job.read_events("job_ended")[-1]["saved_step"] == 10


@pytest.mark.parametrize(
    ("statement", "names"),
    [("trainer.stop_job()", ["0.weight", "1.weight"]), ("break", ["0.weight"])],
)
def test_script_keeps_the_exported_values_after_an_early_stop(jobs, statement, names):
    script = f"""
model = nn.ModuleList([nn.Linear(64, 4, bias=False), nn.Embedding(4, 64, sparse=True)])
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=0.1)) as trainer:
    for ids in trainer.iterate_batches([torch.arange(4)] * 30):
        trainer.minimize_loss((model[0].weight + model[1](ids) - 3).square().sum())
        if trainer.step_index == 10:
            {statement}
    # After a break, the job finishes only at the end of the block, where its tables close.
    values = {{"1.weight": model[1](ids).clone()}} if trainer.is_finished else {{}}
values["0.weight"] = model[0].weight.clone()
safetensors.torch.save_file(values, f"{jobs.directory}/worker-{{trainer.worker_index}}")
"""
    model = run_script(jobs, script, "compact", step_count=None).load_model()
    expected = {name: model[name] for name in names}
    for index in range(2):
        np.testing.assert_equal(load_file(jobs.directory / f"worker-{index}"), expected)


def test_gradients_that_nearly_cancel_pass_a_relay_without_bias(jobs):
    script = """
model = nn.Linear(64, 16, bias=False)
nn.init.zeros_(model.weight)
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=1.0)) as trainer:
    for slope in trainer.iterate_batches(lambda partition, step: (1.003, -1.0)[partition]):
        (slope * model.weight.sum()).backward()
        trainer.step(1.0)
"""
    weight = run_script(jobs, script, "compact", step_count=100).load_model()["weight"]
    assert weight.mean() == pytest.approx(-0.15, rel=0.05)
