"""An aggregator: the representative of one remote shard in a site, or of all shards on a host.

It sums its clients' gradients and forwards them as one message, taking over the residual for what
it accepted. It forwards dense parameters and caches rows, both with their versions unchanged.
"""

import math
from collections.abc import Callable, Container

import msgspec

from ltps.exchange.context import DataContext
from ltps.exchange.pull.row_forwarder import RowForwarder
from ltps.exchange.push.closed_step import ClosedStep, add_descriptions
from ltps.exchange.push.inbox import SealedMessage
from ltps.exchange.push.step_sum import StepSum
from ltps.exchange.service import Service
from ltps.exchange.upstream import Upstream
from ltps.exchange.wire.chunks import ALL_SHARDS, ChunkKind, MessageKey, Stage, concatenate_chunks
from ltps.exchange.wire.messages import (
    EndMarker,
    Receipt,
    Reply,
    Request,
    RowRequest,
    RowUses,
    StepsRequested,
    Subscribe,
    Unsubscribed,
)
from ltps.exchange.wire.stripes import BlockTable
from ltps.link.interfaces import ChunkBatch, Peer, PeerId
from ltps.logs.exchange_events import DiscardReason, GradientForwarded, Hop

FORWARDED_RANGE_CHUNK_COUNT = 128
"""Dense chunks are forwarded in ranges of this many per shard, and when they complete a version."""
MAX_PRIVATE_DELAY_S = 0.02
"""How long after the next version the private message waits for other critical traffic."""


