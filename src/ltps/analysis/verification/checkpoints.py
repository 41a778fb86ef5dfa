"""Promise 4: a saved checkpoint has two durable replicas, and no saved step is lost."""

from collections import Counter, defaultdict
from typing import NamedTuple

from ltps.analysis.verification.check import PromiseCheck
from ltps.analysis.verification.history import History, ProcessLog
from ltps.logs.base import Event
from ltps.logs.control_events import (
    CheckpointSaved,
    GenerationStarted,
    JobEnded,
    NodeJoined,
    PartStored,
    ShardActivated,
    ShardRestored,
    ShardRewound,
)
from ltps.logs.exchange_events import ShardCaptured

REPLICA_COUNT = 2
CLOCK_TOLERANCE_S = 0.001


class _Timestamp(NamedTuple):
    log: ProcessLog
    time: float
    monotonic: float

    def shares_clock(self, other: "_Timestamp") -> bool:
        """Return whether both were read on one host, without a reboot or clock step between."""
        offset_difference = (self.time - self.monotonic) - (other.time - other.monotonic)
        return (
            self.log.host is not None
            and self.log.host == other.log.host
            and abs(offset_difference) < CLOCK_TOLERANCE_S
        )

    def is_before(self, other: "_Timestamp") -> bool:
        return self.shares_clock(other) and self.monotonic < other.monotonic


