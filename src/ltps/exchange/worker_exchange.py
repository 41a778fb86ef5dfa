"""A worker's exchange with all shards during one generation.

Invariant: step t starts only with dense parameters of version `t - staleness_bound` or later,
and rows for it are requested with at least that minimum version.
"""

import copy
import math
from collections import deque

import msgspec

from ltps.exchange.chunks import ChunkParser
from ltps.exchange.context import DataContext
from ltps.exchange.gradient import GradientPart
from ltps.exchange.lookahead import Lookahead
from ltps.exchange.messages import EndMarker, Join, Leave
from ltps.exchange.shard_client import ShardClient
from ltps.exchange.start_pacer import StartPacer
from ltps.exchange.step_rows import StepRows
from ltps.exchange.worker_gradient import ShardedGradient
from ltps.link.interfaces import ChunkBatch, DataPlaneMessage
from ltps.logs.exchange_events import (
    AccountClosed,
    DiscardReason,
    GradientAccount,
    GradientDiscarded,
    StepsSkipped,
    WorkerStep,
)
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Values
from ltps.tensors.model import Hyperparameters

FALLBACK_DEADLINE_FRACTION = 0.85
"""A worker uses older dense chunks if its step would otherwise exceed this part of the deadline."""
MAX_POLL_COUNT_PER_PUSH = 8
MIN_CURRENT_FRACTION = 0.95
"""A pipelined worker does not wait for the repair of the rest of a shard's dense rows."""


