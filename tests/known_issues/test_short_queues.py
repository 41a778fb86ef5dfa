"""Many senders that start together overflow a queue of 256 KiB, and then leave the link idle."""

import pytest

from tests.known_issues.support import mark_known_issue
from tests.link.test_congestion import measure_jumbo_rounds, run_wide_steps
from tests.link.traffic import ROWS, summarize_rounds


@mark_known_issue("a sender that has seen an overflow yields to those that have not")
def test_short_bursts_of_many_senders_fill_a_fast_link():
    results, overflow_fraction = run_wide_steps()
    assert summarize_rounds(results)["round_p50_ms"] < 10.7 / (1 - 0.1) / 0.8
    assert summarize_rounds(results, ROWS)["round_p50_ms"] < 43 / (1 - 0.1) / 0.8
    assert overflow_fraction < 0.005


@mark_known_issue("one jumbo frame of each sender exceeds the target of the queue")
@pytest.mark.parametrize(
    ("name", "max_round_ms", "max_overflow"),
    [
        ("wide-site-link", 240 / 0.85, 0.02),
        ("wide-step", 10.7 / 0.8, 0.005),
        ("incast", 211 / 0.85, 0.01),
    ],
)
def test_jumbo_frames_of_many_senders_fill_a_link_without_overflow(
    name, max_round_ms, max_overflow
):
    round_ms, overflow_fraction = measure_jumbo_rounds(name)
    assert round_ms < max_round_ms
    assert overflow_fraction < max_overflow
