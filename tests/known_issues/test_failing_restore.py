"""A job that has saved a checkpoint must be able to resume from it, and to roll back to it."""

import pytest

from tests.known_issues.support import create_case
from tests.support.scripts import assert_resume_equals_pytorch

MOVING_AVERAGE = """
from torch.optim.swa_utils import AveragedModel

model = UseCounts(12)
state = {"average": None}
with Trainer(model, SGD(model.parameters(), 0.3), state=state) as trainer:
    for index in trainer.iterate_batches(range(12)):
        trainer.minimize_loss(model(index))
        if state["average"] is None:
            state["average"] = AveragedModel(model)
        state["average"].update_parameters(model)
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
    ("script", "interruptions"),
    [
        create_case(
            "state_object_created_later",
            "the object is restored as its state_dict",
            MOVING_AVERAGE,
            [6],
        ),
        create_case(
            "persistent_loaders", "the replay has other loader seeds", PERSISTENT_LOADERS, [23]
        ),
    ],
)
def test_unchanged_script_resumes(jobs, script, interruptions):
    assert_resume_equals_pytorch(jobs, script, interruptions)