class WorkerExchange:
    def __init__(self, context: DataContext, is_initial: bool) -> None:
        self.context = context
        self._parser = ChunkParser(context.layout, context.generation)
        self._account = GradientAccount()
        self._clients = [
            ShardClient(context, shard, server, self._account)
            for shard, server in enumerate(context.compute_routes(context.identity.site))
        ]
        # Workers start at different servers. Aggregators come first, being a hop further away.
        servers = list(dict.fromkeys(client.server for client in self._clients))
        self._push_order = sorted(
            range(len(self._clients)),
            key=lambda shard: (
                self._clients[shard].server == context.shard_servers[shard],
                (servers.index(self._clients[shard].server) - context.identity.index)
                % len(servers),
            ),
        )
        self._unsent_shards: deque[int] = deque()
        self._has_joined = is_initial
        self.step = context.first_step
        """The step being computed, or else the next one."""
        self.first_absent_step = context.first_step
        self._stop_step: float = context.config.job.step_count or math.inf
        self._has_left = False
        self._rows: dict[int, dict[str, StepRows]] = {}
        self._dense_version = 0
        self._lookahead = Lookahead(context.layout)
        self._dense_parts: dict[int, GradientPart] = {}
        """By shard: the last pushed dense gradient, for the lookahead."""
        self._push_time: float | None = None
        self._fallback_time = math.inf
        self.wait_s = 0.0
        self.script_s: float | None = None
        self.has_backlog = False
        """Whether only unsent gradients delay the next step. That time is not in `wait_s`."""
        deadline_s = (context.config.sync.step_deadline_ms or 0) / 1000
        self.pacer = StartPacer(FALLBACK_DEADLINE_FRACTION * deadline_s)

    def handle_message(self, message: DataPlaneMessage) -> None:
        if message.generation != self.context.generation:
            return
        self._clients[message.shard].handle_message(message)
        if not self._has_joined:
            replies = [client.subscription for client in self._clients if client.subscription]
            if len(replies) == len(self._clients):
                self._has_joined = True
                self.step = int(min(max(reply.first_step for reply in replies), self._stop_step))
                self.first_absent_step = max(reply.first_absent_step for reply in replies)
                for client in self._clients:
                    client.send_participation(Join, self.step)

    def handle_chunks(self, chunks: ChunkBatch) -> None:
        for key, run in self._parser.split_runs(chunks):
            if key.shard < len(self._clients):
                self._clients[key.shard].handle_chunks(key, run)

    @property
    def has_steps_left(self) -> bool:
        return not self._has_joined or self.step < self._stop_step

    def get_oldest_version(self) -> int:
        return min([client.dense.complete_version for client in self._clients])

    def get_start_time(self) -> float:
        """Return when the next step can start."""
        start_time, target_version = self._get_parameter_time(), self._get_target_version()
        # Steps close without a worker whose uplink is too slow. It must skip some, or its queue
        # grows without bound and everything in it arrives stale.
        self.has_backlog = start_time < math.inf and any(
            client.sender.has_unsent_chunks(target_version) for client in self._clients
        )
        return math.inf if self.has_backlog else start_time

    def _get_parameter_time(self) -> float:
        """Return when the parameters received so far suffice for the next step."""
        if not self._has_joined:
            return math.inf
        oldest_version = self.get_oldest_version()
        target_version = self._get_target_version()
        is_pipelined = self.context.config.sync.get_pipeline_depth() > 0
        if oldest_version >= target_version + is_pipelined:
            return -math.inf
        if (
            is_pipelined
            and oldest_version >= max(target_version - 1, self._get_minimum_version(self.step))
            and all(
                client.dense.has_fraction(target_version, MIN_CURRENT_FRACTION)
                for client in self._clients
            )
        ):
            return self.pacer.earliest_start_time
        # Older copies replace lost chunks only. A step that is delayed is waited for, since
        # running ahead of it would make all of the following steps stale.
        is_published = all(
            client.dense.newest_version >= target_version for client in self._clients
        )
        if is_published and oldest_version >= self._get_minimum_version(self.step):
            return self._fallback_time
        return math.inf

    def _get_target_version(self) -> int:
        depth = self.context.config.sync.get_pipeline_depth()
        return max(self.step - depth, self.context.first_step)

    def _get_minimum_version(self, step: int) -> int:
        return max(step - self.context.config.sync.staleness_bound, self.context.first_step)

    def skip_closed_steps(self) -> None:
        """Move a lagging worker to the lowest open step."""
        open_step = self.get_oldest_version()
        if self._has_joined and self.has_steps_left and open_step > self.step:
            self.context.events.emit(
                StepsSkipped(self.context.generation, self.step, open_step - self.step)
            )
            self.step = open_step
            self._rows = {step: rows for step, rows in self._rows.items() if step >= open_step}

    def read_dense(self, dense: Values) -> None:
        self._dense_version = self.get_oldest_version()
        for shard, client in enumerate(self._clients):
            cache = client.dense
            cache.decode_rows(dense, self._get_target_version())
            part = self._dense_parts.pop(shard, None)
            if part and cache.complete_version <= part.origin_step:
                self._lookahead.subtract_update(dense, cache.global_rows[part.ids], part.values)

    def copy_step_rows(self) -> dict[str, StepRows]:
        return {table: copy.copy(rows) for table, rows in self._rows.get(self.step, {}).items()}

    def request_rows(self, step: int, table: str, ids: Ids) -> StepRows:
        tables = self._rows.setdefault(step, {})
        if table not in tables:
            tables[table] = StepRows(self.context.layout, table, self._clients)
        minimum_version = max(self._get_target_version(), self._get_minimum_version(step))
        tables[table].request_rows(ids, minimum_version)
        return tables[table]

    def request_final_rows(self, table: str, ids: Ids) -> StepRows:
        """Request rows of the finished job's last version."""
        rows = StepRows(self.context.layout, table, self._clients)
        rows.request_rows(ids, self.get_oldest_version())
        return rows

    def push_gradient(
        self,
        sharded: ShardedGradient,
        hyperparameters: Hyperparameters,
        is_last: bool,
        is_flush: bool,
        partition: int,
        now: float,
    ) -> None:
        """Queue the current step's gradient, or an empty one if it is not finite."""
        context, step = self.context, self.step
        self.step += 1
        if is_last or not self.has_steps_left:
            self.leave()
            is_flush = True
        if not sharded.is_finite:
            block_count = sum(len(part.ids) for parts in sharded.parts_by_shard for part in parts)
            self._account.computed += block_count
            self._account.discarded += block_count
            context.events.emit(
                GradientDiscarded(context.generation, None, step, "non_finite", block_count, {})
            )
        encoded = msgspec.msgpack.encode(hyperparameters, order="sorted")
        segments = sharded.segments if sharded.is_finite else []
        for shard, parts in enumerate(sharded.parts_by_shard):
            marker = EndMarker(context.generation, shard, step, encoded, segments, is_flush)
            self._clients[shard].sender.queue_message(marker, parts if sharded.is_finite else [])
        self._unsent_shards.extend(self._push_order)
        if sharded.is_finite and context.config.sync.extrapolation:
            self._lookahead.set_hyperparameters(hyperparameters, step)
            self._dense_parts = {
                shard: part
                for shard, parts in enumerate(sharded.parts_by_shard)
                for part in parts
                if part.segment == DENSE_SEGMENT
            }
        self.pacer.record_push(now, self.wait_s)
        self._record_step(step, partition, is_flush, now)

    def _record_step(self, step: int, partition: int, is_flush: bool, now: float) -> None:
        context = self.context
        interval_s = None if self._push_time is None else now - self._push_time
        tables = self._rows.pop(step, {}).values()
        context.log_carried_blocks()
        context.events.emit(
            WorkerStep(
                context.generation,
                step,
                partition,
                interval_ms=None if interval_s is None else round(interval_s * 1000, 3),
                wait_ms=round(self.wait_s * 1000, 3),
                dense_version=self._dense_version,
                row_version=min(
                    (version for rows in tables for version in rows.versions), default=None
                ),
                account=copy.copy(self._account),
                is_flush=is_flush,
                script_ms=None if self.script_s is None else round(self.script_s * 1000, 3),
            )
        )
        self._fallback_time = math.inf
        if interval_s is not None and (deadline_ms := context.config.sync.step_deadline_ms):
            slack_s = FALLBACK_DEADLINE_FRACTION * deadline_ms / 1000 - (interval_s - self.wait_s)
            # A job that misses its deadline anyway gains nothing from stale parameters.
            if slack_s > 0 and interval_s * 1000 <= deadline_ms:
                self._fallback_time = now + slack_s
        self._push_time, self.wait_s = now, 0.0

    def send_next_shards(self) -> bool:
        """Encode a few shards' messages, so that their datagrams leave while the rest are encoded.

        Return whether more remain.
        """
        shard_count = -(-len(self._clients) // MAX_POLL_COUNT_PER_PUSH)
        for _ in range(min(shard_count, len(self._unsent_shards))):
            self._clients[self._unsent_shards.popleft()].sender.send_messages()
        return bool(self._unsent_shards)

    def leave(self) -> None:
        """Tell every hop that this worker pushes no further step."""
        if self._has_joined and not self._has_left:
            self._has_left, self._stop_step = True, self.step
            for client in self._clients:
                client.send_participation(Leave, self.step)

    @property
    def is_drained(self) -> bool:
        """Whether the worker has left and every shard has applied its last step."""
        return (
            self._has_left
            and self.get_oldest_version() >= self.step
            and all(client.sender.is_idle for client in self._clients)
        )

    def close(self, reason: DiscardReason) -> None:
        for client in self._clients:
            client.sender.discard_pending(reason)
        self.context.log_carried_blocks()
        self.context.events.emit(AccountClosed(self.context.generation, None, self._account))
