"""A lasting partition between two sites must not cost a rollback again and again."""

from tests.known_issues.support import mark_known_issue
from tests.simulation.test_lasting_partitions import list_placements


@mark_known_issue("the evicted site's workers probe every server, and outvote the other site")
def test_shards_stay_on_one_side_of_a_partition_between_sites():
    settings = {"cluster.worker_count": 6, "cluster.server_count": 6}
    assert len(list_placements(settings | {"cluster.sites": ["a", "b", "c"]}, 1, 40)) <= 3
