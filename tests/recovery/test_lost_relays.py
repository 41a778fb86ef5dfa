"""A new leader detects the loss of a relay whose workers only its predecessor knew."""

import pytest

from ltps.coordinator.lost_relays import LostRelayDetector
from ltps.link.interfaces import Peer


@pytest.mark.parametrize(("relay_id", "expected"), [(b"relay", True), (None, False)])
@pytest.mark.parametrize("worker_count", [1, 2])
def test_eviction_of_a_relays_last_worker_causes_a_rollback(worker_count, relay_id, expected):
    workers = {
        bytes(index): Peer(bytes(index), ("127.0.0.1", index), "worker", index, "a", relay_id)
        for index in range(worker_count)
    }
    detector = LostRelayDetector()
    while workers:
        assert detector.failure is None
        previous = workers.copy()
        workers.popitem()
        detector.record_workers(previous, workers, ())
    assert bool(detector.failure) == expected
