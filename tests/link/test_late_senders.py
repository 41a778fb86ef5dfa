"""Senders start while another has the whole budget of a receiver that blocks."""

import pytest

from benchmarks.transport import create_config
from ltps.link.simulated import STOCK_RECEIVE_CAPACITY
from tests.link.support import create_payload
from tests.link.virtual_network import Conditions, VirtualNetwork


def count_overflows_by_stall(seed):
    """Return the datagrams that the socket dropped in each of three stalls of the receiver."""
    network = VirtualNetwork(Conditions(receive_capacity=STOCK_RECEIVE_CAPACITY), seed)
    receiver, *senders = (network.add_process("a", create_config()) for _ in range(5))
    for sender in senders:
        sender.add_peer(receiver)
        receiver.add_peer(sender)
    payload, counts = create_payload(4_200_000), []
    senders[0].send_payload(receiver, payload)
    assert network.run_until(lambda: network.sent_count > 1000)
    for sender in senders[1:]:
        sender.send_payload(receiver, payload)
    for _ in range(3):
        receiver.block(0.1)
        network.run_for(0.105)
        counts.append(network.overflow_count - sum(counts))
    assert not receiver.node.payloads[1:]  # The stalls were within the transfers.
    assert network.run_until(lambda: len(receiver.node.payloads) == len(senders))
    assert all(data == bytes(payload) for _, data in receiver.node.payloads)
    return counts


@pytest.mark.parametrize("seed", range(3))
def test_late_senders_overflow_a_stock_buffer_only_until_it_acknowledges_them(seed):
    counts = count_overflows_by_stall(seed)
    assert counts[1:] == [0, 0], counts
