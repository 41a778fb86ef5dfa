"""Derives from a seed a scenario whose faults hit one phase of a shard's handover."""

import dataclasses
import random

from ltps.simulation.generator import generate_scenario, target_relays
from ltps.simulation.scenario import Fault, FaultKind, Scenario

HANDOVER_PHASES = (
    "drain_started",
    "handover_started",
    "placement_awaited",
    "placement_changed",
    "shard_frozen",
    "shard_staged",
    "shard_activated",
    "shard_released",
)
_KINDS: list[FaultKind] = [
    "kill",
    "kill",
    "kill",
    "pause",
    "pause",
    "partition",
    "outbound_partition",
    "inbound_partition",
]


def generate_handover_scenario(seed: int, has_relays: bool = False) -> Scenario:
    """Take the job and the network of `generate_scenario`, and drain a server during it."""
    rng, scenario = random.Random(f"handover {seed}"), generate_scenario(seed, has_relays)
    cluster = scenario.config.cluster
    server_count = max(cluster.get_server_count(), rng.choice([2, 3, 4]))
    cluster = cluster.model_copy(update={"server_count": server_count})
    servers = [f"server:{index}" for index in range(server_count)]
    source = rng.choice(servers if server_count <= cluster.shard_count else servers[:1])
    faults = [Fault("drain", source, delay_s=round(rng.uniform(0, 0.3), 4))]
    phase = rng.choice(HANDOVER_PHASES)
    if phase == "placement_changed":  # Wait for the change that commits the handover.
        faults.append(Fault("clock_step", source, trigger_event="placement_awaited"))
    for index in range(rng.choice([0, 1, 1, 1, 1, 2, 2, 3])):
        kind = rng.choice(_KINDS)
        worker = f"worker:{rng.randrange(cluster.worker_count)}"
        fault = Fault(
            kind,
            rng.choice(
                [source, *rng.choices(servers, k=2), worker, "coordinator", "coordinator:0"]
            ),
            duration_s=round(rng.uniform(0, rng.choice([0.1, 0.5, 1.5, 4])), 3),
            delay_s=round(rng.uniform(0, rng.choice([0, 0.001, 0.01, 0.5 * index])), 4),
            trigger_event=None if index else phase,
            peer=rng.choice(["*", rng.choice(servers)]) if kind.endswith("partition") else "*",
        )
        faults.append(fault)
    if has_relays:
        faults = target_relays(rng, faults)
    faults.append(Fault("kill", source, trigger_event="server_drained"))
    return dataclasses.replace(
        scenario,
        config=scenario.config.model_copy(update={"cluster": cluster}),
        faults=faults,
        has_start_up_faults=False,
        has_launchers=True,
        has_fixed_indices=True,
    )
