"""A resume or a rollback gives the result of plain PyTorch, or is refused."""

import numpy as np
import pytest

from ltps.exchange.assignment import ExitCode
from tests.recovery.support import wait_for_next_event
from tests.support.scripts import (
    SINGLE_WORKER,
    STOP_SIGNAL,
    assert_equals_pytorch,
    assert_resume_equals_pytorch,
    run_until_interruption,
    wait_while_running,
    write_job,
)
from tests.training.settings import ROLLBACKS

TWO_EPOCHS = """
model = UseCounts(60)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for epoch in range(2):
        for batch in trainer.iterate_batches(loader):
            trainer.minimize_loss(model(batch))
"""
FILES_SHUFFLED_AFTER_VALIDATION = """
torch.manual_seed(1)
files = torch.arange(80).view(10, 8)
model = UseCounts(80)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for epoch in range(2):
        for index, file in enumerate(files[torch.randperm(10)]):
            if (epoch, index) == (1, 5):
                wait_for_stop_signal()
            for batch in trainer.iterate_batches(data.DataLoader(file, 2)):
                trainer.minimize_loss(model(batch))
        if not trainer.is_skipping:
            torch.rand(3)  # Unlike a validation, this uses no DataLoader and reports no metric.
"""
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
SHARED_ITERATOR = """
model = UseCounts(100)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    batches = trainer.iterate_batches(data.DataLoader(range(100)), epoch_count=math.inf)
    for period in range(3):
        for batch in itertools.islice(batches, 10):
            trainer.minimize_loss(model(batch))
"""
STATE_THAT_HOLDS_THE_MODEL = """
model = UseCounts(12)
wrapper = nn.ModuleDict({"online": model, "average": UseCounts(12)})
with Trainer(model, SGD(model.parameters(), 0.3), state={"wrapper": wrapper}) as trainer:
    for index in trainer.iterate_batches(range(12)):
        wrapper.average.counts.data.lerp_(model.counts.data, 0.1)
        trainer.minimize_loss(model(index) * (1 + wrapper.average.counts.data.sum()))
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
ROLLED_BACK_LOOP = """
torch.manual_seed(1)
model = nn.Embedding(50, 4, sparse=True)
model.register_buffer("positions", torch.arange(2.0))
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for index in trainer.iterate_batches(range(10)):
        if index == 5:
            (DIRECTORY / "waiting").touch()
            while not (DIRECTORY / "continue").exists():
                time.sleep(0.02)
        rows = model(torch.randperm(50)[:8])
        {statement}
        trainer.minimize_loss(nn.BCELoss()(rows.sigmoid(), torch.ones(8, 4)))
"""
SHUFFLE_BY_PASS_COUNT = """
from torchdata.stateful_dataloader import StatefulDataLoader

class Samples(data.IterableDataset):
    def __init__(self):
        self.pass_count = 0

    def __iter__(self):
        self.pass_count += 1
        yield from random.Random(self.pass_count).sample(range(60), 60)

loader = StatefulDataLoader(Samples(), 3)
"""
HIDDEN_GENERATOR = """
from torchdata.nodes import Batcher, Loader, SamplerWrapper

sampler = data.RandomSampler(range(60), generator=torch.Generator().manual_seed(1))

class Wrapper:
    def __iter__(self):
        return iter(sampler)

loader = Loader(Batcher(SamplerWrapper(Wrapper()), 3))
"""
NODES_PIPELINE = """
from torchdata.nodes import Batcher, Loader, SamplerWrapper

sampler = data.RandomSampler(range(60), generator=torch.Generator().manual_seed(1))
loader = Loader(Batcher(SamplerWrapper(sampler), 3))
"""
SHUFFLED_FILES = """
torch.manual_seed(1)
files = torch.arange(240).view(30, 8)
model = UseCounts(240)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for epoch in range(2):
        for index, file in enumerate(files[torch.randperm(30)]):
            if (epoch, index) == (1, 5):
                wait_for_stop_signal()
            for batch in trainer.iterate_batches(data.DataLoader(file, 2)):
                torch.rand(3)  # Advances the global generator, as dropout does.
                trainer.minimize_loss(model(batch))
"""
REORDERED_GROUP = """
model = nn.ModuleList([UseCounts(15), UseCounts(15)])
is_resumed = (DIRECTORY / "launched").exists()
(DIRECTORY / "launched").touch()
# The order of a set of names also differs between launches.
optimizer = SGD(list(model.parameters())[:: -1 if is_resumed else 1], 1.0)
scheduler = lr_scheduler.ExponentialLR(optimizer, 0.5)
with Trainer(model, optimizer, state={"scheduler": scheduler}) as trainer:
    for epoch in range(3):
        for index in trainer.iterate_batches(range(5)):
            trainer.minimize_loss(sum(module(5 * epoch + index) for module in model))
        if not trainer.is_finished:
            scheduler.step()
"""
RATE_FROM_STEP_INDEX = """
model = UseCounts(15)
optimizer = SGD(model.parameters(), 1.0)
with Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        optimizer.param_groups[0]["lr"] = 0.25 if trainer.step_index > 7 else 1.0
        for index in trainer.iterate_batches(range(5)):
            trainer.minimize_loss(model(5 * epoch + index))
"""
STEP_AFTER_LOOP = """
model = UseCounts(15)
optimizer = SGD(model.parameters(), 1.0)
scheduler = lr_scheduler.ExponentialLR(optimizer, 0.5)
with Trainer(model, optimizer, state={"scheduler": scheduler}) as trainer:
    for epoch in range(3):
        for index, batch in enumerate(trainer.iterate_batches(data.DataLoader(range(5)))):
            model(5 * epoch + batch).backward()
            if index % 2:
                trainer.step()
        trainer.step()  # Applies the fifth batch.
        wait_for_stop_signal()
        scheduler.step()
