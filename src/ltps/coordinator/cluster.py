"""The state that the components of a leading coordinator share."""

from ltps.checkpoint.format import CheckpointId, PartInfo
from ltps.control.clock import ActiveClock
from ltps.coordinator.catalog import Catalog
from ltps.coordinator.leadership import JobMetadata, Leadership
from ltps.coordinator.member import Member
from ltps.coordinator.membership import Membership
from ltps.coordinator.partial_batches import PartialBatchDetector
from ltps.coordinator.placement import Connectivity
from ltps.coordinator.replicas import ReplicaSet
from ltps.coordinator.retained_calls import RetainedCalls
from ltps.coordinator.rollbacks import RollbackHistory
from ltps.coordinator.run_request import RunRequest
from ltps.coordinator.run_tracker import RunTracker, is_own_record
from ltps.coordinator.sequential_steps import SequentialSteps
from ltps.coordinator.store_roles import StoreRoles
from ltps.link.interfaces import NodeContext
from ltps.logs.table_events import ModelNotice
from ltps.tensors.model import ModelSpec


class Cluster:
    def __init__(
        self, context: NodeContext, leadership: Leadership, clock: ActiveClock, request: RunRequest
    ) -> None:
        self.config = context.config
        self.events = context.events
        self.peer_id = context.network.peer_id
        self.clock = clock
        self.has_scripts = request.host_run is not None
        """False without real launchers, as in the simulator."""
        has_own_metadata = not context.config.metadata.etcd_endpoints
        record = leadership.metadata.record
        is_tentative = record and record.run.is_tentative and not leadership.metadata.manifest
        if is_tentative or (record and not (has_own_metadata or is_own_record(request, record))):
            leadership.metadata = JobMetadata()
        self._has_metadata = leadership.metadata.record is not None
        """Whether the metadata of an earlier generation has survived, and with it the indexes."""
        self.membership = Membership(context, clock, leadership.metadata.indexes)
        retention_count = context.config.checkpoint.retention_count
        server_count = context.config.cluster.get_server_count()
        self.catalog = Catalog(
            self.membership, leadership, clock, retention_count, self.peer_id.hex(), server_count
        )
        self._store_roles = StoreRoles(self.catalog, context.events)
        self.run = RunTracker(request, self.membership, self.catalog, has_own_metadata)
        self.connectivity = Connectivity(self.membership, clock)
        self._has_blocked_path_warning = False
        self.rollbacks = RollbackHistory(context.config, clock)
        self.sequential_steps = SequentialSteps(self.membership)
        self.retained_calls = RetainedCalls(context.config.cluster.worker_count)
        self.partial_batches = PartialBatchDetector()
        self.servers: list[Member] = []
        """The responsive servers."""
        self.model: ModelSpec | None = None
        self.declaration_time = clock.now
        """When a worker last declared the model."""

    @property
    def logged_saved_step(self) -> int | None:
        return self.run.get_logged_saved_step()

    def update_state(self) -> None:
        """Derive the shared state from the members' latest messages."""
        self.servers = self.membership.get_members("server")
        self.catalog.merge_reports(self.servers)
        self._store_roles.update_roles(self.servers)
        if not (self.membership.has_all_index_records and self.membership.has_job_started):
            self.membership.has_all_index_records = self._has_metadata or self._is_new_run()
        connected_servers = list(filter(self.membership.detector.is_connected, self.servers))
        self.membership.set_majority_contact(self.catalog.has_majority(connected_servers))
        self.connectivity.update_paths(self.servers, self.catalog.generation)
        is_due = self.connectivity.is_settled and not self._has_blocked_path_warning
        if is_due and (warning := self.connectivity.describe_blocked_path()):
            self._has_blocked_path_warning = True
            self.events.emit(ModelNotice(warning, is_warning=True))

    def _is_new_run(self) -> bool:
        """Return False while a checkpoint is to be resumed, or a missing server may have one."""
        if self.run.request.would_discard_run(self.catalog.run.restart_id):
            return True
        settings = self.config.cluster
        has_waited = self.membership.measure_term_ms() > 1000 * settings.stall_timeout_s / 2
        has_all_servers = len(self.servers) >= settings.get_server_count()
        return self.catalog.manifest is None and (has_all_servers or has_waited)

    def create_replica_set(self, key: CheckpointId, parts: dict[str, PartInfo]) -> ReplicaSet:
        get_host_count = self._store_roles.get_replica_host_count
        return ReplicaSet(self.membership, self.clock, get_host_count, key, parts)

    def get_ready_workers(self, shard_servers: list[Member]) -> list[Member]:
        workers = self.membership.get_members("worker")
        return [member for member in workers if self.connectivity.can_join(member, shard_servers)]
