"""`ltps node`: several launchers that share nothing but the network."""

import os
import shutil
import signal
import sys
import time

import numpy as np
import psutil
import pytest
from safetensors.numpy import load_file

import ltps
from ltps.exchange.assignment import ExitCode
from ltps.launcher.addresses import LOOPBACK_HOST, find_free_port
from ltps.logs.event_log import read_events
from tests.launcher.scripts import (
    ENDLESS_STEP_COUNT,
    EVALUATION_SCRIPT,
    EXACT_SETTINGS,
    create_script,
)
from tests.support.etcd import EtcdCluster
from tests.support.jobs import run_ltps, wait_until

SETTINGS = {**EXACT_SETTINGS, "job.step_count": ENDLESS_STEP_COUNT}


def start_hosts(jobs, job_file, names, **options):
    """Start one worker and one server on each host, and a coordinator on the last."""
    return [
        jobs.start_node(
            job_file,
            name,
            worker_count=1,
            server_count=1,
            run_coordinator=index == len(names),
            **options,
        )
        for index, name in enumerate(names, 1)
    ]


def wait_for_exits(hosts, expected_exit_code=0):
    for host in hosts:
        host.wait_for_exit(expected_exit_code)


def test_results_are_collected_without_a_shared_filesystem(jobs, tmp_path):
    (tmp_path / "evaluate.py").write_text(EVALUATION_SCRIPT)
    settings = {**SETTINGS, "checkpoint.interval_s": 1, "job.evaluation_script": "evaluate.py"}
    settings["transport.reroute"] = False  # Any pause would open source ports outside the range.
    job_file = jobs.write_job(create_script(), settings)
    workers = jobs.start_node(job_file, "workers", worker_count=2)
    servers = jobs.start_node(
        job_file, "servers", server_count=2, environment={"LTPS_PORT_RANGE": "20000-20099"}
    )
    wait_until(lambda: "waiting for a coordinator" in workers.read_output())
    coordinator = jobs.start_node(job_file, "coordinator", run_coordinator=True)

    evaluation = coordinator.wait_for_event("metrics", source="evaluation")
    assert evaluation["values"] == {"weight": evaluation["step"]}
    nodes = coordinator.get_status()["nodes"]
    assert sorted(node["role"] for node in nodes) == [
        "coordinator",
        "relay",
        *["server"] * 2,
        *["worker"] * 2,
    ]
    [connection] = psutil.Process(coordinator.get_process("server:0")["pid"]).net_connections()
    assert 20000 <= connection.laddr.port <= 20099
    output = run_ltps("export", coordinator.output_directory, tmp_path / "model").stdout
    np.testing.assert_array_equal(load_file(tmp_path / "model")["weight"], int(output.split()[2]))
    run_ltps("faults", coordinator.output_directory, "--set=duplicate=0.2", "--set=start_s=0.5")
    coordinator.wait_for_event(
        "transport_counters", lambda record: "duplicated" in record["fault_counts"], node="worker:1"
    )

    coordinator.process.terminate()
    wait_for_exits([coordinator, workers, servers], ExitCode.TERMINATED)
    for host in workers, servers:
        [host_directory] = (host.output_directory / "hosts").iterdir()
        written = {
            (record["incarnation"], record["sequence"]) for record in read_events(host_directory)
        }
        collected = {
            (record["incarnation"], record["sequence"]) for record in coordinator.read_events()
        }
        assert written and written <= collected
        shutil.rmtree(host.output_directory)
    coordinator.verify_logs()
    run_ltps("export", coordinator.output_directory, tmp_path / "model")
    saved_step = coordinator.get_report()["saved_step"]
    np.testing.assert_array_equal(load_file(tmp_path / "model")["weight"], saved_step)


def test_job_resumes_from_stores_that_moved_to_other_hosts(jobs, tmp_path):
    job_file = jobs.write_job(create_script(), {**SETTINGS, "job.step_count": 10})
    for _ in range(2):  # The second launch finds a finished job.
        wait_for_exits(
            start_hosts(jobs, job_file, ["first", "second"], environment={"LTPS_RESUME": "1"})
        )
    for name in "first", "second":
        shutil.copytree(
            tmp_path / name / "hosts", tmp_path / "shared" / "hosts", dirs_exist_ok=True
        )
        shutil.rmtree(tmp_path / name)

    wait_for_exits(
        start_hosts(jobs, job_file, ["shared", "shared"], overrides={"job.step_count": 20})
    )
    only_host = jobs.start_node(
        job_file,
        "shared",
        worker_count=2,
        server_count=1,
        run_coordinator=True,
        overrides={"job.step_count": 30, "cluster.server_count": 1},
    )
    only_host.wait_for_exit()
    generations = only_host.read_events("generation_started")
    assert [record["first_step"] for record in generations] == [0, 10, 10, 20]
    np.testing.assert_array_equal(only_host.load_model()["weight"], 30)


