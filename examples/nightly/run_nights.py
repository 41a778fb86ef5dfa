"""Trains seven nights at 3% packet loss, each from the previous night's checkpoint.

Night 3 is preempted once, and night 5 adds a feature to the model.
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

from ltps.logs.event_log import EventFollower

EXAMPLE_DIRECTORY = Path(__file__).parent
NIGHT_COUNT = 7
PREEMPTED_NIGHT = 3
PREEMPTED_EXIT_CODE = 143


def preempt_job(job: subprocess.Popen, output_directory: Path) -> None:
    """Send SIGTERM once the job is training, as a cluster's scheduler might."""
    follower = EventFollower(output_directory)
    while job.poll() is None:
        if any(record["event"] == "step_closed" for record in follower.poll()):
            job.terminate()
            return
        time.sleep(0.01)


def train_night(night: int, root: Path) -> None:
    output_directory = root / f"night-{night}"
    command = [sys.executable, "-m", "ltps", "run", EXAMPLE_DIRECTORY / "job.toml"]
    command += ["--output-directory", output_directory, f"--set=job.arguments=['{night}']"]
    command += ["--faults", EXAMPLE_DIRECTORY / "faults.toml"]
    if night > 1:
        command.append(f"--set=job.initial_checkpoint={root / f'night-{night - 1}'}")
    job = subprocess.Popen(command)
    if night == PREEMPTED_NIGHT:
        preempt_job(job, output_directory)
    while job.wait() == PREEMPTED_EXIT_CODE:
        job = subprocess.Popen(command)  # The same command resumes from this night's checkpoint.
    if job.returncode:
        sys.exit(job.returncode)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    root = parser.parse_args().output_directory
    for night in range(1, NIGHT_COUNT + 1):
        print(f"--- night {night}", flush=True)
        train_night(night, root)
