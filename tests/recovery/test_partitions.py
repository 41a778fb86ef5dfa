"""One-way and two-way partitions, injected by the fault layer."""

import time

import pytest

from tests.launcher.scripts import create_script
from tests.recovery.support import (
    EXACT,
    assert_no_saved_step_lost,
    assert_states_match_reference,
    hold_worker,
    isolate,
    set_faults,
    start_holdable_job,
    stop_job,
    wait_for_generation,
    wait_for_next_checkpoint,
    wait_for_next_event,
    wait_for_placement,
    write_job,
)
from tests.support.scripts import STOP_AT_MARKER

NO_DETOURS = {"transport.reroute": False}
CUT_SITE_LINK = [
    {"source": f"site:{source}", "destination": f"site:{destination}", "drop": 1.0}
    for source, destination in ("ab", "ba")
]


def test_worker_that_restarts_behind_a_cut_site_link_joins_again(jobs):
    job = jobs.start_job(write_job(jobs, EXACT | {"cluster.failure_timeout_s": 10}))
    wait_for_next_checkpoint(job)
    set_faults(jobs, job, CUT_SITE_LINK)
    job.wait_for_event("route_changed", node="worker:1", peer="coordinator:0")
    start = time.time()
    job.signal_node("worker:1")
    wait_for_next_event(job, "node_joined", start, name="worker:1")
    wait_for_next_checkpoint(job)
    stop_job(job)
    assert_states_match_reference(job)


def test_job_finishes_exactly_through_a_third_site_after_a_site_link_is_cut(jobs):
    settings = {"cluster.failure_timeout_s": 10, "job.step_count": 400}
    rules = [rule | {"start_s": 0.1} for rule in CUT_SITE_LINK]
    job = jobs.run_job(write_job(jobs, EXACT | settings), faults=rules)
    assert job.read_events("node_lost") == []
    assert len(job.read_events("generation_started")) == 1
    assert job.read_events("checkpoint_saved")[-1]["step"] == 400
    for source, peer in ("server:0", "server:1"), ("worker:1", "coordinator:0"):
        assert job.read_events("route_changed", node=source, peer=peer, forwarder="server:2")
    assert_states_match_reference(job)


@pytest.mark.parametrize(
    ("source", "destination"),
    [("server:2", "*"), ("*", "server:2"), ("coordinator", "server:2"), ("server:0", "server:2")],
)
def test_shard_leaves_a_partitioned_server_and_returns(jobs, source, destination):
    settings = {} if "*" in (source, destination) else NO_DETOURS
    job = jobs.start_job(write_job(jobs, EXACT | settings))
    start = wait_for_next_checkpoint(job)["time"]
    set_faults(jobs, job, [{"source": source, "destination": destination, "drop": 1.0}])
    wait_for_generation(job, {0, 1}, start)
    set_faults(jobs, job, [])
    wait_for_placement(job, {0, 1, 2}, start)
    stop_job(job)
    assert_states_match_reference(job)


def test_worker_without_a_path_to_its_server_stays_out_until_the_path_returns(jobs):
    job = start_holdable_job(jobs, NO_DETOURS)
    wait_for_next_checkpoint(job)
    with hold_worker(jobs, job, 1):
        set_faults(jobs, job, [{"source": "worker:1", "destination": "server:1", "drop": 1.0}])
        lost = job.wait_for_event("node_lost")
    wait_for_next_event(job, "checkpoint_saved", time.time() + 15)
    set_faults(jobs, job, [])
    wait_for_next_event(job, "worker_step", node="worker:1")
    stop_job(job)
    assert lost["reason"] == "worker:1 cannot reach server:1"
    assert job.read_events("node_lost") == [lost]
    assert len(job.read_events("generation_started")) == 1
    assert_no_saved_step_lost(job)


def test_job_finishes_although_a_worker_never_regains_the_path_to_a_server(jobs):
    script = create_script(in_step=f"time.sleep(0.05)\n{STOP_AT_MARKER}")
    settings = {"cluster.worker_count": 2, "cluster.shard_count": 2, "transport.host_relay": False}
    settings |= NO_DETOURS | {"cluster.stall_timeout_s": 120}
    job = jobs.start_job(jobs.write_job(script, settings))
    job.wait_for_step(5)
    set_faults(jobs, job, [{"source": "server:1", "destination": "worker:1", "drop": 1.0}])
    job.wait_for_event("node_lost", name="worker:1")
    (jobs.directory / "finish").touch()
    job.wait_for_exit()
    assert job.read_events("generation_started")[-1]["shard_servers"] == [0, 0]
    assert job.load_model()["weight"].min() >= 5


def test_workers_replace_a_relay_without_a_path_to_its_server(jobs):
    settings = {"cluster.sites": ["a"], "transport.host_relay": True}
    job = jobs.start_job(write_job(jobs, EXACT | NO_DETOURS | settings))
    wait_for_next_checkpoint(job)
    set_faults(jobs, job, [{"source": "relay", "destination": "server:1", "drop": 1.0}])
    lost = job.wait_for_event("node_lost")
    set_faults(jobs, job, [])
    wait_for_next_checkpoint(job)
    stop_job(job)
    assert "its relay cannot reach server:1" in lost["reason"]
    assert_states_match_reference(job)


def test_training_continues_without_an_isolated_site(jobs):
    job = jobs.start_job(write_job(jobs, {"cluster.shard_count": 6}))
    start = wait_for_next_checkpoint(job)["time"]
    set_faults(jobs, job, isolate("site:c"))
    wait_for_generation(job, {0, 1, 2, 3}, start)
    wait_for_next_event(job, "worker_step", node="worker:0", partition=2)
    set_faults(jobs, job, [])
    wait_for_placement(job, set(range(6)), start)
    wait_for_next_event(job, "worker_step", node="worker:2")
    stop_job(job)
    assert_no_saved_step_lost(job)


@pytest.mark.parametrize("rule", isolate("coordinator"), ids=["outbound", "inbound"])
def test_isolated_coordinator_evicts_nobody(jobs, rule):
    job = jobs.start_job(write_job(jobs, EXACT))
    wait_for_next_checkpoint(job)
    set_faults(jobs, job, [rule])
    wait_for_next_event(job, "step_closed", time.time() + 12)
    set_faults(jobs, job, [])
    wait_for_next_checkpoint(job)
    stop_job(job)
    assert len(job.read_events("process_started")) == 7
    assert len(job.read_events("generation_started")) == 1
    assert_states_match_reference(job)


@pytest.mark.parametrize("destination", ["coordinator", "coordinator:0", "site:a"])
def test_rule_for_the_coordinator_or_its_site_drops_heartbeats(jobs, destination):
    job = jobs.start_job(write_job(jobs, NO_DETOURS))
    job.wait_for_step(1)
    set_faults(jobs, job, [{"source": "worker:2", "destination": destination, "drop": 1.0}])
    lost = job.wait_for_event("node_lost", timeout_s=60)
    assert lost["name"] == "worker:2" and "heartbeat" in lost["reason"]


def test_rule_selects_a_server_without_a_shard(jobs):
    job_file = write_job(jobs, {"cluster.server_count": 4, "job.step_count": 5})
    job = jobs.run_job(job_file, faults=[{"destination": "server:3", "duplicate": 1.0}])
    assert job.get_report()["fault_counts"]["duplicated"] > 0
