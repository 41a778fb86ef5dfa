"""Measures the CPU time of log collection and the live monitor under the `full` job's events.

    python -m benchmarks.log_collection --duration-s 60

One process per host writes synthetic events and ships them over loopback, as a launcher does.
"""

import argparse
import contextlib
import functools
import gzip
import io
import multiprocessing
import os
import random
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from ltps.analysis.summary_file import read_saved_summary
from ltps.config.loading import load_config
from ltps.launcher.connection import NULL_SINK, run_in_background
from ltps.launcher.fault_state import FaultState
from ltps.launcher.log_shipping import LogBatch, LogCollector, LogShipper
from ltps.launcher.output import TracebackPrinter, run_monitor
from ltps.link.interfaces import Peer, Priority
from ltps.link.transport.event_loop import EventLoop
from ltps.logs import exchange_events as events
from ltps.logs import segments
from ltps.logs.base import Event
from ltps.logs.control_events import GenerationStarted, JobStarted
from ltps.logs.event_log import EventWriter, read_events
from ltps.logs.link_events import TransportCounters
from ltps.logs.training_events import MetricsLogged

CONFIG = load_config("full")
SITES = CONFIG.cluster.sites
SECRET = os.urandom(32)
STEP_S = 0.4
WARM_UP_S = 10
SERVER_COUNT = WORKER_HOST_COUNT = 64
WORKERS_PER_HOST = 8
STEPS_PER_COUNTER_EVENT = 5


def create_closed_step(hop: str, shard: int, step: int, sites: list[str]) -> Event:
    counts = [
        events.SiteCounts(site, 900, 0, *[random.randrange(10, 26)] * 2, []) for site in sites
    ]
    groups = [events.MessageGroup(site, step, "worker", [(0, 170)], 900, 882) for site in sites]
    interval_ms, fraction = random.gauss(400, 10), random.gauss(0.02, 0.003)
    arguments = interval_ms, fraction, fraction, None, 512, counts, groups, 2646, step, 0, 0, 1
    return events.StepClosed(hop, 1, shard, step, *arguments)


def create_events(role: str, index: int, site: str, step: int) -> Iterator[Event]:
    count = step + 1
    account = events.GradientAccount(
        *(count * value for value in (9000, 9000, 0, 0, 0, 1000, 0, 980, 1000))
    )
    if role == "worker":
        times_ms = random.gauss(400, 10), random.gauss(40, 5)
        yield events.WorkerStep(1, step, index, *times_ms, step, step, account)
        yield MetricsLogged(step, "training", {"loss": random.random()})
    elif role == "relay":
        yield create_closed_step("relay", -1, step, [site])
        yield events.GradientForwarded(1, -1, step, account)
    else:
        yield create_closed_step("shard", index, step, SITES)
        for shard in (index + 21) % SERVER_COUNT, (index + 42) % SERVER_COUNT:
            yield create_closed_step("aggregator", shard, step, [site])
            yield events.GradientForwarded(1, shard, step, account)
    if (step + index) % STEPS_PER_COUNTER_EVENT == 0:
        sent_bytes = dict.fromkeys(SITES, count * 10**6)
        yield TransportCounters(count * 2000, count * 2000, sent_bytes, 0, 0, {}, count / 9, 2**30)


class ShippingNode:
    def __init__(self, loop: EventLoop, directory: Path, collector: Peer) -> None:
        self._network = loop.network
        self._network.set_identity(Peer(loop.network.peer_id, loop.address, "launcher", 1, "a"))
        self._network.add_peer(collector)
        send_batch = functools.partial(self._send_batch, collector)
        self._shipper = LogShipper(directory, FaultState(None), send_batch, time.monotonic())

    def _send_batch(self, collector: Peer, batch: LogBatch, now: float) -> None:
        self._network.send_message(collector.peer_id, batch, Priority.BULK)

    def handle_message(self, source, message, now: float) -> None:
        self._shipper.handle_acknowledgment(message, now)

    def poll(self, now: float) -> float:
        return self._shipper.poll(now, is_finishing=False)


class CollectingNode:
    def __init__(self, loop: EventLoop, directory: Path) -> None:
        self._network = loop.network
        self._collector = LogCollector(directory, CONFIG.logs.get_max_bytes(), FaultState(None))

    def handle_message(self, source, message, now: float) -> None:
        reply = self._collector.store_batch(source, message, now)
        self._network.send_message(source, reply, Priority.BULK)

    def poll(self, now: float) -> float:
        return now + 1


