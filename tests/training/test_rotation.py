from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from ltps.worker.rotation import PartitionRotation

SITES = list("aaaabbbbbbcc")
ABSENT_SETS = st.sets(st.integers(0, len(SITES) - 1), max_size=len(SITES) - 1)


def choose_batches(index, scope, substitutions):
    rotation = PartitionRotation(index, SITES, scope)
    rotation.set_substitutions(substitutions)
    return [(rotation.get_partition(step), step) for step in range(len(SITES))]


@given(ABSENT_SETS, st.sampled_from(["global", "site", "worker"]), st.randoms())
def test_workers_with_different_views_choose_different_batches(absent, scope, rng):
    batches = [
        batch
        for index in set(range(len(SITES))) - absent
        for batch in choose_batches(index, scope, {key: rng.randrange(15) for key in absent})
    ]
    assert len(set(batches)) == len(batches)


@given(ABSENT_SETS)
def test_all_partitions_are_read_equally_often(absent):
    counts = Counter(
        partition
        for index in set(range(len(SITES))) - absent
        for partition, _ in choose_batches(index, "global", dict.fromkeys(absent, 0))
    )
    assert counts == dict.fromkeys(range(len(SITES)), len(SITES) - len(absent))
