"""Real processes: a bad link or worker is named, and no healthy one is."""

from pathlib import Path

import pytest

SCRIPT = Path(__file__).with_name("dense_script.py")
LOSS_LIMIT = 0.125
SETTINGS = {
    "job.step_count": 400,
    "cluster.worker_count": 6,
    "cluster.shard_count": 3,
    "cluster.sites": ["a", "b", "c"],
    "cluster.failure_timeout_s": 30,
    "sync.loss_limit": LOSS_LIMIT,
    "transport.host_relay": False,  # Each worker is a sender on the lossy links.
}
NO_DETOURS = {"transport.reroute": False}

with_and_without_aggregation = pytest.mark.parametrize("aggregation", [True, False])


def run_job(jobs, aggregation: bool, faults: list[dict], settings: dict | None = None):
    settings = SETTINGS | {"sync.aggregation": aggregation} | (settings or {})
    job = jobs.run_job(jobs.write_job(SCRIPT, settings), faults=faults)
    closed_steps = job.read_events("step_closed")
    aggregated = [event for event in closed_steps if event["hop"] == "aggregator"]
    assert all(len(event["sites"]) == 1 for event in aggregated) == (
        aggregation or len(settings["cluster.sites"]) == 1
    )
    for event in closed_steps:
        # A relay waits for half of its workers. The next hop applies the loss limit to the others.
        limit = 0.5 if event["hop"] == "relay" else settings["sync.loss_limit"]
        for site in event["sites"]:
            assert site["missing"] <= limit * site["expected"], event
    job.verify_logs()
    return job, job.get_report()


def get_delayed_links(job) -> set[tuple[str, int]]:
    events = job.read_events("step_delayed", cause="loss")
    return {(event["source_site"], event["shard"]) for event in events}


def get_degraded_links(job) -> set[tuple[str, str, int]]:
    return {(e["source"], e["destination"], e["shard"]) for e in job.read_events("link_degraded")}


def get_findings(report: dict) -> list[tuple[str, str]]:
    return [(finding["subject"], finding["cause"]) for finding in report["bias_findings"]]


@with_and_without_aggregation
def test_link_that_drops_15_percent_of_a_shards_traffic(jobs, aggregation):
    faults = [
        {"destination": f"server:{index}", "drop": drop}
        for index, drop in enumerate((0.02, 0.02, 0.15))
    ]
    job, report = run_job(jobs, aggregation, faults)
    assert get_delayed_links(job) >= {(site, 2) for site in "abc"}
    assert get_degraded_links(job) >= {(f"site:{site}", "server:2", 2) for site in "abc"}
    links = [(link["source"], link["destination"]) for link in report["degraded_links"]]
    assert links == [(f"site:{site}", "server:2") for site in "abc"]
    assert get_findings(report) == [("server:2", "network_loss")]
    fractions = [shard["missing_fraction"] for shard in report["shards"]]
    assert fractions == pytest.approx([0.02, 0.02, 0.15], abs=0.015)
    assert "warning: link site:a -> server:2 (shard 2)" in job.read_output()


@with_and_without_aggregation
def test_link_that_drops_27_percent_from_one_site(jobs, aggregation):
    faults = [{"source": "site:a", "destination": "server:2", "drop": 0.27}]
    job, report = run_job(jobs, aggregation, faults, {"job.step_count": 150} | NO_DETOURS)
    assert report["shards"][2]["missing_fraction"] < LOSS_LIMIT
    assert get_delayed_links(job) == {("a", 2)}
    assert get_degraded_links(job) == {("site:a", "server:2", 2)}
    assert get_findings(report) == [("site:a -> server:2", "network_loss")]
    assert "warning: link site:a -> server:2 (shard 2)" in job.read_output()


@with_and_without_aggregation
def test_uniform_10_percent_loss_names_nobody(jobs, aggregation):
    job, report = run_job(jobs, aggregation, [{"drop": 0.1}])
    assert report["delayed_step_count"] > 0
    assert (report["degraded_links"], report["bias_findings"]) == ([], [])
    assert report["verdict"]["level"] == "good"
    assert "warning" not in job.read_output()


@with_and_without_aggregation
@pytest.mark.parametrize(
    ("rule", "expected_subject"),
    [
        ({"source": "site:a", "destination": "server:2"}, "site:a -> server:2"),
        ({"source": "worker:3"}, "worker:3"),
        ({"source": "site:c"}, "site:c"),
    ],
)
def test_loss_below_the_limit_is_named(jobs, aggregation, rule, expected_subject):
    settings = {"job.step_count": 200} | (NO_DETOURS if "destination" in rule else {})
    job, report = run_job(jobs, aggregation, [rule | {"drop": 0.08}], settings)
    assert report["degraded_links"] == []
    assert get_findings(report) == [(expected_subject, "network_loss")]
    final_summary = job.read_output().partition("Finished 200 steps")[2]
    assert f"warning: {expected_subject} delivered only" in final_summary


def test_relays_are_not_compared_with_the_lossless_workers_behind_them(jobs):
    settings = {"job.step_count": 100, "transport.host_relay": True}
    job, report = run_job(jobs, True, [{"drop": 0.08}], settings)
    assert job.read_events("step_closed", hop="relay")
    assert report["bias_findings"] == []


def test_share_of_a_lossy_worker_counts_each_chunk_once(jobs):
    _, report = run_job(jobs, False, [{"source": "worker:3", "drop": 0.6}], {"job.step_count": 80})
    shares = {finding["subject"]: finding["applied_share"] for finding in report["bias_findings"]}
    assert shares["worker:3"] == pytest.approx(0.4, abs=0.03)


def test_slow_worker_is_named_and_causes_no_bias(jobs):
    settings = {"job.arguments": ["4"], "cluster.sites": ["a"], "sync.loss_limit": 0.25}
    job, report = run_job(jobs, False, [{"drop": 0.02}], settings | {"sync.step_deadline_ms": 300})
    assert job.read_events("step_delayed", cause="computing_workers", absent_senders=["worker:4"])
    assert get_findings(report) == [] and report["skipped_batch_count"] == 0
    assert report["degraded_links"] == []


SMALL_SOCKET_BUFFER = """
import socket
from ltps.logs.event_log import EventWriter

sockets, bind, set_node_name = [], socket.socket.bind, EventWriter.set_node_name

def record_socket(self, address):
    sockets.append(self)
    bind(self, address)

def shrink_buffer(self, name):
    if name == "server:1":
        sockets[-1].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    set_node_name(self, name)

socket.socket.bind, EventWriter.set_node_name = record_socket, shrink_buffer
"""


def test_full_socket_buffer_is_named_as_overflow(jobs, tmp_path, monkeypatch):
    """server:1 grants credit for more datagrams than its receive buffer holds."""
    (tmp_path / "sitecustomize.py").write_text(SMALL_SOCKET_BUFFER)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    _, report = run_job(jobs, False, [], {"job.step_count": 150})
    assert get_findings(report) == [("server:1", "socket_overflow")]
