"""Scripted situations that several simulated tests need."""

import msgspec

from ltps.exchange.hop.roster import Roster
from ltps.simulation import Fault

INTERRUPTED_STEP = 3


def replace_first_steps(monkeypatch, compute_first_step):
    """Let hops offer a rejoining worker `compute_first_step(offer)` as its first step."""
    create_offer = Roster._create_offer

    def create_other_offer(*arguments):
        offer = create_offer(*arguments)
        return offer and msgspec.structs.replace(offer, first_step=compute_first_step(offer))

    monkeypatch.setattr(Roster, "_create_offer", create_other_offer)


def create_step_kill(target, duration_s):
    """Return a first fault that `trigger_step_kill` starts."""
    return Fault("kill", target, duration_s, trigger_event="step_kill")


def trigger_step_kill(simulation, is_partial):
    """Kill a direct worker before it sends the private rows of a step, or right after that step.

    It sends them once it has the next version of every tile.
    """
    simulation.run_until_version(INTERRUPTED_STEP)
    planes = [slot.process.node.data_plane for slot in simulation.cluster.select_slots("server")]

    def is_due():
        if is_partial:
            versions = (item.get_tile_versions(shard) for item in planes for shard in item.states)
            return any(min(item.values()) > INTERRUPTED_STEP for item in versions)
        return all(step > INTERRUPTED_STEP for item in planes for step in item.get_steps().values())

    assert simulation.scheduler.run_until(is_due, 1)
    simulation.faults.observe_event("step_kill")
    return simulation
