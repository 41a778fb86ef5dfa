"""Schedules the checkpoints of one generation, and acknowledges them."""

import math
from collections import deque
from dataclasses import dataclass, field
from typing import Literal

from ltps.checkpoint.format import WORKERS_PART, CheckpointId, Manifest, get_part_names
from ltps.checkpoint.part_placement import list_placements
from ltps.checkpoint.score import Score
from ltps.control import messages
from ltps.control.best_messages import SnapshotAccepted
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import format_names
from ltps.coordinator.generation import RunningGeneration
from ltps.coordinator.member import Member
from ltps.coordinator.replicas import ReplicaSet, list_replicas
from ltps.logs.control_events import CheckpointDelayed, CheckpointSaved, CheckpointStarted
from ltps.tensors.layout import Layout

_MIN_LEAD_TICK_COUNT = 2
_MAX_LEAD_TICK_COUNT = 64
_RATE_WINDOW_TICK_COUNT = 10
_DELAY_TIMEOUT_COUNT = 10
_IDLE_TICK_COUNT = 4
"""After this long without a step, a checkpoint that cannot wait is taken at the current one."""
_MAX_PENDING_COUNT = 4
"""Each holds a snapshot in the servers' memory until it is written."""


@dataclass
class _PendingCheckpoint:
    announcement: messages.CheckpointAnnounced
    replicas: ReplicaSet
    start_time: float
    warning_time: float
    owners: list[Member]
    """The servers that create the parts."""
    recipients: set[Member] = field(default_factory=set)
    acceptors: set[Member] = field(default_factory=set)
    manifest: Manifest | None = None
    lacks_batches: bool = False

    @property
    def checkpoint_id(self) -> CheckpointId:
        return self.announcement.checkpoint_id