def test_hosts_leave_and_return_while_the_job_continues(jobs):
    job_file = jobs.write_job(create_script(), {**SETTINGS, "checkpoint.interval_s": 3600})
    coordinator = jobs.start_node(job_file, "coordinator", run_coordinator=True)
    remaining = jobs.start_node(job_file, "remaining", worker_count=1, server_count=2)
    leaving = jobs.start_node(job_file, "leaving", worker_count=1)
    coordinator.wait_for_step(20)
    leaving.process.terminate()
    leaving.wait_for_exit(ExitCode.TERMINATED)
    saved = coordinator.wait_for_event("checkpoint_saved", lambda record: record["step"] > 20)
    coordinator.wait_for_step(saved["step"], worker_count=1)

    coordinator.kill_host()
    coordinator = jobs.start_node(job_file, "coordinator", run_coordinator=True)
    replacement = jobs.start_node(job_file, "replacement", worker_count=1)
    alone_step = coordinator.read_events("step_closed", hop="shard", worker_count=1)[-1]["step"]
    coordinator.wait_for_step(alone_step + 1, worker_count=2)
    hosts = [remaining, replacement, coordinator]
    for host in hosts:
        host.signal_host(signal.SIGTERM)
    wait_for_exits(hosts, ExitCode.TERMINATED)
    assert len(coordinator.read_events("generation_started")) == 1
    steps = [
        record["step"] for record in coordinator.read_events("step_closed", hop="shard", shard=0)
    ]
    assert steps == list(range(len(steps)))
    assert coordinator.get_status()["saved_step"] > alone_step


def test_standby_coordinator_collects_the_results(jobs, tmp_path):
    finish_path = tmp_path / "finish"
    script = create_script(in_step=f"if os.path.exists({str(finish_path)!r}): break")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        job_file = jobs.write_job(script, {**SETTINGS, "metadata.etcd_endpoints": etcd.endpoints})
        jobs.coordinator += f",{LOOPBACK_HOST}:{find_free_port()}"
        leader = jobs.start_node(job_file, "leader", run_coordinator=True)
        cluster = jobs.start_node(job_file, "cluster", worker_count=2, server_count=2)
        leader.wait_for_step(5)
        standby = jobs.start_node(job_file, "standby", run_coordinator=True)
        standby.wait_for_step(5)
        leader.kill_host()
        standby.wait_for_event("job_started", node="coordinator:1")
        finish_path.touch()
        wait_for_exits([standby, cluster])
    assert standby.load_model()["weight"].min() > 5
    assert standby.read_events("step_closed")[0]["step"] == 0


def test_launcher_kills_a_worker_that_cannot_learn_of_the_end_of_the_job(jobs, tmp_path):
    finish_path = tmp_path / "finish"
    script = create_script(in_step=f"if os.path.exists({str(finish_path)!r}): trainer.stop_job()")
    settings = {"sync.loss_limit": 0.6, "data.max_partition_absence_s": 8}
    job_file = jobs.write_job(script, SETTINGS | settings)
    job = jobs.start_job(job_file, faults=[{"source": "worker:1", "start_s": 0.5, "drop": 1}])
    job.wait_for_event("node_lost", name="worker:1")
    finish_path.touch()
    job.wait_for_exit(ExitCode.STALLED)
    assert "final script code of partition 1" in job.read_events("job_ended")[-1]["reason"]
    assert "killed because it did not learn of the job's end" in job.read_output()


SIGNAL_BEFORE_DOWNLOAD = """
import os, signal, sys, time
from ltps.launcher.runtime import configure_environment

configure_environment()
from ltps.cli.main import main
from ltps.logs.event_log import read_events
from ltps.launcher import host

start_download = host.start_download

def signal_and_download(loop, client, directory):
    time.sleep(1)  # The other hosts learn of the job's end.
    [coordinator_pid] = (
        record["pid"]
        for record in read_events(next(directory.parent.glob("hosts/*")))
        if (record["event"], record["node"]) == ("process_started", "coordinator:0")
    )
    {statement}
    return start_download(loop, client, directory)

host.start_download = signal_and_download
del sys.argv[1:4]  # python -m ltps
main()
"""
FAILURE_TIMEOUT_S = 3


def start_job_with_interrupted_download(jobs, statement, worker_count=2):
    """Return the job file, the coordinator's host, and a host with the servers."""
    settings = {**SETTINGS, "job.step_count": 10, "cluster.failure_timeout_s": FAILURE_TIMEOUT_S}
    job_file = jobs.write_job(create_script(), settings)
    prefix = (sys.executable, "-c", SIGNAL_BEFORE_DOWNLOAD.format(statement=statement))
    collector = jobs.start_node(job_file, "collector", run_coordinator=True, command_prefix=prefix)
    cluster = jobs.start_node(job_file, "cluster", worker_count=worker_count, server_count=2)
    return job_file, collector, cluster


