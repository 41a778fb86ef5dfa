"""The `Network` contract, on a virtual clock."""

import math

import numpy as np
import pytest
from hypothesis import Phase, given, settings
from hypothesis import strategies as st

from benchmarks.transport import create_config
from ltps.link.interfaces import Priority
from ltps.link.message_codec import MAX_MESSAGE_SIZE
from ltps.link.protocol.wire import PACKET_OVERHEAD
from ltps.logs.link_events import PathMtuReduced, PeerUnresponsive
from tests.link.support import NumberedMessage, create_payload
from tests.link.virtual_network import Conditions, VirtualNetwork

CONDITIONS = st.builds(
    Conditions,
    loss=st.sampled_from([0, 0.02, 0.2, 0.5]),
    duplication=st.sampled_from([0, 0.3]),
    duplicate_delay_s=st.sampled_from([0, 3]),
    jitter_s=st.sampled_from([0, 0.001, 0.05]),
    port_mbit=st.sampled_from([math.inf, 50]),
    queue_size=st.sampled_from([256_000, 30_000]),
    mtu=st.sampled_from([math.inf, 1300, 576]),
    receive_capacity=st.sampled_from([3640, 184, 25, 5]),
)
OPERATIONS = st.tuples(
    st.permutations(range(3)),
    st.sampled_from(["message", "payload", "payload", "block"]),
    st.sampled_from(Priority),
    st.sampled_from([0, 1, 2, 7, 40, 300]),
    st.sampled_from([0, 0.001, 0.05, 2]),
)


@settings(max_examples=200, deadline=None, phases=[Phase.generate])
@given(CONDITIONS, st.lists(OPERATIONS, min_size=5, max_size=25), st.integers(0, 2**16))
def test_everything_reliable_arrives_and_traffic_then_stops(conditions, operations, seed):
    network = VirtualNetwork(conditions, seed)
    processes = [network.add_process(site, create_config()) for site in "aab"]
    messages, payloads = [], []
    for number, (indices, kind, priority, size, pause_s) in enumerate(operations):
        source, destination = processes[indices[0]], processes[indices[1]]
        endpoint, peer_id = source.endpoint, destination.peer.peer_id
        source.add_peer(destination)
        if kind == "block":
            source.block(size / 1000)
        elif kind == "message":
            message = NumberedMessage(number, network.random.randbytes(size * size))
            endpoint.send_message(peer_id, message, priority)
            messages.append(((source, destination, priority), message))
        else:
            payload = create_payload(size * (1400 - number) + 1, number)
            source.send_payload(destination, payload, 60 * priority, number)
            payloads.append((source, destination, (number, payload.tobytes())))
        network.run_for(pause_s)
    for source, destination, _ in payloads:
        destination.add_peer(source)
    network.run_for(120)

    for channel, _ in messages:
        expected = [message for key, message in messages if key == channel]
        assert [message for message in channel[1].node.messages if message in expected] == expected
    for _, destination, item in payloads:
        assert destination.node.payloads.count(item) == 1
    sent_count = network.sent_count
    iteration_counts = [process.iteration_count + 1 for process in processes]
    network.run_for(60)
    assert network.sent_count == sent_count
    assert [process.iteration_count for process in processes] == iteration_counts
    for process in processes:
        assert not process.endpoint.has_undelivered_data()
        assert process.endpoint.collect_counters().rejected_datagram_count == 0


def test_unreliable_messages_are_sent_once_and_never_acknowledged():
    network = VirtualNetwork(Conditions(loss=0.2, duplication=0.5))
    sender, receiver = network.add_pair()
    for number in range(2000):
        sender.endpoint.send_unreliable(receiver.peer.peer_id, NumberedMessage(number))
    network.run_for(5)
    # A datagram is missing if it and any duplicate are lost: 0.2 * (0.5 + 0.5 * 0.2) = 0.12.
    messages = receiver.node.messages
    assert len(messages) == len(set(messages)) == pytest.approx(1760, 0.03)
    assert network.sent_count == 2000


