import shutil
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
import safetensors.numpy
import safetensors.torch
import torch

from ltps.checkpoint import export
from ltps.checkpoint.export import NoCheckpointError, export_checkpoint, find_newest_checkpoint
from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import (
    CheckpointError,
    CheckpointId,
    UnsupportedFormatError,
)
from ltps.checkpoint.parts import load_shard_part
from ltps.checkpoint.records import GenerationRecord, RunRecord, Slot
from ltps.checkpoint.store import CheckpointStore
from ltps.exchange.assignment import WorkerState
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec, ParameterSpec
from ltps.tensors.shard_state import ShardState
from tests.storage.builders import (
    NORMAL,
    create_states,
    gather_parameters,
    save_checkpoint,
    train_states,
)

FORMAT_1_DIRECTORY = Path(__file__).parent / "format_1"
NEWEST_ID = CheckpointId(1, 10)


@pytest.fixture
def stores(tmp_path):
    save_checkpoint(tmp_path, create_states(5), 9)
    return save_checkpoint(tmp_path, train_states(create_states(5), [0]), NEWEST_ID.step)


def export_newest(directory):
    export_checkpoint(find_newest_checkpoint([directory]), directory / "model.safetensors")
    return directory / "model.safetensors"


def assert_exports_newest(directory):
    expected = gather_parameters(train_states(create_states(1), [0]))
    expected["decoder.weight"] = expected["encoder.weight"]
    np.testing.assert_equal(safetensors.numpy.load_file(export_newest(directory)), expected)


def flip_bit(path):
    data = bytearray(path.read_bytes())
    data[-9] ^= 1
    path.write_bytes(data)


def truncate_file(path):
    path.write_bytes(path.read_bytes()[:-1])


@pytest.mark.parametrize("window_size", [1, 100, 1 << 20])
def test_newest_checkpoint_is_exported(tmp_path, stores, monkeypatch, window_size):
    monkeypatch.setattr(export, "_WINDOW_SIZE", window_size)
    stores[0].write_part(CheckpointId(1, 11), "shard-0", [b"never saved"])
    assert_exports_newest(tmp_path)


def test_export_loads_strictly_with_aliases_and_buffers_of_any_dtype(tmp_path):
    model = torch.nn.Sequential(
        torch.nn.Embedding(11, 5), torch.nn.BatchNorm1d(5), torch.nn.Linear(5, 11, bias=False)
    )
    model[2].weight = model[0].weight
    for index, dtype in enumerate([torch.bool, torch.bfloat16, torch.float64, torch.int8]):
        model.register_buffer(f"buffer{index}", torch.zeros(3, dtype=dtype))
    model.register_buffer("empty", torch.zeros(0, 2))
    buffers = {name: torch.ones_like(buffer) for name, buffer in model.named_buffers()}
    parameters = (
        ParameterSpec("0.weight", (11, 5), None, True, NORMAL, aliases=("2.weight",)),
        ParameterSpec("1.weight", (5,), None, initializer=NORMAL),
        ParameterSpec("1.bias", (5,), None, initializer=NORMAL),
    )
    states = create_states(3, ModelSpec(parameters, ()))
    save_checkpoint(tmp_path, states, 1, safetensors.torch.save(buffers))
    model.load_state_dict(safetensors.torch.load_file(export_newest(tmp_path)), strict=True)
    torch.testing.assert_close(dict(model.named_buffers()), buffers)
    np.testing.assert_equal(model[2].weight.detach().numpy(), gather_parameters(states)["0.weight"])


@pytest.mark.parametrize("corrupt_file", [flip_bit, truncate_file, Path.unlink])
@pytest.mark.parametrize("part", ["shard-2", "workers"])
def test_export_needs_one_intact_replica(tmp_path, stores, corrupt_file, part):
    first, second = sorted(tmp_path.rglob(f"*-step-10/{part}.safetensors"))
    corrupt_file(first)
    assert_exports_newest(tmp_path)
    previous_export = (tmp_path / "model.safetensors").read_bytes()
    corrupt_file(second)
    with pytest.raises(CheckpointError, match=f"step 10 .* no intact replica of part {part}"):
        export_newest(tmp_path)
    assert [path.read_bytes() for path in tmp_path.glob("model*")] == [previous_export]


def test_corrupt_manifests_do_not_select_an_older_checkpoint(tmp_path, stores):
    *others, last = sorted(tmp_path.rglob("*-step-10/manifest.json"))
    for path in others:
        flip_bit(path)
    assert_exports_newest(tmp_path)
    truncate_file(last)
    with pytest.raises(CheckpointError, match=r"step 10 .* is corrupt"):
        find_newest_checkpoint([tmp_path])


