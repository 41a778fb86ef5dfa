"""Which slowdowns move a server's work, on the simulated clock."""

import pytest

from ltps.coordinator.slow_servers import SlowServerDetector
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, Simulation, create_config
from ltps.simulation.scenario import create_site_links
from ltps.simulation.workload import WorkloadOptions

SERVERS = [f"server:{index}" for index in range(4)]


def start_simulation(*rules: FaultRule, step_count: int = 90) -> Simulation:
    settings = {
        "cluster.sites": ["a", "b"],
        "cluster.worker_count": 6,
        "cluster.shard_count": 4,
        "job.step_count": step_count,
        "sync.step_deadline_ms": None,
        "checkpoint.interval_s": 2,
    }
    workload = WorkloadOptions(compute_s=0.1, counter_rows_per_step=1, weight_row_count=300)
    simulation = Simulation(
        Scenario(0, create_config(settings), workload, [FaultRule(drop=0.1), *rules])
    )
    simulation.run_until_version(3)
    return simulation


def throttle_server(simulation: Simulation, name: str) -> None:
    process = simulation.cluster.select_slots(name)[0].process
    if process:
        process.pause(0.06)
        process.endpoint.busy_time += 0.06
        simulation.scheduler.call_later(0.07, throttle_server, simulation, name)


def assert_detections(simulation: Simulation, expected: list[tuple[str, str]]) -> None:
    result = simulation.run()
    detections = result.get_records("slow_server_detected")
    assert [(record["name"], record["cause"]) for record in detections] == expected
    assert [record["node"] for record in result.get_records("shard_released")] == [
        name for name, _ in expected
    ]
    assert len(result.get_records("generation_started")) == 1
    assert result.violations == []
    closed = result.get_records("step_closed")
    last_hops = {record["node"] for record in closed if record["step"] == closed[-1]["step"]}
    assert last_hops == set(SERVERS).difference(name for name, _ in expected)


@pytest.mark.parametrize(
    ("names", "expected"), [(["server:1"], [("server:1", "cpu")]), (SERVERS, [])]
)
def test_lack_of_cpu_time_counts_only_against_faster_servers(names, expected):
    simulation = start_simulation()
    for name in names:
        throttle_server(simulation, name)
    assert_detections(simulation, expected)


@pytest.mark.parametrize("victim", [None, "coordinator", "target"])
def test_training_continues_during_the_long_copy_of_a_saturated_server(monkeypatch, victim):
    simulation = start_simulation(step_count=120)
    throttle_server(simulation, "server:1")

    def find_handovers() -> list[dict]:
        return [item for item in simulation.records[-8:] if item["event"] == "handover_started"]

    assert simulation.scheduler.run_until(find_handovers, 20)
    target = find_handovers()[0]["target"]
    with monkeypatch.context() as patch:
        process = simulation.cluster.select_slots(target)[0].process
        patch.setattr(process, "_draw_task_delay", lambda: 2.0)
        first_step = simulation.highest_version
        simulation.scheduler.run_until(lambda: False, 1.8)
    assert simulation.highest_version >= first_step + 4
    assert not any(item["event"] == "shard_frozen" for item in simulation.records)
    if victim:
        simulation.faults.inject_fault(Fault("kill", target if victim == "target" else victim))
    result = simulation.run()
    assert result.violations == []
    assert len(result.get_records("generation_started")) == 1 + (victim == "target")
    if not victim:
        assert result.get_records("shard_released")
        assert max(item["interval_ms"] or 0 for item in result.get_records("step_closed")) < 1000


@pytest.mark.parametrize("direction", ["source", "destination"])
def test_slow_link_of_one_server_is_named(direction):
    rule = FaultRule(**{direction: "server:1"}, rate_mbit=1.5, buffer_kb=16, start_s=0.3)
    assert_detections(start_simulation(rule), [("server:1", "link")])


def test_slow_disk_is_named(monkeypatch):
    simulation = start_simulation()
    process = simulation.cluster.select_slots("server:1")[0].process
    monkeypatch.setattr(process, "_draw_task_delay", lambda: 0.6)
    assert_detections(simulation, [("server:1", "disk")])


