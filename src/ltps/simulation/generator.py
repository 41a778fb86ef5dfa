"""Derives a scenario from a seed: topology, settings, workload, network and faults."""

import dataclasses
import math
import random
from typing import Any

from ltps.config.schema import JobConfig
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation.scenario import (
    COMPACT_SETTINGS,
    DATA_LOSS_KINDS,
    Fault,
    FaultKind,
    Scenario,
    create_config,
    create_site_links,
)
from ltps.simulation.workload import WorkloadOptions

FAULT_WEIGHTS: dict[FaultKind, int] = {
    "kill": 12,
    "pause": 6,
    "power_loss": 5,
    "partition": 3,
    "outbound_partition": 2,
    "inbound_partition": 2,
    "loss_burst": 2,
    "clock_step": 1,
    "old_disk": 2,
    "empty_disk": 2,
    "corrupt_disk": 1,
    "truncated_disk": 1,
    "full_disk": 2,
    "metadata_outage": 1,
    "metadata_loss": 1,
    "terminate": 1,
    "requeue": 1,
}
METADATA_LOSS_KINDS: list[FaultKind] = ["metadata_loss", "requeue"]
TRIGGER_EVENTS = ("checkpoint_started", "part_stored", "checkpoint_saved", "last_step")
RECOVERY_EVENTS = ("node_joined", "shard_restored", "generation_started")


def generate_scenario(seed: int, has_relays: bool = False) -> Scenario:
    rng = random.Random(f"scenario {seed}")
    settings = _draw_settings(rng)
    settings["sync.omit_late_workers"] = {7: True, 8: False}.get(seed % 13)
    settings["checkpoint.rewind"] = seed % 5 != 2
    if has_relays:
        settings["transport.host_relay"] = True
        site_count = len(settings["cluster.sites"])
        settings["cluster.worker_count"] = rng.choice([2 * site_count, 2 * site_count + 1, 9, 17])
    worker_count = settings["cluster.worker_count"]
    step_count = rng.randint(15, 40) if worker_count < 8 else rng.randint(10, 20)
    stop_steps = None
    if rng.random() < 0.25:
        stop_steps = [
            rng.choice([0, rng.randint(1, step_count), step_count - 1]) for _ in range(worker_count)
        ]
        stop_steps[rng.randrange(worker_count)] = step_count
    has_step_count = stop_steps is None or rng.random() < 0.3
    config = create_config(settings | {"job.step_count": step_count if has_step_count else None})
    workload = WorkloadOptions(
        counter_rows_per_step=rng.choice([1, 8, 24]),
        counter_width=rng.choice([1, 4, 4, 32]),
        weight_row_count=rng.choice([1, 12, 40]),
        embedding_width=rng.choice([8, 16, 70]),
        compute_s=rng.choice([0.01, 0.1, 0.1, 0.15]),
        straggler_probability=rng.choice([0, 0, 0.05]),
        non_finite_probability=rng.choice([0, 0, 0, 0.03]),
        flush_probability=rng.choice([0, 0, 0.1]),
        weight_gradient_fraction=random.Random(f"split {seed}").choice([0, 0.3]),
        reads_final_rows=rng.random() < 0.5,
        stop_steps=tuple(stop_steps) if stop_steps else None,
        breaks_loop=seed % 2 == 1,
        needs_complete_steps=seed % 7 == 3,
        has_table_momentum=seed % 7 == 5,
    )
    hosts_per_site = rng.choice([1, 1, 2])
    if has_relays and worker_count <= hosts_per_site * len(config.cluster.sites):
        hosts_per_site = 1
    scenario = Scenario(
        seed,
        config,
        workload,
        _draw_rules(rng, config),
        _draw_faults(rng, config, hosts_per_site * len(config.cluster.sites)),
        has_start_up_faults=rng.random() < 0.1,
        hosts_per_site=hosts_per_site,
        coordinator_count=rng.choice([1, 1, 3]),
        has_launchers=rng.random() < 0.5,
        has_fixed_indices=rng.random() < 0.5,
        inter_site_delay_s=rng.choice([0.0002, 0.001, 0.005]),
        inter_site_mtu=1280 if rng.random() < 0.05 else None,
        receive_capacity=rng.choice([184, 184, 4096]),
        task_duration_s=rng.choice([0.001, 0.005, 0.02]),
    )
    scenario = _add_slowdowns(random.Random(f"slowdowns {seed}"), scenario)
    can_lose_site = (
        min(len(config.cluster.sites), config.cluster.get_server_count(), worker_count) >= 3
        and config.data.scope == "global"
        and stop_steps is None
    )
    if has_relays:
        scenario = dataclasses.replace(scenario, faults=target_relays(rng, scenario.faults))
    return _add_site_loss(rng, scenario) if can_lose_site and rng.random() < 0.6 else scenario


