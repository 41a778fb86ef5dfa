"""No value in a script's variables may crash a step, a checkpoint or a resume."""

import pytest

from tests.support.scripts import (
    STOP_SIGNAL,
    assert_equals_pytorch,
    assert_resume_equals_pytorch,
    run_with_rollback,
)

UNSAVED_VALUES = """
import collections, datetime, threading
import numpy as np

period = np.timedelta64(1, "D")
names = [os.fsdecode(b"caf\\xe9.png"), "tea.png"]
pool = collections.deque([torch.ones(1)] * 200, maxlen=200)
activations, is_done = {}, threading.Event()

def square(values):
    activations["hidden"] = values * values
    return activations["hidden"]

def refill_pool():
    while not is_done.wait(0.0001):
        pool.append(torch.ones(1))

threading.Thread(target=refill_pool, daemon=True).start()
model = UseCounts(6)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for index in trainer.iterate_batches(range(6)):
        row = [index, datetime.datetime.now(), *range(40)]
        factor = torch.func.vmap(square)(pool[-1]).sum() * len(names[index % 2]) * len(activations)
        trainer.minimize_loss(factor * model(index))
        if index == 2:
            wait_for_stop_signal()
is_done.set()
"""
TRACKED_TENSOR = """
model = UseCounts(1)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for epoch in range(2):
        delta = torch.zeros(1, requires_grad=True)
        for target in trainer.iterate_batches(range(1, 5)):
            trainer.minimize_loss((model.counts + delta - target).square().sum())
            delta.data.add_(0.05 * delta.grad)
            delta.grad.zero_()
"""
EXPANDED_TENSOR = """
model, offset = UseCounts(2), torch.zeros(1).expand(2)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for target in trainer.iterate_batches(range(1, 7)):
        trainer.minimize_loss((model.counts + offset - target).square().sum())
        offset = offset + 0.1 * target
        if target == 3 and not (DIRECTORY / "continue").exists():
            wait_for_fault()
"""


@pytest.mark.parametrize(
    ("script", "interruption"),
    [(UNSAVED_VALUES, STOP_SIGNAL), (TRACKED_TENSOR, 6)],
    ids=["unsaved_values", "tracked_tensor"],
)
def test_resume_with_unusual_variables_equals_pytorch(jobs, script, interruption):
    assert_resume_equals_pytorch(jobs, script, [interruption])


def test_rollback_restores_a_first_value_that_cannot_be_written(jobs):
    job = run_with_rollback(jobs, EXPANDED_TENSOR, {"checkpoint.interval_s": 3600})
    assert_equals_pytorch(jobs, job, EXPANDED_TENSOR)
