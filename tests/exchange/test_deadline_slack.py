"""A step that waits for a late worker leaves the rest of its deadline to repairs and the pull."""

import dataclasses

import pytest

from ltps.exchange.client.upstream import Upstream
from ltps.exchange.wire.payloads import FIRST_TILE
from tests.exchange.test_late_workers import TOPOLOGIES, WORKLOAD, delay_method, run_job

MAX_WAIT_MS = 20
RELAY_SETTINGS = TOPOLOGIES["relays"] | {"job.step_count": 14}


def list_closed_steps(result, hop, step):
    records = result.get_records("step_closed")
    return [record for record in records if (record["hop"], record["step"]) == (hop, step)]


def test_private_rows_do_not_wait_for_the_version_of_a_step_that_the_timer_closes(monkeypatch):
    """Worker 3 catches up, and reads rows on demand that need the private stage."""
    delay_method(monkeypatch, "_push_gradient", lambda script: script._next_step == 7, 0.3)
    result = run_job(RELAY_SETTINGS | {"sync.staleness_bound": 2, "sync.aggregation": False})
    records = [item for step in (7, 8, 9) for item in list_closed_steps(result, "shard", step)]
    times_ms = [record["private_stage_ms"] for record in records]
    assert max(times_ms) < MAX_WAIT_MS / 2


@pytest.mark.parametrize("topology", ["aggregators", "relays"])
def test_private_rows_do_not_wait_for_a_read_that_waits_for_them(topology):
    """Every fourth step reads a row that was not announced."""
    settings = TOPOLOGIES[topology] | {"job.step_count": 14}
    result = run_job(settings, workload=dataclasses.replace(WORKLOAD, lag_factors={}))
    waits_ms = [item["wait_ms"] for item in result.get_records("worker_step") if item["step"] > 2]
    assert max(waits_ms) < MAX_WAIT_MS


def test_relay_forwards_a_gradient_at_the_staleness_bound_before_its_timer_expires(monkeypatch):
    """Worker 3 catches up: its gradient of step 6 arrives in step 7, which it misses too."""
    delay_method(monkeypatch, "_push_gradient", lambda script: script._next_step == 5, 1)
    workload = dataclasses.replace(WORKLOAD, compute_s=0.1)
    send_gradient, messages = Upstream.send_gradient, []

    def record_message(upstream, step, bucket, rows, description, provenance):
        if upstream.context.identity.name == "relay:2" and bucket == FIRST_TILE:
            messages.append((step, provenance.is_last))
        send_gradient(upstream, step, bucket, rows, description, provenance)

    monkeypatch.setattr(Upstream, "send_gradient", record_message)
    run_job(RELAY_SETTINGS | {"sync.staleness_bound": 1}, workload=workload)
    first_messages = [item for item in messages if item[0] in (6, 7)][:3]
    assert first_messages == [
        (6, False),
        (6, True),
        (7, False),
    ]
