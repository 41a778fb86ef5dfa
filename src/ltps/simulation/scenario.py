"""The description of one simulated run."""

import itertools
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

from ltps.config.schema import JobConfig
from ltps.link.simulated import STOCK_RECEIVE_CAPACITY
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation.workload import WorkloadOptions

FaultKind = Literal[
    "kill",
    "pause",
    "power_loss",
    "partition",
    "outbound_partition",
    "inbound_partition",
    "loss_burst",
    "clock_step",
    "old_disk",
    "empty_disk",
    "corrupt_disk",
    "truncated_disk",
    "full_disk",
    "metadata_outage",
    "metadata_loss",
    "terminate",
    "requeue",
    "drain",
]

DATA_LOSS_KINDS: list[FaultKind] = ["old_disk", "empty_disk", "corrupt_disk", "truncated_disk"]
PROMISED_LOSS_FRACTION = 0.1
SUFFICIENT_RATE_MBIT = 100
DEFAULT_SETTINGS = {
    "job.script": Path("simulated.py"),
    "job.step_count": 40,
    "cluster.worker_count": 3,
    "cluster.shard_count": 3,
    "cluster.sites": ["a", "b", "c"],
    "cluster.failure_timeout_s": 1.0,
    "cluster.stall_timeout_s": 60.0,
    "sync.step_deadline_ms": 300,
    "transport.mtu": 1500,
    "checkpoint.interval_s": 0.5,
}
COMPACT_SETTINGS = {"transport.encoding": "compact"}


def create_config(settings: dict[str, Any] | None = None) -> JobConfig:
    """Return a small job with `settings`, which have keys such as "sync.staleness_bound"."""
    document: dict[str, dict[str, Any]] = {}
    for key, value in (DEFAULT_SETTINGS | (settings or {})).items():
        section, name = key.split(".")
        document.setdefault(section, {})[name] = value
    return JobConfig.model_validate(document)


def create_site_links(sites: list[str], rate_mbit: float, buffer_kb: float) -> list[FaultRule]:
    """Return one tail-drop queue per direction of each site link, shared by all its senders."""
    return [
        FaultRule(
            source=f"site:{source}",
            destination=f"site:{destination}",
            rate_mbit=rate_mbit,
            buffer_kb=buffer_kb,
        )
        for source, destination in itertools.permutations(sites, 2)
    ]


def is_congested(rule: FaultRule) -> bool:
    return rule.rate_mbit is not None and rule.rate_mbit < SUFFICIENT_RATE_MBIT


def has_correlated_loss(rule: FaultRule) -> bool:
    """Return whether the rule loses whole messages, so that the loss limit delays steps."""
    return rule.drop > 0 and (rule.burst_length > 2 or rule.period_s is not None)


@dataclass(frozen=True)
class Fault:
    """Faults start in sequence, counting from the first step, and may overlap."""

    kind: FaultKind
    target: str = "*"
    """A selector of the fault file, or "host:INDEX". Several are separated by commas."""
    duration_s: float = 0.1
    """The time until the fault ends or its processes restart; may be infinite."""
    delay_s: float = 0.0
    """The time from the start of the previous fault, or from `trigger_event`."""
    trigger_event: str | None = None
    """What to wait for after the previous fault: an event's tag, or "last_step"."""
    peer: str = "*"
    """The other side of a partition."""


@dataclass(frozen=True)
class Scenario:
    seed: int = 0
    config: JobConfig = field(default_factory=create_config)
    workload: WorkloadOptions = field(default_factory=WorkloadOptions)
    rules: list[FaultRule] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    has_start_up_faults: bool = False
    """Whether `faults` count from the launch instead of the first step."""
    hosts_per_site: int = 1
    spare_host_count: int = 0
    """Further hosts, in the sites in turn. Each has as many spare workers as host 0 has workers."""
    coordinator_count: int = 1
    has_launchers: bool = True
    """Without launchers, the coordinator detects dead processes by itself."""
    has_fixed_indices: bool = True
    """True as in `ltps run`; with False, the coordinator assigns indices as in `ltps node`."""
    inter_site_delay_s: float = 0.0005
    inter_site_mtu: int | None = None
    receive_capacity: int = STOCK_RECEIVE_CAPACITY
    task_duration_s: float = 0.002
    """The mean duration of a background task, such as a disk write."""

    def meets_deadline_assumptions(self) -> bool:
        """Return whether every step must meet its deadline, as long as no fault is injected."""
        return self.meets_network_assumptions() and not (
            self.workload.straggler_probability
            or self.workload.lag_factors
            or self.spare_host_count
        )

    def meets_network_assumptions(self) -> bool:
        return (
            sum(rule.drop + rule.corrupt for rule in self.rules) <= PROMISED_LOSS_FRACTION
            and not any(rule.reorder and rule.reorder_delay_ms > 5 for rule in self.rules)
            and not any(is_congested(rule) or has_correlated_loss(rule) for rule in self.rules)
            and self.inter_site_mtu is None
        )
