"""The report counts a batch as trained only if the shards have applied it."""

import pytest

from ltps.analysis.report import build_report
from ltps.simulation import Fault
from tests.analysis.synthetic_job import summarize_records
from tests.exchange.test_late_workers import SETTINGS, TOPOLOGIES, WORKER_COUNT, run_job


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_batch_of_a_worker_that_was_silent_beyond_the_bound_counts_as_skipped(topology):
    """Without a relay, a script that holds the GIL is as silent as a paused one."""
    result = run_job(TOPOLOGIES[topology], faults=[Fault("pause", "worker:3", 0.8, delay_s=0.3)])
    partitions = build_report(summarize_records(result.records), False).partition_batches
    trained_count = sum(item.trained_count for item in partitions)
    assert (
        result.counts["trained_batches"] == trained_count < len(result.get_records("worker_step"))
    )
    skipped_count = sum(item.skipped_count for item in partitions)
    assert trained_count + skipped_count == WORKER_COUNT * SETTINGS["job.step_count"]
