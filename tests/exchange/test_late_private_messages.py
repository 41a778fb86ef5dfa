"""Private rows that miss their stage join the next step, as critical rows."""

from collections import Counter

import pytest
from ltps.exchange.push.inbox import Inbox
from ltps.exchange.wire.chunks import KIND, MESSAGE_ID, ORIGIN_STEP, ChunkKind, Stage, read_field
from ltps.exchange.wire.outbox import Outbox

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Scenario, create_config, run_scenario

SETTINGS = {
    "job.step_count": 40,
    "cluster.worker_count": 4,
    "cluster.sites": ["a"],
    "sync.loss_limit": 1.0,
}


@pytest.mark.parametrize("has_relays", [False, True])
def test_lost_private_chunks_join_a_critical_message(monkeypatch, has_relays):
    add_chunks, residual_counts = Outbox.add_chunks, Counter()

    def record_residuals(outbox, peer_id, chunks, *arguments, **options):
        fields = (read_field(chunks, field) for field in (KIND, MESSAGE_ID, ORIGIN_STEP))
        for kind, step, origin_step in zip(*fields, strict=True):
            residual_counts[kind, origin_step < step] += 1
        add_chunks(outbox, peer_id, chunks, *arguments, **options)

    monkeypatch.setattr(Outbox, "add_chunks", record_residuals)
    settings = {"transport.error_correction": False, "transport.host_relay": has_relays}
    result = run_scenario(
        Scenario(config=create_config(SETTINGS | settings), rules=[FaultRule(drop=0.15)])
    )
    assert result.violations == []
    assert residual_counts[ChunkKind.PRIVATE_GRADIENT, False] > 100
    assert residual_counts[ChunkKind.PRIVATE_GRADIENT, True] == 0
    assert residual_counts[ChunkKind.GRADIENT, True] > 10


def test_private_message_joins_the_open_step_with_its_late_critical_message(monkeypatch):
    seal_message, late_messages = Inbox.seal_message, []

    def record_seal(inbox, message, open_step):
        sealed = seal_message(inbox, message, open_step)
        if message.stage == Stage.PRIVATE and message.step < open_step:
            late_messages.append((message.step, sealed.marker.chunk_count - sealed.accepted_count))
        return sealed

    def end_late(inbox, message, time):
        is_late = (message.sender.peer.index, message.step) == (0, 20)
        schedule_end(inbox, message, time + 0.2 * is_late)

    schedule_end = Inbox._schedule_end
    monkeypatch.setattr(Inbox, "seal_message", record_seal)
    monkeypatch.setattr(Inbox, "_schedule_end", end_late)
    result = run_scenario(Scenario(config=create_config(SETTINGS | {"sync.step_deadline_ms": 200})))
    assert result.violations == []
    assert set(late_messages) == {(20, 0)}


@pytest.mark.parametrize(("late_count", "is_awaited"), [(3, False), (8, True)])
def test_late_private_messages_count_toward_the_loss_limit_by_their_size(
    monkeypatch, late_count, is_awaited
):
    seal_message, schedule_end, steps = Inbox.seal_message, Inbox._schedule_end, set()

    def is_late(message):
        is_selected = (message.step, message.stage) == (20, Stage.PRIVATE)
        return is_selected and message.sender.peer.index < late_count

    def record_seal(inbox, message, open_step):
        if is_late(message):
            steps.add(open_step)
        return seal_message(inbox, message, open_step)

    def end_late(inbox, message, time):
        schedule_end(inbox, message, time + 0.3 * is_late(message))

    monkeypatch.setattr(Inbox, "seal_message", record_seal)
    monkeypatch.setattr(Inbox, "_schedule_end", end_late)
    settings = {
        "cluster.worker_count": 16,
        "sync.loss_limit": 0.125,
        "sync.step_deadline_ms": 600,
        "transport.host_relay": False,
    }
    result = run_scenario(Scenario(config=create_config(SETTINGS | settings)))
    assert result.violations == []
    assert (min(steps) == 20) == is_awaited
