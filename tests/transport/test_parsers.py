"""Properties of the code that interprets decrypted payloads."""

import random

from hypothesis import given, settings
from hypothesis import strategies as st

from ltps.protocol.interfaces import Priority
from ltps.protocol.link.burst import TIMESTAMP_MODULUS, Burst, Kind
from ltps.protocol.link.frames import (
    SEGMENT_OVERHEAD,
    STATUS_OVERHEAD,
    Acknowledgment,
    Segment,
    Status,
    UnreliableMessage,
    encode,
    encode_padding,
)
from ltps.protocol.link.receive_history import WINDOW_SIZE, QueueDelayEstimator, ReplayWindow
from ltps.protocol.link.stream import ReceiveStream, SendStream
from tests.transport.support import NumberedMessage, create_chunks
from tests.transport.virtual_network import VirtualNetwork

NUMBERS = st.integers(0, 60) | st.integers(0, 60) | st.integers(-1, 2**62)
DATA = st.binary(max_size=40) | st.just(encode(NumberedMessage(1)))
SEGMENTS = st.builds(Segment, st.integers(0, 5), NUMBERS, DATA)
ACKNOWLEDGMENTS = st.builds(
    Acknowledgment, st.integers(0, 40), DATA, st.integers(0, 20), *[NUMBERS] * 5, st.booleans()
)
STATUSES = st.builds(
    Status,
    NUMBERS,
    st.integers(0, 4),
    st.integers(0, 33),
    NUMBERS,
    ACKNOWLEDGMENTS,
    *[NUMBERS] * 3,
    st.integers(0, 5),
    st.lists(SEGMENTS, max_size=2),
)
PAYLOADS = st.one_of(STATUSES, SEGMENTS, st.builds(UnreliableMessage, DATA)).map(encode) | DATA
DATAGRAMS = st.tuples(
    st.sampled_from([Kind.FRAME, Kind.FRAME, Kind.DISCOVERY]),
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
            assert max(output.get_payload_sizes()) <= endpoint.get_chunk_size()


def test_an_undecodable_payload_is_counted():
    local, remote = VirtualNetwork().add_pair()
    messages = (["NoSuchMessage"], ["NumberedMessage", "not a number"])
    payloads = [b"", b"\xc1", *(encode(UnreliableMessage(encode(fields))) for fields in messages)]
    burst = Burst(Kind.FRAME, remote.peer.peer_id, remote.peer.address, [1, 2, 3, 4], payloads)
    local.endpoint.receive_burst(burst, local.node, 0)
    assert local.endpoint.collect_counters().rejected_datagram_count == 4
    assert local.node.messages == []


@given(st.lists(st.lists(st.integers(1, 30) | st.integers(1, 2 * WINDOW_SIZE), min_size=1)))
def test_replay_window_matches_a_set(batches):
    window, seen = ReplayWindow(), set()
    for numbers in batches:
        oldest = max([*seen, *numbers]) - WINDOW_SIZE + 1
        expected = [n for n in dict.fromkeys(numbers) if n not in seen and n >= oldest]
        assert [numbers[index] for index in window.accept_packets(numbers)] == expected
        seen.update(numbers)


@given(st.lists(st.tuples(st.binary(max_size=300), st.booleans())), st.integers(0, 1000))
def test_stream_reassembles_shuffled_and_overlapping_segments(records, seed):
    sender, receiver = SendStream(0), ReceiveStream()
    for record in records:
        sender.write_record(*record)
    segments = sender.take_segments(10**6, 100)
    for segment in segments[::2] + segments[::3]:
        sender.requeue_segment(segment)
    segments = segments[1::2] + sender.take_segments(10**6, 37)
    random.Random(seed).shuffle(segments)
    assert [record for segment in segments for record in receiver.add_segment(segment)] == records


def test_frame_size_bounds():
    count, time_us = 2**48, TIMESTAMP_MODULUS - 1
    acknowledgment = Acknowledgment(count, bytes(256), count, 9000, *[time_us] * 4, True)
    status = Status(count, 3, 32, 2**20, acknowledgment, count, count, count, 4, [])
    assert len(encode(status)) + 2 <= STATUS_OVERHEAD + 256
    assert len(encode(Segment(4, count, bytes(9000)))) <= SEGMENT_OVERHEAD + 9000
    assert [len(encode_padding(size)) for size in (488, 8912)] == [488, 8912]


def test_clock_drift_and_timestamp_wraparound_are_not_queueing_delay():
    for drift_ppm in (-40, 40):
        estimator = QueueDelayEstimator()
        for now in range(0, 3600):
            transit_us = (drift_ppm * (now - 1000)) % TIMESTAMP_MODULUS
            assert estimator.estimate_delay(transit_us, now) < 0.0003
