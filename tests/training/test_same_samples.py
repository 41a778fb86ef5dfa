"""The oracle for data loading is plain PyTorch with the same script and seeds."""

import dataclasses
import os

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.training.scripted_client import ScriptedClient
from tests.training.scripts.data_cases import (
    DRAWS,
    LOADER_OPTIONS,
    LOOPS,
    OTHER_LOADERS,
    Case,
)

EXAMPLE_COUNT = int(os.environ.get("LTPS_DATA_EXAMPLE_COUNT", 20))
LOADERS = [*LOADER_OPTIONS, *OTHER_LOADERS]
CASES = st.builds(
    Case,
    loop=st.sampled_from(LOOPS),
    loader_generator=st.sampled_from([*DRAWS, "own"]),
    script_generators=st.lists(st.sampled_from(list(DRAWS)), max_size=3, unique=True).map(tuple),
    is_persistent=st.booleans(),
    batches_per_step=st.integers(1, 3),
    has_get_ids=st.booleans(),
    epoch_count=st.just(3),
    seed=st.just(0),
)
EXACT_FAULTS = st.dictionaries(
    st.integers(1, 18),
    st.sampled_from(["checkpoint", "rollback", "step_count", "preemption"]),
    max_size=5,
)
pytestmark = pytest.mark.usefixtures("frozen_heap")


def train_case(case, faults):
    client = ScriptedClient(faults)

    def record_step(trainer, model, records):
        client.next_record = records

    return client.run_script(lambda: case.run_trainer(record_step))


@pytest.mark.parametrize("loader", LOADERS)
@settings(max_examples=EXAMPLE_COUNT, deadline=None, derandomize=True)
@given(CASES, EXACT_FAULTS)
def test_steps_equal_plain_pytorch(loader, case, faults):
    case = dataclasses.replace(case, loader=loader, process_count=0)
    assert train_case(case, faults) == dict(enumerate(case.run_plain_pytorch()))


@pytest.mark.parametrize("loader", ["chunk_sampler", "augmented", "chunk_dataset", "in_place"])
@settings(max_examples=EXAMPLE_COUNT // 5, deadline=None, derandomize=True)
@given(CASES, EXACT_FAULTS)
def test_steps_equal_plain_pytorch_with_loader_processes(loader, case, faults):
    case = dataclasses.replace(case, loader=loader, process_count=2)
    assert train_case(case, faults) == dict(enumerate(case.run_plain_pytorch()))


@pytest.mark.parametrize("loader", sorted(set(LOADERS) - {"rebuilt"}))
@settings(max_examples=EXAMPLE_COUNT // 2, deadline=None, derandomize=True)
@given(
    CASES,
    st.sampled_from(["single", "epochs"]),
    st.dictionaries(st.integers(1, 18), st.sampled_from(["kill", "checkpoint"]), max_size=4),
)
def test_unseeded_worker_that_is_killed_repeats_no_sample(loader, case, loop, faults):
    case = dataclasses.replace(
        case, loader=loader, loop=loop, process_count=0, batches_per_step=1, seed=None
    )
    step_count = len(case.run_plain_pytorch())
    steps = train_case(case, faults)
    assert max(steps) == step_count - 1
    samples = [
        (step * case.epoch_count // step_count, item % 100)
        for step, ((items, _),) in steps.items()
        for item in items
    ]
    assert len(set(samples)) == len(samples)


@pytest.mark.parametrize("batch_wrapper", ["map", "tqdm", "rich"])
@settings(max_examples=EXAMPLE_COUNT, deadline=None, derandomize=True)
@given(CASES, st.sampled_from(["break_before", "break_after"]), EXACT_FAULTS)
def test_enumerate_counts_through_a_wrapper(batch_wrapper, case, loop, faults):
    case = dataclasses.replace(case, loop=loop, batch_wrapper=batch_wrapper)
    assert train_case(case, faults) == dict(enumerate(case.run_plain_pytorch()))
