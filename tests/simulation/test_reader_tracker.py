"""Rules of the ReaderTracker whose failures depend on a timing that few seeds have."""

from types import SimpleNamespace
from unittest.mock import Mock

from ltps.control.messages import AssignmentApplied
from ltps.control.reader_messages import ReaderStatus
from ltps.coordinator.readers import ReaderTracker
from ltps.simulation import create_config


def create_tracker(worker_count=3, scope="worker"):
    cluster = Mock(config=create_config({"job.step_count": 40}))
    cluster.membership.data_scope = scope
    cluster.sequential_steps.is_required = False
    placement = SimpleNamespace(generation=1, first_step=0, partition_sites=["a"] * worker_count)
    tracker = ReaderTracker(cluster, placement, finished=())
    tracker.start_generation(range(max(2, worker_count - 2)))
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


def test_eviction_during_a_partial_wait_needs_an_acknowledgment_of_the_substitutions():
    """Worker 3 rejoins in step 12, and the steps before it rely on a substitute for worker 4."""
    tracker, send_message = create_tracker(worker_count=5, scope="global")
    workers = {index: Mock() for index in range(4)}

    def acknowledge_orders():
        orders = send_message.call_args.args[1]
        for index, member in workers.items():
            is_loading, first_step = (True, 12) if index == 3 else (False, None)
            status = ReaderStatus(1, orders.number, {}, is_loading, first_step)
            tracker.handle_status(member, status)
        return orders

    tracker.set_acknowledgments([AssignmentApplied(1, 0, 10, {})])
    assert tracker.reclaim_partition(3, lowest_step=10)
    for _ in range(3):
        tracker.update_readers(workers, 10)
        orders = acknowledge_orders()
    assert (orders.is_waiting, orders.stop_step, list(orders.substitutions)) == (True, 12, [4])
    del workers[2]
    tracker.update_readers(workers, 10)  # Worker 2 gets a substitute, so the wait is unchanged.
    assert send_message.call_args.args[1].stop_step == 12
    assert not tracker.may_announce_evictions()
    acknowledge_orders()
    assert tracker.may_announce_evictions()


def test_eviction_needs_an_acknowledgment_of_the_substitutions_that_replace_a_wait():
    tracker, send_message = create_tracker(worker_count=5, scope="global")
    workers = {index: Mock() for index in range(3)}
    tracker.set_acknowledgments([AssignmentApplied(1, 0, 10, {})])
    tracker.update_readers(workers, 10)
    orders = send_message.call_args.args[1]
    assert (orders.is_waiting, list(orders.substitutions)) == (False, [3, 4])
    assert not tracker.may_announce_evictions()
    for member in workers.values():
        tracker.handle_status(member, ReaderStatus(1, orders.number, {}, False))
    tracker.update_readers(workers, 10)
    assert tracker.may_announce_evictions()


def test_training_proceeds_to_the_admission_of_a_sites_only_returning_worker():
    """Waiting before that step would be a deadlock, since the admission needs it."""
    tracker, send_message = create_tracker(scope="site")
    tracker._sites = ["a", "a", "b"]
    workers = {index: Mock() for index in range(2)}
    tracker.set_acknowledgments([AssignmentApplied(1, 0, 10, {2: 12})])
    tracker._substituted.add(2)
    for _ in range(3):
        assert not tracker.reclaim_partition(2, lowest_step=10)
        tracker.update_readers(workers, 10)
        orders = send_message.call_args.args[1]
        for member in workers.values():
            tracker.handle_status(member, ReaderStatus(1, orders.number, {}, False))
    assert (orders.is_waiting, orders.stop_step) == (True, 12)


def test_eviction_needs_an_acknowledgment_of_a_wait_that_no_longer_permits_a_rejoin():
    tracker, send_message = create_tracker()
    workers = {index: Mock() for index in range(2)}
    tracker.update_readers(workers, 10)
    for may_rejoin in True, False:
        tracker._send_assignment(workers.values(), {}, True, 12, may_rejoin)
        number = send_message.call_args.args[1].number
        if not may_rejoin:
            assert not tracker.may_announce_evictions()
        for member in workers.values():
            tracker.handle_status(member, ReaderStatus(1, number, {}, False))
        assert tracker.may_announce_evictions()
