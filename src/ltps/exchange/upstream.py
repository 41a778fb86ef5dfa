"""The client side of a worker, relay or aggregator: its connections to the next hop of its shards.

A connection moves to a new route when its server says `Unsubscribed`, or is lost. It then repeats
its unanswered requests and the messages that the old server cannot have accepted.
"""

import itertools
import math
from dataclasses import dataclass, field

import msgspec

from ltps.exchange.context import DataContext
from ltps.exchange.pull.dense_copy import DenseCopy
from ltps.exchange.pull.row_client import RowClient
from ltps.exchange.push.gradient_encoder import GradientEncoder
from ltps.exchange.push.gradient_sender import GradientSender
from ltps.exchange.wire.chunks import ALL_SHARDS, Stage
from ltps.exchange.wire.messages import (
    EndMarker,
    Establish,
    Established,
    Idle,
    Join,
    Leave,
    Receipt,
    Reply,
    RetransmitRequest,
    RowReply,
    Subscribe,
    Subscribed,
    WorkersRelayed,
)
from ltps.link.interfaces import ChunkBatch, Peer, PeerId
from ltps.logs.exchange_events import AccountClosed, DiscardReason, GradientAccount


@dataclass(slots=True)
class _Connection:
    shard: int
    sender: GradientSender
    server: Peer = field(init=False)
    subscription: Subscribed | None = None

    @property
    def server_id(self) -> PeerId:
        return self.server.peer_id


