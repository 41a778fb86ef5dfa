"""A job that has saved a checkpoint must be able to resume from it, and to roll back to it."""

import numpy as np
import pytest

from tests.known_issues.support import (
    SINGLE_WORKER,
    assert_equals_pytorch,
    assert_resume_equals_pytorch,
    create_case,
    mark_known_issue,
    run_until_interruption,
    run_with_rollback,
    write_job,
)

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
STATEFUL_STREAM = """
from torchdata.stateful_dataloader import StatefulDataLoader

class Samples(data.IterableDataset):
    def __iter__(self):
        yield from range(20)

model = UseCounts(20)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for batch in trainer.iterate_batches(StatefulDataLoader(Samples())):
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
        create_case(
            "second_resume", "the loader's state is counted twice", STATEFUL_STREAM, [8, 14]
        ),
    ],
)
def test_unchanged_script_resumes(jobs, script, interruptions):
    assert_resume_equals_pytorch(jobs, script, interruptions)


@mark_known_issue("loading the parameters in `state` counts as changing them")
def test_script_whose_state_contains_the_model_resumes(jobs):
    script = """
    model = UseCounts(200)
    state = {"models": nn.ModuleList([model, torch.optim.swa_utils.AveragedModel(model)])}
    with Trainer(model, SGD(model.parameters(), 1.0), state=state) as trainer:
        for _ in trainer.iterate_batches(range(12)):
            model.counts.backward(-torch.arange(200).sqrt())
            trainer.step()
            state["models"][1].update_parameters(model)
    """
    job_file = write_job(jobs, script)
    run_until_interruption(jobs, job_file, 6)
    job = run_until_interruption(jobs, job_file, 12)
    np.testing.assert_allclose(job.load_model()["counts"], 12 * np.sqrt(np.arange(200)), rtol=1e-5)


ROLLED_BACK_LOOP = """
torch.manual_seed(1)
model = nn.Embedding(50, 4, sparse=True)
model.register_buffer("positions", torch.arange(2.0))
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for index in trainer.iterate_batches(range(10)):
        if index == 5:
            wait_for_fault()
        rows = model(torch.randperm(50)[:8])
        {statement}
        trainer.minimize_loss(nn.BCELoss()(rows.sigmoid(), torch.ones(8, 4)))
"""


@pytest.mark.parametrize(
    "statement",
    [
        create_case(
            "normalized_rows",
            "the interrupted step's lookups return zeros",
            "rows = rows / rows.norm(dim=1, keepdim=True)",
        ),
        create_case(
            "resized_buffer",
            "the checkpoint is taken for that of another model",
            "model.positions = torch.arange(4.0)",
        ),
    ],
)
def test_job_survives_a_lost_server(jobs, statement):
    script = ROLLED_BACK_LOOP.format(statement=statement)
    assert_equals_pytorch(jobs, run_with_rollback(jobs, script), script)


@mark_known_issue("replaying a stream counts as a stall")
def test_replay_may_outlast_the_stall_timeout(jobs):
    script = """
    class Samples:
        def __iter__(self):
            for index in range(102):
                time.sleep(float(os.environ.get("READ_TIME_S", 0)))
                yield index

    model = UseCounts(102)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for index in trainer.iterate_batches(Samples()):
            trainer.minimize_loss(model(index))
    """
    job_file = write_job(jobs, script, SINGLE_WORKER)
    run_until_interruption(jobs, job_file, 100)
    timeouts = {"cluster.stall_timeout_s": 15, "cluster.failure_timeout_s": 3}
    job = jobs.start_job(
        job_file, "--resume", overrides=timeouts, environment={"READ_TIME_S": "0.25"}
    )
    job.wait_for_exit()
    np.testing.assert_array_equal(job.load_model()["counts"], 1)
