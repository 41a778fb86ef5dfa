"""A partition whose worker awaits its admission counts as read only if a live worker reads it."""

from unittest.mock import Mock

from ltps.control.messages import AssignmentApplied
from ltps.control.reader_messages import ReaderStatus
from ltps.simulation import create_config
from ltps.simulation.__main__ import run_seed
from tests.simulation.test_reader_tracker import create_tracker


def test_choice_of_a_rejoining_worker_that_may_be_lost_reads_no_returning_partition():
    """Worker 1 chose partition 0 for step 11, but the shards closed its first step without it."""
    tracker, send_message = create_tracker(scope="site")
    tracker._cluster.config = create_config({"job.step_count": 40, "sync.loss_limit": 0.35})
    tracker._sites = ["a", "a", "b"]
    workers = {1: Mock(), 2: Mock()}
    tracker.set_acknowledgments([AssignmentApplied(1, 0, 10, {})])
    assert tracker.reclaim_partition(1, lowest_step=10)
    tracker._substituted.add(0)

    def update_orders(first_step):
        for _ in range(3):
            assert not tracker.reclaim_partition(0, lowest_step=11)
            tracker.update_readers(workers, 11)
            orders = send_message.call_args.args[1]
            status = ReaderStatus(1, orders.number, {0: 12}, True, first_step)
            tracker.handle_status(workers[1], status)
            tracker.handle_status(workers[2], ReaderStatus(1, orders.number, {}, False))
        return orders.is_waiting, orders.stop_step, orders.may_rejoin

    assert update_orders(first_step=10) == (True, None, False)
    assert update_orders(first_step=11)[:2] == (True, 12)  # It is running after all.


def test_seed_with_overlapping_restarts_keeps_the_promises():
    assert run_seed(1601803, has_restarts=True, has_relays=True)[0] == []
