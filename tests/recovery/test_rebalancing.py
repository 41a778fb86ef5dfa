"""Properties of the planned shard moves and routes."""

from hypothesis import given
from hypothesis import strategies as st

from ltps.control.messages import Placement
from ltps.coordinator.rebalancing import plan_routes, plan_shard_moves
from ltps.exchange.assignment import compute_routes
from ltps.link.interfaces import Peer

PEERS = [Peer(bytes([i]), ("127.0.0.1", i), "server", i, "abc"[i % 3]) for i in range(9)]
OWNERS = st.lists(st.sampled_from(PEERS), min_size=1, max_size=12)
ELIGIBLE = st.lists(st.sampled_from(PEERS), min_size=1, unique=True)


@given(OWNERS, ELIGIBLE)
def test_moves_spread_the_shards_evenly_and_then_stop(owners, eligible):
    moves = plan_shard_moves(owners, eligible)
    moved = [moves.get(shard, owner) for shard, owner in enumerate(owners)]
    counts = [moved.count(peer) for peer in eligible]
    assert sum(counts) == len(owners)
    assert max(counts) - min(counts) <= 1
    assert plan_shard_moves(moved, eligible) == {}


def test_returning_server_gets_only_its_own_shard():
    moves = plan_shard_moves(PEERS, PEERS[:4] + PEERS[5:])
    assert list(moves) == [4]
    assert moves[4].site == PEERS[4].site
    assert plan_shard_moves([*PEERS[:4], moves[4], *PEERS[5:]], PEERS) == {4: PEERS[4]}


@given(OWNERS, st.sampled_from(PEERS))
def test_only_the_routes_of_a_removed_server_change(owners, removed):
    spares = [peer for peer in PEERS if peer not in owners]
    routes = {
        site: [peer.index for peer in peers]
        for site, peers in compute_routes(owners, spares).items()
    }
    placement = Placement(1, 0, 1400, owners, [], spares, routes)
    assert plan_routes(placement, owners, PEERS, should_balance=True) == routes
    eligible = [peer for peer in PEERS if peer != removed]
    for site, indexes in plan_routes(placement, owners, eligible, should_balance=True).items():
        for owner, old, new in zip(owners, routes[site], indexes, strict=True):
            assert (old != new) == (old == removed.index != owner.index)
            assert PEERS[new].site == site
