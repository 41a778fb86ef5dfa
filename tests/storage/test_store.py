import itertools
import random
from pathlib import Path

import pytest

from ltps.checkpoint.format import (
    CheckpointError,
    CheckpointId,
    CorruptDataError,
    Manifest,
    PartInfo,
    compute_checksum,
    get_part_names,
)
from ltps.checkpoint.records import GenerationRecord
from ltps.checkpoint.store import CheckpointStore, StaleGenerationError
from ltps.control.messages import UpdateStores
from ltps.server.store_service import apply_store_update, read_store_report
from ltps.simulation.disk import ProcessKilled, SimulatedDisk
from tests.storage.builders import MODEL

CHECKPOINT_ID = CheckpointId(1, 5)


@pytest.fixture
def disk():
    return SimulatedDisk()


def open_store(disk):
    return CheckpointStore(disk, Path("/data/job/server-0"))


def write_checkpoint(store, checkpoint_id):
    pieces = [b"state at ", str(checkpoint_id).encode()]
    parts = {part: store.write_part(checkpoint_id, part, pieces) for part in get_part_names(1)}
    manifest = Manifest(checkpoint_id, MODEL, 1, 1, parts, {})
    store.write_manifest(manifest, checkpoint_id.generation)
    return manifest


def has_intact_parts(store, manifest):
    return all(store.verify_part(manifest.checkpoint_id, *item) for item in manifest.parts.items())


def list_temporary_files(disk):
    return [path for path, _ in disk.list_files() if path.endswith(".tmp")]


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("restarts_first", [False, True])
def test_power_loss_at_every_write_keeps_acknowledged_data(seed, restarts_first):
    for write_count in itertools.count():
        disk = SimulatedDisk()
        disk.remaining_write_count = write_count
        granted_generation, saved, was_killed = 0, None, False
        try:
            store = open_store(disk)
            for generation in (1, 2, 3):
                store.grant_generation(generation)
                granted_generation = generation
                saved = write_checkpoint(store, CheckpointId(generation, 5))
                store.prune_checkpoints([], saved.checkpoint_id)
        except ProcessKilled:
            was_killed = True
        disk.remaining_write_count = None
        if restarts_first:
            # A restarted server reports whatever it finds as durable.
            store = open_store(disk)
            granted_generation = store.granted_generation
            saved = next(reversed(store.list_manifests()), saved)
        disk.lose_unsynced_writes(random.Random(f"{seed}:{write_count}"))

        reopened = open_store(disk)
        manifests = list(reopened.read_manifests().values())
        assert reopened.granted_generation >= granted_generation
        assert not granted_generation or reopened.store_id == store.store_id
        assert saved is None or saved in manifests
        assert all(manifest and has_intact_parts(reopened, manifest) for manifest in manifests)
        assert not list_temporary_files(disk)
        if not was_killed:
            break
    assert write_count > 50


def test_older_generation_is_rejected_after_a_restart(disk):
    assert open_store(disk).is_empty
    manifest = write_checkpoint(open_store(SimulatedDisk()), CHECKPOINT_ID)
    open_store(disk).grant_generation(3, b"first")
    open_store(disk).grant_generation(3, b"second")
    store = open_store(disk)
    assert (store.is_empty, store.granted_generation, store.grant_data) == (False, 3, b"second")
    with pytest.raises(StaleGenerationError):
        store.grant_generation(2)
    with pytest.raises(StaleGenerationError):
        store.write_manifest(manifest, 2)
    assert store.list_manifests() == []
    store.write_manifest(manifest, 3)
    assert store.list_manifests() == [manifest]


def test_store_with_a_corrupt_grant_is_a_new_store_with_readable_parts(disk):
    store = open_store(disk)
    store.grant_generation(1)
    manifest = write_checkpoint(store, CHECKPOINT_ID)
    disk.create_file(store.directory / "store.json").append(b'{"format":')
    reopened = open_store(disk)
    assert reopened.is_empty and reopened.store_id != store.store_id
    assert has_intact_parts(reopened, manifest)


def test_next_manifest_restores_a_grant_that_was_deleted_while_running(disk):
    store = open_store(disk)
    store.grant_generation(1)
    disk.remove_file(store.directory / "store.json")
    write_checkpoint(store, CHECKPOINT_ID)
    reopened = open_store(disk)
    assert (reopened.store_id, reopened.granted_generation) == (store.store_id, 1)


