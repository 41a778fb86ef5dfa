"""A restore continues with exactly the remaining samples, or is refused."""

import collections
import dataclasses
import io
import itertools
import random
import time

import numpy as np
import pyarrow
import pytest
import torch
import tqdm
from torch.utils.data import DataLoader, Dataset, IterableDataset, get_worker_info

from ltps.exchange.assignment import WorkerState
from ltps.torch.data.batch_digest import Digest
from ltps.torch.restore.serialization import decode_value, encode_value
from tests.training.scripted_client import ScriptedClient
from tests.training.scripts.data_cases import ITEMS, ChunkShuffler, Wrapper
from tests.training.test_loader_positions import open_trainer, train_samples
from tests.training.test_set_epoch import train_epochs

pytestmark = pytest.mark.usefixtures("frozen_heap")
UNSEEDED = random.SystemRandom()


class Stream(IterableDataset):
    def __init__(self, generate_items):
        self.generate_items = generate_items

    def __iter__(self):
        return iter(self.generate_items())


class Samples(Dataset):
    def __init__(self, load_sample):
        self.load_sample = load_sample

    def __len__(self):
        return len(ITEMS)

    def __getitem__(self, index):
        return self.load_sample(index)


def shuffle_items():
    return UNSEEDED.sample(ITEMS, len(ITEMS))


def build_shuffled_list():
    items = list(range(300_000))
    return DataLoader(Stream(lambda: random.shuffle(items) or items[: len(ITEMS)]), 4)


def build_daily_files():
    days = itertools.count()
    return DataLoader(Stream(lambda: np.array(ITEMS) + 100 * next(days)), 4)


def build_continued_stream():
    items = itertools.count()
    return DataLoader(Stream(lambda: itertools.islice(items, 24)), 4)


def delay_first_process(index):
    time.sleep(0.01 * (get_worker_info().id == 0))
    return index


@pytest.mark.parametrize(
    "faults",
    [
        {9: "step_count"},
        {6: "step_count", 12: "preemption"},
        {7: "checkpoint", 14: "rollback"},
        {6: "checkpoint", 9: "rollback"},
        {8: "rollback"},
    ],
)
@pytest.mark.parametrize(
    "build_loader", [build_shuffled_list, build_daily_files, build_continued_stream]
)
def test_state_that_no_checkpoint_holds_is_rebuilt(build_loader, faults):
    def build_seeded_loader():
        random.seed(0)
        return build_loader()

    loader = build_seeded_loader()
    expected = torch.cat([*loader, *loader, *loader]).tolist()
    assert train_samples(ScriptedClient(faults), build_seeded_loader, epoch_count=3) == expected
    assert train_epochs(faults, build_seeded_loader) == expected


@pytest.mark.parametrize("finished_count", [1, 2])
@pytest.mark.parametrize(
    "build_loader", [build_shuffled_list, build_daily_files, build_continued_stream]
)
def test_state_is_rebuilt_between_two_epochs(build_loader, finished_count):
    def run_script():
        random.seed(0)
        loader = build_loader()
        with open_trainer() as trainer:
            for _ in range(epoch_count):
                for batch in trainer.iterate_batches(loader):
                    samples.extend([] if trainer.is_skipping else batch.tolist())
                    trainer.step()

    samples, epoch_count, client = [], finished_count, ScriptedClient({})
    client.run_script(run_script)
    state, epoch_count = client.saved_state, 3
    ScriptedClient({}, saved_state=state).run_script(run_script)
    random.seed(0)
    loader = build_loader()
    assert samples == torch.cat([*loader, *loader, *loader]).tolist()


@pytest.mark.parametrize("wrap", [lambda loader: loader, Wrapper])
def test_loader_without_in_order_reads_each_sample_once(wrap):
    def build_loader():
        return wrap(DataLoader(Samples(delay_first_process), 2, num_workers=2, in_order=False))

    assert train_samples(ScriptedClient({5: "step_count"}), build_loader) == list(ITEMS)


@pytest.mark.parametrize(
    "faults", [{1: "step_count"}, {4: "preemption"}, {2: "checkpoint", 3: "kill"}]
)
@pytest.mark.parametrize(
    "build_loader",
    [
        lambda: DataLoader(Stream(shuffle_items), 4),
        lambda: DataLoader(Stream(lambda: np.array(shuffle_items(), np.float32)), 4),
        lambda: DataLoader(ITEMS, 4, sampler=shuffle_items()),
        lambda: DataLoader(shuffle_items(), 4),
        lambda: DataLoader(shuffle_items(), 4, num_workers=1),
        lambda: tqdm.tqdm(DataLoader(shuffle_items(), 4), file=io.StringIO()),
        lambda: torch.tensor(shuffle_items()).split(4),
    ],
)
def test_other_order_is_refused(build_loader, faults, monkeypatch):
    monkeypatch.setitem(globals(), "UNSEEDED", random.Random(0))
    with pytest.raises(ValueError, match="cannot continue epoch 0: the loader now yields other"):
        train_samples(ScriptedClient(faults), build_loader)


