"""Runs nodes on real event loops in testbed namespaces."""

import ctypes
import gc
import multiprocessing
import time
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.connection import Connection

from benchmarks.testbed import Testbed
from benchmarks.transport.traffic import ProcessResult, Traffic, TrafficNode
from ltps.config.schema import JobConfig
from ltps.link.interfaces import Node, Peer, Role
from ltps.link.transport.udp_endpoint import DEFAULT_BUFFER_SIZE
from ltps.link.transport.event_loop import EventLoop

STOCK_BUFFER_SIZE = 212992


@dataclass(frozen=True)
class ProcessPlan:
    config: JobConfig
    hosts: list[int]
    roles: list[Role]
    create_node: Callable[[EventLoop, Peer, list[Peer], float, ProcessResult], Node]
    """Called in each process with its loop, its identity, all peers and the start time."""
    buffer_size: int = DEFAULT_BUFFER_SIZE


def enter_namespace(testbed: Testbed, host: int) -> None:
    with open(f"/run/netns/{testbed.get_host_namespace(host)}") as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0):
            raise OSError(ctypes.get_errno(), f"setns failed for host={host}")


def _run_process(testbed: Testbed, plan: ProcessPlan, index: int, pipe: Connection) -> None:
    host = plan.hosts[index]
    enter_namespace(testbed, host)
    result = ProcessResult()
    address = (testbed.get_address(host), 0)
    loop = EventLoop(plan.config, b"", address, result, buffer_size=plan.buffer_size)
    site = str(host % testbed.site_count)
    identity = Peer(loop.network.peer_id, loop.address, plan.roles[index], index, site)
    loop.network.set_identity(identity)
    pipe.send(identity)
    peers = pipe.recv()
    pipe.send(None)
    start_time = pipe.recv()
    node = plan.create_node(loop, identity, peers, start_time, result)
    loop.run(node)
    pipe.send(result)


def run_processes(
    testbed: Testbed, plan: ProcessPlan, on_start: Callable[[], None] | None = None
) -> list[ProcessResult]:
    """Run the nodes until each stops its loop. `on_start` runs here at the start time."""
    context = multiprocessing.get_context("fork")
    pipes, processes = [], []
    gc.freeze()
    try:
        for index in range(len(plan.hosts)):
            pipe, child_pipe = context.Pipe()
            arguments = (testbed, plan, index, child_pipe)
            processes.append(context.Process(target=_run_process, args=arguments, daemon=True))
            processes[-1].start()
            child_pipe.close()
            pipes.append(pipe)
        peers = [pipe.recv() for pipe in pipes]
        for pipe in pipes:
            pipe.send(peers)
        for pipe in pipes:
            pipe.recv()
        start_time = time.monotonic() + 0.5 + len(peers) / 300
        for pipe in pipes:
            pipe.send(start_time)
        if on_start is not None:
            time.sleep(max(start_time - time.monotonic(), 0))
            on_start()
        return [pipe.recv() for pipe in pipes]
    finally:
        for process in processes:
            process.kill()
            process.join()


def plan_traffic(traffic: Traffic, buffer_size: int) -> ProcessPlan:
    def create_node(
        loop: EventLoop, identity: Peer, peers: list[Peer], start_time: float, result: ProcessResult
    ) -> Node:
        peers = [peers[index] for index in neighbors[identity.index]]
        node = TrafficNode(traffic, identity.index, loop.network, peers, start_time, result)
        node.block, node.stop = time.sleep, loop.stop
        return node

    neighbors = [traffic.list_neighbors(index) for index in range(len(traffic.processes))]
    roles: list[Role] = ["server" if len(indices) > 1 else "worker" for indices in neighbors]
    hosts = [spec.host for spec in traffic.processes]
    return ProcessPlan(traffic.create_config(), hosts, roles, create_node, buffer_size)
