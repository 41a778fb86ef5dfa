"""The protocol's guarantees, on a virtual clock."""

import weakref

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ltps.link.protocol import wire
from ltps.logs.link_events import PeerResponsive, PeerUnresponsive
from tests.link.rule_network import RuleNetwork
from tests.link.support import create_payload

SIZES = [1, 7, 8, 50, 1416, 1417, 9000, 64 * 1416, 64 * 1416 + 1, 200_003, 1_000_000]
RULES = {
    "lossless": {},
    "loss": {"drop": 0.1, "delay_ms": 1},
    "bursts": {"drop": 0.2, "burst_length": 20},
    "reordering": {"drop": 0.03, "reorder": 0.2, "jitter_ms": 2},
    "duplicates": {"drop": 0.1, "duplicate": 0.3, "duplicate_delay_ms": 40},
    "half": {"drop": 0.5, "reorder": 0.1, "reorder_delay_ms": 30},
}


def get_payloads(host):
    return sorted((tag, payload.tobytes()) for _, tag, payload, _, _ in host.deliveries)


@pytest.mark.parametrize("options", [{}, {"mtu": 9000}, {"mtu": 576, "error_correction": False}])
@pytest.mark.parametrize("rule", RULES.values(), ids=RULES)
def test_every_payload_arrives_once_and_intact(rule, options):
    network, expected = RuleNetwork(rules=[rule], **options), []
    first, second = network.hosts
    for _ in range(2):
        for size in SIZES:
            tag, payload = 2**62 + len(expected), create_payload(size, len(expected))
            expected.append((tag, payload.tobytes()))
            first.send_payload(second, tag, payload, size % 5)
            second.send_payload(first, tag, payload, size % 3)
        network.run_until_idle()
    network.run_for(0.1)
    assert get_payloads(first) == get_payloads(second) == expected
    assert first.endpoint.count_unsent_bytes() == first.get_counters().rejected_datagram_count == 0
    assert all(payload.ctypes.data % 16 == 0 for _, _, payload, _, _ in first.deliveries)
    has_parity = "drop" in rule and options.get("error_correction", True)
    recovered_count = sum(host.get_counters().recovered_chunk_count for host in network.hosts)
    assert recovered_count == 0 or has_parity


def test_late_duplicates_do_not_enter_reused_slots():
    rule = {"drop": 0.1, "reorder": 0.3, "reorder_delay_ms": 8, "duplicate": 0.3}
    network = RuleNetwork(rules=[rule])
    sender, receiver = network.hosts
    payloads = [create_payload(3000, tag) for tag in range(4 * wire.SLOT_COUNT)]
    for tag, payload in enumerate(payloads):
        sender.send_payload(receiver, tag, payload, tag % 7)
        if tag < 300:
            network.run_until_idle()
    network.run_until_idle()
    assert get_payloads(receiver) == [(tag, item.tobytes()) for tag, item in enumerate(payloads)]


