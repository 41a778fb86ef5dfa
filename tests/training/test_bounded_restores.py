"""A restore loads a number of batches that does not depend on the position."""

import itertools
import multiprocessing
import random

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader, Dataset, IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from ltps.analysis.status import read_status
from ltps.config.loading import ConfigError
from tests.support.jobs import run_ltps, wait_until
from tests.support.scripts import write_job
from tests.training.scripted_client import ScriptedClient
from tests.training.scripts.data_cases import Case
from tests.training.test_epoch_decisions import train_script
from tests.training.test_loader_positions import open_trainer
from tests.training.test_replay_digest import UNSEEDED

pytestmark = pytest.mark.usefixtures("frozen_heap")

SAMPLE_COUNT = 160
GENERATOR = np.random.default_rng(0)
LOAD_COUNT = multiprocessing.Value("i")
MAX_RESTORE_LOAD_COUNT = 60


class Samples(Dataset):
    def __init__(self, draw_number):
        self.draw_number = draw_number

    def __len__(self):
        return SAMPLE_COUNT

    def __getitem__(self, index):
        with LOAD_COUNT.get_lock():
            LOAD_COUNT.value += 1
        return index, self.draw_number()


class GlobalGeneratorSamples(Samples):
    def __getitem__(self, index):
        return *super().__getitem__(index), GENERATOR.random()


class Stream(IterableDataset):
    def __init__(self, draw_number):
        self.samples, self.index = Samples(draw_number), 0

    def __iter__(self):
        while self.index < SAMPLE_COUNT:
            self.index += 1
            yield self.samples[self.index - 1]
        self.index = 0

    def state_dict(self):
        return {"index": self.index}

    def load_state_dict(self, state):
        self.index = state["index"]


def draw_numbers():
    return torch.rand(()).item() + random.random() + np.random.rand()


SOURCES = {
    "function": lambda draw: lambda partition, step: Samples(lambda: 0.0)[step],
    "map_style": lambda draw: DataLoader(Samples(draw), shuffle=True),
    "global_generator": lambda draw: DataLoader(GlobalGeneratorSamples(draw), shuffle=True),
    "processes": lambda draw: DataLoader(Samples(draw), shuffle=True, num_workers=3),
    "unbatched": lambda draw: DataLoader(Samples(draw), None, num_workers=2),
    "persistent": lambda draw: DataLoader(Samples(draw), num_workers=2, persistent_workers=True),
    "stateful": lambda draw: StatefulDataLoader(Samples(draw), shuffle=True),
    "stateful_stream": lambda draw: StatefulDataLoader(Stream(draw)),
    "stateful_processes": lambda draw: StatefulDataLoader(Samples(draw), num_workers=2),
}


def train_steps(kind, faults, draw_number=draw_numbers):
    """Return the batches by step, and the number of loads. A loader's epoch has 8 steps."""
    client, LOAD_COUNT.value = ScriptedClient(faults), 0
    client.get_partition = lambda step: 0

    def run_script():
        global GENERATOR
        Case().seed_generators(0)
        GENERATOR, source = np.random.default_rng(0), SOURCES[kind](draw_number)
        step_size, epoch_count = (1, None) if kind == "function" else (20, 2)
        with open_trainer() as trainer:
            for count, batch in enumerate(trainer.iterate_batches(source, epoch_count), 1):
                torch.rand(())  # As dropout does.
                if count % step_size == 0:
                    client.next_record = [float(field) for field in batch]
                    trainer.step()
                if count == 300:
                    break

    return client.run_script(run_script), LOAD_COUNT.value


@pytest.mark.parametrize("kind", SOURCES)
def test_restore_skips_the_trained_batches_and_keeps_the_random_numbers(kind):
    expected, load_count = train_steps(kind, {})
    steps, actual_count = train_steps(kind, {280 if kind == "function" else 14: "preemption"})
    assert steps == expected
    assert actual_count - load_count < MAX_RESTORE_LOAD_COUNT  # A replay would load 120.


@pytest.mark.parametrize("kind", ["map_style", "processes", "persistent", "stateful_processes"])
def test_restore_skips_the_trained_batches_of_an_unseeded_augmentation(kind):
    expected, load_count = train_steps(kind, {}, UNSEEDED.random)
    steps, actual_count = train_steps(kind, {14: "preemption"}, UNSEEDED.random)
    assert [item[0] for item in steps.values()] == [item[0] for item in expected.values()]
    assert actual_count - load_count < 120