@pytest.mark.parametrize(
    ("rules", "step_count"),
    [
        (create_site_links(["a", "b"], 1, 32), 16),
        ([FaultRule(source="site:b", rate_mbit=3, buffer_kb=64)], 24),
        ([FaultRule(destination="server:1", drop=0.6, period_s=4, duration_s=1.5, start_s=1)], 90),
    ],
    ids=["site links", "whole site", "bursts"],
)
def test_shared_or_brief_slowdown_moves_nothing(rules, step_count):
    """On the slow links, each step fills one of the detector's 12 windows."""
    assert_detections(start_simulation(*rules, step_count=step_count), [])


def add_load(simulation: Simulation, name: str, fraction: float) -> None:
    if process := simulation.cluster.select_slots(name)[0].process:
        process.endpoint.busy_time += 0.01 * fraction
        simulation.scheduler.call_later(0.01, add_load, simulation, name, fraction)


@pytest.mark.parametrize(
    ("is_copying", "fraction", "expected"),
    [(False, 0.87, [("server:1", "cpu")]), (True, 0.87, []), (True, 1, [("server:1", "cpu")])],
)
def test_moderate_load_during_a_checkpoint_moves_nothing(
    monkeypatch, is_copying, fraction, expected
):
    exclude_slow_servers = SlowServerDetector.exclude_slow_servers
    monkeypatch.setattr(
        SlowServerDetector,
        "exclude_slow_servers",
        lambda self, placement, step, _: exclude_slow_servers(self, placement, step, is_copying),
    )
    simulation = start_simulation()
    for name in SERVERS:
        add_load(simulation, name, fraction if name == "server:1" else 0.42)
    assert_detections(simulation, expected)


@pytest.mark.parametrize("slot_cost_s", [0, 0.03])
def test_server_at_half_speed_sheds_slots_only_while_that_shortens_the_steps(slot_cost_s):
    simulation, speeds = start_simulation(step_count=170), {"server:1": 0.5}
    process = simulation.cluster.select_slots("server:1")[0].process
    plane, shares = process.node.data_plane, [0.5]

    def get_share(name: str) -> float:
        shares = plane.assignment.routings[0].compute_shares("a" if name in SERVERS[:2] else "b")
        return sum(share for peer, share in shares.items() if peer.name == name)

    def add_work() -> None:
        """Unlike in the coordinator's model, a shard costs as much as half of the slots."""
        for name in SERVERS:
            if other := simulation.cluster.select_slots(name)[0].process:
                other.endpoint.busy_time += 0.004 * (0.5 + get_share(name)) / speeds.get(name, 1)
        if get_share("server:1") != shares[-1]:
            shares.append(get_share("server:1"))
        simulation.scheduler.call_later(0.01, add_work)

    def run_steps(count: int) -> None:
        """The slow server takes longer for each step's gradients, the more slots it has."""
        for _ in range(count):
            simulation.run_until_version(simulation.highest_version + 1)
            simulation.scheduler.run_until(lambda: False, 0.05)
            process.pause(0.045 + slot_cost_s * 2 * get_share("server:1"))

    add_work()
    run_steps(80)
    assert shares == [0.5, pytest.approx(0.24, abs=0.02)] + [0, 0.5] * (not slot_cost_s)
    speeds.clear()
    assert_detections(simulation, [])
    assert len(shares) == 4 - bool(slot_cost_s) and shares[-1] == 0.5


def test_payloads_for_a_lost_relay_do_not_make_its_server_slow():
    settings = {"job.step_count": 130, "cluster.worker_count": 6, "transport.host_relay": True}
    faults = [Fault("pause", "server:1", 0.1, 0.3), Fault("kill", "relay:2", 0.1, 0.08)]
    result = Simulation(Scenario(0, create_config(settings), faults=faults)).run()
    assert result.violations == []
    assert "relay:2" in [record["peer"] for record in result.get_records("peer_unresponsive")]
    assert result.get_records("slow_server_detected") == []
