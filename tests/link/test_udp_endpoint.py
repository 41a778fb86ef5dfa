"""Payloads and messages on loopback sockets, with each event loop in its own thread."""

import queue
import socket
import threading
import time
from concurrent.futures import Future

import pytest

from benchmarks.transport import create_config
from ltps.link.interfaces import Peer
from ltps.link.transport import event_loop
from ltps.link.transport.event_loop import EventLoop
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.faults_file import FaultFile, FaultRule
from tests.link.support import NumberedMessage, Recorder, create_payload


class Host(Recorder):
    def __init__(self, index, rule, mtu):
        super().__init__()
        self.inputs = queue.Queue()
        faults = FaultInjector(FaultFile(rule=[FaultRule(**rule)] if rule else []), str(index))
        self.loop = EventLoop(create_config(mtu=mtu), b"secret", ("127.0.0.1", 0), self, faults)
        self.peer = Peer(self.loop.network.peer_id, self.loop.address, "server", index, "a")
        self.loop.network.set_identity(self.peer)
        self.network = self.loop.network
        self.network.set_mtu(mtu)
        self.thread = threading.Thread(target=self.loop.run, args=[self])
        self.thread.start()

    def handle_message(self, source, message, now):
        self.inputs.put(message)

    def handle_payload(self, source, tag, payload, counts, now):
        self.inputs.put((source, tag, payload.tobytes()))

    def call_in_loop(self, function, *arguments):
        future = Future()
        self.loop.call_soon(lambda _: future.set_result(function(*arguments)))
        return future.result(30)

    def accept_payloads(self, source):
        self.call_in_loop(self.network.add_peer, source.peer)
        self.call_in_loop(self.network.accept_payloads, source.peer.peer_id)

    def send_payload(self, destination, tag, payload):
        self.call_in_loop(self.network.add_peer, destination.peer)
        self.call_in_loop(self.network.send_payload, destination.peer.peer_id, tag, payload, 0)


@pytest.fixture(params=[1, 1000], ids=["threaded", "unthreaded"])
def start_hosts(request, monkeypatch):
    monkeypatch.setattr(event_loop, "_MIN_IO_THREAD_CPU_COUNT", request.param)
    hosts = []

    def start(rule=None, mtu=1500):
        hosts.extend(Host(index, rule, mtu) for index in range(2))
        return hosts

    yield start
    for host in hosts:
        host.loop.stop()
        host.thread.join()
        host.loop.close()


FAULTS = {"drop": 0.1, "duplicate": 0.05, "reorder": 0.05, "corrupt": 0.02, "jitter_ms": 1}


@pytest.mark.parametrize(("rule", "mtu"), [(None, 1500), (None, 9000), (FAULTS, 1500)])
def test_payloads_and_messages_share_a_port(start_hosts, rule, mtu):
    sender, receiver = start_hosts(rule, mtu)
    receiver.accept_payloads(sender)
    sender.call_in_loop(sender.loop.network.add_peer, receiver.peer)
    expected = []
    for tag, size in enumerate([50, 3_000_000, 20_000, 1, 500_001] * 3):
        payload, message = create_payload(size, tag), NumberedMessage(tag)
        sender.send_payload(receiver, tag, payload)
        sender.call_in_loop(sender.loop.network.send_message, receiver.peer.peer_id, message)
        expected += [(sender.peer.peer_id, tag, payload.tobytes()), message]
    assert {receiver.inputs.get(timeout=30) for _ in expected} == set(expected)
    counters = receiver.call_in_loop(receiver.loop.collect_counters)
    assert (counters.rejected_datagram_count > 0) == bool(rule)
    assert (counters.duplicate_datagram_count > 0) == bool(rule)
    counters = sender.call_in_loop(sender.loop.collect_counters)
    assert counters.sent_bytes_by_site["a"] > 10_500_000
    assert counters.send_error_count == 0


