"""Killed and paused processes of a running job."""

import contextlib
import os
import signal
import time

import pytest

from ltps.exchange.assignment import ExitCode
from tests.recovery.support import (
    EXACT,
    ROLLBACKS,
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
from tests.support.slow_steps import delay_steps


def test_finished_job_saves_its_last_step_in_two_sites_and_trains_no_further(jobs):
    job_file = write_job(jobs, {**EXACT, "job.step_count": 30})
    job = jobs.run_job(job_file)
    saved = job.read_events("checkpoint_saved")[-1]
    sites = {record["store_id"]: record["site"] for record in job.read_events("part_stored")}
    assert saved["step"] == 30
    assert all(
        len({sites[store] for store in stores}) == 2 for stores in saved["replicas"].values()
    )

    job = jobs.run_job(job_file, environment={"LTPS_RESUME": "1"})
    assert len(job.read_events("step_closed", hop="shard", shard=0)) == 30

    job = jobs.run_job(job_file, overrides={"job.step_count": 45})
    assert job.read_events("generation_started")[-1]["first_step"] == 30
    assert job.read_events("job_ended")[-1]["saved_step"] == 45
    assert_states_match_reference(job)


def test_sigterm_saves_every_step_that_preceded_it(jobs):
    job = jobs.start_job(write_job(jobs, {"checkpoint.interval_s": 3600}))
    job.wait_for_step(50)
    assert stop_job(job)["saved_step"] > 50
    assert len(job.read_events("checkpoint_saved")) == 1


def test_killed_and_paused_workers_rejoin_without_a_rollback(jobs):
    job = start_holdable_job(jobs)
    job.wait_for_step(10)
    for signal_number in (signal.SIGKILL, signal.SIGSTOP):
        start, process = time.time(), job.get_process("worker:1")
        with hold_worker(jobs, job, 1):
            os.kill(process["pid"], signal_number)
        wait_for_next_event(job, "node_lost", start, name="worker:1")
        wait_for_next_checkpoint(job)
        if signal_number == signal.SIGSTOP:
            wait_for_next_event(job, "worker_step", start, node="worker:0", partition=1)
            os.kill(process["pid"], signal.SIGCONT)
        successor = wait_for_next_event(job, "process_started", start, node="worker:1")
        job.wait_for_event("worker_step", incarnation=successor["incarnation"], partition=1)
    stop_job(job)
    assert len(job.read_events("generation_started")) == 1
    assert_no_saved_step_lost(job)


def test_paused_server_is_fenced_and_later_gets_its_shard_back(jobs):
    job = jobs.start_job(write_job(jobs, EXACT | ROLLBACKS))
    start = wait_for_next_checkpoint(job)["time"]
    pid = job.signal_node("server:0", signal.SIGSTOP)
    started = wait_for_generation(job, {1, 2}, start)
    for part in ("shard-0", "shard-1", "shard-2", "workers"):
        replicas = job.read_events("part_stored", step=started["first_step"], part=part)
        assert {"server:1", "server:2"} <= {replica["node"] for replica in replicas}
    os.kill(pid, signal.SIGCONT)
    wait_for_placement(job, {0, 1, 2}, start)
    stop_job(job)
    assert len(job.read_events("generation_started")) == 2
    assert_states_match_reference(job)


def test_pause_below_the_failure_timeout_changes_nothing(jobs):
    job = jobs.start_job(write_job(jobs, {**EXACT, "cluster.failure_timeout_s": 10}))
    job.wait_for_step(10)
    for node in ("server:1", "worker:1"):
        pid = job.signal_node(node, signal.SIGSTOP)
        time.sleep(6)
        os.kill(pid, signal.SIGCONT)
        wait_for_next_checkpoint(job)
    stop_job(job)
    assert job.read_events("node_lost") == []
    assert len(job.read_events("generation_started")) == 1
    assert_states_match_reference(job)


def test_paused_coordinator_or_host_declares_nobody_lost(jobs):
    job = jobs.start_job(write_job(jobs))
    job.wait_for_step(10)
    pid = job.signal_node("coordinator:0", signal.SIGSTOP)
    wait_for_next_event(job, "step_closed", time.time() + 8)
    os.kill(pid, signal.SIGCONT)
    wait_for_next_checkpoint(job)
    job.signal_host(signal.SIGSTOP)
    time.sleep(8)
    job.signal_host(signal.SIGCONT)
    wait_for_next_checkpoint(job)
    stop_job(job)
    assert job.read_events("node_lost") == []
    assert len(job.read_events("generation_started")) == 1


def test_simultaneous_loss_of_coordinator_server_and_worker(jobs):
    job = jobs.start_job(write_job(jobs), faults=[{"drop": 0.1}])
    start = wait_for_next_checkpoint(job)["time"]
    for node in ("coordinator:0", "server:0", "worker:0"):
        job.signal_node(node)
    wait_for_generation(job, {0, 1, 2}, start)
    wait_for_next_event(job, "worker_step", node="worker:0")
    stop_job(job)
    assert_no_saved_step_lost(job)


def test_paused_server_costs_a_rewind_and_later_gets_its_shard_back(jobs):
    job = jobs.start_job(write_job(jobs, {**EXACT, "checkpoint.interval_s": 3600}))
    job.wait_for_step(40)
    pid = job.signal_node("server:0", signal.SIGSTOP)
    started = job.wait_for_event("generation_started", lambda record: record["generation"] > 1)
    assert started["is_rewind"] and started["first_step"] > 0
    os.kill(pid, signal.SIGCONT)
    job.wait_for_event("placement_changed", lambda record: 0 in record["shard_servers"])
    stop_job(job)
    assert_states_match_reference(job)


def test_server_loss_before_the_first_checkpoint_restarts_from_initial_values(jobs):
    job = jobs.start_job(write_job(jobs, {**EXACT, **ROLLBACKS, "checkpoint.interval_s": 3600}))
    job.wait_for_step(10)
    job.signal_node("server:2")
    started = job.wait_for_event("generation_started", lambda record: record["generation"] > 1)
    job.wait_for_step(10, generation=started["generation"])
    assert started["first_step"] == 0
    assert stop_job(job)["saved_step"] > 10
    assert_states_match_reference(job)


def test_unread_partition_stops_the_job_with_its_name(jobs):
    job = start_holdable_job(jobs, {"data.scope": "site", "data.max_partition_absence_s": 2})
    job.wait_for_step(10)
    pid = job.get_process("worker:2")["pid"]
    with hold_worker(jobs, job, 2):
        with contextlib.suppress(ProcessLookupError):  # After 2 s, it is restarted as hung.
            os.kill(pid, signal.SIGKILL)
        ended = job.wait_for_event("job_ended")
    job.wait_for_exit(ExitCode.STALLED)
    assert "partition 2 (worker:2)" in ended["reason"]
    assert ended["saved_step"] == len(job.read_events("step_closed", hop="shard", shard=0)) > 10


def test_loss_of_a_majority_stops_the_job_and_names_the_servers(jobs):
    job = jobs.start_job(write_job(jobs, {"cluster.stall_timeout_s": 40}))
    wait_for_next_checkpoint(job)
    set_faults(jobs, job, isolate("server:1") + isolate("server:2"))
    ended = job.wait_for_event("job_ended")
    job.wait_for_exit(ExitCode.STALLED)
    assert all(text in ended["reason"] for text in ("no majority", "server:1", "server:2"))
    assert len(job.read_events("generation_started")) == 1


@pytest.mark.parametrize("settings", [{}, EXACT])
def test_lost_aggregators_cause_a_rollback(jobs, settings):
    job = jobs.start_job(write_job(jobs, {**settings, "cluster.server_count": 6}))
    wait_for_next_checkpoint(job)
    aggregators = {record["node"] for record in job.read_events("step_closed", hop="aggregator")}
    assert aggregators == {f"server:{index}" for index in range(6)}
    assert 3 not in job.read_events("generation_started")[0]["shard_servers"]
    job.signal_node("coordinator:0")
    wait_for_next_checkpoint(job)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        start, pid = time.time(), job.signal_node("server:3", signal_number)
        wait_for_next_event(job, "generation_started", start, reason="lost server:3")
        wait_for_next_checkpoint(job)
        if signal_number == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)
            wait_for_next_event(job, "step_closed", time.time() + 3, node="server:3")
    stop_job(job)
    assert len(job.read_events("generation_started")) == 3
    assert job.read_events("aggregator_lost") == []
    (assert_states_match_reference if settings else assert_no_saved_step_lost)(job)


def test_processes_that_stay_stopped_are_restarted(jobs):
    job = jobs.start_job(write_job(jobs))
    start = wait_for_next_checkpoint(job)["time"]
    for node in ("coordinator:0", "server:0", "worker:1"):
        job.signal_node(node, signal.SIGSTOP)
    wait_for_generation(job, {0, 1, 2}, start)
    wait_for_next_event(job, "worker_step", node="worker:1")
    stop_job(job)
    assert_no_saved_step_lost(job)


def test_finished_job_exits_although_a_worker_is_stopped(jobs):
    with delay_steps(jobs.directory, first_step=50) as prefix:
        job = jobs.start_job(write_job(jobs, {"job.step_count": 150}), command_prefix=prefix)
        job.wait_for_step(5)
        job.signal_node("worker:1", signal.SIGSTOP)
    job.wait_for_exit()
    assert "worker process 1 is killed" in job.read_output()
