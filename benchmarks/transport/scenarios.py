"""Congestion control scenarios on kernel queues. Requires root.

Usage: python -m benchmarks.transport.scenarios SCENARIO [options]. Prints one JSON line per run.
"""

import argparse
import json
import os
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from benchmarks.testbed import Testbed
from benchmarks.transport.processes import (
    STOCK_BUFFER_SIZE,
    enter_namespace,
    plan_traffic,
    run_processes,
)
from benchmarks.transport.traffic import (
    BULK_PROCESSES,
    FRAME_BITS,
    INCAST_PROCESSES,
    NARROW_STEP_PROCESSES,
    SATURATING_PROCESSES,
    WIDE_LINK_PROCESSES,
    WIDE_STEP_PROCESSES,
    ProcessResult,
    ProcessSpec,
    Traffic,
    compute_rate_mbit,
    create_site_link_processes,
    summarize_rounds,
)
from ltps.link.interfaces import Priority
from ltps.link.transport.udp_endpoint import DEFAULT_BUFFER_SIZE

Figures = dict[str, float]


def create_testbed(options: argparse.Namespace, host_count: int, **topology: int) -> Testbed:
    return Testbed(
        f"link{os.getpid()}", host_count, buffer_kb=options.queue_kb, mtu=options.mtu, **topology
    )


def measure_traffic(
    options: argparse.Namespace,
    testbed: Testbed,
    processes: list[ProcessSpec],
    period_s: float,
    on_start: Callable[[], None] | None = None,
) -> tuple[list[ProcessResult], Figures]:
    buffer_size = STOCK_BUFFER_SIZE if options.stock_buffers else DEFAULT_BUFFER_SIZE
    round_count = round(options.duration_s / period_s)
    traffic = Traffic(processes, period_s, round_count, options.mtu)
    with testbed:
        testbed.set_loss(options.loss_percent)
        results = run_processes(testbed, plan_traffic(traffic, buffer_size), on_start)
        kernel_counters = testbed.read_counters()
    counters = [result.counters for result in results if result.counters]
    sent_count = sum(counter.sent_datagram_count for counter in counters)
    return results, {
        "queue_drop_percent": 100 * kernel_counters["queue_dropped_packets"] / sent_count,
        "socket_drop_percent": 100 * kernel_counters["UdpRcvbufErrors"] / sent_count,
        "process0_cpu_ms_per_round": 1e3 * counters[0].cpu_s / round_count,
    }


def run_site_link(options: argparse.Namespace) -> Figures:
    """Two servers per site exchange 1.6 MB per direction and round at 200 Mbit/s: 64 ms."""
    processes = create_site_link_processes(options.blocking_ms / 1e3)
    if options.bulk:
        processes += BULK_PROCESSES
    testbed = create_testbed(options, 4, site_count=2, site_mbit=200)
    results, figures = measure_traffic(options, testbed, processes, 0.1)
    figures["bulk_mbit"] = compute_rate_mbit(results[5:], 0, options.duration_s)
    return summarize_rounds(results) | figures


def run_wide_site_link(options: argparse.Namespace) -> Figures:
    """21 servers send 30 MB per round to 21 others through a 1 Gbit/s link: 240 ms."""
    testbed = create_testbed(options, 2, site_count=2, site_mbit=1000)
    results, figures = measure_traffic(options, testbed, WIDE_LINK_PROCESSES, 0.4)
    return summarize_rounds(results) | figures


def measure_steps(
    options: argparse.Namespace, processes: list[ProcessSpec], site_mbit: int, period_s: float
) -> Figures:
    testbed = create_testbed(options, 2, site_count=2, site_mbit=site_mbit)
    results, figures = measure_traffic(options, testbed, processes, period_s)
    figures["background_p50_ms"] = summarize_rounds(results, Priority.ROWS)["round_p50_ms"]
    return summarize_rounds(results) | figures


def run_step(options: argparse.Namespace) -> Figures:
    """Two servers on 200 Mbit/s send two critical bursts of 4.6 ms, then rows for 41 ms."""
    return measure_steps(options, NARROW_STEP_PROCESSES, 200, 0.1)


def run_wide_step(options: argparse.Namespace) -> Figures:
    """21 servers on 2.5 Gbit/s send two critical bursts of 10.7 ms, then rows for 43 ms."""
    return measure_steps(options, WIDE_STEP_PROCESSES, 2500, 0.2)


def run_in_site(options: argparse.Namespace) -> Figures:
    """One process sends 3 MB per round to two others on unlimited links."""
    processes = [ProcessSpec(0, (1, 2), 1000), ProcessSpec(1), ProcessSpec(2)]
    testbed = create_testbed(options, 3, site_count=1)
    results, figures = measure_traffic(options, testbed, processes, 0.075)
    return summarize_rounds(results) | figures


