"""Tells launchers and `ltps export` where the replicas of a saved checkpoint are."""

import contextlib

import msgspec

from ltps.checkpoint.replication import PartLocation
from ltps.control import messages
from ltps.coordinator.best_checkpoint import BestCheckpointSelector
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import JobError
from ltps.coordinator.member import Member
from ltps.coordinator.replicas import list_replicas, sort_replicas


class CheckpointLocator:
    def __init__(self, cluster: Cluster, best: BestCheckpointSelector) -> None:
        self.requests: dict[Member, messages.LocateCheckpoint] = {}
        self._cluster = cluster
        self._best = best

    def serve_requests(self, has_job_ended: bool) -> None:
        if not self._cluster.catalog.is_awaiting_stores:
            requests, self.requests = self.requests, {}
            for member, request in requests.items():
                self._locate_checkpoint(member, request, has_job_ended)

    def _locate_checkpoint(
        self, member: Member, request: messages.LocateCheckpoint, has_job_ended: bool
    ) -> None:
        catalog, membership = self._cluster.catalog, self._cluster.membership
        locations, saved, servers = [], catalog.saved, membership.get_members("server")
        if has_job_ended and not catalog.has_committed:
            with contextlib.suppress(JobError):
                catalog.merge_reports(servers)
                saved = catalog.manifest
        if request.step is not None:
            saved = self._best.find_manifest(request.step)
        if saved:
            key = saved.checkpoint_id
            replicas = list_replicas(servers, key)
            locations = [
                PartLocation(key, part, info, sort_replicas(replicas.get(part, {}), member))
                for part, info in saved.parts.items()
            ]
        record = catalog.record and msgspec.structs.replace(catalog.record, run=catalog.run)
        membership.send_message(
            member, messages.CheckpointLocated(request.number, saved, locations, record)
        )
