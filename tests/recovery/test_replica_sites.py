"""A part's replicas are in two sites whenever two sites can store them."""

import random
from collections import Counter
from types import SimpleNamespace

import pytest

from ltps.checkpoint.format import CheckpointId, PartInfo
from ltps.control import messages
from ltps.control.clock import ActiveClock
from ltps.coordinator.member import Member
from ltps.coordinator.replicas import ReplicaSet
from ltps.link.interfaces import Peer
from ltps.simulation import create_config

CHECKPOINT_ID, PART = CheckpointId(1, 10), "shard-0"


class Sites:
    """Stands in for the Membership. Store "a0" has created the part."""

    def __init__(self, names=("a0", "a1", "b0")):
        self.members, self.destinations = {}, []
        for index, name in enumerate(names):
            peer = Peer(name.encode(), ("127.0.0.1", index), "server", index, name[0])
            registration = SimpleNamespace(slot=messages.Slot(name, "server", 0))
            member = self.members[peer.peer_id] = Member(peer, registration, 0, 0, 0, 0, 1400)
            member.stores = [messages.StoreReport(name, None, [], [], [], [])]
        self.clock = ActiveClock(create_config().cluster)
        self.replicas = ReplicaSet(self, self.clock, lambda: 2, CHECKPOINT_ID, {})
        self.create_part("a0", PART)

    def create_part(self, store_id, part):
        (owner := self.members[store_id.encode()]).add_replica(CHECKPOINT_ID, part, store_id)
        created = messages.PartCreated(CHECKPOINT_ID, part, PartInfo(1, ""), store_id)
        self.replicas.add_part(owner, created)

    def get_members(self, role):
        return [member for member in self.members.values() if member.is_responsive]

    def send_message(self, member, request):
        self.destinations.append(request.store_id)

    def request_copies(self):
        """Return the destinations of the new copies, and whether the part may be saved."""
        self.destinations = []
        self.replicas.request_copies(self.get_members("server"))
        return self.destinations, not self.replicas.find_incomplete_parts()

    def end_copy(self, store_id, error=None):
        member = self.members[store_id.encode()]
        member.add_replica(CHECKPOINT_ID, PART, None if error else store_id)
        result = messages.CopyEnded(CHECKPOINT_ID, PART, store_id, error)
        self.replicas.handle_copy_result(member, result)


@pytest.fixture
def sites():
    """Site b has returned after both replicas were written in site a."""
    sites = Sites()
    sites.members[b"b0"].is_responsive = False
    assert sites.request_copies() == (["a1"], False)
    sites.end_copy("a1")
    assert sites.request_copies() == ([], True)
    sites.members[b"b0"].is_responsive = True
    return sites


def test_part_is_copied_to_a_site_that_returns(sites):
    assert sites.request_copies() == (["b0"], False)
    assert sites.request_copies() == ([], False)
    sites.end_copy("b0")
    assert sites.request_copies() == ([], True)


def test_site_with_a_full_disk_does_not_block_the_checkpoint(sites):
    for is_complete in False, False, True:
        assert sites.request_copies() == (["b0"], is_complete)
        sites.end_copy("b0", "no space left")
        sites.clock.now += 2 * sites.clock.failure_timeout_s


@pytest.mark.parametrize("seed", range(3))
def test_copies_spread_evenly_over_the_site_links(seed):
    names = [f"{'abc'[index * 3 // 64]}{index}" for index in range(64)]
    sites, link_counts = Sites(names), Counter()
    for name in ["a0", *random.Random(seed).sample(names[1:], 63)]:
        sites.create_part(name, f"shard-{name[1:]}")
        [destination], _ = sites.request_copies()
        link_counts[name[0], destination[0]] += 1
    assert sorted(link_counts.values()) == [10, 10, 11, 11, 11, 11]
