"""Resumes with changed settings, and the limits of replaying and of reading ahead."""

import itertools
import math
import weakref

import pytest
import torch
from torch.utils.data import DataLoader, DistributedSampler

import ltps
from ltps.exchange.assignment import WorkerState
from ltps.torch.restore.serialization import encode_tensors, encode_value
from ltps.worker.client import WorkerClient
from tests.training.scripted_client import ScriptedClient
from tests.training.scripts.data_cases import ITEMS, Augmented, Case, ChunkShuffler

pytestmark = pytest.mark.usefixtures("frozen_heap")


def open_trainer(**options):
    model = torch.nn.Embedding(1, 1, sparse=True)
    return ltps.torch.Trainer(model, torch.optim.SGD(model.parameters()), **options)


def train_samples(client, build_loader, stop_step=None, epoch_count=1, **options):
    """Return the trained samples, in order."""

    def run_script():
        with open_trainer(**options) as trainer:
            for batch in trainer.iterate_batches(build_loader(), epoch_count):
                client.next_record = batch.tolist()
                torch.rand(3)  # As dropout does.
                trainer.step()
                if trainer.step_index + 1 == stop_step:
                    break

    return list(itertools.chain(*client.run_script(run_script).values()))


@pytest.mark.parametrize(
    ("build_loader", "sizes"),
    [
        (lambda size: DataLoader(ITEMS, size, shuffle=True), [4, 3, 5]),
        (lambda size: DataLoader(ITEMS, size, shuffle=True, num_workers=1), [4, 3, 5]),
        (lambda size: DataLoader(ChunkShuffler("random", 10), size), [4, 3, 5]),
        (lambda size: DataLoader(ChunkShuffler("torch", 10), size), [4, 3, 5]),
        (lambda size: torch.tensor(ITEMS).split(size), [4, 2, 3]),
    ],
)
def test_resume_with_another_batch_size_reads_each_sample_once(build_loader, sizes):
    client = ScriptedClient({2: "step_count", 4: "preemption", 5: "rollback"})
    sizes = itertools.chain(sizes, itertools.repeat(sizes[-1]))
    assert sorted(train_samples(client, lambda: build_loader(next(sizes)))) == list(ITEMS)


@pytest.mark.parametrize("option", ["batch_size", "num_workers"])
def test_change_that_a_stream_cannot_follow_is_refused(option):
    values = iter([2, 1])

    def build_loader():
        options = {"batch_size": 2, "num_workers": 2, option: next(values)}
        return DataLoader(ChunkShuffler("random", 10), **options)

    with pytest.raises(ValueError, match=f"{option}=1; finish that epoch with {option}=2"):
        train_samples(ScriptedClient({3: "step_count"}), build_loader)


@pytest.mark.parametrize("new_count", [1, 3])
def test_resume_with_another_worker_count_reads_each_sample_once(new_count):
    def train_partition(index, count, state=None, stop_step=None):
        client = ScriptedClient({}, index, count, state)
        loader = DataLoader(range(48), 3, sampler=DistributedSampler(range(48), count, index))
        samples.extend(train_samples(client, lambda: loader, stop_step))
        return client.saved_state

    samples = []
    states = [train_partition(index, 2, stop_step=2) for index in range(2)]
    for index in range(new_count):
        train_partition(index, new_count, states[index % 2])
    assert sorted(samples) == list(range(48))


@pytest.mark.parametrize(
    "build_loader",
    [
        lambda index, count: DataLoader(torch.arange(48).chunk(count)[index], 3),
        lambda index, count: DataLoader(ChunkShuffler("random", 10), 3),
    ],
)
def test_another_worker_count_needs_a_distributed_sampler_within_an_epoch(build_loader):
    client = ScriptedClient({}, 0, 2)
    train_samples(client, lambda: build_loader(0, 2), stop_step=2)
    with pytest.raises(ValueError, match=r"finish that epoch with cluster\.worker_count=2"):
        train_samples(ScriptedClient({}, 0, 3, client.saved_state), lambda: build_loader(0, 3))


class ShuffleBuffer(torch.utils.data.IterableDataset):
    def __iter__(self):
        items = list(range(60))
        while items:
            yield items.pop(int(torch.randint(len(items), ())))


def test_stream_that_shares_a_generator_has_a_small_log_and_reads_each_sample_once():
    faults = {
        10: "preemption",
        17: "step_count",
        30: "checkpoint",
        40: "rollback",
        45: "step_count",
    }
    client = ScriptedClient(faults, worker_count=512)
    assert sorted(train_samples(client, lambda: DataLoader(ShuffleBuffer()))) == list(range(60))
    assert len(client.saved_state.trainer_state) < 150_000