class Upstream:
    def __init__(
        self,
        context: DataContext,
        shards: list[int],
        first_step: int | None,
        relayed_workers: list[PeerId] | None = None,
    ) -> None:
        """`shards` is one shard, every shard in order, or ALL_SHARDS alone.

        Without `first_step`, the next hops decide it.
        """
        self._context = context
        self._shards = shards
        self.next_step = first_step
        """The step of the next first message; None until every next hop has answered."""
        self.first_absent_step = context.first_step
        self.stop_step: int | None = None
        self.account = GradientAccount()
        every_shard = list(range(context.layout.shard_count))
        self.dense = DenseCopy(context, every_shard if shards == [ALL_SHARDS] else shards)
        self.encoder = GradientEncoder(context, shards, lambda: self.dense.averaged_norm)
        self.senders = [GradientSender(context, shard, self.account) for shard in shards]
        self._connections = {
            shard: _Connection(shard, sender)
            for shard, sender in zip(shards, self.senders, strict=True)
        }
        self._relayed_workers = relayed_workers or []
        self._join_step: int | None = None
        self._empty_step_limit = math.inf
        self._idle_step: int | None = None
        self._unestablished_shards = set(shards if first_step is None else ())
        self._is_establishing = False
        self.rows = RowClient(context, shards, self._get_server)
        for connection in self._connections.values():
            self._subscribe_connection(connection)
        self._order_shards()

    def _subscribe_connection(self, connection: _Connection) -> None:
        context, shard = self._context, connection.shard
        server = context.get_next_hop(shard)
        if server.peer_id != context.identity.peer_id:
            context.network.add_peer(server)
        connection.server, connection.subscription = server, None
        markers = connection.sender.list_pending_markers()
        pending_step = next(
            (marker.step for marker in markers if marker.stage == Stage.FIRST), None
        )
        message = Subscribe(
            shard,
            context.identity,
            self.next_step if pending_step is None else pending_step,
            self.stop_step,
            self.dense.versions.get(shard, -1),
            self._relayed_workers,
        )
        context.outbox.add_message(server.peer_id, message)

    def list_servers(self) -> dict[PeerId, Peer]:
        """Return the next hops. After a change of route, they lag behind the assignment."""
        return {item.server_id: item.server for item in self._connections.values()}

    def _get_server(self, shard: int) -> PeerId | None:
        connection = self._connections[shard]
        return connection.server_id if connection.subscription else None

    def _order_shards(self) -> None:
        """Clients start at different servers. Aggregators come first, being a hop further away."""
        context, connections = self._context, list(self._connections.values())
        server_ids = dict.fromkeys(connection.server_id for connection in connections)
        ranks = dict(zip(server_ids, itertools.count(context.identity.index), strict=False))
        shard_servers = context.assignment.shard_servers
        is_direct = [item.server_id == shard_servers[item.shard].peer_id for item in connections]
        self._send_order = sorted(
            range(len(connections)),
            key=lambda index: (is_direct[index], ranks[connections[index].server_id] % len(ranks)),
        )

    def replace_lost_servers(self) -> None:
        for connection in self._connections.values() if self._context.relay is None else ():
            if connection.server_id not in self._context.server_ids:
                self._reroute_connection(connection, is_lost=True)

    def _reroute_connection(self, connection: _Connection, is_lost: bool) -> None:
        connection.sender.disconnect_receiver(is_lost)
        self._subscribe_connection(connection)
        self._order_shards()

    def handle_reply(self, source: PeerId, reply: Reply) -> None:
        connection = self._connections.get(reply.shard)
        if connection is None or connection.server_id != source:
            return
        if isinstance(reply, Receipt):
            connection.sender.handle_receipt(reply)
        elif isinstance(reply, RowReply):
            self.rows.handle_reply(reply)
        elif isinstance(reply, RetransmitRequest):
            connection.sender.handle_retransmit_request(reply)
        elif isinstance(reply, Established):
            self._unestablished_shards.discard(reply.shard)
        elif not isinstance(reply, Subscribed):
            self._reroute_connection(connection, is_lost=False)
        elif connection.subscription is None:
            self._open_connection(connection, reply)

    def _open_connection(self, connection: _Connection, subscription: Subscribed) -> None:
        connection.subscription = subscription
        self._send_participation([connection])
        connection.sender.connect_receiver(connection.server_id)
        self.rows.repeat_requests(connection.shard)
        replies = [item.subscription for item in self._connections.values() if item.subscription]
        if self.next_step is None and len(replies) == len(self._connections):
            first_step = max(reply.first_step for reply in replies)
            self.next_step = min(first_step, self._context.config.job.step_count or first_step)
            self.first_absent_step = max(reply.first_absent_step for reply in replies)
            self.announce_join(self.next_step)

    def _send_participation(self, connections: list[_Connection] | None = None) -> None:
        """Repeat what may have changed since `Subscribe`. Each of these messages is idempotent."""
        outbox = self._context.outbox
        for connection in connections or self._connections.values():
            server_id, shard = connection.server_id, connection.shard
            if connection.subscription is None:
                continue
            if self._relayed_workers:
                outbox.add_message(server_id, WorkersRelayed(shard, self._relayed_workers))
            if self._join_step is not None:
                empty_stop_step = int(min(self._join_step, self._empty_step_limit))
                outbox.add_message(server_id, Join(shard, self._join_step, empty_stop_step))
            if self._idle_step is not None and self._idle_step == self.next_step:
                outbox.add_message(server_id, Idle(shard, self._idle_step))
            if self._is_establishing and shard in self._unestablished_shards:
                outbox.add_message(server_id, Establish(shard))
            if self.stop_step is not None:
                outbox.add_message(server_id, Leave(shard, self.stop_step))

    def announce_join(self, first_step: int) -> None:
        self._join_step = max(self._join_step or 0, first_step)
        self._send_participation()

    def limit_empty_steps(self, stop_step: float) -> None:
        """Let a `Join` close only the steps below `stop_step` without a gradient."""
        previous, self._empty_step_limit = self._empty_step_limit, stop_step
        if self._join_step is not None and previous < min(stop_step, self._join_step):
            self._send_participation()

    def announce_idle_step(self, step: int) -> None:
        if step != self._idle_step:
            self._idle_step = step
            self._send_participation()

    @property
    def is_established(self) -> bool:
        """Whether every next hop is known to count this client's absence toward the loss limit."""
        return not self._unestablished_shards

    def establish_connections(self) -> None:
        if not (self._is_establishing or self.is_established):
            self._is_establishing = True
            self._send_participation()

    def announce_workers(self, relayed_workers: list[PeerId]) -> None:
        self._relayed_workers = relayed_workers
        self._unestablished_shards, self._is_establishing = set(self._shards), False
        self._send_participation()

    def announce_leave(self, step: int) -> None:
        """What is left over joins `step`, if other clients make that close."""
        for sender in self.senders:
            if sender.needs_flush():
                sender.queue_message(EndMarker(0, step, is_flush=True, worker_count=0), [])
        self.stop_step = step
        self._send_participation()

    def has_unsent_chunks(self, stop_step: int) -> bool:
        """Return whether the network still holds a message that was due before `stop_step`.

        Steps close without a sender whose uplink is too slow. Its workers must wait, or its queue
        grows without bound and everything in it arrives stale.
        """
        return any(sender.has_unsent_chunks(stop_step) for sender in self.senders)

    def has_receipts(self, stop_step: int) -> bool:
        """Return whether every message of a step below `stop_step` has its receipt."""
        markers = (marker for sender in self.senders for marker in sender.list_pending_markers())
        return all(marker.step >= stop_step for marker in markers)

    def send_message(self, marker: EndMarker, *parts: list[ChunkBatch]) -> None:
        """Send a stage of a step's gradient. Each of `parts` has one batch per shard."""
        if marker.stage == Stage.FIRST:
            self.next_step, self.encoder.errors.norm_limit = marker.step + 1, marker.norm_limit
        if marker.hyperparameters and not self._context.is_exact:
            hyperparameters = msgspec.msgpack.decode(marker.hyperparameters)
            self._context.stripes.record_hyperparameters(hyperparameters)
        for index in self._send_order:
            self.senders[index].queue_message(marker, [part[index] for part in parts])

    def copy_account(self) -> GradientAccount:
        """Return the account for the log."""
        step = min(sender.find_oldest_pending_step(self.next_step or 0) for sender in self.senders)
        return msgspec.structs.replace(self.account, oldest_pending_step=max(step, 0))

    def close_account(
        self, reason: DiscardReason, logged_shard: int | None, is_evicted: bool = False
    ) -> None:
        for sender in self.senders:
            sender.discard_pending(reason)
        self._context.log_carried_blocks()
        self._context.events.emit(
            AccountClosed(self._context.generation, logged_shard, self.account, is_evicted)
        )