def run_host(host: int, root: Path, peers: multiprocessing.SimpleQueue, step_count: int) -> None:
    collector, start_time = peers.get()
    index, directory = host % SERVER_COUNT, root / f"host-{host}"
    site = SITES[index * len(SITES) // SERVER_COUNT]
    workers = [("worker", index * WORKERS_PER_HOST + i) for i in range(WORKERS_PER_HOST)]
    nodes = [("server", index)] if host < SERVER_COUNT else [("relay", index), *workers]
    writers = {node: EventWriter(directory, "{}:{}".format(*node), site) for node in nodes}
    time.sleep(random.random())
    loop = EventLoop(CONFIG, SECRET, ("127.0.0.1", 0), NULL_SINK)
    with run_in_background(loop, ShippingNode(loop, directory, collector)):
        for step in range(step_count):
            time.sleep(max(0, start_time + step * STEP_S - time.monotonic()))
            for node, writer in writers.items():
                for event in create_events(*node, site, step):
                    writer.emit(event)
        time.sleep(4)


def read_cpu_times() -> dict[str, float]:
    names = {thread.native_id: thread.name for thread in threading.enumerate()}
    threads = psutil.Process().threads()
    times = {names.get(thread.id): thread.user_time + thread.system_time for thread in threads}
    return {
        "collector": times["event-loop"],
        "monitor": times["monitor"],
        "total": time.process_time(),
    }


def measure_rotation_time(output_directory: Path) -> float:
    """Return the CPU time that rotating the collected lines takes, which a short run omits."""
    data = b"".join(path.read_bytes() for path in output_directory.glob("logs/*/*.jsonl"))
    path, start_time = output_directory / "segment.gz", time.thread_time()
    for start in range(0, len(data), segments.SEGMENT_BYTES):
        segments._write_compressed(path, data[start : start + segments.SEGMENT_BYTES])
        gzip.decompress(path.read_bytes())  # As the monitor does for the segment's last lines.
    return time.thread_time() - start_time


def measure_collection(root: Path, duration_s: float) -> None:
    context, output_directory = multiprocessing.get_context("fork"), root / "output"
    peers, step_count = context.SimpleQueue(), round((WARM_UP_S + duration_s) / STEP_S)
    hosts = [
        context.Process(target=run_host, args=(host, root, peers, step_count), daemon=True)
        for host in range(SERVER_COUNT + WORKER_HOST_COUNT)
    ]
    for host in hosts:
        host.start()
    coordinator = EventWriter(output_directory, "coordinator:0", SITES[0])
    coordinator.emit(JobStarted(CONFIG.model_dump(mode="json")))
    coordinator.emit(GenerationStarted(1, 0, None, "start", list(range(SERVER_COUNT))))
    loop = EventLoop(CONFIG, SECRET, ("127.0.0.1", 0), NULL_SINK)
    identity = Peer(loop.network.peer_id, loop.address, "launcher", 0, "a")
    loop.network.set_identity(identity)
    with (
        contextlib.redirect_stdout(io.StringIO()),
        run_monitor(CONFIG, output_directory, TracebackPrinter()),
        run_in_background(loop, CollectingNode(loop, output_directory)),
    ):
        start_time = time.monotonic()
        for _ in hosts:
            peers.put((identity, start_time))
        time.sleep(WARM_UP_S)
        before = read_cpu_times()
        time.sleep(duration_s)
        after = read_cpu_times()
        for host in hosts:
            host.join()
    written_count = sum(1 for directory in root.glob("host-*") for _ in read_events(directory))
    positions = read_saved_summary(output_directory).get_positions()
    observed_count = sum(sequence + 1 for sequence in positions.values()) - 2
    print(f"{written_count / step_count / STEP_S:,.0f} events/s")
    print(f"the monitor observed {observed_count:,} of {written_count:,} events")
    cores = {name: (after[name] - before[name]) / duration_s for name in before}
    cores["rotation"] = measure_rotation_time(output_directory) / (step_count * STEP_S)
    cores["total"] = cores.pop("total") + cores["rotation"]
    print("cores:", ", ".join(f"{name} {value:.3f}" for name, value in cores.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, default=60)
    with tempfile.TemporaryDirectory(prefix="ltps-logs-") as root:
        measure_collection(Path(root), parser.parse_args().duration_s)


if __name__ == "__main__":
    main()
