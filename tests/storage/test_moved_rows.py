"""Storage and checkpoints of rows that are away from their default homes."""

import numpy as np
import pytest
import safetensors.numpy

from ltps.checkpoint.export import export_checkpoint, find_newest_checkpoint
from ltps.checkpoint.format import PartPlacement
from ltps.checkpoint.parts import encode_shard_part, get_source_shards, load_shard_part
from ltps.tensors import row_moves
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec, ParameterSpec
from ltps.tensors.shard_state import ShardState
from tests.storage.builders import (
    ID_POOL,
    NORMAL,
    SITES,
    create_dynamic_model,
    create_states,
    encode_state,
    gather_parameters,
    open_part_slice,
    restore_states,
    save_checkpoint,
    train_states,
)
from tests.storage.warm_starts import start_warm

_MODEL = create_dynamic_model(admission_use_count=2, expiry_step_count=9)
MODEL = ModelSpec(
    (*_MODEL.parameters, ParameterSpec("cells.weight", (9000, 2), 3, True, NORMAL)), _MODEL.groups
)
TABLES = range(1, 5)


def list_ids(layout, segment):
    target = layout.segments[segment]
    return ID_POOL if target.is_dynamic else np.arange(target.row_count)


def locate_moved_rows(layout, segment, ids):
    """In a layout with three homes, no row of a table is at its default home."""
    if not segment:
        return layout.locate_rows(segment, ids)
    default_homes = Layout(MODEL, 5, 3).compute_default_homes(segment, ids)
    homes = (default_homes + 1 + ids % 2) % 3
    return layout.slot_shards[homes, layout.compute_slots(segment, ids)]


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


def train_moved_states(states, steps):
    layout = states[0].layout
    return train_states(states, steps, locate_rows=lambda *keys: locate_moved_rows(layout, *keys))


def list_home_placements(layout):
    ranges = map(layout.get_home_slots, range(layout.shard_count))
    return [PartPlacement(SITES[i % 3], slots.start, slots.stop) for i, slots in enumerate(ranges)]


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


@pytest.fixture
def moved_states():
    states = move_all_rows(train_states(create_states(5, MODEL, 3), range(6)))
    return train_moved_states(states, range(6, 12))


@pytest.mark.parametrize("shard_count", [1, 5, 7])
def test_moved_rows_are_restored_to_their_default_homes(moved_states, shard_count):
    placements = list_home_placements(moved_states[0].layout)
    restored = restore_states(moved_states, shard_count, placements=placements)
    expected = train_states(create_states(shard_count, MODEL), range(12))
    np.testing.assert_equal(list_contents(restored), list_contents(expected))


@pytest.mark.parametrize("shard_count", [3, 5, 8])
def test_moved_rows_keep_their_homes_on_any_shard_count(moved_states, shard_count):
    parts, layout = list(map(encode_state, moved_states)), Layout(MODEL, shard_count, 3)
    placements = list_home_placements(moved_states[0].layout)
    states = [ShardState(layout, shard) for shard in range(shard_count)]
    for state in states:
        slots = layout.get_home_slots(state.shard)
        for segment in TABLES:
            state.enable_moves(segment, keeps_rows=False)
        for source in get_source_shards(5, placements, slots):
            pieces = open_part_slice(parts[source], slots).iterate_pieces()
            load_shard_part([state], source, 5, pieces, SITES.index(placements[source].home))
    train_moved_states(states, range(12, 15))
    restored = restore_states(states, 1, placements=list_home_placements(layout))
    expected = train_states(create_states(1, MODEL), range(15))
    np.testing.assert_equal(list_contents(restored), list_contents(expected))


def test_moved_rows_are_exported_and_start_another_job(moved_states, tmp_path):
    placements = list_home_placements(moved_states[0].layout)
    save_checkpoint(tmp_path / "moved", moved_states, 12, placements=placements)
    save_checkpoint(tmp_path / "default", train_states(create_states(2, MODEL), range(12)), 12)
    exports, contents = [], []
    for directory in (tmp_path / "moved", tmp_path / "default"):
        export_checkpoint(find_newest_checkpoint([directory]), tmp_path / "model")
        exports.append((tmp_path / "model").read_bytes())
        contents.append(list_contents(start_warm(MODEL, initial_checkpoint=directory)[0]))
    assert exports[0] == exports[1]
    np.testing.assert_equal(*contents)


def test_table_of_which_only_some_shards_moved_rows_is_exported(tmp_path):
    states = train_states(create_states(3, MODEL, 3), range(3))
    expected, ids = gather_parameters(states), states[0].default_rows[4].list_ids()[::2]
    row_moves.insert_rows(states[1], 4, row_moves.copy_rows(states[0], 4, ids))
    row_moves.remove_rows(states[0], 4, ids)
    with pytest.raises(IndexError, match=f"shard 0 lacks row {ids[0]} of cells"):
        states[0].read_rows(4, ids)
    save_checkpoint(tmp_path, states, 3, placements=list_home_placements(states[0].layout))
    export_checkpoint(find_newest_checkpoint([tmp_path]), tmp_path / "model")
    actual = safetensors.numpy.load_file(tmp_path / "model")
    np.testing.assert_equal(actual["cells.weight"], expected["cells.weight"])


def test_snapshot_ignores_later_moves(moved_states):
    for states in (train_states(create_states(5, MODEL, 3), range(6)), moved_states):
        expected, snapshot = encode_state(states[0]), states[0].take_snapshot()
        for segment in TABLES:
            ids = list_ids(states[0].layout, segment)
            row_moves.remove_rows(states[0], segment, ids)
            row_moves.insert_rows(states[0], segment, row_moves.copy_rows(states[1], segment, ids))
        assert b"".join(encode_shard_part(snapshot)) == expected != encode_state(states[0])
