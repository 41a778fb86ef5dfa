"""A later stage closes without the senders that missed the first: they may wait for it in turn."""

import itertools

import msgspec
import pytest
from ltps.exchange.push.close_rule import CloseRule
from ltps.exchange.push.inbox import Inbox, IncomingMessage, Sender
from ltps.exchange.push.later_stages import LaterStages
from ltps.exchange.push.loss_limit import enforce_loss_limit, measure_site
from ltps.exchange.wire.chunks import Stage

from ltps.config.schema import SyncSection
from ltps.exchange.wire.messages import EndMarker, Receipt
from ltps.link.interfaces import Peer
from ltps.logs.exchange_events import StepClosed
from tests.exchange.support import create_context

STEP = 5
LATER_STAGES = [Stage.DENSE, Stage.PRIVATE]


def create_senders(count, role="worker"):
    return [Sender(Peer(b"", ("", 0), role, index, "a"), 0, True) for index in range(count)]


def add_message(sender, stage, chunk_count, step=STEP, **marker_fields):
    stream = sender.streams[stage]
    message = stream.messages[step] = IncomingMessage(sender, step, stage, end_time=0)
    message.marker = EndMarker(
        0, step, stage=stage, later_stages=LATER_STAGES, chunk_count=chunk_count, **marker_fields
    )
    message.collector.chunk_count = message.collector.first_transmission_count = chunk_count
    stream.record_marker(message, chunk_count)
    sender.last_ended_step = step


def find_delay_cause(status, loss_limit, **assignment_fields):
    assignment = msgspec.structs.replace(create_context().assignment, **assignment_fields)
    return enforce_loss_limit(status, SyncSection(loss_limit=loss_limit), assignment, None)


def open_later_stage(senders, stage, loss_limit):
    status = measure_site("a", senders, STEP)
    assert find_delay_cause(status, loss_limit) is None
    fields = dict.fromkeys(StepClosed.__struct_fields__) | {"sites": [status.counts]}
    stages = LaterStages(EndMarker(0, STEP), StepClosed(**fields), [status], [], False)
    stages.open_stage(stage, None, 0)
    stages.select_senders(senders)
    return stages


@pytest.mark.parametrize("stage", LATER_STAGES)
@pytest.mark.parametrize(("worker_count", "late_count", "loss_limit"), [(2, 1, 0.5), (20, 7, 0.35)])
def test_stage_closes_without_late_workers_of_any_size(stage, worker_count, late_count, loss_limit):
    for chunk_count, late_chunk_count in itertools.product(range(1, 12), (1, 40)):
        senders = create_senders(worker_count)
        for sender in senders[:late_count]:
            add_message(sender, stage, late_chunk_count, STEP - 1)
        for sender in senders[late_count:]:
            add_message(sender, Stage.FIRST, 1)
            add_message(sender, stage, chunk_count)
        status = open_later_stage(senders, stage, loss_limit).measure_site("a")
        assert status.counts.absent == late_count * (1 + chunk_count)
        assert status.counts.expected == worker_count * (1 + chunk_count)
        assert find_delay_cause(status, loss_limit) is None


def test_dense_stage_closes_without_the_late_worker_of_a_relay():
    """With few chunks, that worker counts with one, which exceeds its share of the site."""
    relays = create_senders(2, "relay")
    for stage, chunk_counts in (Stage.FIRST, (3, 4)), (Stage.DENSE, (3, 1)):
        add_message(relays[0], stage, chunk_counts[0], worker_count=4, absent_workers=["worker:0"])
        add_message(relays[1], stage, chunk_counts[1], worker_count=4)
    status = open_later_stage(relays, Stage.DENSE, 0.125).measure_site("a")
    assert find_delay_cause(status, 0.125) is None


def test_relay_that_missed_the_first_stage_stands_for_its_absent_worker_in_the_dense_stage():
    relays = create_senders(2, "relay")
    add_message(relays[0], Stage.FIRST, 1, worker_count=3)
    stages = open_later_stage(relays, Stage.DENSE, 1)
    add_message(relays[0], Stage.DENSE, 1, worker_count=3)
    add_message(relays[1], Stage.DENSE, 1, worker_count=2, absent_workers=["worker:4"])
    status = stages.measure_site("a")
    assert (status.counts.absent, status.counts.absent_senders) == (1, ["relay:1"])
    assert not status.is_awaited


@pytest.mark.parametrize("stage", LATER_STAGES)
def test_stage_closes_after_unread_partitions_have_lowered_the_limit(stage):
    senders = create_senders(4)
    for sender in senders[1:]:
        add_message(sender, Stage.FIRST, 2)
        add_message(sender, stage, 2)
    stages = open_later_stage(senders, stage, 0.35)
    fields = {"unread_count": 1, "partition_sites": ["a"] * 6}
    assert find_delay_cause(stages.first_statuses["a"], 0.35, **fields) == "absent_senders"
    assert find_delay_cause(stages.measure_site("a"), 0.35, **fields) is None


