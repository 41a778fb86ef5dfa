"""A resumed script continues with the learning rates that it had, or with edited ones."""

import pytest

from ltps.exchange.assignment import ExitCode
from tests.support.scripts import (
    SINGLE_WORKER,
    STOP_SIGNAL,
    assert_resume_equals_pytorch,
    run_until_interruption,
    write_job,
)

CUSTOM_GROUP_KEYS = """
model = UseCounts(10)
optimizer = SGD([{"params": model.parameters(), "peak_lr": 1.0, "function": abs}], 1.0)
[group] = optimizer.param_groups
with Trainer(model, optimizer, state={"optimizer": optimizer}) as trainer:
    for index in trainer.iterate_batches(range(10)):
        group["lr"] = group["peak_lr"] / (1 + index) * math.prod(group.get("factors", []))
        trainer.minimize_loss(model(index))
        if index == 2:
            group["peak_lr"] /= 4
            group["factors"] = [3, 5]
"""
EXHAUSTED_CYCLE = """
model = UseCounts(6)
optimizer = SGD(model.parameters(), 1.0)
scheduler = lr_scheduler.OneCycleLR(optimizer, 1.0, 6, cycle_momentum=False)
with Trainer(model, optimizer, state={"scheduler": scheduler}) as trainer:
    for epoch in range(2):
        for index in trainer.iterate_batches(range(3)):
            trainer.minimize_loss(model(3 * epoch + index))
            scheduler.step()
    wait_for_stop_signal()
"""


@pytest.mark.parametrize(
    ("script", "interruption"),
    [
        pytest.param(CUSTOM_GROUP_KEYS, 6, id="group_keys"),
        pytest.param(EXHAUSTED_CYCLE, STOP_SIGNAL, id="exhausted_cycle"),
    ],
)
def test_resume_keeps_the_rates(jobs, script, interruption):
    assert_resume_equals_pytorch(jobs, script, [interruption])


@pytest.mark.parametrize("scheduler", ["StepLR(optimizer, 10)", "ReduceLROnPlateau(optimizer)"])
def test_scheduler_that_is_built_after_a_warm_up_is_refused(jobs, scheduler):
    script = f"""
    model = UseCounts(2)
    optimizer = SGD(model.parameters(), 1.0)
    with Trainer(model, optimizer, lr_scheduler.LinearLR(optimizer)) as trainer:
        for index in trainer.iterate_batches(range(2)):
            trainer.minimize_loss(model(index))
        lr_scheduler.{scheduler}.step(1)
    """
    job = jobs.run_job(write_job(jobs, script, SINGLE_WORKER), ExitCode.FAILED)
    assert "scheduler that is not in `schedulers`" in job.read_output().splitlines()[-1]


def test_edited_rate_takes_effect_although_the_script_has_read_step_index(jobs):
    script = """
    model = UseCounts(4)
    optimizer = SGD(model.parameters(), 0.5)
    with Trainer(model, optimizer) as trainer:
        print(trainer.step_index)
        optimizer.param_groups[0]["lr"] = float(os.environ.get("RATE", 1))
        for index in trainer.iterate_batches(range(4)):
            trainer.minimize_loss(model(index))
    """
    job_file = write_job(jobs, script, SINGLE_WORKER)
    run_until_interruption(jobs, job_file, 2)
    job = jobs.run_job(job_file, overrides={"job.step_count": 4}, environment={"RATE": "0.25"})
    assert job.load_model()["counts"].tolist() == [1, 1, 0.25, 0.25]
