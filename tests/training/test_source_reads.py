"""Without any fault, a script reads what it would in PyTorch, or gets an error."""

import itertools
import random

import numpy as np
import pydantic
import pytest
import torch
from torch.utils.data import DataLoader

from ltps.torch.data import random_log
from tests.support.scripts import SINGLE_WORKER, assert_equals_pytorch, write_job
from tests.training.scripted_client import ScriptedClient
from tests.training.scripts.data_cases import DRAWS, Case
from tests.training.test_loader_positions import open_trainer
from tests.training.test_replay_digest import Samples, Stream

pytestmark = pytest.mark.usefixtures("frozen_heap")

STREAMS = """
class Stream:
    def __init__(self, create_iterator):
        self.create_iterator = create_iterator

    def __iter__(self):
        return self.create_iterator()

class EpochSamples:
    index = -1

    def set_epoch(self, epoch):
        self.index = epoch

    def __iter__(self):
        yield self.index

def train_batches(name, batches):
    for index in batches:
        torch.rand(3)  # Advances the global generator, as dropout does.
        trainer.minimize_loss(model[name](index))
        state["level"] += 1

torch.manual_seed(1)
names = ["curriculum", "continued", "shared_generator", "first", "second"]
model, state = nn.ModuleDict({name: UseCounts(20) for name in names}), {"level": 0}
lines, datasets = iter(range(20)), {name: EpochSamples() for name in ("first", "second")}
with Trainer(model, SGD(model.parameters(), 1.0), state=state) as trainer:
    for epoch in range(3):
        for dataset in datasets.values():
            dataset.set_epoch(epoch)
        for name, dataset in datasets.items():
            train_batches(name, trainer.iterate_batches(dataset))
    curriculum = Stream(lambda: (state["level"] for _ in range(10)))
    train_batches("curriculum", trainer.iterate_batches(curriculum))
    for _ in range(4):
        batches = trainer.iterate_batches(Stream(lambda: (line for line in lines)))
        train_batches("continued", itertools.islice(batches, 3))
    draws = Stream(lambda: (torch.randint(20, ()) for _ in range(280)))
    train_batches("shared_generator", trainer.iterate_batches(draws))
"""


def test_streams_yield_what_they_do_in_pytorch(jobs):
    job = jobs.run_job(write_job(jobs, STREAMS, {"cluster.worker_count": 1}))
    assert_equals_pytorch(jobs, job, STREAMS)


def test_dataset_gets_its_epoch_although_the_script_mentions_set_epoch(jobs):
    script = """
    class Samples(data.IterableDataset):
        index = -1

        def set_epoch(self, epoch):
            self.index = epoch

        def __iter__(self):
            yield self.index

    def prepare_validation(sampler):
        sampler.set_epoch(0)

    model, loader, fixed = UseCounts(6), data.DataLoader(Samples()), Samples()
    fixed.set_epoch(5)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for source in loader, loader, loader, fixed:
            for batch in trainer.iterate_batches(source):
                trainer.minimize_loss(model(batch))
    """
    job = jobs.run_job(write_job(jobs, script, SINGLE_WORKER))
    assert job.load_model()["counts"].tolist() == [1, 1, 1, 0, 0, 1]


def test_read_ahead_stays_within_the_usual_descriptor_limit(jobs):
    script = """
    loader = data.DataLoader([[index % 4] * 50 for index in range(60)], num_workers=1)
    model = nn.Embedding.from_pretrained(torch.zeros(4, 1), freeze=False, sparse=True)
    optimizer = SGD(model.parameters(), 1.0)
    with Trainer(model, optimizer, get_ids=lambda columns: {"weight": columns[0]}) as trainer:
        for batch_count, columns in enumerate(trainer.iterate_batches(loader), 1):
            (-model(columns[0]).sum()).backward()
            if batch_count % 12 == 0:
                trainer.step()
    """
    job_file = write_job(jobs, script, {"cluster.worker_count": 1})
    job = jobs.run_job(job_file, command_prefix=["prlimit", "--nofile=1024:"])
    np.testing.assert_array_equal(job.load_model()["weight"], 15)


def assert_same_records(run_loops, faults=()):
    """`run_loops(iterate_batches, train_batch)` must pass equal values with and without ltps."""
    client, expected = ScriptedClient(faults), []
    client.get_partition = lambda step: 0
    run_loops(lambda source: source, expected.append)

    def run_script():
        def train_batch(record):
            client.next_record = record
            trainer.step()

        with open_trainer(get_ids=lambda batch: {}) as trainer:
            run_loops(trainer.iterate_batches, train_batch)

    assert list(client.run_script(run_script).values()) == expected


