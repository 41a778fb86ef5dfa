"""The transport sends more than its targets allow, on a virtual clock."""

import pytest

from tests.known_issues.support import mark_known_issue
from tests.link.test_late_senders import count_overflows_by_stall
from tests.link.test_rates import measure_repair_overhead


@mark_known_issue("parity leaves 1% of the payloads incomplete, not 1% of the chunks")
@pytest.mark.parametrize(("chunk_count", "max_overhead"), [(7, 0.5), (40, 0.25)])
def test_parity_of_a_short_payload_meets_its_target(chunk_count, max_overhead):
    assert measure_repair_overhead(chunk_count, loss=0.1) < max_overhead


@mark_known_issue("a budget includes only the senders that the receiver has seen")
def test_late_senders_do_not_overflow_the_buffer_of_a_blocked_receiver():
    assert count_overflows_by_stall(seed=0) == [0, 0, 0]
