"""The link layer under a real job."""

import pytest

from tests.support.jobs import JobRunner


@pytest.mark.parametrize("encoding", ["fp32", "compact"])
def test_servers_and_relays_recover_lost_chunks_from_parity(jobs: JobRunner, encoding: str):
    overrides = {"job.step_count": 30, "transport.encoding": encoding}
    job = jobs.run_job("demo", overrides=overrides, faults=[{"drop": 0.1}])
    job.verify_logs()
    counters = {record["node"]: record for record in job.read_events("transport_counters")}
    for node in ("server:0", "relay:0"):
        assert counters[node]["recovered_chunk_count"] > 0
        assert counters[node]["rejected_datagram_count"] == 0
