"""Chunks that are still in flight when a server changes from aggregator to shard, or back."""

from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
from ltps.exchange.client_table import ClientTable
from ltps.exchange.pull.dense_copy import DenseCopy
from ltps.exchange.push.closed_step import group_messages
from ltps.exchange.push.gradient_sender import GradientSender
from ltps.exchange.push.inbox import SealedMessage, Sender
from ltps.exchange.service import Service
from ltps.exchange.wire.chunk_writer import Bucket, ChunkWriter
from ltps.exchange.wire.chunks import ChunkKind, Stage

from ltps.exchange.wire.messages import Bundle, EndMarker, Receipt, Subscribe
from ltps.link.interfaces import ChunkBatch, Peer
from ltps.logs.exchange_events import GradientAccount
from ltps.tensors.codec import FP32
from tests.exchange.support import create_context


class Connection:
    """A sender and a shard's service in one process. The test delivers their traffic."""

    def __init__(self):
        self.context = context = create_context()
        self.peer_id = context.network.peer_id = context.identity.peer_id
        context.events = SimpleNamespace(emit=lambda event: None)
        self.sender = GradientSender(context, 0, GradientAccount())
        self.sender.connect_receiver(self.peer_id)

    def encode_row(self, row, step):
        writer = ChunkWriter(self.context, ChunkKind.GRADIENT, FP32, [Bucket(0, 0, 0, step)])
        stripes, ids = self.context.stripes.list_keys(1, np.array([row]))
        writer.add_blocks(stripes, ids, 0 * ids, np.ones((1, 8), np.float32), 0 * ids)
        return writer.build_messages()[0]

    def take_traffic(self):
        """Return copies of the chunks that were sent, and the end markers."""
        outbox = self.context.outbox
        outbox.send_pending()
        items, outbox.local_items = outbox.local_items, []
        batches = [item for item in items if isinstance(item, ChunkBatch)]
        messages = [entry for item in items if isinstance(item, Bundle) for entry in item.messages]
        return (
            [ChunkBatch(batch.payloads.copy(), batch.lengths) for batch in batches],
            [message for message in messages if isinstance(message, EndMarker)],
        )

    def reconnect_sender(self):
        self.sender.disconnect_receiver(is_lost=False)
        self.sender.connect_receiver(self.peer_id)

    def close_step(self, step, delayed_batches):
        """Return a new service's sum by row, after `delayed_batches` and the pending traffic."""
        context, (batches, markers) = self.context, self.take_traffic()
        service = Service(context, 0, "shard", step, DenseCopy(context, [0]), None)
        service.clients.set_clients([context.identity], ())
        service.handle_request(self.peer_id, Subscribe(0, context.identity, step, None, 0), 0.0)
        for batch in delayed_batches + batches:
            for key, chunks in context.split_runs(batch):
                service.handle_chunks(self.peer_id, key, chunks, 0.0)
        for marker in markers:
            service.handle_request(self.peer_id, marker, 0.0)
        closed = service.receiver.poll(1.0)
        assert closed, f"step {step} did not close"
        table = closed.gradient.blocks
        return dict(zip(table.ids.tolist(), table.values[:, 0].tolist(), strict=False))


def test_delayed_chunk_of_a_rerouted_message_counts_once():
    connection = Connection()
    sender = connection.sender
    sender.queue_message(EndMarker(0, 0), [connection.encode_row(10, 0)])
    connection.take_traffic()
    sender.queue_message(EndMarker(0, 1), [connection.encode_row(11, 1)])
    delayed_batches, _ = connection.take_traffic()
    sender.handle_receipt(Receipt(0, 0, 1, [0], 0, 0))
    connection.reconnect_sender()
    sums = connection.close_step(1, delayed_batches)
    assert sums[11] == 1
    sender.queue_message(EndMarker(0, 2), [])
    assert sums.get(10, 0) + connection.close_step(2, []).get(10, 0) == 1


def test_delayed_chunk_of_a_sealed_message_does_not_block_the_last_step():
    connection = Connection()
    sender = connection.sender
    sender.queue_message(EndMarker(0, 0), [connection.encode_row(10, 0)])
    delayed_batches, _ = connection.take_traffic()
    sender.handle_receipt(Receipt(0, 0, 1, [0], 0, 0))
    connection.reconnect_sender()
    sender.queue_message(EndMarker(0, 1, is_flush=True), [connection.encode_row(11, 1)])
    assert connection.close_step(1, delayed_batches) == {10: 1, 11: 1}


