"""A script's pause counts toward no step's time, whichever log is read first."""

import pytest

from ltps.analysis.pauses import Pauses
from ltps.analysis.report import build_report
from tests.analysis.synthetic_job import SyntheticJob, summarize_records


def test_overlapping_pauses_count_once():
    pauses = Pauses()
    for start, end in [(10, 12), (1, 3), (2, 4), (5, 6), (4.5, 11)]:
        pauses.add_pause(start, end)
    assert (pauses.ranges, pauses.total_s) == ([(1, 4), (4.5, 12)], 10.5)
    assert pauses.measure_overlap(3, 5) == 1.5


@pytest.mark.parametrize(("pause_ms", "miss_count"), [(4900, 0), (4000, 1)])
@pytest.mark.parametrize("is_pause_first", [True, False])
def test_only_the_time_outside_a_pause_can_miss_the_deadline(pause_ms, miss_count, is_pause_first):
    records = list(SyntheticJob(step_count=100).generate_records())
    closes = [item for item in records if (item["event"], item.get("step")) == ("step_closed", 70)]
    for record in closes:
        record["interval_ms"] = 5000
    pause = closes[0] | {"event": "script_paused", "incarnation": "other", "duration_ms": pause_ms}
    summary = summarize_records([pause, *records] if is_pause_first else [*records, pause])
    report = build_report(summary, is_alive=False)
    assert report.deadline_miss_count == miss_count
    assert report.step_time_ms.max == pytest.approx(5000 - pause_ms, abs=0.01)
    assert report.validation_time_s == pytest.approx(pause_ms / 1000)