"""
STEP_AFTER_BREAK = STEP_AFTER_LOOP.replace("DataLoader(range(5))", "DataLoader(range(9))").replace(
    "        trainer.step()  #",
    "            if index == 4:\n                break\n        trainer.step()  #",
)


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("rows = rows / rows.norm(dim=1, keepdim=True)", id="normalized_rows"),
        pytest.param("model.positions = torch.arange(4.0)", id="resized_buffer"),
    ],
)
def test_job_survives_a_lost_server(jobs, statement):
    script = ROLLED_BACK_LOOP.format(statement=statement)
    settings = SINGLE_WORKER | ROLLBACKS | {"cluster.shard_count": 3}
    job = jobs.start_job(write_job(jobs, script, settings))
    wait_while_running(job, (jobs.directory / "waiting").exists)
    first_generation = job.wait_for_event("generation_started")
    job.signal_node("server:1")
    wait_for_next_event(job, "generation_started", first_generation["time"])
    (jobs.directory / "continue").touch()
    job.wait_for_exit()
    assert_equals_pytorch(jobs, job, script)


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


def test_edited_initial_rate_outlasts_the_next_scheduler_step(jobs):
    script = """
    model = UseCounts(15)
    optimizer = SGD(model.parameters(), float(os.environ.get("RATE", 1)))
    scheduler = lr_scheduler.LambdaLR(optimizer, lambda count: 0.5**count)
    with Trainer(model, optimizer, state={"scheduler": scheduler}) as trainer:
        for epoch in range(3):
            for index in trainer.iterate_batches(range(5)):
                trainer.minimize_loss(model(5 * epoch + index))
            if not trainer.is_finished:
                scheduler.step()
    """
    job_file = write_job(jobs, script, SINGLE_WORKER)
    run_until_interruption(jobs, job_file, 7)
    job = jobs.run_job(job_file, overrides={"job.step_count": 15}, environment={"RATE": "0.1"})
    expected = [(1 if step < 7 else 0.1) * 0.5 ** (step // 5) for step in range(15)]
    np.testing.assert_allclose(job.load_model()["counts"], expected, rtol=1e-5)


@pytest.mark.parametrize(
    ("script", "interruptions"),
    [
        pytest.param(STATEFUL_STREAM, [8, 9, 14], id="repeated_resumes"),
        pytest.param(SHUFFLE_BY_PASS_COUNT + TWO_EPOCHS, [28], id="state_dict_without_order"),
        pytest.param(
            NODES_PIPELINE + TWO_EPOCHS.replace("(2)", "(7)"), [28, 128], id="nodes_pipeline"
        ),
        pytest.param(SHUFFLED_FILES, [STOP_SIGNAL], id="shuffled_files"),
        pytest.param(MOVING_AVERAGE, [6], id="state_object_created_later"),
        pytest.param(PERSISTENT_LOADERS, [23], id="persistent_loaders"),
        pytest.param(SHARED_ITERATOR, [24], id="shared_iterator"),
        pytest.param(REORDERED_GROUP, [7], id="group_order"),
        pytest.param(RATE_FROM_STEP_INDEX, [12], id="step_index"),
        pytest.param(STATE_THAT_HOLDS_THE_MODEL, [6], id="wrapper_in_state"),
        pytest.param(STEP_AFTER_LOOP, [STOP_SIGNAL], id="step_after_loop"),
        pytest.param(STEP_AFTER_BREAK, [STOP_SIGNAL], id="step_after_break"),
    ],
)
def test_resume_equals_pytorch(jobs, script, interruptions):
    assert_resume_equals_pytorch(jobs, script, interruptions)


@pytest.mark.parametrize(
    "loops",
    [
        TWO_EPOCHS.replace("(2)", "(7)"),
        TWO_EPOCHS.replace("(2)", "(1)").replace("(loader)", "(loader, 7)"),
    ],
    ids=["epoch_loop", "epoch_count"],
)
def test_order_that_neither_a_state_dict_nor_a_replay_restores_is_refused(jobs, loops):
    job_file = write_job(jobs, HIDDEN_GENERATOR + loops, SINGLE_WORKER)
    run_until_interruption(jobs, job_file, 128)
    job = jobs.start_job(job_file, "--resume")
    job.wait_for_exit(ExitCode.INVALID_INPUT)
    assert "cannot continue epoch 6" in job.read_output()
    assert job.get_status()["saved_step"] == 128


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
    job_file = write_job(jobs, script, {"transport.encoding": None})
    run_until_interruption(jobs, job_file, 6)
    job = run_until_interruption(jobs, job_file, 12)
    np.testing.assert_allclose(job.load_model()["counts"], 12 * np.sqrt(np.arange(200)), rtol=1e-5)


def test_file_order_that_follows_unobserved_skipped_draws_is_refused(jobs):
    job_file = write_job(jobs, FILES_SHUFFLED_AFTER_VALIDATION, SINGLE_WORKER)
    step = run_until_interruption(jobs, job_file, STOP_SIGNAL).get_status()["saved_step"]
    job = jobs.run_job(job_file, ExitCode.INVALID_INPUT)
    assert "is_skipping" in job.read_output().splitlines()[-1]
    assert job.get_status()["saved_step"] == step == 60
    script = FILES_SHUFFLED_AFTER_VALIDATION.replace("not trainer.is_skipping", "True")
    job = jobs.start_job(write_job(jobs, script, SINGLE_WORKER), "--resume")
    job.wait_for_exit()
    assert_equals_pytorch(jobs, job, FILES_SHUFFLED_AFTER_VALIDATION)
