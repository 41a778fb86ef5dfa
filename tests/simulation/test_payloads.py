import math
from types import SimpleNamespace

import numpy as np

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Scenario, Simulation, cluster, create_config


class ForwardingNode:
    """Passes each payload on to `next_peer`."""

    outcome = data_plane = next_peer = None

    def __init__(self, context, *_):
        self.flows, self.deliveries = context.flows, []
        self.add_worker = self.remove_worker = self.await_identity = lambda _: None
        self.context, self.control = context, SimpleNamespace()

    def handle_payload(self, source, tag, payload, counts, now):
        self.deliveries.append((tag, payload, counts))
        if self.next_peer:
            self.flows.send_payload(self.next_peer.peer_id, tag, payload, 0)

    def poll(self, now):
        return math.inf


def forward_payload(seed):
    """Return the nodes of the path from a worker through its relay to a server, and the time."""
    config = create_config({"transport.host_relay": True, "cluster.sites": ["a"]})
    rules = [FaultRule(drop=0.2, reorder=0.1, duplicate=0.1)]
    simulation = Simulation(Scenario(seed, config, rules=rules))
    slots = [simulation.cluster.select_slots(role)[0] for role in ("worker", "relay", "server")]
    assert simulation.scheduler.run_until(lambda: all(slot.process for slot in slots), 5)
    worker, relay, server = (slot.process.node for slot in slots)
    relay_peer, relay.next_peer = (slot.process._socket.owner for slot in slots[1:])
    relay.flows.add_peer(relay.next_peer)
    server.flows.add_peer(relay_peer)
    server.flows.accept_payloads(relay_peer.peer_id)
    payload = worker.flows.allocate_payload(relay_peer.peer_id, 100_000)
    payload[:] = np.arange(len(payload)) % 251
    slots[0].process.call_soon(
        lambda _: worker.flows.send_payload(relay_peer.peer_id, 7, payload, 0)
    )
    assert simulation.scheduler.run_until(lambda: bool(server.deliveries), 5)
    return relay, server, simulation.scheduler.now


def test_payload_crosses_the_host_channel_and_a_lossy_network_repeatably(monkeypatch):
    for name in ("ServerNode", "WorkerNode", "ProbingRelayNode"):
        monkeypatch.setattr(cluster, name, ForwardingNode)
    relay, server, arrival_time = forward_payload(1)

    [(tag, payload, counts)] = server.deliveries
    assert tag == 7 and np.array_equal(payload, np.arange(100_000) % 251)
    assert 0 < counts.lost_count < counts.chunk_count
    assert not relay.deliveries[0][1].flags.writeable
    assert forward_payload(1)[2] == arrival_time != forward_payload(2)[2]
