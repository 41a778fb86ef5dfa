"""Path MTU discovery: on a virtual clock, and by jobs in network namespaces, which need root."""

import math
import os

import pytest

from benchmarks import testbed
from benchmarks.transport import create_config as create_link_config
from ltps.link.protocol.wire import PACKET_OVERHEAD
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Scenario, create_config, run_scenario
from ltps.simulation.__main__ import run_seed
from tests.launcher.scripts import ENDLESS_STEP_COUNT, EXACT_SETTINGS
from tests.link.support import NumberedMessage, create_payload
from tests.link.virtual_network import Conditions, VirtualNetwork

SCRIPT = """
import time
import torch
import ltps.torch

model = torch.nn.Linear(256, 256, bias=False)
torch.nn.init.zeros_(model.weight)
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=1.0)) as trainer:
    for batch in trainer.iterate_batches(lambda partition, step: step):
        time.sleep(0.02)
        (-model.weight.sum()).backward()
        trainer.step()
"""


def get_mtu(process):
    return process.endpoint.get_chunk_size() + PACKET_OVERHEAD


def probe_path(network, prober, peer):
    prober.endpoint.probe_path(peer.peer.peer_id)
    assert prober.endpoint.count_pending_probes() == 1
    assert network.run_until(lambda: not prober.endpoint.count_pending_probes(), timeout_s=2)


@pytest.mark.parametrize("loss", [0, 0.2])
@pytest.mark.parametrize(
    ("path_mtu", "expected_mtu"),
    [(9000, 9000), (8950, 8500), (1500, 1500), (1300, 1280), (576, 576)],
)
def test_probing_finds_the_path_mtu(path_mtu, expected_mtu, loss):
    for seed in range(10):
        network = VirtualNetwork(Conditions(loss, mtu=path_mtu, delay_s=0.002), seed)
        prober, peer = network.add_pair(mtu=9000)
        probe_path(network, prober, peer)
        assert get_mtu(prober) == expected_mtu


@pytest.mark.parametrize("is_prober_limited", [False, True])
def test_a_path_that_is_narrow_in_one_direction_limits_both_ends(is_prober_limited):
    network = VirtualNetwork()
    prober, peer = network.add_pair(mtu=9000)
    (prober if is_prober_limited else peer).egress_mtu = 1500
    probe_path(network, prober, peer)
    assert get_mtu(prober) == get_mtu(peer) == 1500


def test_probes_of_many_peers_do_not_overflow_a_slow_link():
    network, config = VirtualNetwork(Conditions(0.1, site_mbit=200)), create_link_config(mtu=9000)
    processes = [network.add_process(site, config) for site in "ab" * 16]
    for process in processes:
        for other in (item for item in processes if item is not process):
            process.endpoint.add_peer(other.peer)
            process.endpoint.probe_path(other.peer.peer_id)
    network.run_for(3)
    assert not any(process.endpoint.count_pending_probes() for process in processes)
    assert set(map(get_mtu, processes)) == {9000}


def test_a_full_queue_is_not_taken_for_a_black_hole():
    network = VirtualNetwork(Conditions(0.02, site_mbit=4, queue_size=32 << 10))
    pairs = [network.add_pair(mtu=9000) for _ in range(30)]
    for prober, peer in pairs:
        prober.endpoint.send_message(peer.peer.peer_id, NumberedMessage(0))
        network.run_for(0.01)
    for prober, peer in pairs:
        prober.endpoint.probe_path(peer.peer.peer_id)
    network.run_for(10)
    assert not any(prober.endpoint.count_pending_probes() for prober, _ in pairs)
    assert set(map(get_mtu, network.processes)) == {9000}


@pytest.mark.parametrize("site_mbit", [100, 400])
def test_a_full_queue_with_a_short_delay_is_not_taken_for_a_black_hole(site_mbit):
    network = VirtualNetwork(Conditions(0.1, site_mbit=site_mbit, queue_size=32 << 10))
    pairs = [network.add_pair(mtu=9000) for _ in range(40)]
    for prober, peer in pairs:
        prober.endpoint.probe_path(peer.peer.peer_id)
    network.run_for(3)
    assert not any(prober.endpoint.count_pending_probes() for prober, _ in pairs)
    assert set(map(get_mtu, network.processes)) == {9000}


def test_a_black_hole_behind_a_queue_for_one_datagram_is_found():
    network = VirtualNetwork(Conditions(site_mbit=100, queue_size=12 << 10, mtu=1500))
    prober, peer = network.add_pair(mtu=9000)
    probe_path(network, prober, peer)
    assert get_mtu(prober) == 1500


def test_probes_for_lost_peers_leave_room_on_a_slow_link():
    """With 32 copies per probe they needed 6 Mbit/s, and a live peer's MTU was not found."""
    network = VirtualNetwork(Conditions(0.1, site_mbit=4, queue_size=16 << 10, mtu=1280))
    for index in range(40):
        process, lost = network.add_pair(mtu=1500)
        lost.block(math.inf)
        process.endpoint.send_message(lost.peer.peer_id, NumberedMessage(index))
    network.run_for(2)
    sent_count = network.sent_count
    network.run_for(1)
    assert network.sent_count - sent_count <= 40 * 4 * 3  # Peers, probes, copies.
    sender, receiver = network.add_pair(mtu=1500)
    message = NumberedMessage(0, bytes(5000))
    sender.endpoint.send_message(receiver.peer.peer_id, message)
    assert network.run_until(lambda: receiver.node.messages == [message], timeout_s=1)


