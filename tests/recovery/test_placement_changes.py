"""Drains, handovers and slow servers in jobs of real processes."""

import signal
import time

from ltps.exchange.assignment import ExitCode
from tests.recovery.support import (
    EXACT,
    assert_states_match_reference,
    stop_job,
    throttle_process,
    wait_for_next_checkpoint,
    wait_for_next_event,
    wait_for_placement,
    write_job,
)
from tests.recovery.test_checkpoint_phases import start_job
from tests.recovery.test_hosts import start_sites
from tests.support.jobs import run_ltps


def test_draining_and_restarting_every_server_changes_no_bit_of_the_model(jobs):
    job = jobs.start_job(write_job(jobs, EXACT), faults=[{"drop": 0.1}])
    wait_for_next_checkpoint(job)
    refusal = run_ltps("drain", job.output_directory, "server:9", expected_exit_code=None)
    assert refusal.returncode and "server:0, server:1, server:2" in refusal.stderr
    for node in ("server:0", "server:1", "server:2"):
        run_ltps("drain", job.output_directory, node)
        start = time.time()
        job.signal_node(node)
        wait_for_next_event(job, "node_joined", start, name=node)
    wait_for_placement(job, {0, 1, 2}, start)
    stop_job(job)
    assert len(job.read_events("generation_started")) == 1
    assert all(len(set(item["shard_servers"])) > 1 for item in job.read_events("placement_changed"))
    assert job.read_events("gradient_discarded", reason="lost_server") == []
    assert_states_match_reference(job)


def test_sigterm_of_a_host_moves_its_shard_without_a_rollback(jobs):
    write_job(jobs)
    hosts = start_sites(jobs, "host", "b")
    job = hosts["b"]
    wait_for_next_checkpoint(job)
    hosts["a"].process.send_signal(signal.SIGTERM)
    hosts["a"].wait_for_exit(ExitCode.TERMINATED)
    wait_for_next_checkpoint(job)
    stop_job(job)
    assert len(job.read_events("server_drained")) == 1
    assert len(job.read_events("generation_started")) == 1


def test_server_that_computes_for_several_failure_timeouts_is_not_lost(jobs):
    job = start_job(jobs, EXACT)
    (trigger := jobs.directory / "copy_sent.busy").write_text("12")
    run_ltps("drain", job.output_directory, "server:1")
    stop_job(job)
    assert not trigger.exists()
    assert job.read_events("node_lost", name="server:1") == []
    assert len(job.read_events("generation_started")) == 1
    assert_states_match_reference(job)


def test_throttled_server_is_named_and_loses_its_work(jobs):
    job = jobs.start_job(write_job(jobs, EXACT))
    start = wait_for_next_checkpoint(job)["time"]
    with throttle_process(job.get_process("server:1")["pid"], factor=7):
        detected = job.wait_for_event("slow_server_detected")
        wait_for_placement(job, {0, 2}, start)
    stop_job(job)
    assert (detected["name"], detected["cause"]) == ("server:1", "cpu")
    assert len(job.read_events("generation_started")) == 1
    assert_states_match_reference(job)
