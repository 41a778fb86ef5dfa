"""A hop that has just taken over has seen no message of its relays."""

from types import SimpleNamespace

from ltps.exchange.loss_limit import measure_site
from ltps.exchange.messages import EndMarker, Subscribe
from ltps.exchange.service import Service
from ltps.link.interfaces import Peer
from tests.exchange.support import create_context


def create_peer(role, index):
    return Peer(f"{role}{index}".encode(), ("127.0.0.1", 1), role, index, "main")


def test_relay_without_any_message_counts_by_its_workers():
    context = create_context()
    context.network.add_peer = lambda peer: None
    service = Service(context, 0, "shard", 5, SimpleNamespace(versions={}), None)
    workers = [create_peer("worker", index) for index in range(16)]
    service.clients.set_clients(workers, ())
    relays = [create_peer("relay", index) for index in (0, 8)]
    for relay in relays:
        worker_ids = [worker.peer_id for worker in workers[relay.index :][:8]]
        service.handle_request(relay.peer_id, Subscribe(0, relay, 5, None, 5, worker_ids), 0)
    service.handle_request(relays[0].peer_id, EndMarker(0, 5, worker_count=8, chunk_count=80), 0)
    assert service.receiver.poll(0) is None
    counts = measure_site("main", list(service.receiver.senders.values()), 5).counts
    assert (counts.absent, counts.expected) == (80, 160)
