"""Measure what the exchange costs each role per step, by the number of shards.

The production nodes run in the simulator, without loss. Bytes and calls are reproducible. CPU time
is that of a node's handlers, so it excludes the transport, the logs and the simulator's checks.

Usage: python -m benchmarks.exchange_cost [--shard-counts 3 16 64 256] [--server-count N]
"""

import argparse
import contextlib
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from types import FrameType
from typing import Any
from unittest import mock

import ltps.exchange
from ltps.exchange.relay import RelayNode
from ltps.server.node import ServerNode
from ltps.simulation import Scenario, Simulation, WorkloadOptions, create_config
from ltps.simulation.oracle import Oracle
from ltps.simulation.process import SimulatedProcess
from ltps.simulation.training_script import TrainingScript

ROLES = ("worker", "relay", "server")
QUANTITIES = ("received kB", "payloads", "calls", "CPU ms")
WARM_UP_STEP_COUNT = 5
WORKLOAD = WorkloadOptions(
    weight_row_count=1024, embedding_row_count=8192, embedding_width=64, lookup_count=512
)

_EXCHANGE_DIRECTORY = str(Path(ltps.exchange.__file__).parent)

Costs = dict[tuple[str, str], float]
"""By role and quantity, per process and step."""


class CostMeter:
    def __init__(self) -> None:
        self.totals: Counter[tuple[str, str]] = Counter()
        self._role = ""
        """Of the running process."""
        self._is_timing = False

    @contextlib.contextmanager
    def instrument_processes(self) -> Iterator[None]:
        wrappers: list[tuple[type, str, Callable[..., Any]]] = [
            (SimulatedProcess, "_run_iteration", self._run_iteration),
            (SimulatedProcess, "handle_payload", self._count_payload),
            (SimulatedProcess, "emit", self._exclude_time),
        ]
        # The oracle calls the exchange too, and reads every shard after each poll.
        wrappers += [(Oracle, name, lambda *_: None) for name in vars(Oracle) if "observe_" in name]
        wrappers.append((TrainingScript, "_check_dense_rows", lambda *_: None))
        for node_type in (ServerNode, RelayNode):
            for name in ("handle_message", "handle_payload", "poll"):
                wrappers.append((node_type, name, self._add_time))
        with contextlib.ExitStack() as stack:
            for owner, name, wrapper in wrappers:
                method = _wrap_method(getattr(owner, name), wrapper)
                stack.enter_context(mock.patch.object(owner, name, method))
            yield

    def count_call(self, frame: FrameType, event: str, _: object) -> None:
        """A profile function. It counts the exchange's own functions, and their calls into C."""
        if event in ("call", "c_call") and frame.f_code.co_filename.startswith(_EXCHANGE_DIRECTORY):
            self.totals[self._role, "calls"] += 1

    def _run_iteration(self, call: Callable[[], Any], process: SimulatedProcess, *_: Any) -> Any:
        self._role = process.name.partition(":")[0]
        return call()

    def _count_payload(self, call: Callable[[], Any], *arguments: Any) -> Any:
        self.totals[self._role, "payloads"] += 1
        self.totals[self._role, "received kB"] += len(arguments[3]) / 1000
        return call()

    def _add_time(self, call: Callable[[], Any], *_: Any, sign: int = 1) -> Any:
        self._is_timing, start_time = sign > 0, time.thread_time()
        result = call()
        self.totals[self._role, "CPU ms"] += sign * 1000 * (time.thread_time() - start_time)
        self._is_timing = sign < 0
        return result

    def _exclude_time(self, call: Callable[[], Any], *_: Any) -> Any:
        return self._add_time(call, sign=-1) if self._is_timing else call()


def _wrap_method(method: Callable[..., Any], wrapper: Callable[..., Any]) -> Callable[..., Any]:
    return lambda *arguments: wrapper(lambda: method(*arguments), *arguments)


def measure_costs(shard_count: int, server_count: int, step_count: int) -> Costs:
    """Run 6 workers behind 3 relays: `step_count` steps for CPU time, and as many for calls."""
    settings = {
        "job.step_count": WARM_UP_STEP_COUNT + 3 * step_count,
        "cluster.worker_count": 6,
        "cluster.shard_count": shard_count,
        "cluster.server_count": server_count,
        "transport.host_relay": True,
        "checkpoint.interval_s": 1000,
    }
    meter = CostMeter()
    with meter.instrument_processes():
        simulation = Simulation(Scenario(config=create_config(settings), workload=WORKLOAD))
        simulation.run_until_version(WARM_UP_STEP_COUNT)
        meter.totals.clear()
        simulation.run_until_version(WARM_UP_STEP_COUNT + step_count)
        totals, meter.totals = meter.totals, Counter()
        sys.setprofile(meter.count_call)
        try:
            simulation.run_until_version(WARM_UP_STEP_COUNT + 2 * step_count)
        finally:
            sys.setprofile(None)
    if simulation.highest_version < WARM_UP_STEP_COUNT + 2 * step_count:
        raise RuntimeError(f"the job stopped at step {simulation.highest_version}")
    totals.update({key: count for key, count in meter.totals.items() if key[1] == "calls"})
    return {
        (role, name): totals[role, name] / step_count / len(simulation.cluster.select_slots(role))
        for role in ROLES
        for name in QUANTITIES
        if (role, name) in totals
    }


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.exchange_cost", description=__doc__)
    parser.add_argument("--shard-counts", type=int, nargs="+", default=[3, 16, 64, 256])
    parser.add_argument("--server-count", type=int, default=3, help="0 for one per shard")
    parser.add_argument("--step-count", type=int, default=10)
    arguments = parser.parse_args()
    columns = [
        measure_costs(count, arguments.server_count or count, arguments.step_count)
        for count in arguments.shard_counts
    ]
    print(f"{'Per process and step; shards':30}", *(f"{n:9}" for n in arguments.shard_counts))
    for key in columns[0]:
        print(f"{key[0]:8}{key[1]:22}", *(f"{costs[key]:9.1f}" for costs in columns))


if __name__ == "__main__":
    main()
