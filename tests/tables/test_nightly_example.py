import sys
from pathlib import Path

from ltps.logs.event_log import read_events
from tests.support.jobs import Job, run_ltps

SCRIPT = Path(__file__).parents[2] / "examples" / "nightly" / "run_nights.py"


def test_seven_nights_follow_a_drifting_map(tmp_path):
    nights = Job([sys.executable, SCRIPT, tmp_path], tmp_path, tmp_path / "output.txt")
    try:
        nights.wait_for_exit(timeout_s=550)
    finally:
        nights.kill_host()
    assert nights.read_output().count("'weather.weight' is new") == 1
    for night in range(1, 8):
        events = sorted(read_events(tmp_path / f"night-{night}"), key=lambda event: event["time"])
        metrics = [event["values"] for event in events if event.get("source") == "evaluation"]
        first_loss = next(event for event in events if event.get("source") == "training")
        starts = [event["first_step"] for event in events if event["event"] == "generation_started"]
        assert metrics[-1]["row_count"] == 3000
        # The labels' noise is 0.51 without the weather, and 0.1 with it.
        assert metrics[-1]["rmse"] < (0.62 if night < 5 else 0.15)
        assert (first_loss["values"]["loss"] < 2) == (night > 1)
        assert night != 3 or starts[-1] > 0
    run_ltps("verify", tmp_path / "night-3")
