"""Rate control against finite queues, on a virtual clock.

A round ends with its last repair, so its time on the link is divided by `1 - loss`.
"""

import functools
import itertools
import statistics

import pytest

from ltps.link.interfaces import Priority
from tests.link.support import NumberedMessage, create_payload
from tests.link.traffic import (
    BULK,
    BULK_PROCESSES,
    CHUNK_SIZE,
    GRADIENTS,
    INCAST_PROCESSES,
    NARROW_STEP_PROCESSES,
    PARAMETERS,
    ROWS,
    SATURATING_PROCESSES,
    WIDE_LINK_PROCESSES,
    WIDE_STEP_PROCESSES,
    ProcessSpec,
    Traffic,
    compute_rate_mbit,
    create_site_link_processes,
    create_step_processes,
    measure_rounds_ms,
    summarize_rounds,
)
from tests.link.virtual_network import Conditions, VirtualNetwork


def send_chunks(sender, receiver, count, priority=GRADIENTS):
    """Send `count` chunks as payloads, or as bulk messages, of at most 50 chunks."""
    for start in range(0, count, 50):
        data = create_payload(min(count - start, 50) * CHUNK_SIZE)
        if priority is BULK:
            message = NumberedMessage(start, data.tobytes())
            sender.endpoint.send_message(receiver.peer.peer_id, message, Priority.BULK)
        else:
            sender.send_payload(receiver, data, priority)


def count_chunks(process):
    return process.node.received_size / CHUNK_SIZE


@pytest.mark.parametrize("receive_capacity", [184, 3640])
@pytest.mark.parametrize("loss", [0, 0.2])
def test_bursts_fill_a_site_link_despite_random_loss(loss, receive_capacity):
    network = VirtualNetwork(Conditions(loss, site_mbit=200, receive_capacity=receive_capacity))
    results = network.start_traffic(Traffic(create_site_link_processes(), 0.1, 30), site_count=2)
    network.run_for(3)
    assert sum(len(result.transfers) for result in results) == 30 * 8
    assert summarize_rounds(results)["round_p50_ms"] < 64 / (1 - loss) / 0.9
    assert network.get_overflow_fraction() < 0.005


@pytest.mark.parametrize("previous_mbit", [200, 10_000])
def test_irregular_short_bursts_do_not_overflow_a_site_link(previous_mbit):
    network = VirtualNetwork(Conditions(0.1, site_mbit=previous_mbit))
    pairs = [network.add_pair(sender_count=2) for _ in range(2)]
    phases = [(GRADIENTS, 90), (PARAMETERS, 110)] + [(ROWS, 230)] * 2
    for step in range(60):
        if step == 10:
            network.conditions.site_mbit = 200
        if step == 30:
            network.sent_count = network.overflow_count = 0
        for priority, count in phases:
            for sender, receiver in pairs:
                send_chunks(sender, receiver, count, priority)
                receiver.block(network.random.uniform(0, 0.006))
                network.run_for(network.random.uniform(0, 0.008))
            network.run_for(0.027)
    assert network.sent_count > 30 * 2 * 660
    assert network.get_overflow_fraction() < 0.003


@pytest.mark.parametrize("seed", [3, 4])
def test_minutes_of_host_noise_leave_the_rate_high(seed):
    conditions = Conditions(0.1, 0.02, delay_s=0.001, host_delay_s=0.003, reordering=0.02)
    conditions.port_mbit, conditions.queue_size = 400, 4 << 20
    network = VirtualNetwork(conditions, seed)
    sender, receiver = network.add_pair(sender_count=16)
    for step in range(600):
        send_chunks(sender, receiver, 550, ROWS)
        network.run_for(0.2)
        assert count_chunks(receiver) > (step + 0.9) * 550
        network.run_for(0.25)
        receiver.node.payloads.clear()


