"""A worker's exchange with all shards during one generation.

Invariant: step t starts only with dense parameters of version `t - staleness_bound` or later,
and rows for it are requested with at least that minimum version.
"""

import math

import msgspec

from ltps.exchange.assignment import Assignment
from ltps.exchange.chunks import ALL_SHARDS, NO_STEP, ChunkKind
from ltps.exchange.context import DataContext
from ltps.exchange.gradient_encoder import EncodedGradient, SliceCallback
from ltps.exchange.lookahead import Lookahead
from ltps.exchange.messages import EndMarker, Reply
from ltps.exchange.step_rows import Lookup, StepRows
from ltps.exchange.upstream import Upstream
from ltps.exchange.worker_gradient import Gradient
from ltps.link.interfaces import ChunkBatch, Message, PeerId
from ltps.logs.exchange_events import DiscardReason, GradientDiscarded, StepsSkipped, WorkerStep
from ltps.logs.training_events import DataEnded
from ltps.tensors.layout import Ids, Values
from ltps.tensors.model import Hyperparameters
from ltps.tensors.shard_state import can_split_step

FALLBACK_DEADLINE_FRACTION = 0.9
"""A worker uses a shard's previous version if its step would exceed this part of the deadline."""
MAX_STALE_FRACTION = 0.02
"""Of all steps, beyond a burst of `staleness_bound` steps."""


