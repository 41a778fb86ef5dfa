import pytest
from ltps.exchange.push.inbox import IncomingMessage, Sender
from ltps.exchange.push.loss_limit import enforce_loss_limit, measure_site
from ltps.exchange.wire.chunks import Stage

from ltps.config.schema import SyncSection
from ltps.exchange.wire.messages import EndMarker
from ltps.link.interfaces import Peer
from tests.exchange.support import create_context


def create_relay(step, chunk_counts, worker_count):
    sender = Sender(Peer(b"", ("", 0), "relay", 0, "a"), 0, True)
    for chunk_count in chunk_counts:
        stream = sender.streams[Stage.FIRST]
        message = stream.messages[step] = IncomingMessage(sender, step, end_time=0)
        message.marker = EndMarker(0, step, worker_count=worker_count, chunk_count=chunk_count)
        stream.record_marker(message, chunk_count)
    return sender


@pytest.mark.parametrize(("previous_chunk_count", "expected"), [(1, 16), (20, 20)])
def test_absent_sender_counts_by_at_least_its_workers_share(previous_chunk_count, expected):
    senders = [
        create_relay(5, [8], 2),
        create_relay(5, [8], 2),
        create_relay(4, [previous_chunk_count], 4),
    ]
    assert measure_site("a", senders, 5).counts.absent == expected


@pytest.mark.parametrize(
    ("chunk_counts", "expected"), [([9, 9, 20], 9), ([9, 0], 9), ([9] + [20] * 16, 20)]
)
def test_absent_sender_counts_without_its_recent_residuals(chunk_counts, expected):
    senders = [create_relay(5, [8], 1), create_relay(4, chunk_counts, 1)]
    assert measure_site("a", senders, 5).counts.absent == expected


@pytest.mark.parametrize(("worker_count", "expected"), [(0, "absent_senders"), (2, None)])
def test_residuals_alone_do_not_close_a_step_without_the_sites_workers(worker_count, expected):
    present = create_relay(5, [8], worker_count)
    present.get_ended_message(5).collector.chunk_count = 8
    status = measure_site("a", [present, create_relay(4, [], 2)], 5)
    assert (
        enforce_loss_limit(status, SyncSection(loss_limit=0.6), create_context().assignment, None)
        == expected
    )
