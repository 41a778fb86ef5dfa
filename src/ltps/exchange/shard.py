"""A shard: applies each closed step and serves the resulting parameters.

A step's first stage publishes the shared rows of the next version, its dense stage (or else the
first) the dense parameters, and its last stage completes that version. Snapshots and handovers take
only complete versions.
"""

import math
from collections.abc import Callable

import msgspec
import numpy as np

from ltps.exchange.client_table import RejoinHistory
from ltps.exchange.context import DataContext
from ltps.exchange.pull.dense_copy import DenseCopy
from ltps.exchange.pull.shard_rows import ShardRows
from ltps.exchange.push.closed_step import ClosedStep
from ltps.exchange.push.gradient_norms import (
    ClippingHistory,
    GradientNorms,
    compute_clipping_scale,
    compute_norm,
)
from ltps.exchange.push.step_sum import StepSum
from ltps.exchange.service import Service
from ltps.exchange.shard_update import (
    Update,
    apply_update,
    average_rows,
    complete_rows,
    updates_dense_rows,
)
from ltps.exchange.sparse_rows import (
    EncodedSegments,
    SegmentRows,
    add_segments,
    decode_segments,
    encode_segments,
)
from ltps.exchange.update_log import UpdateLog
from ltps.exchange.wire.chunks import Stage
from ltps.exchange.wire.messages import PartialNorm, RowRequest, RowUses
from ltps.link.interfaces import Peer, PeerId
from ltps.logs.exchange_events import ShardCaptured
from ltps.tensors.layout import DENSE_SEGMENT, Ids
from ltps.tensors.model import Hyperparameters
from ltps.tensors.shard_state import ShardState

FREEZE_POLL_INTERVAL_S = 0.05

SnapshotCallback = Callable[[int, ShardState], None]


class FrozenShard(msgspec.Struct):
    """What a shard's next owner needs besides its ShardState."""

    version: int
    hyperparameters: Hyperparameters
    published_dense: bytes
    aggregators: list[Peer]
    history: RejoinHistory
    clipping: ClippingHistory
    correction: EncodedSegments
    lacks_batches: bool
    partial_norms: list[PartialNorm]
    averaged_norm: tuple[int, float] | None


