"""A restore gives the steps of the uninterrupted run, or refuses inputs that have changed."""

import itertools
import math
import random

import pytest
import torch
from torch.utils.data import DataLoader

from ltps.config.loading import ConfigError
from ltps.torch.data import loader_history
from tests.training.scripted_client import ScriptedClient
from tests.training.scripts.data_cases import Case
from tests.training.test_loader_positions import open_trainer
from tests.training.test_replay_digest import UNSEEDED, Samples, Stream

pytestmark = pytest.mark.usefixtures("frozen_heap")


def run_job(run_loops, faults):
    """Return the records that `run_loops(trainer, train_batch, state)` trains, by step."""
    client = ScriptedClient(faults)
    client.get_partition = lambda step: 0

    def run_script():
        def train_batch(*record):
            client.next_record = repr(record)
            trainer.step()

        Case().seed_generators(0)
        state = {"average": None, "level": 0}
        with open_trainer(state=state) as trainer:
            run_loops(trainer, train_batch, state)

    steps = client.run_script(run_script)
    assert "is_warning=True" not in str(client.events.emit.call_args_list)
    return steps


def assert_exact_restores(run_loops, steps):
    expected = run_job(run_loops, {})
    assert len(expected) > max(steps)
    for step in steps:
        assert run_job(run_loops, {step: "step_count"}) == expected
        assert run_job(run_loops, {step: "preemption"}) == expected
        assert run_job(run_loops, {step: "checkpoint", step + 2: "rollback"}) == expected


def loop_over(build_loaders):
    def run_loops(trainer, train_batch, state):
        for loader in build_loaders():
            for batch in trainer.iterate_batches(loader):
                train_batch(batch, torch.rand(()).item())

    return run_loops


def build_map_style_stream(**options):
    items = itertools.count()
    return DataLoader(Samples(lambda _: (next(items), 1)), 6, **options)


def build_continued_stream():
    items = itertools.count()
    return Stream(lambda: itertools.islice(items, 2))


def build_persistent_stream():
    stream = Stream(lambda: random.sample(range(20), 4))
    return DataLoader(stream, num_workers=1, persistent_workers=True)


@pytest.mark.parametrize(
    ("build_loaders", "steps"),
    [
        pytest.param(lambda: 3 * [build_map_style_stream()], [2, 4, 6, 8], id="map_style_stream"),
        pytest.param(
            lambda: 3 * [build_map_style_stream(num_workers=1, persistent_workers=True)],
            [6],
            id="map_style_stream_in_a_process",
        ),
        pytest.param(lambda: 70 * [build_continued_stream()], [134, 135], id="70_loops"),
        pytest.param(lambda: 3 * [build_continued_stream(), range(3)], [3, 5, 8], id="two_loaders"),
        pytest.param(
            lambda: 2 * [build_persistent_stream(), build_persistent_stream()],
            [6, 9],
            id="persistent_loaders",
        ),
        pytest.param(
            lambda: [DataLoader(Samples(lambda _: torch.rand(()).item()), 2)] * 2,
            [5, 17],
            id="augmentation",
        ),
    ],
)
def test_hidden_state_of_a_loader_is_restored(build_loaders, steps):
    assert_exact_restores(loop_over(build_loaders), steps)


def test_loader_process_keeps_its_random_numbers_late_in_an_epoch():
    def run_loops(trainer, train_batch, state):
        loader = DataLoader(range(2300), collate_fn=lambda _: random.random(), num_workers=1)
        for count, batch in enumerate(trainer.iterate_batches(loader), 1):
            if count % 100 == 0:
                train_batch(batch)

    assert run_job(run_loops, {21: "step_count"}) == run_job(run_loops, {})


@pytest.mark.parametrize("step", [20, 21])
def test_hidden_state_beyond_the_history_is_refused(step, monkeypatch):
    monkeypatch.setattr(loader_history, "_MAX_PASS_COUNT", 4)
    assert_exact_restores(loop_over(lambda: 12 * [Stream(lambda: [1, 2])]), [step])
    faults = {step: "checkpoint", 23: "rollback"}
    with pytest.raises(ConfigError, match="the loader now yields other batches"):
        run_job(loop_over(lambda: 12 * [build_continued_stream()]), faults)


def swap_rows(rows):
    return rows[[0, 1, 9, *range(3, 9), 2]]


def negate_labels(rows):
    return rows * torch.tensor([1, -1])


def change_one_label(rows):
    rows[2, 1] *= -1
    return rows


@pytest.mark.parametrize("change_rows", [swap_rows, negate_labels, change_one_label])
@pytest.mark.parametrize("kind", ["map_style", "process", "stream", "augmented_stream"])
def test_changed_samples_are_refused_but_not_another_rounding(kind, change_rows):
    def build_loader(samples):
        return {
            "map_style": DataLoader(samples),
            "process": DataLoader(samples, num_workers=1),
            "stream": Stream(lambda: samples),
            "augmented_stream": Stream(lambda: [(*item, UNSEEDED.random()) for item in samples]),
        }[kind]

    def resume_job(change_rows):
        changes = itertools.chain([lambda rows: rows], itertools.repeat(change_rows))

        def build_loaders():
            rows = next(changes)(torch.arange(20.0).view(10, 2))
            return [build_loader([(index.round().long(), label) for index, label in rows])]

        return run_job(loop_over(build_loaders), {5: "step_count"})

    assert len(resume_job(lambda rows: rows * (1 + 2e-7))) == 10
    with pytest.raises(ConfigError, match="the loader now yields other batches"):
        resume_job(change_rows)