@pytest.mark.parametrize("stage", LATER_STAGES)
def test_stage_does_not_expect_a_rerouted_worker_that_starts_at_the_next_step(stage):
    senders = create_senders(3)
    for sender in senders[1:]:
        add_message(sender, Stage.FIRST, 1)
        add_message(sender, stage, 1)
    stages = open_later_stage(senders, stage, 0.35)
    senders[0].first_step = STEP + 1
    assert stages.measure_site("a").absent_senders == []


@pytest.mark.parametrize("stage", LATER_STAGES)
def test_stage_waits_for_a_further_absent_worker(stage):
    senders = create_senders(4)
    for sender in senders[1:]:
        add_message(sender, Stage.FIRST, 2)
    for sender in senders[2:]:
        add_message(sender, stage, 2)
    status = open_later_stage(senders, stage, 0.25).measure_site("a")
    assert status.is_awaited
    assert find_delay_cause(status, 0.25) == "absent_senders"


def test_worker_that_missed_both_stages_counts_as_omitted_once():
    senders, rule = create_senders(10), CloseRule(create_context(), 0, "shard", STEP)
    for sender in senders[1:]:
        add_message(sender, Stage.FIRST, 1)
        add_message(sender, Stage.DENSE, 1)
    rule.later_stages = open_later_stage(senders, Stage.DENSE, 0.125)
    (status,) = statuses = rule.measure_sites()
    rule.record_close(statuses, 0)
    assert status.counts.omitted_senders == ["worker:0"]
    assert status.counts.omitted_worker_fraction == 0.1


def test_stage_closes_if_the_aggregator_lacks_more_after_an_earlier_stage_used_the_limit():
    (aggregator,) = senders = create_senders(1, "server")
    add_message(aggregator, Stage.FIRST, 8)
    aggregator.get_ended_message(STEP).collector.chunk_count -= 1
    stages = open_later_stage(senders, Stage.PRIVATE, 0.125)
    add_message(aggregator, Stage.PRIVATE, 2, missing_fraction=0.1)
    assert find_delay_cause(stages.measure_site("a"), 0.125) is None


@pytest.mark.parametrize(("missing_count", "expected"), [(3, None), (4, "loss")])
def test_carried_chunks_do_not_raise_the_limit(missing_count, expected):
    (aggregator,) = senders = create_senders(1, "server")
    add_message(aggregator, Stage.FIRST, 17, carried_chunk_counts={STEP - 1: 4})
    aggregator.get_ended_message(STEP).collector.chunk_count -= missing_count
    status, context = measure_site("a", senders, STEP), create_context()
    sync, inbox = SyncSection(loss_limit=0.25), Inbox(context, 0)
    assert enforce_loss_limit(status, sync, context.assignment, inbox) == expected


@pytest.mark.parametrize(
    ("missing_indices", "can_close"), [(None, False), ([0], False), ([], True)]
)
def test_aggregator_omits_only_what_its_shard_has_left_of_the_limit(missing_indices, can_close):
    """Two of 8 workers lack the second half of the step, and the shard a part of the first."""
    senders, rule = create_senders(8), CloseRule(create_context(), 0, "aggregator", STEP)
    for sender in senders:
        add_message(sender, Stage.FIRST, 1)
    for sender in senders[2:]:
        add_message(sender, Stage.PRIVATE, 1)
    rule.later_stages = open_later_stage(senders, Stage.PRIVATE, 0.125)
    if missing_indices is not None:
        rule.later_stages.record_receipt(Receipt(0, STEP, 8, missing_indices, 0, STEP))
    (status,) = rule.measure_sites()
    assert (find_delay_cause(status, 0.125) is None) == can_close


def test_private_stage_waits_for_a_site_whose_size_is_unknown():
    (aggregator,) = senders = create_senders(1, "server")
    add_message(aggregator, Stage.PRIVATE, 1, STEP - 1)
    add_message(aggregator, Stage.FIRST, 20)
    status = open_later_stage(senders, Stage.PRIVATE, 0.125).measure_site("a")
    assert find_delay_cause(status, 0.125) == "absent_senders"


def test_dropped_message_makes_only_the_steps_of_its_chunks_incomplete():
    (sender,) = create_senders(1)
    add_message(sender, Stage.FIRST, 3, carried_chunk_counts={STEP - 3: 1})
    sender.get_ended_message(STEP).marker_time = 0
    assert sender.find_incomplete_steps("shard") == (STEP, {STEP - 3})
