"""Forward error correction of transfers with `protect`."""

from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.transport.traffic import create_config
from ltps.link.protocol.wire import Kind
from ltps.link.interfaces import Priority
from ltps.link.symbols import INITIAL_ROW_COUNT
from tests.link.support import NumberedMessage, create_chunks, list_chunks
from tests.link.virtual_network import Conditions, VirtualNetwork


def measure_loss(network, sender, receiver):
    sender.endpoint.send_chunks(receiver.peer.peer_id, create_chunks(300), Priority.ROWS)
    network.run_for(1)
    receiver.node.chunks.clear()


def create_pair(loss, **conditions):
    """Return a network, and a sender and receiver that have measured its loss rate."""
    network = VirtualNetwork(Conditions(loss, **conditions))
    sender, receiver = network.add_pair()
    measure_loss(network, sender, receiver)
    return network, sender, receiver


def send_protected(network, sender, receiver, chunks, repair=False):
    """Return the chunks that arrive before the message that `on_sent` sends."""
    endpoint, peer_id, node = sender.endpoint, receiver.peer.peer_id, receiver.node
    node.chunks, node.messages = [], []
    endpoint.send_chunks(
        peer_id,
        chunks,
        Priority.GRADIENTS,
        repair=repair,
        protect=True,
        on_sent=lambda: endpoint.send_message(peer_id, NumberedMessage(0), Priority.GRADIENTS),
    )
    assert network.run_until(lambda: node.messages)
    return node.chunks


def intercept_data(network, is_lost=lambda index: False):
    """Return a list that collects the kind of every datagram that is not a frame."""
    kinds, send_burst = [], network.send_burst

    def filter_burst(source, burst):
        indices = range(len(burst))
        if burst.kind != Kind.FRAME:
            indices = [index for index in indices if not is_lost(len(kinds) + index)]
            kinds.extend([burst.kind] * len(burst))
        send_burst(source, burst.select_datagrams(indices))

    network.send_burst = filter_burst
    return kinds


@settings(max_examples=150, deadline=None)
@given(st.integers(1, 64), st.sampled_from([0, 1, 100, 1404]), st.randoms(use_true_random=True))
def test_any_chunk_count_datagrams_of_a_group_deliver_all_its_chunks(count, max_size, random):
    chunks, lost_indices = create_chunks(count, 0, max_size), set()
    for _ in range(2):  # The first pass counts the parity.
        network, sender, receiver = create_pair(0.25)
        network.conditions.loss = 0
        kinds = intercept_data(network, lost_indices.__contains__)
        received = send_protected(network, sender, receiver, chunks)
        assert sorted(received) == sorted(list_chunks(chunks))
        expected_count = sum(index < count for index in lost_indices)
        assert receiver.node.recovered_count == expected_count
        assert receiver.endpoint.collect_counters().recovered_chunk_count == expected_count
        lost_indices = set(random.sample(range(len(kinds)), len(kinds) - count))
        assert lost_indices


@pytest.mark.parametrize("repair", [False, True])
def test_parity_stops_when_the_loss_does(repair):
    network, sender, receiver = create_pair(0.2)
    network.conditions.loss = 0
    kinds = intercept_data(network)
    for _ in range(80):
        kinds.clear()
        send_protected(network, sender, receiver, create_chunks(40), repair)
    assert kinds == [Kind.CHUNK] * 40


@pytest.mark.parametrize(
    ("count", "loss", "max_overhead"), [(7, 0.1, 0.5), (40, 0.1, 0.25), (500, 0.2, 0.45)]
)
def test_about_one_percent_stays_lost_and_counters_show_the_raw_loss(count, loss, max_overhead):
    network, sender, receiver = create_pair(loss)
    chunks, kinds = create_chunks(count), intercept_data(network)
    transfer_count = max(
        20_000 // count, 200
    )  # A transfer's groups share one estimate of the loss.
    received_count = 0
    for _ in range(transfer_count):
        received = send_protected(network, sender, receiver, chunks)
        assert len(received) == len(set(received) & set(list_chunks(chunks)))
        received_count += len(received)
    assert 0.985 < received_count / (count * transfer_count) < 0.998
    assert len(kinds) / (count * transfer_count) < 1 + max_overhead
    counters = sender.endpoint.collect_counters()
    lost_fraction = counters.lost_datagrams_by_site["b"] / counters.sent_datagram_count
    assert lost_fraction == pytest.approx(loss, rel=0.1)