def train_curriculum(variable, is_stream=False):
    def run_loops(trainer, train_batch, state):
        def load_sample(index):
            levels = {
                "state": state["level"],
                "step": trainer.step_index,
                "attribute": dataset.level,
                "variable": level,
            }
            value = index + levels[variable] / 100
            return (index, value) if is_stream else value

        dataset = Stream(lambda: map(load_sample, range(23))) if is_stream else Samples(load_sample)
        dataset.level = level = 0
        for batch in trainer.iterate_batches(DataLoader(dataset, 6), 3):
            state["level"] += 1
            dataset.level, level = dataset.level + 1, state["level"]
            train_batch(batch)

    return run_loops


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize("variable", ["state", "attribute"])
def test_dataset_that_reads_state_or_its_attribute_is_restored(variable, is_stream):
    assert_exact_restores(train_curriculum(variable, is_stream), [1, 2, 4, 6])


def test_dataset_that_reads_the_step_continues():
    run_loops = train_curriculum("step")
    assert run_job(run_loops, {6: "step_count"}) == run_job(run_loops, {})


def test_dataset_that_reads_another_variable_is_refused():
    with pytest.raises(ConfigError, match="reads a variable that is not in `state`"):
        run_job(train_curriculum("variable"), {6: "step_count"})


def test_dataset_that_fails_with_the_initial_state_is_restored():
    def run_loops(trainer, train_batch, state):
        for _ in trainer.iterate_batches(range(1)):
            state["pool"] = list(range(23))
            train_batch()
        dataset = Samples(lambda index: (state["pool"][index], UNSEEDED.random()))
        for ids, _ in trainer.iterate_batches(DataLoader(dataset, 4)):
            train_batch(ids)

    assert_exact_restores(run_loops, [3])


def test_function_with_other_labels_is_refused():
    def resume_job(factor):
        factors = itertools.chain([1], itertools.repeat(factor))

        def run_loops(trainer, train_batch, state):
            labels = next(factors) * torch.rand(2)
            batches = trainer.iterate_batches(lambda _, step: (torch.arange(2) + step, labels))
            for ids, _ in itertools.islice(batches, 8):
                train_batch(ids)

        return run_job(run_loops, {5: "step_count"})

    assert len(resume_job(1 + 2e-7)) == 8
    with pytest.raises(ConfigError, match="load_batch now returns another batch"):
        resume_job(-1)


@pytest.mark.parametrize("source", [DataLoader(range(5), shuffle=True), lambda _, step: step])
@pytest.mark.parametrize("ending", ["islice", "zip", "index", "step_index"])
def test_loops_that_share_an_iterator_keep_their_counts(ending, source):
    def run_loops(trainer, train_batch, state):
        batches = trainer.iterate_batches(source, None if callable(source) else math.inf)
        for period, size in enumerate([2, 4, 4, 4]):
            if ending == "zip":
                loop = zip(range(size), batches, strict=False)
            else:
                loop = enumerate(itertools.islice(batches, size) if ending == "islice" else batches)
            for index, batch in loop:
                train_batch(period, index, batch, torch.rand(()).item())
                if ending == "index" and index == size - 1:
                    break
                if ending == "step_index" and trainer.step_index % 4 == 1:
                    break
            del loop

    assert_exact_restores(run_loops, [1, 2, 6, 7, 11])


@pytest.mark.parametrize("validation", ["loader", "metric", "unskipped"])
def test_order_that_is_drawn_after_a_skipped_validation_is_restored(validation):
    def run_loops(trainer, train_batch, state):
        for epoch in range(3):
            files = torch.randperm(12).split(6)
            for file in random.sample(files, 2):
                for batch in trainer.iterate_batches(file.split(2)):
                    train_batch(epoch, batch, torch.rand(()).item())
            if validation == "unskipped" or not trainer.is_skipping:
                list(DataLoader(range(2)))
                if validation == "metric":
                    trainer.log_metrics({"score": torch.rand(()) + random.random()})

    assert_exact_restores(run_loops, [6, 7, 9, 12, 15])


class Average:
    def __init__(self):
        self.total = 0

    def state_dict(self):
        return {"total": self.total}

    def load_state_dict(self, values):
        self.total = values["total"]


@pytest.mark.parametrize("source", [range(8), lambda _, step: step])
@pytest.mark.parametrize("is_counted", [False, True])
def test_object_that_enters_state_during_training_is_restored(is_counted, source):
    def run_loops(trainer, train_batch, state):
        batches = trainer.iterate_batches(source)
        for batch in enumerate(batches) if is_counted else batches:
            train_batch(batch, state["average"] and state["average"].total)
            if state["average"] is None and trainer.step_index >= 2:
                state["average"] = Average()
            if state["average"]:
                state["average"].total += 1
            if trainer.step_index == 7:
                break

    assert_exact_restores(run_loops, [2, 3, 5])


def test_object_that_the_script_does_not_build_again_is_named():
    def run_loops(trainer, train_batch, state):
        for batch in trainer.iterate_batches(range(8)):
            train_batch(batch)
            if trainer.step_index == 1:
                state["average"] = Average()

    with pytest.raises(ConfigError, match=r"objects for the entries \['average'\] of `state`"):
        run_job(run_loops, {5: "step_count"})
