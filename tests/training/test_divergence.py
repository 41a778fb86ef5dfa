import math

import pytest
from safetensors.numpy import load_file

from ltps.exchange.assignment import ExitCode
from ltps.torch.divergence import DivergenceMonitor
from tests.support.jobs import run_ltps
from tests.training.settings import EXACT_MODE

FIRST_BAD_STEP = 60
SCRIPT = f"""
    import sys, time, torch, ltps

    mode = sys.argv[1]
    model = torch.nn.ParameterDict({{"weight": torch.ones(())}})
    optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
    with ltps.torch.Trainer(model, optimizer) as trainer:
        for step in trainer.iterate_batches(lambda partition, step: step):
            time.sleep(0.05)
            loss = model["weight"] ** 2
            if mode == "exploding":  # Multiplies the weight by -20, then by -2 at each step.
                rates = [0.001] * {FIRST_BAD_STEP - 1} + [10.5]
                optimizer.param_groups[0]["lr"] = rates[step] if step < len(rates) else 1.5
            elif step >= {FIRST_BAD_STEP} and (mode == "persistent" or step % 2):
                loss = loss * torch.nan
            loss.backward()
            trainer.step(loss if mode == "exploding" else None)
"""


def write_job(jobs, mode):
    settings = {"job.step_count": 110, "job.arguments": [mode], "checkpoint.interval_s": 0.1}
    return jobs.write_job(SCRIPT, EXACT_MODE | settings)


@pytest.mark.parametrize(
    ("mode", "reason"), [("exploding", "loss exploded"), ("persistent", "non-finite")]
)
def test_divergence_stops_the_job_and_keeps_a_good_checkpoint(jobs, mode, reason):
    job = jobs.run_job(write_job(jobs, mode), expected_exit_code=ExitCode.DIVERGED)
    assert reason in job.read_output()
    assert job.read_events("checkpoint_saved")[-1]["step"] < FIRST_BAD_STEP
    path = jobs.directory / "export.safetensors"
    run_ltps("export", job.output_directory, path)
    assert 0 < load_file(path)["weight"] <= 1


def test_intermittent_non_finite_gradients_are_discarded(jobs):
    job = jobs.run_job(write_job(jobs, "intermittent"))
    assert len(job.read_events("gradient_discarded", reason="non_finite", node="worker:0")) == 25
    assert job.load_model()["weight"] == pytest.approx(0.998 ** (110 - 25), rel=1e-5)


@pytest.mark.parametrize(
    ("losses", "is_diverging"),
    [
        ([1, *[1e-9] * 50, *[0.5] * 30], False),
        ([0.001, *[1] * 30], False),
        ([1e-6, *[1] * 39], False),
        ([1e-6, *[1e3] * 30], True),
        ([0, *range(-1, -1000, -10)], False),
        ([1, *[1e6] * 30], True),
        ([*[1] * 10, *[200] * 30], True),
        ([math.inf] * 30, True),
    ],
)
def test_loss_curves(losses, is_diverging):
    monitor = DivergenceMonitor()
    for loss in losses:
        monitor.record_loss(loss, is_gradient_finite=True)
    assert monitor.bad_step_count == (30 if is_diverging else 0)
