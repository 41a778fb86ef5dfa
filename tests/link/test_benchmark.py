"""The benchmark of the flow transport runs, with kernel loss and a rate-limited link."""

import subprocess
import sys
from pathlib import Path


def test_every_payload_arrives_within_a_byte_budget():
    command = [sys.executable, "-m", "benchmarks.transport", "one-payload", "--steps=10"]
    output = subprocess.check_output(command, text=True, cwd=Path(__file__).parents[2])
    result = dict(item.split("=") for item in output.split()[1:])
    assert result["undelivered_count"] == "0"
    assert 1.1 < float(result["bytes_ratio"]) < 1.8
