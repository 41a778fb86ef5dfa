"""Voter sets: majorities, erased stores and replacements."""

import functools

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from ltps.checkpoint.records import GenerationRecord, Slot, spans_hosts
from ltps.coordinator import quorum
from ltps.coordinator.catalog import Catalog
from tests.recovery.quorum_model import Bounds, InvariantError, Model

STORE_IDS = st.sets(st.sampled_from("abcdefgh"))


def create_record(voter_sets):
    return GenerationRecord(
        history_id="", generation=1, voter_sets=voter_sets, base_generation=1, base=None
    )


def create_voters(store_ids) -> quorum.Voters:
    return {store_id: Slot(f"host-{store_id}", "server", 0) for store_id in sorted(store_ids)}


@given(STORE_IDS, STORE_IDS, STORE_IDS)
def test_every_read_set_meets_every_quorum(voters, readers, writers):
    voter_sets = [create_voters(voters)]
    is_read = create_record(voter_sets).intersects_every_quorum(readers)
    assert not (is_read and quorum.has_quorum(voter_sets, writers)) or voters & readers & writers


@given(STORE_IDS, STORE_IDS.filter(bool))
def test_active_stores_are_a_majority_of_the_next_voters(previous, active):
    voter_count = quorum.count_voters([create_voters(previous)], create_voters(active))
    voters = quorum.choose_voters(voter_count, create_voters(active))
    assert quorum.has_quorum([voters], active)
    assert len(voters) <= max(len(previous), len(active))


@pytest.mark.parametrize("voter_sets", [[], [{}], [create_voters("a"), {}]])
def test_empty_voter_sets_are_no_quorum(voter_sets):
    assert not quorum.has_quorum(voter_sets, {"a"})
    assert not create_record(voter_sets).intersects_every_quorum({"a"})


VOTER_CHANGE = Bounds(voter_count=2, voter_change_count=1, leader_count=0)
IMPORT = Bounds(voter_count=2, import_count=1, leader_count=0, generation_count=2)


@pytest.mark.parametrize(
    ("bounds", "action"),
    [
        (Bounds(), "elect"),
        (Bounds(server_count=2, voter_count=2, erasure_count=2), "erase"),
        (Bounds(host_count=2), "elect"),
        (VOTER_CHANGE, "change_voters"),
        (IMPORT, "import"),
    ],
)
def test_no_reachable_state_loses_a_saved_checkpoint(bounds, action):
    model = Model(bounds)
    assert model.explore_states() > 1000
    assert model.action_names >= {action, "checkpoint", "grant", "restore", "replicate"}


@pytest.mark.parametrize(
    ("bounds", "owner", "name", "replacement"),
    [
        (Bounds(), quorum, "has_quorum", lambda voter_sets, store_ids: bool(store_ids)),
        (
            Bounds(2, 2, erasure_count=2),
            GenerationRecord,
            "shows_saved_manifest",
            lambda *_: True,
        ),
        (IMPORT, Catalog, "_must_replace_metadata", lambda *_: False),
        (IMPORT, Catalog, "_reserve_generation", lambda catalog: catalog.generation + 1),
    ],
)
def test_model_finds_a_planted_defect(monkeypatch, bounds, owner, name, replacement):
    monkeypatch.setattr(owner, name, replacement)
    with pytest.raises(InvariantError):
        Model(bounds).explore_states()


def test_no_reachable_state_loses_a_committed_change_of_the_run():
    model = Model(Bounds(checkpoint_count=0, run_change_count=1))
    assert model.explore_states() > 1000
    assert model.action_names >= {"change_run 1", "elect", "grant", "restore"}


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


@given(st.dictionaries(st.sampled_from("abcdefgh"), st.sampled_from("xyz")), STORE_IDS, STORE_IDS)
def test_every_read_set_meets_every_majority_on_two_hosts(host_ids, readers, writers):
    voters = {store_id: Slot(host_id, "server", 0) for store_id, host_id in host_ids.items()}
    record = msgspec.structs.replace(create_record([voters]), counts_hosts=True)
    is_saved = quorum.has_quorum([voters], writers) and spans_hosts(voters, writers)
    assert not (is_saved and record.shows_saved_manifest(readers)) or readers & writers
    for lost_host in host_ids.values():
        remaining = {store_id for store_id in voters if host_ids[store_id] != lost_host}
        assert record.shows_saved_manifest(remaining) == bool(remaining)


def test_new_leader_completes_an_interrupted_change_of_the_voters():
    model, servers = Model(VOTER_CHANGE), (0, 1, 2)

    def run_action(state, action):
        state = model._step_leader(state, action, servers, can_write=True) or state
        return functools.reduce(model._deliver_update, servers, state)

    state = run_action(model._create_initial_state(), "change_voters")
    state = model._elect_leader(state, "successor", has_job_started=True)
    state = functools.reduce(run_action, ["replicate", "change_voters", "replicate"], state)
    assert list(map(list, model.objects[state.leader].catalog.record.voter_sets)) == [list("012")]
