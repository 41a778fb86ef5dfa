"""Majorities of checkpoint stores, and changes of the voter set."""

from collections.abc import Collection
from dataclasses import dataclass

from ltps.checkpoint.records import Voters


def has_quorum(voter_sets: list[Voters], store_ids: Collection[str]) -> bool:
    return bool(voter_sets) and all(
        2 * _count_voters(voters, store_ids) > len(voters) for voters in voter_sets
    )


@dataclass(frozen=True)
class VoterCount:
    voter_sets: list[Voters]
    """The recorded sets, in which each erased store is replaced by its successor."""
    absent: Voters


def count_voters(
    voter_sets: list[Voters], present: Voters, has_all_servers: bool = False
) -> VoterCount:
    """Compare the recorded voters with the `present` stores.

    A voter is erased if the server in its slot has an unknown store in its place. A host that loses
    its disk loses its slots too, so with `has_all_servers`, any server without a voter is in that
    place. The successor takes the vote once it has caught up.
    """
    result: list[Voters] = []
    absent: Voters = {}
    for voters in voter_sets:
        successors = _find_successors(voters, present, has_all_servers)
        current: Voters = {}
        for store_id, slot in voters.items():
            if successor := successors.get(store_id):
                current[successor] = present[successor]
            else:
                current[store_id] = absent[store_id] = slot
        if current not in result:
            result.append(current)
    return VoterCount(result, absent)


def _find_successors(voters: Voters, present: Voters, has_all_servers: bool) -> dict[str, str]:
    """Return the present store that has each voter's vote."""
    successors = {store_id: store_id for store_id in voters if store_id in present}
    unknown = [store_id for store_id in present if store_id not in voters]
    for store_id in [key for key in voters if key not in successors]:
        if successor := next((key for key in unknown if present[key] == voters[store_id]), None):
            unknown.remove(successor)
            successors[store_id] = successor
    voting_slots = {present[key] for key in successors.values()}
    for store_id in [key for key in voters if key not in successors and has_all_servers]:
        if successor := next((key for key in unknown if present[key] not in voting_slots), None):
            voting_slots.add(present[successor])
            successors[store_id] = successor
    return successors


def choose_voters(voter_count: VoterCount, active: Voters) -> Voters:
    """Return the next voter set: the `active` stores, and absent voters that none replaces.

    Keeping an absent voter lets it form a majority again after a later failure. A present store
    that is not active, such as a drained one, loses its vote.
    """
    previous = voter_count.voter_sets[-1] if voter_count.voter_sets else {}
    active_hosts = {slot.host_id for slot in active.values()}
    absent = [store_id for store_id in previous if store_id in voter_count.absent]
    absent.sort(key=lambda store_id: previous[store_id].host_id in active_hosts)
    kept_count = max(0, min(len(absent) - len(active.keys() - previous), len(active) - 1))
    return active | {store_id: previous[store_id] for store_id in absent[:kept_count]}


def _count_voters(voters: Voters, store_ids: Collection[str]) -> int:
    return sum(store_id in store_ids for store_id in voters)