def test_the_rate_follows_the_capacity():
    network = VirtualNetwork(Conditions(0.02))
    results = network.start_traffic(Traffic(SATURATING_PROCESSES, 0.1, 120), site_count=2)
    for rate_mbit in (200, 100, 200):
        network.conditions.site_mbit = rate_mbit
        network.run_for(4)
        now = network.scheduler.now
        assert compute_rate_mbit(results, now - 4, now) > 0.9 * rate_mbit
    assert network.get_overflow_fraction() < 0.005


@pytest.mark.parametrize(
    "change",
    [
        {"delay_s": 0.02},
        {"jitter_s": 0.005},
        {"loss": 0.4},
        {"loss": 0.1, "duplication": 0.2, "duplicate_delay_s": 0.7},
    ],
)
def test_delay_and_loss_that_senders_did_not_cause_leave_the_rate_high(change):
    network = VirtualNetwork(Conditions(site_mbit=200))
    results = network.start_traffic(Traffic(SATURATING_PROCESSES, 0.1, 80), site_count=2)
    network.run_for(1)
    network.conditions = Conditions(site_mbit=200, **change)
    network.run_for(7)
    assert compute_rate_mbit(results, 5, 8) > 150 * (1 - network.conditions.loss)


def test_the_rate_falls_to_that_of_a_link_far_slower_than_the_initial_rate():
    network = VirtualNetwork(Conditions(0.2, site_mbit=2, queue_size=512 << 10))
    sender, receiver = network.add_pair()
    send_chunks(sender, receiver, 4000, GRADIENTS)
    network.run_for(6)
    network.overflow_count, early_count = 0, count_chunks(receiver)
    network.run_for(6)
    assert count_chunks(receiver) - early_count > 0.8 * 0.8 * 6 * 250_000 / 1514
    assert network.overflow_count == 0


def test_host_delay_does_not_starve_one_of_many_senders():
    network = VirtualNetwork(Conditions(host_delay_s=0.008, port_mbit=700))
    sender, receiver = network.add_pair(sender_count=64)
    send_chunks(sender, receiver, 20_000, BULK)
    assert network.run_until(lambda: count_chunks(receiver) == 20_000, timeout_s=15)


@pytest.mark.parametrize("seed", range(3))
def test_a_burst_of_random_loss_leaves_the_rate_high(seed):
    network = VirtualNetwork(Conditions(0.02, host_delay_s=0.001, port_mbit=700), seed)
    traffic = Traffic([ProcessSpec(0, (1,), 300), ProcessSpec(1)], 0.1, 50)
    results = network.start_traffic(traffic, site_count=2)
    network.run_for(2)
    network.conditions.loss = 0.2
    network.run_for(4)
    assert len(results[1].transfers) == 50
    assert summarize_rounds(results)["round_p99_ms"] < 60


def test_correlated_loss_leaves_the_rate_high():
    network = VirtualNetwork(Conditions(burst_probability=0.005, site_mbit=200))
    results = network.start_traffic(Traffic(NARROW_STEP_PROCESSES, 0.1, 100), site_count=2)
    network.run_for(10)
    assert summarize_rounds(results, ROWS)["round_p50_ms"] < 41.2 / (1 - 0.1) / 0.9


def test_many_senders_with_sparse_feedback_fill_a_site_link():
    network = VirtualNetwork(Conditions(0.02, site_mbit=1000, queue_size=2 << 20))
    processes = [ProcessSpec(0, tuple(range(21, 42)), 45)] * 21 + [ProcessSpec(1)] * 21
    results = network.start_traffic(Traffic(processes, 0.4, 6), site_count=2)
    network.run_for(1.2)
    network.sent_count = network.overflow_count = 0
    network.run_for(1.8)
    assert summarize_rounds(results)["round_p50_ms"] < 240 / 0.75
    assert network.get_overflow_fraction() < 0.02


