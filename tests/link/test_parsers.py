"""A peer that has the key but sends arbitrary datagrams must not crash an endpoint."""

import struct

import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st
from nacl.bindings import crypto_aead_aegis128l_encrypt

from ltps.link.protocol import wire
from tests.link.support import NumberedMessage, create_payload
from tests.link.virtual_network import VirtualNetwork

WORDS = st.integers(0, 300) | st.integers(-(2**63), 2**63 - 1)
INDICES = st.integers(0, 200) | st.integers(0, wire.INDEX_MASK)
SYMBOLS = st.builds(
    lambda size, flags, slot, index: size | flags << 30 | slot << 32 | index << 42,
    st.sampled_from([0, 1, 8, 64, 500, 100_000]),
    st.integers(0, 3),
    st.integers(0, 1),
    INDICES,
)
CONTROLS = st.builds(
    lambda kind, value: wire.CONTROL_FLAG | kind << 32 | value << 42, st.integers(0, 7), INDICES
)
DATAGRAMS = st.tuples(
    st.integers(0, 200) | st.integers(0, 2**31 - 1),
    WORDS,
    SYMBOLS | CONTROLS | st.just(wire.ACK_DESCRIPTOR),
    st.lists(WORDS, max_size=8).map(lambda words: struct.pack(f"<{len(words)}q", *words)),
)


def deliver_datagram(local, remote, now, number, tag, descriptor, body):
    source_word = wire.split_peer_id(remote.peer.peer_id)[0]
    header = struct.pack("<IIqQ", source_word, number, tag, descriptor)
    nonce = struct.pack("<qq", number, wire.get_kind(descriptor) == wire.ACK)
    key = wire.derive_key(b"secret", remote.peer.peer_id, local.peer.peer_id)
    datagram = header + crypto_aead_aegis128l_encrypt(body, header, nonce, key)
    local.endpoint.receive_datagrams([datagram], remote.peer.address, now, now)
    local.endpoint.deliver_inputs(local.node, now)


@settings(max_examples=500, deadline=None)
@given(st.lists(DATAGRAMS, max_size=20))
def test_arbitrary_authentic_datagrams_never_raise(datagrams):
    network = VirtualNetwork()
    local, remote = network.add_pair()
    local.send_payload(remote, create_payload(280_000))
    network.run_until(lambda: network.sent_count > 40)
    now = network.scheduler.now
    for fields in datagrams:
        now += 0.003
        deliver_datagram(local, remote, now, *fields)
        runs, timer = local.endpoint.take_datagrams(now)
        assert timer > now
        assert all(len(item) <= 1500 - wire.IP_UDP_HEADER_SIZE for run in runs for item in run[1])


def test_an_undecodable_message_is_counted():
    local, remote = VirtualNetwork().add_pair()
    values = ["NoSuchMessage"], ["NumberedMessage", "not a number"], ["NumberedMessage", 5]
    for number, data in enumerate([b"", b"\xc1", *map(msgspec.msgpack.encode, values)], 1):
        descriptor = wire.CONTROL_FLAG | wire.UNRELIABLE << 32 | len(data) << 42
        deliver_datagram(local, remote, 0.0, number, 0, descriptor, data + bytes(-len(data) % 8))
    assert local.endpoint.collect_counters().rejected_datagram_count == 4
    assert local.node.messages == [NumberedMessage(5)]


@settings(deadline=None)
@given(st.lists(st.integers(1, 30) | st.integers(1, 12_000) | st.integers(4090, 4170)))
def test_replay_window_matches_a_set(numbers):
    local, remote = VirtualNetwork().add_pair()
    expected = []
    for number in numbers:
        data = msgspec.msgpack.encode(NumberedMessage(number))
        descriptor = wire.CONTROL_FLAG | wire.UNRELIABLE << 32 | len(data) << 42
        deliver_datagram(local, remote, 0.0, number, 0, descriptor, data + bytes(-len(data) % 8))
        if number not in expected and max(expected, default=0) // 64 - number // 64 < 64:
            expected.append(number)
    assert [message.number for message in local.node.messages] == expected
