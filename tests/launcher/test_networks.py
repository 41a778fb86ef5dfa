"""`ltps doctor` and `ltps node` between network namespaces. Requires root."""

import os
import re

import numpy as np
import pytest

from benchmarks import testbed
from tests.launcher.scripts import EXACT_SETTINGS, create_script
from tests.support.jobs import wait_until

PORT = 7000


@pytest.fixture
def network():
    with testbed.Testbed(f"launcher{os.getpid()}", host_count=2, site_count=2, site_mbit=2) as bed:
        yield bed


def test_host_name_that_resolves_to_loopback_is_not_advertised(jobs, network, tmp_path):
    job_file = jobs.write_job(create_script(), {**EXACT_SETTINGS, "job.step_count": 10})
    jobs.coordinator = f"first-host:{PORT}"
    hosts = []
    for index, address in enumerate(["127.0.1.1", network.get_address(0)]):
        hosts_file = tmp_path / f"hosts-{index}"
        hosts_file.write_text(f"{address} first-host\n")
        # `ip netns exec` gives the command its own mount namespace.
        command = ["sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', hosts_file]
        options = {"worker_count": 1, "server_count": 1, "run_coordinator": index == 0}
        prefix = network.build_command(index, command)
        hosts.append(jobs.start_node(job_file, f"host-{index}", command_prefix=prefix, **options))
    for host in hosts:
        host.wait_for_exit()
    np.testing.assert_array_equal(hosts[0].load_model()["weight"], 10)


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
    prober = start_doctor(0, jobs.write_job(script, settings), "--peer", peer)
    prober.wait_for_exit(1)
    output = prober.read_output()
    losses = re.findall(r"error +loss .*: ([\d.]+)% exceeds", output)
    assert list(map(float, losses)) == pytest.approx([20, 20], abs=8)
    rates = re.findall(
        r"error +bandwidth .*: ([\d.]+) Mbit/s.* more than sync.step_deadline_ms", output
    )
    assert len(rates) == 2 and all(float(rate) < 3 for rate in rates), output
    assert re.search(r"per site link: .*\(1\.08 MB per step\)", output)