@pytest.mark.parametrize("loss", [0, 0.1])
def test_many_senders_find_the_rate_of_a_link_with_a_short_queue(loss):
    network = VirtualNetwork(Conditions(loss, site_mbit=1000))
    results = network.start_traffic(Traffic(WIDE_LINK_PROCESSES, 0.4, 4), site_count=2)
    network.run_for(1.6)
    assert summarize_rounds(results)["round_p50_ms"] < 240 / 0.85
    assert network.get_overflow_fraction() < 0.02


@pytest.mark.parametrize(
    ("options", "max_overflow"), [({"queue_size": 64 << 10}, 0.03), ({"host_delay_s": 0.002}, 0.1)]
)
def test_loss_limits_the_rate_if_the_delay_does_not_reveal_the_queue(options, max_overflow):
    network = VirtualNetwork(Conditions(0.02, site_mbit=1000, **options))
    results = network.start_traffic(Traffic(WIDE_LINK_PROCESSES, 0.4, 8), site_count=2)
    network.run_for(1.6)
    network.sent_count = network.overflow_count = 0
    network.run_for(1.6)
    assert summarize_rounds(results)["round_p50_ms"] < 240 / 0.7
    assert network.get_overflow_fraction() < max_overflow


@pytest.mark.parametrize("loss", [0, 0.1, 0.2])
@pytest.mark.parametrize("sender_count", [1, 2])
def test_a_critical_burst_takes_its_link_time_from_the_first_step(loss, sender_count):
    network = VirtualNetwork(Conditions(loss, site_mbit=200))
    processes = list(NARROW_STEP_PROCESSES)
    if sender_count == 1:
        processes[1] = ProcessSpec(0, (2, 3), 1, BULK)
    results = network.start_traffic(Traffic(processes, 0.1, 30), site_count=2)
    network.run_for(3)
    link_ms = 2.3 * sender_count / (1 - loss)
    # The first gradients also open the connections.
    assert measure_rounds_ms(results, PARAMETERS)[0] < link_ms + 1.5
    assert summarize_rounds(results)["round_p50_ms"] < link_ms + 1.5
    assert summarize_rounds(results, ROWS)["round_p50_ms"] < 20.6 * sender_count / (1 - loss) / 0.9
    assert network.overflow_count == 0


def run_wide_steps():
    """Return the results and the overflow of 21 senders' short bursts, behind a queue of 0.8 ms."""
    network = VirtualNetwork(Conditions(0.1, site_mbit=2500, port_mbit=400))
    results = network.start_traffic(Traffic(WIDE_STEP_PROCESSES, 0.2, 7), site_count=2)
    network.run_for(1.4)
    return results, network.get_overflow_fraction()


def test_short_bursts_of_many_senders_use_most_of_a_fast_link_with_a_short_queue():
    results, overflow_fraction = run_wide_steps()
    assert summarize_rounds(results)["round_p50_ms"] < 10.7 / (1 - 0.1) / 0.7
    assert summarize_rounds(results, ROWS)["round_p50_ms"] < 43 / (1 - 0.1) / 0.8
    assert overflow_fraction < 0.005


def test_stalls_and_bursts_of_loss_leave_a_broadcast_fast():
    network = VirtualNetwork(Conditions(stall_s=0.02))
    processes = [ProcessSpec(0, tuple(range(1, 65)), 50)] + [ProcessSpec(0)] * 64
    results = network.start_traffic(Traffic(processes, 0.4, 30), site_count=1)
    for loss in (0.02, 0.2, 0.02, 0.2):
        network.conditions.loss = loss
        network.run_for(3)
    assert summarize_rounds(results)["round_p50_ms"] < 100


def test_host_delay_does_not_slow_an_incast():
    network = VirtualNetwork(
        Conditions(host_delay_s=0.003, port_mbit=1000, queue_size=8 << 20, wake_latency_s=0.0015)
    )
    processes = [ProcessSpec(0)] + [ProcessSpec(0, (0,), 20)] * 171
    results = network.start_traffic(Traffic(processes, 0.4, 40), site_count=1)
    network.run_for(16)
    assert summarize_rounds(results)["round_p50_ms"] < 100