class Shard:
    def __init__(
        self,
        context: DataContext,
        state: ShardState,
        norms: GradientNorms,
        frozen: FrozenShard | None = None,
    ) -> None:
        self._context = context
        self._shard = shard = state.shard
        self._state = state
        self._norms = norms
        self.version = frozen.version if frozen else context.first_step
        self.published_version = self.version
        """Of the shared rows."""
        self._is_flush = False
        self._dense = DenseCopy(context, [shard])
        self.service = Service(context, shard, "shard", self.version, self._dense, self)
        self._hyperparameters = [group.options for group in context.layout.model.groups]
        self._dense.versions[shard] = self.version
        dense_values = state.parameters[DENSE_SEGMENT]
        self._dense.values[: len(dense_values)] = dense_values
        self._clipping = frozen.clipping if frozen else ClippingHistory()
        self._correction: SegmentRows = {}
        """The negated estimate of the previous step."""
        self.lacks_batches = bool(frozen and frozen.lacks_batches)
        """Whether gradient of the closed steps may still arrive, or an estimate is uncorrected."""
        if frozen:
            self._correction = decode_segments(frozen.correction, context.stripes.row_widths)
            self._hyperparameters = frozen.hyperparameters
            self._dense.averaged_norm = frozen.averaged_norm
            self.service.receiver.set_scales(self._clipping.compute_factors())
            for report in frozen.partial_norms:
                norms.add_report(report)
            self._dense.values.flat[:] = np.frombuffer(frozen.published_dense, np.float32)
            self.service.clients.history.by_index = frozen.history.by_index
            self.service.clients.set_clients(frozen.aggregators, ())
        self._rows = ShardRows(context, state, self.version)
        self._withheld_rows: SegmentRows = {}
        self._first_segments: list[int] = []
        """Those that the last first stage has updated."""
        self._unapplied: tuple[StepSum, Update, SegmentRows] | None = None
        """A closed step, until its norm is known."""
        self._snapshot_request: tuple[int, SnapshotCallback] | None = None
        self._on_frozen: Callable[[bytes], None] | None = None
        self._is_frozen = False
        self.update_log: UpdateLog | None = None

    @property
    def dense_version(self) -> int:
        return self._dense.versions[self._shard]

    @property
    def open_step(self) -> int:
        return self.service.receiver.open_step

    def handle_join(self, empty_stop_step: int) -> None:
        self.service.receiver.allow_empty_steps(empty_stop_step)
        self.service.clients.request_steps(empty_stop_step)

    def handle_row_request(
        self, client_id: PeerId, request: RowRequest | RowUses, now: float
    ) -> None:
        self._rows.add_request(client_id, request)

    def renormalize_rows(self, segment: int, ids: Ids) -> bool:
        """Return False if the shard is frozen, since its next owner would lack the change."""
        if not self._is_frozen:
            self._state.renormalize_rows(segment, ids)
            if self.update_log:
                self.update_log.drop_updates()
        return not self._is_frozen

    def request_snapshot(self, step: int, on_reached: SnapshotCallback) -> None:
        self._snapshot_request, self.service.receiver.exact_version = (step, on_reached), step
        self._serve_snapshot_request()

    def _serve_snapshot_request(self) -> None:
        if self._snapshot_request and self._snapshot_request[0] == self.version:
            on_reached, self._snapshot_request = self._snapshot_request[1], None
            self._context.events.emit(
                ShardCaptured(
                    self._context.generation, self._shard, self.version, self.published_version
                )
            )
            on_reached(self._shard, self._state)

    def publish_final_values(self) -> None:
        """Repeat a finished job's last version exactly, as the next one: scripts keep it."""
        if not self._context.is_exact and self.dense_version == self.version:
            version, values = self.version + 1, self._state.parameters[DENSE_SEGMENT]
            chunks = self._dense.set_version(self._shard, version, values, is_exact=True)
            self.service.publisher.publish_chunks(version, chunks)
            self._rows.record_update({}, version, version, is_flush=True)
            self._is_frozen = True

    def request_freeze(self, on_frozen: Callable[[bytes], None] | None) -> None:
        """Stop after the next step, or between steps if none closes. None resumes the shard."""
        self._on_frozen, self._is_frozen = on_frozen, False

    def _serve_freeze_request(self) -> None:
        if self._on_frozen and not self.service.receiver.has_accepted_messages:
            on_frozen, self._on_frozen, self._is_frozen = self._on_frozen, None, True
            clients, dense = self.service.clients, self._dense.values.tobytes()
            frozen = FrozenShard(
                self.version,
                self._hyperparameters,
                dense,
                clients.list_aggregators(),
                clients.history,
                self._clipping,
                encode_segments(self._correction),
                self.lacks_batches,
                self._norms.list_reports(self._shard),
                self._dense.averaged_norm,
            )
            on_frozen(msgspec.msgpack.encode(frozen))

    def poll(self, now: float, is_idle: bool) -> float:
        """Like `Aggregator.poll`: apply one stage or serve some rows."""
        receiver, timer = self.service.receiver, math.inf
        if self._on_frozen and not self._unapplied and receiver.rule.timer.is_overdue(now):
            self._serve_freeze_request()
        if not (self._is_frozen or self._unapplied):
            if closed := self.service.poll(now):
                self._prepare_update(closed)
            timer = min(
                receiver.get_timer(), now + FREEZE_POLL_INTERVAL_S if self._on_frozen else timer
            )
        if self._unapplied and self._apply_stage(*self._unapplied):
            timer, is_idle = now, False
        self._norms.report_unclipped_steps(self._shard, self.published_version)
        return now if self._rows.serve_requests(is_idle) else timer

    def _prepare_update(self, closed: ClosedStep) -> None:
        marker = closed.marker
        if marker.hyperparameters:
            self._hyperparameters = msgspec.msgpack.decode(marker.hyperparameters)
        if not marker.norm_limit and marker.stage == Stage.FIRST:
            closed.gradient = self._clipping.clip_carried_chunks(
                self._context, closed.gradient, marker.step
            )
        rows = average_rows(self._context, self._shard, closed)
        is_first = marker.stage == Stage.FIRST
        is_incomplete = marker.omitted_count > 0 or marker.has_residual
        self.lacks_batches = is_incomplete or (self.lacks_batches and not is_first)
        update = Update(marker, self._hyperparameters, closed.estimate_ratio)
        if marker.stage == Stage.PRIVATE:
            update.continued_segments = self._first_segments
        for segment in list(self._withheld_rows):
            if (segment == DENSE_SEGMENT) == (marker.stage == Stage.DENSE):
                update.added_rows[segment] = self._withheld_rows.pop(segment)
        if updates_dense_rows(marker):
            add_segments(update.added_rows, self._correction)
            self._correction = {}
        self._correction |= complete_rows(rows, update)
        self._unapplied = closed.gradient, update, rows
        if marker.norm_limit:
            norm = compute_norm([values for _, values in rows.values()], marker.norm_limit[1])
            self._norms.report_norm(PartialNorm(self._shard, marker.step, norm))

    def _apply_stage(self, gradient: StepSum, update: Update, rows: SegmentRows) -> bool:
        marker = update.marker
        if marker.norm_limit:
            max_norm, norm_type = marker.norm_limit
            if (norm := self._norms.get_norm(self._shard, marker.step, norm_type)) is None:
                return False
            update.clipping_scale = compute_clipping_scale(max_norm, norm)
            self._dense.averaged_norm = marker.step, norm
        if marker.stage == Stage.FIRST:
            self.published_version, self._is_flush = marker.step + 1, marker.is_flush
            self._first_segments = list(rows)
            self._rows.set_hyperparameters(self._hyperparameters)
            if Stage.PRIVATE in marker.later_stages:
                update.withheld_masks = self._rows.find_private_rows(rows)
            if Stage.DENSE in marker.later_stages and DENSE_SEGMENT in rows:
                update.withheld_masks[DENSE_SEGMENT] = np.ones(
                    len(rows[DENSE_SEGMENT][0]), np.bool_
                )
        self._rows.precision.sample_rows(rows, marker.stage == Stage.FIRST)
        if self.update_log:
            self.update_log.add_update(gradient, update)
        self._unapplied = None
        self._withheld_rows |= apply_update(self._state, rows, update)
        if updates_dense_rows(marker):
            self._publish_dense_rows(update)
        self.version += not marker.later_stages
        self._rows.record_update(rows, self.version, self.published_version, self._is_flush)
        if not marker.later_stages:
            self.service.clients.remove_departed_clients()
            self._serve_snapshot_request()
            self._serve_freeze_request()
        return True

    def _publish_dense_rows(self, update: Update) -> None:
        version, values = self.published_version, self._state.parameters[DENSE_SEGMENT]
        # A version that may be the last is exact, because scripts keep it.
        chunks = self._dense.set_version(self._shard, version, values, self._is_flush)
        self.service.publisher.publish_chunks(version, chunks)
        bound = self._context.config.sync.staleness_bound
        scales = self._clipping.record_step(update.clipping_scale, bound, update.marker.norm_limit)
        self.service.receiver.set_scales(scales)
