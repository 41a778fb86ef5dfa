"""Voter sets: majorities, erased stores and replacements."""

from hypothesis import given
from hypothesis import strategies as st

from ltps.control.messages import Slot
from ltps.coordinator import quorum

STORE_IDS = st.sets(st.sampled_from("abcdefgh"))


def create_voters(store_ids) -> quorum.Voters:
    return {store_id: Slot(f"host-{store_id}", "server", 0) for store_id in sorted(store_ids)}


@given(STORE_IDS, STORE_IDS, STORE_IDS)
def test_every_read_set_meets_every_quorum(voters, readers, writers):
    voter_sets = [create_voters(voters)]
    is_read = quorum.intersects_every_quorum(voter_sets, readers)
    assert not (is_read and quorum.has_quorum(voter_sets, writers)) or voters & readers & writers


@given(STORE_IDS, STORE_IDS.filter(bool))
def test_active_stores_are_a_majority_of_the_next_voters(previous, active):
    voter_count = quorum.count_voters([create_voters(previous)], create_voters(active))
    voters = quorum.choose_voters(voter_count, create_voters(active))
    assert quorum.has_quorum([voters], active)
    assert len(voters) <= max(len(previous), len(active))


def test_voter_change_needs_a_majority_of_both_sets():
    voter_sets = [create_voters("abc"), create_voters("abd")]
    assert quorum.has_quorum(voter_sets, set("ab"))
    assert not quorum.has_quorum(voter_sets, set("ac"))
    assert not quorum.has_quorum(voter_sets, set("ad"))


def test_empty_store_succeeds_only_the_voter_of_its_own_slot():
    voters = create_voters("abc")
    present = create_voters("ax") | {"y": voters["b"]}
    voter_count = quorum.count_voters([voters], present)
    assert [list(voters) for voters in voter_count.voter_sets] == [["a", "y", "c"]]
    assert list(voter_count.absent) == ["c"]
