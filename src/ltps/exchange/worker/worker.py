"""A worker's exchange during one generation.

Invariant: step t reads only parameters of version t or later. A worker is *late* once an owner has
closed its step. It still delivers that step's gradient, and skips no step.
"""

import math

import msgspec
import numpy as np

from ltps.exchange.assignment import Assignment
from ltps.exchange.client.upstream import create_tile_plan
from ltps.exchange.client.upstreams import Upstreams
from ltps.exchange.context import Context
from ltps.exchange.hop.forwarder import MAX_PRIVATE_DELAY_S
from ltps.exchange.hop.lateness import can_omit_workers
from ltps.exchange.plans.plan import Rows
from ltps.exchange.plans.step_plans import StepPlans
from ltps.exchange.wire import payloads
from ltps.exchange.wire.messages import AssignmentRelayed, HopState, Member
from ltps.exchange.wire.payloads import (
    FIRST_TILE,
    PRIVATE,
    SHARED,
    Description,
    Provenance,
    Reply,
    StepSummary,
    TileValues,
)
from ltps.exchange.worker.gradient import Gradient, StepPush, TableGradients
from ltps.exchange.worker.gradient_buckets import DenseTiles, split_table_rows
from ltps.exchange.worker.phase_log import PhaseLog
from ltps.exchange.worker.reads import DenseReads, RowLookup, TableReads
from ltps.link.flows import Payload
from ltps.link.interfaces import Message, PeerId
from ltps.logs.exchange_events import DiscardReason, WorkerConnected, WorkerStep
from ltps.logs.training_events import DataEnded
from ltps.tensors.layout import Ids, Values
from ltps.tensors.model import Hyperparameters, NormLimit
from ltps.tensors.shard_state import can_split_step

_STANDBY_STEP = 1 << 62


