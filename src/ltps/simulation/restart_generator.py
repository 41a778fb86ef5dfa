"""Generates scenarios whose faults hit each phase of a worker's eviction and return.

Steps are short, so that a gap in the wait for readers lets many of them pass.
"""

import random

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation.scenario import COMPACT_SETTINGS, Fault, FaultKind, Scenario, create_config
from ltps.simulation.workload import WorkloadOptions

PHASE_EVENTS = "node_lost", "node_joined", "readers_changed"


def _generate_restart(rng: random.Random, worker_count: int) -> list[Fault]:
    """Return a kill of some workers, and the faults that follow it."""

    def draw_duration_s() -> float:
        return round(10 ** rng.uniform(-1.7, 0.4), 3)

    workers = [f"worker:{index}" for index in range(worker_count)]
    killed = rng.sample(workers, rng.randint(1, worker_count if rng.random() < 0.3 else 2))
    choices: list[tuple[FaultKind, str, str]] = [
        ("pause", "coordinator", "*"),
        ("kill", "coordinator", "*"),
    ]
    choices = 3 * choices + [
        ("partition", "coordinator", "worker"),
        ("loss_burst", "*", "*"),
        ("kill", killed[0], "*"),
        ("pause", rng.choice(workers), "*"),
        ("outbound_partition", killed[0], "server"),
        ("outbound_partition", killed[0], "server:1"),
        ("drain", "server:0", "*"),
        ("kill", "server:1", "*"),
    ]
    faults = [Fault("kill", ",".join(killed), draw_duration_s(), round(rng.uniform(0, 0.3), 4))]
    for event in PHASE_EVENTS:
        for trigger in [event, None][: rng.randint(0, 2)]:
            kind, target, peer = rng.choice(choices)
            delay_s = round(10 ** rng.uniform(-3.5, -0.7), 4)
            faults.append(Fault(kind, target, draw_duration_s(), delay_s, trigger, peer))
    return faults


def generate_restart_scenario(seed: int, has_relays: bool = False) -> Scenario:
    rng = random.Random(seed)
    worker_count = rng.choice([2, 3, 4, 6])
    settings = {
        "job.step_count": 45,
        "cluster.worker_count": worker_count,
        "cluster.shard_count": rng.choice([1, 2]),
        "cluster.server_count": 2,
        "cluster.sites": rng.choice([["a"], ["a", "b"]]),
        "data.scope": rng.choice(["worker", "site", "global"]),
        "sync.staleness_bound": rng.choice([0, 1, 2, 4]),
        "sync.loss_limit": rng.choice([0.125, 0.125, 0.35]),
        "transport.host_relay": has_relays,
        **({} if seed % 4 else COMPACT_SETTINGS),
        "checkpoint.interval_s": 1,
    }
    return Scenario(
        seed,
        create_config(settings),
        WorkloadOptions(compute_s=rng.choice([0.01, 0.03])),
        [FaultRule(drop=rng.choice([0, 0.02, 0.1]))],
        [fault for _ in range(rng.randint(1, 3)) for fault in _generate_restart(rng, worker_count)],
        hosts_per_site=rng.randint(1, 2 if has_relays else 3),
        coordinator_count=rng.choice([1, 3]),
        has_launchers=rng.random() < 0.7,
    )
