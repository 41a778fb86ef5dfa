"""The shards of one server: applies each bucket when it closes, and publishes the result.

Steps are applied in order. A gradient that missed its bucket joins the same tile, or the shared
rows, of the next step that closes, and no step passes the staleness bound without it.
"""

import copy
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np

from ltps.exchange.client.upstream import create_tile_plan
from ltps.exchange.context import Context
from ltps.exchange.homes.messages import LateRowsForwarded, StepRequested
from ltps.exchange.homes.mover import RowMover
from ltps.exchange.homes.transfers import LatePart
from ltps.exchange.hop.hop import Hop
from ltps.exchange.hop.inbox import Gathering, Part, StepInbox
from ltps.exchange.hop.roster import Client
from ltps.exchange.owner import clipping
from ltps.exchange.owner.clipping import (
    NORM_METRIC_NAME,
    ClippingHistory,
    compute_clipping_scale,
)
from ltps.exchange.owner.history import OwnerHistory, VersionHistory
from ltps.exchange.owner.owned_rows import OwnedRows
from ltps.exchange.owner.savepoints import Savepoints
from ltps.exchange.owner.updater import ClippedRows, Update, Updater
from ltps.exchange.plans.plan import DeferredRows, Rows
from ltps.exchange.plans.step_plans import StepPlan
from ltps.exchange.wire.messages import ClientState, JoinOffer
from ltps.exchange.wire.payloads import (
    FIRST_TILE,
    PRIVATE,
    SHARED,
    Header,
    PartialNorm,
    Request,
    RowsSent,
    StepSummary,
    TileValues,
)
from ltps.link.flows import ChunkCounts, Payload
from ltps.link.interfaces import Peer, PeerId
from ltps.logs.exchange_events import DiscardReason, ShardCaptured
from ltps.logs.training_events import MetricsLogged
from ltps.tensors.codec import limits_magnitude
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Values
from ltps.tensors.shard_state import ShardState

SnapshotCallback = Callable[[int, ShardState], None]

MAX_ESTIMATED_FRACTION = 0.125
"""Of the workers. Each estimate includes the previous one's error, times its ratio."""
MAX_PRIVATE_HOLD_S = 0.1
MIN_LEAD_STEP_COUNT = 2
"""Clients request rows this far ahead, and should know the next routing by then."""


@dataclass(slots=True)
class _OpenStep:
    inbox: StepInbox
    table_rows: Rows
    """The sum of both row buckets, less what has been applied."""
    segments: set[int] = field(default_factory=set)
    norm_limit: tuple[float, float] | None = None
    held_updates: dict[int, list[Update]] = field(default_factory=dict)
    """By bucket: those of a clipped step, until its norm is known."""
    norm_totals: list[int] = field(default_factory=list)
    """Of `held_updates`, until they are reported."""
    scale: float | None = None
    private_time: float = 0.0
    """When a clipped step's private rows are applied at the latest."""
    is_applied: bool = False
    is_requested: bool = False
    """Whether the owners that may have to send rows were told to close it too."""
    estimate_ratio: float = 0.0


