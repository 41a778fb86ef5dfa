"""A path between two hosts that fails for good costs one rollback, and no later checkpoint."""

import math

import pytest

from ltps.simulation import Fault
from tests.simulation.test_reader_waits import create_simulation, run_to_end


def list_placements(settings, hosts_per_site, duration_s=math.inf):
    """Return each generation's shard servers, given a partition between hosts 1 and 2."""
    fault = Fault("partition", "host:1", duration_s, delay_s=0.3, peer="host:2")
    settings = {"cluster.shard_count": 3, "job.step_count": 150} | settings
    result = run_to_end(create_simulation([fault], settings, hosts_per_site=hosts_per_site))
    return [record["shard_servers"] for record in result.get_records("generation_started")]


@pytest.mark.parametrize(
    ("worker_count", "server_count"), [(6, 3), (12, 4)], ids=["one_server", "two_on_one_host"]
)
def test_shards_move_to_the_only_host_that_all_workers_reach(worker_count, server_count):
    """The second replicas are then on servers that some workers cannot reach."""
    settings = {"cluster.worker_count": worker_count, "cluster.server_count": server_count}
    _, placement = list_placements(settings, 3)
    assert max(placement) < server_count - 2
