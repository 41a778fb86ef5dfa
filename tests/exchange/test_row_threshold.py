"""With `sync.current_row_threshold`, only the infrequent rows are read one step old."""

from collections import Counter

import numpy as np
import pytest

from ltps.simulation import Scenario, WorkloadOptions, create_config, run_scenario
from ltps.simulation.oracle import EXACT_TOLERANCE, Oracle
from ltps.simulation.workload import EMBEDDING_SEGMENT

WORKER_COUNT, STEP_COUNT = 12, 30
WORKLOAD = WorkloadOptions(embedding_row_count=60, lookup_count=20, counter_rows_per_step=2)


@pytest.mark.parametrize("hosts_per_site", [0, 1, 3])
@pytest.mark.parametrize("threshold", [0, 0.4])
def test_only_infrequent_rows_are_stale(monkeypatch, hosts_per_site, threshold):
    check_pull, use_counts, stale_reads = Oracle.check_pull, Counter(), set()

    def record_pull(oracle, worker, start, segment, rows, values):
        check_pull(oracle, worker, start, segment, rows, values)
        if segment == EMBEDDING_SEGMENT:
            history = oracle._get_generation(start.generation).histories[segment]
            read_steps = history._read_steps.copy()
            stale_rows = history.find_stale_rows(rows, values, start.step, EXACT_TOLERANCE)
            history._read_steps = read_steps
            stale_reads.update((start.step, row) for row in stale_rows)
            use_counts.update((start.step, row) for row in rows.tolist())

    monkeypatch.setattr(Oracle, "check_pull", record_pull)
    settings = {
        "job.step_count": STEP_COUNT,
        "cluster.worker_count": WORKER_COUNT,
        "cluster.shard_count": 2,
        "cluster.sites": ["a", "b"],
        "sync.current_row_threshold": threshold,
        "sync.loss_limit": 0,
        "transport.encoding": "fp32",
        "transport.host_relay": bool(hosts_per_site),
    }
    scenario = Scenario(0, create_config(settings), WORKLOAD, hosts_per_site=hosts_per_site or 1)
    result = run_scenario(scenario)
    assert result.violations == []
    counts = np.array([use_counts[key] for key in stale_reads])
    assert (counts < threshold * WORKER_COUNT).all()
    assert (len(counts) > STEP_COUNT) == (threshold > 0)
    steps = result.get_records("worker_step")
    logged_steps = {item["step"] for item in steps if item["row_version"] < item["step"]}
    assert {step for step, _ in stale_reads} <= logged_steps
    assert bool(logged_steps) == (threshold > 0)