def test_minority_of_stores_does_not_select_an_older_checkpoint(stores):
    for store in stores[:2]:
        store.get_part_path(NEWEST_ID, "workers").with_name("manifest.json").unlink()
    with pytest.raises(CheckpointError, match=r"only 2 of 5 stores.* step 9"):
        find_newest_checkpoint(store.directory for store in stores[:2])


def grant_generation(stores, base, history_id="", **fields):
    voters = {store.store_id: Slot("host", "server", index) for index, store in enumerate(stores)}
    record = GenerationRecord(
        history_id=history_id,
        generation=2,
        voter_sets=[voters],
        base_generation=2,
        base=base,
        **fields,
    )
    for store in stores:
        store.grant_generation(2, msgspec.json.encode(record))


def test_minority_without_a_trace_of_later_checkpoints_is_refused(stores):
    grant_generation(stores, NEWEST_ID)
    with pytest.raises(CheckpointError, match=r"only 2 of 5 stores.* step 10"):
        find_newest_checkpoint(store.directory for store in stores[:2])
    checkpoint = find_newest_checkpoint(store.directory for store in stores[:3])
    assert checkpoint.manifest.checkpoint_id == NEWEST_ID


def test_stores_of_a_discarded_run_are_ignored(tmp_path, stores):
    manifest = stores[0].list_manifests()[0]
    manifest = msgspec.structs.replace(manifest, history_id="old", checkpoint_id=CheckpointId(7, 9))
    CheckpointStore(LocalFileSystem(), tmp_path / "old-run").write_manifest(manifest, 7)
    grant_generation(stores, NEWEST_ID, run=RunRecord(discarded_history_ids=["old"]))
    assert_exports_newest(tmp_path)


def test_checkpoint_that_a_later_generation_abandoned_is_ignored(tmp_path, stores):
    save_checkpoint(tmp_path, create_states(5), 11)
    grant_generation(stores[3:4], NEWEST_ID)
    assert_exports_newest(tmp_path)


def test_checkpoint_older_than_the_restored_one_is_not_selected(tmp_path, stores):
    grant_generation(stores[3:4], CheckpointId(1, 11))
    with pytest.raises(CheckpointError, match=r"step 11 .* missing"):
        find_newest_checkpoint([tmp_path])


def test_stores_of_different_training_runs_are_refused(tmp_path, stores):
    manifest = msgspec.structs.replace(stores[0].list_manifests()[0], history_id="other")
    CheckpointStore(LocalFileSystem(), tmp_path / "other-run").write_manifest(manifest, 1)
    with pytest.raises(CheckpointError, match=r"other-run .* different training runs"):
        find_newest_checkpoint([tmp_path])


def test_directory_without_checkpoint_is_named(tmp_path):
    with pytest.raises(NoCheckpointError, match="absent"):
        find_newest_checkpoint([tmp_path / "absent"])


def test_newer_format_is_refused(tmp_path, stores, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("ltps.checkpoint.format.FORMAT_VERSION", 99)
        save_checkpoint(tmp_path / "upgraded", create_states(2), 20)
    with pytest.raises(UnsupportedFormatError, match="format 99"):
        find_newest_checkpoint([tmp_path])


def test_export_does_not_import_pytorch():
    code = "import sys, ltps.checkpoint.export; sys.exit('torch' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


def test_format_1_checkpoint_remains_readable(tmp_path):
    """The fixture was written by the first release. Never regenerate it."""
    shutil.copytree(FORMAT_1_DIRECTORY, tmp_path, dirs_exist_ok=True)
    expected_model = safetensors.numpy.load_file(tmp_path / "expected_model.safetensors")
    np.testing.assert_equal(safetensors.numpy.load_file(export_newest(tmp_path)), expected_model)

    store = CheckpointStore(LocalFileSystem(), tmp_path / "server-0")
    assert (store.store_id, store.granted_generation) == ("store-0", 1)
    checkpoint = find_newest_checkpoint([tmp_path])
    assert checkpoint.read_worker_states() == {0: WorkerState(3, b"", b"position")}
    state = ShardState(Layout(checkpoint.manifest.model, 1), 0)
    for shard in range(2):
        load_shard_part([state], shard, 2, [checkpoint.find_part(f"shard-{shard}").read_bytes()])
    expected_state = safetensors.numpy.load_file(tmp_path / "expected_state.safetensors")
    actual_state = {f"{i}.update_counts": counts for i, counts in enumerate(state.update_counts)}
    for name, store in state.stores.items():
        actual_state |= {f"{name}.{column}": values for column, values in store.columns.items()}
    np.testing.assert_equal(actual_state, expected_state)
