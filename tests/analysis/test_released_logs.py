"""Logs of simulated jobs of release 0.4.0 give the result that this release gave."""

import json
import lzma
from pathlib import Path

import pytest

from ltps.analysis.verification import verify_records
from tests.analysis.synthetic_job import summarize_records


@pytest.mark.parametrize(
    ("name", "expected_exit_code"),
    [("aggregator_per_shard", 0), ("frozen_shard_without_leader", 3)],
)
def test_logs_of_release_0_4_have_no_violation(name, expected_exit_code):
    path = Path(__file__).with_name("release_0_4") / f"{name}.json.xz"
    records = json.loads(lzma.decompress(path.read_bytes()))
    result = verify_records(records)
    assert (result.violations, result.exit_code) == ([], expected_exit_code)
    assert summarize_records(records).malformed_event_count == 0
