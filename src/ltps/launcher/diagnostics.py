"""The checks of `ltps doctor`."""

import os
import socket
from collections.abc import Iterator
from importlib import metadata
from importlib.util import find_spec
from typing import Literal, NamedTuple

import psutil

from ltps.config.schema import JobConfig
from ltps.launcher.addresses import find_source_host
from ltps.launcher.connection import NULL_SINK
from ltps.launcher.path_probe import PathMeasurement, PathProber
from ltps.launcher.traffic_estimate import TrafficEstimate
from ltps.link.interfaces import Address
from ltps.link.transport import socket_abi
from ltps.link.transport.datagram_socket import DEFAULT_BUFFER_SIZE
from ltps.link.transport.event_loop import EventLoop


class Finding(NamedTuple):
    level: Literal["ok", "warning", "error"]
    message: str


def _format_rate(bytes_per_s: float) -> str:
    return f"{bytes_per_s * 8 / 1e6:,.1f} Mbit/s"


def check_host() -> Iterator[Finding]:
    memory_gib = psutil.virtual_memory().available / 2**30
    yield Finding(
        "ok", f"host: {len(os.sched_getaffinity(0))} cores, {memory_gib:.1f} GiB available"
    )
    if find_spec("torch"):
        yield Finding("ok", f"PyTorch: {metadata.version('torch')}")
    else:
        yield Finding("warning", "PyTorch: not installed, so this host cannot run workers")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        for name, option, setting in (
            ("receive", socket.SO_RCVBUF, "net.core.rmem_max"),
            ("send", socket.SO_SNDBUF, "net.core.wmem_max"),
        ):
            probe.setsockopt(socket.SOL_SOCKET, option, DEFAULT_BUFFER_SIZE)
            size = probe.getsockopt(socket.SOL_SOCKET, option)
            message = f"socket {name} buffer: {size // 1024:,} KiB"
            if size >= DEFAULT_BUFFER_SIZE:
                yield Finding("ok", message)
            else:
                advice = f"`sysctl {setting}={DEFAULT_BUFFER_SIZE}` allows higher throughput"
                yield Finding("warning", f"{message}; {advice}")
        try:
            probe.setsockopt(socket_abi.SOL_UDP, socket_abi.UDP_SEGMENT, 0)
            probe.setsockopt(socket_abi.SOL_UDP, socket_abi.UDP_GRO, 1)
            yield Finding("ok", "UDP offload: GSO and GRO are available")
        except OSError:
            yield Finding("warning", "UDP offload: no GSO or GRO, so each datagram costs more CPU")


def describe_traffic(estimate: TrafficEstimate) -> Iterator[Finding]:
    yield Finding("ok", f"job.script: {estimate.compute_s * 1e3:.1f} ms of compute per step")
    for subject, size in (
        ("worker", estimate.worker_bytes),
        ("server", estimate.server_bytes),
        ("site link", estimate.site_link_bytes),
    ):
        if size:
            rate = _format_rate(size / estimate.compute_s)
            amount = f"about {rate} each way ({size / 1e6:.3g} MB per step)"
            yield Finding("ok", f"required bandwidth per {subject}: {amount}")


def _measure_path(config: JobConfig, secret: bytes, address: Address) -> PathMeasurement | None:
    address = socket.gethostbyname(address[0]), address[1]
    loop = EventLoop(config, secret, (find_source_host(address), 0), NULL_SINK)
    prober = PathProber(loop.network, address, loop.stop)
    loop.run(prober)
    loop.close()
    return prober.get_measurement()


def check_path(
    config: JobConfig, secret: bytes, address: Address, estimate: TrafficEstimate | None
) -> Iterator[Finding]:
    peer = f"{address[0]}:{address[1]}"
    cause = "check `ltps doctor --listen` on that host, the secret and the firewall"
    try:
        path = _measure_path(config, secret, address)
    except OSError as error:
        path, cause = None, str(error.strerror)
    if path is None:
        yield Finding("error", f"{peer}: unreachable; {cause}")
        return
    yield Finding("ok", f"{peer}: reachable, RTT {path.rtt_s * 1e3:.2f} ms")
    if path.mtu < config.transport.mtu:
        advice = f"below transport.mtu = {config.transport.mtu}; jobs will send smaller datagrams"
        yield Finding("warning", f"{peer}: MTU {path.mtu} is {advice}")
    else:
        yield Finding("ok", f"{peer}: MTU {path.mtu} passes")
    for direction, loss, rate in zip(
        ("to", "from"), path.loss_fractions, path.bytes_per_s, strict=True
    ):
        message = f"loss {direction} {peer}: {loss:.1%}"
        if loss > config.sync.loss_limit:
            yield Finding("error", f"{message} exceeds sync.loss_limit = {config.sync.loss_limit}")
        else:
            yield Finding("ok", message)
        yield _check_bandwidth(f"bandwidth {direction} {peer}", rate, config, estimate)


def _check_bandwidth(
    subject: str, bytes_per_s: float, config: JobConfig, estimate: TrafficEstimate | None
) -> Finding:
    message = f"{subject}: {_format_rate(bytes_per_s)}"
    if not bytes_per_s:
        return Finding("error", message)
    if estimate is None:
        return Finding("ok", message)
    transfer_s = (estimate.site_link_bytes or estimate.server_bytes) / bytes_per_s
    traffic = "site link" if estimate.site_link_bytes else "server"
    message += f", so one step's traffic of a {traffic} takes {transfer_s * 1e3:,.1f} ms"
    deadline_ms = config.sync.step_deadline_ms
    if deadline_ms and transfer_s * 1e3 > deadline_ms:
        return Finding("error", f"{message}, more than sync.step_deadline_ms = {deadline_ms:g}")
    if transfer_s > estimate.compute_s:
        return Finding("warning", f"{message}, more than its compute")
    return Finding("ok", message)
