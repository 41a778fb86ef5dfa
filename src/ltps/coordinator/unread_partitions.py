"""Limits how long a partition stays unread: first by starting a worker, then by ending the job."""

from collections import Counter

from ltps.control.reader_messages import WorkerRequested
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import JobError, format_names
from ltps.coordinator.member import Member
from ltps.exchange.assignment import ExitCode

_REQUEST_TIME_FRACTION = 1 / 3
"""Of the time until the job ends. A host that returns within it keeps its workers' indexes."""
_BLOCKED_REQUEST_TIMEOUT_COUNT = 5
"""Limits that time, in failure timeouts, if no worker can train meanwhile."""


class UnreadPartitionMonitor:
    def __init__(self, cluster: Cluster, has_training_ended: bool = False) -> None:
        """After the training, a partition is unread if no process can run its script's end."""
        self._cluster = cluster
        self._has_training_ended = has_training_ended
        self._start_times: dict[int, float] = {}
        self._request_times: dict[int, float] = {}
        self._additional_counts: Counter[Member] = Counter()
        """By launcher: the workers that it has started on request."""

    def check_partitions(self, unread: list[int], is_blocked: bool) -> None:
        config, now = self._cluster.config, self._cluster.clock.now
        self._start_times = {index: self._start_times.get(index, now) for index in unread}
        self._request_times = {index: self._request_times.get(index, now) for index in unread}
        limit_s = config.data.max_partition_absence_s
        if expired := [index for index, time in self._start_times.items() if now - time > limit_s]:
            names = format_names(f"partition {index} (worker:{index})" for index in expired)
            action = "run the final script code of" if self._has_training_ended else "read"
            raise JobError(
                ExitCode.STALLED,
                f"no worker has {action} {names} for data.max_partition_absence_s={limit_s:g}",
                should_save=True,
            )
        delay_s = _REQUEST_TIME_FRACTION * min(limit_s, config.cluster.stall_timeout_s)
        if is_blocked:
            delay_s = min(
                delay_s, _BLOCKED_REQUEST_TIMEOUT_COUNT * config.cluster.failure_timeout_s
            )
        due = {index for index, time in self._request_times.items() if now - time > delay_s}
        # A DataLoader binds a partition to a worker index, but only the configuration to a host.
        if due and config.data.scope != "worker":
            self._request_times.update(dict.fromkeys(due, now))
            self._request_workers(due)

    def _request_workers(self, partitions: set[int]) -> None:
        """For each partition without a process, ask a host that can start one more worker.

        The partition's site comes first, and then the host with the fewest workers.
        """
        membership, additional = self._cluster.membership, self._additional_counts
        workers = membership.get_members("worker")
        own_counts = {
            member: host.worker_count
            for member in membership.get_members("launcher")
            if (host := member.registration.host)
        }
        launchers = {member.slot.host_id: member for member in own_counts}
        for slot in (member.slot for member in workers):
            if launcher := launchers.get(slot.host_id):
                count = slot.local_index + 1 - own_counts[launcher]
                additional[launcher] = max(additional[launcher], count)
        partitions = partitions.difference(member.peer.index for member in workers)
        previous_slots = {
            record.index: record.slot
            for record in membership.indexes.get_persistent_records()
            if record.slot.role == "worker"
        }
        if not self._has_training_ended:  # The host of an unused index may still be starting.
            partitions &= previous_slots.keys()
        sites = membership.indexes.get_partition_sites()
        for index in sorted(partitions):
            hosts = [member for member, count in own_counts.items() if additional[member] < count]
            if (previous := previous_slots.get(index)) and (
                launcher := launchers.get(previous.host_id)
            ):
                has_started = previous.local_index < own_counts[launcher] + additional[launcher]
                # That launcher restarts the worker itself, so another would fail there too.
                hosts = [member for member in hosts if member is not launcher or not has_started]
            candidates = [member for member in hosts if member.peer.site == sites[index]]
            if self._cluster.config.data.scope == "global":
                candidates = candidates or hosts
            if candidates:
                launcher = min(candidates, key=lambda item: own_counts[item] + additional[item])
                additional[launcher] += 1
                membership.send_message(launcher, WorkerRequested(index))