def test_amended_flush_waits_for_earlier_receipts():
    connection = Connection()
    sender = connection.sender
    sender.queue_message(EndMarker(0, 0), [connection.encode_row(10, 0)])
    connection.take_traffic()
    sender.queue_message(EndMarker(0, 1, is_flush=True), [connection.encode_row(11, 1)])
    sender.amend_message(EndMarker(0, 1, is_flush=True), [connection.encode_row(12, 1)])
    assert connection.take_traffic() == ([], [])
    sender.handle_receipt(Receipt(0, 0, 1, [0], 0, 0))
    assert connection.close_step(1, []) == {10: 1, 11: 1, 12: 1}


def test_oldest_pending_step_covers_late_receipts_and_the_residual():
    connection = Connection()
    sender, bound = connection.sender, connection.context.config.sync.staleness_bound
    for step in 10, 11:
        sender.queue_message(EndMarker(0, step), [connection.encode_row(1, step - bound)])
    assert sender.find_oldest_pending_step(12) == 10 - bound
    sender.handle_receipt(Receipt(0, 10, 1, [], 0, 10))
    sender.handle_receipt(Receipt(0, 11, 1, [0], 0, 11))
    assert sender.find_oldest_pending_step(12) == 11 - bound
    sender.queue_message(EndMarker(0, 12), [])
    assert sender.find_oldest_pending_step(13) == 12 - bound


def test_late_workers_private_rows_stay_in_their_step_after_an_early_private_message():
    connection = Connection()
    sender, marker = connection.sender, EndMarker(0, 0, later_stages=[Stage.PRIVATE])
    sender.queue_message(marker, [connection.encode_row(10, 0)])
    sender.queue_message(EndMarker(0, 0, stage=Stage.PRIVATE), [connection.encode_row(11, 0)])
    sender.amend_message(marker, [connection.encode_row(12, 0)])
    assert connection.close_step(0, []) == {10: 1, 12: 1}


def test_repeated_first_message_announces_no_stage_that_has_a_receipt():
    connection = Connection()
    sender, marker = connection.sender, EndMarker(0, 0, later_stages=[Stage.PRIVATE])
    sender.queue_message(marker, [connection.encode_row(10, 0)])
    sender.queue_message(EndMarker(0, 0, stage=Stage.PRIVATE), [connection.encode_row(11, 0)])
    connection.take_traffic()
    sender.handle_receipt(Receipt(0, 0, 1, [], 0, 0, Stage.PRIVATE))
    connection.reconnect_sender()
    assert [item.later_stages for item in connection.take_traffic()[1]] == [[]]


def test_late_message_requests_no_step_that_a_worker_will_push():
    """A request would close that step at an aggregator whose workers are about to rejoin."""
    context = Connection().context
    worker = Sender(Peer(b"w" * 16, ("", 0), "worker", 0, "a"), 5, True)
    receiver = Mock(open_step=5, has_joined_messages=True, senders={worker.peer.peer_id: worker})
    clients = ClientTable(context, 0, receiver, Mock(), Mock())
    clients.request_steps = Mock()
    clients.request_step_for_late_messages()
    clients.request_steps.assert_not_called()
    worker.stop_step = 5
    clients.request_step_for_late_messages()
    clients.request_steps.assert_called_once_with(6)


def test_empty_message_of_a_restarted_relay_is_logged_apart_from_its_predecessor():
    messages = [
        SealedMessage(Peer(bytes([count] * 16), ("", 0), "relay", 0, "a"), marker, [], count, 0)
        for count in (0, 2)
        for marker in [EndMarker(0, 3, chunk_count=count, worker_count=count)]
    ]
    groups = group_messages(messages)
    assert [(item.senders, item.sent_chunk_count) for item in groups] == [
        ([(0, 0)], 0),
        ([(0, 0)], 2),
    ]


def test_subscription_starts_the_timer_of_a_moved_shard():
    context = Connection().context
    sync = context.config.sync.model_copy(update={"step_deadline_ms": 200})
    context.config = context.config.model_copy(update={"sync": sync})
    service = Service(context, 0, "shard", 5, DenseCopy(context, [0]), None)
    service.clients.set_clients([context.identity], ())
    request = Subscribe(0, context.identity, 5, None, 0)
    service.handle_request(context.identity.peer_id, request, 1.0)
    timer = service.receiver.rule.timer
    assert timer.expiry_time == 1.0 + timer.timeout_s < 1.2
