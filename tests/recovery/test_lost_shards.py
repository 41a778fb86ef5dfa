"""A standby copy replaces a lost shard, also at a version that lacked late gradients."""

import pytest

from ltps.exchange.owner.savepoints import Savepoints
from ltps.server import standby
from ltps.simulation import Fault, Simulation
from ltps.tensors import memory_limit
from tests.homes.test_simulated_moves import LATE_SETTINGS, create_scenario
from tests.recovery.test_rewinds import inject_fault, list_recoveries

SETTINGS = LATE_SETTINGS | {"job.step_count": 36, "checkpoint.interval_s": 1000}


def create_simulation(settings=None):
    """Workers are late in most steps, and rows move."""
    return Simulation(create_scenario(SETTINGS | (settings or {}), straggler_probability=0.15))


def run_with_losses(losses, settings):
    simulation = create_simulation(settings)
    for step, target in losses:
        inject_fault(simulation, Fault("kill", target, 0.3), step=step)
    return simulation.run()


def kill_owner_at_late_version(simulation, min_step):
    """Kill the owner of a shard whose copy's newest version lacks late gradients of tables."""

    def find_owner():
        slots = simulation.cluster.select_slots("server")
        for node in (slot.process.node for slot in slots if slot.process):
            assignment = node.data_plane.assignment if node.data_plane else None
            for copy in node._standbys.list_copies() if assignment else ():
                histories = copy.get_histories(assignment.generation)
                is_due = (step := max(histories, default=0)) >= min_step
                if is_due and any(item.segment for item in histories[step].pending_rows):
                    return assignment.shard_servers[copy.state.shard]
        return None

    simulation.scheduler.run_until(lambda: find_owner() is not None, 60)
    simulation.faults.inject_fault(Fault("kill", find_owner().name, 0.3))


@pytest.mark.parametrize(("shard_count", "interval"), [(3, 1), (3, 4), (6, 2)])
def test_late_gradients_of_a_rewound_version_are_applied_once(shard_count, interval):
    settings = {
        "job.step_count": 60,
        "cluster.shard_count": shard_count,
        "cluster.server_count": 3,
        "checkpoint.standby_interval_step_count": interval,
    }
    simulation = create_simulation(settings)
    kill_owner_at_late_version(simulation, 16)
    result = simulation.run()

    assert not result.violations
    assert [item["is_rewind"] for item in list_recoveries(result)] == [True]
    assert result.counts["rewound_late_cells"] and result.counts["moved_cells"]


def test_oracle_finds_a_late_gradient_that_a_rewind_drops(monkeypatch):
    restore_version = Savepoints.restore_version

    def drop_late_gradients(*arguments):
        restore_version(*arguments)
        return {}

    monkeypatch.setattr(Savepoints, "restore_version", drop_late_gradients)
    simulation = create_simulation({"checkpoint.standby_interval_step_count": 1})
    kill_owner_at_late_version(simulation, 4)

    assert any("was never applied" in item for item in simulation.run().violations)


def test_two_lost_servers_return_to_a_common_version():
    settings = {"cluster.shard_count": 3, "cluster.server_count": 6}
    result = run_with_losses([(17, "server:0"), (17, "server:2")], settings)

    assert not result.violations
    [started] = list_recoveries(result)
    assert started["is_rewind"] and started["first_step"] in (8, 16)


def test_loss_of_a_handovers_source_is_rewound():
    faults = [Fault("kill", "server:0", 0.3, trigger_event="placement_changed", delay_s=0.2)]
    settings = SETTINGS | {"cluster.server_count": 6}
    simulation = Simulation(create_scenario(settings, faults))
    result = inject_fault(simulation, Fault("drain", "server:0"), step=10).run()

    assert not result.violations
    assert result.get_records("handover_started")
    assert [item["is_rewind"] for item in list_recoveries(result)] == [True]


def test_shard_leaves_its_standby_server_soon_after_the_resent_steps():
    result = run_with_losses([(19, "server:0")], {"job.step_count": 45})

    assert not result.violations
    [started], [activated] = list_recoveries(result), result.get_records("shard_activated")
    assert started["is_rewind"] and activated["step"] < started["first_step"] + 20


def test_job_without_standby_copies_rolls_back_and_says_why():
    result = run_with_losses([(13, "server:1")], {"checkpoint.standby_interval_step_count": 0})

    assert not result.violations and not result.get_records("standby_copy_changed")
    [started] = list_recoveries(result)
    assert started["rollback_cause"] == "no server has a recent version of shard 1"


def test_servers_free_their_copies_and_undo_logs_when_memory_runs_short(monkeypatch):
    simulation = create_simulation()
    simulation.run_until_version(10)
    monkeypatch.setattr(standby, "NEGLIGIBLE_BYTES", 0)
    monkeypatch.setattr(memory_limit, "read_memory_limit", lambda: (9 << 30, 100 << 30))
    simulation.run_until_version(30)
    for slot in simulation.cluster.select_slots("server"):
        [state] = slot.process.node.data_plane.states.values()
        assert min(state.undo_log.get_annotations(), default=30) > 20
        assert not slot.process.node._standbys.list_copies()
    result = simulation.run()

    assert not result.violations and not list_recoveries(result)
    assert [item["step"] for item in result.get_records("standby_copy_changed")][3:] == [None] * 3
