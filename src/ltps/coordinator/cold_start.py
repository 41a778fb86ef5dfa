"""Decides whether the stores at the start of a launch show its run's newest checkpoint.

A majority does, unless one of its disks was reverted. server/store_witness.py can rule that out.
"""

from ltps.checkpoint.format import CheckpointId
from ltps.control.clock import get_pre_stall_timeout
from ltps.control.messages import StoreReport
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import JobError, RecoveryBlockedError, format_names
from ltps.coordinator.replicas import list_voting_stores
from ltps.exchange.assignment import ExitCode


def check_stores(cluster: Cluster) -> str | None:
    """Raise while a missing or reverted store may hide a checkpoint. Return a warning, if any."""
    catalog, servers = cluster.catalog, cluster.servers
    reports = [report for _, report in list_voting_stores(servers)]
    is_restart = cluster.run.request.would_discard_run(catalog.run.restart_id)
    absent_slots = set() if is_restart else set(catalog.count_voters(servers).absent.values())
    expected_count = cluster.config.cluster.get_server_count()
    missing_count = max(expected_count - len(servers), len(absent_slots))
    state = f"{len(servers)} of {len(servers) + missing_count} servers are running"
    wait_reason = f"{state}; the others may hold the newest checkpoint"
    if not (is_restart or cluster.run.request.is_resume_forced):
        _check_reverted_stores(cluster, reports, wait_reason if missing_count else None)
    witnessed_ids = {report.store_id for report in reports if report.is_witnessed}
    record, has_majority = catalog.record, catalog.has_majority(servers)
    is_proven = record and has_majority and record.shows_saved_manifest(witnessed_ids)
    if not missing_count or is_proven:
        return None
    timeout_s = get_pre_stall_timeout(cluster.config)
    if cluster.clock.now - cluster.declaration_time < timeout_s:
        raise RecoveryBlockedError(f"{wait_reason}, and have {timeout_s:g} s")
    if record and cluster.run.request.is_resume_forced and not is_restart:
        catalog.start_branch()
    return (
        f"starting after {timeout_s:g} s although only {state}: "
        "the others' stores were not searched for a newer checkpoint"
    )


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
