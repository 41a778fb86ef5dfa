"""A lasting partition must not cost a rollback again and again, or the job."""

import math

from ltps.simulation import Fault
from tests.known_issues.support import mark_known_issue
from tests.simulation.test_lasting_partitions import list_placements
from tests.simulation.test_reader_waits import create_simulation, run_to_end


@mark_known_issue("the evicted site's workers probe every server, and outvote the other site")
def test_shards_stay_on_one_side_of_a_partition_between_sites():
    settings = {"cluster.worker_count": 6, "cluster.server_count": 6}
    assert len(list_placements(settings | {"cluster.sites": ["a", "b", "c"]}, 1, 40)) <= 3


@mark_known_issue("of nodes with equally many failed paths, the workers are evicted")
def test_shards_move_to_the_only_server_that_all_workers_reach():
    """The servers are on hosts 0, 4 and 8, and workers 1 and 2 on hosts 3 and 6."""
    fault = Fault("partition", "host:3,host:6", math.inf, delay_s=0.3, peer="host:4,host:8")
    settings = {"cluster.worker_count": 4, "cluster.server_count": 3, "cluster.shard_count": 3}
    settings |= {"job.step_count": 150, "cluster.stall_timeout_s": 20}
    run_to_end(create_simulation([fault], settings, hosts_per_site=12))