class WorkerExchange:
    def __init__(self, context: Context, is_initial: bool, script_generation: int) -> None:
        self.context = context
        self.script_generation = script_generation
        """The generation that the script sees, which a rewind does not change."""
        context.events.emit(WorkerConnected(context.identity.peer_id.hex()))
        topology = context.topology
        tile_plans = {
            bucket: create_tile_plan(topology.widths, np.arange(rows.start, rows.stop))
            for bucket, rows in topology.tiles.items()
        }
        self._plans = StepPlans(topology.widths)
        self._upstream = Upstreams(context, self._plans, tile_plans)
        self.update_assignment(context.assignment)
        self._tables = TableReads(context, self._plans, self._upstream)
        self.dense_reads = DenseReads(context, self._upstream)
        self._tiles = DenseTiles(context, tile_plans)
        identity, first_step = context.identity, context.first_step if is_initial else None
        self._member = Member(identity.peer_id, identity.index, first_step)
        self._provenance = Provenance(0, True, payloads.encode_workers(1 << identity.index), 0.0)
        self.next_step = first_step
        """The step being computed, or else the next one; None until a rejoining worker knows it."""
        self.first_absent_step = context.first_step
        self.is_established = is_initial
        """Whether a rejoining worker has pushed a gradient."""
        self._is_initial = is_initial
        self._stop_step: float = context.config.job.step_count or math.inf
        self._empty_step_limit = math.inf
        self._announced: tuple[Member, int] | None = None
        self._description: Description | None = None
        """Set while a part of the current step has left."""
        self._needs_complete_steps = bool(context.layout.worker_rows)
        self.weights_checksum = 0
        """Of the weights that this worker updates, in the steps that compare them."""
        layout, options = context.layout, [group.options for group in context.layout.model.groups]
        self._split_segments = {
            item for item in layout.table_segments.values() if can_split_step(layout, item, options)
        }
        """The tables that could have private rows in any step so far."""
        self._unsent_private: tuple[int, Rows, Description] | None = None
        self._private_time: float | None = None
        self._last_shard: int | None = None
        self._push_time: float | None = None
        self.idle_step_count = 0
        """As in `Description`. All owners must then hear the same workers, so none is omitted."""
        self.wait_s = 0.0
        self.script_s: float | None = None
        """The time in the user's script since the previous push, if the caller measures it."""
        self.loading_s = 0.0
        """The part of `script_s` in which the script waited for data."""
        self.phases = PhaseLog()

    @property
    def step(self) -> int:
        return self.next_step or self.context.first_step

    @property
    def has_steps_left(self) -> bool:
        return self.next_step is None or self.step < self._stop_step

    @property
    def has_left(self) -> bool:
        return self._member.stop_step is not None and self._stop_step <= self.step

    @property
    def averaged_norm(self) -> tuple[int, float] | None:
        return self._upstream.averaged_norm

    @property
    def summary(self) -> StepSummary | None:
        return self._upstream.summary

    def get_oldest_version(self) -> int:
        return self._upstream.dense_version

    def update_assignment(self, assignment: Assignment) -> None:
        context = self.context
        context.assignment = assignment
        if context.relay:
            message = AssignmentRelayed(assignment, context.layout.model)
            context.send_message(context.relay.peer_id, message)
        else:
            self._upstream.follow_routings(assignment.routings)

    def limit_empty_steps(self, stop_step: float) -> None:
        """Keep the steps from `stop_step` on open for workers that have yet to rejoin."""
        self._empty_step_limit = stop_step

    def handle_message(self, source: PeerId, message: Message) -> None:
        if not isinstance(message, HopState) or message.generation != self.context.generation:
            return
        self._upstream.handle_state(source, message)
        is_rejoining = self.next_step is None and self._member.min_step is None
        if is_rejoining and (offer := self._upstream.get_offer(self._member.peer_id)):
            self.next_step = int(min(offer.first_step, self._stop_step))
            self.first_absent_step = offer.first_absent_step
            self._member = msgspec.structs.replace(self._member, first_step=self.next_step)

    def hold_step(self, min_step: int = _STANDBY_STEP) -> None:
        """As a successor, keep all hops from closing a step from `min_step` on."""
        self._member = msgspec.structs.replace(self._member, min_step=min_step)

    def get_held_step(self) -> int | None:
        """Return None until all hops have answered a `hold_step` with a `min_step`."""
        offer = self._upstream.get_offer(self._member.peer_id)
        is_current = offer and offer.first_absent_step == self._member.min_step != _STANDBY_STEP
        return offer.first_step if offer and is_current else None

    def take_over(self) -> None:
        self._member = msgspec.structs.replace(self._member, first_step=self.step)

    def hand_over(self) -> None:
        """Unlike after `leave`, a later generation may need this worker's next step."""
        self._send_private_rows()
        self._member = msgspec.structs.replace(self._member, stop_step=self.step)

    def handle_payload(self, source: PeerId, tag: int, payload: Payload) -> None:
        if self.context.read_level(tag) is None:
            return
        header, values = payloads.read_payload(payload)
        if isinstance(header, Reply):
            plan = self._upstream.handle_reply(source, header, values)
            if plan and header.stage == payloads.Stage.FINAL:
                self.phases.end_phase(plan.step, "rows")
        elif isinstance(header, TileValues) and self._upstream.handle_tile(
            source, tag, header, values
        ):
            self.dense_reads.handle_tile(header.bucket)
            if header.bucket == FIRST_TILE:
                self.phases.end_phase(header.version, "first_tile")
            self.phases.end_phase(header.version, "last_tile")

    def send_pending(self, now: float) -> float:
        """Call this at the end of every poll. Return the time of the next one."""
        self.phases.assign_time(now)
        empty_stop_step = 0 if self._is_initial else self._member.first_step or 0
        announced = self._member, int(min(empty_stop_step, self._empty_step_limit))
        if announced != self._announced:
            self._announced = announced
            self._upstream.announce_members([self._member], announced[1])
        timer = self._tables.send_requests(self.step, now)
        if self._unsent_private:
            self._private_time = self._private_time or now + MAX_PRIVATE_DELAY_S
            if self.get_oldest_version() <= self._unsent_private[0] and now < self._private_time:
                return min(timer, self._private_time)
            self._send_private_rows()
        return timer

    def _send_private_rows(self) -> None:
        if self._unsent_private:
            (step, rows, description), self._unsent_private = self._unsent_private, None
            self._private_time = None
            self._upstream.send_gradient(step, PRIVATE, rows, description, self._provenance)

    def can_start_step(self, allows_pending_dense: bool = False) -> bool:
        upstream = self._upstream
        version = (
            upstream.tiles[FIRST_TILE].version if allows_pending_dense else upstream.dense_version
        )
        return (
            self.next_step is not None and version >= self.step and self._tables.has_rows(self.step)
        )

    def start_step(self, dense: Values) -> dict[str, RowLookup]:
        """Write the dense parameters, now or as they arrive, and return the prefetched rows."""
        self.dense_reads.begin_read(dense, self.step)
        self.phases.end_phase(self.step, "start")
        if self.wait_s:
            self._last_shard = self._upstream.last_shard
        return self._tables.copy_lookups(self.step)

    def read_dense(self, dense: Values) -> None:
        self.dense_reads.begin_read(dense, max(self.get_oldest_version(), 0))

    def request_rows(self, step: int, ids_by_table: dict[str, Ids]) -> dict[str, RowLookup]:
        return self._tables.add_rows(step, ids_by_table)

    def request_final_rows(self, table: str, ids: Ids) -> RowLookup:
        """Request rows of the finished job's last version."""
        version = self.get_oldest_version()
        lookup = self._tables.add_rows(version, {table: ids})[table]
        self._tables.send_requests(version, 0.0)
        return lookup

    def push_rows(
        self,
        tables: TableGradients,
        hyperparameters: Hyperparameters,
        is_flush: bool,
        norm_limit: NormLimit | None = None,
    ) -> None:
        """Send all tables' finite gradients, ahead of a `push_gradient` with that `norm_limit`."""
        self._begin_push(tables, hyperparameters, is_flush, norm_limit)

    def _has_unsplittable_rows(self, hyperparameters: Hyperparameters) -> bool:
        """Return whether a table may have private rows, although it now needs a single update."""
        if not hyperparameters:
            return True
        layout = self.context.layout
        segments = layout.table_segments.values()
        splittable = {item for item in segments if can_split_step(layout, item, hyperparameters)}
        self._split_segments |= splittable
        return splittable != self._split_segments

    def _begin_push(
        self,
        tables: TableGradients,
        hyperparameters: Hyperparameters,
        is_flush: bool,
        norm_limit: NormLimit | None,
    ) -> Description:
        context, layout, step = self.context, self.context.layout, self.step
        segments = sorted(layout.table_segments[name] for name in tables)
        is_flush = is_flush or step + 1 >= self._stop_step
        self._needs_complete_steps |= self.idle_step_count > 0 or not can_omit_workers(
            layout.model, hyperparameters, context.config.sync.omit_late_workers, bool(norm_limit)
        )
        description = self._description = Description(
            msgspec.msgpack.encode(hyperparameters, order="sorted") if hyperparameters else b"",
            tuple(segments),
            norm_limit and norm_limit[:2],
            is_flush,
            is_flush or norm_limit is not None or self._has_unsplittable_rows(hyperparameters),
            self._needs_complete_steps,
            self.idle_step_count,
            (context.identity.index, self.weights_checksum) if layout.worker_rows else None,
            norm_limit[2:] if norm_limit else (),
        )
        if context.topology.has_tables:
            self._send_private_rows()
            self._tables.send_requests(step, math.inf)
            shared, private = split_table_rows(layout, self._plans[step], tables)
            self._upstream.send_gradient(step, SHARED, shared, description, self._provenance)
            self.phases.end_phase(step, "row_push")
            self._unsent_private = step, private, description
            # A relay delays the private rows itself. Without any, the batch is complete at once.
            if description.is_urgent or context.relay or not private.is_set.any():
                self._send_private_rows()
        return description

    def push_dense_rows(self, gradient: Gradient) -> None:
        """Send the tiles that the dense rows of `gradient` complete. It follows `push_rows`."""
        if (description := self._description) is None:
            raise RuntimeError(f"dense rows of step {self.step} were pushed before the tables")
        for bucket, rows in self._tiles.add_gradient(gradient):
            self._upstream.send_gradient(self.step, bucket, rows, description, self._provenance)

    def _end_push(self, description: Description) -> None:
        for bucket, rows in self._tiles.take_unsent_tiles():
            self._upstream.send_gradient(self.step, bucket, rows, description, self._provenance)
        self.next_step, self._description, self.is_established = self.step + 1, None, True

    def push_gradient(self, push: StepPush, now: float, is_resent: bool = False) -> None:
        """Send the rest of the current step's gradient."""
        step, gradient, self.idle_step_count = self.step, push.gradient, push.idle_step_count
        if gradient.refused_row_count:
            self._upstream.account.refuse_rows(step, gradient.refused_row_count)
        if self._description and gradient.tables:
            raise ValueError("a table has a gradient that was not passed to push_rows")
        description = self._description or self._begin_push(
            gradient.tables, push.hyperparameters, push.is_flush or push.is_last, push.norm_limit
        )
        self.push_dense_rows(gradient)
        self._end_push(description)
        # Once it has left, a later gradient could replace the one that it has yet to apply.
        if (push.is_last and not self.context.layout.worker_rows) or self.step >= self._stop_step:
            self.leave()
        self._record_step(step, push.partition, description.is_flush, is_resent, now)

    def _record_step(
        self, step: int, partition: int, is_flush: bool, is_resent: bool, now: float
    ) -> None:
        context = self.context
        interval_s = None if self._push_time is None else now - self._push_time
        context.events.emit(
            WorkerStep(
                context.generation,
                step,
                partition,
                interval_ms=None if interval_s is None else round(interval_s * 1000, 3),
                wait_ms=round(self.wait_s * 1000, 3),
                dense_version=self.dense_reads.version,
                row_version=self._tables.end_step(step),
                account=self._upstream.account.settle_steps(self._upstream.get_settled_step()),
                is_flush=is_flush,
                script_ms=None if self.script_s is None else round(self.script_s * 1000, 3),
                last_shard=self._last_shard,
                needs_complete_steps=self._needs_complete_steps,
                loading_ms=round(self.loading_s * 1000, 3),
                phases=self.phases.take_phases(step, now),
                is_resent=is_resent,
            )
        )
        self._push_time, self.wait_s, self.script_s, self._last_shard = now, 0.0, None, None

    def measure_script_time(self, now: float) -> float | None:
        """Return the seconds in the user's script since the previous push."""
        if self.script_s is None and self._push_time is not None:
            return max(now - self._push_time - self.wait_s, 0)
        return self.script_s

    def record_script_end(self, now: float) -> None:
        """The script has ended its loop without another push."""
        self.script_s = self.measure_script_time(now)

    def leave(self) -> None:
        """Tell every hop that this worker pushes no further step."""
        if self.next_step is not None and self._member.stop_step is None:
            if self._description:
                self._end_push(self._description)
            self._stop_step = self.step
            script_ms = round(1000 * (self.script_s or 0), 3)
            self.context.events.emit(DataEnded(self.context.generation, self.step, script_ms))
            self._send_private_rows()
            self._member = msgspec.structs.replace(self._member, stop_step=self.step)

    @property
    def is_drained(self) -> bool:
        """Whether the worker has left, and every owner has applied all its gradients."""
        return (
            self._member.stop_step is not None
            and self.get_oldest_version() >= self.step
            and self._upstream.get_settled_step() >= self.step
        )

    def close(self, reason: DiscardReason, is_evicted: bool = False) -> None:
        is_evicted = is_evicted and self._member.stop_step is None
        self._upstream.account.close(None, self._upstream.get_settled_step(), reason, is_evicted)