def test_payload_is_held_until_it_is_accepted_and_garbage_is_counted(start_hosts):
    sender, receiver = start_hosts()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other:
        for size in (0, 5, 23, 57, 20_000):
            other.sendto(b"\xff" * size, receiver.peer.address)
    payload = create_payload(100_000)
    sender.send_payload(receiver, 1, payload)
    while sender.call_in_loop(sender.network.has_undelivered_data):
        time.sleep(0.002)
    assert receiver.inputs.empty()
    receiver.accept_payloads(sender)
    assert receiver.inputs.get(timeout=30) == (sender.peer.peer_id, 1, payload.tobytes())
    assert receiver.call_in_loop(receiver.loop.collect_counters).rejected_datagram_count == 5


def test_many_payloads_survive_a_blocked_loop_and_changes_of_the_fault_rules(start_hosts):
    sender, receiver = start_hosts()
    receiver.accept_payloads(sender)
    sender.send_payload(receiver, 0, create_payload(100))
    source, destination, count = sender.peer.peer_id, receiver.peer.peer_id, 3000
    assert receiver.inputs.get(timeout=30) == (source, 0, create_payload(100).tobytes())
    payloads = [create_payload(1 + tag * 7 % 4000, tag) for tag in range(count)]

    def send_payloads():
        for tag, payload in enumerate(payloads):
            sender.network.send_payload(destination, tag, payload, tag % 4)

    receiver.loop.call_soon(lambda _: time.sleep(0.1))
    sender.call_in_loop(send_payloads)
    received = []
    for rules in ([], [FaultRule(drop=0.1)], []):
        for host in (sender, receiver):
            host.call_in_loop(host.loop.faults.set_rules, rules)
        received += [receiver.inputs.get(timeout=30) for _ in range(count // 3)]
    assert sorted(received) == [(source, tag, item.tobytes()) for tag, item in enumerate(payloads)]
    counts = sender.call_in_loop(sender.network.get_sent_counts)
    assert counts.chunk_count == 1 + sum(-(-len(item) // 1416) for item in payloads)


def test_socket_thread_acknowledges_while_the_node_is_busy(start_hosts):
    sender, receiver = start_hosts()
    receiver.accept_payloads(sender)
    is_blocked, is_released = threading.Event(), threading.Event()
    receiver.loop.call_soon(lambda _: (is_blocked.set(), is_released.wait(30)))
    is_blocked.wait(30)
    sender.send_payload(receiver, 1, create_payload(1_000_000))
    is_threaded = receiver.network._thread is not None
    deadline = time.monotonic() + (30 if is_threaded else 0.05)
    while sender.call_in_loop(sender.network.has_undelivered_data) and time.monotonic() < deadline:
        time.sleep(0.002)
    is_acknowledged = not sender.call_in_loop(sender.network.has_undelivered_data)
    is_released.set()
    assert is_acknowledged == is_threaded == (event_loop._MIN_IO_THREAD_CPU_COUNT == 1)
    assert receiver.inputs.get(timeout=30)[1] == 1


def test_port_is_exclusive(start_hosts):
    host, _ = start_hosts()
    with pytest.raises(OSError, match="in use"):
        EventLoop(create_config(), b"secret", host.peer.address, Recorder())


def test_coordinator_has_a_backlog_until_its_socket_is_empty():
    loop = EventLoop(create_config(), b"secret", ("127.0.0.1", 0), Recorder())
    network = loop.network
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.sendto(b"datagram", loop.address)
    assert network._input_poll.poll(30_000)
    start_time, states = time.monotonic(), []
    for now in (start_time, start_time + 0.1, start_time + 0.3):
        network._update_backlog(now, now)
        states.append(network.has_input_backlog())
    assert states == [False, False, True]
    network.is_batching = True
    network.exchange_datagrams(Recorder(), 0.0)
    assert not network.has_input_backlog()
    loop.close()
