"""A loop's counter has the value that it would have without a restore, or is refused."""

import io
import itertools

import pytest
import torch
import tqdm

from tests.training.scripted_client import ScriptedClient
from tests.training.test_loader_positions import open_trainer

pytestmark = pytest.mark.usefixtures("frozen_heap")

COUNTERS = {
    "enumerate": enumerate,
    "tqdm": lambda batches: enumerate(tqdm.tqdm(batches, file=io.StringIO())),
    "zip": lambda batches: zip(range(10), batches, strict=False),
    "islice": lambda batches: itertools.islice(enumerate(batches), 10),
}


def train_function(faults, name):
    """Return each step's index, batch and random number."""
    client = ScriptedClient(faults)
    client.get_partition = lambda step: 0

    def run_script():
        torch.manual_seed(0)
        with open_trainer() as trainer:
            for index, batch in COUNTERS[name](trainer.iterate_batches(lambda _, step: step)):
                client.next_record = index, batch, torch.rand(()).item()
                trainer.step()
                assert batch < 20
                if index == 9 and name in ("enumerate", "tqdm"):
                    break

    return client.run_script(run_script)


@pytest.mark.parametrize(
    "faults",
    [
        {1: "step_count", 4: "step_count"},
        {3: "preemption", 10: "preemption"},
        {2: "checkpoint", 5: "rollback"},
        {5: "rollback"},
        {10: "step_count"},
    ],
)
@pytest.mark.parametrize("name", COUNTERS)
def test_counter_of_a_function_survives_a_restore(name, faults):
    expected = train_function({}, name)
    assert [record[:2] for record in expected.values()] == [(step, step) for step in range(10)]
    assert train_function(faults, name) == expected


@pytest.mark.parametrize(
    "faults", [{2: "kill"}, {2: "checkpoint", 3: "kill", 5: "kill"}, {8: "kill"}]
)
@pytest.mark.parametrize("name", COUNTERS)
def test_counting_loop_of_a_killed_worker_misses_no_step(name, faults):
    assert train_function(faults, name) == train_function({}, name)


def generate_pairs(batches):
    for batch in batches:
        yield batch, next(batches)


class Forwarder:
    def __init__(self, batches):
        self.batches = batches

    def __iter__(self):
        return self

    def __next__(self):
        return next(self.batches)


def create_progress_bar(batches):
    return tqdm.tqdm(batches, file=io.StringIO())


OPAQUE_WRAPPERS = [
    lambda batches: (batch for batch in batches),
    lambda batches: create_progress_bar(batch for batch in batches),
    lambda batches: filter(None, batches),
    lambda batches: itertools.chain(batches, ()),
    generate_pairs,
    Forwarder,
]


def train_wrapped(wrap):
    def run_script():
        with open_trainer() as trainer:
            for _ in wrap(trainer.iterate_batches(range(1, 9))):
                trainer.step()

    return ScriptedClient({}).run_script(run_script)


@pytest.mark.parametrize(
    ("name", "wrap"),
    [
        *itertools.product(COUNTERS, OPAQUE_WRAPPERS),
        *itertools.product(["zip", "islice"], [create_progress_bar, lambda items: map(int, items)]),
    ],
)
def test_counter_that_no_restore_can_set_is_refused(name, wrap):
    assert len(train_wrapped(wrap)) == (4 if wrap is generate_pairs else 8)
    with pytest.raises(RuntimeError, match="could not restore its index"):
        train_wrapped(lambda batches: COUNTERS[name](wrap(batches)))


def test_enumerate_around_a_generator_of_epochs_is_accepted():
    def generate_epochs(trainer):
        for _ in range(3):
            for _ in enumerate(tqdm.tqdm(trainer.iterate_batches(range(4)), file=io.StringIO())):
                trainer.step()
            yield trainer.is_skipping

    def run_script():
        with open_trainer() as trainer:
            epochs.append(list(enumerate(generate_epochs(trainer))))

    epochs = []
    ScriptedClient({6: "preemption"}).run_script(run_script)
    assert epochs == [[(0, True), (1, False), (2, False)]]


@pytest.mark.parametrize("source", [range(20), lambda _, step: step], ids=["iterable", "function"])
def test_skipped_batch_does_not_trigger_the_break_of_the_next_step(source):
    def run_script():
        with open_trainer() as trainer:
            for _, batch in enumerate(trainer.iterate_batches(source)):
                client.next_record = batch
                trainer.step()
                if trainer.step_index == 9:
                    break

    client = ScriptedClient({9: "step_count"})
    client.get_partition = lambda step: 0
    assert list(client.run_script(run_script).values()) == list(range(10))
