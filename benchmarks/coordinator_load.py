"""Measures the CPU time of a coordinator with many sessions on real sockets.

python -m benchmarks.coordinator_load --worker-count 2048 --server-count 120 --launcher-count 248

The other nodes are threads that run the control plane of a started generation, without steps.
"""

import multiprocessing
import os
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import numpy as np
import typer

from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.store import CheckpointStore
from ltps.config.schema import JobConfig
from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.coordinator.metadata_sqlite import SqliteMetadataStore
from ltps.coordinator.node import Coordinator
from ltps.launcher.addresses import LOOPBACK_HOST, find_free_port
from ltps.link.interfaces import Node, NodeContext, Role
from ltps.link.transport import stalls
from ltps.link.transport.event_loop import EventLoop
from ltps.logs.base import Event
from ltps.server.node import ServerNode
from ltps.simulation import create_config
from ltps.tensors.model import GroupSpec, ModelSpec, ParameterSpec
from ltps.worker.control import WorkerControl
from tests.support.jobs import wait_until

NODES_PER_PROCESS = 24
MODEL = ModelSpec((ParameterSpec("weight", (64,), 0),), (GroupSpec("sgd", {"lr": 0.1}),))


class EventCounter(Counter[str]):
    def emit(self, event: Event) -> None:
        self[type(event).__name__] += 1

    def set_node_name(self, name: str) -> None:
        """Events are only counted."""


class Testbed:
    def __init__(self, config: JobConfig, directory: Path) -> None:
        self.events = EventCounter()
        self._config = config
        self._directory = directory
        self._secret = os.urandom(32)
        self._address = (LOOPBACK_HOST, find_free_port())

    def start_node(self, role: Role, index: int) -> EventLoop:
        address = self._address if role == "coordinator" else (LOOPBACK_HOST, 0)
        loop = EventLoop(self._config, self._secret, address, self.events)
        site, host_id = "abc"[index % 3], f"{role}-host-{index}"
        context = NodeContext(
            self._config,
            loop.network,
            loop.executor,
            self.events,
            [self._address],
            site,
            host_id,
            0,
            flows=loop.network if role == "server" else None,
        )
        threading.Thread(
            target=loop.run, args=[self._create_node(role, context)], daemon=True
        ).start()
        return loop

    def run_nodes(self, nodes: list[tuple[Role, int]]) -> None:
        os.nice(10)
        stalls._WATCHDOG_INTERVAL_S = 3600  # The watchdogs would only compete for the GIL.
        time.sleep(1)
        for role, index in nodes:
            self.start_node(role, index)
        threading.Event().wait()

    def _create_node(self, role: Role, context: NodeContext) -> Node:
        if role == "coordinator":
            return Coordinator(context, SqliteMetadataStore(self._directory / "metadata.sqlite"))
        if role == "server":
            return ServerNode(
                context, CheckpointStore(LocalFileSystem(), self._directory / context.host_id)
            )
        if role == "launcher":
            return CoordinatorClient(context)
        worker = WorkerControl(context)
        worker.declare_model(MODEL, {"weight": np.zeros(64, np.float32)}, "global")
        return worker


def run_benchmark(
    worker_count: int = 512,
    server_count: int = 64,
    launcher_count: int = 128,
    duration_s: float = 10,
) -> None:
    settings = {
        "cluster.worker_count": worker_count,
        "cluster.shard_count": server_count,
        "cluster.failure_timeout_s": 3,
        "cluster.stall_timeout_s": 300,
        "checkpoint.interval_s": 60,
    }
    counts: dict[Role, int] = {
        "worker": worker_count,
        "server": server_count,
        "launcher": launcher_count,
    }
    nodes = [(role, index) for role, count in counts.items() for index in range(count)]
    process_count = 1 + len(nodes) // NODES_PER_PROCESS
    with tempfile.TemporaryDirectory() as directory:
        testbed, start = Testbed(create_config(settings), Path(directory)), time.monotonic()
        for index in range(process_count):
            arguments = [nodes[index::process_count]]
            multiprocessing.get_context("fork").Process(
                target=testbed.run_nodes, args=arguments, daemon=True
            ).start()
        start_cpu_s = time.process_time()
        loop = testbed.start_node("coordinator", 0)
        wait_until(lambda: testbed.events["GenerationStarted"])
        cpu_s = time.process_time() - start_cpu_s
        print(f"started after {time.monotonic() - start:.1f} s and {cpu_s:.1f} CPU seconds")
        time.sleep(duration_s / 2)
        start_cpu_s = time.process_time()
        time.sleep(duration_s)
        load = (time.process_time() - start_cpu_s) / duration_s
        print(f"{load:.1%} of a core, {testbed.events['NodeLost']} nodes lost")
        loop.stop()


if __name__ == "__main__":
    typer.run(run_benchmark)