def test_datagrams_keep_their_order_if_their_source_becomes_known_between_them():
    network = VirtualNetwork()
    sender, receiver = (network.add_process(site, create_config()) for site in "ab")
    sender.add_peer(receiver)
    messages = [NumberedMessage(number) for number in range(4)]
    for message in messages:
        sender.endpoint.send_unreliable(receiver.peer.peer_id, message)
    [(_, datagrams, _)], _ = sender.endpoint.take_datagrams(0.0)
    receiver.endpoint.receive_datagrams(datagrams[:2], sender.peer.address, 0.0, 0.0)
    receiver.add_peer(sender)
    receiver.endpoint.receive_datagrams(datagrams[2:], sender.peer.address, 0.0, 0.0)
    receiver.endpoint.deliver_inputs(receiver.node, 0.0)
    assert receiver.node.messages == messages


@pytest.mark.parametrize("priority", [0, 63])
def test_heartbeats_and_control_messages_do_not_queue_behind_data(priority):
    network = VirtualNetwork(Conditions(site_mbit=100))
    sender, receiver = network.add_pair()
    endpoint, peer_id = sender.endpoint, receiver.peer.peer_id
    sender.send_payload(receiver, create_payload(20_000_000), priority)
    endpoint.send_message(peer_id, NumberedMessage(0, bytes(20_000_000)), Priority.BULK)
    network.run_for(0.3)
    endpoint.send_unreliable(peer_id, NumberedMessage(1))
    endpoint.send_message(peer_id, NumberedMessage(2, bytes(5000)))
    assert network.run_until(lambda: len(receiver.node.messages) == 2, timeout_s=0.015)


@pytest.mark.parametrize("is_message", [True, False])
def test_a_lost_tail_is_repaired_although_nothing_follows_it(is_message):
    network = VirtualNetwork()
    sender, receiver = network.add_pair()
    endpoint, peer_id = sender.endpoint, receiver.peer.peer_id
    endpoint.send_message(peer_id, NumberedMessage(0))
    network.run_for(1)
    if is_message:
        endpoint.send_message(peer_id, NumberedMessage(1, bytes(2000)), Priority.BULK)
    else:
        sender.send_payload(receiver, create_payload(1400))
    assert endpoint.take_datagrams(network.scheduler.now)[0]
    assert network.run_until(lambda: len(receiver.node.messages + receiver.node.payloads) >= 2)


def test_a_removed_peer_is_fenced_in_both_directions():
    network = VirtualNetwork()
    local, removed = network.add_pair()
    local.endpoint.send_message(removed.peer.peer_id, NumberedMessage(0), Priority.BULK)
    local.endpoint.remove_peer(removed.peer.peer_id)
    local.endpoint.add_peer(removed.peer)
    local.endpoint.send_message(removed.peer.peer_id, NumberedMessage(1))
    removed.endpoint.send_message(local.peer.peer_id, NumberedMessage(2))
    network.run_for(5)
    assert local.node.messages == removed.node.messages == []
    assert local.endpoint.collect_counters().sent_datagram_count == 0


def test_peers_that_send_only_small_messages_take_no_share_of_the_receive_capacity():
    network = VirtualNetwork(Conditions(delay_s=0.001, receive_capacity=368))
    sender, receiver = network.add_pair()
    for _ in range(200):
        worker = network.add_process("b", create_config())
        worker.add_peer(receiver)
        worker.endpoint.send_message(receiver.peer.peer_id, NumberedMessage(0))
    assert network.run_until(lambda: len(receiver.node.messages) == 200)
    sender.send_payload(receiver, create_payload(3_000_000))
    assert network.run_until(lambda: receiver.node.payloads, timeout_s=0.05)


