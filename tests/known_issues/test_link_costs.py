"""The transport sends more than its targets allow, on a virtual clock."""

import pytest

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Scenario, WorkloadOptions, create_config, run_scenario
from tests.known_issues.support import mark_known_issue
from tests.link.test_late_senders import count_overflows_by_stall
from tests.link.test_rates import measure_repair_overhead


@mark_known_issue("parity leaves 1% of the payloads incomplete, not 1% of the chunks")
@pytest.mark.parametrize(("chunk_count", "max_overhead"), [(7, 0.5), (40, 0.25)])
def test_parity_of_a_short_payload_meets_its_target(chunk_count, max_overhead):
    assert measure_repair_overhead(chunk_count, loss=0.1) < max_overhead


@mark_known_issue("a budget includes only the senders that the receiver has seen")
def test_late_senders_do_not_overflow_the_buffer_of_a_blocked_receiver():
    assert count_overflows_by_stall(seed=0) == [0, 0, 0]


@mark_known_issue("a new standby copy queues 2 MiB ahead of the checkpoint, whose download retries")
def test_standby_copies_do_not_delay_a_checkpoint_on_a_slow_link():
    """With `checkpoint.standby_interval_step_count = 0`, it is saved after 25 s."""
    settings = {"job.step_count": 10, "cluster.worker_count": 1, "cluster.shard_count": 2}
    settings |= {"cluster.sites": ["a"], "sync.aggregation": False, "sync.step_deadline_ms": None}
    rules = [FaultRule(source="server", destination="server", rate_mbit=2, buffer_kb=64)]
    workload = WorkloadOptions(embedding_row_count=40_000)
    result = run_scenario(Scenario(0, create_config(settings), workload, rules, hosts_per_site=2))
    [started] = result.get_records("checkpoint_started")
    saved_times = [item["time"] for item in result.get_records("checkpoint_saved")]
    assert saved_times and saved_times[0] - started["time"] < 30
