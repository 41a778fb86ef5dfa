"""A worker's exchange with all shards during one generation.

Invariant: step t starts only once every shard has published version t, and its rows are current.

A worker is *late* once a shard has closed its step. It still delivers that step's gradient, and
skips no step: no hop passes the staleness bound without it.
"""

import math

import msgspec
import numpy as np

from ltps.exchange.assignment import Assignment
from ltps.exchange.context import DataContext
from ltps.exchange.pull.row_plan import Mask
from ltps.exchange.pull.step_rows import Lookup, StepRows
from ltps.exchange.push.gradient_encoder import EncodedGradient, SliceCallback
from ltps.exchange.push.lateness import can_omit_workers
from ltps.exchange.push.worker_gradient import Gradient
from ltps.exchange.upstream import Upstream
from ltps.exchange.wire.chunks import ALL_SHARDS, ChunkKind, Stage
from ltps.exchange.wire.messages import EndMarker, Reply
from ltps.link.interfaces import ChunkBatch, Message, PeerId
from ltps.logs.exchange_events import DiscardReason, GradientDiscarded, WorkerConnected, WorkerStep
from ltps.logs.training_events import DataEnded
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Values
from ltps.tensors.model import Hyperparameters
from ltps.tensors.shard_state import can_split_step


class WorkerExchange:
    def __init__(self, context: DataContext, is_initial: bool) -> None:
        self.context = context
        self._sync = context.config.sync
        context.events.emit(WorkerConnected(context.identity.peer_id.hex()))
        shards = [ALL_SHARDS] if context.relay else list(range(context.layout.shard_count))
        self._upstream = Upstream(context, shards, context.first_step if is_initial else None)
        self._rows = StepRows(context, self._upstream.rows)
        self._stop_step: float = context.config.job.step_count or math.inf
        self._dense_version = context.first_step
        self._lookups: dict[str, Lookup] = {}
        """The first of each table in the step being computed."""
        self._early_rows: EncodedGradient | None = None
        """The current step's argument of `push_rows`."""
        self._first_marker: EndMarker | None = None
        """Set while the first message of the current step has left, and its dense one has not."""
        self._needs_complete_steps = False
        self._last_shard: int | None = None
        self._unsent_private: tuple[int, list[EncodedGradient]] | None = None
        """The last step and the parts of its gradient, until the private message is sent."""
        self._push_time: float | None = None
        self.idle_step_count = 0
        """As in `EndMarker`. All shards must then hear the same workers, so none is omitted."""
        self.wait_s = 0.0
        self.script_s: float | None = None
        """The time in the user's script since the previous push, if the caller measures it."""

    @property
    def step(self) -> int:
        """The step being computed, or else the next one."""
        if self._first_marker:
            return self._first_marker.step
        return self._upstream.next_step or self.context.first_step

    @property
    def next_step(self) -> int | None:
        """Like `step`, but None until a rejoining worker's next hops have decided it."""
        return self._upstream.next_step

    @property
    def averaged_norm(self) -> tuple[int, float] | None:
        return self._upstream.dense.averaged_norm

    @property
    def is_established(self) -> bool:
        return self._upstream.is_established

    @property
    def first_absent_step(self) -> int:
        return self._upstream.first_absent_step

    @property
    def has_steps_left(self) -> bool:
        return self._upstream.next_step is None or self.step < self._stop_step

    def update_assignment(self, assignment: Assignment) -> None:
        self.context.set_assignment(assignment)
        for source, bundle in self.context.take_held_bundles():
            self.handle_message(source, bundle)
        self._upstream.replace_lost_servers()
        self._send_private_message()  # An aggregator that retires waits for it.

    def limit_empty_steps(self, stop_step: float) -> None:
        """Keep the steps from `stop_step` on open for workers that have yet to rejoin."""
        self._upstream.limit_empty_steps(stop_step)

    def handle_message(self, source: PeerId, message: Message) -> None:
        for reply in self.context.open_bundle(source, message):
            if isinstance(reply, Reply):
                self._upstream.handle_reply(source, reply)

    def _send_private_message(self) -> None:
        if self._unsent_private:
            (step, parts), self._unsent_private = self._unsent_private, None
            marker = EndMarker(0, step, stage=Stage.PRIVATE)
            self._upstream.send_message(marker, *(part.encode_private() for part in parts))

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch) -> None:
        for key, run in self.context.split_runs(chunks):
            if key.kind == ChunkKind.MESSAGE:
                if isinstance(reply := self.context.assemble_message(source, key, run), Reply):
                    self._upstream.handle_reply(source, reply)
            elif key.kind in (ChunkKind.DENSE_VALUES, ChunkKind.DENSE_DELTAS):
                is_new = self._upstream.dense.add_chunks(key, run)
                if is_new and self._dense_version < self.step:
                    self._last_shard = key.shard

    def send_pending(self, now: float) -> float:
        """Call this at the end of every poll. Return the time of the next one."""
        # Until then, summing it would delay the servers' critical work.
        if self._unsent_private and self.get_oldest_version() > self._unsent_private[0]:
            self._send_private_message()
        self._rows.send_requests(self.step)
        self.context.outbox.send_pending()
        return math.inf

    def _is_late(self) -> bool:
        return max(self._upstream.dense.versions.values()) > self.step

    def get_oldest_version(self) -> int:
        return self._upstream.dense.get_oldest_version()

    @property
    def has_backlog(self) -> bool:
        """Whether only unsent gradients delay the next step. That time is not in `wait_s`.

        Steps close without a worker whose uplink is too slow. It must wait, or its queue
        grows without bound and everything in it arrives stale.
        """
        step = self.step
        return self.get_oldest_version() >= step and self._upstream.has_unsent_chunks(step)

    def can_start_step(self, allows_pending_dense: bool = False) -> bool:
        return (
            self._upstream.next_step is not None
            and self.get_oldest_version() >= self.step
            and self._rows.has_rows(self.step)
            and not self.has_backlog
        )

    def start_step(self, dense: Values) -> dict[str, Lookup]:
        """Write the dense parameters, start the background traffic, and return prefetched rows."""
        self.read_dense(dense)
        self._send_private_message()
        self._lookups = self._rows.copy_lookups(self.step)
        return dict(self._lookups)

    def read_dense(self, dense: Values) -> None:
        self._dense_version = self.get_oldest_version()
        self._upstream.dense.read_values(dense)

    def request_rows(self, step: int, table: str, ids: Ids) -> Lookup:
        lookup = self._rows.add_rows(step, table, ids)
        if step == self.step:
            self._lookups.setdefault(table, lookup)
        return lookup

    def _find_private_rows(self, table: str, ids: Ids) -> Mask:
        lookup = self._lookups.get(table)
        return lookup.find_private_rows(ids) if lookup else np.zeros(len(ids), np.bool_)

    def request_final_rows(self, table: str, ids: Ids) -> Lookup:
        """Request rows of the finished job's last version."""
        return self._rows.request_final_rows(table, ids, self.get_oldest_version())

    def encode_gradient(
        self, gradient: Gradient, step: int, send_slice: SliceCallback | None = None
    ) -> EncodedGradient:
        """Safe on the script's thread, between `start_step` and `push_gradient`."""
        return self._upstream.encoder.encode_gradient(
            gradient, step, self._find_private_rows, send_slice
        )

    def send_slice(self, batches: list[ChunkBatch]) -> None:
        """Send a slice of `encode_gradient` as the start of the current step's message."""
        stage = Stage.DENSE if self._first_marker else Stage.FIRST
        for sender, chunks in zip(self._upstream.senders, batches, strict=True):
            sender.send_slice(self.step, stage, chunks)

    def push_rows(
        self, rows: EncodedGradient, hyperparameters: Hyperparameters, is_flush: bool
    ) -> None:
        """Take all tables' finite gradients, ahead of a `push_gradient` that does not clip.

        They leave as a stage of their own, unless the step must be delivered whole.
        """
        self._early_rows = rows
        if self.is_established and not is_flush and self.step + 1 < self._stop_step:
            marker = EndMarker(0, self.step, later_stages=[Stage.DENSE])
            self._first_marker = self._send_first_message(marker, [rows], hyperparameters)

    def _send_first_message(
        self,
        marker: EndMarker,
        parts: list[EncodedGradient],
        hyperparameters: Hyperparameters,
    ) -> EndMarker:
        context, segments = self.context, [item for part in parts for item in part.private_segments]
        self._rows.send_requests(marker.step)
        # A clipped step's scale depends on every worker's gradient.
        self._needs_complete_steps |= marker.norm_limit is not None
        if hyperparameters and not can_omit_workers(context.layout.model, hyperparameters):
            self._needs_complete_steps = True
        self._needs_complete_steps |= self.idle_step_count > 0
        defers_rows = (
            bool(segments)
            and not (marker.is_flush or marker.norm_limit or self._is_late())
            and self.is_established
            and self._sync.staleness_bound > 0  # A late private message joins the next step.
            and all(can_split_step(context.layout, item, hyperparameters) for item in segments)
        )
        marker = msgspec.structs.replace(
            marker,
            hyperparameters=msgspec.msgpack.encode(hyperparameters, order="sorted")
            if hyperparameters
            else b"",
            segments=sorted(item for part in parts for item in part.segments),
            idle_step_count=self.idle_step_count,
            later_stages=marker.later_stages + [Stage.PRIVATE] * defers_rows,
            needs_complete_steps=self._needs_complete_steps,
        )
        batches = [part.critical for part in parts]
        if defers_rows and not context.relay:  # A relay separates the private rows itself.
            self._unsent_private = marker.step, parts
        else:
            batches += [part.encode_private() for part in parts]
        self._upstream.send_message(marker, *batches)
        return marker

    def _send_dense_message(self, segments: list[int], *parts: list[ChunkBatch]) -> None:
        if set(segments) - {DENSE_SEGMENT}:
            raise ValueError("a table has a gradient that was not passed to push_rows")
        marker = EndMarker(0, self.step, segments=segments, stage=Stage.DENSE)
        self._first_marker = None
        self._upstream.send_message(marker, *parts)

    def push_gradient(
        self,
        gradient: EncodedGradient,
        hyperparameters: Hyperparameters,
        is_last: bool,
        is_flush: bool,
        partition: int,
        now: float,
        norm_limit: tuple[float, float] | None = None,
        awaits_all_workers: bool = False,
    ) -> None:
        """Send the current step's gradient, or an empty one if it is not finite."""
        context, upstream, step = self.context, self._upstream, self.step
        is_last = is_last or step + 1 >= self._stop_step
        if block_count := gradient.non_finite_block_count:
            upstream.account.computed += block_count
            upstream.account.discarded += block_count
            context.events.emit(
                GradientDiscarded(context.generation, None, step, "non_finite", block_count, {})
            )
        parts, self._early_rows = list(filter(None, (self._early_rows, gradient))), None
        marker = self._first_marker or EndMarker(
            0,
            step,
            is_flush=is_flush or is_last,
            awaits_all_workers=awaits_all_workers,
            norm_limit=norm_limit,
        )
        if self._first_marker:
            self._send_dense_message(gradient.segments, gradient.critical)
        else:
            self._send_first_message(marker, parts, hyperparameters)
        upstream.establish_connections()
        if is_last:
            self.leave()
        self._record_step(step, partition, marker.is_flush or marker.awaits_all_workers, now)

    def _record_step(self, step: int, partition: int, is_flush: bool, now: float) -> None:
        context = self.context
        interval_s = None if self._push_time is None else now - self._push_time
        context.log_carried_blocks()
        context.events.emit(
            WorkerStep(
                context.generation,
                step,
                partition,
                interval_ms=None if interval_s is None else round(interval_s * 1000, 3),
                wait_ms=round(self.wait_s * 1000, 3),
                dense_version=self._dense_version,
                row_version=self._rows.end_step(step),
                account=self._upstream.copy_account(),
                is_flush=is_flush,
                script_ms=None if self.script_s is None else round(self.script_s * 1000, 3),
                last_shard=self._last_shard,
                needs_complete_steps=self._needs_complete_steps,
            )
        )
        self._push_time, self.wait_s, self.script_s, self._last_shard = now, 0.0, None, None

    def record_script_end(self, now: float) -> None:
        """The script has ended its loop without another push."""
        if self.script_s is None and self._push_time is not None:
            self.script_s = max(now - self._push_time - self.wait_s, 0)

    def leave(self) -> None:
        """Tell every hop that this worker pushes no further step."""
        if self._upstream.next_step is not None and self._upstream.stop_step is None:
            if self._first_marker:
                self._send_dense_message([])
            self._stop_step = self.step
            script_ms = round(1000 * (self.script_s or 0), 3)
            self.context.events.emit(DataEnded(self.context.generation, self.step, script_ms))
            self._send_private_message()
            self._upstream.announce_leave(self.step)

    @property
    def is_drained(self) -> bool:
        """Whether the worker has left and every shard has applied its last step."""
        return (
            self._upstream.stop_step is not None
            and self.get_oldest_version() >= self.step
            and self._upstream.has_receipts(self.step)
        )

    def close(self, reason: DiscardReason, is_evicted: bool = False) -> None:
        self._send_private_message()
        self._upstream.close_account(reason, None, is_evicted and self._upstream.stop_step is None)
