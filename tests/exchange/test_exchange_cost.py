"""The benchmark drives the exchange's internal interfaces, so a change of them can break it."""

import re
import subprocess
import sys
from pathlib import Path

import pytest


def test_benchmark_completes_a_step_and_counts_its_bytes():
    command = [sys.executable, "-m", "benchmarks.exchange_cost", "--split", "--step-count=1"]
    command += ["--host-count=1", "--shard-count=3"]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert float(re.search(r"exchange time: (\S+) ms", result.stdout)[1]) > 3  # One round trip.

    def get_megabytes(direction):
        values = re.findall(rf"(relay|server) +\w+ MB {direction} +(\S+)", result.stdout)
        return sum(float(value) * (3 if role == "server" else 1) for role, value in values)

    assert get_megabytes("sent") > 2  # The tower's million parameters in 16 bits.
    assert get_megabytes("sent") == pytest.approx(get_megabytes("received"), abs=0.1)
