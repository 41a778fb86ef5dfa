from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

from ltps.checkpoint.format import CorruptDataError, compute_checksum
from ltps.checkpoint.parts import (
    NonFiniteStateError,
    decode_workers_part,
    encode_shard_part,
    encode_workers_part,
    load_shard_part,
)
from ltps.exchange.assignment import WorkerState
from ltps.tensors.layout import Layout
from ltps.tensors.model import GroupSpec, ModelSpec, ParameterSpec
from ltps.tensors.shard_state import ShardState
from tests.storage.builders import (
    MODEL,
    NORMAL,
    create_states,
    encode_state,
    restore_states,
    train_states,
)

LARGE_MODEL = ModelSpec((ParameterSpec("table", (30_000, 48), 1, True, NORMAL),), MODEL.groups)


@st.composite
def generate_models(draw):
    dense_shapes = st.lists(st.integers(0, 12), max_size=3).map(tuple)
    dense = st.tuples(dense_shapes, st.sampled_from([None, 0, 3]), st.just(False))
    table_shapes = st.tuples(st.integers(1, 40), st.integers(1, 70))
    table = st.tuples(table_shapes, st.sampled_from([None, 1, 2]), st.just(True))
    fields = draw(st.lists(dense | table, min_size=1, max_size=5))
    parameters = [ParameterSpec(f"p{i}", *field, NORMAL) for i, field in enumerate(fields)]
    return ModelSpec(tuple(parameters), MODEL.groups)


def assert_resumption_is_exact(model, old_count, new_count, piece_size):
    saved = train_states(create_states(old_count, model), range(3))
    resumed = train_states(restore_states(saved, new_count, piece_size), range(3, 5))
    expected = train_states(create_states(new_count, model), range(5))
    assert list(map(encode_state, resumed)) == list(map(encode_state, expected))


@settings(deadline=None)
@given(generate_models(), st.integers(1, 7), st.integers(1, 7), st.integers(5, 5000))
def test_resuming_on_any_shard_count_is_exact(model, old_count, new_count, piece_size):
    assert_resumption_is_exact(model, old_count, new_count, piece_size)


@pytest.mark.parametrize("shard_count", [2, 3])
def test_tensors_larger_than_a_piece_are_restored(shard_count):
    assert_resumption_is_exact(LARGE_MODEL, 2, shard_count, 700_001)


def test_slot_allocated_during_training_is_restored():
    model = ModelSpec((ParameterSpec("bias", (64,), 0, False, NORMAL),), (GroupSpec("sgd", {}),))
    [state] = create_states(1, model)
    state.apply_gradient(0, np.array([0]), np.ones((1, 64), np.float32), [{"momentum": 0.9}])
    np.testing.assert_equal(restore_states([state], 1)[0].slots, [[np.ones((1, 64))]])


def test_overlapping_snapshots_ignore_later_gradients():
    states = create_states(1)
    snapshots = []
    for step in range(4):
        snapshots.append((states[0].take_snapshot(), encode_state(states[0])))
        train_states(states, [step])
    for snapshot, expected in snapshots:
        assert b"".join(encode_shard_part(snapshot)) == expected != encode_state(states[0])


def test_snapshot_is_consistent_while_another_thread_applies_gradients():
    [state] = create_states(1, LARGE_MODEL)
    generator = np.random.default_rng(0)
    gradient = np.ones((300, 48), np.float32)
    checksums = set()
    with ThreadPoolExecutor(1) as pool:
        while len(checksums) < 10:
            expected = compute_checksum([encode_state(state)])
            future = pool.submit(compute_checksum, encode_shard_part(state.take_snapshot()))
            while not future.done():
                rows = np.arange(generator.integers(100), 30_000, 100)
                state.apply_gradient(1, rows, gradient, [{}, {}])
            assert future.result() == expected
            checksums.add(expected)


def test_part_is_a_standard_safetensors_file():
    [state] = train_states(create_states(1), range(2))
    tensors = safetensors.numpy.load(encode_state(state))
    slots = [state.layout.compute_slots(i, np.arange(len(state.parameters[i]))) for i in range(3)]
    np.testing.assert_equal(tensors["1.parameters"], state.parameters[1][slots[1].argsort()])
    np.testing.assert_equal(tensors["2.slot0"], state.slots[2][0][slots[2].argsort()])
    assert tensors["2.index"].tolist() == [[slot, 1] for slot in sorted(slots[2])]
    assert tensors["1.update_counts"].tolist() == [2]


def test_only_frozen_parameters_may_be_non_finite():
    [state] = create_states(1)
    state.parameters[0][state.layout.dense_rows["frozen"]] = -np.inf
    encode_state(state)
    state.parameters[1][40, 2] = np.nan
    with pytest.raises(NonFiniteStateError, match=r"items\.weight"):
        encode_state(state)


def test_part_of_another_shard_or_model_is_refused():
    first, second = create_states(2)
    with pytest.raises(CorruptDataError, match="metadata"):
        load_shard_part([first], 0, 2, [encode_state(second)])
    with pytest.raises(CorruptDataError, match="tensor"):
        load_shard_part([ShardState(Layout(LARGE_MODEL, 2), 0)], 0, 2, [encode_state(first)])


@settings(deadline=None)
@given(st.dictionaries(st.integers(0, 65534), st.tuples(st.integers(0), st.binary(), st.binary())))
def test_workers_part_round_trip(fields):
    states = {index: WorkerState(*values) for index, values in fields.items()}
    part = encode_workers_part(states)
    assert decode_workers_part(part) == states
    assert len(safetensors.numpy.load(part)) == 2 * len(states)
