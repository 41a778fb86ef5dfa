"""The store service's log of replicas."""

from concurrent.futures import Future
from unittest.mock import Mock

from ltps.checkpoint.format import PartInfo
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
