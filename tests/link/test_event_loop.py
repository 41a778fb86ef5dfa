"""Event loops on loopback sockets, each in its own thread."""

import contextlib
import os
import socket
import threading
import time
from concurrent.futures import Future

import numpy as np
import pytest

from benchmarks.transport import create_config
from ltps.link.interfaces import Peer, Priority
from ltps.link.transport import event_loop
from ltps.link.transport.event_loop import EventLoop
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.faults_file import FaultFile, FaultRule
from ltps.logs.link_events import ProcessStalled, TransportCounters
from tests.link.support import NumberedMessage, Recorder, create_payload

STOCK_BUFFER_SIZE = 212992


class Host:
    def __init__(self, index, role, secret=b"secret", mtu=1500, rule=None):
        self.node = Recorder()
        faults = FaultInjector(FaultFile(rule=[rule] if rule else []), str(index))
        config, address = create_config(mtu=mtu), ("127.0.0.1", 0)
        self.loop = EventLoop(
            config, secret, address, self.node, faults, buffer_size=STOCK_BUFFER_SIZE
        )
        self.network = self.loop.network
        self.peer = Peer(self.network.peer_id, self.loop.address, role, index, "a")
        self.network.set_identity(self.peer)
        self.thread = threading.Thread(target=self.loop.run, args=(self.node,))
        self.thread.start()

    def call_in_loop(self, function, *arguments, **options):
        future = Future()
        self.loop.call_soon(lambda now: future.set_result(function(*arguments, **options)))
        return future.result(60)

    def send_message(self, peer, message, priority=Priority.CONTROL):
        self.call_in_loop(self.network.add_peer, peer)
        self.call_in_loop(self.network.send_message, peer.peer_id, message, priority)

    def send_payload(self, receiver, payload):
        receiver.call_in_loop(receiver.network.add_peer, self.peer)
        receiver.call_in_loop(receiver.network.accept_payloads, self.peer.peer_id)
        self.call_in_loop(self.network.add_peer, receiver.peer)
        self.call_in_loop(self.network.set_mtu, 9000)
        self.call_in_loop(self.network.send_payload, receiver.peer.peer_id, 0, payload, 0)

    def get_counters(self):
        return self.call_in_loop(self.loop.collect_counters)

    def stop(self):
        self.loop.stop()
        self.thread.join()
        self.loop.close()


@pytest.fixture(params=["worker", "server"])
def create_host(request, monkeypatch):
    """A server runs its socket on a thread, and a worker does not."""
    monkeypatch.setattr(event_loop, "_MIN_IO_THREAD_CPU_COUNT", 1)
    hosts = []

    def create(**options):
        hosts.append(Host(len(hosts), request.param, **options))
        return hosts[-1]

    yield create
    for host in hosts:
        host.stop()


@pytest.fixture
def plain_socket():
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind(("127.0.0.1", 0))
        udp_socket.settimeout(60)
        yield udp_socket


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.002)


def capture_datagram(sender, peer_id, plain_socket):
    """Return an authentic datagram that `sender` encrypted for `peer_id`."""
    peer = Peer(peer_id, plain_socket.getsockname(), "server", 9, "a")
    sender.call_in_loop(sender.network.add_peer, peer)
    sender.call_in_loop(sender.network.send_unreliable, peer_id, NumberedMessage(1, b"plaintext"))
    return plain_socket.recv(2000)


@pytest.mark.parametrize("mtu", [576, 1500, 9000])
def test_messages_and_payloads_survive_all_faults(create_host, mtu):
    rule = FaultRule(drop=0.2, duplicate=0.1, duplicate_delay_ms=20, reorder=0.1, corrupt=0.05)
    sender, receiver = create_host(mtu=mtu, rule=rule), create_host(mtu=mtu, rule=rule)
    payload = create_payload(1000 * mtu)
    messages = [NumberedMessage(number, os.urandom(number**3)) for number in range(60)]
    sender.send_payload(receiver, payload)
    for message in messages:
        sender.send_message(receiver.peer, message)
    wait_until(lambda: len(receiver.node.messages) >= 60 and receiver.node.payloads)
    assert receiver.node.messages == messages
    assert receiver.node.payloads == [(0, payload.tobytes())]
    assert receiver.get_counters().rejected_datagram_count > 0
    assert sender.get_counters().fault_counts["dropped"] > 0


def test_parity_recovers_lost_chunks_of_several_senders(create_host):
    receiver, senders = create_host(), [create_host(rule=FaultRule(drop=0.1)) for _ in range(3)]
    expected = [(0, create_payload(count * 1416, count).tobytes()) for count in range(100, 160)]
    for index, (_, data) in enumerate(expected):
        senders[index % 3].send_payload(receiver, np.frombuffer(data, np.uint8))
        wait_until(lambda count=index: len(receiver.node.payloads) > count)
    assert receiver.node.payloads == expected
    assert receiver.get_counters().recovered_chunk_count > 0


