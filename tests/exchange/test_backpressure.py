"""A worker or relay with a slow uplink, or one that is paused, on the simulated clock."""

import pytest

from ltps.exchange.context import Context
from ltps.exchange.hop.lateness import BUDGET_FRACTION
from ltps.exchange.wire.payloads import TileValues
from ltps.link.endpoint import Endpoint
from ltps.simulation import Fault, Scenario, Simulation, create_config, run_scenario
from ltps.simulation.workload import WorkloadOptions

SENDERS = [("worker:1", "worker:1"), ("relay:2", "worker:2")]


def run_with_slow_uplink(monkeypatch, sender, worker, has_private_rows):
    """Return the result, and the accounts of `sender`."""
    add_peer, has_relays = Endpoint.add_peer, sender != worker

    def add_peer_and_limit_rate(endpoint, peer):
        add_peer(endpoint, peer)
        if endpoint.identity and endpoint.identity.name == sender:
            for remote in endpoint._remotes.values():
                remote.path["max_rate"] = 600e3

    monkeypatch.setattr(Endpoint, "add_peer", add_peer_and_limit_rate)
    settings = {
        "job.step_count": 100,
        "cluster.worker_count": 8 if has_relays else 4,
        "transport.host_relay": has_relays,
        "cluster.sites": ["a"],
        "sync.step_deadline_ms": 80,
        "sync.loss_limit": 0.4,
        "sync.prefetch_depth": 2 if has_private_rows else 0,
    }
    workload = WorkloadOptions(compute_s=0.05, counter_rows_per_step=300)
    config, host_count = create_config(settings), 4 if has_relays else 1
    result = run_scenario(Scenario(config=config, workload=workload, hosts_per_site=host_count))
    records = result.get_records("gradient_forwarded" if has_relays else "worker_step")
    return result, [record["account"] for record in records if record["node"] == sender]


@pytest.mark.parametrize(("sender", "worker"), SENDERS)
def test_private_messages_that_miss_their_bucket_are_accepted(monkeypatch, sender, worker):
    result, accounts = run_with_slow_uplink(monkeypatch, sender, worker, has_private_rows=True)
    assert [text for text in result.violations if "deadline" not in text] == []
    assert any(
        group["step"] < record["step"] and group["accepted_chunk_count"]
        for record in result.get_records("step_closed")
        for group in record["messages"]
    )
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]
    assert accounts[-1]["discarded"] == 0


@pytest.mark.parametrize(("sender", "worker"), SENDERS)
def test_slow_uplink_sets_the_pace_instead_of_queueing_stale_gradients(monkeypatch, sender, worker):
    result, accounts = run_with_slow_uplink(monkeypatch, sender, worker, has_private_rows=False)
    assert [text for text in result.violations if "missed the deadline" not in text] == []
    assert sum(record["node"] == worker for record in result.get_records("worker_step")) == 100
    assert max(step - account["oldest_pending_step"] for step, account in enumerate(accounts)) < 5
    late_steps = {
        record["step"]
        for record in result.get_records("step_closed")
        if record["hop"] == "aggregator" and record["sites"][0]["absent_senders"]
    }
    assert 0 < len(late_steps) <= 4 + BUDGET_FRACTION * 100
    assert accounts[-1]["discarded"] == 0


@pytest.mark.usefixtures("simulated_encoding")
@pytest.mark.parametrize("has_left", [False, True])
@pytest.mark.parametrize(
    ("target", "has_relays"), [("worker:2", False), ("worker:2", True), ("relay:2", True)]
)
def test_paused_client_is_sent_no_more_versions_than_the_staleness_bound(
    monkeypatch, target, has_relays, has_left
):
    settings = {
        "job.step_count": 100,
        "cluster.worker_count": 8,
        "cluster.sites": ["a"],
        "cluster.shard_count": 1,
        "cluster.failure_timeout_s": 10,
        "checkpoint.interval_s": 60,
        "transport.host_relay": has_relays,
        "sync.loss_limit": 0.4,
    }
    stop_steps = tuple(3 if has_left and index in (2, 3) else 100 for index in range(8))
    workload = WorkloadOptions(compute_s=0.02, stop_steps=stop_steps, breaks_loop=True)
    faults = [Fault("pause", target, duration_s=1.5, delay_s=0.3)]
    simulation = Simulation(
        Scenario(0, create_config(settings), workload, [], faults, hosts_per_site=4)
    )
    assert simulation.scheduler.run_until(lambda: simulation.faults.injected_faults, 10)
    (slot,), send_payload = simulation.cluster.select_slots(target), Context.send_payload
    versions, first_version = set(), simulation.highest_version

    def record_version(context, peer_id, level, header, *arguments):
        if peer_id == slot.process.endpoint.peer_id and isinstance(header, TileValues):
            versions.add(header.version)
        send_payload(context, peer_id, level, header, *arguments)

    monkeypatch.setattr(Context, "send_payload", record_version)
    simulation.scheduler.run_until(lambda: False, 1.4)
    assert len(versions) <= 4 + 2
    assert (simulation.highest_version > first_version + 20) == has_left
    assert simulation.run().violations == []
    assert max(versions) >= 100
