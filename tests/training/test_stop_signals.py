"""A worker survives a stop signal, but must not trust what its child processes deliver after it."""

import signal
import subprocess
import threading

import pytest
import torch
from torch.utils.data import DataLoader

from ltps.launcher.scripts import describe_exception
from ltps.worker.child_processes import record_stop_signal
from tests.training.scripted_client import ScriptedClient
from tests.training.test_loader_positions import train_samples
from tests.training.test_replay_digest import Samples, Stream

pytestmark = pytest.mark.usefixtures("frozen_heap")


def run_child_process():
    subprocess.run(["true"], check=True)


@pytest.mark.parametrize("get_ids", [None, lambda batch: {}])
@pytest.mark.parametrize("signal_index", [0, 8, 10])
@pytest.mark.parametrize("effect", ["end", "error", "corruption"])
def test_interrupted_stream_is_read_again(effect, signal_index, get_ids):
    signal_indices = [signal_index]

    def generate_items():
        run_child_process()
        for index in range(20):
            if index in signal_indices:
                signal_indices.clear()
                record_stop_signal()
                if effect == "error":
                    raise OSError("the program was terminated")
                yield from [-1] * 9 * (effect == "corruption")
                return
            yield index

    loader = DataLoader(Stream(generate_items), 4)
    assert train_samples(ScriptedClient({}), lambda: loader, get_ids=get_ids) == list(range(20))


def test_end_of_data_waits_for_a_signal_that_reaches_the_program_first(monkeypatch):
    lengths = [20, 8]

    def generate_items():
        run_child_process()
        yield from range(lengths.pop())

    def deliver_signal(_):
        if lengths:
            record_stop_signal()

    monkeypatch.setattr("ltps.worker.child_processes.time.sleep", deliver_signal)
    monkeypatch.setattr(signal, "getsignal", lambda _: deliver_signal)
    loader = DataLoader(Stream(generate_items), 4)
    assert train_samples(ScriptedClient({}), lambda: loader) == list(range(20))


@pytest.mark.parametrize("is_persistent", [False, True])
def test_loader_processes_are_replaced(is_persistent):
    client = ScriptedClient({})
    push_gradient = client.push_gradient

    def push_and_signal(*arguments, **options):
        if len(client.steps) in (2, 5):
            record_stop_signal()
        return push_gradient(*arguments, **options)

    client.push_gradient = push_and_signal
    dataset = Samples(lambda index: [index, threading.get_native_id()])
    loader = DataLoader(
        dataset, 4, collate_fn=torch.tensor, num_workers=1, persistent_workers=is_persistent
    )
    samples = train_samples(client, lambda: loader, epoch_count=2)
    assert [index for index, _ in samples] == [*range(23), *range(23)]
    assert samples[11][1] != samples[12][1] and samples[22][1] != samples[23][1]


def test_function_is_called_again_and_cannot_end_the_data():
    client, calls = ScriptedClient({}), []
    client.get_partition = lambda step: 0

    def load_batch(partition, step):
        calls.append(step)
        run_child_process()
        if calls == [0, 1]:
            record_stop_signal()
        if step == 3:
            raise StopIteration
        return torch.tensor([len(calls)])

    with pytest.raises(RuntimeError, match="ended the data after a stop signal"):
        train_samples(client, lambda: load_batch, epoch_count=None)
    assert client.steps == {0: [1], 1: [3]}


def test_error_of_a_loader_process_is_described_with_its_cause():
    def collate_samples(samples):
        raise RuntimeError("No space left on device")

    with pytest.raises(RuntimeError) as error:
        list(DataLoader(range(4), num_workers=1, collate_fn=collate_samples))
    assert "process 0: RuntimeError: No space left on device (" in describe_exception(error.value)
