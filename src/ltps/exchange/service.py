"""What shards, aggregators and relays have in common: the service that they offer to clients."""

from typing import Protocol

from ltps.exchange.client_table import ClientTable
from ltps.exchange.context import DataContext
from ltps.exchange.pull.dense_copy import DenseCopy
from ltps.exchange.pull.dense_publisher import DensePublisher
from ltps.exchange.push.closed_step import ClosedStep
from ltps.exchange.push.gradient_receiver import GradientReceiver
from ltps.exchange.wire.chunks import STAGES_BY_KIND, MessageKey, Stage
from ltps.exchange.wire.messages import (
    EndMarker,
    Join,
    Request,
    RowRequest,
    RowUses,
    Subscribe,
)
from ltps.link.interfaces import ChunkBatch, PeerId
from ltps.logs.exchange_events import Hop


class ServiceOwner(Protocol):
    def handle_join(self, empty_stop_step: int) -> None:
        """Let the shard reach `empty_stop_step` even if no worker contributes before it."""

    def handle_row_request(
        self, client_id: PeerId, request: RowRequest | RowUses, now: float
    ) -> None: ...


class Service:
    def __init__(
        self,
        context: DataContext,
        shard: int,
        hop: Hop,
        first_step: int,
        dense: DenseCopy,
        owner: ServiceOwner,
    ) -> None:
        self._owner = owner
        self.receiver = GradientReceiver(context, shard, hop, first_step)
        self.publisher = DensePublisher(context, dense)
        self.clients = ClientTable(context, shard, self.receiver, self.publisher, dense)

    def poll(self, now: float) -> ClosedStep | None:
        closed = self.receiver.poll(now)
        self.clients.request_step_for_late_messages()
        return closed

    def handle_request(self, source: PeerId, request: Request, now: float) -> None:
        if isinstance(request, Subscribe):
            self.clients.subscribe_client(request)
            self.receiver.rule.timer.record_subscription(now)
        elif (sender := self.receiver.senders.get(source)) is None:
            return
        elif isinstance(request, EndMarker):
            if source in self.clients.subscribers:
                self.receiver.handle_marker(sender, request, now)
                if request.worker_count and request.stage == Stage.FIRST:
                    self.clients.request_steps(request.step + 1)
        elif isinstance(request, RowRequest | RowUses):
            if source in self.clients.subscribers:
                self._owner.handle_row_request(source, request, now)
        else:
            self.clients.update_client(sender, request)
            if isinstance(request, Join):
                self._owner.handle_join(request.empty_stop_step)

    def handle_chunks(
        self, source: PeerId, key: MessageKey, chunks: ChunkBatch, now: float
    ) -> None:
        if source in self.clients.subscribers and (stage := STAGES_BY_KIND.get(key.kind)):
            sender = self.receiver.senders[source]
            self.receiver.handle_chunks(sender, key.message_id, stage, chunks, now)
