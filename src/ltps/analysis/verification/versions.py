"""Promise 2: shard versions only increase, and workers compute with fresh enough parameters."""

from collections import defaultdict

from ltps.analysis.verification.check import PromiseCheck, PromiseStatus, describe_step
from ltps.analysis.verification.history import History, ProcessLog
from ltps.logs.base import Event
from ltps.logs.control_events import GenerationStarted, ShardRestored
from ltps.logs.exchange_events import StepClosed, WorkerStep

Version = tuple[int, int]


class VersionCheck(PromiseCheck):
    number = 2
    title = "Versions"

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._versions: dict[tuple[ProcessLog, str], Version] = {}
        self._started_generations: set[int] = set()
        self._shard_hosts: dict[int, dict[int, tuple[ProcessLog, int]]] = defaultdict(dict)
        """The hosting process and its last logged version, by generation and shard."""
        self._newest_used: dict[int, tuple[int, str]] = {}
        """The newest parameter version that a worker used, and that worker, by generation."""

    def check_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, WorkerStep):
            self._check_worker_step(log, event)
        elif isinstance(event, StepClosed):
            self._advance_version(
                log, f"{event.hop} {event.shard}", (event.generation, event.step + 1)
            )
            if event.hop == "shard":
                self._check_host(log, event.generation, event.shard, event.step + 1)
            if event.step < (first_step := self.history.get_first_step(event.generation)):
                self.add_violation(
                    f"{describe_step(log, event)}: the generation started at step {first_step}"
                )
        elif isinstance(event, ShardRestored):
            self._advance_version(log, f"shard {event.shard}", (event.generation, event.step))
            self._check_host(log, event.generation, event.shard, event.step)
        elif isinstance(event, GenerationStarted):
            self._advance_version(log, "the job", (event.generation, event.first_step))
            restored = -1 if event.restored_generation is None else event.restored_generation
            if event.generation in self._started_generations or event.generation <= restored:
                self.add_violation(f"{log.node} started generation {event.generation} again")
            self._started_generations.add(event.generation)

    def _advance_version(self, log: ProcessLog, subject: str, version: Version) -> None:
        self.checked_event_count += 1
        previous = self._versions.get((log, subject))
        if previous is not None and version <= previous:
            self.add_violation(
                f"{log.node}: the version of {subject} went from {previous} to {version}"
            )
        self._versions[log, subject] = version

    def _check_host(self, log: ProcessLog, generation: int, shard: int, step: int) -> None:
        host, _ = self._shard_hosts[generation].get(shard, (log, step))
        if host is not log:
            self.add_violation(
                f"two processes ({host.node} and {log.node}) hosted shard {shard} in generation "
                f"{generation}, so its versions repeat"
            )
        self._shard_hosts[generation][shard] = (log, step)

    def _check_worker_step(self, log: ProcessLog, event: WorkerStep) -> None:
        generation = event.generation
        self._advance_version(log, "its gradient", (generation, event.step))
        bound = self.history.get_settings(generation).sync.staleness_bound
        first_step = self.history.get_first_step(generation)
        for kind, version in (("dense chunk", event.dense_version), ("row", event.row_version)):
            if version is None:
                continue
            if version < max(event.step - bound, first_step):
                self.add_violation(
                    f"{log.node}, generation {generation}, step {event.step}: used a {kind} of "
                    f"version {version} (staleness_bound = {bound}, the generation started at "
                    f"step {first_step})"
                )
            if version > self._newest_used.get(generation, (-1, ""))[0]:
                self._newest_used[generation] = (version, log.node)

    def check_across_logs(self) -> None:
        """A version that no shard reached in a generation was cached from an earlier one."""
        for generation, (version, worker) in self._newest_used.items():
            hosts = self._shard_hosts[generation].values()
            shard_count = self.history.get_settings(generation).cluster.shard_count
            if len(hosts) == shard_count and all(
                step < version and log.has_end_of(generation) and not log.missing_event_count
                for log, step in hosts
            ):
                self.add_violation(
                    f"{worker} used parameters of version {version}, which no shard reached in "
                    f"generation {generation}"
                )

    def get_status(self) -> PromiseStatus:
        has_both_sides = self._newest_used and any(self._shard_hosts.values())
        return "passed" if has_both_sides else "not checkable"
