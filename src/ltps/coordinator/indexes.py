"""Assigns cluster-wide indexes that stay the same when a process or the job restarts."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable

from ltps.config.schema import ClusterSection
from ltps.control.host_ids import get_location_digest
from ltps.control.messages import Slot
from ltps.coordinator.leadership import IndexRecord
from ltps.link.interfaces import Role


class IndexTable:
    def __init__(self, cluster: ClusterSection, records: list[IndexRecord]) -> None:
        self._cluster = cluster
        self._server_sites = cluster.list_server_sites(cluster.get_server_count())
        self._by_slot: dict[Slot, IndexRecord] = {}
        self._by_role: dict[Role, dict[int, IndexRecord]] = defaultdict(dict)
        self._unused_indexes: dict[str, list[int]] = defaultdict(list)
        """By site: its block of worker indexes, descending. Used ones are dropped lazily."""
        self._persistent_records: list[IndexRecord] | None = None
        self._partition_sites: list[str] | None = None
        for index, site in reversed(list(enumerate(self.get_partition_sites()))):
            self._unused_indexes[site].append(index)
        for record in records:
            if record.slot.role != "worker" or record.index < cluster.worker_count:
                self.assign_index(record.slot, record.index, record.site)

    def get_persistent_records(self) -> list[IndexRecord]:
        """Return the records of servers and workers. The list is replaced, never modified."""
        if self._persistent_records is None:
            records = self._by_slot.values()
            self._persistent_records = [item for item in records if item.slot.role != "launcher"]
        return self._persistent_records

    def find_index(self, slot: Slot) -> int | None:
        return record.index if (record := self._by_slot.get(slot)) else None

    def is_unused_worker_index(self, index: int | None) -> bool:
        return index in range(self._cluster.worker_count) and index not in self._by_role["worker"]

    def find_predecessor(
        self, slot: Slot, site: str, has_same_arguments: Callable[[int], bool]
    ) -> IndexRecord | None:
        """Return the only worker with the `job.arguments`, or else the location, of a new one."""
        candidates = [
            record
            for record in self._by_role["worker"].values()
            if record.slot.local_index == slot.local_index and record.site == site
        ]
        candidates = [item for item in candidates if has_same_arguments(item.index)] or candidates
        if len(candidates) == 1 and has_same_arguments(candidates[0].index):
            return candidates[0]
        digest = get_location_digest(slot.host_id)
        matches = [item for item in candidates if get_location_digest(item.slot.host_id) == digest]
        return matches[0] if digest and len(matches) == 1 else None

    def choose_index(
        self,
        slot: Slot,
        site: str,
        can_reassign: Callable[[IndexRecord], bool],
        can_take_unused: Callable[[str], bool],
        worker_indexes: Iterable[int] = (),
    ) -> int | None:
        """Return an index for a new slot, preferably one of `site`, or None if it can have none.

        `can_take_unused` gets the site to whose block an unused worker index belongs. Beyond the
        unused ones of `site`, a worker gets one of `worker_indexes`.
        """
        records, unused = self._by_role[slot.role], self._unused_indexes[site]
        if slot.role != "worker":
            # Each site has a block of server indexes, and its further servers follow all blocks.
            sites = self._server_sites if slot.role == "server" else []
            block = (index for index, index_site in enumerate(sites) if index_site == site)
            candidates = itertools.chain(block, itertools.count(len(sites)))
            return next(i for i in candidates if i not in records or can_reassign(records[i]))
        while unused and unused[-1] in records:
            unused.pop()
        if unused and can_take_unused(site):
            return unused[-1]
        sites = self.get_partition_sites()
        indexes = (
            index
            for index in worker_indexes
            if (can_reassign(records[index]) if index in records else can_take_unused(sites[index]))
        )
        return min(indexes, key=lambda i: (sites[i] != site, i in records), default=None)

    def assign_index(self, slot: Slot, index: int, site: str) -> None:
        assigned = IndexRecord(slot, index, site)
        records, previous = self._by_role[slot.role], self._by_slot.get(slot)
        if previous == assigned:
            return
        for replaced in filter(None, {previous, records.get(index)}):
            del records[replaced.index], self._by_slot[replaced.slot]
        records[index] = self._by_slot[slot] = assigned
        self._persistent_records = self._partition_sites = None

    def get_partition_sites(self) -> list[str]:
        """The list is replaced, never modified."""
        if self._partition_sites is None:
            count, names = self._cluster.worker_count, self._cluster.sites
            self._partition_sites = [names[index * len(names) // count] for index in range(count)]
            for record in self._by_role["worker"].values():
                self._partition_sites[record.index] = record.site
        return self._partition_sites
