"""A resumed script must continue with the learning rates and variables that it had."""

import re

import pytest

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


def test_resume_keeps_a_loss_that_follows_the_step_into_the_state(jobs):
    assert_resume_equals_pytorch(jobs, LOSS_IN_STATE, [STOP_SIGNAL])


LOCAL_OPTIMIZER = """
model, center = UseCounts(1), UseCounts(1)
center_optimizer = SGD(center.parameters(), 0.1, momentum=0.9)
state = {"center": center, "optimizer": center_optimizer}
with Trainer(model, SGD(model.parameters(), 0.3), state=state) as trainer:
    for target in trainer.iterate_batches(range(1, 9)):
        center_optimizer.zero_grad(set_to_none=False)
        trainer.minimize_loss((model.counts + center.counts - target).square().sum())
        center.counts.grad.data *= 0.5
        center_optimizer.step()
        if trainer.step_index == 2:
            wait_for_stop_signal()
"""


def test_resume_keeps_the_gradients_of_an_optimizer_in_the_state(jobs):
    assert_resume_equals_pytorch(jobs, LOCAL_OPTIMIZER, [STOP_SIGNAL])


OVERSIZED_RESULT = """
model, state = UseCounts(1), {{"total": 1.0}}
with Trainer(model, SGD(model.parameters(), 0.3), state=state) as trainer:
    for target in trainer.iterate_batches(range(1, 6)):
        logits = model.counts.detach().repeat(10_000_000)
        trainer.minimize_loss((model.counts - target).square().sum() / state["total"])
        if trainer.step_index == 2:
            wait_for_stop_signal()
        {statement}
"""


def test_resume_continues_and_names_an_oversized_result_that_the_script_reads(jobs):
    script = OVERSIZED_RESULT.format(statement='print(logits[0]); state["total"] += 1')
    job_file = write_job(jobs, script, SINGLE_WORKER)
    run_until_interruption(jobs, job_file, STOP_SIGNAL)
    job = jobs.run_job(job_file)
    assert_equals_pytorch(jobs, job, script)
    assert any(
        "logits was too large" in problem for problem in job.get_report()["verdict"]["problems"]
    )


RESULT_IN_VARIABLE = """
model, total = UseCounts(1), 1.0
with Trainer(model, SGD(model.parameters(), 0.3)) as trainer:
    for target in trainer.iterate_batches(range(1, 6)):
        logits = model.counts.detach().repeat(100_000)
        trainer.minimize_loss((model.counts - target).square().sum() / total)
        if trainer.step_index == 2:
            wait_for_stop_signal()
        total += logits[0].item()
"""


def test_resume_keeps_a_large_result_that_reaches_a_variable(jobs):
    assert_resume_equals_pytorch(jobs, RESULT_IN_VARIABLE, [STOP_SIGNAL])


LOOP_VARIABLES = """
import collections

class Weighting:
    value = 1.0

    def set_value(self, value):
        self.value = value

names = ["method", "alias", "library"]
model = nn.ModuleDict({name: UseCounts(1) for name in names})
weighting = Weighting()
options, history = [{"weight": 1.0}], collections.deque([1.0], maxlen=1)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for index in trainer.iterate_batches(range(10)):
        weights = [weighting.value, options[0]["weight"], history[-1]]
        trainer.minimize_loss(sum(weight * model[name](0) for name, weight in zip(names, weights)))
        if index == 2:
            weighting.set_value(0.5)
            for option in options:
                option["weight"] /= 2
            history.extend([0.5])
"""
RATE_VARIABLES = """
import schedule

class Schedule:
    def get_rate(self, step):
        return rate

model, rate = UseCounts(1), 1.0
optimizer = SGD(model.parameters(), 1.0)
with Trainer(model, optimizer, lr_scheduler.LambdaLR(optimizer, {function})) as trainer:
    for index in trainer.iterate_batches(range(10)):
        trainer.minimize_loss(model(0))
        if index == 2:
            rate = 0.5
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


@pytest.mark.parametrize("script", [LOOP_VARIABLES, INITIAL_WEIGHTS], ids=["variables", "weights"])
def test_resume_keeps_variables_outside_state(jobs, script):
    job_file = write_job(jobs, script, SINGLE_WORKER)
    run_until_interruption(jobs, job_file, 6)
    job = jobs.run_job(job_file, overrides={"job.step_count": 10})
    assert not any("state" in problem for problem in job.get_report()["verdict"]["problems"])
    assert_equals_pytorch(jobs, job, script)


@pytest.mark.parametrize("function", ["Schedule().get_rate", "lambda step: schedule.get_rate()"])
def test_resume_keeps_a_variable_that_a_schedule_reads(jobs, function):
    (jobs.directory / "schedule.py").write_text(SCHEDULE_MODULE)
    job_file = write_job(jobs, RATE_VARIABLES.format(function=function), SINGLE_WORKER)
    run_until_interruption(jobs, job_file, 6)
    job = jobs.run_job(job_file, overrides={"job.step_count": 10})
    assert not any("state" in problem for problem in job.get_report()["verdict"]["problems"])
    assert job.load_model()["counts"].tolist() == [3 * 1.0 + 7 * 0.5]


LAST_LOSS = """
model = UseCounts(1)
optimizer = SGD(model.parameters(), 0.3)
with Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        for target in trainer.iterate_batches(range(3)):
            loss = (model.counts - target).square().sum()
            trainer.minimize_loss(loss)
        if epoch == 1:
            wait_for_stop_signal()
        optimizer.param_groups[0]["lr"] = 0.1 * loss.item()