class CheckpointCheck(PromiseCheck):
    number = 4
    title = "Checkpoints"

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._saved: list[tuple[CheckpointSaved, _Timestamp]] = []
        self._parts: dict[tuple[int, int, str], dict[str, tuple[str, _Timestamp]]] = defaultdict(
            dict
        )
        """The checksum and the first write, by (generation, step, part) and store id."""
        self._starts: list[tuple[GenerationStarted, _Timestamp]] = []
        self._store_nodes: dict[str, tuple[float, str]] = {}
        """The time and the node of each store's last write."""
        self._restored: list[ShardRestored] = []
        self._torn_captures: list[ShardCaptured] = []
        self._saved_steps: dict[ProcessLog, int] = {}
        self._server_hosts: set[tuple[str, str]] = set()
        """Each name and host with which a server has joined, and so a distinct process."""
        self._shard_owners: dict[int, set[str]] = defaultdict(set)
        """By generation: the servers that have logged that they got a shard."""

    def check_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, PartStored):
            writer = log.header.time, log.node
            self._store_nodes[event.store_id] = max(
                self._store_nodes.get(event.store_id, writer), writer
            )
            stores = self._parts[event.generation, event.step, event.part]
            timestamp = _Timestamp(log, log.header.time, log.header.monotonic)
            if event.store_id not in stores or stores[event.store_id][1].time > timestamp.time:
                stores[event.store_id] = (event.checksum, timestamp)
        elif isinstance(event, CheckpointSaved):
            self._saved.append((event, _Timestamp(log, log.header.time, log.header.monotonic)))
            self._saved_steps[log] = event.step
        elif isinstance(event, GenerationStarted):
            self._starts.append((event, _Timestamp(log, log.header.time, log.header.monotonic)))
        elif isinstance(event, ShardRestored):
            self._restored.append(event)
            self._shard_owners[event.generation].add(log.node)
        elif isinstance(event, (ShardActivated, ShardRewound)):
            self._shard_owners[event.generation].add(log.node)
        elif isinstance(event, NodeJoined) and event.name.startswith("server"):
            self._server_hosts.add((event.name, event.node_host))
        elif isinstance(event, ShardCaptured) and event.published_version != event.step:
            self._torn_captures.append(event)
        elif isinstance(event, JobEnded):
            self._check_outcome(event, self._saved_steps.get(log))

    def _check_outcome(self, ended: JobEnded, saved_step: int | None) -> None:
        if ended.exit_code == 0 and ended.saved_step is None:
            self.add_violation("the job ended with exit code 0 without a saved checkpoint")
        elif saved_step and (ended.saved_step or 0) < saved_step:
            self.add_violation(
                f"the job ended with saved step {ended.saved_step} after saving step {saved_step}"
            )

    def check_across_logs(self) -> None:
        self._check_replicas()
        self._check_resumed_steps()
        self._check_restored_shards()
        saved_versions = {(saved.generation, saved.step) for saved, _ in self._saved}
        for capture in self._torn_captures:
            if (capture.generation, capture.step) in saved_versions:
                self.add_violation(
                    f"generation {capture.generation}, saved step {capture.step}: shard "
                    f"{capture.shard} holds updates of step {capture.published_version - 1}"
                )

    def _lacks_server_log(self, generation: int) -> bool:
        """A replacement has the name of the lost server, so its log can hide the absent one."""
        logs = self.history.list_logs("server")
        owners = {log.node for log in logs if generation in log.generations}
        joined_counts = Counter(name for name, _ in self._server_hosts)
        return bool(
            self.history.get_servers(generation) - owners - self._shard_owners[generation]
            or joined_counts - Counter(log.node for log in logs)
        )

    def _check_replicas(self) -> None:
        server_logs = self.history.list_logs("server")
        incomplete_nodes = {log.node for log in server_logs if not log.is_complete}
        logged_nodes = {log.node for log in server_logs}
        for generation in self.history.generations:
            incomplete_nodes |= self.history.get_servers(generation) - logged_nodes
        unconfirmed_count = unordered_count = 0
        for saved, timestamp in self._saved:
            self.checked_event_count += 1
            shard_count = self.history.get_settings(saved.generation).cluster.shard_count
            for part in [*(f"shard-{index}" for index in range(shard_count)), "workers"]:
                subject = f"generation {saved.generation}, saved step {saved.step}, part {part}"
                store_ids = sorted(set(saved.replicas.get(part, [])))
                if len(store_ids) < REPLICA_COUNT:
                    self.add_violation(f"{subject}: acknowledged with {len(store_ids)} replicas")
                writes = self._parts[saved.generation, saved.step, part]
                if len({writes[store][0] for store in store_ids if store in writes}) > 1:
                    self.add_violation(f"{subject}: the replicas have different checksums")
                for store in store_ids:
                    if store in writes:
                        written = writes[store][1]
                        if not written.shares_clock(timestamp):
                            unordered_count += 1
                            continue
                        if written.monotonic <= timestamp.monotonic:
                            continue
                    _, node = self._store_nodes.get(store, (0.0, None))
                    if node in incomplete_nodes or (
                        node is None
                        and (incomplete_nodes or self._lacks_server_log(saved.generation))
                    ):
                        unconfirmed_count += 1
                    else:
                        self.add_violation(f"{subject}: acknowledged before store {store} held it")
        if unordered_count:
            self.notes.append(
                f"{unordered_count} acknowledged replicas were stored, but on another clock than "
                "the coordinator's, so the order of the two events is not checkable"
            )
        if unconfirmed_count:
            self.notes.append(
                f"{unconfirmed_count} acknowledged replicas could not be confirmed: "
                "the logs of their stores are incomplete"
            )

    def _check_resumed_steps(self) -> None:
        for started, start_time in self._starts:
            generation = started.generation
            # A launch that has lost all state repeats generations, so time is compared too.
            saved_steps = [
                saved.step
                for saved, save_time in self._saved
                if saved.generation < generation or save_time.is_before(start_time)
            ]
            # An earlier generation's restored step was saved, even if that event is missing.
            saved_steps += [
                earlier.first_step
                for earlier in self.history.generations.values()
                if earlier.generation < generation and not earlier.is_rewind
            ]
            if started.first_step < max(saved_steps, default=0):
                self.add_violation(
                    f"generation {generation} resumed from step {started.first_step}, although "
                    f"step {max(saved_steps)} was saved"
                )

    def _check_restored_shards(self) -> None:
        uncompared_count = 0
        for restored in self._restored:
            started = self.history.generations.get(restored.generation)
            if started is None:
                continue  # The recovery was abandoned before the generation ran a step.
            subject = f"generation {restored.generation}, shard {restored.shard}"
            if restored.step != started.first_step:
                self.add_violation(
                    f"{subject}: restored step {restored.step} instead of {started.first_step}"
                )
            source = started.restored_generation
            if source is None:
                continue
            self.checked_event_count += 1
            writes = self._parts[source, restored.step, f"shard-{restored.shard}"]
            if not (
                writes
                and restored.checksum
                and self.history.has_settings(source)
                and self.history.get_settings(source).cluster.shard_count == restored.shard_count
            ):
                uncompared_count += 1
            elif restored.checksum not in {checksum for checksum, _ in writes.values()}:
                self.add_violation(
                    f"{subject}: the restored state differs from the one saved at step "
                    f"{restored.step}"
                )
        if uncompared_count:
            self.notes.append(
                f"{uncompared_count} restored shards have no saved checksum to compare with: "
                "the shard count or the format changed, or the stores' logs are missing"
            )
