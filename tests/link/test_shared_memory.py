import os
import queue
import random
import select
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from ltps.link.interfaces import ChunkBatch
from ltps.link.transport.host_network import HostNetwork, authenticate_peer, create_listener
from ltps.link.transport.shared_memory import SLOT_COUNT, SLOT_SIZE, SharedMemoryChannel

ROW_SIZE = 1401


class ChannelPair:
    def __init__(self):
        self.sockets = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with ThreadPoolExecutor(2) as pool:
            self.writer, self.reader = pool.map(SharedMemoryChannel, self.sockets, [b"w", b"r"])

    def transfer_records(self):
        self.writer.write_records()
        self._deliver_descriptors(self.writer, self.reader, self.sockets[1])
        records = list(self.reader.read_records())
        self._deliver_descriptors(self.reader, self.writer, self.sockets[0])
        assert list(self.writer.read_records()) == []
        return records

    def _deliver_descriptors(self, source, target, connection):
        source.send_descriptors()
        poller = select.poll()
        poller.register(connection, select.POLLIN)
        while poller.poll(0):
            assert target.wait_for_input()


@pytest.fixture
def pair(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)  # As on conda-forge's Python.
    pair = ChannelPair()
    yield pair
    pair.writer.close_socket()
    pair.reader.close_socket()


def create_chunks(first_index, count):
    indices = np.arange(first_index, first_index + count, dtype=np.int32)
    return ChunkBatch((indices % 251).astype(np.uint8)[:, None].repeat(ROW_SIZE, 1), indices)


@pytest.mark.parametrize("kept_fraction", [0, 0.2, 1])
def test_kept_views_never_change_and_never_block_the_writer(pair, kept_fraction):
    generator, chunk_count = random.Random(0), 0
    for _ in range(100):
        count = generator.choice([1, 30, 400, 1500])
        pair.writer.queue_chunks(create_chunks(chunk_count, count), None)
        chunk_count += count
        pair.writer.queue_message(str(chunk_count).encode())
    views, received_count = {}, 0
    for _ in range(500):
        for record in pair.transfer_records():
            if isinstance(record, bytes):
                assert int(record) == received_count
                continue
            expected = create_chunks(received_count, len(record))
            assert np.array_equal(record.lengths, expected.lengths)
            assert np.array_equal(record.payloads, expected.payloads)
            if generator.random() < kept_fraction:
                views[received_count] = record[:1].payloads[0]
            received_count += len(record)
    assert received_count == chunk_count > 4 * SLOT_COUNT * SLOT_SIZE / ROW_SIZE
    assert all((view == index % 251).all() for index, view in views.items())


def test_a_reader_that_does_not_read_blocks_the_writer(pair):
    for _ in range(2 * SLOT_COUNT):
        pair.writer.queue_chunks(create_chunks(0, 700), lambda: None)
    assert len(pair.writer.write_records()) == SLOT_COUNT
    assert pair.writer.write_records() == []


def test_messages_that_overflow_the_socket_arrive_in_order(pair):
    messages = [str(index).encode() for index in range(50_000)]
    for message in messages:
        pair.writer.queue_message(message)
    assert [record for _ in range(200) for record in pair.transfer_records()] == messages


def test_the_peers_exit_ends_the_wait(pair):
    pair.writer.close_socket()
    assert not pair.reader.wait_for_input()


def create_network(peer_id, call_soon=lambda _: None):
    network = SimpleNamespace(peer_id=peer_id)
    return HostNetwork(SimpleNamespace(network=network, call_soon=call_soon))


def test_relay_accepts_only_a_process_that_knows_the_secret():
    def connect_socket():
        connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        connection.connect(listener.getsockname())
        return connection

    callbacks, listener = queue.Queue(), create_listener()
    create_network(b"r", callbacks.put).accept_peers(listener, b"secret")
    with connect_socket() as connection:
        with pytest.raises(ConnectionError, match="lacks the job secret"):
            authenticate_peer(connection, b"another job's secret", is_listener=False)
        assert socket.recv_fds(connection, 100, 1)[:2] == (b"", [])
    with connect_socket() as connection:  # It returns the relay's own challenge and proof.
        for _ in range(2):
            connection.send(connection.recv(100))
        assert socket.recv_fds(connection, 100, 1)[:2] == (b"", [])
    assert callbacks.empty()
    assert create_network(b"w").connect_peer(listener.getsockname(), b"secret") == b"r"


def test_worker_waits_for_the_successor_of_a_relay_that_is_exiting():
    listener, relay = create_listener(), create_network(b"r")
    threads = set(threading.enumerate())
    relay.accept_peers(listener, b"secret")
    [accept_thread] = set(threading.enumerate()) - threads
    relay.is_accepting = False
    with ThreadPoolExecutor(1) as pool:
        relay_id = pool.submit(create_network(b"w").connect_peer, listener.getsockname(), b"secret")
        while accept_thread.is_alive() and not relay_id.done():
            accept_thread.join(0.01)
        create_network(b"s").accept_peers(listener, b"secret")
        assert relay_id.result() == b"s"
