"""Storage and checkpoints of rows that are away from their default homes."""

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from ltps.checkpoint.export import export_checkpoint, find_newest_checkpoint
from ltps.checkpoint.format import CorruptDataError
from ltps.checkpoint.part_placement import list_placements, select_source_slots
from ltps.checkpoint.parts import encode_shard_part
from ltps.tensors import row_moves
from ltps.tensors.layout import Layout
from ltps.tensors.model import DynamicOptions, ModelSpec, ParameterSpec
from ltps.tensors.row_balance import compute_row_balances, describe_imbalance
from tests.storage import builders
from tests.storage.builders import (
    ID_POOL,
    NORMAL,
    SITES,
    create_states,
    encode_state,
    gather_parameters,
    restore_states,
    save_checkpoint,
    train_states,
)
from tests.storage.warm_starts import start_warm

OPTIONS = DynamicOptions(admission_use_count=2, expiry_step_count=9)
ROADS = ParameterSpec("roads.weight", (0, 16), 2, True, NORMAL, dynamic=OPTIONS)
CELLS = ParameterSpec("cells.weight", (9000, 16), 3, True, NORMAL)
STOPS = ParameterSpec("stops.weight", (300, 17), 1, True, NORMAL)


def create_model(*tables):
    return ModelSpec((*builders.MODEL.parameters, *tables), builders.MODEL.groups)


MODEL = create_model(ROADS, CELLS, STOPS)
TABLES = [2, 3, 4, 5]


def list_ids(layout, segment):
    target = layout.segments[segment]
    return ID_POOL if target.is_dynamic else np.arange(target.row_count)


def locate_moved_rows(layout, segment, ids, sites=SITES[:3]):
    """In 5 shards of SITES[:3], no row of TABLES is at its default home."""
    shards = layout.locate_rows(segment, ids)
    if segment in layout.movable_segments:
        saved_homes = (Layout(MODEL, 5, 3).compute_default_homes(segment, ids) + 1 + ids % 2) % 3
        for home, site in enumerate(sites[: layout.home_count]):
            is_saved = np.take(SITES, saved_homes) == site
            shards[is_saved] = layout.slot_shards[
                home, layout.compute_slots(segment, ids[is_saved])
            ]
    return shards


def move_all_rows(states):
    layout = states[0].layout
    for segment in TABLES:
        ids = list_ids(layout, segment)
        sources, targets = layout.locate_rows(segment, ids), locate_moved_rows(layout, segment, ids)
        for source in states:
            for target in states:
                moved_ids = ids[(sources == source.shard) & (targets == target.shard)]
                rows = row_moves.copy_rows(source, segment, moved_ids)
                row_moves.remove_rows(source, segment, moved_ids)
                row_moves.insert_rows(target, segment, rows)
    return states


def train_moved_states(states, steps, sites=SITES[:3], first_step=0):
    layout = states[0].layout
    return train_states(
        states, steps, first_step, lambda *keys: locate_moved_rows(layout, *keys, sites)
    )


def check_homes(states, sites):
    for state in states:
        for segment in range(len(state.layout.segments)):
            shards = locate_moved_rows(state.layout, segment, state.list_ids(segment), sites)
            assert (shards == state.shard).all()
    assert find_imbalance(states) is None


def find_imbalance(states):
    balances = [balance for state in states for balance in compute_row_balances(state)]
    return describe_imbalance(states[0].layout, balances)


def list_contents(states):
    """Return all columns of all rows, independently of their order in a slot."""
    contents = [safetensors.numpy.load(encode_state(state)) for state in states]
    for tensors in contents:
        del tensors["checksums"]
        for store in ("3", "3.candidates"):
            order = tensors[f"{store}.ids"].argsort()
            for name in tensors.keys() - {f"{store}.index", f"{store}.update_counts"}:
                if name.rpartition(".")[0] == store:
                    tensors[name] = tensors[name][order]
    return contents


def create_moved_states():
    states = move_all_rows(train_states(create_states(5, MODEL, 3), range(6)))
    return train_moved_states(states, range(6, 12))


@pytest.fixture
def moved_states():
    return create_moved_states()


def test_only_wide_trained_tables_without_limits_are_movable():
    tables = [
        replace(CELLS, name="frozen.weight", group_index=None),
        replace(CELLS, name="narrow.weight", shape=(9, 15)),
        replace(CELLS, name="bounded.weight", norm_limit=(1.0, 2.0)),
        replace(ROADS, name="limited.weight", dynamic=DynamicOptions(max_row_count=9)),
    ]
    model = create_model(ROADS, CELLS, STOPS, *tables)
    assert Layout(model, 5, 3).movable_segments == TABLES
    assert Layout(model, 5).movable_segments == []


def test_initial_values_do_not_depend_on_homes():
    expected = gather_parameters(train_states(create_states(1, MODEL), range(2)))
    actual = gather_parameters(train_states(create_states(5, MODEL, 3), range(2)))
    np.testing.assert_equal(actual, expected)


@pytest.mark.parametrize("shard_count", [1, 5, 7])
def test_moved_rows_are_restored_to_their_default_homes(moved_states, shard_count):
    restored = restore_states(moved_states, shard_count)
    expected = train_states(create_states(shard_count, MODEL), range(12))
    np.testing.assert_equal(list_contents(restored), list_contents(expected))


CLUSTERS = [(3, "abc"), (5, "abc"), (8, "abc"), (5, "cab"), (4, "ca"), (6, "dbca"), (2, "dba")]