def test_more_payloads_than_slots_are_in_flight():
    network = RuleNetwork(rules=[{"drop": 0.1, "delay_ms": 25}])
    sender, receiver = network.hosts
    for tag in range(3000):
        sender.send_payload(receiver, tag, create_payload(8, tag), 63 - tag // 50)
        network.run_for(0.0001)
    network.run_until_idle()
    assert get_payloads(receiver) == [(i, create_payload(8, i).tobytes()) for i in range(3000)]


def test_lower_priority_goes_first_among_the_peers_of_a_site():
    network = RuleNetwork("abb", [{"source": "site:a", "rate_mbit": 100}])
    sender, first, second = network.hosts
    for tag, (host, priority) in enumerate([(first, 9), (second, 5), (second, 5), (first, 1)]):
        sender.send_payload(host, tag, create_payload(300_000), priority)
    network.run_until_idle()
    deliveries = sorted(first.deliveries + second.deliveries, key=lambda item: item[-1])
    assert [tag for _, tag, *_ in deliveries] == [3, 1, 2, 0]


def test_lost_count_is_that_of_the_first_transmissions():
    network = RuleNetwork()
    sender, receiver = network.hosts
    numbers = iter(range(10_000))
    network.filter_datagrams = lambda source, _, datagrams: [
        item for item in datagrams if source is receiver or next(numbers) not in (2, 3, 9)
    ]
    sender.send_payload(receiver, 1, create_payload(14_160))
    network.run_until_idle()
    [(_, _, _, counts, _)] = receiver.deliveries
    assert (counts.chunk_count, counts.lost_count) == (10, 3)


@settings(deadline=None)
@given(st.integers(2, wire.GROUP_SIZE), st.integers(1, 1416), st.randoms(use_true_random=False))
def test_any_chunk_count_symbols_of_a_group_deliver_it(chunk_count, last_size, generator):
    network = RuleNetwork()
    sender, receiver = network.hosts
    path = sender.endpoint._remotes[receiver.peer.peer_id].path
    path["losses"], path["rate"], path["queue_scale"] = (100, 30), 1e9, 2
    connection = sender.endpoint._remotes[receiver.peer.peer_id].connection
    connection["receive_budget"] = connection["acked_size"] = 2**20
    payload = create_payload((chunk_count - 1) * 1416 + last_size)
    sender.send_payload(receiver, 1, payload)
    runs = [run for step in range(3) for run in sender.endpoint.take_datagrams(step / 1000)[0]]
    symbols = [datagram for run in runs for datagram in run[1]]
    assert len(symbols) > 1.3 * chunk_count
    selected = generator.sample(symbols, chunk_count)
    receiver.endpoint.receive_datagrams(selected, sender.peer.address, 0.01, 0.01)
    receiver.endpoint.deliver_inputs(receiver, 0.01)
    assert get_payloads(receiver) == [(1, payload.tobytes())]


def test_partial_payload_has_the_received_chunks_and_is_completed():
    network = RuleNetwork(rules=[{"drop": 0.1, "rate_mbit": 100}])
    sender, receiver = network.hosts
    source, payload = sender.peer.peer_id, create_payload(2_000_000)
    assert receiver.endpoint.get_partial_payload(source, 7) is None
    sender.send_payload(receiver, 7, payload)
    network.run_for(0.05)
    partial = receiver.endpoint.get_partial_payload(source, 7)
    is_valid = np.repeat(partial.is_received, partial.chunk_size)[: len(payload)]
    assert 300_000 < is_valid.sum() < 700_000
    assert np.array_equal(partial.payload[is_valid], payload[is_valid])
    assert 0 < sender.endpoint.count_unsent_bytes() < len(payload) - is_valid.sum()
    network.run_until_idle()
    assert get_payloads(receiver) == [(7, payload.tobytes())]
    assert receiver.endpoint.get_partial_payload(source, 7) is None


@pytest.mark.parametrize("cut_time_s", [0.0, 0.002, 0.01, 0.03])
def test_payloads_restart_when_the_mtu_falls_and_still_arrive_once(cut_time_s):
    network = RuleNetwork(rules=[{"drop": 0.1, "delay_ms": 2, "reorder": 0.1}], mtu=9000)
    sender, receiver = network.hosts
    payloads = [create_payload(size, size) for size in SIZES * 3]
    for tag, payload in enumerate(payloads):
        sender.send_payload(receiver, tag, payload)
    network.run_for(cut_time_s)
    network.filter_datagrams = lambda _, __, items: [item for item in items if len(item) <= 1372]
    network.run_for(0.001)
    sender.endpoint.set_mtu(1400)
    sender.timer = 0.0
    network.run_until_idle()
    assert get_payloads(receiver) == [(tag, item.tobytes()) for tag, item in enumerate(payloads)]
    assert sender.endpoint.count_unsent_bytes() == 0


def test_transfer_resumes_after_an_outage_in_which_its_last_packet_was_declared_lost():
    network = RuleNetwork(error_correction=False)
    sender, receiver = network.hosts
    sender.endpoint._remotes[receiver.peer.peer_id].connection["reorder_window"] = 0.2
    numbers = iter(range(10_000))
    network.filter_datagrams = lambda source, _, items: [
        item for item in items if source is receiver or next(numbers) in (1, 2)
    ]
    sender.send_payload(receiver, 1, create_payload(4000))
    network.run_for(0.5)
    network.filter_datagrams = lambda source, destination, items: items
    network.run_until(lambda: receiver.deliveries, timeout_s=0.3)
    assert get_payloads(receiver) == [(1, create_payload(4000).tobytes())]


def test_damaged_and_replayed_datagrams_are_counted_and_change_nothing():
    network, generator = RuleNetwork(), np.random.default_rng(0)
    sender, receiver = network.hosts
    originals = []

    def add_damaged_copies(source, destination, datagrams):
        result = []
        for datagram in datagrams:
            damaged, bit = bytearray(datagram), generator.integers(32, 8 * min(len(datagram), 40))
            damaged[bit // 8] ^= 1 << bit % 8
            truncated = datagram[: generator.integers(len(datagram))]
            result += [bytes(damaged), datagram, bytes(damaged), truncated, generator.bytes(80)]
            originals.extend([datagram] * (source is sender))
        return result

    network.filter_datagrams = add_damaged_copies
    payload = create_payload(300_000)
    sender.send_payload(receiver, 1, payload)
    network.run_until_idle()
    receiver.endpoint.receive_datagrams(originals, sender.peer.address, network.now, network.now)
    receiver.endpoint.deliver_inputs(receiver, network.now)
    assert get_payloads(receiver) == [(1, payload.tobytes())]
    counters, count = receiver.get_counters(), len(originals)
    # Random bytes have an unknown source, unless they pass for a control datagram.
    assert counters.rejected_datagram_count + counters.unknown_source_count == 4 * count
    assert 0.95 * count < counters.unknown_source_count <= count
    assert counters.duplicate_datagram_count == count
    sender.endpoint.receive_datagrams(originals, receiver.peer.address, network.now, network.now)
    sender.endpoint.deliver_inputs(sender, network.now)  # A reflection.
    assert not sender.deliveries


def test_peers_whose_ids_start_alike_are_told_apart():
    network = RuleNetwork("aab", peer_ids=[bytes(15) + bytes([index]) for index in range(3)])
    *senders, receiver = network.hosts
    for index, sender in enumerate(senders):
        sender.send_payload(receiver, 1, create_payload(100_000, index))
    network.run_until_idle()
    assert {source[-1]: payload.tobytes() for source, _, payload, _, _ in receiver.deliveries} == {
        index: create_payload(100_000, index).tobytes() for index in range(2)
    }


def test_dead_peer_neither_blocks_its_site_nor_keeps_memory():
    network = RuleNetwork("abb", [{"rate_mbit": 1000}])
    sender, dead, live = network.hosts
    payloads = [create_payload(2_000_000) for _ in range(2)]
    references = list(map(weakref.ref, payloads))
    sender.send_payload(dead, 1, payloads.pop())
    sender.send_payload(dead, 2, payloads.pop())
    dead.send_payload(sender, 3, create_payload(2_000_000))
    network.run_for(0.005)
    network.set_rules([{"source": "server:1", "drop": 1}, {"rate_mbit": 1000}])
    sender.send_payload(live, 4, create_payload(2_000_000), priority=9)
    network.run_until(lambda: live.deliveries, timeout_s=0.1)
    sender.endpoint.remove_peer(dead.peer.peer_id)
    assert [reference() for reference in references] == [None, None]
    sender.endpoint.add_peer(dead.peer)
    sender.send_payload(dead, 5, create_payload(10))
    network.set_rules([])
    network.run_for(1.0)
    assert not sender.deliveries and not dead.deliveries
    assert sender.endpoint.count_unsent_bytes() == 0


def test_outage_is_reported_with_its_duration():
    network = RuleNetwork()
    sender, receiver = network.hosts
    for rules, duration_s in [([], 0.2), ([{"drop": 1}], 0.5), ([], 0.1)]:
        network.set_rules(rules)
        sender.send_payload(receiver, 1, create_payload(10))
        network.run_for(duration_s)
        assert sender.endpoint.list_backlogged_peers() == (
            {receiver.peer.peer_id} if rules else set()
        )
    start, end = sender.events
    assert (type(start), type(end), end.peer) == (PeerUnresponsive, PeerResponsive, "server:1")
    assert 100 < start.duration_ms < 120 and 500 < end.duration_ms < 550
    assert len(receiver.deliveries) == 3


def test_invalid_arguments_are_refused():
    sender, receiver = RuleNetwork().hosts
    with pytest.raises(TypeError, match="contiguous bytes"):
        sender.send_payload(receiver, 1, np.zeros(4, np.float32))
    with pytest.raises(ValueError, match="payload size 0"):
        sender.send_payload(receiver, 1, create_payload(0))
    with pytest.raises(ValueError, match="priority=64"):
        sender.send_payload(receiver, 1, create_payload(1), 64)
    with pytest.raises(KeyError, match="add_peer"):
        sender.endpoint.send_payload(bytes(16), 1, create_payload(1), 0)