"""
PERSISTENT_LOADERS = """
class Samples(data.IterableDataset):
    def __iter__(self):
        yield from random.sample(range(20), 20)

torch.manual_seed(1)
loaders = [data.DataLoader(Samples(), 2, num_workers=1, persistent_workers=True) for _ in "ab"]
model = UseCounts(20)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for loader in 3 * loaders:
        for batch in trainer.iterate_batches(loader):
            trainer.minimize_loss(model(batch))
"""


@pytest.mark.parametrize(
    ("script", "interruption"),
    [(LAST_LOSS, STOP_SIGNAL), (PERSISTENT_LOADERS, 23)],
    ids=["loss_after_the_loop", "persistent_loaders"],
)
def test_unchanged_script_resumes(jobs, script, interruption):
    assert_resume_equals_pytorch(jobs, script, [interruption])


REPORTED_MEANS = """
model, count = UseCounts(1), 0
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for epoch in range(2):
        total = 0.0
        for batch in trainer.iterate_batches(range(5)):
            trainer.minimize_loss(model(0))
            total += batch
            count += 1
            if count % 4 == 0:
                trainer.average_metrics({"step": trainer.step_index})
                print("validated step", trainer.step_index)
        if not trainer.is_skipping:
            trainer.average_metrics({"total": total})
            print("reported total", total)
"""


def test_resume_reports_the_same_means_at_the_same_steps(jobs):
    job_file = write_job(jobs, REPORTED_MEANS, SINGLE_WORKER)
    run_until_interruption(jobs, job_file, 7)
    output = jobs.run_job(job_file).read_output()
    assert re.findall(r"validated step (\d+)", output)[-1:] == ["7"]
    assert re.findall(r"reported total (\S+)", output)[-1:] == ["10.0"]


TARGET_NETWORK = """
torch.seed()
model, target = (nn.Linear(4, 4, bias=False) for _ in range(2))
with Trainer(model, SGD(model.parameters(), 0.1), state={"target": target}) as trainer:
    target.load_state_dict(model.state_dict())
    for index in trainer.iterate_batches(range(6)):
        if (index, trainer.worker_index) == (3, 0) and not (DIRECTORY / "killed").exists():
            (DIRECTORY / "killed").touch()
            os.kill(os.getpid(), 9)
        error = (model.weight - target.weight).abs().max().item()
        (DIRECTORY / f"{trainer.worker_index}.error").write_text(str(error))
        trainer.minimize_loss(0 * model.weight.sum())
"""


def test_rollback_to_other_initial_weights_repeats_their_copy_into_the_state(jobs):
    settings = {
        "cluster.worker_count": 2,
        "checkpoint.interval_s": 3600,
        "checkpoint.rewind": False,
    }
    jobs.run_job(write_job(jobs, TARGET_NETWORK, settings))
    assert (jobs.directory / "killed").exists()
    assert [path.read_text() for path in jobs.directory.glob("*.error")] == ["0.0", "0.0"]
