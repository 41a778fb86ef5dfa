"""Many senders behind a queue of 256 KiB miss two targets."""

import pytest

from tests.known_issues.support import mark_known_issue
from tests.link.test_congestion import measure_jumbo_rounds, run_wide_steps
from tests.link.traffic import summarize_rounds


@mark_known_issue("random loss raises false overflow alarms in some senders")
def test_short_bursts_of_many_senders_fill_a_fast_link():
    results, _ = run_wide_steps()
    assert summarize_rounds(results)["round_p50_ms"] < 10.7 / (1 - 0.1) / 0.8


@mark_known_issue("a sender gets one delay sample in 18 times the length of the queue")
@pytest.mark.parametrize("name", ["incast", "stock-incast"])
def test_jumbo_frames_of_512_senders_fill_a_link_without_overflow(name):
    round_ms, overflow_fraction = measure_jumbo_rounds(name)
    assert round_ms < 211 / 0.85
    assert overflow_fraction < 0.01