class CheckpointScheduler:
    def __init__(self, cluster: Cluster, generation: RunningGeneration, last_start: float) -> None:
        self.last_start = last_start
        """When the newest saved checkpoint was announced; the interval counts from here."""
        self.export_manifests: dict[int, Manifest] = {}
        """By step: replicated versions that lack gradient, so that no restore may use them."""
        self.repeated_step: int | None = None
        """A final step whose parameters a further checkpoint saves with other buffers."""
        self._incomplete_step: int | None = None
        """The highest one at which a shard has reported missing gradient."""
        self._max_intermediate_step = (
            math.inf if generation.is_adopted else generation.placement.first_step
        )
        """No checkpoint of a later step has been started, except a final one."""
        self._added_step: int | None = None
        """The version after the step without batches that ends the job, once that is announced."""
        self._cluster = cluster
        self._catalog = cluster.catalog
        self._clock = cluster.clock
        self._generation = generation
        self._part_names = get_part_names(cluster.config.cluster.shard_count)
        self._pending: dict[CheckpointId, _PendingCheckpoint] = {}
        """Several only if `save_version` was called while an earlier one was being written."""
        self._is_stopping = False
        self._missed_steps: set[int] = set()
        self._saved_replicas: dict[CheckpointId, ReplicaSet] = {}
        """Of the newest and the best checkpoint."""
        self._step_samples: deque[tuple[float, int]] = deque(maxlen=_RATE_WINDOW_TICK_COUNT)
        self._highest_step = generation.placement.first_step
        self._lead_tick_count = _MIN_LEAD_TICK_COUNT
        self._unfinished_time = self._step_time = cluster.clock.now
        self._idle_tick_count = _IDLE_TICK_COUNT
        self._knows_all_manifests = not generation.is_adopted
        """False while a store may hold an earlier leader's manifest that is newer than `saved`."""

    @property
    def _oldest(self) -> _PendingCheckpoint | None:
        return self._pending[min(self._pending)] if self._pending else None

    def handle_part(self, member: Member, created: messages.PartCreated) -> None:
        if pending := self._pending.get(created.checkpoint_id):
            pending.replicas.add_part(member, created)
            if created.lacks_batches:
                self._handle_incomplete_part(pending)

    def _handle_incomplete_part(self, pending: _PendingCheckpoint) -> None:
        step = pending.checkpoint_id.step
        if step in (self._cluster.config.job.step_count, self._added_step):
            return  # No later step can apply the missing gradient.
        pending.lacks_batches = True
        self._incomplete_step = max(self._incomplete_step or 0, step)
        self._highest_step = max(self._highest_step, step)
        if not pending.announcement.score:
            self.abandon_checkpoint(pending.checkpoint_id)

    def is_at_incomplete_step(self) -> bool:
        """Return whether only a further step can make a checkpoint possible."""
        return self._incomplete_step == self._highest_step

    def abandon_checkpoint(self, checkpoint_id: CheckpointId) -> None:
        """Drop a pending checkpoint that has no manifest. A due one is then announced anew."""
        self._drop_pending(self._pending[checkpoint_id])
        if self._knows_all_manifests and not (self._pending or self.export_manifests):
            self._catalog.discard_checkpoints(older_than=checkpoint_id)

    def handle_copy_result(self, member: Member, result: messages.CopyEnded) -> None:
        if pending := self._pending.get(result.checkpoint_id):
            pending.replicas.handle_copy_result(member, result)
        if replicas := self._saved_replicas.get(result.checkpoint_id):
            replicas.handle_copy_result(member, result)

    def handle_acceptance(self, member: Member, accepted: SnapshotAccepted) -> None:
        if pending := self._pending.get(CheckpointId(accepted.generation, accepted.score.step)):
            pending.acceptors.add(member)

    def handle_miss(self, miss: messages.CheckpointMissed) -> None:
        pending = self._pending.get(miss.checkpoint_id)
        if pending and not pending.manifest:
            self.abandon_checkpoint(miss.checkpoint_id)
            if pending.announcement.is_immediate and not pending.announcement.score:
                self._idle_tick_count *= 4
                self._step_time = self._clock.now
            self._highest_step = max(self._highest_step, miss.step)
            self._lead_tick_count = min(2 * self._lead_tick_count, _MAX_LEAD_TICK_COUNT)

    def save_version(self, score: Score) -> Literal["waiting", "accepted", "missed"]:
        """Save the version that the shards are at, `score.step`. Call it until that is saved."""
        checkpoint_id = CheckpointId(self._generation.number, score.step)
        # Versions that only serve for exports must not displace the periodic checkpoints.
        is_overdue = self._has_interval_elapsed()
        announcement = messages.CheckpointAnnounced(checkpoint_id, False, True, score, is_overdue)
        if score.step in self._missed_steps:
            return "missed"
        if pending := self._pending.get(checkpoint_id):
            if pending.manifest or pending.announcement.is_final:
                return "accepted"
            if not pending.announcement.score:
                pending.announcement, pending.recipients = announcement, set()
                self._send_announcement(pending)
            return "accepted" if pending.acceptors.issuperset(pending.owners) else "waiting"
        if len(self._pending) >= _MAX_PENDING_COUNT and not self._drop_written_checkpoint():
            return "waiting"
        if self._generation.servers:
            self._announce_checkpoint(announcement)
        return "waiting"

    def get_final_step(self) -> int | None:
        """One step without batches follows a last step that cannot be the final checkpoint.

        It applies the missing gradient, or provides a checkpoint id for the final buffers. At
        `job.step_count`, only a later generation provides such an id.
        """
        if (step := self._generation.get_final_step()) is None:
            return None
        step, saved = max(step, self._highest_step), self._catalog.saved
        is_saved = saved is not None and saved.is_final and saved.checkpoint_id.step == step
        if is_saved or step in (0, self._added_step):
            return step
        if step != self._incomplete_step:
            changed = messages.WorkerFinished(self._generation.number, step, True)
            workers = self._generation.get_worker_members()
            if step > self._max_intermediate_step or all(w.finish != changed for w in workers):
                return step
            self.repeated_step = step
        if step == self._cluster.config.job.step_count:
            return step
        self._added_step = step + 1
        return self._added_step

    def _lacks_final_checkpoint(self, final_step: int) -> bool:
        saved = self._catalog.saved
        if saved is None or saved.checkpoint_id.step < final_step:
            return True
        is_restored = saved.checkpoint_id.generation < self._generation.number
        return is_restored and self.repeated_step == final_step

    def has_saved_final_step(self) -> bool:
        step, saved = self.get_final_step(), self._catalog.saved
        if step is None or saved is None or self._lacks_final_checkpoint(step):
            self._unfinished_time = self._clock.now
            return False
        if saved.is_final and saved.checkpoint_id.generation == self._generation.number:
            return True
        # No server has confirmed `step`, and an old heartbeat may hide a later shard version.
        return self._generation.has_reports_after(self._unfinished_time)

    def advance_checkpoint(self, is_urgent: bool, is_stopping: bool, requested_step: int) -> bool:
        """Advance the pending checkpoints, and return whether the last has just been saved."""
        self._is_stopping = is_stopping
        self._sample_step()
        for pending in list(self._pending.values()):
            if self._is_abandoned(pending) and not pending.announcement.score:
                self._drop_pending(pending)
            else:
                self._advance_pending(pending)
        self._catalog.replicate_state(self._cluster.servers)
        if saved := self._catalog.saved:
            completed = self._pending.get(saved.checkpoint_id)
            self._pending = {
                key: item for key, item in self._pending.items() if key > saved.checkpoint_id
            }
            if completed and completed.manifest is saved:
                self._acknowledge_checkpoint(completed, saved)
                return not self._pending
        if self._catalog.is_committed:
            self._repair_replicas()
            has_version = any(item.announcement.score for item in self._pending.values())
            if self._generation.servers and self._cluster.model and not has_version:
                is_requested = requested_step > (saved.checkpoint_id.step if saved else 0)
                self._schedule_checkpoint(
                    is_urgent=is_urgent or is_stopping or is_requested,
                    may_be_immediate=is_stopping or requested_step == self._highest_step,
                )
        return False

    def find_failure(self) -> str | None:
        """Drop each checkpoint that has lost a part. Return why, if no later one can replace it."""
        for pending in list(self._pending.values()):
            if pending.announcement.score and self._is_abandoned(pending):
                return f"a server that holds the only snapshot of {pending.checkpoint_id} is slow"
            if pending.manifest is None and (parts := pending.replicas.find_lost_parts()):
                if pending.announcement.is_final or pending.announcement.is_immediate:
                    return f"{format_names(parts)} of {pending.checkpoint_id} has no intact replica"
                self._drop_pending(pending)
        return None

    def needs_server(self, member: Member) -> bool:
        """Return whether the loss of `member` could leave a part with too few replicas."""
        if not self._catalog.is_committed:
            return True
        for pending in self._pending.values():
            if member in pending.owners or (
                pending.manifest and pending.replicas.find_incomplete_parts()
            ):
                return True
        saved, servers = self._catalog.saved, self._cluster.servers
        return any(
            # A resume from a collected checkpoint may have no replica of the best one.
            (saved and key == saved.checkpoint_id) or part in list_replicas(servers, key)
            for key, replicas in self._saved_replicas.items()
            for part in replicas.find_incomplete_parts()
        )

    @property
    def is_pending(self) -> bool:
        return bool(self._pending)

    def is_copying(self) -> bool:
        """Return whether a pending checkpoint can be saved without any further step."""
        part_counts = (len(pending.replicas.parts) for pending in self._pending.values())
        return len(self._part_names) in part_counts

    def describe_wait(self) -> str:
        pending = self._oldest
        if pending is None or pending.manifest:
            errors = self._catalog.describe_store_errors()
            return f"no majority of the checkpoint stores can write a manifest{errors}"
        replicas = pending.replicas
        if missing := [part for part in self._part_names if part not in replicas.parts]:
            return f"{format_names(missing)} did not reach {replicas.checkpoint_id}"
        parts = format_names(replicas.find_incomplete_parts())
        return f"{parts} lacks a second replica ({replicas.describe_wait()})"

    def _drop_pending(self, pending: _PendingCheckpoint) -> None:
        del self._pending[pending.checkpoint_id]
        if pending.announcement.score:
            self._missed_steps.add(pending.checkpoint_id.step)

    def _drop_written_checkpoint(self) -> bool:
        """Drop one that holds no snapshot any more. The oldest stays, so that one is completed."""
        for _, pending in sorted(self._pending.items())[1:]:
            if len(pending.replicas.parts) == len(self._part_names) and not pending.manifest:
                self._drop_pending(pending)
                return True
        return False

    def _is_abandoned(self, pending: _PendingCheckpoint) -> bool:
        """Return whether a server that has handed its shards over cannot provide their parts."""
        placement = self._generation.placement
        owners = {peer for routing in placement.routings for peer in routing.shard_servers}
        return pending.manifest is None and any(
            (not member.is_responsive or member.exclusion == "disk") and member.peer not in owners
            for member in pending.owners
        )

    def _sample_step(self) -> None:
        saved = self._catalog.saved  # It may be newer than the latest heartbeats.
        step = max(self._generation.get_step_range()[1], saved.checkpoint_id.step if saved else 0)
        if step > self._highest_step:
            self._highest_step, self._step_time = step, self._clock.now
        samples, now = self._step_samples, self._clock.now
        if not self._generation.has_step_reports():
            samples.clear()
        elif not samples or now - samples[-1][0] >= self._clock.tick_interval_s:
            samples.append((now, self._highest_step))

    def _choose_step(self) -> int:
        """Return a step that no node will have passed when the announcement reaches it."""
        start_time, start_step = self._step_samples[0]
        rate = (self._highest_step - start_step) / (self._clock.now - start_time)
        lead_step_count = math.ceil(rate * self._lead_tick_count * self._clock.tick_interval_s)
        return self._highest_step + lead_step_count + self._lead_tick_count // _MIN_LEAD_TICK_COUNT

    def _needs_immediate_checkpoint(self) -> bool:
        """Return whether all shards rest at one unsaved step that no checkpoint will cover."""
        step, pending, saved = self._highest_step, self._oldest, self._catalog.saved
        idle_time = self._step_time + self._idle_tick_count * self._clock.tick_interval_s
        return (
            step > (saved.checkpoint_id.step if saved else 0)
            and not self.is_at_incomplete_step()
            and (pending is None or WORKERS_PART not in pending.replicas.parts)
            and self._generation.has_reports_after(idle_time)
            and self._generation.get_step_range() == (step, step)
        )

    def _has_interval_elapsed(self) -> bool:
        interval_s = self._cluster.rollbacks.get_checkpoint_interval()
        return self._clock.now - self.last_start >= interval_s

    def _schedule_checkpoint(self, is_urgent: bool, may_be_immediate: bool) -> None:
        config, pending = self._cluster.config, self._oldest
        if (final_step := self.get_final_step()) is not None:
            if self._lacks_final_checkpoint(final_step):
                self._replace_pending(final_step, is_final=True)
            return
        if may_be_immediate and self._needs_immediate_checkpoint():
            self._replace_pending(self._highest_step, is_immediate=True)
            return
        is_due = is_urgent or self._has_interval_elapsed()
        if len(self._step_samples) < 2:
            return
        step = self._choose_step()
        if config.job.step_count is not None and step >= config.job.step_count:
            return
        if pending is None:
            if is_due:
                self._replace_pending(step)
        elif self._clock.has_elapsed(pending.start_time) and not pending.replicas.parts:
            # Steps have become much slower than they were at the announcement.
            distance = pending.replicas.checkpoint_id.step - self._highest_step
            if distance > 8 * (step - self._highest_step):
                self._replace_pending(step)

    def _replace_pending(
        self, step: int, is_final: bool = False, is_immediate: bool = False
    ) -> None:
        checkpoint_id = CheckpointId(self._generation.number, step)
        announcement = messages.CheckpointAnnounced(checkpoint_id, is_final, is_immediate)
        if [pending.announcement for pending in self._pending.values()] != [announcement]:
            self._pending = {}
            self._announce_checkpoint(announcement)

    def _announce_checkpoint(self, announcement: messages.CheckpointAnnounced) -> None:
        """It replaces the announcements of later steps, which no server has reached."""
        checkpoint_id, now = announcement.checkpoint_id, self._clock.now
        if not announcement.is_final:
            self._max_intermediate_step = max(self._max_intermediate_step, checkpoint_id.step)
        replicas = self._cluster.create_replica_set(checkpoint_id, {})
        pending = _PendingCheckpoint(
            announcement, replicas, now, now, self._generation.list_owners(checkpoint_id.step)
        )
        self._pending = {
            key: item
            for key, item in self._pending.items()
            if key < checkpoint_id or item.announcement.score
        } | {checkpoint_id: pending}
        self._cluster.events.emit(CheckpointStarted(checkpoint_id.generation, checkpoint_id.step))
        self._advance_pending(pending)

    def _advance_pending(self, pending: _PendingCheckpoint) -> None:
        replicas, checkpoint_id = pending.replicas, pending.replicas.checkpoint_id
        is_newest = checkpoint_id == max(self._pending)
        if checkpoint_id.step >= self._generation.placement.routings[0].first_step:
            pending.owners = self._generation.list_owners(checkpoint_id.step) or pending.owners
        if len(replicas.parts) < len(self._part_names) and (is_newest or not pending.recipients):
            self._send_announcement(pending)
        # Until its first step, a `--restart` holds the parts in memory, and so erases nothing.
        if checkpoint_id.step or not self._catalog.run.is_tentative:
            replicas.request_copies(self._cluster.connectivity.replica_servers)
        if (
            pending.manifest is None
            and self._cluster.model
            and self._catalog.record
            # The stores get the record with the manifest, so a resume has the earlier validators.
            and self._catalog.record.run.validators == self._catalog.run.validators
            and len(replicas.parts) == len(self._part_names)
            and not replicas.find_incomplete_parts()
            and not self._generation.may_hold_partial_batch()
        ):
            config = self._cluster.config
            layout = Layout.from_config(self._cluster.model, config)
            pending.manifest = Manifest(
                checkpoint_id=checkpoint_id,
                model=self._cluster.model,
                shard_count=self._cluster.config.cluster.shard_count,
                worker_count=self._cluster.config.cluster.worker_count,
                parts={part: replicas.parts[part] for part in self._part_names},
                replicas={part: list(replicas.get_holders(part)) for part in self._part_names},
                history_id=self._catalog.record.history_id,
                is_final=pending.announcement.is_final,
                parent=self._catalog.run.parent,
                metrics=score.metrics if (score := pending.announcement.score) else None,
                placements=list_placements(layout, config.cluster.sites),
            )
            if pending.lacks_batches:
                self.export_manifests[checkpoint_id.step] = pending.manifest
                del self._pending[checkpoint_id]
                return
            self._catalog.add_manifest(pending.manifest)
        if self._clock.has_elapsed(pending.warning_time, _DELAY_TIMEOUT_COUNT):
            pending.warning_time = self._clock.now
            self._cluster.events.emit(
                CheckpointDelayed(
                    checkpoint_id.generation, checkpoint_id.step, self.describe_wait()
                )
            )

    def _send_announcement(self, pending: _PendingCheckpoint) -> None:
        generation = self._generation
        # No later checkpoint can follow `job.step_count`, so that one takes the final states.
        is_last = pending.checkpoint_id.step == self._cluster.config.job.step_count
        is_final = pending.announcement.is_final or (is_last and not self._is_stopping)
        workers = [] if is_final else generation.get_worker_members()
        for member in workers + generation.get_server_members():
            if member.generation == generation.number and member not in pending.recipients:
                pending.recipients.add(member)
                self._cluster.membership.send_message(member, pending.announcement)

    def _acknowledge_checkpoint(self, pending: _PendingCheckpoint, manifest: Manifest) -> None:
        self._saved_replicas[pending.checkpoint_id] = pending.replicas
        self.last_start, self._knows_all_manifests = pending.start_time, True
        self._lead_tick_count = max(self._lead_tick_count * 3 // 4, _MIN_LEAD_TICK_COUNT)
        self._cluster.events.emit(
            CheckpointSaved(
                generation=manifest.checkpoint_id.generation,
                step=manifest.checkpoint_id.step,
                duration_s=self._clock.now - pending.start_time,
                replicas=manifest.replicas,
            )
        )

    def _repair_replicas(self) -> None:
        best = self._catalog.run.best
        self._saved_replicas = {
            manifest.checkpoint_id: self._saved_replicas.get(manifest.checkpoint_id)
            or self._cluster.create_replica_set(manifest.checkpoint_id, manifest.parts)
            for manifest in (self._catalog.saved, best and best.manifest)
            if manifest
        }
        for replicas in self._saved_replicas.values() if self._generation.servers else ():
            replicas.request_copies(self._cluster.connectivity.replica_servers)
