"""Samplers and datasets get their epoch from the script if it sets one, else from the Trainer."""

import io
import pickle
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
import tqdm
from torch.utils.data import ConcatDataset, DataLoader, DistributedSampler, IterableDataset

from tests.training.scripted_client import ScriptedClient
from tests.training.scripts.data_cases import Wrapper
from tests.training.test_loader_positions import open_trainer, train_samples

pytestmark = pytest.mark.usefixtures("frozen_heap")
FAULTS = [{}, {3: "step_count"}, {3: "checkpoint", 5: "rollback"}, {1: "checkpoint", 2: "rollback"}]


def train_epochs(faults, build_loader, begin_epoch=lambda loader, epoch: loader):
    client = ScriptedClient(faults)

    def run_script():
        loader = build_loader()
        with open_trainer() as trainer:
            for epoch in range(3):
                for batch in trainer.iterate_batches(begin_epoch(loader, epoch)):
                    client.next_record = batch.tolist()
                    trainer.step()

    return [item for batch in client.run_script(run_script).values() for item in batch]


def build_distributed_loader():
    return DataLoader(range(24), 6, sampler=DistributedSampler(range(24), 2, 0))


def list_plain_samples(epochs):
    loader = build_distributed_loader()
    return [item for epoch in epochs for item in loader.sampler.set_epoch(epoch) or loader.sampler]


def define_dataset():
    """Return a class that the Trainer has not seen, and that has no `epoch` attribute."""

    class DailyFiles(IterableDataset):
        def __init__(self):
            self.set_epoch(0)

        def set_epoch(self, epoch):
            self.paths = [epoch] * 2

        def __iter__(self):
            return iter(self.paths)

    return DailyFiles


def wrap_in_thread(loader):
    def read_batches():
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(list, loader).result()

    wrapper = Wrapper(loader)
    wrapper.iterate = lambda: iter(read_batches())
    return wrapper


@pytest.mark.parametrize("faults", FAULTS)
@pytest.mark.parametrize(
    "wrap", [Wrapper, wrap_in_thread, lambda loader: tqdm.tqdm(loader, file=io.StringIO())]
)
def test_wrapped_loader_has_the_order_of_each_epoch(wrap, faults):
    expected = list_plain_samples(range(3))
    assert train_epochs(faults, build_distributed_loader, lambda item, _: wrap(item)) == expected
    client = ScriptedClient(faults)
    assert train_samples(client, lambda: wrap(build_distributed_loader()), None, 3) == expected


@pytest.mark.parametrize("faults", FAULTS)
@pytest.mark.parametrize("wrap", [lambda loader: loader, Wrapper])
@pytest.mark.parametrize("epochs", [[10, 11, 12], [0, 0, 1]])
def test_epochs_of_the_script_hold(epochs, wrap, faults):
    def begin_epoch(loader, epoch):
        loader.sampler.set_epoch(epoch=epochs[epoch])
        return wrap(loader)

    actual = train_epochs(faults, build_distributed_loader, begin_epoch)
    assert actual == list_plain_samples(epochs)


@pytest.mark.parametrize("faults", FAULTS)
def test_call_before_the_first_loop_holds(faults):
    client = ScriptedClient(faults)

    def run_script():
        dataset = define_dataset()()
        with open_trainer() as trainer:
            for epoch in range(10, 13):
                dataset.set_epoch(epoch)
                for batch in trainer.iterate_batches(DataLoader(dataset)):
                    client.next_record = int(batch)
                    trainer.step()

    assert list(client.run_script(run_script).values()) == [10, 10, 11, 11, 12, 12]


def test_call_by_a_constructor_is_not_the_scripts():
    dataset_class = define_dataset()
    actual = train_epochs({}, list, lambda *_: DataLoader(dataset_class()))
    assert actual == [0, 0, 1, 1, 2, 2]


@pytest.mark.parametrize("faults", FAULTS)
def test_epoch_count_counts_on_from_the_epoch_of_the_script(faults):
    def build_loader():
        (loader := build_distributed_loader()).sampler.set_epoch(5)
        return loader

    actual = train_samples(ScriptedClient(faults), build_loader, epoch_count=3)
    assert actual == list_plain_samples([5, 6, 7])


class EpochSample(torch.utils.data.Dataset):
    def set_epoch(self, epoch):
        self.epoch = epoch

    def __len__(self):
        return 1

    def __getitem__(self, index):
        return self.epoch


def test_every_dataset_of_a_long_list_gets_the_epoch_and_remains_picklable():
    dataset = ConcatDataset([EpochSample() for _ in range(300)])
    assert train_epochs({}, lambda: DataLoader(dataset, 300)) == sorted([0, 1, 2] * 300)
    assert pickle.loads(pickle.dumps(dataset))[299] == 2
