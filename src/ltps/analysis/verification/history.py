"""What all checks share: which parts of the logs exist, and each generation's settings."""

from collections import defaultdict
from dataclasses import dataclass, field

import msgspec

from ltps.analysis.records import Header
from ltps.analysis.text import format_names
from ltps.analysis.verification.forwarding import Forwarding
from ltps.analysis.verification.step_table import OpenBlocks
from ltps.logs.base import Event
from ltps.logs.control_events import (
    GenerationStarted,
    JobEnded,
    JobStarted,
    PlacementChanged,
    ProcessStarted,
)
from ltps.logs.exchange_events import StepClosed, WorkerStep


class SyncSettings(msgspec.Struct):
    staleness_bound: int
    loss_limit: float
    step_deadline_ms: float | None = None
    prefetch_depth: int = 1
    omit_late_workers: bool | None = None


class ClusterSettings(msgspec.Struct):
    worker_count: int
    shard_count: int
    failure_timeout_s: float = 3.0


class DataSettings(msgspec.Struct, frozen=True):
    scope: str = "global"


class CheckpointSettings(msgspec.Struct, frozen=True):
    rewind: bool = False
    """Releases up to 0.4 have no rewinds."""


class Settings(msgspec.Struct):
    sync: SyncSettings
    cluster: ClusterSettings
    data: DataSettings = DataSettings()
    checkpoint: CheckpointSettings = CheckpointSettings()


@dataclass(eq=False)
class ProcessLog:
    """One incarnation's log, as far as it has been read."""

    header: Header
    missing_event_count: int
    """Events that precede `header` and were rotated away, dropped or corrupted."""
    host: str | None = None
    has_outcome: bool = False
    """Whether it is the log of a coordinator that ended the job."""
    version: tuple[int, int] | None = None
    """The generation and step that the process last pushed or closed."""
    generations: set[int] = field(default_factory=set)

    @property
    def node(self) -> str:
        return self.header.node

    @property
    def is_complete(self) -> bool:
        return not self.missing_event_count and self.header.is_end_of_log

    def has_end_of(self, generation: int) -> bool:
        """Return whether the process kept logging until it left `generation`."""
        return self.header.is_end_of_log or max(self.generations, default=-1) > generation


class History:
    def __init__(self) -> None:
        self.logs: dict[str, ProcessLog] = {}
        self.generations: dict[int, GenerationStarted] = {}
        self.rerouted_generations: set[int] = set()
        """Those in which shards or aggregators moved without a rollback."""
        self.forwarding: dict[int, Forwarding] = defaultdict(Forwarding)
        """By generation."""
        self.open_blocks = OpenBlocks()
        self.checked_header: Header | None = None
        """Of the event that the checks are processing."""
        self.is_outdated = False
        """Whether a coordinator's event arrived after steps that were checked without it."""
        self._assumed_generations: set[int] = set()
        """Those whose events were checked, or skipped, without their logged settings."""
        self._shard_servers: dict[int, set[int]] = {}
        self._coordinator_settings: dict[ProcessLog, Settings] = {}
        self._generation_settings: dict[int, Settings] = {}

    def add_header(self, header: Header) -> ProcessLog | None:
        """Return the log that `header` continues, or None for a record that was already read."""
        log = self.logs.get(header.incarnation)
        if log is None:
            log = self.logs[header.incarnation] = ProcessLog(header, header.sequence)
            return log
        if header.sequence <= log.header.sequence:
            return None
        log.missing_event_count += header.sequence - log.header.sequence - 1
        log.header = header
        return log

    def add_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, (WorkerStep, StepClosed)):
            log.version = (event.generation, event.step)
            log.generations.add(event.generation)
            if isinstance(event, StepClosed):
                self.forwarding[event.generation].add_closed_step(log.header, event)
        elif isinstance(event, ProcessStarted):
            log.host = event.host
        elif isinstance(event, JobEnded):
            log.has_outcome = True
        elif isinstance(event, JobStarted):
            new_settings = msgspec.convert(event.config, Settings)
            is_known = new_settings in self._coordinator_settings.values()
            self.is_outdated |= bool(self._assumed_generations) and not is_known
            self._coordinator_settings[log] = new_settings
        elif isinstance(event, PlacementChanged):
            self.rerouted_generations.add(event.generation)
            self._shard_servers.setdefault(event.generation, set()).update(event.shard_servers)
        elif isinstance(event, GenerationStarted):
            self._shard_servers.setdefault(event.generation, set()).update(event.shard_servers)
            self.generations.setdefault(event.generation, event)
            self.is_outdated |= event.generation in self._assumed_generations
            if settings := self._coordinator_settings.get(log):
                self._generation_settings.setdefault(event.generation, settings)

    def has_settings(self, generation: int) -> bool:
        """If `generation_started` is missing, settings on which all logged runs agree are used."""
        if generation not in self._generation_settings:
            self._assumed_generations.add(generation)
            candidates = list(self._coordinator_settings.values())
            if not candidates or any(other != candidates[0] for other in candidates):
                return False
            self._generation_settings[generation] = candidates[0]
        return True

    def get_first_step(self, generation: int) -> int:
        """Return the generation's first step, or the lower bound 0 if it was not logged."""
        return self.generations[generation].first_step if generation in self.generations else 0

    def get_servers(self, generation: int) -> set[str]:
        """Return the servers that hosted a shard at any time in `generation`."""
        return {f"server:{index}" for index in self._shard_servers.get(generation, ())}

    def get_settings(self, generation: int) -> Settings:
        """Return the settings of the run that started `generation`; a rerun may change them."""
        return self._generation_settings[generation]

    def list_logs(self, role: str, generation: int | None = None) -> list[ProcessLog]:
        return [
            log
            for log in self.logs.values()
            if log.node.startswith(role) and (generation is None or generation in log.generations)
        ]

    def describe_gaps(self) -> list[str]:
        logs = self.list_logs("coordinator") + self.list_logs("server") + self.list_logs("worker")
        logs = [log for log in logs if log.node != "worker"]  # A spare has no index, and no step.
        gaps = []
        if open_logs := [log.node for log in logs if not log.header.is_end_of_log]:
            gaps.append(
                f"the last events of {format_names(open_logs)} may be missing: "
                "the processes were killed or are still running"
            )
        if missing_count := sum(log.missing_event_count for log in logs):
            names = format_names([log.node for log in logs if log.missing_event_count])
            gaps.append(f"{missing_count} events of {names} were rotated away or lost")
        expected_nodes = set()
        for generation, settings in self._generation_settings.items():
            expected_nodes |= {f"worker:{index}" for index in range(settings.cluster.worker_count)}
            expected_nodes |= self.get_servers(generation)
        if absent_nodes := expected_nodes - {log.node for log in logs}:
            gaps.append(f"there is no log of {format_names(list(absent_nodes))}")
        if numbers := [str(n) for n in sorted(self._generation_settings.keys() - self.generations)]:
            gaps.append(f"no coordinator's log has the start of generation {format_names(numbers)}")
        return gaps
