"""Rules of the ReaderTracker whose failures depend on a timing that few seeds have."""

from types import SimpleNamespace
from unittest.mock import Mock

from ltps.control.messages import AssignmentApplied
from ltps.control.reader_messages import ReaderStatus
from ltps.coordinator.readers import ReaderTracker
from ltps.simulation import create_config


def create_tracker():
    cluster = Mock(config=create_config({"job.step_count": 40}))
    cluster.membership.data_scope = "worker"
    cluster.sequential_steps.is_required = False
    placement = SimpleNamespace(generation=1, first_step=0, partition_sites=["a"] * 3)
    tracker = ReaderTracker(cluster, placement, finished=())
    tracker.start_generation([0, 1])
    return tracker, cluster.membership.send_message


def test_fence_step_of_a_worker_lost_at_the_final_version_is_that_version():
    tracker, _ = create_tracker()
    tracker._cluster.membership.data_scope = "global"
    tracker.set_acknowledgments([AssignmentApplied(1, 0, 40, {2: 41})])
    tracker.update_readers({0: Mock(), 1: Mock()}, 40)
    tracker.update_readers({}, 40)
    assert not tracker.reclaim_partition(2, lowest_step=39)
    assert tracker.reclaim_partition(2, lowest_step=40)


def test_eviction_during_a_wait_needs_an_acknowledgment_of_the_stricter_wait():
    tracker, send_message = create_tracker()
    workers = {index: Mock() for index in range(3)}

    def acknowledge_orders():
        orders = send_message.call_args.args[1]
        for index, member in workers.items():
            is_loading, first_step = (True, 12) if index == 2 else (False, None)
            tracker.handle_status(
                member, ReaderStatus(1, orders.number, {}, is_loading, first_step)
            )
        return orders.is_waiting, orders.stop_step

    tracker.set_acknowledgments([AssignmentApplied(1, 0, 10, {})])
    assert tracker.reclaim_partition(2, lowest_step=10)
    tracker.update_readers(workers, 10)
    acknowledge_orders()
    tracker.update_readers(workers, 10)
    assert acknowledge_orders() == (True, 12)
    del workers[1]
    tracker.update_readers(workers, 10)
    assert not tracker.may_announce_evictions()
    assert acknowledge_orders() == (True, None)
    assert tracker.may_announce_evictions()
