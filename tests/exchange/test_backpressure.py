"""A worker whose uplink cannot carry its gradients, on the simulated clock."""

from ltps.link.endpoint import Endpoint
from ltps.simulation import Scenario, create_config, run_scenario
from ltps.simulation.workload import WorkloadOptions


def test_slow_uplink_skips_steps_instead_of_queueing_stale_gradients(monkeypatch):
    add_peer = Endpoint.add_peer

    def add_peer_and_limit_rate(endpoint, peer):
        add_peer(endpoint, peer)
        if endpoint.identity and endpoint.identity.name == "worker:1":
            endpoint.tables.paths["send_scheduler"]["max_rate"] = 600e3

    monkeypatch.setattr(Endpoint, "add_peer", add_peer_and_limit_rate)
    settings = {
        "job.step_count": 100,
        "cluster.worker_count": 4,
        "cluster.sites": ["a"],
        "sync.step_deadline_ms": 80,
        "sync.loss_limit": 0.4,
    }
    workload = WorkloadOptions(compute_s=0.05, counter_rows_per_step=300)
    result = run_scenario(Scenario(config=create_config(settings), workload=workload))
    accounts = [
        record["account"]
        for record in result.get_records("worker_step")
        if record["node"] == "worker:1"
    ]
    # The oracle does not know of the rate limit; `ltps verify` must find the cause in the logs.
    assert [text for text in result.violations if "missed the deadline" not in text] == []
    assert 30 < len(accounts) < 90
    assert max(account["pending"] for account in accounts) < 5 * accounts[0]["computed"]
    assert accounts[-1]["discarded"] < 0.1 * accounts[-1]["computed"]
