"""Assigns cluster-wide indexes that stay the same when a process or the job restarts."""

import itertools
from collections.abc import Callable

from ltps.config.schema import ClusterSection
from ltps.control.messages import Slot
from ltps.coordinator.leadership import IndexRecord


class IndexTable:
    def __init__(self, cluster: ClusterSection, records: list[IndexRecord]) -> None:
        self._cluster = cluster
        self.records = [
            record
            for record in records
            if record.slot.role != "worker" or record.index < cluster.worker_count
        ]
        """Replaced, never modified, on a change."""

    def find_index(self, slot: Slot) -> int | None:
        return next((record.index for record in self.records if record.slot == slot), None)

    def choose_index(
        self, slot: Slot, site: str, can_reassign: Callable[[IndexRecord], bool]
    ) -> int | None:
        """Return an index for a new slot, preferably one of `site`, or None if all are in use."""
        records = {record.index: record for record in self.records if record.slot.role == slot.role}
        indexes = (
            index
            for index in (
                range(self._cluster.worker_count) if slot.role == "worker" else itertools.count()
            )
            if index not in records or can_reassign(records[index])
        )
        if slot.role != "worker":
            return next(indexes)
        sites = self.get_partition_sites()
        return min(indexes, key=lambda i: (sites[i] != site, i in records), default=None)

    def assign_index(self, slot: Slot, index: int, site: str) -> None:
        assigned = IndexRecord(slot, index, site)
        if assigned not in self.records:
            others = [
                record
                for record in self.records
                if record.slot != slot and (record.slot.role, record.index) != (slot.role, index)
            ]
            self.records = [*others, assigned]

    def get_partition_sites(self) -> list[str]:
        count, names = self._cluster.worker_count, self._cluster.sites
        sites = [names[index * len(names) // count] for index in range(count)]
        for record in self.records:
            if record.slot.role == "worker":
                sites[record.index] = record.site
        return sites
