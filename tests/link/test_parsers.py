"""Properties of the code that interprets decrypted payloads."""

import random
import struct

import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from ltps.link.protocol.wire import PACKET_OVERHEAD, TIMESTAMP_MODULUS, Burst, Kind
from ltps.link.frames import (
    MAX_SITE_PACKET_COUNT,
    SEGMENT_OVERHEAD,
    SEGMENTS_FRAME,
    STATUS_FRAME,
    STATUS_OVERHEAD,
    UNRELIABLE_FRAME,
    Status,
    write_integer,
)
from ltps.link.interfaces import Priority
from ltps.link.message_codec import encode_message
from ltps.link.receive_history import (
    WINDOW_SIZE,
    QueueDelayEstimator,
    ReplayWindow,
    accept_packet,
    estimate_delay,
)
from ltps.link.stream import ReceiveStream, encode_record
from tests.link.support import NumberedMessage, create_chunks
from tests.link.virtual_network import VirtualNetwork


def encode_integers(values) -> bytes:
    data, size = bytearray(10 * len(values)), 0
    for value in values:
        size = write_integer(data, size, value)
    return bytes(data[:size])


def encode_status(fields, bitmap, segments) -> bytes:
    return encode_integers([STATUS_FRAME, *Status(*fields, len(bitmap))]) + bitmap + segments


NUMBERS = st.integers(0, 60) | st.integers(0, 60) | st.integers(0, 2**57)
MESSAGE = encode_message(NumberedMessage(1))
DATA = st.binary(max_size=40) | st.sampled_from([MESSAGE, encode_record(MESSAGE)])
SEGMENT = st.builds(
    lambda priority, offset, data: encode_integers([priority, offset, len(data)]) + data,
    *(st.integers(0, 6), NUMBERS, DATA),
)
SEGMENTS = st.lists(SEGMENT, max_size=2).map(b"".join) | st.just(bytes(900))
STATUS_FIELDS = st.tuples(
    *(NUMBERS, st.integers(0, 4), st.integers(0, 33), *[NUMBERS] * 5, st.integers(0, 6)),
    *(st.integers(0, 40), st.integers(0, 20), *[NUMBERS] * 8),
)
TRAILERS = st.tuples(
    st.sampled_from([0, 1, 9, 2**32 - 1]),
    st.sampled_from([0, 40, 65535]),
    st.sampled_from([0, 1, 63, 64, 65, 255]),
    st.sampled_from([0, 1, 2, 64, 255]),
)
PAYLOADS = st.one_of(
    st.builds(encode_status, STATUS_FIELDS, DATA, SEGMENTS),
    SEGMENTS.map(bytes([SEGMENTS_FRAME]).__add__),
    DATA.map(bytes([UNRELIABLE_FRAME]).__add__),
    DATA,
    st.builds(lambda data, trailer: data + struct.pack("<IHBB", *trailer), DATA, TRAILERS),
)
DATAGRAMS = st.tuples(
    st.sampled_from([Kind.FRAME, Kind.FRAME, Kind.DISCOVERY, Kind.PROTECTED]),
    PAYLOADS,
    st.integers(0, 200) | st.integers(0, 2**48 - 1),
    st.integers(0, TIMESTAMP_MODULUS - 1),
)


@settings(max_examples=500, deadline=None)
@given(st.lists(DATAGRAMS, max_size=20))
def test_arbitrary_authentic_payloads_never_raise(datagrams):
    network = VirtualNetwork()
    local, remote = network.add_pair()
    endpoint, peer = local.endpoint, remote.peer
    endpoint.send_chunks(peer.peer_id, create_chunks(200), Priority.ROWS, repair=True)
    network.run_until(lambda: network.sent_count > 40)
    now = network.scheduler.now
    for kind, payload, number, transit_us in datagrams:
        now += 0.003
        burst = Burst(kind, peer.peer_id, peer.address, [number], [payload], now, transit_us)
        endpoint.receive_burst(burst, local.node, now)
        assert endpoint.poll(now) > now
        for output in endpoint.take_bursts():
            assert max(output.get_payload_sizes()) <= 1500 - PACKET_OVERHEAD


def test_an_undecodable_payload_is_counted():
    local, remote = VirtualNetwork().add_pair()
    messages = (["NoSuchMessage"], ["NumberedMessage", "not a number"])
    payloads = [
        b"",
        b"\xc1",
        *(bytes([UNRELIABLE_FRAME]) + msgspec.msgpack.encode(fields) for fields in messages),
    ]
    burst = Burst(Kind.FRAME, remote.peer.peer_id, remote.peer.address, [1, 2, 3, 4], payloads)
    local.endpoint.receive_burst(burst, local.node, 0)
    assert local.endpoint.collect_counters().rejected_datagram_count == 4
    assert local.node.messages == []


@settings(deadline=None)
@given(
    st.lists(
        st.integers(1, 30)
        | st.integers(1, 3 * WINDOW_SIZE)
        | st.integers(WINDOW_SIZE, WINDOW_SIZE + 30)
    )
)
def test_replay_window_matches_a_set(numbers):
    window, seen = ReplayWindow.create_record(), {0}
    for number in numbers:
        is_new = number not in seen and number > max(seen) - WINDOW_SIZE
        assert accept_packet(window, number) == is_new
        seen.add(number)


@given(st.lists(st.tuples(st.binary(max_size=300), st.booleans())), st.integers(0, 1000))
def test_stream_reassembles_shuffled_and_overlapping_segments(records, seed):
    data, receiver = b"".join(encode_record(*record) for record in records), ReceiveStream()
    segments = [
        (offset, data[offset : offset + size])
        for size, stride in ((100, 100), (37, 74))
        for offset in range(0, len(data), stride)
    ]
    random.Random(seed).shuffle(segments)
    assert [record for segment in segments for record in receiver.add_segment(*segment)] == records


def test_frame_size_bounds():
    count, time_us = 2**48, TIMESTAMP_MODULUS - 1
    status = Status(
        count,
        3,
        32,
        2**20,
        2**20,
        *[count] * 3,
        5,
        count,
        count,
        9000,
        *[time_us] * 2,
        *[MAX_SITE_PACKET_COUNT] * 2,
        time_us,
        1,
        2**40,
        256,
    )
    assert len(encode_integers([STATUS_FRAME, *status])) <= STATUS_OVERHEAD
    assert len(encode_integers([5, 2**56 - 1, 9000])) <= SEGMENT_OVERHEAD


def test_clock_drift_and_timestamp_wraparound_are_not_queueing_delay():
    for drift_ppm in (-40, 40):
        estimator = QueueDelayEstimator.create_record()
        for now in range(0, 3600):
            transit_us = (drift_ppm * (now - 1000)) % TIMESTAMP_MODULUS
            assert estimate_delay(estimator, transit_us, now) < 0.0003