@pytest.mark.parametrize("kind", ["stream", "map_style", "sampler"])
def test_source_with_get_ids_continues_after_a_break_and_sees_current_variables(kind):
    def run_loops(iterate_batches, train_batch):
        level = 0
        items = (index + 100 * level for index in range(100))
        loader = {
            "stream": DataLoader(Stream(lambda: (item for item in items))),
            "map_style": DataLoader(Samples(lambda _: next(items))),
            "sampler": DataLoader(range(9999), sampler=Stream(lambda: items), num_workers=1),
        }[kind]
        for _ in range(3):
            for batch in itertools.islice(iterate_batches(loader), 4):
                train_batch(int(batch))
                level += 1

    assert_same_records(run_loops)


def test_list_that_the_loop_changes_yields_its_current_items():
    def run_loops(iterate_batches, train_batch):
        batches = [1, 2, 3]
        for batch in iterate_batches(batches):
            train_batch(batch)
            if batch == 1:
                batches[1] = 5
            elif batch == 3:
                batches += [7, 8]
            elif batch == 7:
                batches.pop()

    assert_same_records(run_loops)


def test_uncopyable_batch_in_a_reused_buffer_is_not_overwritten():
    client, id_buffer, values = ScriptedClient({}), torch.tensor([0]), []
    client.get_partition = lambda step: 0

    def load_batch(partition, step):
        if step == 6:
            raise StopIteration
        return id_buffer.fill_(step), {"a set"} if step > 1 else None

    def run_script():
        with open_trainer(get_ids=lambda batch: {"weight": batch[0] * 0}) as trainer:
            for ids, _ in trainer.iterate_batches(load_batch):
                trainer.step()
                values.append(int(ids))

    client.run_script(run_script)
    assert values == list(range(6))


@pytest.mark.parametrize("is_reseeded", [False, True])
@pytest.mark.parametrize("name", DRAWS)
def test_stream_that_shares_a_generator_draws_pytorchs_numbers(name, is_reseeded):
    set_seed = {"torch": torch.manual_seed, "numpy": np.random.seed, "random": random.seed}[name]

    def run_loops(iterate_batches, train_batch):
        Case().seed_generators(0)
        for index, number in iterate_batches(
            Stream(lambda: ((i, DRAWS[name]()) for i in range(400)))
        ):
            if is_reseeded and index % 50 == 0:
                set_seed(index)
            torch.randn(1 + index**2 % 3000), np.random.randn(index), random.gauss()
            train_batch((number, random.getrandbits(64 * index + 1) % 1000))

    assert_same_records(run_loops, {300: "checkpoint", 310: "rollback", 390: "step_count"})


def test_log_of_a_shared_generator_is_bounded(monkeypatch):
    def run_loops(iterate_batches, train_batch):
        for index in iterate_batches(Stream(lambda: (random.randrange(10**9) for _ in range(50)))):
            random.seed(index)
            train_batch(None)

    monkeypatch.setattr(random_log, "MAX_LOG_BYTES", 50_000)
    with pytest.raises(RuntimeError, match=r"both use the random generators \['random'\]"):
        assert_same_records(run_loops)


def zip_loops(iterate_batches, train_batch):
    for pair in zip(iterate_batches(range(6)), iterate_batches(range(6, 12)), strict=True):
        train_batch(pair)


def nest_loops(iterate_batches, train_batch):
    for index in iterate_batches(range(6)):
        train_batch(index)
        list(iterate_batches(range(2)))


def continue_after_error(iterate_batches, train_batch):
    batches = iter(iterate_batches(DataLoader(Samples(lambda index: 1 / (index - 2)))))
    with pytest.raises(ZeroDivisionError):
        list(map(train_batch, batches))
    list(map(train_batch, batches))


@pytest.mark.parametrize("run_loops", [zip_loops, nest_loops, continue_after_error])
def test_loop_that_cannot_continue_is_refused(run_loops):
    with pytest.raises(RuntimeError, match="iterate_batches cannot continue after"):
        assert_same_records(run_loops)


def test_metaclass_still_sees_the_variables_around_its_class():
    def run_loops(iterate_batches, train_batch):
        size_type = int

        class Options(pydantic.BaseModel):
            size: "size_type"

        for index in iterate_batches(range(2)):
            train_batch((index, Options.model_fields["size"].annotation is size_type))

    assert_same_records(run_loops)


def test_other_object_with_set_epoch_keeps_its_attributes_and_compiles():
    def run_loops(iterate_batches, train_batch):
        class Annealer:
            def set_epoch(self, epoch):
                self.weight = 0.5**epoch

        def scale_loss(loss):
            annealer.set_epoch(2)
            return loss * annealer.weight

        (annealer := Annealer()).set_epoch(1)
        compiled = torch.compile(scale_loss, backend="eager", fullgraph=True)
        for _ in iterate_batches(range(2)):
            train_batch((list(vars(annealer)), compiled(torch.ones(())).item()))
        assert vars(annealer) == {"weight": 0.25}

    assert_same_records(run_loops)