def test_duplicates_are_identical_except_for_one_corrupt_bit(create_host, plain_socket):
    """Different datagrams with one nonce would reveal the cipher's state."""
    sender = create_host(rule=FaultRule(duplicate=1, duplicate_delay_ms=2, corrupt=0.5))
    flip_counts = []
    for _ in range(50):
        datagrams = capture_datagram(sender, os.urandom(16), plain_socket), plain_socket.recv(2000)
        first, second = map(int.from_bytes, datagrams)
        flip_counts.append((first ^ second).bit_count())
    assert set(flip_counts) == {0, 1, 2}
    assert sum(flip_counts) == sender.get_counters().fault_counts["corrupted"]


def test_delayed_datagrams_keep_their_order_and_delay_after_a_rule_change(create_host):
    sender, receiver = create_host(), create_host()
    messages = [NumberedMessage(number) for number in range(3000)]
    sender.call_in_loop(sender.network.add_peer, receiver.peer)
    rule = FaultRule(delay_ms=500, rate_mbit=2, buffer_kb=1024)
    sender.call_in_loop(sender.loop.faults.set_rules, [rule])
    send, start_time = sender.network.send_unreliable, time.monotonic()
    sender.call_in_loop(lambda: [send(receiver.peer.peer_id, message) for message in messages])
    wait_until(lambda: sender.get_counters().fault_counts.get("delayed", 0) >= len(messages))
    sender.call_in_loop(sender.loop.faults.set_rules, [])
    wait_until(lambda: receiver.node.messages)
    assert time.monotonic() - start_time >= 0.5
    wait_until(lambda: len(receiver.node.messages) == len(messages))
    assert receiver.node.messages == messages


def test_an_injected_delay_appears_in_the_rtt(create_host):
    sender, receiver = create_host(rule=FaultRule(delay_ms=30)), create_host()
    sender.send_message(receiver.peer, NumberedMessage(1))
    wait_until(lambda: not sender.call_in_loop(sender.network.has_undelivered_messages))
    counters = [sender.get_counters(), *sender.node.events]
    assert max(getattr(event, "max_rtt_ms", 0) for event in counters) >= 30


def test_a_removed_peer_never_gets_a_second_sequence_of_nonces(plain_socket):
    node = Recorder()
    loop = EventLoop(create_config(), b"secret", ("127.0.0.1", 0), node)
    peer = Peer(os.urandom(16), plain_socket.getsockname(), "server", 9, "a")

    def send_and_remove():
        loop.network.add_peer(peer)
        loop.network.send_unreliable(peer.peer_id, NumberedMessage(1))
        loop.stop()
        loop.run(node)
        loop.network.remove_peer(peer.peer_id)

    send_and_remove()
    send_and_remove()
    assert loop.collect_counters().sent_datagram_count == 1
    loop.close()


