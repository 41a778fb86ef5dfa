"""Other source ports and forwarders, on a virtual clock. Every process is a server."""

import itertools

import pytest

from benchmarks.transport import create_config
from ltps.logs.link_events import RouteChanged
from tests.link.support import NumberedMessage, create_payload
from tests.link.virtual_network import Conditions, VirtualNetwork

PAYLOAD = create_payload(100_000)


def create_mesh(sites="abc", seed=0, **conditions):
    network = VirtualNetwork(Conditions(delay_s=0.0005, **conditions), seed)
    processes = [network.add_process(site, create_config()) for site in sites]
    for process, other in itertools.permutations(processes, 2):
        process.add_peer(other)
    run_steps(network, 1)
    return network, processes


def set_site_loss(network, loss, *pairs):
    network.get_flow_loss = lambda source, destination, _: (
        loss * (source.site + destination.site in pairs)
    )


def run_steps(network, step_count, period_s=0.2):
    """Process 0 sends a payload to every other in each step. Return the steps' durations."""
    (sender, *receivers), durations = network.processes, []
    for _ in range(step_count):
        start_time = network.scheduler.now
        for receiver in receivers:
            sender.send_payload(receiver, PAYLOAD)
        assert network.run_until(lambda: all(other.node.payloads for other in receivers))
        durations.append(network.scheduler.now - start_time)
        network.run_for(max(period_s - durations[-1], 0))
        for receiver in receivers:
            assert receiver.node.payloads == [(0, PAYLOAD.tobytes())]
            receiver.node.payloads.clear()
    return durations


def list_changes(process):
    events = [event for event in process.node.events if isinstance(event, RouteChanged)]
    return [(event.peer, event.forwarder or event.port_index, event.reason) for event in events]


def count_forwarded(process):
    return process.endpoint.collect_counters().forwarded_datagram_count


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("pairs", [("ab",), ("ba",), ("ab", "ba")])
def test_cut_link_is_bypassed_until_it_works_again(pairs, seed):
    network, (sender, receiver, *_, forwarder) = create_mesh("ababc", seed, loss=0.02)
    set_site_loss(network, 1, *pairs)
    durations = run_steps(network, 25)
    assert max(durations) < 0.6 and max(durations[3:]) < 0.03
    assert ("server:1", "server:4", "unreachable") in list_changes(sender)
    assert receiver.endpoint.get_address(sender.peer.peer_id) == sender.peer.address
    assert len(list_changes(sender)) == 2

    set_site_loss(network, 0)
    run_steps(network, 20)
    assert sorted(list_changes(sender)[2:]) == [(f"server:{i}", 0, "recovered") for i in (1, 3)]
    forwarded_count = count_forwarded(forwarder)
    run_steps(network, 5)
    assert count_forwarded(forwarder) == forwarded_count > 25 * 2 * len(PAYLOAD) / 1500


def test_closing_an_endpoint_logs_no_change():
    network, (sender, *_) = create_mesh("acb")
    set_site_loss(network, 1, "ab", "ba")
    run_steps(network, 2)
    sender.endpoint.close()
    assert list_changes(sender) == [("server:2", "server:1", "unreachable")]


def test_peer_that_was_never_reached_directly_learns_the_senders_own_address():
    network = VirtualNetwork()
    sender, receiver, forwarder = (network.add_process(site, create_config()) for site in "abc")
    sender.add_peer(receiver)
    sender.add_peer(forwarder)
    set_site_loss(network, 1, "ab", "ba")
    sender.endpoint.send_message(receiver.peer.peer_id, NumberedMessage(1))
    assert network.run_until(lambda: not sender.endpoint.has_undelivered_data(), timeout_s=1)
    assert receiver.node.messages == [NumberedMessage(1)] and forwarder.node.messages == []
    assert receiver.endpoint.get_address(sender.peer.peer_id) == sender.peer.address


@pytest.mark.parametrize("is_removed", [False, True])
def test_failed_forwarder_is_replaced(is_removed):
    network, processes = create_mesh("abcd")
    sender, receiver = processes[:2]
    set_site_loss(network, 1, "ab", "ba")
    run_steps(network, 5)
    first, second = sorted(processes[2:], key=count_forwarded, reverse=True)
    first.block(1000)
    for process in processes[:2] if is_removed else ():
        process.endpoint.remove_peer(first.peer.peer_id)
    sender.send_payload(receiver, PAYLOAD)
    assert network.run_until(lambda: receiver.node.payloads, timeout_s=1)
    assert list_changes(sender)[-1] == ("server:1", second.peer.name, "unreachable")


