"""What a bucket may lack when it closes, and that the rest is applied once."""

import numpy as np
import pytest

from ltps.exchange.wire.payloads import FIRST_TILE, PRIVATE, SHARED
from ltps.logs.exchange_events import StepClosed, StepDelayed
from tests.exchange.scripted_server import BUCKETS, DEADLINE_S, ROW_COUNT, ScriptedServer


def closes_step(server):
    """Return whether step 1 is applied once its timers have expired."""
    server.advance_clock(2 * DEADLINE_S)
    return server.version == 2


def list_delays(server, hop="aggregator"):
    return [(item.cause, item.absent_senders) for item in server.list_events(StepDelayed, hop)]


@pytest.mark.parametrize(("relay_count", "is_within_limit"), [(2, False), (7, False), (8, True)])
def test_absent_relay_counts_by_its_workers(relay_count, is_within_limit):
    server = ScriptedServer([8] * relay_count, loss_limit=0.125)
    server.push_step(server.clients[1:], 1)
    assert closes_step(server) == is_within_limit
    assert is_within_limit or list_delays(server) == [("absent_senders", ["relay:0"])]


@pytest.mark.parametrize(("sizes", "is_within_limit"), [([4, 2, 2], False), ([2, 2, 4], True)])
def test_absent_relay_counts_by_its_own_size(sizes, is_within_limit):
    server = ScriptedServer(sizes, loss_limit=0.35)
    server.push_step(server.clients[1:], 1)
    assert closes_step(server) == is_within_limit


@pytest.mark.parametrize("has_relay", [False, True])
@pytest.mark.parametrize(
    ("worker_count", "late_count", "loss_limit", "is_within_limit"),
    [(2, 1, 0.5, True), (20, 7, 0.35, True), (20, 8, 0.35, False), (8, 1, 0.125, True)],
)
def test_late_workers_count_by_their_exact_share(
    has_relay, worker_count, late_count, loss_limit, is_within_limit
):
    server = ScriptedServer(
        [worker_count] if has_relay else [1] * worker_count, loss_limit=loss_limit
    )
    if has_relay:
        server.push_step(server.clients, 1, late_count=late_count)
    else:
        server.push_step(server.clients[late_count:], 1)
    assert closes_step(server) == is_within_limit


def test_site_without_any_gradient_closes_no_step_at_any_limit():
    server = ScriptedServer([1, 1], remote_size=2, loss_limit=1.0)
    server.push_step(server.clients[:2], 1)
    assert not closes_step(server)
    assert list_delays(server, "shard") == [("absent_senders", ["server:2"])]


@pytest.mark.parametrize("bucket", [FIRST_TILE, PRIVATE])
def test_later_bucket_waits_for_a_further_absent_worker(bucket):
    server = ScriptedServer([1] * 4, loss_limit=0.25)
    server.push_step(server.clients[2:], 1)
    server.push_step(server.clients[1:2], 1, [item for item in BUCKETS if item != bucket])
    assert not closes_step(server)
    server.push_step(server.clients[1:2], 1, [bucket])
    assert closes_step(server)


def test_worker_that_misses_every_bucket_counts_as_omitted_once():
    server = ScriptedServer([1] * 10, loss_limit=0.125)
    for step in range(1, 17):
        server.advance_clock(0.1)
        server.push_step(server.clients, step)
    server.push_step(server.clients[1:], 17)
    server.advance_clock(DEADLINE_S / 2)
    (site,) = server.list_events(StepClosed)[17].sites
    assert (site.omitted_senders, site.omitted_worker_fraction) == (["worker:0"], 0.1)


@pytest.mark.parametrize("bucket", BUCKETS)
@pytest.mark.parametrize(("lost_count", "is_within_limit"), [(9, True), (12, False)])
def test_rest_of_a_partial_message_joins_the_next_step(bucket, lost_count, is_within_limit):
    server = ScriptedServer([1], loss_limit=0.25)
    server.push_step(server.clients, 1, [item for item in BUCKETS if item != bucket])
    server.push_step(server.clients, 1, [bucket], lost_count=lost_count)
    server.advance_clock(0.3 * DEADLINE_S)
    assert server.version == 1
    assert closes_step(server) == is_within_limit
    values = server.read_values(bucket)
    assert set(values) <= {0, 1}
    assert 0.75 <= values.mean() < 1 if is_within_limit else not values.any()
    server.push_step(server.clients, 1, [bucket])
    assert not is_within_limit or np.array_equal(server.read_values(bucket), values)
    server.push_step(server.clients, 2, value=0)
    assert server.read_values(bucket).tolist() == [1] * ROW_COUNT


@pytest.mark.parametrize("bucket", BUCKETS)
@pytest.mark.parametrize("has_deadline", [False, True])
@pytest.mark.parametrize("needs_complete_steps", [False, True])
def test_lost_chunks_are_awaited_beyond_the_timer_only_by_complete_steps_without_a_deadline(
    bucket, has_deadline, needs_complete_steps
):
    server = ScriptedServer([1], step_deadline_ms=1000 if has_deadline else None)
    for step in range(1, 22):  # The automatic timer needs 20 intervals.
        server.advance_clock(0.1)
        server.push_step(server.clients, step, needs_complete_steps=needs_complete_steps)
    server.push_step(server.clients, 22, [bucket], lost_count=1)
    server.push_step(server.clients, 22, [item for item in BUCKETS if item != bucket])
    server.advance_clock(10)
    assert server.version == (22 if needs_complete_steps and not has_deadline else 23)