def test_senders_that_rotate_among_receivers_need_few_round_trips():
    network = VirtualNetwork(Conditions(delay_s=0.01))
    processes = [ProcessSpec(0)] * 43 + [ProcessSpec(0, tuple(range(43)), 2)] * 171
    results = network.start_traffic(Traffic(processes, 0.4, 3), site_count=1)
    network.run_for(1.2)
    assert summarize_rounds(results)["round_p50_ms"] < 20


def test_bulk_data_progresses_and_yields():
    network = VirtualNetwork(Conditions(0.02, site_mbit=200))
    traffic = Traffic(create_site_link_processes() + BULK_PROCESSES, 0.1, 30)
    results = network.start_traffic(traffic, site_count=2)
    network.run_for(3)
    assert summarize_rounds(results)["round_p50_ms"] < 64 / 0.8
    assert compute_rate_mbit(results[5:], 0, 3) > 10


def test_bulk_data_progresses_beside_continuous_critical_traffic():
    network = VirtualNetwork(Conditions(site_mbit=200))
    traffic = Traffic(SATURATING_PROCESSES, 0.1, 20)
    network.start_traffic(traffic, site_count=2)
    sender, receiver = network.processes[0], network.processes[2]
    send_chunks(sender, receiver, 1000, BULK)
    assert network.run_until(lambda: not sender.endpoint.has_undelivered_messages(), timeout_s=1.5)


def test_site_rate_cap():
    network = VirtualNetwork()
    sender, receiver = network.add_pair(site_rate_mbit=12)
    send_chunks(sender, receiver, 3000, GRADIENTS)
    network.run_for(2)
    assert count_chunks(receiver) == pytest.approx(2000, 0.02)


@pytest.mark.parametrize("receive_capacity", [184, 3640])
def test_incast_of_512_senders(receive_capacity):
    network = VirtualNetwork(Conditions(port_mbit=1000, receive_capacity=receive_capacity))
    results = network.start_traffic(Traffic(INCAST_PROCESSES, 0.4, 10), site_count=3)
    network.run_for(4)
    received_count = sum(count for time, count in results[0].arrivals if time >= 0.8)
    assert 0.99 < received_count / (8 * 512 * 34) <= 1
    assert summarize_rounds(results)["round_p50_ms"] < 211 / 0.85


def test_a_small_steady_delay_does_not_starve_one_of_many_senders():
    network = VirtualNetwork(Conditions(delay_s=0.001, port_mbit=100))
    sender, receiver = network.add_pair(sender_count=22)
    send_chunks(sender, receiver, 1, BULK)
    network.run_for(0.5)
    network.conditions.delay_s = 0.0025
    send_chunks(sender, receiver, 5000, BULK)
    assert network.run_until(lambda: count_chunks(receiver) > 5000, timeout_s=5)


def test_clock_drift_does_not_starve_one_of_many_senders():
    network = VirtualNetwork(Conditions(0.02, delay_s=0.001, clock_drift=150e-6, port_mbit=100))
    sender, receiver = network.add_pair(sender_count=22)
    send_chunks(sender, receiver, 1, BULK)
    network.run_for(10)
    send_chunks(sender, receiver, 10_000, BULK)
    assert network.run_until(lambda: count_chunks(receiver) > 9000, timeout_s=5)


@pytest.mark.parametrize("priority", [ROWS, GRADIENTS])
def test_bulk_data_leaves_most_of_a_small_receive_buffer_to_other_traffic(priority):
    network = VirtualNetwork(Conditions(delay_s=0.005, receive_capacity=64))
    sender, receiver = network.add_pair()
    send_chunks(sender, receiver, 30_000, BULK)
    network.run_for(0.5)
    earlier_size = receiver.node.received_size
    send_chunks(sender, receiver, 1000, priority)
    assert network.run_until(lambda: len(receiver.node.payloads) == 20, timeout_s=20)
    assert receiver.node.received_size - earlier_size < 1600 * CHUNK_SIZE


