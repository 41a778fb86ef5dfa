"""Properties of the planned shard moves and slot ranges."""

from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from ltps.coordinator.rebalancing import compute_owner_work, plan_aggregators, plan_shard_moves
from ltps.link.interfaces import Peer
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec
from ltps.tensors.slots import SLOT_COUNT

PEERS = [Peer(bytes([i]), ("127.0.0.1", i), "server", i, "abc"[i // 3]) for i in range(9)]
SITES = [peer.site for peer in PEERS]
OWNERS = st.lists(st.sampled_from(PEERS), min_size=3, max_size=12)
ELIGIBLE = st.lists(st.sampled_from(PEERS), min_size=1, unique=True)


def create_layout(shard_count):
    return Layout(ModelSpec((), ()), shard_count, 3)


def compute_shares(ranges):
    shares, start = Counter(), 0
    for item in ranges:
        assert item.stop > start
        shares[item.server] += (item.stop - start) / SLOT_COUNT
        start = item.stop
    assert start == SLOT_COUNT
    return shares


@given(OWNERS, ELIGIBLE)
def test_moves_spread_the_shards_evenly_in_their_homes_and_then_stop(owners, eligible):
    homes = ["abc"[create_layout(len(owners)).get_home(shard)] for shard in range(len(owners))]
    moves = plan_shard_moves(owners, eligible, homes)
    moved = [moves.get(shard, owner) for shard, owner in enumerate(owners)]
    assert set(moved) <= set(eligible)
    for site in {peer.site for peer in eligible}:
        local = [owner for owner, home in zip(moved, homes, strict=True) if home == site]
        counts = [local.count(peer) for peer in eligible if peer.site == site]
        assert sum(counts) == len(local)
        assert max(counts) - min(counts) <= 1
    assert plan_shard_moves(moved, eligible, homes) == {}


def test_shards_of_a_site_without_servers_are_spread_over_the_others():
    moves = plan_shard_moves(PEERS, PEERS[:6], SITES)
    assert list(moves) == [6, 7, 8]
    assert len(set(moves.values())) == 3


def test_returning_server_gets_only_its_own_shard():
    moves = plan_shard_moves(PEERS, PEERS[:4] + PEERS[5:], SITES)
    assert list(moves) == [4]
    assert moves[4].site == PEERS[4].site
    assert plan_shard_moves([*PEERS[:4], moves[4], *PEERS[5:]], PEERS, SITES) == {4: PEERS[4]}


def test_equal_servers_aggregate_the_slots_of_their_shards():
    layout = create_layout(9)
    ranges = [
        item for items in plan_aggregators(layout, PEERS, PEERS, {}).values() for item in items
    ]
    assert [(item.server, item.stop) for item in ranges] == [
        (peer, layout.get_home_slots(shard).stop) for shard, peer in enumerate(PEERS)
    ]


@given(OWNERS, ELIGIBLE, st.dictionaries(st.sampled_from(PEERS), st.floats(0.1, 3)))
def test_servers_of_a_site_finish_together_with_few_ranges(owners, eligible, speeds):
    aggregators = plan_aggregators(create_layout(len(owners)), owners, eligible, speeds)
    assert aggregators.keys() == {peer.site for peer in eligible}
    for site, ranges in aggregators.items():
        servers, shares = [peer for peer in eligible if peer.site == site], compute_shares(ranges)
        assert shares.keys() <= set(servers)
        assert len(ranges) <= 2 * sum(map(servers.__contains__, owners)) + 2 * len(servers)

        def compute_duration(peer, extra_share, shares=shares):
            work = compute_owner_work(owners, peer, 3) + 0.65 * (shares[peer] + extra_share)
            return work / speeds.get(peer, 1)

        # Moving a fifth of the slots to any other server would make that one the last.
        assert max(compute_duration(peer, -0.1) for peer in shares) <= min(
            compute_duration(peer, 0.1) for peer in servers
        )


@given(OWNERS, st.sampled_from(PEERS))
def test_only_the_slots_of_a_removed_servers_site_change(owners, removed):
    layout, eligible = create_layout(len(owners)), [peer for peer in PEERS if peer != removed]
    old, new = (plan_aggregators(layout, owners, peers, {}) for peers in (PEERS, eligible))
    assert removed not in compute_shares(new.pop(removed.site))
    assert new == {site: ranges for site, ranges in old.items() if site != removed.site}


def test_slow_servers_slots_go_to_few_others_in_a_large_site():
    peers = [Peer(bytes([i]), ("127.0.0.1", i), "server", i, "a") for i in range(21)]
    ranges = plan_aggregators(Layout(ModelSpec((), ()), 21), peers, peers, {peers[5]: 0.5})["a"]
    shares = compute_shares(ranges)
    assert len(ranges) == 21 + 4
    assert shares[peers[5]] < 0.3 / 21 and max(shares.values()) < 1.25 / 21


@pytest.mark.parametrize("spare_count", [1, 2, 3])
def test_few_spares_of_a_large_site_aggregate_only_for_a_slow_server(spare_count):
    peers = [Peer(bytes([i]), ("127.0.0.1", i), "server", i, "a") for i in range(21 + spare_count)]
    layout, owners = Layout(ModelSpec((), ()), 21), peers[:21]
    assert plan_aggregators(layout, owners, peers, {}) == plan_aggregators(
        layout, owners, owners, {}
    )
    ranges = plan_aggregators(layout, owners, peers, {peers[5]: 0.001})["a"]
    assert compute_shares(ranges)[peers[21]] == pytest.approx(1 / 21, abs=0.001)


def test_server_at_half_speed_keeps_its_shard_and_few_slots():
    shares = compute_shares(plan_aggregators(create_layout(9), PEERS, PEERS, {PEERS[1]: 0.5})["a"])
    assert [shares[peer] for peer in PEERS[:3]] == pytest.approx([0.436, 0.128, 0.436], abs=0.001)
