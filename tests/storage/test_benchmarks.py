"""The benchmarks use internal interfaces, so a change of those can break them."""

import re
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    ("command", "pattern"),
    [
        (
            "checkpoint --row-count 20000 --shard-count 3 --site-count 3",
            r"exported 9\.1 MB.*serve job\.initial_checkpoint +median",
        ),
        ("dynamic_table --step-count 10 --new-id-count 100", r"\|10\|1000\|"),
        (
            "coordinator_load --worker-count 3 --server-count 3 --launcher-count 1 --duration-s 1",
            r"started after.*of a core, 0 nodes lost",
        ),
    ],
)
def test_benchmark_runs_briefly(command, pattern):
    arguments = [sys.executable, "-m", *f"benchmarks.{command}".split()]
    directory = Path(__file__).parents[2]
    result = subprocess.run(arguments, cwd=directory, capture_output=True, text=True, timeout=200)
    assert result.returncode == 0 and "Traceback" not in result.stderr, result.stderr
    assert re.search(pattern, result.stdout, re.DOTALL), result.stdout + result.stderr
