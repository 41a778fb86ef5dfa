"""Dense gradients that are sent from `.grad` without a copy, tile by tile."""

import numpy as np
import safetensors.numpy

from tests.support.jobs import run_ltps

SCRIPT = """
import torch, ltps.torch

model = torch.nn.Module()
model.weight = torch.nn.Parameter(torch.zeros(2101, 1031))
model.bias = torch.nn.Parameter(torch.zeros(3))
factors = (torch.arange(2101 * 1031) % 5 + 1.0).view(2101, 1031)
optimizer = torch.optim.SGD(model.parameters(), lr=1, maximize=True)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for step in trainer.iterate_batches(lambda partition, step: step):
        for _ in range(2):
            ((model.weight * factors).sum() + model.bias.sum()).backward()
        model.weight.grad.data.mul_(0.5)
        if step == 1:
            model.weight.grad[1000, 0] = float("nan")
        if step == 2:
            model.weight.grad = model.weight.grad.t().contiguous().t()
        trainer.step()
"""


def test_large_parameter_follows_accumulated_edited_and_non_finite_gradients(tmp_path):
    (tmp_path / "train.py").write_text(SCRIPT)
    (tmp_path / "job.toml").write_text(
        '[job]\nscript = "train.py"\nstep_count = 5\n[cluster]\nworker_count = 2\nshard_count = 3\n'
        '[transport]\nencoding = "compact"\n'
    )
    run_ltps("run", tmp_path / "job.toml", "--output-directory", tmp_path / "output")
    model = safetensors.numpy.load_file(tmp_path / "output" / "model.safetensors")
    expected = 4 * (np.arange(2101 * 1031) % 5 + 1)
    np.testing.assert_allclose(model["weight"].ravel(), expected, atol=0.4)
    np.testing.assert_allclose(model["bias"], 8, atol=0.01)
