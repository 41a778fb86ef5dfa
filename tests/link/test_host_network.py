import os
import queue
import random
import resource
import select
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from ltps.link.transport.event_counter import EventCounter
from ltps.link.transport.host_network import HostNetwork, authenticate_peer, create_listener
from ltps.link.transport.payload_arena import IDLE_TIMEOUT_S, PayloadArena
from tests.link.support import NumberedMessage

RELAY_ID, WORKER_ID, OTHER_ID = (bytes([index]) * 16 for index in range(3))


class LocalProcess:
    """The parts of a relay or worker process, polled by the test."""

    def __init__(self, peer_id):
        self.peer_id, self.callbacks, self.received = peer_id, queue.Queue(), []
        self.arena, self.wakeup = PayloadArena(), EventCounter()
        self.endpoint = mock.Mock(peer_id=peer_id, wakeup=self.wakeup)
        loop = SimpleNamespace(network=self.endpoint, call_soon=self.callbacks.put)
        self.network = HostNetwork(loop, self.arena)
        self.network.node = SimpleNamespace(
            handle_payload=lambda _, tag, payload, *__: self.received.append((tag, payload)),
            handle_message=lambda _, message, __: self.received.append(message),
            poll=lambda _: 0.0,
        )
        self.network.on_exit = self.received.append

    def send_values(self, peer, tag, size):
        payload = self.network.allocate_payload(peer.peer_id, size)
        payload[:] = tag % 251
        self.network.send_payload(peer.peer_id, tag, payload, 0)
        self.network.poll(0.0)

    def receive_items(self):
        self.network.poll(0.0)
        items, self.received[:] = self.received[:], []
        return items

    def count_resident_bytes(self):
        return os.fstat(self.arena.mapping.descriptor).st_blocks * 512


@pytest.fixture
def processes(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)  # As on conda-forge's Python.
    listener, relay = create_listener(), LocalProcess(RELAY_ID)
    relay.network.accept_peers(listener, b"secret")
    workers = [LocalProcess(WORKER_ID), LocalProcess(OTHER_ID)]
    for worker in workers:
        worker.network.connect_peer(listener.getsockname(), b"secret")
        relay.callbacks.get(timeout=30)(0.0)
    return relay, *workers


def shut_down_channel(process, peer):
    """As the kernel does at an exit. `close` would not end the wait of the watching thread."""
    process.network.channels[peer.peer_id]._connection.shutdown(2)
    peer.callbacks.get(timeout=30)(0.0)