@pytest.mark.parametrize("faults", [{3: "step_count"}, {2: "checkpoint", 3: "kill"}])
def test_unseeded_augmentation_of_a_map_style_dataset_is_accepted(faults):
    dataset = Samples(lambda index: index + 100 * UNSEEDED.randrange(10**6))
    samples = train_samples(ScriptedClient(faults), lambda: DataLoader(dataset, 4, shuffle=True))
    assert max(collections.Counter(sample % 100 for sample in samples).values()) == 1
    assert len(samples) == len(ITEMS)


@pytest.mark.parametrize("fault", ["preemption", "rollback"])
def test_function_that_reads_an_iterator_is_refused_at_a_restore(fault):
    def train_function(build_function):
        client = ScriptedClient({2: "checkpoint", 3: fault})
        client.get_partition = lambda step: 0
        return train_samples(client, build_function, stop_step=5, epoch_count=None)

    def build_function():
        batches = iter(torch.arange(99).split(2))
        return lambda partition, step: next(batches)

    assert len(train_function(lambda: lambda partition, step: torch.rand(2))) == 10
    with pytest.raises(ValueError, match="load_batch returns different batches"):
        train_function(build_function)


@pytest.mark.parametrize("is_seeded", [False, True])
@pytest.mark.parametrize("fault", ["preemption", "kill"])
@pytest.mark.parametrize("is_function", [False, True])
def test_unseeded_split_is_refused_despite_constant_and_random_fields(
    is_function, fault, is_seeded
):
    def run_script():
        generator = torch.Generator().manual_seed(0 if is_seeded else next(seeds))
        rows = torch.randperm(160, generator=generator).view(40, 4)

        def load_batch(partition, step):
            if step == len(rows):
                raise StopIteration
            return {"ids": rows[step], "offsets": torch.arange(4), "noise": torch.rand(4)}

        loader = DataLoader(range(40), None, collate_fn=lambda step: load_batch(0, step))
        with open_trainer() as trainer:
            for _ in trainer.iterate_batches(load_batch if is_function else loader):
                trainer.step()

    client, seeds = ScriptedClient({18: "checkpoint", 20: fault}), itertools.count()
    client.get_partition = lambda step: 0
    if is_seeded:
        assert max(client.run_script(run_script)) == 39
    else:
        with pytest.raises(ValueError, match="Seed whatever generates, splits or shuffles"):
            client.run_script(run_script)


@pytest.mark.parametrize("build_dataset", [lambda: ITEMS, lambda: ChunkShuffler("random", 10)])
def test_position_of_format_2_continues(build_dataset):
    client = ScriptedClient({})
    samples = train_samples(client, lambda: DataLoader(build_dataset(), 5), stop_step=2)
    values = decode_value(client.saved_state.trainer_state)
    position = values["trainer"]["position"]
    for name in ("reads", "first_batch_crcs", "batch_sizes"):
        del position["cursor"][name]
    del position["history"]
    position["cursor"].update(sample_offset=7, batch_index=1)
    position["batch_size"] = 3
    state = WorkerState(2, client.saved_state.buffers, encode_value(values, "state"))
    client = ScriptedClient({4: "preemption"}, saved_state=state)
    samples += train_samples(client, lambda: DataLoader(build_dataset(), 3))
    assert sorted(samples) == list(ITEMS)


@dataclasses.dataclass(slots=True)
class Record:
    value: object


@pytest.mark.parametrize(
    "build_batch",
    [
        lambda items: {"ids": torch.tensor(items), "weights": torch.ones(2), "name": "train"},
        lambda items: torch.tensor(items, dtype=torch.bfloat16, requires_grad=True),
        lambda items: torch.tensor(items).repeat_interleave(1000).view(2, 10, 100).transpose(1, 2),
        lambda items: torch.nn.functional.one_hot(torch.tensor(items), 9).to_sparse(),
        lambda items: torch.nested.nested_tensor([items, [1]], layout=torch.jagged),
        lambda items: [(f"user {item}", None, 2**70) for item in items],
        lambda items: [[item] * item for item in items],
        lambda items: Record(np.array(list(map(str, items)))),
        lambda items: range(*items),
        lambda items: np.array(items, "datetime64[s]"),
        lambda items: pyarrow.record_batch({"ids": items, "lists": [[1], [2, 3]]}),
    ],
)
def test_digest_depends_only_on_the_samples_and_their_order(build_batch):
    def compute_digest(*batches):
        return Digest().add_batch(build_batch(batches[0])).add_batch(build_batch(batches[1]))

    digest = compute_digest([1, 2], [3, 4])
    assert digest.has_same_samples(compute_digest([1, 2], [3, 4]))
    assert not digest.has_same_samples(compute_digest([1, 2], [3, 5]))
    assert not digest.has_same_samples(compute_digest([3, 4], [1, 2]))


def test_digest_ignores_rounding_only_where_integers_identify_the_batches():
    def compute_digest(ids, feature):
        return Digest().add_batch((ids[0], feature)).add_batch((ids[1], feature))

    assert compute_digest([1, 2], 0.1).has_same_samples(compute_digest([1, 2], 0.1000001))
    assert not compute_digest([1, 1], 0.1).has_same_samples(compute_digest([1, 1], 0.1000001))
