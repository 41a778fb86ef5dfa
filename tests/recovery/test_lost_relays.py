"""A new leader detects the loss of a relay whose workers only its predecessor knew."""

import pytest

from ltps.coordinator.lost_relays import LostRelayDetector
from ltps.link.interfaces import Peer


@pytest.mark.parametrize(("second_host", "expected"), [("127.0.0.1", True), ("127.0.0.2", False)])
def test_workers_of_one_host_that_are_evicted_in_turn_cause_a_rollback(second_host, expected):
    first = {b"0": Peer(b"0", ("127.0.0.1", 1), "worker", 0, "a")}
    second = {b"1": Peer(b"1", (second_host, 2), "worker", 1, "a")}
    detector = LostRelayDetector(has_relays=True)
    detector.record_workers(first | second, second, {}, ())
    assert detector.failure is None
    detector.record_workers(second, {}, {}, ())
    assert bool(detector.failure) == expected
