"""`ltps doctor` and `ltps node` between network namespaces. Requires root."""

import os
import re

import numpy as np
import pytest

from benchmarks import testbed
from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import ENDLESS_STEP_COUNT, EXACT_SETTINGS, create_script
from tests.support.jobs import wait_until

PORT = 7000
WAIT_FOR_MARKERS = """
marker = {10: "cut", 30: "shipped"}.get(batch)
while marker and not os.path.exists(os.path.join(os.path.dirname(__file__), marker)):
    time.sleep(0.01)
"""


@pytest.fixture
def network():
    with testbed.Testbed(f"launcher{os.getpid()}", host_count=2, site_count=2, site_mbit=2) as bed:
        yield bed


def start_named_node(jobs, network, job_file, index, coordinator_address, **options):
    """Start a host on which the coordinator's name resolves to `coordinator_address`."""
    jobs.coordinator = f"first-host:{PORT}"
    hosts_file = jobs.directory / f"hosts-{index}"
    hosts_file.write_text(f"{coordinator_address} first-host\n")
    # `ip netns exec` gives the command its own mount namespace.
    command = ["sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', hosts_file]
    prefix = network.build_command(index, command)
    options |= {"run_coordinator": index == 0, "command_prefix": prefix}
    return jobs.start_node(job_file, f"host-{index}", **options)


def configure_first_host(network, *commands):
    for command in commands:
        testbed.run_command(network.build_command(0, ["ip", *command.split()]))


@pytest.mark.parametrize("is_multihomed", [False, True])
def test_host_name_that_resolves_to_loopback_is_not_advertised(jobs, network, is_multihomed):
    if is_multihomed:  # The default route leads to an interface on which no peer listens.
        configure_first_host(
            network,
            *("link add unused type veth peer unused-peer", "link set unused up"),
            *("address add 192.0.2.1/24 dev unused", "route replace default dev unused"),
        )
    job_file = jobs.write_job(create_script(), {**EXACT_SETTINGS, "job.step_count": 10})
    hosts = [
        start_named_node(jobs, network, job_file, index, address, worker_count=1, server_count=1)
        for index, address in enumerate(["127.0.1.1", network.get_address(0)])
    ]
    for host in hosts:
        host.wait_for_exit()
    np.testing.assert_array_equal(hosts[0].load_model()["weight"], 10)


def test_hosts_follow_the_coordinators_name_and_report_losing_it(jobs, network, tmp_path):
    settings = {"job.step_count": ENDLESS_STEP_COUNT, "cluster.stall_timeout_s": 30}
    job_file = jobs.write_job(create_script(), settings)
    old_address, new_address = network.get_address(1), network.get_address(0)
    host = start_named_node(jobs, network, job_file, 1, old_address, worker_count=2, server_count=2)
    wait_until(lambda: "waiting for a coordinator" in host.read_output())
    coordinator = start_named_node(jobs, network, job_file, 0, new_address)
    with (tmp_path / "hosts-1").open("r+") as file:
        file.write(f"{new_address} first-host\n#")
    coordinator.wait_for_step(5)
    coordinator.kill_host()
    host.wait_for_exit(ExitCode.STALLED)
    assert f"lost contact with the coordinator at {new_address}" in host.read_output()


def test_doctor_measures_a_path_and_compares_it_with_the_job(jobs, network):
    def start_doctor(host, *arguments):
        arguments = ["doctor", "--secret-file", jobs.secret_file, *arguments]
        return jobs.start_command(arguments, command_prefix=network.build_command(host, []))

    peer = f"{network.get_address(1)}:{PORT}"
    prober = start_doctor(0, "--peer", peer)
    prober.wait_for_exit(1)
    assert f"{peer}: unreachable" in prober.read_output()

    listener = start_doctor(1, "--listen", peer)
    wait_until(lambda: "listening" in listener.read_output())
    network.set_loss(20)
    script = create_script("model = torch.nn.Linear(1000, 1000)")
    settings = {"cluster.sites": ["a", "b"], "sync.step_deadline_ms": 100, "sync.loss_limit": 0.05}
    settings |= {"transport.encoding": "compact"}
    prober = start_doctor(0, jobs.write_job(script, settings), "--peer", peer)
    prober.wait_for_exit(1)
    output = prober.read_output()
    losses = re.findall(r"error +loss .*: ([\d.]+)% exceeds", output)
    assert list(map(float, losses)) == pytest.approx([20, 20], abs=8)
    rates = re.findall(
        r"error +bandwidth .*: ([\d.]+) Mbit/s.* more than sync.step_deadline_ms", output
    )
    assert len(rates) == 2 and all(float(rate) < 3 for rate in rates), output
    assert re.search(r"per site link: .*\(1\.03 MB per step\)", output)


def test_job_and_its_logs_go_through_a_third_host_after_a_link_is_cut(jobs):
    settings = {"cluster.worker_count": 3, "cluster.shard_count": 3, "job.step_count": 60}
    settings |= {"cluster.sites": ["a", "b", "c"], "cluster.failure_timeout_s": 10}
    job_file = jobs.write_job(create_script(in_step=WAIT_FOR_MARKERS), settings | EXACT_SETTINGS)
    with testbed.Testbed(f"cut{os.getpid()}", host_count=3, site_count=3) as network:
        jobs.coordinator = f"{network.get_address(0)}:{PORT}"
        hosts = [
            jobs.start_node(
                job_file,
                site,
                site=site,
                worker_count=1,
                server_count=1,
                run_coordinator=index == 0,
                command_prefix=network.build_command(index, []),
            )
            for index, site in enumerate("abc")
        ]
        hosts[0].wait_for_step(5)
        for index, other in (0, 2), (2, 0):
            command = ["ip", "route", "add", "blackhole", network.get_address(other)]
            testbed.run_command(network.build_command(index, command))
        (jobs.directory / "cut").touch()
        # At the job's end, a launcher waits only 5 s for a silent collector.
        hosts[0].wait_for_event("worker_step", site="c", step=20)
        (jobs.directory / "shipped").touch()
        for host in hosts:
            host.wait_for_exit()
    assert hosts[0].read_events("node_lost") == []
    assert len(hosts[0].read_events("generation_started")) == 1
    assert hosts[0].read_events("worker_step", site="c", step=59)
    hosts[0].verify_logs()
