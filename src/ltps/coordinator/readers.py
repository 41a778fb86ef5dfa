"""Tracks the partitions of absent workers during one generation (journal/same-data.md).

Invariant: other workers read a partition only in steps after the last one that its own worker may
have trained, and before the first one of that worker's next incarnation.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable

from ltps.control.messages import Placement
from ltps.control.reader_messages import PartitionsAssigned, ReaderStatus
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import format_names
from ltps.coordinator.member import Member
from ltps.logs.training_events import ReadersChanged


class ReaderTracker:
    def __init__(self, cluster: Cluster, placement: Placement, finished: Collection[int]) -> None:
        """`finished` is a live view of the indexes of the workers that have no data left."""
        self._cluster = cluster
        self._sites = placement.partition_sites
        self._finished = finished
        self._assigned = PartitionsAssigned(placement.generation, 0, {}, False)
        self._logged = ReadersChanged(placement.generation, placement.first_step, {}, {}, False)
        self._sent: dict[Member, PartitionsAssigned] = {}
        self._statuses: dict[Member, ReaderStatus] = {}
        self._readers: dict[int, Member | None] = {}
        self._absent: set[int] = set()
        self._returning: set[int] = set()
        self._rejoin_steps: dict[int, int] = {}
        """By partition: the estimated first step of the worker that was admitted last."""
        self._substituted = set(range(len(self._sites)))
        """Partitions that another worker may have chosen. A new leader must assume all."""
        self._orphaned: set[int] = set()
        """Those of `_substituted` that an evicted worker may have chosen."""
        self._has_updated = False
        self._fence_time: float | None = None
        self._fence_step: int | None = None
        """Follows the last step that any evicted worker may have trained; None until known."""

    def start_generation(self, workers: Iterable[int]) -> None:
        """Nobody has read the partitions that lack one of the first `workers`."""
        self._substituted.clear()
        self._absent = set(range(len(self._sites))).difference(workers)
        self._fence_step = self._logged.step

    def handle_status(self, member: Member, status: ReaderStatus) -> None:
        if status.generation == self._assigned.generation:
            self._statuses[member] = status

    def reclaim_partition(self, partition: int, lowest_step: int) -> bool:
        """End the substitution of `partition`, and return whether its own worker may rejoin."""
        if is_reclaimed := self._end_substitution(partition, lowest_step):
            staleness_bound = self._cluster.config.sync.staleness_bound
            self._rejoin_steps[partition] = lowest_step + staleness_bound + 1
        return is_reclaimed

    def _end_substitution(self, partition: int, lowest_step: int) -> bool:
        if partition not in self._substituted or self._cluster.membership.data_scope == "worker":
            return True
        self._returning.add(partition)
        if not self._has_updated or partition in self._assigned.substitutions:
            return False
        scope = self._get_scope(partition)
        is_fenced = partition not in self._orphaned or lowest_step >= (self._fence_step or math.inf)
        return all(
            is_fenced and self._has_released_partitions(member, lowest_step)
            for index, member in self._readers.items()
            if index != partition and self._get_scope(index) == scope
        )

    def update_readers(
        self, workers: dict[int, Member | None], servers: list[Member], steps: tuple[int, int]
    ) -> None:
        """Tell the admitted `workers`, by index, what to read.

        `servers` is empty until all have fenced the evicted workers. `steps` is the range of the
        shard versions.
        """
        self._readers = {key: item for key, item in workers.items() if key not in self._finished}
        absent = set(range(len(self._sites))).difference(workers, self._finished)
        if absent - self._absent:
            self._fence_time = self._fence_step = None
            self._orphaned = set(self._substituted)
        self._absent, self._has_updated = absent, True
        self._update_fence(servers, steps[1])
        substitutions = self._select_substitutions()
        self._substituted = self._substituted.difference(workers).union(substitutions)
        self._returning.clear()

        # Nobody substitutes for a rejoining worker, and no hop waits for it before its first push.
        first_steps, admitted = self._find_rejoining_workers(), {*workers, *self._finished}
        unread = sorted({*first_steps, *self.find_unread_partitions(admitted - first_steps.keys())})
        is_waiting = self._exceeds_limit(unread)
        self._log_change(steps[0], unread, is_waiting)
        lacks_workers = self._exceeds_limit(self.find_unread_partitions(admitted))
        if self._fence_step is None:  # Many short steps could pass before a substitution begins.
            lacks_workers |= self._exceeds_limit(sorted(absent - substitutions.keys()))
        stop_step = max(first_steps.values()) if is_waiting and not lacks_workers else None
        self._send_assignment(
            workers.values(), substitutions, is_waiting or lacks_workers, stop_step
        )

    def _find_rejoining_workers(self) -> dict[int, int]:
        """Return the first step of each admitted worker that has not pushed yet, by index."""
        first_steps = {}
        for index, member in self._readers.items():
            status = self._statuses.get(member) if member else None
            if status.is_loading if status else index in self._rejoin_steps:
                step = status.first_step if status else None
                first_steps[index] = self._rejoin_steps.get(index, 0) if step is None else step
        return first_steps

    def find_unread_partitions(self, readers: Iterable[int]) -> list[int]:
        """Return the unfinished partitions that none of the workers `readers` can read."""
        reader_set = set(readers)
        candidates = set(range(len(self._sites))).difference(reader_set, self._finished)
        scopes = {self._get_scope(index) for index in reader_set} if candidates else set()
        return sorted(index for index in candidates if self._get_scope(index) not in scopes)

    def describe_wait(self) -> str | None:
        if not self._logged.is_waiting:
            return None
        names = format_names(
            f"partition {index} (site {site})"
            for site, indexes in self._logged.unread.items()
            for index in indexes
        )
        return f"training waits because no live worker can read {names}"

    def _get_scope(self, partition: int) -> int | str | None:
        """Return a key that is equal for the partitions that the same workers can read."""
        scope = self._cluster.membership.data_scope
        return (
            partition if scope == "worker" else self._sites[partition] if scope == "site" else None
        )

    def _has_released_partitions(self, member: Member | None, lowest_step: int) -> bool:
        status = self._statuses.get(member) if member else None
        return (
            status is not None
            and status.number == self._assigned.number
            and lowest_step >= status.substitution_stop_step
        )

    def _update_fence(self, servers: list[Member], highest_step: int) -> None:
        if not servers or self._fence_step is not None:
            return
        if self._fence_time is None:
            self._fence_time = self._cluster.clock.now
        if all(member.report_time > self._fence_time for member in servers):
            self._fence_step = highest_step + self._cluster.config.sync.staleness_bound + 1

    def _select_substitutions(self) -> dict[int, int]:
        scopes = {self._get_scope(index) for index in self._readers} if self._absent else set()
        return {
            partition: first_step
            for partition in sorted(self._absent - self._returning)
            if self._get_scope(partition) in scopes
            and (first_step := self._assigned.substitutions.get(partition, self._fence_step))
            is not None
        }

    def _exceeds_limit(self, unread: list[int]) -> bool:
        if len(unread) > self._cluster.config.sync.loss_limit * len(self._sites):
            return True
        by_site = self._group_by_site(unread)
        return any(len(indexes) == self._sites.count(site) for site, indexes in by_site.items())

    def _group_by_site(self, partitions: Iterable[int]) -> dict[str, list[int]]:
        groups = defaultdict(list)
        for partition in sorted(partitions):
            groups[self._sites[partition]].append(partition)
        return dict(groups)

    def _log_change(self, step: int, unread: list[int], is_waiting: bool) -> None:
        logged = self._logged
        view = (
            self._group_by_site({*self._absent, *unread}),
            self._group_by_site(unread),
            is_waiting,
        )
        if view != (logged.absent, logged.unread, logged.is_waiting):
            self._logged = ReadersChanged(logged.generation, step, *view)
            self._cluster.events.emit(self._logged)

    def _send_assignment(
        self,
        members: Iterable[Member | None],
        substitutions: dict[int, int],
        is_waiting: bool,
        stop_step: int | None,
    ) -> None:
        previous, fields = self._assigned, (substitutions, is_waiting, stop_step)
        if fields != (previous.substitutions, previous.is_waiting, previous.stop_step):
            self._assigned = PartitionsAssigned(previous.generation, previous.number + 1, *fields)
        for member in members:
            if member and self._sent.get(member) is not self._assigned:
                self._sent[member] = self._assigned
                self._cluster.membership.send_message(member, self._assigned)
