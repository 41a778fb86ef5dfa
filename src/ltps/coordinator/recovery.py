"""Starts a generation.

1. Grant: a majority of the stores grant a new generation, which fences all older ones, and report
   their manifests.
2. Restore: the newest manifest is written to a majority while the servers load their shards.
   After a failure, they take them from memory instead if a rewind is possible.

An attempt that a second failure interrupts is dropped, and the next one uses a higher generation.
"""

import math

from ltps.checkpoint.format import WORKERS_PART, CheckpointId, get_shard_part_name
from ltps.checkpoint.part_placement import select_source_slots
from ltps.checkpoint.replication import PartLocation, Replica
from ltps.control import messages
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.cold_start import StoreCheck, check_stores
from ltps.coordinator.errors import (
    InitialValuesPendingError,
    JobError,
    RecoveryBlockedError,
    format_names,
)
from ltps.coordinator.generation import RunningGeneration
from ltps.coordinator.member import Member
from ltps.coordinator.placement import place_shards
from ltps.coordinator.placement_standbys import choose_standbys
from ltps.coordinator.rebalancing import plan_aggregators
from ltps.coordinator.replicas import (
    REPLICA_COUNT,
    Stores,
    get_active_stores,
    list_replicas,
    sort_replicas,
)
from ltps.coordinator.rewind import RewindPlanner, RewindRequest
from ltps.coordinator.warm_start import WarmStartSelection
from ltps.exchange.assignment import ExitCode
from ltps.exchange.routing import Routing
from ltps.link.interfaces import BLOCKED_PATH_ADVICE
from ltps.link.protocol.wire import PACKET_OVERHEAD
from ltps.logs.control_events import GenerationStarted
from ltps.logs.table_events import ModelNotice
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec, describe_model_difference
from ltps.tensors.row_balance import RowBalance, describe_imbalance

# How long to wait for missing processes, in failure timeouts since the last one arrived or exited.
_SERVER_RESTART_TIMEOUT_COUNT = 0.8
_SERVER_START_TIMEOUT_COUNT = 4
_WORKER_START_TIMEOUT_COUNT = 30


