import math

import pytest
import torch
from torch.utils.data import DataLoader, DistributedSampler

from ltps.torch.loader_source import LoaderSource
from ltps.torch.serialization import decode_value, encode_value

ITEMS = list(range(10))


class StatefulReader:
    def __init__(self):
        self.index = self.read_count = 0

    def __iter__(self):
        while self.index < 5:
            self.index += 1
            self.read_count += 1
            yield torch.tensor([self.index])
        self.index = 0

    def state_dict(self):
        return {"index": self.index}

    def load_state_dict(self, state):
        self.index = state["index"]


class CountingDataset:
    read_count = 0

    def __len__(self):
        return 5

    def __getitem__(self, index):
        self.read_count += 1
        return index


LOADERS = {
    "shuffled": lambda: DataLoader(ITEMS, 2, shuffle=True),
    "generator": lambda: DataLoader(ITEMS, 2, True, generator=torch.Generator().manual_seed(3)),
    "distributed": lambda: DataLoader(ITEMS, 1, sampler=DistributedSampler(ITEMS, 2, 0)),
    "persistent": lambda: DataLoader(ITEMS, 2, True, num_workers=1, persistent_workers=True),
    "list": lambda: list(torch.arange(5)),
    "stateful": StatefulReader,
}


def open_source(loader, epoch_count=3, worker_count=2):
    source = LoaderSource(worker_index=0, worker_count=worker_count, seed=0)
    source.open_epochs(loader, epoch_count)
    return source


def read_steps(source):
    """Return the remaining batches, and the position before each and at the end."""
    batches, positions = [], []
    while True:
        source.peek_batches(0, offset=2)
        positions.append(decode_value(encode_value(source.get_position(), "position")))
        if (batch := source.take_batch(0)) is None:
            return batches, positions
        batches.append(batch.value.tolist())
        source.end_step(0)


@pytest.mark.parametrize("name", LOADERS)
def test_every_position_is_restored(name):
    source = open_source(LOADERS[name]())
    batches, positions = read_steps(source)
    assert len(batches) == 15
    assert (batches[:5] == batches[5:10]) == (name in ("list", "stateful"))
    for index, position in enumerate(positions):
        for restored in (source, open_source(LOADERS[name]())):
            restored.restore_position(position, skipped_step_count=0)
            assert read_steps(restored)[0] == batches[index:]
    source.restore_position(positions[3], skipped_step_count=4)
    assert read_steps(source)[0] == batches[7:]
    source.restore_position(None, skipped_step_count=0)
    assert read_steps(source)[0] == batches


@pytest.mark.parametrize("name", LOADERS)
@pytest.mark.parametrize(
    ("index", "skip_count"), [(0, 0), (5, 0), (12, 0), (3, 2), (3, 9), (15, 0)]
)
def test_separately_opened_epochs_continue_at_the_position(name, index, skip_count):
    expected, positions = read_steps(open_source(LOADERS[name]()))
    loader, batches = LOADERS[name](), []
    source = open_source(loader, epoch_count=1)
    assert source.restore_position(positions[index], skip_count)
    for epoch in range(3):
        assert bool(source.skipped_sample) == (epoch < (index + skip_count) // 5)
        batches += read_steps(source)[0]
        source.open_epochs(loader, 1)
    assert batches == expected[index + skip_count :]
    assert not source.restore_position(positions[14], skipped_step_count=0)


@pytest.mark.parametrize("reader", [StatefulReader(), CountingDataset()])
def test_restore_does_not_load_consumed_batches(reader):
    source = open_source(reader if isinstance(reader, StatefulReader) else DataLoader(reader), 1)
    _, positions = read_steps(source)
    source.restore_position(positions[3], skipped_step_count=0)
    read_steps(source)
    assert reader.read_count == 5 + 2


def test_another_worker_count_keeps_the_consumed_fraction():
    _, positions = read_steps(open_source(DataLoader(ITEMS[::2]), 1, worker_count=2))
    source = open_source(DataLoader(ITEMS), 1, worker_count=1)
    source.restore_position(positions[3], skipped_step_count=0)
    assert read_steps(source)[0] == [[6], [7], [8], [9]]


def test_empty_partition_ends_unlimited_epochs():
    assert read_steps(open_source([], epoch_count=math.inf))[0] == []


def test_generator_is_refused():
    with pytest.raises(TypeError, match="generator cannot be read again"):
        open_source(item for item in ITEMS)
