"""The store service's log of replicas, and its pruning."""

from concurrent.futures import Future
from unittest.mock import Mock

from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import CheckpointId, PartInfo
from ltps.checkpoint.records import GenerationRecord
from ltps.checkpoint.store import CheckpointStore
from ltps.control.messages import Retention, UpdateStores
from ltps.logs.control_events import PartStored
from ltps.server.store_service import StoreService


def run_task(function, on_done):
    future = Future()
    future.set_result(function())
    on_done(future, 0.0)


def test_copy_logs_a_replica_that_a_killed_predecessor_had_only_renamed():
    context, store = Mock(), Mock(store_id="store")
    context.executor.submit = run_task
    request = Mock(store_id="store")
    request.location.part, request.location.info = "shard-0", PartInfo(4, "checksum")
    StoreService(context, [store], Mock()).copy_part(request)
    store.confirm_part.assert_called_once()
    [event] = context.events.emit.call_args.args
    assert isinstance(event, PartStored)
    assert (event.part, event.checksum, event.store_id) == ("shard-0", "checksum", "store")


def test_pruning_passes_entries_that_it_cannot_remove_and_warns_once(tmp_path):
    class FileSystem(LocalFileSystem):
        def remove_file(self, path):
            if path.name == "locked":
                raise PermissionError(path)
            super().remove_file(path)

    context, store = Mock(), CheckpointStore(FileSystem(), tmp_path)
    context.executor.submit = run_task
    for step in range(1, 4):
        store.write_part(CheckpointId(1, step), "shard-0", [b"data"])
    first, second, _ = sorted(tmp_path.glob("checkpoints/*"))
    (first / ".ipynb_checkpoints").mkdir()
    (second / "locked").touch()
    record = GenerationRecord(
        history_id="run", generation=1, voter_sets=[], base_generation=1, base=None
    )
    update = UpdateStores(0, record, None, False, Retention([], CheckpointId(1, 4), []))
    service = StoreService(context, [store], Mock())
    for _ in range(2):
        service.update_stores(update, Mock())
    remaining = sorted(path.name for path in tmp_path.glob("checkpoints/*/*"))
    assert remaining == [".ipynb_checkpoints", "locked"]
    [call] = context.events.emit.call_args_list
    assert str(second / "locked") in call.args[0].message