class WorkerExchange:
    def __init__(self, context: DataContext, is_initial: bool) -> None:
        self.context = context
        self._sync = sync = context.config.sync
        shards = [ALL_SHARDS] if context.relay else list(range(context.layout.shard_count))
        self._upstream = Upstream(context, shards, context.first_step if is_initial else None)
        self.dense_copy = self._upstream.dense
        self._rows = StepRows(context, self._upstream)
        self._stop_step: float = context.config.job.step_count or math.inf
        self._dense_version = context.first_step
        self._row_version = NO_STEP
        """While a step is open, the version that every shard is known to have."""
        self._last_shard: int | None = None
        is_corrected = sync.extrapolation and sync.get_pipeline_depth()
        self._lookahead = Lookahead(context.layout) if is_corrected else None
        self._last_dense_gradient: list[tuple[Ids, Values]] = []
        self._unsent_cold: tuple[int, EncodedGradient] | None = None
        """The last step and its gradient, until the cold message is sent."""
        self._push_time: float | None = None
        self._fallback_time = math.inf
        self._stale_step_count = 0.0
        self.wait_s = 0.0
        self.script_s: float | None = None
        """The time in the user's script since the previous push, if the caller measures it."""

    @property
    def step(self) -> int:
        """The step being computed, or else the next one."""
        return self._upstream.next_step or self.context.first_step

    @property
    def next_step(self) -> int | None:
        """Like `step`, but None until a rejoining worker's next hops have decided it."""
        return self._upstream.next_step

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
        self._send_cold_message()  # An aggregator that retires waits for it.

    def handle_message(self, source: PeerId, message: Message) -> None:
        for reply in self.context.open_bundle(source, message):
            if isinstance(reply, Reply):
                self._upstream.handle_reply(source, reply)

    def _send_cold_message(self) -> None:
        if self._unsent_cold:
            (step, gradient), self._unsent_cold = self._unsent_cold, None
            self._upstream.send_cold_message(step, gradient.encode_cold())

    def handle_chunks(self, chunks: ChunkBatch) -> None:
        for key, run in self.context.split_runs(chunks):
            if key.kind == ChunkKind.ROWS:
                self._upstream.handle_rows(key, run)
            elif key.kind in (ChunkKind.DENSE_VALUES, ChunkKind.DENSE_DELTAS):
                is_new = self._upstream.dense.add_chunks(key, run)
                if is_new and self._row_version == NO_STEP:
                    self._last_shard = key.shard

    def send_pending(self) -> None:
        """Call this at the end of every poll."""
        if self._unsent_cold and (
            self._upstream.has_aggregator_receipts()  # They then idle until the next version.
            or (self.get_oldest_version() >= self.step and self._rows.has_rows(self.step))
        ):
            self._send_cold_message()
        self._send_row_requests()
        self.context.outbox.send_pending()

    def _send_row_requests(self) -> None:
        self._rows.send_requests(self.step, min(self._row_version, self._get_target_version()))

    def get_oldest_version(self) -> int:
        return self._upstream.dense.get_oldest_version()

    def _get_target_version(self) -> int:
        return max(self.step - self._sync.get_pipeline_depth(), self.context.first_step)

    def _get_minimum_version(self) -> int:
        return max(self.step - self._sync.staleness_bound, self.context.first_step)

    @property
    def has_backlog(self) -> bool:
        """Whether only unsent gradients delay the next step. That time is not in `wait_s`.

        Steps close without a worker whose uplink is too slow. It must skip some, or its queue
        grows without bound and everything in it arrives stale.
        """
        version = self._get_target_version()
        return self.get_oldest_version() >= version and self._upstream.has_unsent_chunks(version)

    def prepare_step(self, now: float) -> float:
        """Return when the next step can start, after any substitution of older rows."""
        if self._upstream.next_step is None:
            return math.inf
        versions, target_version = (
            self._upstream.dense.versions.values(),
            self._get_target_version(),
        )
        if min(versions) < target_version or not self._rows.has_rows(self.step):
            # A step that no shard has closed is waited for: running ahead would gain nothing.
            min_version = max(target_version - 1, self._get_minimum_version())
            if min(versions) < min_version or max(versions) < target_version:
                return math.inf
            if now < self._fallback_time:
                return self._fallback_time
            if not self._rows.has_rows(self.step):
                self._rows.use_older_copies(self.step, self._get_minimum_version())
        is_ready = self._rows.has_rows(self.step) and not self._upstream.has_unsent_chunks(
            target_version
        )
        return now if is_ready else math.inf

    def skip_closed_steps(self) -> None:
        """Move a lagging worker to the lowest open step."""
        open_step = self.get_oldest_version()
        if self._upstream.next_step is not None and self.has_steps_left and open_step > self.step:
            self.context.events.emit(
                StepsSkipped(self.context.generation, self.step, open_step - self.step)
            )
            self._upstream.next_step = open_step
            self._rows.end_step(open_step - 1)

    def start_step(self, dense: Values) -> dict[str, Lookup]:
        """Write the dense parameters, start the background traffic, and return prefetched rows."""
        self.read_dense(dense)
        self._row_version = self._dense_version
        self._send_cold_message()
        return self._rows.copy_lookups(self.step)

    def read_dense(self, dense: Values) -> None:
        self._dense_version = self.get_oldest_version()
        self._upstream.dense.read_values(dense)
        gradient, self._last_dense_gradient = self._last_dense_gradient, []
        if self._lookahead and self._dense_version < self.step:
            for ids, values in gradient:
                self._lookahead.subtract_update(dense, ids, values)

    def request_rows(self, step: int, table: str, ids: Ids, is_current: bool = False) -> Lookup:
        self._send_cold_message()  # A request after the push asks for a version that needs it.
        return self._rows.add_rows(step, table, ids, is_current)

    def request_final_rows(self, table: str, ids: Ids) -> Lookup:
        """Request rows of the finished job's last version."""
        return self._rows.request_final_rows(table, ids, self.get_oldest_version())

    def encode_gradient(
        self, gradient: Gradient, step: int, send_slice: SliceCallback | None = None
    ) -> EncodedGradient:
        """Safe on the script's thread, between `start_step` and `push_gradient`."""
        if self._sync.get_compensation() != "residual":  # Needs a shuffle of the whole message.
            send_slice = None
        encoded = self._upstream.encoder.encode_gradient(
            gradient, step, self._rows.detector, send_slice
        )
        if self._lookahead and encoded.is_finite:
            self._last_dense_gradient = [
                (ids, values.copy()) for ids, values in gradient.iterate_dense_parts()
            ]
        return encoded

    def send_slice(self, batches: list[ChunkBatch]) -> None:
        """Send a slice of `encode_gradient` as the start of the current step's message."""
        for sender, chunks in zip(self._upstream.senders, batches, strict=True):
            sender.send_slice(self.step, chunks)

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
        self._send_row_requests()  # Later, they would wait for this step's unsent cold message.
        self._row_version = NO_STEP
        is_last = is_last or step + 1 >= self._stop_step
        if block_count := gradient.non_finite_block_count:
            upstream.account.computed += block_count
            upstream.account.discarded += block_count
            context.events.emit(
                GradientDiscarded(context.generation, None, step, "non_finite", block_count, {})
            )
        options = (
            msgspec.msgpack.encode(hyperparameters, order="sorted") if hyperparameters else b""
        )
        sync, segments = self._sync, gradient.cold_segments
        has_cold_message = (
            bool(segments and sync.defer_rows)
            and not (is_flush or is_last or norm_limit or sync.get_pipeline_depth())
            and sync.get_compensation() == "residual"
            and sync.staleness_bound >= 2  # A late shard's rows can also lack its cold stage.
            and all(can_split_step(context.layout, item, hyperparameters) for item in segments)
        )
        marker = EndMarker(
            *(0, step, options, gradient.segments),
            is_flush=is_flush or is_last,
            awaits_all_workers=awaits_all_workers,
            has_cold_message=has_cold_message,
            norm_limit=norm_limit,
        )
        if has_cold_message and not context.relay:  # A relay separates the cold rows itself.
            upstream.send_message(marker, gradient.critical)
            self._unsent_cold = step, gradient
        else:
            upstream.send_message(marker, gradient.critical, gradient.encode_cold())
        upstream.establish_connections()
        if is_last:
            self.leave()
        if self._lookahead:
            self._lookahead.set_hyperparameters(hyperparameters, step)
        self._record_step(step, partition, marker.is_flush or awaits_all_workers, now)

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
            )
        )
        self._fallback_time, self._last_shard = math.inf, None
        if interval_s is not None and (deadline_ms := self._sync.step_deadline_ms):
            slack_s = FALLBACK_DEADLINE_FRACTION * deadline_ms / 1000 - (interval_s - self.wait_s)
            # A job that misses its deadline anyway gains nothing from stale parameters.
            if slack_s > 0 and interval_s * 1000 <= deadline_ms and self._has_fallback_budget():
                self._fallback_time = now + slack_s
        self._push_time, self.wait_s, self.script_s = now, 0.0, None

    def _has_fallback_budget(self) -> bool:
        """Count the pushed step. Frequent stale steps would be pipelining, which harms models."""
        is_stale = self._dense_version < self.step - 1 - self._sync.get_pipeline_depth()
        self._stale_step_count = max(self._stale_step_count + is_stale - MAX_STALE_FRACTION, 0)
        return self._stale_step_count < self._sync.staleness_bound

    def leave(self) -> None:
        """Tell every hop that this worker pushes no further step."""
        if self._upstream.next_step is not None and self._upstream.stop_step is None:
            self._stop_step = self.step
            self.context.events.emit(DataEnded(self.context.generation, self.step))
            self._send_cold_message()
            self._upstream.announce_leave(self.step)

    @property
    def is_drained(self) -> bool:
        """Whether the worker has left and every shard has applied its last step."""
        return (
            self._upstream.stop_step is not None
            and self.get_oldest_version() >= self.step
            and self._upstream.has_receipts(self.step)
        )

    def close(self, reason: DiscardReason) -> None:
        self._send_cold_message()
        self._upstream.close_account(reason, None)
