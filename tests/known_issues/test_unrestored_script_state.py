"""A resumed script must continue with the learning rates and variables that it had."""

import pytest

from tests.known_issues.support import create_case
from tests.support.scripts import (
    SINGLE_WORKER,
    STOP_SIGNAL,
    assert_equals_pytorch,
    assert_resume_equals_pytorch,
    run_until_interruption,
    write_job,
)

LOSS_IN_STATE = """
model, state = UseCounts(1), {"total_loss": 1.0}
with Trainer(model, SGD(model.parameters(), 0.3), state=state) as trainer:
    for target in trainer.iterate_batches(range(1, 9)):
        loss = (model.counts - target).square().sum()
        trainer.minimize_loss(loss / state["total_loss"])
        if trainer.step_index == 2:
            wait_for_stop_signal()
        state["total_loss"] += loss.item()
"""


@pytest.mark.parametrize(
    ("script", "interruption"),
    [
        create_case("loss_in_state", "the loss is recomputed", LOSS_IN_STATE, STOP_SIGNAL),
    ],
)
def test_resume_keeps_the_rates_and_the_state(jobs, script, interruption):
    assert_resume_equals_pytorch(jobs, script, [interruption])


LOOP_VARIABLES = """
import collections
import schedule

class Weighting:
    value = 1.0

    def set_value(self, value):
        self.value = value

    def get_rate(self, step):
        return rate

names = ["method", "alias", "library", "rate_in_method", "rate_in_module"]
model = nn.ModuleDict({name: UseCounts(1) for name in names})
weighting, rate = Weighting(), 1.0
options, history = [{"weight": 1.0}], collections.deque([1.0], maxlen=1)
optimizer = SGD([{"params": module.parameters()} for module in model.values()], 1.0)
functions = [*[lambda step: 1.0] * 3, weighting.get_rate, lambda step: schedule.get_rate()]
with Trainer(model, optimizer, lr_scheduler.LambdaLR(optimizer, functions)) as trainer:
    for index in trainer.iterate_batches(range(10)):
        weights = [weighting.value, options[0]["weight"], history[-1], 1.0, 1.0]
        trainer.minimize_loss(sum(weight * model[name](0) for name, weight in zip(names, weights)))
        if index == 2:
            rate = 0.5
            weighting.set_value(0.5)
            for option in options:
                option["weight"] /= 2
            history.extend([0.5])
            schedule.set_rate(0.5)
"""
SCHEDULE_MODULE = """
current_rate = 1.0

def set_rate(rate):
    global current_rate
    current_rate = rate

def get_rate():
    return current_rate
"""
INITIAL_WEIGHTS = """
model = UseCounts(1)
with Trainer(model, SGD(model.parameters(), 0.5)) as trainer:
    initial_counts = model.counts.detach().clone()
    for _ in trainer.iterate_batches(range(10)):
        trainer.minimize_loss(model(0) + nn.functional.mse_loss(model.counts, initial_counts))
"""


@pytest.mark.parametrize(
    "script",
    [
        create_case("loop_variables", "the analysis of the script misses them", LOOP_VARIABLES),
        create_case("initial_weights", "the copy holds the checkpoint's weights", INITIAL_WEIGHTS),
    ],
)
def test_resume_keeps_or_reports_variables_outside_state(jobs, script):
    (jobs.directory / "schedule.py").write_text(SCHEDULE_MODULE)
    job_file = write_job(jobs, script, SINGLE_WORKER)
    run_until_interruption(jobs, job_file, 6)
    job = jobs.run_job(job_file, overrides={"job.step_count": 10})
    if not any("state" in problem for problem in job.get_report()["verdict"]["problems"]):
        assert_equals_pytorch(jobs, job, script)