def test_small_messages_that_a_black_hole_drops_do_not_stall_their_site_link():
    network = VirtualNetwork(Conditions(mtu=1280))
    sender, *receivers = (network.add_process(site, create_link_config(3)) for site in "abbbbbbbbb")
    for receiver in receivers:
        sender.add_peer(receiver)
        for size in (1300, 1300, 1300, 5000):
            sender.endpoint.send_message(receiver.peer.peer_id, NumberedMessage(0, bytes(size)))
    assert network.run_until(lambda: not sender.endpoint.has_undelivered_messages(), timeout_s=0.5)


def test_messages_cross_a_narrow_path_without_limiting_the_chunk_size():
    network = VirtualNetwork(Conditions(mtu=1500))
    sender, receiver = network.add_pair(mtu=9000)
    message = NumberedMessage(0, bytes(100_000))
    sender.endpoint.send_message(receiver.peer.peer_id, message)
    assert network.run_until(lambda: receiver.node.messages == [message], timeout_s=0.02)
    assert sender.node.events == [] and get_mtu(sender) == 9000


def test_a_process_with_a_small_mtu_exchanges_the_payloads_of_a_larger_one():
    network = VirtualNetwork(Conditions(0.1))
    small = network.add_process("a", create_link_config(mtu=1500))
    large = network.add_process("b", create_link_config(mtu=9000))
    small.add_peer(large)
    large.add_peer(small)
    probe_path(network, small, large)
    payload = create_payload(700_000)
    for sender, receiver in [(small, large), (large, small)]:
        sender.send_payload(receiver, payload)
        network.run_for(1)
        assert receiver.node.payloads == [(0, payload.tobytes())]


@pytest.mark.parametrize("inter_site_mtu", [1280, 1500, 9000])
def test_a_simulated_job_starts_with_the_chunk_size_of_its_narrowest_path(inter_site_mtu):
    config = create_config({"transport.mtu": 9000})
    result = run_scenario(Scenario(config=config, inter_site_mtu=inter_site_mtu))
    assert not result.violations
    starts = result.get_records("generation_started")
    assert [record["mtu"] for record in starts] == [inter_site_mtu]


@pytest.mark.parametrize(("rate_mbit", "buffer_kb"), [(100, 64), (30, 32)])
def test_probes_of_a_starting_job_do_not_congest_a_shared_link(rate_mbit, buffer_kb):
    """Repeating each lost probe at the full rate reduced the MTU and caused a rollback."""
    settings = {"cluster.worker_count": 17, "cluster.server_count": 6, "cluster.sites": ["a"]}
    config = create_config(settings | {"transport.mtu": 9000, "job.step_count": 4})
    link = FaultRule(source="site:a", rate_mbit=rate_mbit, buffer_kb=buffer_kb)
    result = run_scenario(Scenario(config=config, rules=[FaultRule(drop=0.02), link]))
    assert not result.violations
    assert not result.get_records("path_mtu_reduced")
    assert [record["mtu"] for record in result.get_records("generation_started")] == [9000]


def test_seed_with_a_shared_link_keeps_the_promises():
    assert run_seed(1400674)[0] == []


@pytest.fixture
def network():
    with testbed.Testbed(f"mtu{os.getpid()}", host_count=4, site_count=2, mtu=9000) as bed:
        yield bed


def test_a_job_follows_a_black_hole_and_a_late_host_with_a_smaller_mtu(jobs, network):
    def start_host(index, **options):
        prefix = network.build_command(index, [])
        site = "ab"[index % 2]
        return jobs.start_node(
            job_file, f"host-{index}", site=site, command_prefix=prefix, **options
        )

    rule = "add rule ip testbed transit oifname site1 meta length > 4000 drop"
    testbed.run_in_namespace(network.get_site_namespace(0), "nft -f -", [rule])
    testbed.run_in_namespace(network.get_host_namespace(3), "ip link set eth0 mtu 1400")
    settings = {"job.step_count": ENDLESS_STEP_COUNT, "cluster.sites": ["a", "b"]}
    job_file = jobs.write_job(SCRIPT, settings | EXACT_SETTINGS)
    jobs.coordinator = f"{network.get_address(0)}:7000"
    job = start_host(0, server_count=1, worker_count=1, run_coordinator=True)
    start_host(2, server_count=1)
    replaced_host = start_host(1, worker_count=1)
    job.wait_for_step(20)
    assert [record["mtu"] for record in job.read_events("generation_started")] == [4000]

    replaced_host.kill_host()
    start_host(3, worker_count=1)
    restart = job.wait_for_event("generation_started", mtu=1400)
    assert restart["first_step"] >= 20
    job.wait_for_step(restart["first_step"] + 20, generation=restart["generation"])


def test_payloads_follow_a_black_hole_that_appears_during_the_job(jobs, network, monkeypatch):
    settings = {"job.step_count": ENDLESS_STEP_COUNT, "cluster.sites": ["a", "b"]}
    job_file = jobs.write_job(SCRIPT, settings | EXACT_SETTINGS)
    jobs.coordinator = f"{network.get_address(0)}:7000"
    job, _ = (
        jobs.start_node(
            job_file,
            f"host-{index}",
            site=site,
            command_prefix=network.build_command(index, []),
            server_count=1,
            worker_count=1,
            run_coordinator=index == 0,
        )
        for index, site in enumerate("ab")
    )
    job.wait_for_step(5)
    rule = "add rule ip testbed transit oifname site1 meta length > 4000 drop"
    testbed.run_in_namespace(network.get_site_namespace(0), "nft -f -", [rule])
    restart = job.wait_for_event("generation_started", mtu=4000)
    job.wait_for_step(restart["first_step"] + 10, generation=restart["generation"])
    assert job.read_events("generation_started")[0]["mtu"] == 9000