def has_quarter_of_the_capacity(sender):
    budgets = [remote.connection["receive_budget"] for remote in sender.network._remotes.values()]
    return budgets == [STOCK_BUFFER_SIZE * 3 // 4 // 4]


def test_receive_budget_protects_a_stock_buffer_while_the_receiver_blocks(create_host):
    """The senders are known first, since no budget can include one that is yet to start."""
    receiver, senders = create_host(), [create_host() for _ in range(4)]
    while not all(map(has_quarter_of_the_capacity, senders)):
        for sender in senders:
            sender.send_payload(receiver, create_payload(100))
            wait_until(lambda host=sender: not host.call_in_loop(host.network.has_undelivered_data))
    for sender in senders:
        sender.send_payload(receiver, create_payload(4_200_000))
    for _ in range(3):
        receiver.call_in_loop(time.sleep, 0.1)
    wait_until(lambda: sum(len(data) > 100 for _, data in receiver.node.payloads) == 4)
    assert receiver.get_counters().socket_overflow_count == 0
    assert any(isinstance(event, ProcessStalled) for event in receiver.node.events)


def test_discovery_makes_the_source_addressable(create_host):
    client, server = create_host(), create_host()
    client.call_in_loop(client.network.send_unreliable, server.loop.address, NumberedMessage(1))
    wait_until(lambda: server.node.messages)
    source = server.node.sources[0]
    assert server.network.get_address(source) == client.loop.address
    server.call_in_loop(server.network.send_message, source, NumberedMessage(2))
    wait_until(lambda: client.node.messages == [NumberedMessage(2)])


def test_another_jobs_datagrams_are_rejected(create_host):
    sender, receiver = create_host(secret=b"another"), create_host()
    sender.send_message(receiver.peer, NumberedMessage(1))
    sender.call_in_loop(sender.network.send_unreliable, receiver.loop.address, NumberedMessage(2))
    wait_until(lambda: receiver.get_counters().rejected_datagram_count >= 8)
    assert receiver.node.messages == []


def test_a_datagram_is_accepted_once_and_by_one_incarnation(create_host, plain_socket):
    sender, receiver, restarted = create_host(), create_host(), create_host()
    datagram = capture_datagram(sender, receiver.peer.peer_id, plain_socket)
    assert b"plaintext" not in datagram
    for host in (receiver, receiver, restarted, sender):
        plain_socket.sendto(datagram, host.loop.address)
    wait_until(lambda: receiver.get_counters().duplicate_datagram_count == 1)
    wait_until(lambda: restarted.get_counters().rejected_datagram_count == 1)
    wait_until(lambda: sender.get_counters().rejected_datagram_count == 1)
    assert [len(host.node.messages) for host in (receiver, restarted, sender)] == [1, 0, 0]


def test_discovery_from_an_earlier_run_is_not_delivered(create_host, plain_socket):
    earlier, receiver = create_host(), create_host()
    address = plain_socket.getsockname()
    earlier.call_in_loop(earlier.network.send_unreliable, address, NumberedMessage(1))
    plain_socket.sendto(plain_socket.recv(2000), receiver.loop.address)
    plain_socket.recv(2000)  # The probe that only a live sender can answer.
    assert receiver.get_counters().received_datagram_count == 1
    assert receiver.node.messages == []


def count_refused_datagrams(host):
    counters = host.get_counters()
    return counters.rejected_datagram_count + counters.unknown_source_count


def test_mutated_and_random_datagrams_are_rejected(create_host, plain_socket):
    """Set LTPS_FUZZ_DATAGRAM_COUNT for a longer run."""
    sender, receiver = create_host(), create_host()
    original = capture_datagram(sender, receiver.peer.peer_id, plain_socket)
    rng = np.random.default_rng(0)
    for count in range(1, int(os.environ.get("LTPS_FUZZ_DATAGRAM_COUNT", 4000)) + 1):
        flipped = bytearray(original)
        flipped[count // 32 % len(original)] ^= 1 << count // 4 % 8
        prefix = original[: rng.integers(len(original) - 8)]
        noise = rng.bytes(int(rng.integers(1, 1600 if count % 100 != 1 else 60000)))
        mutations = (flipped, prefix + noise, prefix, original + noise)
        plain_socket.sendto(mutations[count % 4], receiver.loop.address)
        if count % 50 == 0:
            wait_until(lambda n=count: count_refused_datagrams(receiver) == n)
    assert receiver.node.messages == []
    plain_socket.sendto(original, receiver.loop.address)
    wait_until(lambda: receiver.node.messages == [NumberedMessage(1, b"plaintext")])


def test_executor_reports_results_in_order_on_the_loop_thread(create_host):
    host, results = create_host(), []

    def record_result(future, now):
        results.append((threading.current_thread(), type(future.exception())))

    for function in (lambda: time.sleep(0.05), lambda: 1 / 0):
        host.call_in_loop(host.loop.executor.submit, function, record_result)
    wait_until(lambda: len(results) == 2)
    assert results == [(host.thread, type(None)), (host.thread, ZeroDivisionError)]


def test_stop_sends_queued_messages_and_logs_counters(create_host):
    sender, receiver = create_host(), create_host()

    def send_and_stop(now):
        sender.network.add_peer(receiver.peer)
        sender.network.send_message(receiver.peer.peer_id, NumberedMessage(1))
        sender.loop.stop()

    sender.loop.call_soon(send_and_stop)
    sender.thread.join()
    wait_until(lambda: receiver.node.messages)
    assert isinstance(sender.node.events[-1], TransportCounters)


def test_flow_that_is_dropped_by_its_source_port_continues_from_another(create_host, plain_socket):
    """`plain_socket` is a switch on the way to the receiver."""
    sender, receiver = create_host(), create_host()
    peer = Peer(receiver.peer.peer_id, plain_socket.getsockname(), "server", 1, "a")
    receiver.call_in_loop(receiver.network.add_peer, sender.peer)
    plain_socket.settimeout(0.01)

    def pass_datagram(dropped_source):
        with contextlib.suppress(TimeoutError):
            datagram, source = plain_socket.recvfrom(2000)
            if source != dropped_source:
                plain_socket.sendto(datagram, receiver.loop.address)
        return len(receiver.node.messages)

    sender.send_message(peer, NumberedMessage(0))
    wait_until(lambda: pass_datagram(None) == 1)
    sender.send_message(peer, NumberedMessage(1))
    wait_until(lambda: pass_datagram(sender.loop.address) == 2)
    assert receiver.node.messages == [NumberedMessage(0), NumberedMessage(1)]
    assert any(getattr(event, "port_index", 0) for event in sender.node.events)
