"""Promise 2: shard versions only increase, and workers compute with fresh enough parameters."""

from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise

from ltps.analysis.verification.check import PromiseCheck, PromiseStatus, describe_step
from ltps.analysis.verification.history import History, ProcessLog
from ltps.logs.base import Event
from ltps.logs.control_events import (
    GenerationStarted,
    ShardActivated,
    ShardReleased,
    ShardRestored,
    ShardRewound,
)
from ltps.logs.exchange_events import AccountClosed, StepClosed, WorkerStep

Version = tuple[int, int]


@dataclass
class _Ownership:
    """The versions through which one process hosted a shard without interruption."""

    log: ProcessLog
    first_version: int
    last_version: int
    epoch: int | None
    """Of the handover that started it: -1 for none, and None if the log has a gap there."""
    release_epoch: int | None = None


class VersionCheck(PromiseCheck):
    number = 2
    title = "Versions"

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._versions: dict[tuple[ProcessLog, str], Version] = {}
        self._started_generations: set[int] = set()
        self._ownerships: dict[int, dict[int, list[_Ownership]]] = defaultdict(dict)
        """By generation and shard."""
        self._open_ownerships: dict[tuple[ProcessLog, int, int], _Ownership] = {}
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
                self._get_ownership(log, event).last_version = event.step + 1
            if event.step < (first_step := self.history.get_first_step(event.generation)):
                self.add_violation(
                    f"{describe_step(log, event)}: the generation started at step {first_step}"
                )
        elif isinstance(event, (ShardRestored, ShardRewound)):
            self._advance_version(log, f"shard {event.shard}", (event.generation, event.step))
            self._get_ownership(log, event)
        elif isinstance(event, ShardActivated):
            self._get_ownership(log, event).epoch = event.epoch
        elif isinstance(event, ShardReleased):
            ownership = self._get_ownership(log, event)
            ownership.last_version = max(ownership.last_version, event.step)
            ownership.release_epoch = event.epoch
            del self._open_ownerships[log, event.generation, event.shard]
        elif isinstance(event, AccountClosed):
            self._versions.pop((log, f"aggregator {event.shard}"), None)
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

    def _get_ownership(
        self,
        log: ProcessLog,
        event: StepClosed | ShardRestored | ShardRewound | ShardActivated | ShardReleased,
    ) -> _Ownership:
        key = (log, event.generation, event.shard)
        if key not in self._open_ownerships:
            epoch = None if log.missing_event_count else -1
            ownership = self._open_ownerships[key] = _Ownership(log, event.step, event.step, epoch)
            self._ownerships[event.generation].setdefault(event.shard, []).append(ownership)
        return self._open_ownerships[key]

    def _check_single_owner(self, generation: int, shard: int, owners: list[_Ownership]) -> None:
        """Each owner but the first must continue, after a handover, where the previous ended."""
        owners.sort(key=lambda owner: (owner.first_version, owner.last_version, owner.epoch or 0))
        for old, new in pairwise(owners):
            if new.first_version < old.last_version or new.epoch == -1:
                self.add_violation(
                    f"two processes ({old.log.node} and {new.log.node}) hosted shard {shard} at "
                    f"version {new.first_version} of generation {generation}"
                )
            elif new.first_version > old.last_version and new.epoch == (old.release_epoch or -1):
                self.add_violation(
                    f"generation {generation}: {old.log.node} released shard {shard} at version "
                    f"{old.last_version}, but {new.log.node} continued from {new.first_version}"
                )

    def _check_worker_step(self, log: ProcessLog, event: WorkerStep) -> None:
        generation = event.generation
        self._advance_version(log, "its gradient", (generation, event.step))
        bound = self.history.get_settings(generation).sync.staleness_bound
        first_step = self.history.get_first_step(generation)
        for kind, version in (("dense chunk", event.dense_version), ("row", event.row_version)):
            # The script has computed a resent step with the versions of an earlier generation.
            if version is None or event.is_resent:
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
        for generation, shards in self._ownerships.items():
            for shard, ownerships in shards.items():
                self._check_single_owner(generation, shard, ownerships)
        self._check_used_versions()

    def _check_used_versions(self) -> None:
        """A version that no shard reached in a generation was cached from an earlier one."""
        for generation, (version, worker) in self._newest_used.items():
            shards = self._ownerships[generation].values()
            hosts = [(host.log, host.last_version) for shard in shards for host in shard]
            shard_count = self.history.get_settings(generation).cluster.shard_count
            if (
                len(shards) == shard_count
                and self.history.get_servers(generation) <= {log.node for log, _ in hosts}
                and all(
                    step < version and log.has_end_of(generation) and not log.missing_event_count
                    for log, step in hosts
                )
            ):
                self.add_violation(
                    f"{worker} used parameters of version {version}, which no shard reached in "
                    f"generation {generation}"
                )

    def get_status(self) -> PromiseStatus:
        has_both_sides = self._newest_used and any(self._ownerships.values())
        return "passed" if has_both_sides else "not checkable"
