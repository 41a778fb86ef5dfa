import pytest
import torch
from torch import optim

from ltps.torch.model.schedule import Schedule
from tests.training.scripts.feature_cases import SCHEDULERS, STEP_COUNT


def build_scheduler(name):
    return SCHEDULERS[name](optim.Adam([torch.zeros(1, requires_grad=True)], lr=0.1))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("name", SCHEDULERS)
def test_hyperparameters_depend_only_on_the_step(name):
    scheduler, expected = build_scheduler(name), []
    for _ in range(STEP_COUNT):
        group = scheduler.optimizer.param_groups[0]
        expected.append((group["lr"], list(group["betas"])))
        scheduler.optimizer.step()
        scheduler.step()

    scheduler = build_scheduler(name)
    schedule = Schedule([scheduler.optimizer], [scheduler])
    schedule.disable_local_updates()
    for step in [0, 1, 2, 9, 2, 3, 6, 11, 7, 1, 5, 0, 10]:
        schedule.seek_step(step)
        [options] = schedule.get_hyperparameters()
        assert (options["lr"], options["betas"]) == expected[step]
        if step in (2, 6):
            schedule.save_snapshot()


@pytest.mark.parametrize("name", ["step_lr", "chained_lr"])
@pytest.mark.parametrize(
    ("misuse", "message"),
    [
        (lambda scheduler: scheduler.step(), r"remove scheduler\.step"),
        (
            lambda scheduler: setattr(scheduler, "base_lrs", [0.01]),
            "changes to its attributes",
        ),
        (lambda scheduler: scheduler.optimizer.step(), r"replace Adam\.step\(\) with trainer"),
        (
            lambda scheduler: scheduler.optimizer.add_param_group({"params": [torch.zeros(1)]}),
            "add_param_group",
        ),
    ],
)
def test_local_updates_are_refused(name, misuse, message):
    scheduler = build_scheduler(name)
    schedule = Schedule([scheduler.optimizer], [scheduler])
    schedule.disable_local_updates()
    with pytest.raises(RuntimeError, match=message):
        misuse(scheduler)
        schedule.get_hyperparameters()


def test_inner_scheduler_of_a_wrapper_keeps_its_optimizer_after_a_rollback():
    class Wrapper(optim.lr_scheduler.LRScheduler):
        def __init__(self, optimizer):
            self.optimizer, self.inner = optimizer, optim.lr_scheduler.ExponentialLR(optimizer, 0.5)

        def step(self):
            self.inner.step()

    optimizer = optim.SGD([torch.ones(1)], 1)
    schedule = Schedule([optimizer], [Wrapper(optimizer)])
    schedule.disable_local_updates()
    for step in 3, 1, 4:
        schedule.seek_step(step)
        assert schedule.get_hyperparameters()[0]["lr"] == 0.5**step


def test_one_cycle_holds_its_last_value():
    optimizer = torch.optim.SGD([torch.ones(1)])
    schedule = Schedule([optimizer], [optim.lr_scheduler.OneCycleLR(optimizer, 1, total_steps=10)])
    schedule.disable_local_updates()
    schedule.seek_step(9)
    expected = schedule.get_hyperparameters()
    schedule.seek_step(15)
    assert schedule.get_hyperparameters() == expected


@pytest.mark.parametrize(
    "build_scheduler",
    [
        lambda optimizer, length: optim.lr_scheduler.StepLR(optimizer, 3 * length),
        lambda optimizer, length: optim.lr_scheduler.CosineAnnealingLR(optimizer, 10 * length),
        lambda optimizer, length: optim.lr_scheduler.ExponentialLR(optimizer, 0.7 ** (1 / length)),
        lambda optimizer, length: optim.lr_scheduler.OneCycleLR(optimizer, 1, 10 * length),
    ],
)
@pytest.mark.parametrize("epoch_length", [1, 50])
def test_scheduler_that_counts_epochs_is_reported(build_scheduler, epoch_length):
    optimizer, warnings = optim.SGD([torch.ones(1)]), []
    schedulers = [build_scheduler(optimizer, epoch_length)]
    schedule = Schedule([optimizer], schedulers, emit_notice=warnings.append)
    schedule.disable_local_updates()
    schedule.seek_step(10 * 50)
    assert ["count epochs" in item.message for item in warnings] == [True] * (epoch_length == 1)
    assert all(item.may_harm_model for item in warnings)