@pytest.mark.parametrize(("loss", "reason"), [(1, "unreachable"), (0.15, "loss")])
def test_flow_that_a_switch_drops_changes_its_source_port(loss, reason):
    network, (sender, *_) = create_mesh("abcc", loss=0.01)
    network.get_flow_loss = lambda source, destination, port_index: (
        loss * ((source.index, destination.index, port_index) == (0, 1, 0))
    )
    run_steps(network, 40)
    [(peer, port_index, actual_reason)] = list_changes(sender)
    assert (peer, actual_reason) == ("server:1", reason) and port_index in range(1, 5)
    assert sum(map(count_forwarded, network.processes)) == 0


@pytest.mark.parametrize("seed", range(3))
def test_lossy_link_is_bypassed_until_it_works_again(seed):
    network, (sender, *_) = create_mesh("abcc", seed, loss=0.02)
    set_site_loss(network, 0.15, "ab")
    run_steps(network, 40)
    counts = sender.endpoint.get_delivery_counts()
    run_steps(network, 100)
    [(_, forwarder, reason)] = list_changes(sender)
    assert forwarder in ("server:2", "server:3") and reason == "loss"
    later = sender.endpoint.get_delivery_counts()
    assert later.lost_count - counts.lost_count < 0.035 * (later.chunk_count - counts.chunk_count)

    set_site_loss(network, 0)
    run_steps(network, 40, period_s=1)
    assert list_changes(sender)[1:] == [("server:1", 0, "recovered")]


@pytest.mark.parametrize(
    ("sites", "expected"), [("abcc", []), ("abbc", [("server:1", "server:2", "loss")])]
)
def test_lossy_flow_stays_off_other_site_links_while_those_are_the_bottleneck(sites, expected):
    network, (sender, *_) = create_mesh(sites, site_mbit=20)
    network.get_flow_loss = lambda source, destination, _: (
        0.15 * ((source.site, destination.index) == ("a", 1))
    )
    run_steps(network, 50)
    assert list_changes(sender) == expected


@pytest.mark.parametrize(
    "conditions",
    [{"loss": 0.2}, {"burst_probability": 0.005}, {"site_mbit": 5, "queue_size": 9000}],
)
def test_loss_that_all_routes_share_changes_none(conditions):
    network, processes = create_mesh("abc", **conditions)
    run_steps(network, 100)
    assert list(map(list_changes, processes)) == [[], [], []]


def test_peer_that_loses_on_every_route_or_pauses_keeps_its_route():
    network, processes = create_mesh("abcc")
    network.get_flow_loss = lambda source, destination, _: 0.15 * (destination.index == 1)
    run_steps(network, 60)
    for duration_s in (0.15, 0.3, 1, 10):
        processes[1].block(duration_s)
        run_steps(network, 2)
    assert list(map(list_changes, processes)) == [[]] * 4


@pytest.mark.parametrize(("stall_s", "change_count"), [(0.3, 0), (0.8, 2)])
def test_link_that_only_stalls_is_used_again_at_once(stall_s, change_count):
    network, (sender, receiver, _) = create_mesh()
    send_burst, end_times = network.send_burst, [0.0]

    def send_after_stall(source, destination, burst):
        delay_s = max(end_times[-1] - network.scheduler.now, 0)
        delay_s *= {source, destination} == {sender, receiver}
        network.scheduler.call_later(delay_s, send_burst, source, destination, burst)

    network.send_burst = send_after_stall
    for count in range(1, 4):
        end_times.append(network.scheduler.now + stall_s)
        run_steps(network, 1, period_s=stall_s + 0.05)
        assert len(list_changes(sender)) == len(list_changes(receiver)) == count * change_count
        run_steps(network, 2)


def test_link_that_fails_again_and_again_is_used_ever_more_rarely():
    network, (sender, *_) = create_mesh()
    for _ in range(15):
        set_site_loss(network, 1, "ab", "ba")
        run_steps(network, 2, period_s=1)
        set_site_loss(network, 0)
        run_steps(network, 6, period_s=1)
    assert 3 <= [change[2] for change in list_changes(sender)].count("unreachable") <= 6


def test_label_is_forwarded_only_for_its_owner_and_a_replay_is_dropped():
    network, (sender, receiver, forwarder) = create_mesh()
    set_site_loss(network, 1, "ab", "ba")
    run_steps(network, 5)
    sender.endpoint.send_unreliable(receiver.peer.peer_id, NumberedMessage(1, b"plaintext"))
    now, count = network.scheduler.now, count_forwarded(forwarder)
    [(next_hop, [datagram], _), *_], _ = sender.endpoint.take_datagrams(now)
    assert next_hop.peer == forwarder.peer and b"plaintext" not in datagram
    for address in (("192.0.2.9", 1), receiver.peer.address):
        forwarder.endpoint.receive_datagrams([datagram], address, now, now)
    assert count_forwarded(forwarder) == count
    forwarder.endpoint.receive_datagrams([datagram] * 2, sender.peer.address, now, now)
    network.run_for(0.01)
    assert receiver.node.messages == [NumberedMessage(1, b"plaintext")]
    assert count_forwarded(forwarder) == count + 2
