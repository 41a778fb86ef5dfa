"""A resume must be refused if any trained batch has changed."""

import collections
import itertools
import random

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader

from ltps.config.loading import ConfigError
from ltps.exchange.assignment import ExitCode
from tests.support.scripts import SINGLE_WORKER, write_job
from tests.training.scripted_client import ScriptedClient
from tests.training.test_loader_positions import open_trainer
from tests.training.test_replay_digest import Samples, Stream
from tests.training.test_stateful_sources import Stream as StatefulStream
from tests.training.test_verified_restores import assert_exact_restores, loop_over, run_job

pytestmark = pytest.mark.usefixtures("frozen_heap")

SCRIPT = """
samples = list(range(8))
if "SWAPS_SAMPLES" in os.environ:
    samples[1], samples[7] = samples[7], samples[1]

class StatefulSource:
    def __init__(self):
        self.state = dict(index=0)

    def __iter__(self):
        while (index := self.state["index"]) < len(samples):
            self.state["index"] += 1
            yield samples[index], self.state.get("level", 0) + index / 10

    def state_dict(self):
        return dict(self.state)

    def load_state_dict(self, state):
        self.state = dict(state)

model, source = UseCounts(8), {source}
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for index, _ in trainer.iterate_batches(source):
        trainer.minimize_loss(model(index))
        if trainer.step_index == 2:
            {statement}
"""
KILL_ONCE = 'if not (DIRECTORY / "killed").exists(): (DIRECTORY / "killed").touch(); os._exit(9)'


@pytest.mark.parametrize(
    ("source", "statement"),
    [
        pytest.param("lambda partition, step: (samples[step], 0.0)", KILL_ONCE, id="lost_worker"),
        pytest.param("StatefulSource()", 'source.state["level"] = 1', id="edited_state"),
    ],
)
def test_resume_with_another_earlier_batch_is_refused(jobs, source, statement):
    """The resumed job would train sample 1 twice, and never sample 7."""
    script = SCRIPT.format(source=source, statement=statement)
    job_file = write_job(jobs, script, SINGLE_WORKER | {"job.step_count": 8})
    jobs.run_job(job_file, overrides={"job.step_count": 6})
    job = jobs.run_job(job_file, None, environment={"SWAPS_SAMPLES": "1"})
    assert job.process.returncode == ExitCode.INVALID_INPUT


def test_map_style_dataset_with_other_labels_is_refused():
    labels = itertools.chain([1.0], itertools.repeat(-1.0))

    def build_loaders():
        return [DataLoader(list(zip(range(10), torch.full((10,), next(labels)), strict=True)))]

    with pytest.raises(ConfigError):
        run_job(loop_over(build_loaders), {5: "step_count"})


def build_source(kind, load_sample):
    """Return a source of 11 batches of two samples."""

    def load_batch(partition, step):
        if step >= 11:
            raise StopIteration
        return torch.utils.data.default_collate([load_sample(2 * step), load_sample(2 * step + 1)])

    dataset, options = Samples(load_sample), {"batch_size": 2, "drop_last": True}
    if kind == "stream":
        dataset = Stream(lambda: map(load_sample, range(22)))
    if "stateful" in kind:
        return StatefulDataLoader(dataset, num_workers=int("process" in kind), **options)
    return load_batch if kind == "function" else DataLoader(dataset, **options)


def train_runs(kind, load_sample, faults):
    """Return the trained ids. `load_sample(run_index, index)` gets the run of the script."""
    run_indexes = itertools.count()

    def run_loops(trainer, train_batch, state):
        run_index = next(run_indexes)
        source = build_source(kind, lambda index: load_sample(run_index, index))
        for _, batch in enumerate(trainer.iterate_batches(source)):  # A rollback restarts it.
            torch.rand(())  # As dropout does.
            train_batch(batch[0].tolist())

    return list(run_job(run_loops, faults).values())