@pytest.mark.parametrize(
    ("upstream_omission", "lost_count", "is_within_limit"),
    [
        ({"late_count": 1}, 4, True),
        ({"late_count": 1}, 8, False),
        ({"lost_fraction": 0.125}, 4, True),
        ({"lost_fraction": 0.125}, 8, False),
        ({}, 8, True),
    ],
)
def test_owner_omits_only_what_the_aggregator_has_left_of_the_limit(
    upstream_omission, lost_count, is_within_limit
):
    server = ScriptedServer([1], remote_size=8, loss_limit=0.25)
    worker, aggregator = server.clients
    server.push_step([worker], 1)
    server.push_step([aggregator], 1, lost_count=lost_count, **upstream_omission)
    assert closes_step(server) == is_within_limit


@pytest.mark.parametrize(("lost_count", "is_within_limit"), [(9, True), (12, False)])
def test_limit_holds_for_each_site_of_a_shared_aggregator(lost_count, is_within_limit):
    """Site a has a complete message too, which halves its missing fraction."""
    server = ScriptedServer([1], remote_size=8, is_shared=True, loss_limit=0.25)
    worker, aggregator = server.clients
    server.push_step([worker], 1)
    server.push_step([aggregator], 1, lost_count=lost_count)
    assert closes_step(server) == is_within_limit
    assert server.read_values(SHARED).max() == 2 * is_within_limit


@pytest.mark.parametrize(("lost_count", "is_within_limit"), [(9, True), (12, False)])
def test_limit_holds_for_the_site_of_a_spare_with_another_sites_partition(
    monkeypatch, lost_count, is_within_limit
):
    """Both sites have aggregators, and the worker in site b trains a partition of site a."""
    monkeypatch.setattr("ltps.exchange.hop.loss_limit.create_site_masks", lambda _: {"a": 0b11})
    server = ScriptedServer([1], remote_size=1, loss_limit=0.25)
    monkeypatch.setattr("ltps.exchange.topology.Topology.has_aggregators", lambda *_: True)
    worker, aggregator = server.clients
    server.push_step([worker], 1)
    server.push_step([aggregator], 1, lost_count=lost_count)
    assert closes_step(server) == is_within_limit


def test_late_gradients_do_not_raise_the_limit():
    server = ScriptedServer([1] * 4, loss_limit=0.25)
    server.push_step(server.clients[1:], 1)
    assert closes_step(server)
    server.push_step(server.clients[:1], 1)
    server.push_step(server.clients[2:], 2)
    server.advance_clock(2 * DEADLINE_S)
    assert server.version == 2


@pytest.mark.parametrize(
    ("unread_count", "substitutes", "is_within_limit"),
    [(0, {}, True), (2, {}, False), (2, {"worker:1": 2}, True), (2, {"worker:0": 2}, False)],
)
def test_unread_partitions_share_the_limit_unless_a_present_worker_reads_them(
    unread_count, substitutes, is_within_limit
):
    server = ScriptedServer([1] * 4, unread_count=2, loss_limit=0.35)
    server.update_assignment(unread_count=unread_count, substitutes=substitutes)
    server.push_step(server.clients[1:], 1)
    assert closes_step(server) == is_within_limit


def test_lost_worker_that_is_absent_and_unread_counts_once():
    server = ScriptedServer([1] * 4, loss_limit=0.25)
    server.update_assignment(unread_count=1, lost_workers=server.clients[:1])
    server.push_step(server.clients[1:], 1)
    assert closes_step(server)


def test_evicted_worker_counts_against_its_own_site_until_every_server_knows():
    server = ScriptedServer([1] * 4, remote_size=12, loss_limit=0.4)
    workers = server.exchange.assignment.workers
    server.update_assignment(workers=workers[1:], unread_count=1, lost_workers=workers[:1])
    server.push_step(server.clients[2:], 1)
    assert not closes_step(server)
    server.update_assignment(lost_workers=[])
    assert closes_step(server)


@pytest.mark.parametrize("needs_complete_steps", [False, True])
@pytest.mark.parametrize(("exited_count", "expected_version"), [(1, 11), (2, 1)])
def test_exited_workers_count_against_the_limit_but_not_the_staleness_bound(
    exited_count, expected_version, needs_complete_steps
):
    server = ScriptedServer([1] * 4, loss_limit=0.25, staleness_bound=2)
    for worker in server.clients[:exited_count]:
        server.exchange.record_worker_exit(worker.peer_id)
    while server.version < 11 and server.now < 20 * DEADLINE_S:
        version = server.version
        server.push_step(
            server.clients[exited_count:], version, needs_complete_steps=needs_complete_steps
        )
        while server.version == version and server.now < 20 * DEADLINE_S:
            server.advance_clock(DEADLINE_S / 10)
    assert server.version == expected_version
    assert set(server.read_values(SHARED)) == {(expected_version - 1) * (4 - exited_count)}


def test_flush_waits_for_the_eviction_of_an_exited_worker():
    """Only the coordinator can tell whether a checkpoint would hold a part of its batch."""
    server = ScriptedServer([1] * 4, loss_limit=0.25)
    server.exchange.record_worker_exit(server.clients[0].peer_id)
    server.push_step(server.clients[1:], 1, is_flush=True)
    assert not closes_step(server)
    server.update_assignment(workers=server.clients[1:], unread_count=1)
    assert server.version == 2
