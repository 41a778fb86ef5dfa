"""Runs `Traffic` between real event loops in testbed namespaces."""

import ctypes
import gc
import multiprocessing
import time
from collections.abc import Callable
from multiprocessing.connection import Connection

from benchmarks.testbed import Testbed
from benchmarks.transport.traffic import ProcessResult, Traffic, TrafficNode
from ltps.protocol.interfaces import Peer, Role
from ltps.transport.event_loop import EventLoop

STOCK_BUFFER_SIZE = 212992


def enter_namespace(testbed: Testbed, host: int) -> None:
    with open(f"/run/netns/{testbed.get_host_namespace(host)}") as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0):
            raise OSError(ctypes.get_errno(), f"setns failed for host={host}")


def _run_process(
    testbed: Testbed, traffic: Traffic, buffer_size: int, index: int, pipe: Connection
) -> None:
    host = traffic.processes[index].host
    enter_namespace(testbed, host)
    result = ProcessResult()
    config = traffic.create_config()
    loop = EventLoop(config, b"", (testbed.get_address(host), 0), result, buffer_size=buffer_size)
    site = str(host % testbed.site_count)
    role: Role = "server" if len(traffic.list_neighbors(index)) > 1 else "worker"
    loop.network.set_identity(Peer(loop.network.peer_id, loop.address, role, index, site))
    pipe.send(loop.network.identity)
    peers, start_time = pipe.recv()
    node = TrafficNode(traffic, index, loop.network, peers, start_time, result)
    node.block, node.stop = time.sleep, loop.stop
    loop.run(node)
    pipe.send(result)


def run_traffic(
    testbed: Testbed, traffic: Traffic, buffer_size: int, on_start: Callable[[], None] | None = None
) -> list[ProcessResult]:
    """Run one process per `ProcessSpec`. `on_start` runs in this process when round 0 starts."""
    context = multiprocessing.get_context("fork")
    specs, pipes, processes = traffic.processes, [], []
    gc.freeze()
    try:
        for index in range(len(specs)):
            pipe, child_pipe = context.Pipe()
            arguments = (testbed, traffic, buffer_size, index, child_pipe)
            processes.append(context.Process(target=_run_process, args=arguments, daemon=True))
            processes[-1].start()
            child_pipe.close()
            pipes.append(pipe)
        peers = [pipe.recv() for pipe in pipes]
        start_time = time.monotonic() + 0.2 + len(specs) / 500
        for index, pipe in enumerate(pipes):
            neighbors = [peers[other] for other in traffic.list_neighbors(index)]
            pipe.send((neighbors, start_time))
        if on_start is not None:
            time.sleep(max(start_time - time.monotonic(), 0))
            on_start()
        return [pipe.recv() for pipe in pipes]
    finally:
        for process in processes:
            process.kill()
            process.join()