def test_servers_wait_for_a_collector_that_restarts_after_the_final_checkpoint(jobs):
    job_file, collector, cluster = start_job_with_interrupted_download(
        jobs, "os.killpg(os.getpid(), signal.SIGKILL)"
    )
    collector.wait_for_exit(-signal.SIGKILL)
    time.sleep(4 * FAILURE_TIMEOUT_S)
    collector = jobs.start_node(job_file, "collector", run_coordinator=True)
    wait_for_exits([collector, cluster])
    assert "to collect the final model" in cluster.read_output()
    np.testing.assert_array_equal(collector.load_model()["weight"], 10)
    collector.verify_logs()


def test_servers_wait_for_a_collector_that_is_paused_after_the_final_checkpoint(jobs):
    _, collector, cluster = start_job_with_interrupted_download(
        jobs, "os.kill(os.getpid(), signal.SIGSTOP)"
    )
    process = psutil.Process(collector.process.pid)
    wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
    time.sleep(3 * FAILURE_TIMEOUT_S)
    process.resume()
    wait_for_exits([collector, cluster])
    np.testing.assert_array_equal(collector.load_model()["weight"], 10)


def test_final_download_waits_for_servers_that_are_unresponsive(jobs):
    _, collector, cluster = start_job_with_interrupted_download(
        jobs, "os.kill(os.getpid(), signal.SIGSTOP)"
    )
    process = psutil.Process(collector.process.pid)
    wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
    cluster.signal_host(signal.SIGSTOP)
    time.sleep(2 * FAILURE_TIMEOUT_S)  # After the job's end, no event shows a lost server.
    process.resume()
    time.sleep(4 * FAILURE_TIMEOUT_S)
    cluster.signal_host(signal.SIGCONT)
    wait_for_exits([collector, cluster])
    np.testing.assert_array_equal(collector.load_model()["weight"], 10)


def test_host_without_servers_reports_its_scripts_to_a_collector_that_restarts(jobs):
    job_file, collector, cluster = start_job_with_interrupted_download(
        jobs, "os.killpg(os.getpid(), signal.SIGKILL)", worker_count=1
    )
    workers = jobs.start_node(job_file, "workers", worker_count=1)
    collector.wait_for_exit(-signal.SIGKILL)
    time.sleep(4 * FAILURE_TIMEOUT_S)
    collector = jobs.start_node(job_file, "collector", run_coordinator=True)
    wait_for_exits([collector, cluster, workers])


def test_stop_signal_ends_a_final_download_that_waits_for_a_coordinator(jobs):
    statement = "client._locate_checkpoint = lambda: print('downloading', flush=True)"
    _, collector, cluster = start_job_with_interrupted_download(jobs, statement)
    wait_until(lambda: "downloading" in collector.read_output())
    collector.process.terminate()
    for host in collector, cluster:
        host.wait_for_exit(ExitCode.TERMINATED, timeout_s=90)
    assert not (collector.output_directory / "model.safetensors").exists()


def test_coordinator_is_restarted_for_the_final_download(jobs):
    _, collector, cluster = start_job_with_interrupted_download(
        jobs, "os.kill(coordinator_pid, signal.SIGKILL)"
    )
    wait_for_exits([collector, cluster])
    np.testing.assert_array_equal(collector.load_model()["weight"], 10)


@pytest.mark.parametrize("phase", ["setup", "in_step"])
def test_remote_traceback_reaches_the_coordinators_output(jobs, phase):
    statement = "import json; json.loads('{')"
    job_file = jobs.write_job(create_script(**{phase: statement}), SETTINGS)
    coordinator = jobs.start_node(job_file, "coordinator", server_count=2, run_coordinator=True)
    workers = jobs.start_node(job_file, "workers", worker_count=2)
    wait_for_exits([coordinator, workers], ExitCode.FAILED)
    traceback = coordinator.read_events("script_failed")[0]["traceback"]
    assert statement in traceback and "in raw_decode" in traceback
    for host in coordinator, workers:
        assert host.read_output().count(traceback) == 1


def test_hosts_of_different_versions_refuse_to_form_a_job(jobs, tmp_path):
    (tmp_path / "sitecustomize.py").write_text("import ltps\nltps.__version__ = '9.9.9'")
    search_path = os.pathsep.join([str(tmp_path), *sys.path])
    job_file = jobs.write_job(create_script(), SETTINGS)
    job = jobs.start_node(job_file, "first", run_coordinator=True)
    other = jobs.start_node(
        job_file, "second", server_count=2, environment={"PYTHONPATH": search_path}
    )
    other.wait_for_exit(ExitCode.INVALID_INPUT)
    expected = f"this host has ltps 9.9.9, but the coordinator has {ltps.__version__}"
    assert expected in other.read_output().splitlines()[-1]
    wait_until(lambda: "the version of ltps is '9.9.9' on host" in job.read_output())
    assert not job.read_events("node_joined")
