"""Decides which servers keep replicas, and how many hosts a part's replicas must be on."""

from ltps.coordinator.catalog import Catalog
from ltps.coordinator.member import Member
from ltps.coordinator.replicas import REPLICA_COUNT, get_host_ids
from ltps.logs.base import EventSink
from ltps.logs.table_events import ModelNotice


def list_staying_hosts_servers(servers: list[Member]) -> list[Member]:
    """Return all servers of the hosts that have one which is not drained."""
    host_ids = get_host_ids(member for member in servers if member.exclusion != "drain")
    return [member for member in servers if member.slot.host_id in host_ids]


def _select_keepers(servers: list[Member]) -> list[Member]:
    """Omit drained servers and slow disks, as far as the others suffice."""
    undrained = [member for member in servers if member.exclusion != "drain"]
    choices = (undrained, list_staying_hosts_servers(servers))
    staying = next((members for members in choices if len(members) >= REPLICA_COUNT), servers)
    fast = [member for member in staying if member.exclusion != "disk"]
    host_count = min(len(get_host_ids(staying)), REPLICA_COUNT)
    return fast if len(fast) >= REPLICA_COUNT and len(get_host_ids(fast)) >= host_count else staying


class StoreRoles:
    def __init__(self, catalog: Catalog, events: EventSink) -> None:
        self._host_count = 1
        self._catalog = catalog
        self._events = events
        self._has_reported_single_host = False

    def get_replica_host_count(self) -> int:
        return self._host_count

    def update_roles(self, servers: list[Member]) -> None:
        keepers = set(_select_keepers(servers))
        for member in servers:
            member.keeps_replicas = member in keepers
            member.has_hung_store = self._catalog.has_hung_store(member)
        absent_slots = self._catalog.count_voters(servers).absent.values()
        host_ids = get_host_ids(keepers) | {slot.host_id for slot in absent_slots}
        self._host_count = min(len(host_ids), REPLICA_COUNT)
        is_single_host = len(host_ids) == 1 and self._catalog.has_committed
        if is_single_host and not self._has_reported_single_host:
            self._has_reported_single_host = True
            message = "all checkpoint replicas are on one host, and are lost if its disk is"
            self._events.emit(ModelNotice(message))