class Owner(Hop):
    def __init__(
        self, context: Context, states: dict[int, ShardState], workers: list[Peer]
    ) -> None:
        """`workers` are due from the routing's first step. No state is read before `start`."""
        topology = context.topology
        number = topology.numbers[context.identity.peer_id]

        def select_own_rows(ids: Ids) -> Ids:
            return ids[topology.locate_default_owners(DENSE_SEGMENT, ids) == number]

        tile_plans = {
            key: create_tile_plan(
                topology.widths, select_own_rows(np.arange(rows.start, rows.stop))
            )
            for key, rows in topology.tiles.items()
        }
        super().__init__(context, "shard", list(states), tile_plans)
        arrays: dict[bytes, Ids] = {}
        for source, owner in topology.connections:
            if owner == number:
                positions = {
                    key: plan.find_positions(
                        select_own_rows(topology.list_aggregated_rows(key, source))
                    )
                    for key, plan in tile_plans.items()
                }
                # Clients with the same array of positions get the same payload.
                positions = {k: arrays.setdefault(v.tobytes(), v) for k, v in positions.items()}
                sites = topology.list_sites(source)
                served = [worker for worker in workers if worker.site in sites]
                self._add_client(topology.servers[source], positions, served)
        for server in topology.servers:
            context.add_peer(server)
        self._states = states
        self.shards = list(states)
        self.is_started = False
        self._hold_step = math.inf
        """It may become the routing's last step, so it does not close yet."""
        self._updater = Updater(context, states)
        self.version = context.first_step
        self._savepoints = Savepoints(context, states)
        self._restored_parts: dict[int, list[LatePart]] = {}
        """By tile: late gradients that the first version of a rewound generation lacks."""
        self.mover = RowMover(
            context, states, self._updater, self._plans, self._inbox, self._savepoints
        )
        self._rows = OwnedRows(
            self._plans,
            self._updater,
            self.mover,
            self._send_reply,
            self._send_redirect,
            self.version,
        )
        self._has_reads = False
        """Whether a final reply may have become possible."""
        self._has_late_rows = False
        self._tile_versions = dict.fromkeys(tile_plans, self.version)
        self._hyperparameters = b""
        self._norms = clipping.PartialNorms(context)
        self._clipping = ClippingHistory()
        self._clipped_rows = ClippedRows(context.layout)
        """Of the latest clipped step."""
        self._averaged_norm: tuple[int, float] | None = None
        self._summary: StepSummary | None = None
        self._corrections: dict[int, tuple[Ids, Values]] = {}
        """By tile: the negated estimate of the previous step."""
        self._requested_stop_step = 0
        self._snapshot_request: tuple[int, SnapshotCallback] | None = None
        self._exact_version = -1
        self._settled_step = self.version
        self._open = self._create_open_step()

    def start(self, histories: list[OwnerHistory], restored: dict[int, VersionHistory]) -> None:
        """Publish the first version.

        `histories` are of owners in the previous routing, and `restored` of a rewind's shards.
        """
        for history in (*histories, *(item.owner for item in restored.values())):
            if history.hyperparameters:
                self._set_hyperparameters(history.hyperparameters)
            self._clipping, self._averaged_norm = copy.copy(history.clipping), history.averaged_norm
            self._summary = history.summary
            for index, step in history.absent_steps.items():
                self.roster.absent_steps[index] = max(self.roster.absent_steps.get(index, 0), step)
        self.roster.offers.clear()
        self.is_started = self._has_roster_changed = self._has_reads = True
        self.release_steps()
        if self._context.layout.movable_segments:
            self.mover.planner.announce_homes(self.version, restored)
        for bucket in self._tile_plans:
            self._publish_tile(bucket, is_exact=True)
        if restored:
            self._restored_parts = self._savepoints.restore_version(self.version, restored)
            self.mover.add_late_parts(self._restored_parts.pop(SHARED, []))
        else:
            self._add_savepoint()
            self._savepoints.complete_versions(self.version)
        self._serve_snapshot_request()

    def hold_steps(self, lead_s: float) -> int:
        """Return the earliest possible `stop_step`, and keep it possible until `release_steps`."""
        step_count = math.ceil(lead_s / max(self._context.step_s, 1e-3))
        # A generation may start with resent steps, which are far shorter than those that follow.
        elapsed_count = self.version - self._context.assignment.first_step
        lead_step_count = MIN_LEAD_STEP_COUNT + min(step_count, elapsed_count + 1)
        hold_step = max(self.published_version + lead_step_count, self.mover.get_last_move_step())
        self._hold_step, self.mover.planner.is_paused = hold_step, True
        return hold_step + 1

    def release_steps(self) -> None:
        """Also call this after a change of the context's `stop_step`."""
        self._hold_step = math.inf
        self.mover.planner.is_paused = self._context.stop_step < math.inf
        if self.is_started and not self.has_ended:
            self._rows.last_step = self._context.stop_step
        self._inbox.mark_all_changed()

    def stop_reads(self) -> None:
        """Call this once the next routing's owner has changed the states."""
        self._rows.last_step = -1

    @property
    def has_ended(self) -> bool:
        """Whether it has applied its routing's last step, and so given up its states."""
        return self.version >= self._context.stop_step

    def get_history(self) -> OwnerHistory:
        return self._create_history(self.roster.compute_absent_steps(self.version))

    def _create_history(self, absent_steps: dict[int, int]) -> OwnerHistory:
        return OwnerHistory(
            self._hyperparameters,
            copy.copy(self._clipping),
            self._averaged_norm,
            absent_steps,
            self._summary,
        )

    def _add_savepoint(self) -> None:
        version = self.version
        members = self.roster.iterate_members()
        has_new_worker = any(version == (item.first_step or item.min_step) for item in members)
        self._savepoints.add_version(version, self._create_history({}), has_new_worker)
        for bucket, (positions, values) in self._corrections.items():
            part = LatePart(version - 1, version, self._tile_plans[bucket], positions, values)
            self._record_late_parts([part], bucket, version - 1, version)

    def _record_late_parts(
        self, parts: Sequence[Part | LatePart], bucket: int, origin_step: int, first_version: int
    ) -> None:
        versions, split_rows = range(first_version, self.version + 1), self._updater.split_rows
        self._savepoints.record_parts(parts, bucket, origin_step, versions, split_rows)

    def renormalize_rows(self, shard: int, segment: int, ids: Ids) -> None:
        """No worker repeats this after a rewind, so no earlier savepoint stays valid."""
        self._states[shard].renormalize_rows(segment, ids)
        self._savepoints.remove_versions(self.version, self.published_version == self.version)

    def _set_hyperparameters(self, data: bytes) -> None:
        self._hyperparameters = data
        self._updater.set_hyperparameters(msgspec.msgpack.decode(data))

    def _create_open_step(self) -> _OpenStep:
        rows = DeferredRows(self._plans[self.version])
        return _OpenStep(self._inbox.open_step(self.version), rows)

    @property
    def published_version(self) -> int:
        """Follows the last step of which any bucket has closed."""
        return self.version + self._open.inbox.has_closed_bucket

    @property
    def dense_version(self) -> int:
        return min(self._tile_versions.values())

    def get_tile_versions(self) -> dict[range, int]:
        tiles = self._context.topology.tiles
        return {tiles[bucket]: version for bucket, version in self._tile_versions.items()}

    @property
    def lacks_batches(self) -> bool:
        """Whether gradient of the closed steps may still arrive, or an estimate is uncorrected."""
        has_pending_rows = bool(self._corrections or self._restored_parts)
        return self._get_settled_step() < self.version or has_pending_rows

    def _get_open_step(self) -> int:
        return self.published_version

    def _get_settled_step(self) -> int:
        unfinished = (step for step, inbox in self._inbox.steps.items() if inbox.unfinished_count)
        steps = self.version, self.mover.get_settled_step(self.version), *unfinished
        return min(steps) if self.is_started else -1

    def _get_summary(self) -> StepSummary | None:
        return self._summary

    def _get_offer(self, worker_id: PeerId) -> JoinOffer | None:
        offer = self.roster.offers.get(worker_id)
        return offer and msgspec.structs.replace(offer, is_provisional=not self.is_started)

    def _read_tile(self, bucket: int) -> tuple[TileValues, Rows] | None:
        if self._tile_versions[bucket] > self._rows.last_step:
            return None
        rows = self._context.create_outgoing_rows(plan := self._tile_plans[bucket])
        for positions, values in self._updater.read_rows(plan, np.arange(plan.count)):
            rows.store_rows(positions, values.reshape(-1))
        return TileValues(
            bucket, self._tile_versions[bucket], self._settled_step, self._averaged_norm
        ), rows

    def handle_client_state(self, state: ClientState) -> None:
        client = self.roster.clients[state.client.peer_id]
        client.reported_members, client.empty_stop_step = state.members, state.empty_stop_step
        client.knows_next_routing = state.knows_next_routing
        client.members = {member.peer_id: member for member in state.members}
        self._has_roster_changed = True

    def handle_payload(
        self,
        source: PeerId,
        tag: int,
        header: Header,
        values: Values,
        payload: Payload,
        counts: ChunkCounts,
        now: float,
    ) -> None:
        if isinstance(header, PartialNorm):
            self._norms.add_report(source, header)
        elif isinstance(header, RowsSent):
            self.mover.add_copy(source, header)
            self._has_reads |= self.mover.insert_arrived_rows()
        else:
            super().handle_payload(source, tag, header, values, payload, counts, now)

    def handle_late_rows(self, source: PeerId, message: LateRowsForwarded) -> None:
        self.mover.add_late_rows(source, message)
        self._has_late_rows = True

    def follow_directory(self) -> None:
        super().follow_directory()
        self._has_reads = True

    def _handle_request(self, plan: StepPlan, client: Client, request: Request, now: float) -> None:
        self._has_reads |= plan.step <= self._rows.shared_version

    def request_steps(self, stop_step: int) -> None:
        """Let the steps below `stop_step` close even if no worker is due in them."""
        self._requested_stop_step = max(self._requested_stop_step, stop_step)
        self._inbox.mark_all_changed()

    def request_snapshot(self, step: int, on_reached: SnapshotCallback) -> None:
        self._snapshot_request, self._exact_version = (step, on_reached), step
        self._serve_snapshot_request()

    def _serve_snapshot_request(self) -> None:
        is_running = self.is_started and not self.has_ended
        if is_running and self._snapshot_request and self._snapshot_request[0] == self.version:
            on_reached, self._snapshot_request = self._snapshot_request[1], None
            for shard, state in self._states.items():
                versions = self.version, self.published_version
                self._context.events.emit(ShardCaptured(self._context.generation, shard, *versions))
                on_reached(shard, state)

    def close(self, reason: DiscardReason, now: float) -> None:
        if self._open.inbox.has_closed_bucket:  # Workers may have read its values.
            self._log_step(self._open.inbox, now, self._open.estimate_ratio)
        self._log.close(reason)

    def publish_final_values(self) -> None:
        """Repeat a finished job's last version exactly, as the next one: scripts keep it."""
        self._rows.version = self._rows.shared_version = self.version + 1
        self._rows.is_exact = True
        for bucket in self._tile_plans:
            self._tile_versions[bucket] = self.version + 1
            self._publish_tile(bucket, is_exact=True)

    def poll(self, now: float, received_version: int | None, has_open_reads: bool = False) -> float:
        """Complete at most one step, or send one early reply, so that input does not wait long.

        `received_version` is the aggregator's, if any. Until that is current, early replies would
        compete with the critical traffic of other servers on the site links. `has_open_reads` is
        true while the aggregator has yet to forward rows of that version.
        """
        current, gatherings = self._open, self._take_changed_gatherings(now)
        if gatherings or self._has_late_rows:
            self.mover.forward_late_rows()
        if self._has_late_rows or any(item.step < self.version for item in gatherings):
            self._has_late_rows = False
            self._remove_settled_steps()
            gatherings = list(current.inbox.gatherings.values())
        if self.is_started:
            self._rule.timer.record_first_version(now)
        current.inbox.is_flush |= self._exact_version == self.version + 1
        for gathering in gatherings if gatherings and self._is_step_due() else ():
            if gathering.inbox is current.inbox and not gathering.is_closed:
                is_early = gathering.bucket == PRIVATE and self._rows.unmarked_step == self.version
                if not (is_early or self._awaits_late_rows(gathering)) and self._try_close(
                    gathering, now
                ):
                    self._sum_bucket(gathering)
        is_idle = received_version is None or received_version >= self.published_version
        if not (current.inbox.open_count or current.is_applied):
            current.is_applied = self._apply_held_updates(now, is_idle and not has_open_reads)
        if current.is_applied and self.mover.has_all_rows(self.version + 1):
            self._complete_step(now)
        self._norms.report_unclipped_steps(self.version)
        self._send_states()
        known_step = self._context.directory.known_step
        if self._has_reads and known_step >= self._updater.home_step:
            self._has_reads = False
            self._rows.send_final_replies()
            return now
        is_idle &= not current.held_updates
        if is_idle and known_step > self._rows.shared_version and self._rows.send_early_reply():
            return now
        return now if self._inbox.changed else self._scan_time

    def _awaits_late_rows(self, gathering: Gathering) -> bool:
        """Return whether a gradient that no later step may take has yet to follow its rows."""
        age = 1 if gathering.inbox.is_flush else self._context.config.sync.staleness_bound
        awaited_step = self.mover.get_awaited_step(self.version + 1)
        return gathering.bucket == SHARED and awaited_step <= self.version - max(age, 1)

    def _is_step_due(self) -> bool:
        roster, step = self.roster, self.version
        if not self.is_started or self.has_ended or step >= self._hold_step:
            return False
        if roster.get_due_clients(step) or self._open.inbox.has_closed_bucket:
            return True
        if step < max(self._requested_stop_step, roster.get_empty_stop_step()):
            return True
        is_last = step >= (self._context.config.job.step_count or math.inf)
        if is_last or roster.has_members_from(step) or not self.lacks_batches:
            return False
        self._open.inbox.is_flush = True  # One more step applies the late gradients.
        if not self._open.is_requested:
            self._open.is_requested, context = True, self._context
            for peer_id in set(context.directory.announcers) - {context.identity.peer_id}:
                context.send_message(peer_id, StepRequested(*context.scope, step))
        return True

    def _sum_bucket(self, gathering: Gathering) -> None:
        current, bucket, description = (
            self._open,
            gathering.bucket,
            gathering.combine_descriptions(),
        )
        if description.hyperparameters not in (b"", self._hyperparameters):
            self._set_hyperparameters(description.hyperparameters)
        current.norm_limit = current.norm_limit or description.norm_limit
        unclipped_indexes = description.unclipped_indexes
        if description.norm_limit and unclipped_indexes != self._clipped_rows.unclipped_indexes:
            self._clipped_rows = ClippedRows(self._context.layout, unclipped_indexes)
        if bucket == FIRST_TILE and description.reference:
            self._summary = StepSummary(self.version, self._hyperparameters, description.reference)
        current.segments.update(description.segments)
        is_tile = bucket in self._tile_plans
        rows = DeferredRows(self._tile_plans[bucket]) if is_tile else current.table_rows
        for part in (parts := self._take_parts(gathering)):
            part.add_to(rows)
        for late in self._inbox.list_earlier_gatherings(gathering):
            late_parts = self._take_parts(late)
            self._record_late_parts(late_parts, bucket, late.step, late.step + 1)
            self._add_late_parts(rows, late_parts, self.version - late.step)
        for late_part in self._take_late_parts(bucket):
            self._record_late_parts([late_part], bucket, late_part.origin_step, late_part.move_step)
            self._add_late_parts(rows, [late_part], self.version - late_part.origin_step)
        if is_tile:
            self._add_estimate(rows, gathering)
            self._submit_rows(bucket, rows, rows.list_positions())
            return
        self.mover.planner.record_parts(parts)
        plan = self._plans[self.version]
        positions, self._rows.unmarked_step = rows.list_positions(), self.version + 1
        if bucket == SHARED:
            self._inbox.changed[current.inbox.gatherings[PRIVATE]] = None
            is_splittable = self._updater.is_splittable
            if not (
                is_splittable[1:].all()
                or is_splittable[plan.groups[plan.is_private[: plan.count]]].all()
            ):
                return  # A table has gained momentum since its rows were marked.
            is_private, current.table_rows = plan.is_private[positions], DeferredRows(plan)
            if len(held := positions.compress(is_private)):
                current.table_rows.store_rows(held, rows.gather_rows(held))
                positions = positions.compress(~is_private)
        self._submit_rows(bucket, rows, positions)

    def _take_late_parts(self, bucket: int) -> list[LatePart]:
        if bucket == SHARED:
            return self.mover.take_late_parts(self.version)
        return self._restored_parts.pop(bucket, [])

    def _add_late_parts(self, rows: Rows, parts: Sequence[Part | LatePart], age: int) -> None:
        """A gradient of a clipped step stays clipped; see `ClippingHistory`."""
        if not parts:
            return
        history, is_clipped = self._clipping, bool(self._open.norm_limit)
        scale = history.get_late_scale(age, is_clipped)
        if isinstance(rows.plan, StepPlan) and not self._clipped_rows.has_tables:
            scale = 1.0
        elif not is_clipped and (norm_limit := history.norm_limits[age - 1]):
            late_rows = Rows(rows.plan)
            for part in parts:
                part.add_to(late_rows, scale)
            values = late_rows.gather_rows(late_rows.list_positions())
            norm = clipping.compute_norm(
                [clipping.sum_powers([values[None]], norm_limit[1])], norm_limit[1]
            )
            scale *= compute_clipping_scale(
                norm_limit[0], norm / self._context.config.cluster.worker_count
            )
        for part in parts:
            part.add_to(rows, scale)

    def _add_estimate(self, rows: Rows, gathering: Gathering) -> None:
        """Stand in for late workers until the next step (journal/late-estimate.md)."""
        if correction := self._corrections.pop(gathering.bucket, None):
            scale = self._clipping.get_late_scale(1, bool(self._open.norm_limit))
            rows.add_rows(correction[0], np.float32(scale) * correction[1])
        if not gathering.outstanding:
            return
        due_workers = self.roster.get_due_workers(gathering.step)
        present_count = (due_workers & gathering.get_contributors()).bit_count()
        late_count = sum(
            item.absent_workers for item in self._rule.limit.measure_sites(gathering)
        ).bit_count()
        late_count = min(late_count, int(MAX_ESTIMATED_FRACTION * due_workers.bit_count()))
        if 0 < late_count < present_count:
            ratio, positions = late_count / present_count, rows.list_positions()
            self._open.estimate_ratio = max(self._open.estimate_ratio, ratio)
            estimate = np.float32(ratio) * rows.gather_rows(positions)
            rows.add_rows(positions, estimate)
            self._corrections[gathering.bucket] = positions, -estimate

    def _submit_rows(self, bucket: int, rows: Rows, positions: Ids) -> None:
        current = self._open
        is_clipped = (
            limits_magnitude(current.norm_limit) and not self._clipped_rows.unclipped_indexes
        )
        updates = self._updater.average_rows(self.version, rows, positions, is_clipped)
        if current.norm_limit:
            current.held_updates[bucket] = updates
            gradients = (item.gradient[self._clipped_rows.select_rows(item)] for item in updates)
            current.norm_totals.append(clipping.sum_powers(gradients, current.norm_limit[1]))
        else:
            self._apply_bucket(bucket, updates)

    def _apply_bucket(self, bucket: int, updates: list[Update], scale: float = 1.0) -> None:
        step = self.version
        if bucket not in self._tile_plans:
            self._updater.sample_rows(
                self.mover.select_staying_rows(updates, step + 1)
                if self._context.is_compact
                else [],
                self._open.segments,
                self._rows.shared_version == step,
            )
            self._rows.is_exact = self._open.inbox.is_flush
        for update in updates if scale < 1 else ():
            update.gradient[self._clipped_rows.select_rows(update)] *= np.float32(scale)
        self._updater.apply_updates(step, updates)
        if bucket in self._tile_plans:
            self._updater.clear_unused_rows(step, self._tile_plans[bucket], updates)
            self._tile_versions[bucket] = step + 1
            # A version that may be the last is exact, because scripts keep it.
            self._publish_tile(bucket, is_exact=self._open.inbox.is_flush)
            return
        if self._rows.shared_version == step:
            self._updater.end_shared_rows(step, sorted(self._open.segments))
        self._rows.remove_changed_rows(step, updates)
        self.mover.record_updates(updates)
        if self._rows.shared_version == step:
            self.mover.send_leaving_rows(step + 1)
            self.mover.insert_arrived_rows()
        self._rows.shared_version, self._rows.version = step + 1, step + (bucket == PRIVATE)
        self._rows.send_final_replies()

    def _apply_held_updates(self, now: float, is_idle: bool) -> bool:
        """Return False while the norm of a clipped step is unknown, or its private rows wait.

        They wait until `is_idle`, since this process also forwards the other buckets' values.
        """
        current = self._open
        if current.norm_limit and current.scale is None:
            max_norm, norm_type = current.norm_limit
            if totals := current.norm_totals:
                self._norms.report_total(self.version, clipping.add_totals(totals, norm_type))
                totals.clear()
            if (norm := self._norms.take_norm(self.version, norm_type)) is None:
                return False
            current.scale = compute_clipping_scale(max_norm, norm)
            current.private_time = now + MAX_PRIVATE_HOLD_S
            self._averaged_norm = self.version, norm
            if 0 in self._states:
                self._context.events.emit(
                    MetricsLogged(self.version, "training", {NORM_METRIC_NAME: norm})
                )
        scale = 1.0 if current.scale is None else current.scale
        for bucket in sorted(current.held_updates, key=lambda item: (item == PRIVATE, item)):
            if bucket == PRIVATE and not is_idle and now < current.private_time:
                self._scan_time = min(self._scan_time, current.private_time)
                return False
            self._apply_bucket(bucket, current.held_updates.pop(bucket), scale)
        bound = self._context.config.sync.staleness_bound
        self._clipping.record_step(scale, bound, current.norm_limit)
        return True

    def _complete_step(self, now: float) -> None:
        for shard, state in self._states.items():
            self._log.dense_checksums[shard] = state.compute_dense_checksum()
        self._log_step(self._open.inbox, now, self._open.estimate_ratio)
        self.version += 1
        self._updater.end_step()
        self.mover.end_step(self.version)
        self._rows.version = self._rows.shared_version = self.version
        self._open = self._create_open_step()
        self._add_savepoint()
        self._remove_settled_steps()
        self._prune_plans(self.version)
        self._inbox.changed |= dict.fromkeys(self._open.inbox.gatherings.values())
        self._serve_snapshot_request()

    def _remove_settled_steps(self) -> None:
        steps = self._inbox.steps
        for step in [key for key in steps if key < self.version]:
            for gathering in (
                steps[step].gatherings.values() if steps[step].unfinished_count else ()
            ):
                self._inbox.finish_gathering(gathering)
            if not steps[step].unfinished_count:
                del steps[step]
        previous, self._settled_step = self._settled_step, self._get_settled_step()
        self._savepoints.complete_versions(self._settled_step)
        stop_steps = (member.stop_step for member in self.roster.iterate_members())
        self._has_state_changed |= any(
            step is not None and previous < step <= self._settled_step for step in stop_steps
        )
