"""The checks of `ltps doctor`."""

import functools
import math
import os
import socket
import timeit
from collections.abc import Iterator
from importlib import metadata
from importlib.util import find_spec
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np
import psutil

from ltps import cgroups
from ltps.analysis.deadline_advice import describe_deadline
from ltps.analysis.series import DurationHistogram, Quantiles
from ltps.analysis.summary_file import load_summary
from ltps.checkpoint.score import BEST_DIRECTORY_NAME
from ltps.config.schema import JobConfig
from ltps.exchange.hop.step_timer import MIN_AUTOMATIC_TIMEOUT_S
from ltps.exchange.rewind_limits import can_use_standby_copies
from ltps.launcher.addresses import find_source_host, resolve_name
from ltps.launcher.connection import NULL_SINK
from ltps.launcher.path_probe import PathMeasurement, PathProber
from ltps.launcher.traffic_estimate import TrafficEstimate
from ltps.link.interfaces import Address
from ltps.link.native import encrypt_and_verify
from ltps.link.transport import socket_abi
from ltps.link.transport.event_loop import EventLoop
from ltps.link.transport.udp_endpoint import DEFAULT_BUFFER_SIZE
from ltps.logs.event_log import list_logs
from ltps.server import standby
from ltps.tensors.memory_limit import has_free_memory, read_memory_limit
from ltps.tensors.model import ModelSpec, ParameterSpec
from ltps.tensors.optimizers import get_slot_count

DATAGRAM_BYTES = 1472
MAX_ENCRYPTION_TIME_S = 8e-6
"""A datagram takes about 1 µs with AES instructions, and tens without."""
MAX_PROCESS_BYTES_PER_S = ASSUMED_SITE_BYTES_PER_S = 10e9 / 8
THREADS_PER_PROCESS = 12


class Finding(NamedTuple):
    level: Literal["ok", "warning", "error"]
    message: str


def _format_rate(bytes_per_s: float) -> str:
    return f"{bytes_per_s * 8 / 1e6:,.1f} Mbit/s"


def _check_resources() -> Iterator[Finding]:
    core_count, core_limit = len(os.sched_getaffinity(0)), cgroups.read_core_limit()
    memory = read_memory_limit()
    message = f"host: {core_limit:g} cores, {memory.available_bytes / 2**30:.1f} GiB available"
    if memory.total_bytes < psutil.virtual_memory().total:
        message += f" within a cgroup limit of {memory.total_bytes / 2**30:.1f} GiB"
    yield Finding("ok", message)
    if core_limit < core_count:
        yield Finding(
            "warning",
            f"cgroup CPU quota: {core_limit:g} of {core_count} cores; with more workers and "
            "servers than that, the kernel pauses all of them in every period",
        )
    if (thread_limit := cgroups.read_thread_limit()) < THREADS_PER_PROCESS * (core_limit + 2):
        advice = f"each worker or server needs about {THREADS_PER_PROCESS}"
        yield Finding("warning", f"cgroup pids.max: {thread_limit:g} threads; {advice}")


def measure_encryption_time() -> float:
    """Return the seconds that encrypting one full datagram takes."""
    key, message, output = (
        np.zeros(size, np.uint8) for size in (16, DATAGRAM_BYTES, DATAGRAM_BYTES + 32)
    )
    encrypt = functools.partial(encrypt_and_verify, key, key, message, output)
    return min(timeit.repeat(encrypt, number=20, repeat=50)) / 20 / 3  # It also decrypts twice.


def _check_encryption() -> Finding:
    duration_s = measure_encryption_time()
    message = f"encryption: {duration_s * 1e6:.1f} µs per datagram"
    if duration_s <= MAX_ENCRYPTION_TIME_S:
        return Finding("ok", message)
    return Finding(
        "warning",
        f"{message}, which limits a process to {_format_rate(DATAGRAM_BYTES / duration_s)}; "
        "AES runs in software, so expose the CPU's AES and AVX instructions to this machine",
    )


def _estimate_process_rate() -> tuple[float, str]:
    """Return the bytes per second that a process can send here, and what limits them."""
    interfaces = [
        item for name, item in psutil.net_if_stats().items() if item.isup and name != "lo"
    ]
    interface_mbit = max((item.speed for item in interfaces), default=0)
    return min(
        (interface_mbit * 1e6 / 8 or math.inf, "this host's network interface"),
        (DATAGRAM_BYTES / measure_encryption_time(), "encryption on this host"),
        (MAX_PROCESS_BYTES_PER_S, "one process"),
    )


def check_host() -> Iterator[Finding]:
    yield from _check_resources()
    yield _check_encryption()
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


def _list_transfers(
    config: JobConfig, estimate: TrafficEstimate
) -> list[tuple[str, float, tuple[float, str]]]:
    """Return each sender, its bytes per step, and its bytes per second with what limits them."""
    process_limit = _estimate_process_rate()
    site_limit = ASSUMED_SITE_BYTES_PER_S, "an assumed link; measure it with --peer"
    if site_rate_mbit := config.transport.site_rate_mbit:
        site_limit = site_rate_mbit * 1e6 / 8, "transport.site_rate_mbit"
    return [
        ("worker", estimate.worker_bytes, process_limit),
        ("server", estimate.server_bytes, process_limit),
        ("site link", estimate.site_link_bytes, site_limit),
    ]