def target_relays(rng: random.Random, faults: list[Fault]) -> list[Fault]:
    """Redirect half of the kills and pauses to relays and to the workers of the first relay."""
    targets = ["relay", "relay:0", "relay:0", "worker:0", "worker:1", "worker:0,worker:1"]
    return [
        dataclasses.replace(fault, target=rng.choice(targets))
        if fault.kind in ("kill", "pause") and rng.random() < 0.5
        else fault
        for fault in faults
    ]


def _add_slowdowns(rng: random.Random, scenario: Scenario) -> Scenario:
    """Add congested links, correlated loss and lagging workers, which last for the whole run."""
    cluster, rules, workload = scenario.config.cluster, list(scenario.rules), scenario.workload
    if rng.random() < 0.2:
        rules += create_site_links(cluster.sites, rng.choice([4, 10, 30]), rng.choice([16, 32, 64]))
    if rng.random() < 0.1:
        rate_mbit = rng.choice([2, 5, 20])
        uplink = FaultRule(source="worker:0", rate_mbit=rate_mbit, buffer_kb=16)
        downlink = FaultRule(destination="server:0", rate_mbit=2 * rate_mbit, buffer_kb=32)
        rules.append(rng.choice([uplink, downlink]))
    if rng.random() < 0.15:
        site = f"site:{rng.choice(cluster.sites)}"
        path_bursts = FaultRule(drop=0.1, burst_length=rng.choice([5, 20]))
        link_flaps = FaultRule(
            source=rng.choice(["*", site]), drop=1, period_s=0.4, duration_s=0.04
        )
        rules[0] = rng.choice([path_bursts, link_flaps])  # Replaces the independent loss.
    if rng.random() < 0.15:
        indices = rng.choices(range(cluster.worker_count), k=rng.choice([1, 1, 2]))
        lag_factors = {index: rng.choice([1.5, 3, 6]) for index in indices}
        workload = dataclasses.replace(workload, lag_factors=lag_factors)
    return dataclasses.replace(scenario, rules=rules, workload=workload)


def _add_site_loss(rng: random.Random, scenario: Scenario) -> Scenario:
    """The job must finish without the site, which never returns."""
    kinds: list[FaultKind] = ["power_loss", "partition", "outbound_partition", "inbound_partition"]
    cluster = scenario.config.cluster
    # The first site has 2 of 4 servers, and the other 2 are no majority.
    site = rng.choice(cluster.sites[1:] if cluster.get_server_count() == 4 else cluster.sites)
    site_loss = Fault(rng.choice(kinds), f"site:{site}", math.inf, round(rng.random(), 4))
    # A requeue may move a second store to the lost site.
    faults = [fault for fault in scenario.faults if fault.kind not in [*DATA_LOSS_KINDS, "requeue"]]
    faults.insert(rng.randint(0, len(faults)), site_loss)
    return dataclasses.replace(scenario, faults=faults, coordinator_count=3)


def _draw_settings(rng: random.Random) -> dict[str, Any]:
    bound = rng.choice([0, 1, 2, 4, 4, 8])
    job_seed = rng.randrange(1000)
    return {
        "job.seed": job_seed,
        "data.scope": rng.choice(["global", "global", "site", "worker"]),
        "cluster.worker_count": rng.choice([1, 2, 2, 3, 3, 4, 6, 9, 17]),
        "cluster.shard_count": rng.choice([1, 2, 2, 3, 3, 3, 4, 5]),
        "cluster.server_count": rng.choice([1, 2, 3, 6]) if rng.random() < 0.25 else None,
        "cluster.sites": ["a", "b", "c"][: rng.choice([1, 2, 3, 3])],
        "sync.staleness_bound": bound,
        "sync.step_deadline_ms": rng.choice([None, 300, 300, 600]),
        "sync.loss_limit": rng.choice([0, 0.125, 0.125, 0.125, 0.35, 0.6, 1]),
        "sync.prefetch_depth": rng.choice([0, 1, 2, 2, 2, 4]),
        "sync.aggregation": rng.random() < 0.7,
        **rng.choice([{}, {}, COMPACT_SETTINGS]),
        "transport.error_correction": job_seed % 5 < 3,
        "transport.reroute": job_seed % 3 > 0,
        "transport.mtu": rng.choice([576, 576, 1500, 1500, 9000]),
        "transport.site_rate_mbit": max(rng.choice([0, 0, 0, 50]), 1000 * (rng.random() > 0.9))
        or None,
        "checkpoint.interval_s": rng.choice([0.2, 0.7, 0.7, 60]),
        "checkpoint.retention_count": rng.choice([1, 2]),
    }