KINDS = ["function", "map_style", "stream", "stateful", "stateful_process"]
EXPECTED_IDS = [repr(([index, index + 1],)) for index in range(0, 22, 2)]
RESUMES = {3: "preemption", 7: "step_count"}
ROLLBACKS = {3: "checkpoint", 5: "rollback", 7: "checkpoint", 9: "rollback"}


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    "get_label",
    [
        pytest.param(lambda is_changed, index: float(is_changed), id="constant"),
        pytest.param(lambda is_changed, index: int(is_changed and index == 5), id="one_integer"),
        pytest.param(lambda is_changed, index: index + (is_changed and index == 5) / 2, id="float"),
        pytest.param(lambda is_changed, index: f"{index} {is_changed and index == 5}", id="text"),
        pytest.param(lambda is_changed, index: f"/data/{index ^ is_changed}.png", id="file_name"),
    ],
)
def test_other_labels_beside_unchanged_ids_are_refused(kind, get_label):
    def load_sample(run_index, index):
        return index, get_label(run_index > 0, index), torch.rand(())

    with pytest.raises(ConfigError, match="cannot continue"):
        train_runs(kind, load_sample, {7: "step_count"})


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("faults", [RESUMES, ROLLBACKS, {2: "checkpoint", 4: "kill"} | RESUMES])
def test_fields_that_describe_the_process_are_ignored(kind, faults):
    def load_sample(run_index, index):
        path, host_name = f"/scratch/{run_index}/{index}.png", f"host-{run_index}"
        process_id = run_index if faults == ROLLBACKS else 0
        return index, path, host_name, process_id, torch.rand(()), random.random()

    assert train_runs(kind, load_sample, faults) == EXPECTED_IDS


def test_function_is_compared_in_the_batches_of_absent_workers():
    def resume_job(changed_call):
        client, changes = ScriptedClient({10: "step_count"}, worker_count=2), [None, changed_call]
        client.get_partition = lambda step: step % 2

        def run_script():
            changed = changes.pop(0)
            with open_trainer() as trainer:
                for _ in trainer.iterate_batches(lambda *call: (*call, int(call == changed))):
                    trainer.step()
                    if trainer.step_index == 11:
                        break

        return client.run_script(run_script)

    assert len(resume_job((0, 3))) == 12  # No worker has trained it.
    for call in (1, 5), (1, 9):
        with pytest.raises(ConfigError, match="load_batch now returns another batch"):
            resume_job(call)


class LevelStream(StatefulStream):
    def __iter__(self):
        return ((index, index + self.state.get("level", 0) / 10) for index in super().__iter__())


def test_state_that_the_script_edits_is_loaded_without_a_replay():
    def run_loops(trainer, train_batch, state):
        stream = LevelStream()
        for batch in trainer.iterate_batches(StatefulDataLoader(stream, 6)):
            train_batch(batch)
            if trainer.step_index == 1:
                stream.state["level"] = 1

    assert_exact_restores(run_loops, [5])


def test_state_is_loaded_although_the_consumed_data_is_gone():
    first_indexes = itertools.chain([0], itertools.repeat(6))

    class ConsumedStream(StatefulStream):
        def __iter__(self):
            if self.state["index"] < self.first_index:
                raise FileNotFoundError
            yield from super().__iter__()

    def build_loaders():
        ConsumedStream.first_index = next(first_indexes)
        return [StatefulDataLoader(ConsumedStream(), 6)]

    assert len(run_job(loop_over(build_loaders), {5: "step_count"})) == 10


def test_unseeded_generator_of_loader_processes_is_restored():
    def build_loaders():
        generator = np.random.default_rng()
        return [DataLoader(range(9), collate_fn=lambda _: generator.random(), num_workers=1)]

    assert len(set(run_job(loop_over(build_loaders), {5: "step_count"}).values())) == 9


def test_unseeded_augmentation_of_few_samples_is_accepted():
    """It changes sample 2 in the first run, and a batch outside the sample in a second replay."""
    counts, run_indexes = collections.Counter(), itertools.count()

    def build_loaders():
        is_resumed = next(run_indexes) > 0

        def load_sample(index):
            counts[index] += 1
            return index, float(index == 11 and counts[11] == 3 if is_resumed else index == 2)

        return [DataLoader(Samples(load_sample))]

    assert len(run_job(loop_over(build_loaders), {20: "step_count"})) == 23