def test_kept_payloads_never_change_while_others_are_reused(processes):
    relay, worker, _ = processes
    generator, kept = random.Random(0), []
    for tag in range(2**62, 2**62 + 300):
        size = generator.choice([1, 50, 5000, 70_000, 700_000]) + generator.randrange(100)
        worker.send_values(relay, tag, size)
        [(received_tag, payload)] = relay.receive_items()
        assert (received_tag, len(payload), payload.ctypes.data % 16) == (tag, size, 0)
        assert not payload.flags.writeable and (payload == tag % 251).all()
        if generator.random() < 0.2:
            kept.append((tag, payload[size // 2 :]))
    assert all((view == tag % 251).all() for tag, view in kept)


def test_steady_state_has_no_page_faults(processes):
    relay, worker, _ = processes

    def count_page_faults():
        start_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
        for tag in range(10):
            worker.send_values(relay, tag, 10 << 20)
            assert relay.receive_items()[0][1].min() == tag
        return resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - start_count

    count_page_faults()
    assert count_page_faults() < 50
    assert worker.count_resident_bytes() < 31 << 20


@pytest.mark.parametrize("is_allocated_there", [True, False])
def test_workers_share_one_copy_until_the_last_one_drops_it(processes, is_allocated_there):
    relay, first, second = processes
    size = 1 << 20
    memory = (
        relay.network.allocate_payload(WORKER_ID, size)
        if is_allocated_there
        else np.empty(size, "B")
    )
    memory[:] = expected = np.arange(size) % 251
    view = memory[64:]
    for worker in (first, second):
        relay.network.send_payload(worker.peer_id, 1, view, 0)
    relay.network.poll(0.0)
    assert relay.count_resident_bytes() < 1.1 * size
    del memory, view
    assert np.array_equal(first.receive_items()[0][1], expected[64:])
    for tag in range(4):
        first.receive_items()
        relay.send_values(first, tag, size)
    assert np.array_equal(second.receive_items()[0][1], expected[64:])


def test_a_payload_wakes_the_peer_but_a_release_does_not(processes):
    relay, worker, _ = processes
    worker.send_values(relay, 1, 50)
    assert select.select([relay.wakeup.descriptor], [], [], 0)[0]
    assert len(relay.receive_items()) == 1
    relay.network.poll(0.0)
    assert not select.select([worker.wakeup.descriptor], [], [], 0)[0]


def test_payloads_and_messages_arrive_in_order_before_the_exit(processes):
    relay, worker, _ = processes
    message = NumberedMessage(1, os.urandom(3 << 20))
    worker.send_values(relay, 1, 50)
    worker.network.send_message(RELAY_ID, message)
    worker.send_values(relay, 2, 50)
    shut_down_channel(worker, relay)
    first, received_message, second, exited_id = relay.receive_items()
    assert (first[0], received_message, second[0], exited_id) == (1, message, 2, WORKER_ID)
    assert (second[1] == 2).all()
    relay.send_values(worker, 3, 50)
    assert not relay.endpoint.mock_calls


def test_payloads_that_overflow_the_socket_arrive(processes):
    relay, worker, _ = processes
    for tag in range(2000):
        worker.send_values(relay, tag, 50)
    tags = []
    for _ in range(20):
        tags += [tag for tag, _ in relay.receive_items()]
        worker.network.poll(0.0)
    assert tags == list(range(2000))


def test_the_memory_that_a_dead_peer_held_returns_to_the_kernel(processes):
    relay, worker, _ = processes
    relay.send_values(worker, 1, 50 << 20)
    for index in range(3):
        relay.arena.trim_idle_blocks(index * IDLE_TIMEOUT_S)
    assert (worker.receive_items()[0][1] == 1).all()
    shut_down_channel(worker, relay)
    for index in range(3, 5):
        relay.arena.trim_idle_blocks(index * IDLE_TIMEOUT_S)
    assert relay.count_resident_bytes() < 1 << 20


def test_other_peers_use_the_endpoint(processes):
    network, endpoint = processes[0].network, processes[0].endpoint
    payload = network.allocate_payload(b"server", 50)
    network.send_payload(b"server", 1, payload, 2)
    assert endpoint.mock_calls == [
        mock.call.allocate_payload(b"server", 50),
        mock.call.send_payload(b"server", 1, payload, 2),
    ]


def test_relay_accepts_only_a_process_that_knows_the_secret():
    def connect_socket():
        connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        connection.connect(listener.getsockname())
        return connection

    relay, listener = LocalProcess(RELAY_ID), create_listener()
    relay.network.accept_peers(listener, b"secret")
    with connect_socket() as connection:
        with pytest.raises(ConnectionError, match="lacks the job secret"):
            authenticate_peer(connection, b"another job's secret", is_listener=False)
        assert socket.recv_fds(connection, 100, 1)[:2] == (b"", [])
    with connect_socket() as connection:  # It returns the relay's own challenge and proof.
        for _ in range(2):
            connection.send(connection.recv(100))
        assert socket.recv_fds(connection, 100, 1)[:2] == (b"", [])
    assert relay.callbacks.empty()
    assert (
        LocalProcess(WORKER_ID).network.connect_peer(listener.getsockname(), b"secret") == RELAY_ID
    )


def test_worker_waits_for_the_successor_of_a_relay_that_is_exiting():
    listener, relay = create_listener(), LocalProcess(RELAY_ID).network
    threads = set(threading.enumerate())
    relay.accept_peers(listener, b"secret")
    [accept_thread] = set(threading.enumerate()) - threads
    relay.is_accepting = False
    with ThreadPoolExecutor(1) as pool:
        relay_id = pool.submit(
            LocalProcess(WORKER_ID).network.connect_peer, listener.getsockname(), b"secret"
        )
        while accept_thread.is_alive() and not relay_id.done():
            accept_thread.join(0.01)
        LocalProcess(OTHER_ID).network.accept_peers(listener, b"secret")
        assert relay_id.result() == OTHER_ID