@pytest.mark.parametrize("options", [{}, {"num_workers": 2}])
def test_dataset_whose_loads_depend_on_earlier_ones_is_read_again(options, monkeypatch):
    def build_loader(_):
        counter = itertools.count()
        return DataLoader(Samples(lambda: next(counter)), **options)

    monkeypatch.setitem(SOURCES, "counter", build_loader)
    assert train_steps("counter", {14: "preemption"})[0] == train_steps("counter", {})[0]


@pytest.mark.parametrize("kind", ["function", "list", "map_style"])
@pytest.mark.parametrize("changed_range", [range(9), range(40, 75), range(125, 140)])
def test_sample_finds_a_changed_part_of_the_trained_data(kind, changed_range, monkeypatch):
    ranges = itertools.chain([()], itertools.repeat(changed_range))

    def build_source(_):
        changed = next(ranges)
        items = [(index, float(index in changed)) for index in range(320)]
        sources = {"function": lambda _, step: items[step], "list": items}
        return sources.get(kind, DataLoader(items))

    monkeypatch.setitem(SOURCES, kind, build_source)
    with pytest.raises(ConfigError, match="cannot continue"):
        train_steps(kind, {140 if kind == "function" else 7: "step_count"})


@pytest.mark.parametrize(
    ("source", "is_stream"),
    [
        (DataLoader(Stream(float), 80), True),
        (StatefulDataLoader(Stream(float), 80), False),
        (DataLoader(Samples(float), 80), False),
    ],
)
def test_only_a_stream_without_a_state_is_announced_and_read_again(source, is_stream):
    def run_script():
        source.dataset.index = 0
        with open_trainer() as trainer:
            for _ in trainer.iterate_batches(source):
                trainer.step()

    client = ScriptedClient({1: "preemption"})
    assert len(client.run_script(run_script)) == 2
    events = str(client.events.emit.call_args_list)
    assert (
        "every restore reads the trained part of the epoch of this Stream" in events
    ) == is_stream
    assert f"PositionRestoring(batch_index=1, is_replay={is_stream})" in events


BLOCKED_REPLAY = """
class Stream:
    def __iter__(self):
        for index in range(6):
            if index == 1 and (DIRECTORY / "killed").exists():
                wait_for_fault()
            yield 6 * trainer.worker_index + index

model = UseCounts(12)
with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
    for index in trainer.iterate_batches(Stream()):
        if index == 10 and trainer.step_index == 4 and not (DIRECTORY / "killed").exists():
            (DIRECTORY / "killed").touch()
            os._exit(9)
        trainer.minimize_loss(model(index))
"""


def test_workers_read_their_streams_again_at_the_same_time_and_the_status_says_so(jobs):
    job_file = write_job(jobs, BLOCKED_REPLAY, {"job.step_count": 6, "checkpoint.rewind": False})
    jobs.run_job(job_file, overrides={"job.step_count": 3})
    job = jobs.start_job(job_file)
    job.wait_for_event("position_restoring", lambda _: (jobs.directory / "killed").exists())

    def count_replays():
        nodes = read_status(job.output_directory).nodes
        return sum(node.activity == "reading its source again up to batch 3" for node in nodes)

    wait_until(lambda: count_replays() == 2 and len(job.read_events("position_restoring")) == 4)
    assert "2 of 2: reading its source again" in run_ltps("status", job.output_directory).stdout
    (jobs.directory / "continue").touch()
    job.wait_for_exit()
    assert job.load_model()["counts"].tolist() == [1] * 12


RANDOM_PROCESSES = """
def collate_samples(ids):
    with open(__file__ + ".loads", "a") as file:
        print(*ids, file=file)
    return ids, torch.rand(1)

loader = StatefulDataLoader(range(14), collate_fn=collate_samples, num_workers=1)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(loader):
        train_batch(batch)
"""


def test_rollback_of_a_stateful_loader_does_not_reload_the_epoch(tmp_path):
    train_script(tmp_path, RANDOM_PROCESSES, {10: "checkpoint", 12: "rollback"})
    assert (tmp_path / "train.py.loads").read_text().split().count("5") == 1
