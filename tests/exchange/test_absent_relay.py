"""A hop that has just taken over has seen no message of its relays."""

from types import SimpleNamespace

import pytest
from ltps.exchange.service import Service

from ltps.exchange.wire.messages import EndMarker, Subscribe
from ltps.link.interfaces import Peer
from tests.exchange.support import create_context


def create_peer(role, index):
    return Peer(f"{role}{index}".encode(), ("127.0.0.1", 1), role, index, "main")


@pytest.mark.parametrize("chunk_counts", [[80], [2, 2, 2, 1], [1, 1, 1, 2, 1, 1, 1, 1]])
def test_absent_relay_counts_by_its_workers(chunk_counts):
    context = create_context()
    context.network.add_peer = lambda peer: None
    events = []
    context.events = SimpleNamespace(emit=events.append)
    service = Service(context, 0, "shard", 5, SimpleNamespace(versions={}), None)
    workers = [create_peer("worker", index) for index in range(8 * len(chunk_counts) + 8)]
    service.clients.set_clients(workers, ())
    relays = [create_peer("relay", worker.index) for worker in workers[::8]]
    for relay in relays:
        worker_ids = [worker.peer_id for worker in workers[relay.index :][:8]]
        service.handle_request(relay.peer_id, Subscribe(0, relay, 5, None, 5, worker_ids), 0)
    for relay, count in zip(relays, chunk_counts, strict=False):
        service.handle_request(relay.peer_id, EndMarker(0, 5, worker_count=8, chunk_count=count), 0)
    service.receiver.rule.timer.expiry_time = 0
    is_within_limit = 1 / len(relays) <= context.config.sync.loss_limit
    assert service.receiver.poll(0) is None  # The announced chunks have not arrived either.
    assert [event.cause for event in events] == ["loss" if is_within_limit else "absent_senders"]