def test_misuse_raises():
    sender, receiver = VirtualNetwork().add_pair()
    with pytest.raises(KeyError, match="add_peer"):
        sender.endpoint.send_message(bytes(range(16)), NumberedMessage(0))
    with pytest.raises(ValueError, match="NumberedMessage has"):
        sender.endpoint.send_unreliable(receiver.peer.peer_id, NumberedMessage(0, bytes(1500)))
    with pytest.raises(ValueError, match="NumberedMessage has"):
        sender.endpoint.send_message(
            receiver.peer.peer_id, NumberedMessage(0, bytes(MAX_MESSAGE_SIZE))
        )


def test_a_64_mib_message_arrives():
    network = VirtualNetwork(Conditions(loss=0.03))
    sender, receiver = network.add_pair()
    message = NumberedMessage(0, network.random.randbytes(64 * 2**20))
    sender.endpoint.send_message(receiver.peer.peer_id, message, Priority.BULK)
    assert network.run_until(lambda: receiver.node.messages == [message])


def test_a_partition_is_reported_once_and_delivery_resumes_quickly():
    network = VirtualNetwork(Conditions(loss=1))
    sender, receiver = network.add_pair()
    sender.endpoint.send_message(receiver.peer.peer_id, NumberedMessage(0))
    network.run_for(100)
    assert [type(event) for event in sender.node.events] == [PeerUnresponsive]
    assert sender.node.events[0].datagram_count > 7  # Later probes have several copies.
    assert sender.iteration_count < 100 / 0.25 + 20
    network.conditions.loss = 0
    assert network.run_until(lambda: receiver.node.messages, timeout_s=0.3)


def test_probes_outlast_a_burst_of_loss():
    network = VirtualNetwork(Conditions(burst_length=100))
    sender, receiver = network.add_pair()
    sender.endpoint.send_message(receiver.peer.peer_id, NumberedMessage(0))
    assert network.run_until(lambda: receiver.node.messages, timeout_s=0.12)


def test_copies_of_a_probe_get_several_acknowledgments():
    network = VirtualNetwork(Conditions(loss=1))
    sender, receiver = network.add_pair()
    sender.endpoint.send_message(receiver.peer.peer_id, NumberedMessage(0))
    network.run_for(0.04)
    [(_, probes, _)], _ = sender.endpoint.take_datagrams(0.1)
    receiver.endpoint.receive_datagrams(probes, sender.peer.address, 0.1, 0.1)
    [(_, acknowledgments, _)], _ = receiver.endpoint.take_datagrams(0.1)
    assert (len(probes), len(acknowledgments)) == (32, 4)


def test_a_new_black_hole_reduces_the_chunk_size_and_loses_no_payload():
    network = VirtualNetwork()
    sender, receiver = network.add_pair()
    payload = create_payload(70_000)
    for mtu in (1500, 1290, 1290):
        network.conditions.mtu = mtu
        sender.send_payload(receiver, payload)
        network.run_for(2)
        assert receiver.node.payloads.pop() == (0, payload.tobytes())
    assert sender.node.events[-1] == PathMtuReduced("server:1", 1280)
    assert sender.endpoint.get_chunk_size() == 1280 - PACKET_OVERHEAD


@pytest.mark.parametrize(("size", "max_round_trip_count"), [(100, 4), (10_000, 8)])
@pytest.mark.parametrize("duplication", [0, 0.2])
def test_control_messages_have_a_short_tail_at_20_percent_loss(
    size, max_round_trip_count, duplication
):
    network = VirtualNetwork(Conditions(0.2, duplication, duplicate_delay_s=3, delay_s=0.001))
    sender, receiver = network.add_pair()
    latencies = []
    for number in range(2000):
        start_time = network.scheduler.now
        sender.endpoint.send_message(receiver.peer.peer_id, NumberedMessage(number, bytes(size)))
        assert network.run_until(lambda: len(receiver.node.messages) > len(latencies))
        latencies.append(network.scheduler.now - start_time)
        network.run_for(0.05)
    assert np.percentile(latencies, 99.8) < max_round_trip_count * 0.0024
    assert sender.node.events == []