@pytest.mark.parametrize("faults", [{4: "step_count", 30: "preemption"}, {24: "step_count"}])
def test_persistent_processes_keep_their_random_numbers_without_earlier_epochs(faults, monkeypatch):
    def build_loader():
        Case().seed_generators(0)
        return DataLoader(Augmented("random"), 2, True, num_workers=2, persistent_workers=True)

    monkeypatch.setattr(WorkerClient.script_clock, "replayed_batch_count", 0)
    samples = train_samples(ScriptedClient(faults), build_loader, epoch_count=3)
    assert WorkerClient.script_clock.replayed_batch_count == sum(
        min(step % 12 or 12, 9) for step in faults
    )
    assert samples == train_samples(ScriptedClient({}), build_loader, epoch_count=3)
    assert len({sample // 100 for sample in samples}) == len(samples) == 3 * len(ITEMS)


def test_restore_reloads_each_trained_batch_of_the_epoch_once():
    loaded = []

    def collate(items):
        loaded.extend(items)
        return torch.tensor(items)

    client = ScriptedClient({28: "step_count"})
    samples = train_samples(client, lambda: DataLoader(ITEMS, collate_fn=collate), epoch_count=2)
    assert samples == 2 * list(ITEMS)
    assert loaded == [*samples[:28], *ITEMS]


@pytest.mark.parametrize("ending", ["break", "islice"])
def test_killed_worker_ends_a_counting_loop_with_the_others(ending):
    client = ScriptedClient({2: "kill", 6: "checkpoint", 8: "kill"})

    def run_script():
        with open_trainer() as trainer:
            for _ in range(2):
                batches = trainer.iterate_batches(range(100))
                for index, batch in enumerate(itertools.islice(batches, 10 + (ending == "break"))):
                    client.next_record = batch
                    trainer.step()
                    if index == 9 and ending == "break":
                        break

    steps = client.run_script(run_script)
    assert (max(steps), steps[19]) == (19, 9)


def test_break_releases_the_iterator_and_its_batches():
    events, references = [], []

    class Stream:
        def __iter__(self):
            try:
                yield from torch.zeros(3, 1, dtype=torch.int64)
                raise OSError("the script never asks for this batch")
            finally:
                events.append("closed")

    def get_ids(batch):
        references.append(weakref.ref(batch))
        return {"weight": batch}

    def run_script():
        with open_trainer(get_ids=get_ids) as trainer:
            for step_count in (1, 3):
                # The snapshots of the latest steps refer to a batch that a variable has held.
                for _ in map(len, itertools.islice(trainer.iterate_batches(Stream()), step_count)):
                    trainer.step()
                events.append(sum(reference() is not None for reference in references))

    ScriptedClient({}).run_script(run_script)
    assert (events, len(references)) == (["closed", 0] * 2, 4)


def test_batch_that_holds_a_resource_is_not_read_ahead(tmp_path):
    class Files:
        def __iter__(self):
            for _ in range(4):
                with (tmp_path / "data").open("w") as file:
                    yield {"file": file}

    def run_script():
        with open_trainer(get_ids=lambda batch: {}) as trainer:
            for batch in trainer.iterate_batches(Files()):
                trainer.step()
                assert not batch["file"].closed

    assert len(ScriptedClient({}).run_script(run_script)) == 4


def test_empty_partition_ends_unlimited_epochs():
    assert train_samples(ScriptedClient({}), list, epoch_count=math.inf) == []


def test_generator_is_refused():
    with pytest.raises(TypeError, match="generator cannot be read again"):
        train_samples(ScriptedClient({}), lambda: (item for item in ITEMS))


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, [1, 7, 6, 4, 9, 2]),
        ({"num_workers": 1, "persistent_workers": True}, [1, 3, 8, 7, 0, 6]),
    ],
)
def test_position_of_release_0_1_continues_its_order(options, expected):
    cursor = {"epoch": 0, "batch_index": 2, "generator_states": [], "source_state": None}
    position = {"cursor": cursor, "batches_per_step": 1, "partition": (0, 1)}
    values = {
        "trainer": {"position": position, "divergence": {}},
        "rng": torch.get_rng_state(),
        "state": encode_value({}, "state"),
    }
    state = WorkerState(2, encode_tensors({}), encode_value(values, "checkpoint"))
    client = ScriptedClient({}, saved_state=state)
    samples = train_samples(client, lambda: DataLoader(range(10), 2, shuffle=True, **options))
    assert samples == expected


class ReversedBatchSampler(torch.utils.data.BatchSampler):
    def __iter__(self):
        return reversed(list(super().__iter__()))


def train_with_2_and_then_3_workers(batch_sampler_class):
    samples, state = [], None
    for count, stop_step in (2, 2), (3, None):
        for client in [ScriptedClient({}, index, count, state) for index in range(count)]:
            sampler = DistributedSampler(range(48), count, client.wait_for_identity().index)
            loader = DataLoader(range(48), batch_sampler=batch_sampler_class(sampler, 4, False))
            samples += train_samples(client, lambda loader=loader: loader, stop_step)
        state = client.saved_state
    return sorted(samples)


def test_consumed_samples_need_not_be_a_multiple_of_the_new_worker_count():
    assert train_with_2_and_then_3_workers(torch.utils.data.BatchSampler) == list(range(48))


def test_another_worker_count_is_refused_if_batches_reorder_the_samples():
    with pytest.raises(ValueError, match=r"finish that epoch with cluster\.worker_count=2"):
        train_with_2_and_then_3_workers(ReversedBatchSampler)


def test_empty_epoch_does_not_end_the_later_ones():
    class Passes:
        counts = iter([2, 0, 3])

        def __iter__(self):
            return iter(torch.arange(next(self.counts))[:, None])

    assert train_samples(ScriptedClient({}), Passes, epoch_count=3) == [0, 1, 0, 1, 2]
