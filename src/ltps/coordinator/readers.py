"""Tracks the partitions of absent workers during one generation (journal/same-data.md).

Invariants:
- Other workers read a partition only in steps after the last one that its own worker may have
  trained, and before the first one of that worker's next incarnation.
- The coordinator may fail between any two messages. Hops wait for a lost worker until they learn of
  its eviction, so that is withheld until every reader has acknowledged the wait that replaces it.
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
        self._rejoined: set[int] = set()
        """The partitions whose worker this leader has admitted to the running generation."""
        self._is_adopted = True
        self._wait_number = 0
        """Of the first PartitionsAssigned with the current `is_waiting`."""
        self._substituted = set(range(len(self._sites)))
        """Partitions that another worker may have chosen. A new leader must assume all."""
        self._orphaned: set[int] = set()
        """Those of `_substituted` that an evicted worker may have chosen."""
        self._has_updated = False
        self._first_substitution_steps: dict[int, int] = {}
        """By absent partition: the first `_fence_step` after its own worker's eviction."""
        self._fence_time: float | None = None
        self._fence_step: int | None = None
        """Follows the last step that any evicted worker may have trained; None until known."""

    def start_generation(self, workers: Iterable[int]) -> None:
        """Nobody has read the partitions that lack one of the first `workers`."""
        self._is_adopted = False
        self._substituted.clear()
        self._absent = set(range(len(self._sites))).difference(workers)
        self._fence_step = self._logged.step

    def handle_status(self, member: Member, status: ReaderStatus) -> None:
        if status.generation == self._assigned.generation:
            self._statuses[member] = status

    def reclaim_partition(self, partition: int, lowest_step: int) -> bool:
        """End the substitution of `partition`, and return whether its own worker may rejoin."""
        if is_reclaimed := self._end_substitution(partition, lowest_step):
            self._rejoined.add(partition)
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
        self,
        workers: dict[int, Member | None],
        servers: list[Member],
        steps: tuple[int, int] | None,
    ) -> None:
        """Tell the admitted `workers`, by index, what to read.

        `servers` is empty until all have fenced the evicted workers. `steps` is the range of the
        shard versions, or None until a new leader knows them.
        """
        self._readers = {key: item for key, item in workers.items() if key not in self._finished}
        absent = set(range(len(self._sites))).difference(workers, self._finished)
        if absent - self._absent:
            self._fence_time = self._fence_step = None
            self._orphaned = set(self._substituted)
        self._absent, self._has_updated = absent, True
        if steps:
            self._update_fence(servers, steps[1])
        substitutions = self._select_substitutions()
        self._substituted = self._substituted.difference(workers).union(substitutions)
        returning, self._returning = self._returning & absent, set()

        # Nobody substitutes for a rejoining worker, and no hop waits for it before its first push.
        first_steps, admitted = self._find_rejoining_workers(returning), {*workers, *self._finished}
        unread = self._list_unread_without(admitted, first_steps)
        if steps:
            self._log_change(steps[0], unread, self._exceeds_limit(unread))
        # Many short steps could pass before a substitution begins.
        unassigned = absent - returning - substitutions.keys()
        undecided = {index for index, step in first_steps.items() if step is None}
        unknown = {key for key, item in self._readers.items() if item not in self._statuses}

        def exceeds_limit_without(indexes: Collection[int]) -> bool:
            return self._exceeds_limit(self._list_unread_without(admitted, {*unassigned, *indexes}))

        is_waiting: bool | None = exceeds_limit_without(first_steps)
        stop_step = None
        if is_waiting and not exceeds_limit_without(undecided):
            stop_step = max(step for step in first_steps.values() if step is not None)
        elif not is_waiting and self._is_adopted and unknown:
            is_waiting = None if exceeds_limit_without({*first_steps, *unknown}) else False
        self._send_assignment(workers.values(), substitutions, is_waiting, stop_step)

    def may_announce_evictions(self) -> bool:
        """Return whether training needs no wait, or every reader has acknowledged it."""
        if not self._assigned.is_waiting:
            return self._assigned.is_waiting is not None
        statuses = (member and self._statuses.get(member) for member in self._readers.values())
        return all(status and status.number >= self._wait_number for status in statuses)

    def _find_rejoining_workers(self, returning: set[int]) -> dict[int, int | None]:
        """Return the version that each worker needs before its first push; None until known.

        The `returning` workers need it for their admission.
        """
        first_steps: dict[int, int | None] = {}
        admission_step = self._fence_step or 0
        for index, member in self._readers.items():
            if (status := self._statuses.get(member) if member else None) is None:
                if index in self._rejoined:
                    first_steps[index] = None
                continue
            admission_step = max(admission_step, status.substitution_stop_step)
            if status.is_loading and (self._is_adopted or index in self._rejoined):
                first_steps[index] = status.first_step
        return first_steps | dict.fromkeys(returning, admission_step)

    def _list_unread_without(self, admitted: set[int], indexes: Collection[int]) -> list[int]:
        """Return `indexes`, and the partitions that no other worker of `admitted` can read."""
        return sorted({*indexes, *self.find_unread_partitions(admitted.difference(indexes))})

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
        self._first_substitution_steps = {
            partition: step
            for partition in sorted(self._absent)
            if (step := self._first_substitution_steps.get(partition, self._fence_step)) is not None
        }
        return {
            partition: step
            for partition, step in self._first_substitution_steps.items()
            if partition not in self._returning and self._get_scope(partition) in scopes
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
        is_waiting: bool | None,
        stop_step: int | None,
    ) -> None:
        previous, fields = self._assigned, (substitutions, is_waiting, stop_step)
        if fields != (previous.substitutions, previous.is_waiting, previous.stop_step):
            self._assigned = PartitionsAssigned(previous.generation, previous.number + 1, *fields)
        if is_waiting != previous.is_waiting:
            self._wait_number = self._assigned.number
        for member in members:
            if member and self._sent.get(member) is not self._assigned:
                self._sent[member] = self._assigned
                self._cluster.membership.send_message(member, self._assigned)