def test_full_disk_fails_writes_and_keeps_saved_data_readable(disk):
    store = open_store(disk)
    manifest = write_checkpoint(store, CHECKPOINT_ID)
    writer = store.open_part_writer(CHECKPOINT_ID, "shard-0")
    disk.is_full = True
    with pytest.raises(OSError, match="No space"):
        writer.append(b"data")
    with pytest.raises(OSError, match="No space"):
        store.grant_generation(2)
    assert store.granted_generation == 0 and not list_temporary_files(disk)
    assert has_intact_parts(open_store(disk), manifest)


def test_replica_appears_only_after_its_checksum_matches(disk):
    store = open_store(disk)
    intact, corrupt = (store.open_part_writer(CHECKPOINT_ID, "shard-0") for _ in range(2))
    intact.extend([b"abc", b"def"])
    corrupt.extend([b"abc", b"xyz"])
    with pytest.raises(CorruptDataError):
        corrupt.commit(compute_checksum([b"abcdef"]))
    assert store.list_parts() == {CHECKPOINT_ID: []}
    intact.commit(compute_checksum([b"abcdef"]))
    intact.abort()
    assert store.list_parts() == {CHECKPOINT_ID: ["shard-0"]}
    assert store.read_part_range(CHECKPOINT_ID, "shard-0", 2, 100) == b"cdef"
    assert not list_temporary_files(disk)


def test_retention_never_removes_the_newest_manifest(disk):
    store = open_store(disk)
    retained, newest = CheckpointId(1, 200), CheckpointId(10, 7)
    for checkpoint_id in (CHECKPOINT_ID, retained, CheckpointId(2, 300), newest):
        write_checkpoint(store, checkpoint_id)
    store.write_part(CheckpointId(10, 8), "workers", [b"abandoned"])
    store.prune_checkpoints([retained], older_than=CheckpointId(99, 0))
    assert store.list_checkpoints() == [retained, newest]


def test_invalid_part_name_is_refused(disk):
    with pytest.raises(CheckpointError, match="invalid part name"):
        open_store(disk).write_part(CHECKPOINT_ID, "../shard-0", [b"data"])


def test_part_that_was_only_renamed_is_confirmed_once_it_is_durable(disk, monkeypatch):
    store, data = open_store(disk), b"state"
    info = PartInfo(len(data), compute_checksum([data]))
    path, sync_directory = store.get_part_path(CHECKPOINT_ID, "workers"), disk.sync_directory

    def fail_last_sync(directory):
        if directory == path.parent:
            raise OSError("input/output error")
        sync_directory(directory)

    monkeypatch.setattr(disk, "sync_directory", fail_last_sync)
    with pytest.raises(OSError, match="input/output error"):
        store.write_part(CHECKPOINT_ID, "workers", [data])
    assert store.verify_part(CHECKPOINT_ID, "workers", info)
    assert not store.confirm_part(CHECKPOINT_ID, "workers", info)
    monkeypatch.undo()
    assert store.confirm_part(CHECKPOINT_ID, "workers", info)
    assert str(path) in dict(disk.list_files(is_synced_only=True))


def test_manifest_whose_directory_sync_failed_is_not_reported_until_it_is_rewritten(
    disk, monkeypatch
):
    store, sync_directory = open_store(disk), disk.sync_directory
    parts = dict.fromkeys(get_part_names(1), PartInfo(0, ""))
    record = GenerationRecord(
        history_id="", generation=1, voter_sets=[], base_generation=1, base=None
    )
    update = UpdateStores(0, record, Manifest(CHECKPOINT_ID, MODEL, 1, 1, parts, {}), False, None)

    def fail_in_checkpoint(path):
        if path.name.startswith("generation-"):
            raise OSError("fsync failed")
        return sync_directory(path)

    monkeypatch.setattr(disk, "sync_directory", fail_in_checkpoint)
    for _ in range(2):
        with pytest.raises(OSError, match="fsync failed"):
            apply_store_update(store, update)
        assert read_store_report(store).manifest_ids == []
    monkeypatch.undo()
    apply_store_update(store, update)
    assert read_store_report(store).manifest_ids == [CHECKPOINT_ID]