def check_traffic(config: JobConfig, estimate: TrafficEstimate) -> Iterator[Finding]:
    yield Finding("ok", f"job.script: {estimate.compute_s * 1e3:.1f} ms of compute per step")
    if overlap := estimate.overlap.describe_overlap(estimate.compute_s * 1e3):
        yield Finding("ok", f"overlap: {overlap}")
    for subject, size, (bytes_per_s, source) in _list_transfers(config, estimate):
        if size:
            message = (
                f"required bandwidth per {subject}: about {_format_rate(size / estimate.compute_s)}"
                f" each way ({size / 1e6:.3g} MB per step); at {_format_rate(bytes_per_s)} "
                f"(the limit of {source}), that"
            )
            yield _check_transfer_time(message, size / bytes_per_s, config, estimate)
    if estimate.movable_link_bytes:
        fraction = estimate.movable_link_bytes / estimate.site_link_bytes
        message = (
            f"learned homes: {fraction:.0%} of a site link's traffic is table rows; each of them "
            "stops crossing the links once it has moved to the only site that uses it"
        )
        yield Finding("ok", message)


def _count_state_bytes(model: ModelSpec, parameter: ParameterSpec) -> int:
    """Return the size of the values and their optimizer state, without indexes."""
    shape, group_index = parameter.shape, parameter.group_index
    if parameter.dynamic:
        shape = parameter.dynamic.max_row_count or 0, shape[1]
    value_count = math.prod(shape)
    if group_index is None:
        return 4 * value_count
    group = model.groups[group_index]
    slot_size = math.prod(shape[:1]) if group.optimizer == "rowwise_adagrad" else value_count
    return 4 * (value_count + slot_size * get_slot_count(group.optimizer, group.options))


def check_server_memory(config: JobConfig, model: ModelSpec) -> Finding:
    """Compare what one server needs with this host's memory."""
    shard_count, server_count = config.cluster.shard_count, config.cluster.get_server_count()
    model_bytes = sum(_count_state_bytes(model, parameter) for parameter in model.parameters)
    size = model_bytes * math.ceil(shard_count / server_count) // shard_count
    has_copies = server_count > 1 and can_use_standby_copies(config, model)
    copy_size = standby.COPY_MEMORY_FACTOR * size if has_copies else 0
    message = f"memory per server: about {size / 2**20:,.0f} MiB for its shards"
    if has_copies:
        message += f", and {copy_size / 2**20:,.0f} MiB for standby copies and undo logs"
    if any(item.dynamic and not item.dynamic.max_row_count for item in model.parameters):
        message += ", without the rows of dynamic tables that have no max_row_count"
    if size > read_memory_limit().available_bytes:
        return Finding("warning", f"{message}; the shards do not fit on this host")
    if copy_size > standby.NEGLIGIBLE_BYTES and not has_free_memory(
        standby.MIN_FREE_MEMORY_FRACTION, size + copy_size
    ):
        advice = "on this host it would refuse the copies, and a lost server would cost a rollback"
        return Finding("warning", f"{message}; {advice}")
    return Finding("ok", message)


def check_deadline(
    config: JobConfig, estimate: TrafficEstimate | None, earlier_run: Path | None
) -> Iterator[Finding]:
    """Recommend a deadline from an earlier run's step times, or else from the dry run's."""
    source = config.job.initial_checkpoint
    directory = earlier_run or (source if isinstance(source, Path) else None)
    if directory and not earlier_run and directory.name == BEST_DIRECTORY_NAME:
        directory = directory.parent
    if directory and list_logs(directory):
        times = load_summary(directory).step_times["all"].get_quantiles()
        if times.max is not None:
            yield _judge_deadline(config, f"the logs of {directory}", times, times.max)
            return
        yield Finding("warning", f"deadline: the logs of {directory} have no step times")
    if estimate:
        yield _estimate_deadline(config, estimate)


def _estimate_deadline(config: JobConfig, estimate: TrafficEstimate) -> Finding:
    """A dry run has no exchange, so add the push, the pull and the time to repair their loss."""
    transfer_s = max(size / limit[0] for _, size, limit in _list_transfers(config, estimate))
    exchange_s = 2 * transfer_s + MIN_AUTOMATIC_TIMEOUT_S
    histogram = DurationHistogram()
    for duration_s in estimate.durations_s:
        histogram.add((duration_s + exchange_s) * 1e3)
    source = (
        f"{len(estimate.durations_s)} steps of the script plus an assumed exchange of "
        f"{exchange_s * 1e3:.0f} ms (--earlier-run measures it)"
    )
    return _judge_deadline(
        config, source, histogram.get_quantiles(), max(estimate.durations_s) * 1e3
    )


def _judge_deadline(config: JobConfig, source: str, times: Quantiles, longest_ms: float) -> Finding:
    """`longest_ms` is the longest measured time, without any assumed part of `times`."""
    message = f"deadline, from {source}: {describe_deadline(times)}"
    if (deadline_ms := config.sync.step_deadline_ms) and deadline_ms < longest_ms:
        return Finding("warning", f"{message}; the job's {deadline_ms:g} would be missed")
    return Finding("ok", message)


def _measure_path(config: JobConfig, secret: bytes, address: Address) -> PathMeasurement | None:
    address = resolve_name(address[0]), address[1]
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
    message += f", so one step's traffic of a {traffic}"
    return _check_transfer_time(message, transfer_s, config, estimate)


def _check_transfer_time(
    subject: str, transfer_s: float, config: JobConfig, estimate: TrafficEstimate
) -> Finding:
    message = f"{subject} takes {transfer_s * 1e3:,.1f} ms"
    deadline_ms = config.sync.step_deadline_ms
    if deadline_ms and transfer_s * 1e3 > deadline_ms:
        return Finding("error", f"{message}, more than sync.step_deadline_ms = {deadline_ms:g}")
    if transfer_s > estimate.compute_s:
        return Finding("warning", f"{message}, more than its compute")
    return Finding("ok", message)