@pytest.mark.parametrize(("count", "indices"), [(8, {1, 2}), (150, {1, 2, 90, 180})])
def test_recovered_chunks_are_not_retransmitted(count, indices):
    datagram_counts, chunks = [], create_chunks(count)
    for lost_indices in (set(), indices):
        network, sender, receiver = create_pair(0.2, delay_s=0.01)
        network.conditions.loss = 0
        kinds = intercept_data(network, lost_indices.__contains__)
        assert len(send_protected(network, sender, receiver, chunks, repair=True)) == count
        network.run_for(1)
        datagram_counts.append(len(kinds))
    assert datagram_counts[0] == datagram_counts[1]


@pytest.mark.parametrize("count", [1, 7, 40, 90])
def test_repaired_transfers_rarely_need_a_round_trip(count):
    network, sender, receiver = create_pair(0.2, delay_s=0.002)
    chunks, late_count = create_chunks(count), 0
    for _ in range(500):
        late_count += len(send_protected(network, sender, receiver, chunks, repair=True)) < count
        network.run_for(0.1)
        assert sorted(receiver.node.chunks) == sorted(list_chunks(chunks))
    assert late_count <= 5


@pytest.mark.parametrize("mtu", [1500, 9000])
def test_a_critical_retransmission_survives_the_start_of_a_burst_of_loss(mtu):
    network = VirtualNetwork(Conditions(delay_s=0.01))
    sender, receiver = network.add_pair(mtu=mtu)
    measure_loss(network, sender, receiver)
    intercept_data(network, lambda index: index < 3)
    chunks = create_chunks(1, mtu - 100, mtu - 100)
    sender.endpoint.send_chunks(receiver.peer.peer_id, chunks, Priority.PARAMETERS, repair=True)
    assert network.run_until(lambda: receiver.node.chunks, timeout_s=0.04)


@pytest.mark.parametrize("delay_s", [0.02, 0.2, 2])
def test_a_chunk_arrives_at_most_once_as_an_original_and_once_from_parity(delay_s):
    network, sender, receiver = create_pair(0.2, duplication=0.5, duplicate_delay_s=delay_s)
    chunks = create_chunks(1500)
    for start in range(0, len(chunks), 5):
        batch = chunks[start : start + 5]
        sender.endpoint.send_chunks(receiver.peer.peer_id, batch, Priority.GRADIENTS, protect=True)
        network.run_for(0.01)
    network.run_for(delay_s)
    assert receiver.node.recovered_count > 100
    received, indices = receiver.node.chunks, receiver.node.recovered_indices
    recovered = Counter(received[index] for index in indices)
    originals = Counter(received) - recovered
    # An original may follow its recovered copy, but no recovered copy may follow its original.
    assert [received.index(received[index]) for index in indices] == indices
    assert set(recovered.values()) == set(originals.values()) == {1}
    assert recovered.keys() & originals.keys()


def test_group_numbers_wrap_around():
    network, sender, receiver = create_pair(0.2)
    sender.endpoint.tables.connections["sent_group_count"] = 2**32 - 3
    receiver.endpoint.tables.connections["largest_group_number"] = 2**32 - 3
    network.conditions.loss = 0
    kinds = intercept_data(network, lambda index: index == 0)
    for _ in range(6):
        kinds.clear()
        assert len(send_protected(network, sender, receiver, create_chunks(5))) == 5


def test_the_incomplete_groups_of_many_senders_grow_the_symbol_table():
    network = VirtualNetwork(Conditions(0.1))
    receiver, *senders = (network.add_process("a", create_config()) for _ in range(13))
    chunks = create_chunks(512)
    for sender in senders:
        sender.endpoint.add_peer(receiver.peer)
        measure_loss(network, sender, receiver)
    for loss in (0.5, 0.05):
        network.conditions.loss = loss
        received = [sorted(send_protected(network, sender, receiver, chunks)) for sender in senders]
    assert receiver.endpoint.tables.shared.allocated_symbol_count > INITIAL_ROW_COUNT
    assert received == [sorted(list_chunks(chunks))] * len(senders)