@pytest.mark.parametrize(("shard_count", "sites"), CLUSTERS)
def test_moved_rows_keep_their_homes_on_any_cluster(moved_states, shard_count, sites):
    states = restore_states(moved_states, shard_count, sites=list(sites))
    check_homes(states, sites)
    restored = restore_states(train_moved_states(states, range(12, 15), sites), 1)
    expected = train_states(create_states(1, MODEL), range(15))
    np.testing.assert_equal(list_contents(restored), list_contents(expected))


def test_unchanged_cluster_restores_each_part_whole(moved_states):
    layout = moved_states[0].layout
    placements = list_placements(layout, SITES)
    for shard, placement in enumerate(placements):
        expected = {shard: placement.list_slot_bounds(len(layout.segments))}
        assert select_source_slots(layout, SITES, placements, shard) == expected
    restored = restore_states(moved_states, 5, sites=SITES[:3])
    assert list(map(encode_state, restored)) == list(map(encode_state, moved_states))


def test_table_that_is_no_longer_movable_returns_to_its_default_shards(moved_states):
    model = create_model(ROADS, replace(CELLS, norm_limit=(9.0, 2.0)), STOPS)
    states = restore_states(moved_states, 5, sites=SITES[:3], model=model)
    check_homes(states, SITES[:3])
    expected = gather_parameters(restore_states(moved_states, 1))["cells.weight"]
    np.testing.assert_equal(builders.read_global_rows(states, 4, np.arange(9000)), expected)


def test_checkpoint_of_one_site_is_spread_over_all_sites():
    states = restore_states(train_states(create_states(2, MODEL), range(3)), 5, sites=SITES[:3])
    expected = train_states(create_states(5, MODEL, 3), range(3))
    np.testing.assert_equal(list_contents(states), list_contents(expected))


def test_lost_and_duplicated_rows_are_detected(moved_states, tmp_path):
    lost_ids, copied_ids = moved_states[0].list_ids(4)[:1], moved_states[0].list_ids(4)[1:2]
    row_moves.remove_rows(moved_states[0], 4, lost_ids)
    assert find_imbalance(moved_states) == "8999 rows of cells.weight, expected 9000"
    with pytest.raises(IndexError, match=f"shard 0 lacks row {lost_ids[0]} of cells"):
        moved_states[0].read_rows(4, lost_ids)
    row_moves.insert_rows(moved_states[4], 4, row_moves.copy_rows(moved_states[0], 4, copied_ids))
    assert find_imbalance(moved_states) == "some rows of cells.weight twice, and lacks others"
    save_checkpoint(tmp_path, moved_states, 12)
    with pytest.raises(CorruptDataError, match=f"lack row {lost_ids[0]} of cells"):
        export_checkpoint(find_newest_checkpoint([tmp_path]), tmp_path / "model")


@pytest.mark.parametrize(("shard_count", "sites"), CLUSTERS[1:-1])
def test_warm_start_keeps_the_homes(moved_states, tmp_path, shard_count, sites):
    save_checkpoint(tmp_path, moved_states, 12)
    states = start_warm(MODEL, shard_count, sites=list(sites), initial_checkpoint=tmp_path)[0]
    check_homes(states, sites)
    train_moved_states(states, range(12, 15), sites, first_step=12)
    expected = train_states(start_warm(MODEL, 1, initial_checkpoint=tmp_path)[0], range(12, 15), 12)
    np.testing.assert_equal(list_contents(restore_states(states, 1)), list_contents(expected))


def test_new_rows_of_a_warm_start_are_in_their_default_homes(moved_states, tmp_path):
    save_checkpoint(tmp_path, moved_states, 12)
    model = create_model(ROADS, replace(CELLS, shape=(9500, 16)), STOPS)
    states = start_warm(model, 5, sites=SITES[:3], initial_checkpoint=tmp_path)[0]
    expected = start_warm(model, 1, initial_checkpoint=tmp_path)[0]
    assert find_imbalance(states) is None
    new_ids = np.arange(9000, 9500)
    actual = builders.read_global_rows(states, 4, new_ids)
    np.testing.assert_equal(actual, expected[0].read_rows(4, new_ids))
    np.testing.assert_equal(list_contents(restore_states(states, 1)), list_contents(expected))


def test_moved_rows_are_exported_and_start_another_job(moved_states, tmp_path):
    save_checkpoint(tmp_path / "moved", moved_states, 12)
    save_checkpoint(tmp_path / "default", train_states(create_states(2, MODEL), range(12)), 12)
    exports, contents = [], []
    for directory in (tmp_path / "moved", tmp_path / "default"):
        export_checkpoint(find_newest_checkpoint([directory]), tmp_path / "model")
        exports.append((tmp_path / "model").read_bytes())
        contents.append(list_contents(start_warm(MODEL, initial_checkpoint=directory)[0]))
    assert exports[0] == exports[1]
    np.testing.assert_equal(*contents)


def test_snapshot_ignores_later_moves(moved_states):
    for states in (train_states(create_states(5, MODEL, 3), range(6)), moved_states):
        expected, snapshot = encode_state(states[0]), states[0].take_snapshot()
        for segment in TABLES:
            ids = list_ids(states[0].layout, segment)
            row_moves.remove_rows(states[0], segment, ids)
            row_moves.insert_rows(states[0], segment, row_moves.copy_rows(states[1], segment, ids))
        assert b"".join(encode_shard_part(snapshot)) == expected != encode_state(states[0])
