"""Tracks the partitions of absent workers during one generation (journal/same-data.md).

Invariants:
- Other workers read a partition only in steps after the last one that its own worker may have
  trained, and before the first one of that worker's next incarnation.
- The coordinator may fail between any two messages. Hops wait for a lost worker until they learn of
  its eviction, so that is withheld until every reader has acknowledged the wait that replaces it.
- Hops count every partition without a reader against the loss limit. All of them learn of one
  before any learns of the eviction, or before its substitution ends, even if a previous leader
  began that. They count it until the readers have acknowledged a substitution.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable

from ltps.control.messages import AssignmentApplied, Placement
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
        self.held_indexes: set[int] = set()
        """Those of `_absent` that wait for a rewind, which a substitution would prevent."""
        self._returning: set[int] = set()
        """The substituted partitions whose worker has asked to rejoin since the last update."""
        self._counted: set[int] = set()
        """The returning partitions that `unread_count` includes."""
        self._released: set[int] = set()
        """Those of `_counted` that the servers know of, so that their substitution has ended."""
        self._confirmed: set[int] = set()
        """The partitions whose current substitution enough readers have acknowledged."""
        self._needs_confirmation = False
        """Whether training would have to wait without the other substitutions."""
        self.unread_count: int | None = None
        """For the servers; None until a new leader knows it."""
        self.substitutes: dict[str, int] = {}
        """For the servers; see `Assignment`."""
        self.min_version = 0
        """For the servers; see `AssignmentChanged`."""
        self._rejoined: set[int] = set()
        """The partitions whose worker this leader has admitted to the running generation."""
        self._is_adopted = True
        self._wait_number = 0
        """Of the last PartitionsAssigned that changed `is_waiting`, or made the wait stricter."""
        self._substitution_number = 0
        """Of the last PartitionsAssigned that ended a substitution."""
        self._substituted = set(range(len(self._sites)))
        """Partitions that another worker may have chosen. A new leader must assume all."""
        self._keeps_substitutions = True
        """Those of previous leaders, until the servers have this one's `unread_count`."""
        self._has_updated = False
        self._first_substitution_steps: dict[int, int] = {}
        """By absent partition: its fence step as of its own worker's eviction."""
        self._acknowledgments: list[AssignmentApplied] = []
        self._highest_version = 0
        self._fence_steps: dict[int, int] = {}

    def start_generation(self, workers: Collection[int]) -> None:
        """Nobody has read the partitions that lack one of the first `workers`."""
        self._is_adopted = self._keeps_substitutions = False
        self._substituted.clear()
        self._absent = set(range(len(self._sites))).difference(workers)
        self._first_substitution_steps = dict.fromkeys(self._absent, self._logged.step)
        self.unread_count = len(self.find_unread_partitions(workers))

    def set_acknowledgments(self, acknowledgments: list[AssignmentApplied]) -> None:
        """Pass those of all servers, or none if any server lacks the current assignment."""
        for item in acknowledgments if acknowledgments != self._acknowledgments else ():
            self._highest_version = max(self._highest_version, item.highest_version)
            for index, step in item.fence_steps.items():
                self._fence_steps[index] = max(self._fence_steps.get(index, 0), step)
        self._acknowledgments = acknowledgments

    def _get_fence_step(self, index: int) -> int:
        """Return the step after the last one that evicted workers of `index` can have trained."""
        step = max(self._highest_version, self._fence_steps.get(index, 0))
        return min(step, self._cluster.config.job.step_count or step)

    def handle_status(self, member: Member, status: ReaderStatus) -> None:
        if status.generation == self._assigned.generation:
            self._statuses[member] = status

    def forget_member(self, member: Member) -> None:
        self._sent.pop(member, None)
        self._statuses.pop(member, None)

    def reclaim_partition(self, partition: int, lowest_step: int) -> bool:
        """End the substitution of `partition`, and return whether its own worker may rejoin."""
        if is_reclaimed := self._end_substitution(partition, lowest_step):
            self._rejoined.add(partition)
        return is_reclaimed

    def _end_substitution(self, partition: int, lowest_step: int) -> bool:
        if partition not in self._substituted or self._cluster.membership.data_scope == "worker":
            return bool(self._acknowledgments)  # Every server has removed its predecessor.
        if partition in self._assigned.substitutions.keys() - self._counted and not all(
            self._get_status(member, self._assigned.number)
            for index, member in self._readers.items()
            if self._get_scope(index) == self._get_scope(partition)
        ):  # It would be unread until every reader has answered, which the admission needs.
            return False
        self._returning.add(partition)
        admission_step = self._find_admission_step(partition) if self._has_updated else None
        return admission_step is not None and lowest_step >= admission_step

    def _find_admission_step(self, partition: int) -> int | None:
        """Return the step after the last one in which another worker can have read `partition`."""
        assigned = self._assigned
        is_substituted = assigned.keeps_substitutions or partition in assigned.substitutions
        if is_substituted or not self._acknowledgments:
            return None
        scope = self._get_scope(partition)
        indexes = {index for index in range(len(self._sites)) if self._get_scope(index) == scope}
        steps = [self._get_fence_step(index) for index in indexes]
        for index in indexes.intersection(self._readers) - {partition}:
            status = self._get_status(self._readers[index], self._substitution_number)
            if status is None:
                return None
            steps.append(status.substitution_stop_steps.get(partition, 0))
        return max(steps)

    def update_readers(self, workers: dict[int, Member | None], lowest_step: int | None) -> None:
        """Tell the admitted `workers`, by index, what to read.

        `lowest_step` is the lowest shard version, or None until a new leader knows it.
        """
        self._readers = {key: item for key, item in workers.items() if key not in self._finished}
        self._absent = absent = set(range(len(self._sites))).difference(workers, self._finished)
        returning, self._returning, self._has_updated = self._returning & absent, set(), True
        is_known = bool(self._acknowledgments) and self.unread_count is not None
        self._keeps_substitutions &= not is_known
        self._released = returning & (self._counted if is_known else self._released)
        substitutions = self._select_substitutions(returning)
        self._substituted = self._substituted.difference(workers).union(substitutions)
        self.substitutes = {}
        if substitutions.keys() - self._confirmed:
            self._confirm_substitutions(substitutions.keys() - returning)
        self._confirmed.intersection_update(substitutions)

        # Nobody substitutes for a rejoining worker, and no hop waits for it before its first push.
        admitted = {*workers, *self._finished}
        first_steps = self._find_rejoining_workers(returning - substitutions.keys(), lowest_step)
        if first_steps and not self._readers:
            self.min_version = max(
                self.min_version, min(step or 0 for step in first_steps.values())
            )
        unread = self._list_unread_without(admitted, first_steps)
        if lowest_step is not None:
            self._log_change(lowest_step, unread, self._exceeds_limit(unread))
        # Many short steps could pass before a substitution begins.
        unassigned = absent - returning - substitutions.keys()
        undecided = {index for index, step in first_steps.items() if step is None}
        unknown = {key for key, item in self._readers.items() if item not in self._statuses}
        unknown = unknown if self._is_adopted else set()

        def list_unread_without(indexes: Collection[int]) -> list[int]:
            """A rejoining worker outside `indexes` is not due yet, even if it is not admitted."""
            unread = self._list_unread_without(admitted, {*unassigned, *indexes})
            return [index for index in unread if index in indexes or index not in first_steps]

        is_waiting: bool | None = self._exceeds_limit(list_unread_without(first_steps))
        stop_step, may_rejoin = None, False
        if is_waiting and not self._exceeds_limit(list_unread_without(undecided | unknown)):
            # Training proceeds to the first step that needs the push of a rejoining worker.
            decided = {index: step for index, step in first_steps.items() if step is not None}
            for stop_step in sorted(set(decided.values())):
                due = {index for index, step in decided.items() if step <= stop_step}
                if self._exceeds_limit(list_unread_without(due | undecided | unknown)):
                    break
            missing = due & returning | undecided | unknown
            may_rejoin = not self._exceeds_limit(list_unread_without(missing))
        elif not is_waiting and unknown:
            is_possible = self._exceeds_limit(list_unread_without({*first_steps, *unknown}))
            is_waiting = None if is_possible else False
        unconfirmed = substitutions.keys() - self._confirmed
        self._needs_confirmation = bool(unconfirmed) and self._exceeds_limit(
            list_unread_without({*first_steps, *unconfirmed})
        )
        if self.unread_count is not None or unknown.issubset(first_steps):
            self.unread_count = len(list_unread_without({*first_steps, *returning, *unconfirmed}))
            self._counted = returning
        self._send_assignment(workers.values(), substitutions, is_waiting, stop_step, may_rejoin)

    def may_announce_evictions(self) -> bool:
        """Return whether training needs no wait, or every reader has acknowledged it."""
        if self.unread_count is None:
            return False
        if not self._assigned.is_waiting:
            return self._assigned.is_waiting is not None and not self._needs_confirmation
        # The steps before `stop_step` rely on the substitutions.
        needs_latest = self._needs_confirmation and self._assigned.stop_step is not None
        number = self._assigned.number if needs_latest else self._wait_number
        return all(self._get_status(item, number) for item in self._readers.values())

    def _get_status(self, member: Member | None, min_number: int = 0) -> ReaderStatus | None:
        """Return it if `member` has acknowledged PartitionsAssigned `min_number` or a later one."""
        status = self._statuses.get(member) if member else None
        return status if status and status.number >= min_number else None

    def _confirm_substitutions(self, continuing: Collection[int]) -> None:
        """A step may omit the readers that lack the order, and cannot omit all that have it.

        If it can, as at a limit of 0.5, hops look for one of `substitutes` in each step.
        """
        by_scope, limit = defaultdict(list), self._cluster.config.sync.loss_limit
        for index, member in self._readers.items():
            status = self._get_status(member, self._assigned.number)
            by_scope[self._get_scope(index)].append((member, status))
        for partition in self._assigned.substitutions.keys() - self._confirmed:
            answers = by_scope[self._get_scope(partition)]
            informed = [(member, status) for member, status in answers if member and status]
            if len(answers) - len(informed) > limit * len(answers):
                continue
            if len(informed) == len(answers) or len(informed) > limit * len(answers):
                self._confirmed.add(partition)
            elif partition in continuing:
                for name in (item.peer.name for item, status in informed if not status.is_loading):
                    self.substitutes[name] = self.substitutes.get(name, 0) + 1

    def _find_rejoining_workers(
        self, returning: set[int], lowest_step: int | None
    ) -> dict[int, int | None]:
        """Return the version that each worker needs before its first push; None until known.

        The `returning` workers need it for their admission.
        """
        first_steps: dict[int, int | None] = {}
        for index, member in self._readers.items():
            if (status := self._get_status(member)) is None:
                if index in self._rejoined:
                    first_steps[index] = None
                continue
            if status.is_loading and (self._is_adopted or index in self._rejoined):
                has_missed_step = (status.first_step or 0) < (lowest_step or 0)  # It may be lost.
                first_steps[index] = None if has_missed_step else status.first_step
        # A returning partition counts as read before its admission, for which others chose it.
        doubtful = {
            partition
            for index, step in first_steps.items()
            if step is None and (status := self._get_status(self._readers[index]))
            for partition, stop_step in status.substitution_stop_steps.items()
            if stop_step > (lowest_step or 0)
        }
        return first_steps | {
            index: None if index in doubtful else self._find_admission_step(index)
            for index in returning
        }

    def _list_unread_without(self, admitted: set[int], indexes: Collection[int]) -> list[int]:
        """Return `indexes`, and the partitions that no other worker of `admitted` can read."""
        return sorted({*indexes, *self.find_unread_partitions(admitted.difference(indexes))})

    def find_unread_partitions(self, readers: Iterable[int]) -> list[int]:
        """Return the unfinished partitions that none of the workers `readers` can read."""
        reader_set = set(readers)
        candidates = set(range(len(self._sites))).difference(reader_set, self._finished)
        scopes = {self._get_scope(index) for index in reader_set} if candidates else set()
        return sorted(index for index in candidates if self._get_scope(index) not in scopes)

    def log_unended_wait(self) -> None:
        """Call it when a rollback replaces the generation, so that the log has the wait's time."""
        if self._logged.is_waiting:
            self._cluster.events.emit(self._logged)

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
        if self._cluster.sequential_steps.is_required:
            return partition
        scope = self._cluster.membership.data_scope
        return (
            partition if scope == "worker" else self._sites[partition] if scope == "site" else None
        )

    def _select_substitutions(self, returning: set[int]) -> dict[int, int]:
        scopes = {self._get_scope(index) for index in self._readers} if self._absent else set()
        steps = self._first_substitution_steps
        self._first_substitution_steps = {
            index: steps.get(index, self._get_fence_step(index))
            for index in sorted(self._absent - self.held_indexes)
            if index in steps or self._acknowledgments
        }
        ended = self._released | (returning - self._assigned.substitutions.keys())
        return {
            partition: step
            for partition, step in self._first_substitution_steps.items()
            if partition not in ended and self._get_scope(partition) in scopes
        }

    def _exceeds_limit(self, unread: list[int]) -> bool:
        if self._cluster.sequential_steps.is_required:
            return bool(unread)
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
        logged, scope = self._logged, self._cluster.membership.data_scope
        view = (
            self._group_by_site({*self._absent, *unread}),
            self._group_by_site(unread),
            is_waiting,
        )
        # Training proceeds during a wait for rejoining workers, so each step's part is logged.
        has_advanced = is_waiting and step > logged.step
        if has_advanced or view != (logged.absent, logged.unread, logged.is_waiting):
            self._logged = ReadersChanged(logged.generation, step, *view, scope)
            self._cluster.events.emit(self._logged)

    def _send_assignment(
        self,
        members: Iterable[Member | None],
        substitutions: dict[int, int],
        is_waiting: bool | None,
        stop_step: int | None,
        may_rejoin: bool,
    ) -> None:
        previous = self._assigned
        fields = substitutions, is_waiting, stop_step, may_rejoin, self._keeps_substitutions
        if PartitionsAssigned(previous.generation, previous.number, *fields) != previous:
            self._assigned = PartitionsAssigned(previous.generation, previous.number + 1, *fields)
        has_dropped_inherited = previous.keeps_substitutions and not self._keeps_substitutions
        if has_dropped_inherited or previous.substitutions.keys() - substitutions.keys():
            self._substitution_number = self._assigned.number
        is_earlier = (stop_step or 0) < (previous.stop_step or 0)
        if is_waiting != previous.is_waiting or is_earlier or may_rejoin < previous.may_rejoin:
            self._wait_number = self._assigned.number
        for member in members:
            if member and self._sent.get(member) is not self._assigned:
                self._sent[member] = self._assigned
                self._cluster.membership.send_message(member, self._assigned)
