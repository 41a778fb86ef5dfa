"""Step times on rate-limited links, as multiples of the link's limit, on a virtual clock."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.transport import SCENARIOS
from tests.link.rule_network import (
    RuleNetwork,
    create_scenario_network,
    run_steps,
)
from tests.link.support import create_payload

REFERENCE = replace(SCENARIOS["reference"], host_count=4, site_count=2)


def measure_steps(scenario, step_count=5):
    network = create_scenario_network(scenario)
    run_steps(network, scenario, 3)
    return run_steps(network, scenario, step_count)


@pytest.mark.parametrize(
    "scenario",
    [
        REFERENCE,
        replace(REFERENCE, loss_percent=0),
        replace(REFERENCE, loss_percent=20),
        replace(SCENARIOS["wide-link"], payload_count=200),
        SCENARIOS["many-senders"],
        SCENARIOS["incast"],
        SCENARIOS["long-path"],
    ],
    ids=["reference", "lossless", "loss-20", "wide-link", "many-senders", "incast", "long-path"],
)
def test_bursts_fill_the_link_without_overflowing_it(scenario):
    ratios, overflow_share = measure_steps(scenario)
    assert np.median(ratios) < 1.12
    assert overflow_share < 0.03


def test_short_queue_limits_the_rate():
    ratios, overflow_share = measure_steps(replace(REFERENCE, buffer_kb=64), 10)
    assert np.median(ratios) < 1.15
    assert overflow_share < 0.15


def test_sudden_random_loss_does_not_lower_the_rate():
    network = create_scenario_network(replace(REFERENCE, loss_percent=2))
    run_steps(network, REFERENCE, 4)
    scenario = replace(REFERENCE, loss_percent=20)
    network.faults = create_scenario_network(scenario).faults
    ratios, _ = run_steps(network, scenario, 6)
    assert ratios.mean() < 1.2


def test_parity_saves_the_round_trips_of_a_tail():
    scenario = SCENARIOS["one-payload"]
    assert np.percentile(measure_steps(scenario, 40)[0], 90) < 1.3
    assert np.median(measure_steps(replace(scenario, error_correction=False), 40)[0]) > 2.5


def test_lossless_path_carries_only_chunks():
    network = RuleNetwork(rules=[{"delay_ms": 1}])
    sender, receiver = network.hosts
    for tag in range(20):
        sender.send_payload(receiver, tag, create_payload(10 * 1416))
        network.run_until_idle()
    assert sender.get_counters().sent_bytes_by_site == {"b": 20 * 10 * 1500}


def test_parity_stops_when_the_loss_does():
    network = RuleNetwork(rules=[{"drop": 0.1, "delay_ms": 1}])
    sender, receiver = network.hosts

    def measure_overhead(payload_count):
        start_size = sender.get_counters().sent_bytes_by_site["b"]
        for tag in range(payload_count):
            sender.send_payload(receiver, tag, create_payload(40 * 1416))
            network.run_until_idle()
        size = sender.get_counters().sent_bytes_by_site["b"] - start_size
        return size / (payload_count * 40 * 1500) - 1

    assert 0.15 < measure_overhead(50) < 0.5
    network.set_rules([{"delay_ms": 1}])
    measure_overhead(150)
    assert measure_overhead(10) == 0


def test_site_rate_is_divided_among_the_senders():
    network = RuleNetwork("aab", site_rate_mbit=80)
    *senders, receiver = network.hosts
    start_time = network.now
    for sender in senders:
        sender.send_payload(receiver, 1, create_payload(1_416_000))
    network.run_until_idle()
    assert network.now - start_time == pytest.approx(0.3, rel=0.05)
    assert 0.15 < senders[0].get_counters().rate_limited_s < 0.33


def create_measured_network(loss, delay_ms):
    """Return a network whose first host has measured the path's loss rate."""
    network = RuleNetwork(rules=[{"drop": loss, "delay_ms": delay_ms}])
    sender, receiver = network.hosts
    sender.send_payload(receiver, 0, create_payload(300 * 1416))
    network.run_for(1)
    return network


@pytest.mark.parametrize("chunk_count", [1, 7, 40])
def test_payloads_with_parity_rarely_need_a_round_trip(chunk_count):
    network, late_count = create_measured_network(0.2, delay_ms=20), 0
    sender, receiver = network.hosts
    for tag in range(500):
        start_time = network.now
        sender.send_payload(receiver, tag, create_payload(chunk_count * 1416))
        network.run_until_idle()
        late_count += receiver.deliveries.pop()[-1] - start_time > 3 * 0.02
        network.run_for(0.1)
    assert late_count <= 5


@pytest.mark.parametrize(("chunk_count", "loss"), [(7, 0.1), (40, 0.1), (500, 0.2)])
def test_counters_show_the_loss_before_parity_and_repairs(chunk_count, loss):
    network = create_measured_network(loss, delay_ms=1)
    sender, receiver = network.hosts
    for tag in range(200):
        sender.send_payload(receiver, tag, create_payload(chunk_count * 1416))
        network.run_until_idle()
    counters = sender.get_counters()
    lost_fraction = counters.lost_datagrams_by_site["b"] / counters.sent_datagram_count
    assert lost_fraction == pytest.approx(loss, rel=0.1)


def measure_repair_overhead(chunk_count, loss):
    network = create_measured_network(loss, delay_ms=0)
    sender, receiver = network.hosts
    payload_count = max(20_000 // chunk_count, 200)
    start_size = sender.get_counters().sent_bytes_by_site["b"]
    for tag in range(payload_count):
        sender.send_payload(receiver, tag, create_payload(chunk_count * 1416))
        network.run_until_idle()
    size = sender.get_counters().sent_bytes_by_site["b"] - start_size
    return size / (payload_count * chunk_count * 1500) - 1


@pytest.mark.parametrize(
    ("chunk_count", "loss", "max_overhead"), [(7, 0.1, 0.58), (40, 0.1, 0.28), (500, 0.2, 0.45)]
)
def test_parity_and_repairs_have_a_bounded_overhead(chunk_count, loss, max_overhead):
    """For a risk of 1% at 10% loss, 7 chunks need 4 symbols of parity, and 40 need 11."""
    assert measure_repair_overhead(chunk_count, loss) < max_overhead


@pytest.mark.parametrize("mtu", [1500, 9000])
def test_a_repair_survives_the_start_of_a_burst_of_loss(mtu):
    network, sizes = RuleNetwork(rules=[{"delay_ms": 10}], mtu=mtu), []
    sender, receiver = network.hosts
    sender.send_payload(receiver, 0, create_payload(300 * 1416))
    network.run_for(1)

    def drop_three_chunks(source, destination, datagrams):
        sizes.extend(len(item) for item in datagrams if len(item) > 1000)
        small = [item for item in datagrams if len(item) <= 1000]
        return [item for item in datagrams if len(item) > 1000][: max(len(sizes) - 3, 0)] + small

    network.filter_datagrams = drop_three_chunks
    sender.send_payload(receiver, 1, create_payload(mtu - 100))
    network.run_until(lambda: len(receiver.deliveries) == 2, timeout_s=0.04)
    assert len(sizes) == 5