def _draw_rules(rng: random.Random, config: JobConfig) -> list[FaultRule]:
    rules = [FaultRule(drop=rng.choice([0, 0.02, 0.1, 0.2]), burst_length=rng.choice([1, 1, 1, 2]))]
    site = f"site:{rng.choice(config.cluster.sites)}"
    optional_rules = [
        FaultRule(duplicate=0.1, duplicate_delay_ms=rng.choice([0, 300, 3000])),
        FaultRule(reorder=0.05, reorder_delay_ms=rng.choice([1, 20, 500])),
        FaultRule(source=site, delay_ms=1, jitter_ms=1),
        FaultRule(corrupt=0.02),
        FaultRule(source=site, destination="server:0", drop=0.15),
        FaultRule(source=site, rate_mbit=100, buffer_kb=64),
    ]
    return rules + [rule for rule in optional_rules if rng.random() < 0.15]


def _draw_faults(rng: random.Random, config: JobConfig, host_count: int) -> list[Fault]:
    """Draw faults that a job can survive. Checkpoints have two replicas, so one disk may fail."""
    faults: list[Fault] = []
    weights = dict(FAULT_WEIGHTS)
    if config.cluster.get_server_count() == 1:
        _remove_kinds(weights, DATA_LOSS_KINDS)
    elif config.cluster.get_server_count() == 2:
        # One of two stores is no majority, so the metadata must identify the failed one.
        _remove_kinds(weights, rng.choice([DATA_LOSS_KINDS, METADATA_LOSS_KINDS]))
    for _ in range(rng.choice([0, 1, 2, 2, 3, 4, 8])):
        [kind] = rng.choices(list(weights), list(weights.values()))
        if kind in DATA_LOSS_KINDS:
            _remove_kinds(weights, DATA_LOSS_KINDS)
        trigger_event = None
        if faults and faults[-1].target.startswith("server") and rng.random() < 0.5:
            trigger_event = rng.choice(RECOVERY_EVENTS)
        elif rng.random() < 0.3:
            trigger_event = rng.choice(TRIGGER_EVENTS)
        max_delay_s = rng.choice([0, 0.005, 0.05] if trigger_event else [0.1, 1, 2])
        faults.append(
            Fault(
                kind,
                _draw_target(rng, kind, config, host_count),
                duration_s=round(rng.uniform(0, rng.choice([0.1, 0.5, 1.5, 4])), 3),
                delay_s=round(rng.uniform(0, max_delay_s), 4),
                trigger_event=trigger_event,
                peer=rng.choice(["*", _draw_target(rng, kind, config, host_count)])
                if kind.endswith("partition")
                else "*",
            )
        )
    return faults


def _remove_kinds(weights: dict[FaultKind, int], kinds: list[FaultKind]) -> None:
    for kind in kinds:
        del weights[kind]


def _draw_target(rng: random.Random, kind: FaultKind, config: JobConfig, host_count: int) -> str:
    cluster = config.cluster
    server_index = rng.randrange(cluster.get_server_count())
    server, worker = f"server:{server_index}", f"worker:{rng.randrange(cluster.worker_count)}"
    host = f"host:{server_index * host_count // cluster.get_server_count()}"
    site = f"site:{cluster.sites[server_index * len(cluster.sites) // cluster.get_server_count()]}"
    if kind in ("kill", "pause"):
        return rng.choice(
            [server, server, worker, worker, "coordinator:0", "coordinator", "worker", host]
        )
    if kind == "power_loss":
        return rng.choice([host, host, site, "*"])
    if kind == "loss_burst":
        return rng.choice([site, "*"])
    if kind.endswith("partition") or kind == "clock_step":
        return rng.choice([host, site, worker])
    if kind.endswith("disk"):
        return server
    return "coordinator" if kind == "metadata_loss" else "*"
