"""A sender with more active connections than it scans for each quantum, as a coordinator has."""

import pytest

from benchmarks.transport import create_config
from tests.link.support import create_payload
from tests.link.virtual_network import Conditions, VirtualNetwork

RECEIVER_COUNT = 300


def create_broadcast(loss, sites):
    network, config = VirtualNetwork(Conditions(loss)), create_config()
    sender = network.add_process("a", config)
    receivers = [network.add_process(sites[i % len(sites)], config) for i in range(RECEIVER_COUNT)]
    for receiver in receivers:
        sender.add_peer(receiver)
        receiver.add_peer(sender)
    return network, sender, receivers


@pytest.mark.parametrize("loss", [0, 0.1])
def test_broadcast_reaches_every_receiver_once(loss):
    network, sender, receivers = create_broadcast(loss, "abc")
    payloads = [create_payload(size, size) for size in (100, 5000)]
    for receiver in receivers:
        for tag, payload in enumerate(payloads):
            sender.send_payload(receiver, payload, priority=tag, tag=tag)
    assert network.run_until(lambda: not sender.endpoint.has_undelivered_data())
    network.run_for(0.1)
    expected = [(tag, payload.tobytes()) for tag, payload in enumerate(payloads)]
    assert all(sorted(receiver.node.payloads) == expected for receiver in receivers)


def test_broadcast_keeps_the_order_of_priorities_across_receivers():
    network, sender, receivers = create_broadcast(0, "a")
    for receiver in receivers:  # A connection's first data would wait for a probe.
        sender.send_payload(receiver, create_payload(8, 0))
    assert network.run_until(lambda: not sender.endpoint.has_undelivered_data())
    for index, receiver in enumerate(receivers):
        sender.send_payload(receiver, create_payload(100, index), priority=index % 2, tag=1)
    runs, _ = sender.endpoint.take_datagrams(network.scheduler.now + 1)
    indexes = list(dict.fromkeys(remote.peer.index - 1 for remote, _, _ in runs))
    assert [index % 2 for index in indexes] == sorted(i % 2 for i in range(RECEIVER_COUNT))
