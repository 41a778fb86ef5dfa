"""A coordinator that is short of CPU time, so that its socket delays or drops heartbeats."""

import math
import random

import pytest

from ltps.simulation import Fault, Scenario, Simulation, WorkloadOptions, create_config


def overload_coordinator(simulation: Simulation) -> None:
    slot, rng = simulation.cluster.select_slots("coordinator")[0], random.Random(0)
    simulation.network.sockets[slot.address].capacity = 6

    def pause_coordinator() -> None:
        slot.process.pause(duration_s := rng.uniform(0.05, 0.15))
        if simulation.highest_version < 150:
            simulation.scheduler.call_later(duration_s + 0.001, pause_coordinator)

    pause_coordinator()


@pytest.mark.parametrize("lost_nodes", [[], ["server:11"]])
def test_only_a_failed_server_is_lost(lost_nodes):
    """The overload drops nearly all input, so it postpones the detection until it ends."""
    settings = {"cluster.server_count": 12, "sync.aggregation": False, "job.step_count": 200}
    simulation = Simulation(Scenario(0, create_config(settings | {"checkpoint.interval_s": 600})))
    simulation.run_until_version(5)
    overload_coordinator(simulation)
    for node in lost_nodes:
        simulation.faults.inject_fault(Fault("pause", node, duration_s=600))
    simulation.run_until_version(190)
    records = [record for record in simulation.records if record["node"] == "coordinator:0"]
    counters = [record for record in records if record["event"] == "transport_counters"][-1]
    assert counters["socket_overflow_count"] > counters["received_datagram_count"]
    assert [record["name"] for record in records if record["event"] == "node_lost"] == lost_nodes


class SlowReader:
    """Limits the datagrams per second that the coordinator reads from its socket."""

    def __init__(self, simulation, rate):
        slot = simulation.cluster.select_slots("coordinator")[0]
        self.socket, self.process = simulation.network.sockets[slot.address], slot.process
        self.rate, self.read_count = rate, 0
        self._scheduler, self._read_time = simulation.scheduler, simulation.scheduler.now
        self._empty_time = self._read_time
        self.socket.take_bursts = self.take_bursts

    def count_arrivals(self):
        return self.read_count + self.socket.queued_count + self.socket.overflow_count

    def take_bursts(self):
        socket, now, bursts = self.socket, self._scheduler.now, []
        self._read_time = max(self._read_time, now - 0.05)
        while socket.bursts and self._read_time < now:
            bursts.append(socket.bursts.pop(0))
            self._read_time += (count := len(bursts[-1][0])) / self.rate
            socket.queued_count -= count
            self.read_count += count
        if socket.bursts:
            self._scheduler.call_later(0.01, socket.on_readable)
        else:
            self._empty_time = now
        self.process.endpoint.is_backlogged = now > self._empty_time + 0.2
        return bursts


def start_large_job():
    """Its first step does not end, so the control plane has the only traffic."""
    settings = {"cluster.worker_count": 201, "cluster.sites": ["a", "b", "c"]}
    settings |= {"cluster.server_count": 3, "cluster.shard_count": 3}
    settings |= {"cluster.failure_timeout_s": 3, "cluster.stall_timeout_s": 600}
    config = create_config(settings | {"checkpoint.interval_s": 600, "sync.step_deadline_ms": None})
    workload = WorkloadOptions(compute_s=100)
    simulation = Simulation(Scenario(0, config, workload, receive_capacity=4000))
    run_for(simulation, 6)
    assert len(list_records(simulation, "generation_started")) == 1
    return simulation


def run_for(simulation, duration_s):
    simulation.scheduler.run_until(lambda: False, duration_s)


def list_records(simulation, event):
    return [record for record in simulation.records if record["event"] == event]


def test_backlog_after_a_pause_drains_without_a_loss_or_a_detour():
    """The coordinator can read 2.5 times its normal input, but a third of the retries."""
    simulation = start_large_job()
    reader = SlowReader(simulation, 900)
    reader.process.pause(2.5)
    run_for(simulation, 4)
    assert reader.socket.queued_count > 2 * reader.rate
    run_for(simulation, 20)
    assert reader.socket.queued_count < 300
    arrival_count = reader.count_arrivals()
    run_for(simulation, 3)
    assert reader.count_arrivals() - arrival_count < 3 * 400
    assert list_records(simulation, "node_lost") == list_records(simulation, "route_changed") == []


def test_cut_link_of_a_large_job_is_bypassed_within_five_seconds():
    simulation = start_large_job()
    simulation.faults.inject_fault(Fault("partition", "site:a", math.inf, peer="site:c"))
    run_for(simulation, 5)
    changes = list_records(simulation, "route_changed")
    names = {item["node"] for item in changes if item["peer"] == "coordinator:0"}
    assert sum(name.startswith("worker") for name in names) == 201 // 3
    run_for(simulation, 5)
    assert list_records(simulation, "node_lost") == []


def test_silence_counts_only_once_the_backlog_has_ended():
    simulation = Simulation(Scenario(0, create_config({"job.step_count": 10_000})))
    simulation.run_until_version(5)
    endpoint = simulation.cluster.select_slots("coordinator")[0].process.endpoint
    timeout_s = simulation.scenario.config.cluster.failure_timeout_s
    endpoint.is_backlogged = True
    simulation.faults.inject_fault(Fault("pause", "server:1", duration_s=600))
    run_for(simulation, 3 * timeout_s)
    assert list_records(simulation, "node_lost") == []
    endpoint.is_backlogged = False
    run_for(simulation, 1.5 * timeout_s)
    assert [record["name"] for record in list_records(simulation, "node_lost")] == ["server:1"]
