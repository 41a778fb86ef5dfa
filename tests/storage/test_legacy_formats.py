"""A checkpoint of three shards that commit b3ec22c wrote in format 2. Never regenerate it.

`expected_state.safetensors` is the part that it wrote for the same training on one shard.
"""

from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from ltps.checkpoint.export import export_checkpoint, find_newest_checkpoint
from ltps.checkpoint.format import encode_record
from ltps.checkpoint.parts import load_shard_part
from ltps.tensors.layout import Layout
from ltps.tensors.shard_state import ShardState, get_store_segment
from tests.storage.warm_starts import start_warm

DIRECTORY = Path(__file__).with_name("format_2")


def assert_states_are_complete(states, step_offset=0):
    expected = safetensors.numpy.load_file(DIRECTORY / "expected_state.safetensors")
    assert len(expected["3.ids"]) > 100 and len(expected["3.candidates.ids"]) > 100
    actual = {f"{i}.update_counts": counts for i, counts in enumerate(states[-1].update_counts)}
    for name in states[0].stores:
        stores = [state.stores[name] for state in states]
        columns = {
            column: np.concatenate([store.columns[column][: store.row_count] for store in stores])
            for column in stores[0].columns
        }
        if "ids" in columns:
            columns["last_steps"] += step_offset
            order = columns["ids"].argsort()[expected[f"{name}.ids"].argsort().argsort()]
            assert len(order) == len(columns["ids"])
        else:
            ids = [state.default_rows[get_store_segment(name)].list_ids() for state in states]
            order = np.concatenate(ids).argsort()
        actual |= {f"{name}.{column}": values[order] for column, values in columns.items()}
    np.testing.assert_equal(actual, expected)


@pytest.mark.parametrize("shard_count", [1, 3, 4])
def test_every_row_and_its_optimizer_state_is_restored(shard_count):
    checkpoint = find_newest_checkpoint([DIRECTORY])
    assert encode_record(checkpoint.manifest).startswith(b'{"format":2')
    layout = Layout(checkpoint.manifest.model, shard_count)
    states = [ShardState(layout, shard) for shard in range(shard_count)]
    for source, path in enumerate(checkpoint.find_shard_parts()):
        load_shard_part(states, source, 3, [path.read_bytes()])
    assert_states_are_complete(states)


def test_every_row_and_its_optimizer_state_starts_another_job():
    model = find_newest_checkpoint([DIRECTORY]).manifest.model
    assert_states_are_complete(start_warm(model, 2, initial_checkpoint=DIRECTORY)[0], step_offset=6)


def test_export_equals_that_of_the_release(tmp_path):
    export_checkpoint(find_newest_checkpoint([DIRECTORY]), tmp_path / "model")
    expected = safetensors.numpy.load_file(DIRECTORY / "expected_model.safetensors")
    np.testing.assert_equal(safetensors.numpy.load_file(tmp_path / "model"), expected)
