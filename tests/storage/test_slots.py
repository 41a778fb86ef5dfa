import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ltps.config.schema import JobConfig
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec
from ltps.tensors.slots import SLOT_COUNT, SlotRows, compute_slots
from tests.storage.builders import create_dynamic_model, create_states

NO_MODEL = ModelSpec((), ())


def compute_expected_slot(segment, row_id):
    """The definition in docs/control-protocol.md."""
    bits = (segment * 0xD1B54A32D192ED03 + (row_id >> 12) * 0x9E3779B97F4A7C15) % 2**64
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EB % 2**64
    return (row_id + (bits >> 52)) * 1567 % 4096


@settings(deadline=None)
@given(st.lists(st.tuples(st.integers(0, 999), st.integers(-(2**63), 2**63 - 1)), min_size=1))
def test_slots_follow_the_checkpoint_format(keys):
    segments, ids = np.array(keys).T
    assert compute_slots(segments, ids).tolist() == [compute_expected_slot(*key) for key in keys]
    assert compute_slots(keys[0][0], ids[:1]).tolist() == [compute_expected_slot(*keys[0])]


@pytest.mark.parametrize("shard_count", [2, 3, 6, 17, 64])
def test_any_consecutive_rows_spread_evenly(shard_count):
    layout, generator = Layout(NO_MODEL, shard_count), np.random.default_rng(0)
    for segment, start, length in generator.integers(0, (3, 20_000, 3000), (300, 3)):
        shards = layout.locate_rows(segment, np.arange(start, start + length))
        counts = np.bincount(shards, minlength=shard_count)
        assert abs(counts - length / shard_count).max() < 5


@pytest.mark.parametrize("factor", [1, -3, 1001])
def test_ids_that_differ_only_in_some_bits_spread_evenly(factor):
    for shift in range(51):
        ids = np.arange(8000) * factor << shift
        counts = np.bincount(Layout(NO_MODEL, 8).locate_rows(1, ids))
        assert 850 < counts.min() <= counts.max() < 1150, shift


def test_one_id_of_many_tables_spreads_evenly():
    shards = Layout(NO_MODEL, 4).locate_rows(np.arange(1000), np.zeros(1000, np.int64))
    assert np.bincount(shards).min() > 200


def test_each_home_divides_all_slots_and_has_the_default_rows_of_its_shards():
    ids = np.arange(SLOT_COUNT)
    for shard_count in [*range(1, 20), 64, 257]:
        for home_count in range(1, min(shard_count, 5) + 1):
            layout = Layout(NO_MODEL, shard_count, home_count)
            homes, shards = layout.compute_default_homes(1, ids), layout.locate_rows(1, ids)
            np.testing.assert_equal(layout.slot_shards[homes, compute_slots(1, ids)], shards)
            assert np.ptp(np.bincount(shards, minlength=shard_count)) <= 1
            for shard in range(shard_count):
                slots = np.flatnonzero(
                    layout.slot_shards[shard * home_count // shard_count] == shard
                )
                assert slots.tolist() == list(layout.get_home_slots(shard))
            assert (layout.slot_shards.T * home_count // shard_count == np.arange(home_count)).all()


@pytest.mark.parametrize(("shard_count", "home_count"), [(2, 2), (7, 3)])
def test_each_site_that_can_have_a_shard_is_a_home(shard_count, home_count):
    cluster = {"worker_count": 3, "shard_count": shard_count, "sites": ["a", "b", "c"]}
    config = JobConfig(job={"script": "train.py"}, cluster=cluster)
    assert Layout.from_config(NO_MODEL, config).home_count == home_count


@settings(deadline=None)
@given(
    st.integers(0, 9),
    st.integers(0, 4 * SLOT_COUNT),
    st.tuples(*2 * [st.integers(0, SLOT_COUNT)]).map(lambda bounds: range(*sorted(bounds))),
)
def test_rows_of_a_slot_range_are_numbered_by_id_and_by_slot(segment, row_count, slot_range):
    slots = compute_slots(segment, np.arange(row_count + SLOT_COUNT))
    is_member = (slots >= slot_range.start) & (slots < slot_range.stop)
    is_member[row_count:] = False
    ids, rows = np.flatnonzero(is_member), SlotRows(segment, row_count, slot_range)
    np.testing.assert_equal(rows.list_ids(), ids)
    np.testing.assert_equal(rows.find_rows(ids), np.arange(len(ids)))
    middle, expected = len(ids) // 3, ids[slots[ids].argsort(kind="stable")]
    np.testing.assert_equal(rows.list_ids_by_slot(), expected)
    np.testing.assert_equal(ids[rows.find_rows_by_slot(0, middle)], expected[:middle])
    np.testing.assert_equal(ids[rows.find_rows_by_slot(middle, rows.count)], expected[middle:])
    for other_id in (-1, np.flatnonzero(~is_member)[0], row_count):
        with pytest.raises(IndexError):
            rows.find_rows(np.array([other_id]))


@pytest.mark.parametrize("shard_count", [1, 3, 7])
@pytest.mark.parametrize("max_row_count", [7, 100, 1001])
def test_row_limits_of_the_shards_sum_to_max_row_count(shard_count, max_row_count):
    model = create_dynamic_model(max_row_count=max_row_count, overflow="evict")
    states, ids = create_states(shard_count, model), np.arange(3000) << 40
    shards, row_counts = states[0].layout.locate_rows(3, ids), []
    for state in states:
        own_ids = ids[shards == state.shard]
        state.apply_rows(3, own_ids, np.ones((len(own_ids), 5), np.float32), [{}] * 4, 0)
        row_counts.append(state.dynamic_tables[3].rows.id_count)
    assert sum(row_counts) == max_row_count and min(row_counts) >= 1
