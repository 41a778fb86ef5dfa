"""A shard returns to each recent version exactly, and continues from it as it did before."""

import numpy as np
import pytest
from msgspec.structs import replace

from ltps.tensors import undo_log
from ltps.tensors.model import GroupSpec, ModelSpec, ParameterSpec
from tests.storage import test_moved_rows
from tests.storage.builders import (
    MODEL,
    NORMAL,
    create_dynamic_model,
    create_states,
    encode_state,
    train_states,
)

LIMITED_TABLE = ParameterSpec("limited", (300, 8), 3, True, NORMAL, norm_limit=(1.0, 2.0))
RMSPROP = GroupSpec("rmsprop", {"momentum": 0.5, "centered": True})
MODELS = {
    "fixed": MODEL,
    "rmsprop": replace(MODEL, groups=(RMSPROP, GroupSpec("adagrad", {}), *MODEL.groups[2:])),
    "max_norm": ModelSpec((*MODEL.parameters, LIMITED_TABLE), MODEL.groups),
    "growing": create_dynamic_model(1),
    "expiring": create_dynamic_model(admission_use_count=2, expiry_step_count=4),
    "evicting": create_dynamic_model(admission_use_count=2, max_row_count=300, overflow="evict"),
    "momentum": create_dynamic_model(3, expiry_step_count=3),
}


def compute_checksums(states):
    return [state.take_snapshot().compute_checksum() for state in states]


def add_savepoints(states, version, max_count=100):
    for state in states:
        state.undo_log.add_savepoint(version, f"version {version}", max_count)
    return compute_checksums(states)


def restore_version(states, version):
    for state in states:
        state.undo_log.restore_version(version)
    return compute_checksums(states)


@pytest.mark.parametrize("name", MODELS)
def test_restored_version_equals_its_snapshot_and_trains_identically(name):
    states, expected = create_states(2, MODELS[name]), []
    for step in range(12):
        expected.append(add_savepoints(states, step))
        train_states(states, [step])
    final_checksums = compute_checksums(states)
    for version in 11, 9, 9, 4, 0:
        assert restore_version(states, version) == expected[version]
        assert list(states[0].undo_log.get_annotations()) == list(range(version + 1))
        for step in range(version, 12):
            assert add_savepoints(states, step) == expected[step]
            train_states(states, [step])
        assert compute_checksums(states) == final_checksums


def test_moved_rows_return_to_their_shards():
    states = train_states(create_states(5, test_moved_rows.MODEL, 3), range(3))
    expected = add_savepoints(states, 3)
    test_moved_rows.train_moved_states(test_moved_rows.move_all_rows(states), [3])
    moved = add_savepoints(states, 4)
    test_moved_rows.train_moved_states(states, [4])
    assert restore_version(states, 4) == moved != expected
    assert restore_version(states, 3) == expected
    test_moved_rows.train_moved_states(test_moved_rows.move_all_rows(states), [3])
    assert compute_checksums(states) == moved


def test_optimizer_state_that_a_later_step_allocated_is_removed():
    model = replace(MODELS["momentum"], groups=(*MODEL.groups[:3], GroupSpec("sgd", {})))
    states = train_states(create_states(1, model), range(2))
    expected = add_savepoints(states, 2)
    options = [group.options for group in MODEL.groups]
    states[0].apply_rows(3, np.arange(9), np.ones((9, 5), np.float32), options, 2)
    assert len(states[0].stores["3"].columns) == 4
    assert restore_version(states, 2) == expected


def test_snapshot_of_a_later_version_survives_the_undo():
    states = create_states(1, MODELS["expiring"])
    add_savepoints(states, 0)
    snapshot = train_states(states, range(6))[0].take_snapshot()
    expected, part = snapshot.compute_checksum(), encode_state(states[0])
    restore_version(states, 0)
    train_states(states, range(20, 26), first_step=20)
    assert snapshot.compute_checksum() == expected
    assert encode_state(states[0]) != part


def test_savepoints_are_limited_by_count_and_bytes(monkeypatch):
    states = create_states(1)
    for step in range(6):
        add_savepoints(states, step, max_count=4)
        train_states(states, [step])
    assert states[0].undo_log.get_annotations() == {i: f"version {i}" for i in range(2, 6)}
    monkeypatch.setattr(undo_log, "MIN_BUDGET_BYTES", 0)
    add_savepoints(states, 6)  # Each step writes 60% of the rows.
    assert list(states[0].undo_log.get_annotations()) == [5, 6]
    with pytest.raises(KeyError, match="no savepoint of version 4"):
        states[0].undo_log.restore_version(4)


def test_snapshot_shares_before_images_only_while_most_of_their_rows_are_new():
    states = train_states(create_states(1, test_moved_rows.MODEL), range(30))
    add_savepoints(states, 30)
    snapshot, store = states[0].take_snapshot(), states[0].stores["4"]
    expected = snapshot.compute_checksum()
    train_states(states, range(30, 90))
    assert snapshot.compute_checksum() == expected
    images = [item.columns.get("parameters") for item in store.before_images]
    copies = [item["parameters"] for item in snapshot.stores["4"]._copies]
    assert any(copy is image for copy in copies for image in images)
    assert sum(map(len, copies)) <= 2 * store.row_count
