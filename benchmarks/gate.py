"""Measures the verification of a full-size job's logs: while it runs, and in `ltps report --check`.

    python -m benchmarks.gate DIRECTORY --step-count 72000

A night's logs take 7 GB in DIRECTORY, and about 90 minutes of CPU time to write and check.
"""

import argparse
import functools
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.full_size_logs import CHECKPOINT_INTERVAL, NODES, STEP_S, append_steps
from ltps.analysis import background_verification
from ltps.analysis.summary_file import load_summary, save_summary

BATCH_STEP_COUNT = 300
"""They have a few more events than BATCH_EVENT_COUNT."""


def write_steps(directory: Path, steps: range, step_count: int) -> None:
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        pool.map(functools.partial(append_steps, directory, steps, step_count), NODES, 1)


def update_summary(directory: Path) -> None:
    save_summary(load_summary(directory), directory)


def measure_module(label: str, step_count: int, *arguments: object) -> None:
    start_time = time.monotonic()
    process = subprocess.Popen([sys.executable, "-m", *map(str, arguments)])
    usage = os.wait4(process.pid, 0)[2]
    cpu_s = usage.ru_utime + usage.ru_stime
    print(
        f"{label}: {time.monotonic() - start_time:.1f} s, {usage.ru_maxrss / 1024:.0f} MiB, "
        f"{cpu_s / (step_count * STEP_S):.1%} of a core over {step_count} steps"
    )


def measure_last_batches(directory: Path, step_count: int) -> None:
    """The job ends just before the next update of the state, and a minute after the summary's."""
    start = step_count - 2 * BATCH_STEP_COUNT
    write_steps(directory, range(start, start + BATCH_STEP_COUNT), step_count)
    measure_module("last update", BATCH_STEP_COUNT, background_verification.__name__, directory)
    write_steps(directory, range(start + BATCH_STEP_COUNT, step_count - 150), step_count)
    with multiprocessing.Pool(1) as pool:  # A child's peak memory includes its parent's.
        pool.apply(update_summary, [directory])
    write_steps(directory, range(step_count - 150, step_count), step_count)
    measure_module("gate", step_count, "ltps", "report", "--check", directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--step-count", type=int, default=72_000)
    arguments = parser.parse_args()
    directory, step_count = arguments.directory, arguments.step_count
    if step_count <= 0 or step_count % CHECKPOINT_INTERVAL:
        parser.error(f"--step-count must be a positive multiple of {CHECKPOINT_INTERVAL}")
    directory.mkdir(parents=True)
    first_count = step_count - 2 * BATCH_STEP_COUNT
    write_steps(directory, range(first_count), step_count)
    measure_module("earlier steps", first_count, background_verification.__name__, directory)
    measure_last_batches(directory, step_count)


if __name__ == "__main__":
    main()
