"""Finds servers whose disk has stopped, and so cannot write their shards' checkpoint parts."""

from ltps.coordinator.cluster import Cluster
from ltps.coordinator.generation import RunningGeneration
from ltps.coordinator.member import Member
from ltps.logs.control_events import SlowServerDetected

_STALL_TIMEOUT_FRACTION = 1 / 3
"""It leaves the time to detect the hang and to roll back before a stall ends the job."""
_SILENCE_TIMEOUT_COUNT = 5
"""A working store is asked, and replies, sooner."""


def select_voters(cluster: Cluster) -> list[Member]:
    """An excluded disk loses its vote while it is silent, if the others can then spare one."""
    servers = [item for item in cluster.servers if item.keeps_replicas or item.exclusion == "disk"]
    replying = [
        member
        for member in servers
        if member.keeps_replicas
        or not cluster.clock.has_elapsed(member.store_activity_time, _SILENCE_TIMEOUT_COUNT)
    ]
    return replying if len(replying) > 2 else servers


def _exclude_hung_servers(cluster: Cluster) -> list[Member]:
    """Return the servers whose store neither replies nor writes, and move their work.

    If no majority of the stores replies, no placement could save a checkpoint, so nothing moves.
    """
    catalog, servers = cluster.catalog, cluster.servers
    timeout_s = _STALL_TIMEOUT_FRACTION * cluster.config.cluster.stall_timeout_s
    hung = [
        member
        for member in servers
        if member.has_hung_store
        and cluster.clock.now - max(member.store_activity_time, member.registration_time)
        > timeout_s
    ]
    if not hung or not catalog.has_majority([item for item in servers if not item.has_hung_store]):
        return []
    for member in hung:
        if not member.exclusion:
            reason = f"its checkpoint store has neither replied nor written for {timeout_s:.0f} s"
            cluster.events.emit(SlowServerDetected(member.peer.name, "disk", reason))
            cluster.membership.exclude_server(member, "disk")
    return hung


def handle_hung_disks(cluster: Cluster, generation: RunningGeneration) -> str | None:
    """Move their shards. After the last step, no handover runs, so return why to roll back."""
    owners = [item for item in _exclude_hung_servers(cluster) if item in generation.shard_servers]
    final_step, saved = generation.get_final_step(), cluster.catalog.saved
    if not owners or not final_step or (saved and saved.checkpoint_id.step >= final_step):
        return None
    return f"the disk of {owners[0].peer.name} hangs, so it cannot save the last step"
