"""Mixed precision. With one worker, no summation order can change a bfloat16 rounding."""

import torch
from safetensors.torch import load_file

from tests.training.scripts import regression
from tests.training.settings import EXACT_MODE

STEP_COUNT = 5
SCRIPT = f"""
    import runpy, torch, ltps

    regression = runpy.run_path({str(regression.PATH)!r})
    torch.manual_seed(0)
    model = regression["Regression"]()
    batches = list(map(regression["generate_global_batch"], range({STEP_COUNT})))
    # Outside the loop, autocast would cache its copies of the parameters across steps.
    with (
        ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=0.125)) as trainer,
        torch.autocast("cpu"),
    ):
        for ids in trainer.iterate_batches(batches):
            model(ids).backward()
            trainer.step()
"""


def train_reference(is_autocast_enabled):
    torch.manual_seed(0)
    model = regression.Regression()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.125)
    for step in range(STEP_COUNT):
        with torch.autocast("cpu", enabled=is_autocast_enabled):
            loss = model(regression.generate_global_batch(step))
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
    return model.state_dict()


def test_autocast_matches_pytorch(jobs):
    job = jobs.run_job(jobs.write_job(SCRIPT, {**EXACT_MODE, "cluster.worker_count": 1}))
    exported = load_file(job.output_directory / "model.safetensors")
    torch.testing.assert_close(exported, train_reference(True), rtol=0, atol=1e-6)
    assert (exported["table.weight"] - train_reference(False)["table.weight"]).abs().max() > 1e-5