class Aggregator:
    def __init__(self, context: DataContext, shard: int, upstream: Upstream) -> None:
        """`shard` is ALL_SHARDS for a relay."""
        self._context = context
        self._shard = shard
        self.upstream = upstream
        self._rows = RowForwarder(context, shard, upstream.rows)
        self.service: Service | None = None
        """None until the first step is known, and after its retirement."""
        self.is_retired = False
        self._is_retiring = False
        """Whether a retirement waits for later stages."""
        self._clients: tuple[list[Peer], Container[PeerId]] = ([], ())
        self._early_subscriptions: list[Subscribe] = []
        self._unforwarded_dense: list[tuple[int, ChunkBatch]] = []
        """With their shard."""
        self._unforwarded_count = 0
        self._has_due_dense = False
        self.dense_version = -1
        self._empty_stop_step = 0
        """The steps below it get a message even if no worker is left."""
        self._unsent_private: tuple[EndMarker, Callable[[], BlockTable]] | None = None
        """A marker and its private sum, until the next version has passed the link."""
        self._private_time = math.inf
        self._overdue_time = math.inf
        """The next version is then overdue, so a read that needs the message has no slack."""
        self._close_time = math.inf
        self._version_waits_s = [0.0, 0.0]
        """From the last close of each recent step to its version."""
        self._markers: dict[tuple[int, Stage], EndMarker] = {}
        """A relay's, by recent step and stage."""
        self._start_service(0.0)

    def _start_service(self, now: float) -> None:
        if self.service or self.is_retired or (step := self.upstream.next_step) is None:
            return
        is_relay = self._shard == ALL_SHARDS
        hop: Hop = "relay" if is_relay else "aggregator"
        service = Service(self._context, self._shard, hop, step, self.upstream.dense, self)
        self.service = service
        if is_relay:
            service.receiver.forward_late_message = self._forward_late_message
            service.clients.history.default = self.upstream.first_absent_step
        service.clients.set_clients(*self._clients)
        self._allow_empty_steps(0)
        for request in self._early_subscriptions:
            service.handle_request(request.client.peer_id, request, now)
        self._early_subscriptions = []

    def set_clients(self, peers: list[Peer], joining_workers: Container[PeerId]) -> None:
        self._clients = peers, joining_workers
        if self.service:
            self.service.clients.set_clients(peers, joining_workers)

    def handle_request(self, source: PeerId, request: Request, now: float) -> None:
        if self.service:
            self.service.handle_request(source, request, now)
        elif isinstance(request, Subscribe):
            self._early_subscriptions.append(request)

    def handle_reply(self, source: PeerId, reply: Reply, now: float) -> None:
        if isinstance(reply, StepsRequested):
            self._allow_empty_steps(reply.stop_step)
        else:
            self.upstream.handle_reply(source, reply)
            self._start_service(now)
        if isinstance(reply, Receipt) and self.service and self._shard != ALL_SHARDS:
            self.service.receiver.handle_receipt(reply)

    def _allow_empty_steps(self, stop_step: int) -> None:
        self._empty_stop_step = max(self._empty_stop_step, stop_step, self.dense_version)
        if service := self.service:
            receiver = service.receiver
            receiver.rule.has_changed |= receiver.published_version != self.dense_version
            receiver.published_version = self.dense_version
            receiver.allow_empty_steps(min(self.dense_version + 1, self._empty_stop_step))
            service.clients.request_steps(self._empty_stop_step)

    def _report_idle_step(self, service: Service) -> None:
        """Shards request every step from aggregators, but relays are too many for that."""
        step, senders = service.receiver.open_step, service.receiver.senders.values()
        if self._empty_stop_step <= step <= self.dense_version and not any(
            sender.first_step <= step < sender.stop_step for sender in senders
        ):
            self.upstream.announce_idle_step(step)

    def handle_chunks(
        self, source: PeerId, key: MessageKey, chunks: ChunkBatch, now: float
    ) -> None:
        if key.kind in (ChunkKind.DENSE_VALUES, ChunkKind.DENSE_DELTAS):
            self._forward_dense(key, chunks)
        elif self.service:
            self.service.handle_chunks(source, key, chunks, now)

    def handle_join(self, empty_stop_step: int) -> None:
        self.upstream.announce_join(empty_stop_step)

    def handle_row_request(
        self, client_id: PeerId, request: RowRequest | RowUses, now: float
    ) -> None:
        if service := self.service:
            self._rows.add_request(client_id, request, len(service.clients.subscribers), now)

    def _forward_dense(self, key: MessageKey, chunks: ChunkBatch) -> None:
        if new_chunks := self.upstream.dense.add_chunks(key, chunks):
            self._unforwarded_dense.append((key.shard, new_chunks))
            self._unforwarded_count += len(new_chunks)
            limit = FORWARDED_RANGE_CHUNK_COUNT * len(self.upstream.senders)
            self._has_due_dense |= self._unforwarded_count >= limit
            self._has_due_dense |= self.upstream.dense.versions[key.shard] >= key.message_id

    def _publish_dense(self, now: float) -> None:
        # A subscriber handles each run of one shard's chunks in one call.
        batches = [item for _, item in sorted(self._unforwarded_dense, key=lambda item: item[0])]
        self._unforwarded_dense, self._unforwarded_count = [], 0
        self._has_due_dense, self.dense_version = (
            False,
            self.upstream.dense.get_oldest_version(),
        )
        if self.dense_version >= self.open_step and self._close_time <= now:
            self._version_waits_s = [self._version_waits_s[1], now - self._close_time]
            self._close_time = math.inf
        if self.service:
            self.service.publisher.publish_chunks(self.dense_version, concatenate_chunks(batches))
            self._allow_empty_steps(0)

    def _has_backlog(self) -> bool:
        """A relay then withholds the new version, so that its workers wait as direct ones do."""
        upstream = self.upstream
        return self._shard == ALL_SHARDS and upstream.has_unsent_chunks(
            upstream.dense.get_oldest_version()
        )

    @property
    def open_step(self) -> int:
        return self.upstream.next_step or 0

    def poll(self, now: float, is_idle: bool = True) -> float:
        """Do at most one long task. Return `now` if more work may be pending.

        `is_idle`: no other hop of this process waits for a version, so background work may run.
        """
        if self._has_due_dense and not self._has_backlog():
            self._publish_dense(now)
        if self.service is None:
            return math.inf
        self._withdraw_departed_workers(self.service)
        if self._shard == ALL_SHARDS:
            self._report_idle_step(self.service)
        expiry_time = self.service.receiver.rule.timer.expiry_time
        if closed := self.service.poll(now):
            if closed.marker.stage != Stage.PRIVATE:
                self._close_time = now
                self._overdue_time = max(expiry_time, now + 2 * min(self._version_waits_s))
            self._forward_stage(closed, now)
        if self._is_retiring and not self.service.receiver.later_stages:
            self._retire_service(now)
            return now
        if closed:
            return now
        timer = min(self._rows.poll(now, is_idle), self.service.receiver.get_timer())
        has_version = is_idle and self.dense_version >= self.open_step
        if has_version and not self.service.publisher.has_unsent_chunks():
            self.upstream.dense.update_values()
        if self._unsent_private and not self.service.receiver.later_stages:
            self._private_time = min(self._private_time, self._overdue_time)
        if self._private_time <= now:
            self.send_pending_private_message()
        elif self._unsent_private and self.dense_version > (step := self._unsent_private[0].step):
            must_wait = self._rows.has_pending_reads(step + 1) or not is_idle
            # A read that was not announced waits for the private message in turn.
            must_wait &= not self._rows.has_pending_unannounced_reads(step + 1)
            # The next poll follows the sending of the rows.
            self._private_time = min(self._private_time, now + MAX_PRIVATE_DELAY_S * must_wait)
        return min(timer, self._private_time)

    def send_pending_private_message(self) -> None:
        unsent, self._unsent_private, self._private_time = self._unsent_private, None, math.inf
        if unsent:
            marker, get_sum = unsent
            self.upstream.send_message(marker, self.upstream.encoder.encode_sum(get_sum()))

    def _forward_stage(self, closed: ClosedStep, now: float) -> None:
        context, upstream, marker = self._context, self.upstream, closed.marker
        if marker.stage == Stage.PRIVATE:
            self._unsent_private = marker, lambda: closed.gradient.blocks
            return
        if marker.stage == Stage.FIRST:
            self.send_pending_private_message()
            self._rows.record_close(marker.step, now)
        parts = [upstream.encoder.encode_sum(closed.gradient.blocks, marker.step)]
        if self._shard == ALL_SHARDS:
            if marker.stage == Stage.FIRST and Stage.PRIVATE in marker.later_stages:
                private_marker = EndMarker(0, marker.step, stage=Stage.PRIVATE)
                self._unsent_private = private_marker, closed.gradient.sum_private_rows
            elif (private_rows := closed.gradient.sum_private_rows()).count:
                parts.append(upstream.encoder.encode_sum(private_rows))
            marker = msgspec.structs.replace(
                marker, absent_workers=closed.absent_senders, omitted_count=0, missing_fraction=0.0
            )
            self._markers[marker.step, marker.stage] = marker
            for stage in Stage:
                self._markers.pop(
                    (marker.step - context.config.sync.staleness_bound - 1, stage), None
                )
        upstream.send_message(marker, *parts)
        if Stage.DENSE not in marker.later_stages:
            context.log_carried_blocks()
            account = upstream.copy_account()
            context.events.emit(
                GradientForwarded(context.generation, self._shard, marker.step, account)
            )

    def _withdraw_departed_workers(self, service: Service) -> None:
        """Stop next hops from waiting for a relay's absent workers that have exited or left."""
        for key, marker in self._markers.items():
            if not marker.absent_workers:
                continue
            expected_names = {
                client.peer.name
                for client in service.receiver.senders.values()
                if client.first_step <= marker.step < client.stop_step
            }
            names = [name for name in marker.absent_workers if name in expected_names]
            if departed_count := len(marker.absent_workers) - len(names):
                self._markers[key] = msgspec.structs.replace(
                    marker, absent_workers=names, worker_count=marker.worker_count - departed_count
                )
                for sender in self.upstream.senders:
                    sender.amend_message(self._markers[key], [])

    def _forward_late_message(self, message: SealedMessage) -> None:
        """Add a relay's late worker to its step's messages, since a next hop may wait for it."""
        step, stage = message.marker.step, message.marker.stage
        gradient = StepSum(self._context, step, "aggregator")  # Private rows are not kept apart.
        for batch in message.batches:
            gradient.add_batch(batch)
        batches = self.upstream.encoder.encode_sum(gradient.blocks)
        is_last = Stage.DENSE not in message.marker.later_stages
        if (step, Stage.DENSE) not in self._markers:  # The other workers did not split the step.
            self._amend_messages(Stage.FIRST, message, batches, is_complete=is_last)
            return
        self._amend_messages(stage, message, batches, is_complete=True)
        if stage == Stage.FIRST and is_last:
            self._amend_messages(Stage.DENSE, message, [], is_complete=True)

    def _amend_messages(
        self, stage: Stage, message: SealedMessage, batches: list[ChunkBatch], is_complete: bool
    ) -> None:
        """`batches` are by shard, or empty. `is_complete`: the worker adds no more to `stage`."""
        key, name = (message.marker.step, stage), message.peer.name
        marker = self._markers.get(key) or EndMarker(0, -1)
        if batches:
            relay_name = self._context.identity.name
            marker = add_descriptions(marker, [(relay_name, marker), (name, message.marker)])
        if is_complete:
            absent_workers = [item for item in marker.absent_workers if item != name]
            marker = msgspec.structs.replace(marker, absent_workers=absent_workers)
        if key in self._markers:
            self._markers[key] = marker
        for index, sender in enumerate(self.upstream.senders):
            sender.amend_message(marker, batches[index : index + 1])

    def request_retirement(self, now: float) -> None:
        """Retire after a step's last stage, or the shard would close that without this site.

        Call this for every later assignment too, so that the stage waits for no evicted worker.
        """
        if self.service and self.service.receiver.later_stages:
            self._is_retiring, workers = True, set(self._context.assignment.workers)
            self.set_clients([peer for peer in self._clients[0] if peer in workers], ())
        else:
            self._retire_service(now)

    def is_serving(self, client_id: PeerId) -> bool:
        return self.service is not None and client_id in self.service.clients.subscribers

    def _retire_service(self, now: float) -> None:
        """Send the clients away, and deliver what they left with a last message."""
        self.is_retired, service, self.service = True, self.service, None
        for request in self._early_subscriptions:
            self._context.outbox.add_message(request.client.peer_id, Unsubscribed(self._shard))
        if service:
            self.send_pending_private_message()
            service.clients.record_accepted_steps()
            service.clients.unsubscribe_clients()
            if service.receiver.open_step < (self._context.config.job.step_count or math.inf):
                self._forward_stage(service.receiver.close_without_senders(now), now)
            service.receiver.discard_late_messages("shutdown", now)  # They missed the last step.
            self.upstream.announce_leave(service.receiver.open_step)

    @property
    def has_departed(self) -> bool:
        return self.is_retired and self.upstream.has_receipts(self.upstream.stop_step or 0)

    def close_account(self, reason: DiscardReason, now: float) -> None:
        if self.service:
            self.service.receiver.discard_late_messages(reason, now)
        self.send_pending_private_message()
        self.upstream.close_account(reason, self._shard)
