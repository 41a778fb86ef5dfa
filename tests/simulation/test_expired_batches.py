"""The report counts a batch as trained only if the shards have applied it."""

import pytest

from ltps.analysis.report import build_report
from ltps.simulation import Fault
from tests.analysis.synthetic_job import summarize_records
from tests.exchange.test_late_workers import SETTINGS, TOPOLOGIES, WORKER_COUNT, run_job


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_every_batch_of_a_paused_worker_is_trained_and_counted(topology):
    """Without a relay, a script that holds the GIL is as silent as a paused one."""
    result = run_job(TOPOLOGIES[topology], faults=[Fault("pause", "worker:3", 0.8, delay_s=0.3)])
    partitions = build_report(summarize_records(result.records), False).partition_batches
    trained_count = sum(item.trained_count for item in partitions)
    assert result.counts["trained_batches"] == trained_count
    assert trained_count == WORKER_COUNT * SETTINGS["job.step_count"]
    assert sum(item.skipped_count for item in partitions) == 0
