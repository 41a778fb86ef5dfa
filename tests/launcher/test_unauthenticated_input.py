"""Traffic from a socket that lacks the job's secret must not stop the job."""

import contextlib
import itertools
import socket
from urllib.parse import urlsplit

import numpy as np
import psutil

from tests.launcher.scripts import create_script
from tests.support.jobs import TIMEOUT_S
from tests.support.preloading import PRELOAD_PREFIX, continue_launchers, wait_for_imports
from tests.support.scripts import STOP_AT_MARKER


def test_replayed_discovery_datagram_redirects_no_traffic(jobs):
    settings = {"job.step_count": 5, "cluster.worker_count": 1, "cluster.stall_timeout_s": 25}
    job_file = jobs.write_job(create_script(), settings)
    address, datagrams = urlsplit(f"//{jobs.coordinator}"), {}
    preloading = {"command_prefix": PRELOAD_PREFIX}
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind((address.hostname, address.port))
        receiver.settimeout(TIMEOUT_S)
        host = jobs.start_node(job_file, "host", server_count=2, worker_count=1, **preloading)
        job = jobs.start_node(job_file, "coordinator", run_coordinator=True, **preloading)
        wait_for_imports(job)
        continue_launchers(host)
        launcher = psutil.Process(host.process.pid)
        while len(datagrams) < 4:  # The launcher, the servers and the worker.
            datagram, source = receiver.recvfrom(9000)
            # Other jobs may have used this port. A scan takes longer than a heartbeat's interval.
            if source not in datagrams and source in list_udp_addresses(launcher):
                datagrams[source] = datagram
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for source, destination in itertools.permutations(datagrams, 2):
            sender.sendto(datagrams[source], destination)
        continue_launchers(job)
        job.wait_for_exit(timeout_s=45)
    np.testing.assert_allclose(job.load_model()["weight"], 5, rtol=0.01)


def list_udp_addresses(launcher):
    addresses = []
    for process in [launcher, *launcher.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            addresses += [connection.laddr for connection in process.net_connections("udp4")]
    return addresses


def test_idle_metrics_connections_leave_descriptors_for_the_job(jobs):
    descriptor_limit = 128
    job_file = jobs.write_job(create_script(in_step=STOP_AT_MARKER), {"cluster.worker_count": 1})
    job = jobs.start_job(job_file, command_prefix=["prlimit", f"--nofile={descriptor_limit}"])
    job.wait_for_step(100)
    url = urlsplit(job.get_status()["metrics_url"])
    with contextlib.ExitStack() as connections:
        with contextlib.suppress(OSError):  # The endpoint may refuse connections.
            for _ in range(descriptor_limit):
                connections.enter_context(socket.create_connection((url.hostname, url.port), 5))
        (jobs.directory / "finish").touch()
        job.wait_for_exit(timeout_s=30)
    assert job.load_model()["weight"].min() > 99
