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


def count_voters(voter_sets: list[Voters], present: Voters) -> VoterCount:
    """Compare the recorded voters with the `present` stores.

    A voter is erased if the server in its slot has an unknown store in its place. It can never vote
    again, so its successor takes its vote once it has caught up.
    """
    result: list[Voters] = []
    absent: Voters = {}
    for voters in voter_sets:
        unknown = [store_id for store_id in present if store_id not in voters]
        current: Voters = {}
        for store_id, slot in voters.items():
            if store_id in present:
                current[store_id] = present[store_id]
            elif successor := next((key for key in unknown if present[key] == slot), None):
                unknown.remove(successor)
                current[successor] = slot
            else:
                current[store_id] = absent[store_id] = slot
        if current not in result:
            result.append(current)
    return VoterCount(result, absent)


def choose_voters(voter_count: VoterCount, active: Voters) -> Voters:
    """Return the next voter set: the `active` stores, and absent voters that none replaces.

    Keeping an absent voter lets it form a majority again after a later failure.
    """
    previous = voter_count.voter_sets[-1] if voter_count.voter_sets else {}
    absent = [store_id for store_id in previous if store_id not in active]
    kept_count = max(0, min(len(previous) - len(active), len(active) - 1))
    return active | {store_id: previous[store_id] for store_id in absent[:kept_count]}


def _count_voters(voters: Voters, store_ids: Collection[str]) -> int:
    return sum(store_id in store_ids for store_id in voters)