def run_incast(options: argparse.Namespace) -> Figures:
    """512 processes send 48 KB each at the same moment to one behind a 1 Gbit/s port."""
    testbed = create_testbed(options, 33, site_count=3, host_mbit=1000)
    results, figures = measure_traffic(options, testbed, INCAST_PROCESSES, 0.4)
    figures = summarize_rounds(results) | figures
    received_count = sum(count for _, count in results[0].arrivals)
    received_fraction = received_count / (512 * 34 * round(options.duration_s / 0.4))
    figures["chunk_loss_percent"] = 100 * (1 - received_fraction)
    round_bits = received_fraction * 512 * 34 * FRAME_BITS
    figures["rate_mbit"] = round_bits / figures["round_p50_ms"] / 1e3
    return figures


def run_exchange(options: argparse.Namespace) -> Figures:
    """One server and 171 workers exchange 100 chunks per pair on 1 Gbit/s ports: 207 ms."""
    server = ProcessSpec(0, tuple(range(1, 172)), 100, blocking_s=options.blocking_ms / 1e3)
    workers = [ProcessSpec(1 + index // 8, (0,), 100) for index in range(171)]
    testbed = create_testbed(options, 23, site_count=1, host_mbit=1000)
    results, figures = measure_traffic(options, testbed, [server, *workers], 0.4)
    return summarize_rounds(results) | figures


def run_capacity_change(options: argparse.Namespace) -> Figures:
    """Two senders saturate a link that changes from 200 to 100 and back to 200 Mbit/s."""
    testbed = create_testbed(options, 2, site_count=2, site_mbit=200)
    phase_s = options.duration_s / 3

    def change_capacity() -> None:
        for rate_mbit in (100, 200):
            time.sleep(phase_s)
            testbed.set_site_rate(rate_mbit)

    results, figures = measure_traffic(options, testbed, SATURATING_PROCESSES, 0.1, change_capacity)
    return {
        f"{name}_mbit": compute_rate_mbit(results, index * phase_s + 0.2, (index + 1) * phase_s)
        for index, name in enumerate(("full", "halved", "restored"))
    } | figures


def measure_tcp_rate_mbit(testbed: Testbed, algorithm: str, duration_s: float) -> float:
    """Return the goodput of one TCP flow from host 0 to host 1."""

    def create_socket(host: int) -> socket.socket:
        enter_namespace(testbed, host)
        return socket.socket()

    def count_received_bytes(listener: socket.socket) -> int:
        with listener.accept()[0] as connection:
            return sum(map(len, iter(lambda: connection.recv(2**20), b"")))

    with ThreadPoolExecutor(1) as executor:
        client, listener = executor.map(create_socket, (0, 1))
        with client, listener:
            listener.bind((testbed.get_address(1), 0))
            listener.listen()
            received_size = executor.submit(count_received_bytes, listener)
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
            start_time = time.monotonic()
            client.connect(listener.getsockname())
            while time.monotonic() < start_time + duration_s:
                client.sendall(bytes(65536))
            client.shutdown(socket.SHUT_WR)
            return received_size.result() * 8e-6 / (time.monotonic() - start_time)


def run_competing_tcp(options: argparse.Namespace) -> Figures:
    """Two senders saturate a 200 Mbit/s link; one TCP flow joins after a second."""
    testbed = create_testbed(options, 2, site_count=2, site_mbit=200)
    rates: Figures = {}

    def run_tcp() -> None:
        time.sleep(1)
        rates["tcp_mbit"] = measure_tcp_rate_mbit(testbed, options.tcp, options.duration_s - 2)

    results, figures = measure_traffic(options, testbed, SATURATING_PROCESSES, 0.1, run_tcp)
    return rates | {"ltps_mbit": compute_rate_mbit(results, 1, options.duration_s - 1)} | figures


SCENARIOS = {
    "site-link": run_site_link,
    "wide-site-link": run_wide_site_link,
    "step": run_step,
    "wide-step": run_wide_step,
    "in-site": run_in_site,
    "incast": run_incast,
    "exchange": run_exchange,
    "capacity-change": run_capacity_change,
    "competing-tcp": run_competing_tcp,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--run-count", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=12)
    parser.add_argument("--loss-percent", type=float, default=0)
    parser.add_argument("--queue-kb", type=int, default=256)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--stock-buffers", action="store_true", help="208 KiB socket buffers")
    parser.add_argument("--blocking-ms", type=float, default=0, help="block servers every round")
    parser.add_argument("--bulk", action="store_true", help="site-link: add a checkpoint flow")
    parser.add_argument("--tcp", default="cubic", help="competing-tcp: its congestion control")
    options = parser.parse_args()
    for _ in range(options.run_count):
        figures = SCENARIOS[options.scenario](options)
        print(json.dumps({name: round(value, 2) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
