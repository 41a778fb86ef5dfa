"""Jobs of several `ltps node` launchers: host loss, etcd failover and resume on other hosts."""

import shutil
import signal
import time

import numpy as np

from ltps.exchange.assignment import ExitCode
from ltps.launcher.addresses import LOOPBACK_HOST, find_free_port
from tests.recovery.support import (
    EXACT,
    SITES,
    assert_no_saved_step_lost,
    assert_states_match_reference,
    find_replicas,
    get_data_directory,
    stop_job,
    wait_for_next_checkpoint,
    wait_for_next_event,
    wait_for_placement,
    write_job,
)
from tests.support.etcd import EtcdCluster
from tests.support.jobs import Job, JobRunner


def start_host(jobs: JobRunner, name: str, site: str, **options) -> Job:
    job_file = jobs.directory / "job.toml"
    return jobs.start_node(job_file, name, site=site, worker_count=1, server_count=1, **options)


def start_sites(jobs: JobRunner, prefix: str, coordinator_site: str) -> dict[str, Job]:
    return {
        site: start_host(jobs, f"{prefix}-{site}", site, run_coordinator=site == coordinator_site)
        for site in reversed(SITES)
    }


def test_new_hosts_replace_destroyed_ones_in_turn(jobs):
    write_job(jobs)
    hosts = start_sites(jobs, "old", "a")
    job = hosts["a"]
    wait_for_next_checkpoint(job)
    for site in ("b", "c"):
        start = time.time()
        hosts[site].kill_host()
        shutil.rmtree(hosts[site].output_directory)
        reduced = wait_for_next_event(job, "generation_started", start)
        assert len(set(reduced["shard_servers"])) == 2
        start_host(jobs, f"new-{site}", site)
        restored = wait_for_placement(
            job, {*reduced["shard_servers"], 2 + SITES.index(site)}, start
        )
        assert restored["generation"] == reduced["generation"]
        wait_for_next_event(job, "worker_step", site=site, node=f"worker:{SITES.index(site)}")
        wait_for_next_checkpoint(job)
    stop_job(job)
    assert_no_saved_step_lost(job)


def test_job_resumes_from_its_stores_on_different_hosts(jobs):
    write_job(jobs, {**EXACT, "job.step_count": 20})
    hosts = start_sites(jobs, "old", "a")
    for host in hosts.values():
        host.wait_for_exit()
    for index, site in enumerate(SITES):
        destination = jobs.directory / f"new-{site}" / "hosts" / f"other-{index}" / "server-0"
        shutil.copytree(get_data_directory(hosts["a"], f"server:{index}"), destination)
    write_job(jobs, {**EXACT, "job.step_count": 40})
    hosts = start_sites(jobs, "new", "b")
    for host in hosts.values():
        host.wait_for_exit()
    assert hosts["b"].read_events("generation_started")[0]["first_step"] == 20
    assert hosts["b"].read_events("job_ended")[-1]["saved_step"] == 40
    assert_states_match_reference(hosts["b"])


def test_resume_on_other_shard_counts_gives_the_same_model(jobs):
    job_file = write_job(jobs, {**EXACT, "job.step_count": 30})
    expected = jobs.run_job(job_file, output_name="expected").load_model()
    for step_count, shard_count in ((10, 5), (20, 1), (30, 4)):
        overrides = {"job.step_count": step_count, "cluster.shard_count": shard_count}
        job = jobs.run_job(job_file, overrides=overrides)
        if shard_count == 1:  # The next servers read slices, and must turn to the other replica.
            saved = job.read_events("checkpoint_saved")[-1]
            replica = find_replicas(job.output_directory, saved, "shard-0")[0]
            data = bytearray(replica.read_bytes())
            data[len(data) // 2] ^= 1
            replica.write_bytes(data)
    assert [record["first_step"] for record in job.read_events("generation_started")] == [0, 10, 20]
    np.testing.assert_equal(job.load_model(), expected)
    assert_no_saved_step_lost(job)


def test_resume_with_a_different_model_is_refused_with_the_difference(jobs):
    job_file = write_job(jobs, {"job.step_count": 5})
    jobs.run_job(job_file)
    job = jobs.run_job(job_file, ExitCode.INVALID_INPUT, environment={"TABLE_ROW_COUNT": "777"})
    reason = job.read_events("job_ended")[-1]["reason"]
    assert all(text in reason for text in ("table", "12000", "777"))


def test_host_with_different_settings_is_refused(jobs):
    write_job(jobs)
    start_host(jobs, "first", "a", run_coordinator=True)
    host = start_host(jobs, "second", "b", overrides={"sync.staleness_bound": 7})
    host.wait_for_exit(ExitCode.INVALID_INPUT)
    assert "sync.staleness_bound is 7" in host.read_output()


def test_standby_coordinators_take_over_through_etcd(jobs):
    with EtcdCluster(jobs.directory / "etcd", member_count=3) as etcd:
        write_job(jobs, {"metadata.etcd_endpoints": etcd.endpoints})
        jobs.coordinator = ",".join(f"{LOOPBACK_HOST}:{find_free_port()}" for _ in SITES)
        hosts = {}
        for site in SITES:  # Each coordinator binds the first address that is still free.
            hosts[site] = start_host(jobs, f"host-{site}", site, run_coordinator=True)
            hosts[site].get_process(f"coordinator:{SITES.index(site)}")
        job = hosts["a"]

        leader = wait_for_next_checkpoint(job)
        job.signal_node(leader["node"], signal.SIGSTOP)
        assert wait_for_next_checkpoint(job)["node"] != leader["node"]
        job.signal_node(leader["node"], signal.SIGCONT)
        leader = wait_for_next_checkpoint(job)
        job.signal_node(leader["node"])
        leader = wait_for_next_checkpoint(job)
        assert len(job.read_events("generation_started")) == 1
        assert job.read_events("node_lost") == []

        start = time.time()
        etcd.kill_member(0)
        hosts.pop(leader["site"]).kill_host()
        job = next(iter(hosts.values()))
        started = wait_for_next_event(job, "generation_started", start)
        assert started["first_step"] >= leader["step"]
        wait_for_next_checkpoint(job)
        stop_job(job)
        for host in hosts.values():
            host.wait_for_exit(ExitCode.TERMINATED)
        assert_no_saved_step_lost(job)


def test_requeued_job_with_empty_data_directories_never_restarts_from_step_zero(jobs):
    def run_hosts(name: str, step_count: int, expected_exit_code: int) -> Job:
        timeout_s = 45 if expected_exit_code else 300
        write_job(
            jobs, {**EXACT, "job.step_count": step_count, "cluster.stall_timeout_s": timeout_s}
        )
        hosts = [
            start_host(
                jobs,
                "shared",
                site,
                run_coordinator=site == "a",
                environment={"LTPS_DATA_DIRECTORY": str(jobs.directory / f"{name}-{site}")},
            )
            for site in SITES
        ]
        for host in hosts:
            host.wait_for_exit(expected_exit_code)
        return hosts[0]

    run_hosts("first", 10, 0)
    job = run_hosts("second", 20, 0)
    assert_states_match_reference(job)
    shutil.rmtree(job.output_directory / "collected-checkpoint")
    job = run_hosts("third", 30, ExitCode.CHECKPOINT_LOST)
    assert "step 20 " in job.read_events("job_ended")[-1]["reason"]
    assert [record["first_step"] for record in job.read_events("generation_started")] == [0, 10]
