"""Decides whether the stores at the start of a launch show its run's newest checkpoint.

A majority does, unless one of its disks was reverted. server/store_witness.py can rule that out.
"""

from itertools import chain
from typing import NamedTuple

from ltps.checkpoint.format import CheckpointId
from ltps.control.clock import get_pre_stall_timeout
from ltps.control.messages import StoreReport
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import JobError, RecoveryBlockedError, format_names
from ltps.coordinator.replicas import list_voting_stores
from ltps.exchange.assignment import ExitCode

_BACKUP_WARNING = (
    "If a disk was restored from a backup or a snapshot, saved steps are trained again"
)


class StoreCheck(NamedTuple):
    needs_branch: bool = False
    """Whether a store that takes no part in the launch may hold a newer checkpoint."""
    warning: str | None = None


def check_stores(cluster: Cluster) -> StoreCheck:
    """Raise while a missing or reverted store may hide a checkpoint."""
    catalog, servers, request = cluster.catalog, cluster.servers, cluster.run.request
    reports = [report for _, report in list_voting_stores(servers)]
    record = None if request.would_discard_run(catalog.run.restart_id) else catalog.record
    absent_slots = set(catalog.count_voters(servers).absent.values()) if record else set()
    expected_count = cluster.config.cluster.get_server_count()
    if catalog.record is None:
        expected_count = max(expected_count, request.witnessed_server_count)
    missing_count = max(expected_count - len(servers), len(absent_slots))
    state = f"{len(servers)} of {len(servers) + missing_count} servers are running"
    wait_reason = f"{state}; the others may hold the newest checkpoint"
    if record and not request.is_resume_forced:
        _check_reverted_stores(cluster, reports, wait_reason if missing_count else None)
    witnessed_ids = {report.store_id for report in reports if report.is_witnessed}
    has_majority = catalog.has_majority(servers)
    if has_majority and catalog.record and catalog.record.shows_saved_manifest(witnessed_ids):
        return StoreCheck()
    if not missing_count:
        intact_ids = {report.store_id for report in reports if not report.lost_manifest_id}
        has_lost_store = record and not intact_ids.issuperset(chain(*record.voter_sets))
        # The record of a backup does not name the stores that joined the run later.
        may_be_backup = record and request.is_resume_forced and request.host_run
        warning = (
            "a checkpoint store was replaced or reverted, and no host's memory shows that the "
            f"others are current. {_BACKUP_WARNING}"
        )
        return StoreCheck(
            bool(has_lost_store or may_be_backup), warning if has_lost_store else None
        )
    timeout_s = get_pre_stall_timeout(cluster.config)
    if cluster.clock.now - cluster.declaration_time < timeout_s:
        raise RecoveryBlockedError(f"{wait_reason}, and have {timeout_s:g} s")
    warning = (
        f"starting after {timeout_s:g} s although only {state}: "
        f"the others' stores were not searched for a newer checkpoint. {_BACKUP_WARNING}"
    )
    # Unless the operator has given them up, late servers can still bring a newer checkpoint.
    is_loss_accepted = request.is_resume_forced or len(servers) >= expected_count
    return StoreCheck(record is not None and is_loss_accepted, warning)


def _check_reverted_stores(
    cluster: Cluster, reports: list[StoreReport], wait_reason: str | None
) -> None:
    """`wait_reason` is set if a server is missing."""
    record, manifest = cluster.catalog.record, cluster.catalog.manifest
    newest_id = manifest.checkpoint_id if manifest else CheckpointId(0, 0)
    lost_ids = {
        report.store_id: key
        for report in reports
        if record and (key := report.lost_manifest_id) and key > newest_id
        if not record.is_abandoned(key)
    }
    other_ids = {report.store_id for report in reports} - lost_ids.keys()
    if not (record and lost_ids) or record.shows_saved_manifest(other_ids):
        return
    if not (wait_reason or other_ids):
        return  # A backup of all stores does not return by accident.
    names = format_names(
        f"{member.peer.name} on host {member.slot.host_id}"
        for member, report in list_voting_stores(cluster.servers)
        if report.store_id in lost_ids
    )
    reason = (
        f"the disk of {names} has returned to an earlier state, and no running store has the "
        f"checkpoint at {max(lost_ids.values())} that it held"
    )
    remedy = "pass --resume to accept an older one"
    if wait_reason:
        raise RecoveryBlockedError(f"{reason} ({wait_reason}); {remedy}", ExitCode.CHECKPOINT_LOST)
    raise JobError(ExitCode.CHECKPOINT_LOST, f"{reason}; {remedy}")