class RecoveryAttempt:
    def __init__(self, cluster: Cluster, reason: str, request: RewindRequest | None) -> None:
        """Request the grant, or raise RecoveryBlockedError without disturbing any server."""
        self._cluster = cluster
        self._catalog = cluster.catalog
        self._reason = reason
        self._servers = cluster.servers
        self._participants = list(cluster.servers)
        self._shard_servers: list[Member] = []
        self._spare_servers: list[Member] = []
        self._restoring: list[Member] = []
        self._error: str | None = None
        self._row_balances: list[RowBalance] = []
        self._store_check = StoreCheck()
        self._start_time = cluster.clock.now
        self._model = self._check_processes()
        self._find_replicas()
        self._check_first_worker(cluster.get_ready_workers(cluster.connectivity.usable_servers)[0])
        if self._store_check.needs_branch:
            self._catalog.start_branch(self._servers)
        self._record = self._catalog.request_grant(self._servers)
        self.warm_start = WarmStartSelection(cluster, self._record.generation)
        self.rewind = RewindPlanner(cluster, self._record.generation, request)

    def handle_restore_result(self, member: Member, result: messages.RestoreEnded) -> None:
        if result.generation == self._record.generation and member in self._restoring:
            self._restoring.remove(member)
            self._row_balances += result.row_balances
            if result.error:
                self._error = f"{member.peer.name}: {result.error}"

    def advance_recovery(self) -> RunningGeneration | None:
        """Return the generation once it can start. Raises RecoveryBlockedError on a failure."""
        if self._error:
            raise RecoveryBlockedError(self._error)
        if lost := [member.peer.name for member in self._participants if not member.is_responsive]:
            raise RecoveryBlockedError(f"{format_names(lost)} failed during the recovery")
        if self._catalog.generation != self._record.generation:
            raise RecoveryBlockedError(f"a store has granted generation {self._catalog.generation}")
        if not self._shard_servers:
            self._check_grant()
            return None
        self._catalog.replicate_state(self._cluster.servers)
        if self._restoring or not self._catalog.is_committed or self._is_probing_paths():
            return None
        layout = Layout.from_config(self._model, self._cluster.config)
        if defect := describe_imbalance(layout, self._row_balances):
            raise JobError(ExitCode.INVALID_INPUT, f"the checkpoint has {defect}")
        return None if self._cluster.run.awaits_stop else self._start_generation()

    def describe_wait(self) -> str:
        if self._restoring:
            names = format_names(member.peer.name for member in self._restoring)
            membership = self._cluster.membership
            hosts = {member.peer.address[0] for member in membership.members.values()}
            is_untested = len(hosts) > 1 and not membership.has_job_started
            return f"{names} did not restore" + f"; {BLOCKED_PATH_ADVICE}" * is_untested
        return self.warm_start.describe_wait() or (
            f"no majority of the checkpoint stores recorded generation {self._record.generation}"
            + self._catalog.describe_store_errors()
        )

    def _check_processes(self) -> ModelSpec:
        cluster, membership = self._cluster, self._cluster.membership
        settings, clock = cluster.config.cluster, cluster.clock
        usable = cluster.connectivity.usable_servers
        ready = {member.peer.index for member in cluster.get_ready_workers(usable)}
        if membership.has_job_started:
            worker_timeout_s = math.inf if membership.is_incomplete() else 0.0
            is_server_wait_over = clock.has_elapsed(
                membership.server_change_time, _SERVER_RESTART_TIMEOUT_COUNT
            )
        else:
            worker_timeout_s, server_timeout_s = (
                min(count * settings.failure_timeout_s, settings.stall_timeout_s / 2)
                for count in (_WORKER_START_TIMEOUT_COUNT, _SERVER_START_TIMEOUT_COUNT)
            )
            last_arrival = max(membership.server_change_time, cluster.declaration_time)
            is_server_wait_over = clock.now - last_arrival > server_timeout_s
        if len(self._servers) < settings.get_server_count() and not (
            is_server_wait_over and usable
        ):
            names = self._catalog.describe_absent_voters(self._servers)
            raise RecoveryBlockedError(
                f"{len(self._servers)} of {settings.get_server_count()} servers are running"
                + (f" (missing: {names})" if names else "")
            )
        is_worker_wait_over = ready and clock.now - cluster.declaration_time >= worker_timeout_s
        if cluster.model is None or not (
            len(ready) == settings.worker_count or is_worker_wait_over
        ):
            absent = (f"worker:{i}" for i in range(settings.worker_count) if i not in ready)
            raise RecoveryBlockedError(f"waiting for {format_names(absent)} to declare the model")
        if not (membership.has_job_started or self._catalog.has_committed):
            self._store_check = check_stores(cluster)
        cluster.run.accept_launch(self._servers)
        if len(get_active_stores(cluster.connectivity.replica_servers)) < REPLICA_COUNT:
            raise RecoveryBlockedError(f"checkpoints need {REPLICA_COUNT} stores, but 1 is running")
        return cluster.model

    def _find_replicas(self) -> dict[str, Stores]:
        """Return the replicas of the checkpoint to restore, or raise if it cannot be restored."""
        manifest = self._catalog.manifest
        self._check_saved_step(manifest.checkpoint_id.step if manifest else 0)
        if manifest is None:
            return {}
        if difference := describe_model_difference(manifest.model, self._model):
            raise JobError(
                ExitCode.INVALID_INPUT,
                f"the model differs from the checkpoint at {manifest.checkpoint_id}: {difference}",
            )
        replicas = list_replicas(self._servers, manifest.checkpoint_id)
        if missing := [part for part in manifest.parts if part not in replicas]:
            reason = (
                f"the newest saved checkpoint, {manifest.checkpoint_id}, cannot be restored: "
                f"no running server has an intact replica of {format_names(missing)}"
            )
            has_unresponsive_server = any(
                member.peer.role == "server" and not member.is_responsive
                for member in self._cluster.membership.members.values()
            )
            if has_unresponsive_server or self._catalog.count_voters(self._servers).absent:
                raise RecoveryBlockedError(reason, ExitCode.CHECKPOINT_LOST)
            raise JobError(ExitCode.CHECKPOINT_LOST, reason)
        return replicas

    def _check_first_worker(self, worker: Member) -> None:
        """A script may load pretrained values on worker 0 alone, so no other can supply them."""
        if worker.peer.index and self._catalog.manifest is None and self._cluster.has_scripts:
            reason = "waiting for worker:0 to declare the model, since it has the initial values"
            raise InitialValuesPendingError(reason)

    def _check_saved_step(self, restored_step: int) -> None:
        """Raise if the logs or a running process know of a later saved step than the stores."""
        members = self._cluster.membership.members.values()
        steps = [self._cluster.logged_saved_step, *(m.registration.saved_step for m in members)]
        if (saved_step := max(step or 0 for step in steps)) <= restored_step:
            return
        found = f"one after step {restored_step}" if restored_step else "one"
        reason = (
            f"a checkpoint of step {saved_step} was saved, but no running store has {found}: "
            "start the job's other hosts, or restore their data directories"
        )
        if len(self._servers) < self._cluster.config.cluster.get_server_count():
            raise RecoveryBlockedError(reason, ExitCode.CHECKPOINT_LOST)
        raise JobError(ExitCode.CHECKPOINT_LOST, reason)

    def _check_grant(self) -> None:
        """Start the restore on the servers that answered; a hung disk is not waited for."""
        replied = list(filter(self._catalog.has_replied, self._servers))
        is_complete = len(replied) == len(self._servers)
        if not is_complete and not self._cluster.clock.has_elapsed(self._start_time, 5):
            return
        usable = [item for item in self._cluster.connectivity.usable_servers if item in replied]
        if usable and self._catalog.is_replicated(replied, None):
            has_source = self._catalog.manifest or self.warm_start.advance_selection()
            if has_source and self.rewind.advance_plan(usable):
                self._start_restore(usable)
        elif is_complete:
            raise RecoveryBlockedError(self.describe_wait())

    def _start_restore(self, servers: list[Member]) -> None:
        replicas, manifest = self._find_replicas(), self._catalog.manifest
        layout = Layout.from_config(self._model, self._cluster.config)
        sites = self._cluster.config.cluster.sites
        if plan := self.rewind.plan:
            self._shard_servers = plan.shard_servers
            self._participants += plan.workers
        else:
            self._shard_servers = place_shards(servers, layout, sites, replicas)
        self._spare_servers = [member for member in servers if member not in self._shard_servers]
        self._restoring = list(servers)
        worker = self._get_workers()[0]
        self._check_first_worker(worker)
        if manifest is None:
            self._participants.append(worker)
        self._record = self._catalog.complete_grant(self._record, self._servers)

        def locate_part(part: str, reader: Member) -> PartLocation:
            if manifest is None:
                return PartLocation(CheckpointId(0, 0), part, None, [Replica(worker.peer, None)])
            sources = sort_replicas(replicas[part], reader)
            usable_ids = {member.peer.peer_id for member in servers}
            sources.sort(key=lambda replica: replica.peer.peer_id not in usable_ids)
            return PartLocation(manifest.checkpoint_id, part, manifest.parts[part], sources)

        def list_sources(shard: int) -> list[int]:
            if plan:
                return []
            if manifest is None:
                return [shard]
            if manifest.placements is None:
                return list(range(manifest.shard_count))
            return list(select_source_slots(layout, sites, manifest.placements, shard))

        for member in self._restoring:
            shards = [shard for shard, host in enumerate(self._shard_servers) if host is member]
            parts = [WORKERS_PART] + [
                get_shard_part_name(source) for shard in shards for source in list_sources(shard)
            ]
            request = messages.RestoreShards(
                generation=self._record.generation,
                step=plan.step if plan else manifest.checkpoint_id.step if manifest else 0,
                model=self._model,
                shards=shards,
                source_shard_count=manifest.shard_count if manifest else None,
                locations={part: locate_part(part, member) for part in parts}
                | self.warm_start.locate_patches(parts),
                placements=manifest.placements if manifest else None,
                source_generation=plan.rewind.source_generation if plan else None,
            )
            self._cluster.membership.send_message(member, request)

    def _get_workers(self) -> list[Member]:
        if self.rewind.plan:
            return self.rewind.plan.workers
        workers = self._cluster.get_ready_workers(self._shard_servers + self._spare_servers)
        if not workers:
            raise RecoveryBlockedError("no worker is running")
        return workers

    def _is_probing_paths(self) -> bool:
        """Return whether a new process may still report a smaller chunk size."""
        servers = self._shard_servers + self._spare_servers
        return not self._cluster.clock.has_elapsed(self._start_time) and any(
            member.count_probed_servers() < len(set(servers))
            for member in servers + self._get_workers()
            if not member.generation
        )

    def _start_generation(self) -> RunningGeneration:
        workers, base, plan = self._get_workers(), self._record.base, self.rewind.plan
        if plan:
            base = CheckpointId(plan.rewind.source_generation, plan.step)
        servers = self._shard_servers + self._spare_servers
        config, first_step = self._cluster.config, base.step if base else 0
        owners = [member.peer for member in self._shard_servers]
        spares = [member.peer for member in self._spare_servers if not member.exclusion]
        layout = Layout.from_config(self._model, config)
        eligible = list(dict.fromkeys(owners + spares)) if config.sync.aggregation else []
        placement = messages.Placement(
            generation=self._record.generation,
            first_step=first_step,
            chunk_size=min(member.chunk_size for member in servers + workers),
            routings=[Routing(first_step, owners, plan_aggregators(layout, owners, eligible, {}))],
            partition_sites=self._cluster.membership.indexes.get_partition_sites(),
            servers=list(dict.fromkeys(member.peer for member in servers)),
            standby_indexes=choose_standbys(self._cluster, owners, owners + spares),
            rewind=plan.rewind if plan else None,
        )
        self._cluster.events.emit(
            GenerationStarted(
                generation=placement.generation,
                first_step=placement.first_step,
                restored_generation=base.generation if base else None,
                reason=self._reason,
                shard_servers=[peer.index for peer in placement.shard_servers],
                mtu=placement.chunk_size + PACKET_OVERHEAD,
                is_rewind=plan is not None,
                successors=tuple(sorted(plan.successors)) if plan else (),
                rollback_cause=self.rewind.obstacle,
            )
        )
        if warning := self._store_check.warning:
            self._cluster.events.emit(ModelNotice(warning, is_warning=True))
        generation = RunningGeneration(self._cluster, placement)
        generation.send_first_assignment(servers, workers)
        return generation
