import os
import runpy
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import torch

from ltps.checkpoint.score import read_score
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


SERVING_SCRIPT = """
import sys, torch
sys.modules["ltps"] = None
trips = torch.load("trips.pt")
delays = torch.export.load("model.pt2").module()(trips["segment_ids"], trips["weather"])
print(torch.nn.functional.mse_loss(delays, trips["delays"]).sqrt().item())
"""


def test_runbook_gates_a_night_and_serves_the_last_good_one(tmp_path):
    shutil.copytree(SCRIPT.parent, tmp_path, dirs_exist_ok=True)
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"

    def run_command(*command, expected_exit_code=0):
        environment = os.environ | {"PATH": path}
        result = subprocess.run(
            command, cwd=tmp_path, env=environment, capture_output=True, text=True, timeout=400
        )
        assert result.returncode == expected_exit_code, result.stdout + result.stderr
        return result.stdout + result.stderr

    run_command("./run_night.sh", "1", "--set=cluster.worker_count=1", "--set=job.step_count=400")
    assert "has passed the gate" in run_command("./run_night.sh", "1", expected_exit_code=2)
    source = (tmp_path / "train.py").read_text()
    (tmp_path / "train.py").write_text(source.replace("trips.delays", "-trips.delays"))
    output = run_command(
        "./run_night.sh", "2", "--set=cluster.worker_count=1", expected_exit_code=1
    )
    assert "nights/1/best" in output
    assert "no checkpoint reached checkpoint.best_threshold" in output
    assert (tmp_path / "nights/current").readlink() == Path("1")

    run_command(sys.executable, "export.py", "nights/current/best/model.safetensors", "model.pt2")
    trips = runpy.run_path(tmp_path / "travel_time.py")["load_trips"](1, 1, 0, trip_count=10_000)
    torch.save(trips._asdict(), tmp_path / "trips.pt")
    served_rmse = float(run_command(sys.executable, "-W", "ignore", "-c", SERVING_SCRIPT))
    assert served_rmse == pytest.approx(read_score(tmp_path / "nights/1/best").metrics["rmse"])