JUMBO_CASES = {
    "site-link": (create_site_link_processes(), {"site_mbit": 200, "loss": 0.1}, 0.1),
    "wide-site-link": (WIDE_LINK_PROCESSES, {"site_mbit": 1000}, 0.4),
    "wide-step": (WIDE_STEP_PROCESSES, {"site_mbit": 2500, "port_mbit": 400}, 0.2),
    "stock-incast": (INCAST_PROCESSES, {"port_mbit": 1000, "receive_capacity": 184}, 0.4),
    "incast": (INCAST_PROCESSES, {"port_mbit": 1000}, 0.4),
}


@functools.cache
def measure_jumbo_rounds(name):
    """Return the median round in ms, and the overflow after two rounds."""
    processes, conditions, period_s = JUMBO_CASES[name]
    network = VirtualNetwork(Conditions(**conditions))
    results = network.start_traffic(Traffic(processes, period_s, 8, mtu=9000), site_count=2)
    network.run_for(2 * period_s)
    network.sent_count = network.overflow_count = 0
    network.run_for(6 * period_s)
    return summarize_rounds(results)["round_p50_ms"], network.get_overflow_fraction()


@pytest.mark.parametrize(
    ("name", "max_round_ms", "max_overflow"),
    [
        ("site-link", 64 / (1 - 0.1) / 0.9, 0.005),
        ("wide-site-link", 240 / 0.85, 0.02),
        ("wide-step", 10.7 / 0.8, 0.005),
        ("incast", 211 / 0.78, 0.14),
        ("stock-incast", 211 / 0.78, 0.14),
    ],
)
def test_jumbo_frames_fill_a_link(name, max_round_ms, max_overflow):
    """tests/known_issues/test_short_queues.py has the targets that an incast misses."""
    round_ms, overflow_fraction = measure_jumbo_rounds(name)
    assert round_ms < max_round_ms
    assert overflow_fraction < max_overflow


def measure_full_size_rounds(has_bulk_data, **options):
    """Return the median round as a multiple of the link's limit, and the slowest bulk rate."""
    network = VirtualNetwork(Conditions(0.02, site_mbit=2500, delay_s=0.0015, **options))
    processes = create_step_processes(21, 50, 1, hop_s=0.2)
    results = network.start_traffic(Traffic(processes, 0.45, 7, mtu=9000), site_count=2)
    network.run_for(1.35)
    message = NumberedMessage(0, bytes(256 << 10))
    for index, _ in itertools.product(range(11 * has_bulk_data), range(100)):
        peer_id = network.processes[21 + index].peer.peer_id
        network.processes[index].endpoint.send_message(peer_id, message, Priority.BULK)
    network.run_for(1.8)
    sizes = [sum(n for _, n in result.arrivals if n > 50) * CHUNK_SIZE for result in results[21:32]]
    return statistics.median(measure_rounds_ms(results)[3:]) / 104.6, min(sizes) / 1.8


@pytest.mark.parametrize("queue_size", [256 << 10, 4 << 20])
def test_host_delay_longer_than_the_target_leaves_a_wide_link_busy(queue_size):
    assert measure_full_size_rounds(False, host_delay_s=0.004, queue_size=queue_size)[0] < 2


def test_checkpoint_replicas_take_the_idle_time_of_a_wide_link():
    ratio, bulk_rate = measure_full_size_rounds(True)
    assert ratio < 1.05 * measure_full_size_rounds(False)[0]
    assert bulk_rate > 76e6 / 10


def test_critical_bursts_far_larger_than_the_queue_do_not_overflow_it():
    network = VirtualNetwork(Conditions(0.02, site_mbit=2500))
    processes = create_step_processes(21, 15, 5, hop_s=0.07)
    results = network.start_traffic(Traffic(processes, 0.3, 8), site_count=2)
    network.run_for(2.4)
    assert summarize_rounds(results)["round_p50_ms"] < 32 / 0.8
    assert network.get_overflow_fraction() < 0.005
