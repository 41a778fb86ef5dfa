"""A source's own state_dict is used only if it yields the last trained batch again."""

import random

import pytest
import torch
from torch.utils.data import DistributedSampler, IterableDataset, RandomSampler
from torchdata.nodes import Batcher, Loader, SamplerWrapper
from torchdata.stateful_dataloader import StatefulDataLoader

from ltps.torch.data.loader_replay import ReplayMismatchError
from tests.training.scripted_client import ScriptedClient
from tests.training.test_loader_positions import train_samples
from tests.training.test_verified_restores import assert_exact_restores, loop_over

pytestmark = pytest.mark.usefixtures("frozen_heap")

ITEM_COUNT = 60
FAULTS = [
    {1: "step_count", 9: "step_count", 20: "step_count"},
    {5: "preemption", 14: "preemption", 15: "preemption", 22: "preemption"},
    {4: "checkpoint", 11: "rollback"},
    {6: "checkpoint", 19: "rollback"},
]


class Stream(IterableDataset):
    def __init__(self):
        self.state, self.read_items = {"index": 0}, set()

    def __iter__(self):
        while (index := self.state["index"]) < ITEM_COUNT:
            self.state["index"] += 1
            self.read_items.add(index)
            yield index
        self.state["index"] = 0

    def state_dict(self):
        return dict(self.state)

    def load_state_dict(self, state):
        self.state = dict(state)


class OffByOneStream(Stream):
    def state_dict(self):
        return {"index": max(self.state["index"] - 1, 0)}


class BufferedStream(Stream):
    """Its state omits the shuffle buffer, as that of Hugging Face's streams does."""

    seed = 0

    def __iter__(self):
        buffer, generator = [], random.Random(self.seed)
        for item in super().__iter__():
            buffer.append(item)
            if len(buffer) == 10:
                yield buffer.pop(generator.randrange(10))
        yield from buffer


@pytest.mark.parametrize("faults", FAULTS)
@pytest.mark.parametrize("get_ids", [None, lambda batch: {"weight": batch * 0}])
@pytest.mark.parametrize("process_count", [0, 1])
@pytest.mark.parametrize("stream_class", [Stream, OffByOneStream, BufferedStream])
def test_restore_repeats_and_omits_no_sample(stream_class, process_count, get_ids, faults):
    def build_loader():
        return StatefulDataLoader(stream_class(), 4, num_workers=process_count)

    samples = train_samples(ScriptedClient(faults), build_loader, epoch_count=2, get_ids=get_ids)
    assert samples == 2 * list(stream_class())


def test_complete_state_reloads_only_the_last_batch_within_a_launch():
    streams = [Stream(), Stream()]
    loaders = (StatefulDataLoader(stream, 4) for stream in streams)
    train_samples(ScriptedClient({10: "checkpoint", 12: "kill"}), loaders.__next__)
    assert min(streams[1].read_items) == 36


def test_incomplete_state_of_an_unseeded_stream_is_refused(monkeypatch):
    def build_loader():
        monkeypatch.setattr(BufferedStream, "seed", BufferedStream.seed + 1)
        return StatefulDataLoader(BufferedStream(), 4)

    with pytest.raises(ReplayMismatchError):
        train_samples(ScriptedClient({5: "step_count"}), build_loader)


class PlainStream(IterableDataset):
    def __iter__(self):
        yield from range(ITEM_COUNT)


@pytest.mark.parametrize("stream_class", [Stream, PlainStream, BufferedStream])
def test_other_batch_size_continues_at_the_same_sample_or_is_refused(stream_class):
    def train_stream(*sizes):
        loaders = (StatefulDataLoader(stream_class(), size) for size in sizes)
        return train_samples(ScriptedClient({6: "step_count", 9: "step_count"}), loaders.__next__)

    assert train_stream(4, 2, 6) == list(stream_class())
    with pytest.raises(ValueError, match="finish that epoch with batch_size=4"):
        train_stream(4, 5)


class EpochStream(BufferedStream):
    """As Hugging Face's, it loads the epoch of a state, and ignores a state of another epoch."""

    saved_state = None

    def set_epoch(self, epoch):
        self.seed = epoch

    def __iter__(self):
        saved, self.saved_state = self.saved_state, None
        self.state = dict(saved) if saved and saved["epoch"] == self.seed else {"index": 0}
        self.state["epoch"] = self.seed
        return super().__iter__()

    def load_state_dict(self, state):
        self.set_epoch(state.get("epoch", 0))
        self.saved_state = {"epoch": 0} | state


def test_state_of_the_previous_pass_does_not_change_the_epoch():
    def train_epochs(faults):
        return train_samples(
            ScriptedClient(faults), lambda: StatefulDataLoader(EpochStream(), 4), epoch_count=3
        )

    assert train_epochs({20: "step_count", 35: "preemption"}) == train_epochs({})


@pytest.mark.parametrize(
    "build_sampler",
    [
        lambda: RandomSampler(range(12), generator=torch.Generator().manual_seed(1)),
        lambda: DistributedSampler(range(12), 1, 0),
    ],
)
def test_node_pipeline_keeps_the_order_of_each_epoch(build_sampler):
    run_loops = loop_over(lambda: 3 * [Loader(Batcher(SamplerWrapper(build_sampler()), 3))])
    assert_exact_restores(run_loops, [1, 4, 5, 8])
