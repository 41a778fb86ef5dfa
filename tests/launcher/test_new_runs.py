"""A launch never continues or delivers the wrong run. test_run_tracker.py has all the rules."""

import re
import shutil
import signal
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest
from safetensors import safe_open

from ltps.checkpoint.format import CheckpointError
from ltps.checkpoint.warm_start.checkpoint_source import CheckpointSource
from ltps.config.loading import ConfigError
from ltps.exchange.assignment import ExitCode
from ltps.launcher import restart
from ltps.launcher.addresses import LOOPBACK_HOST, find_free_port
from ltps.launcher.directories import claim_host_directory
from ltps.launcher.model_export import export_from_directory
from tests.launcher.scripts import ENDLESS_STEP_COUNT, EXACT_SETTINGS, create_script
from tests.support.etcd import EtcdCluster
from tests.support.jobs import wait_until

SETTINGS = {
    **EXACT_SETTINGS,
    "cluster.worker_count": 1,
    "job.step_count": 5,
    "job.arguments": ["100"],
}
SETUP = "torch.nn.init.constant_(model.weight, int(sys.argv[1]))"
SCRIPT = create_script(SETUP)
SECOND_NIGHT = {"job.arguments": ["200"]}


def assert_weight(job, expected):
    np.testing.assert_array_equal(job.load_model()["weight"], expected)


def read_export_metadata(job):
    with safe_open(job.output_directory / "model.safetensors", "np") as file:
        return file.metadata()


def test_retry_after_stop_job_keeps_the_model_that_starts_the_next_job(jobs):
    script = create_script(SETUP, 'if batch == 2: trainer.stop_job("the AUC fell")')
    job_file = jobs.write_job(script, SETTINGS | {"job.step_count": 50})
    first = jobs.run_job(job_file)
    assert re.search("the job finished at step 3: .*the AUC fell", first.read_output())
    retry = jobs.run_job(job_file, ExitCode.INVALID_INPUT)
    assert re.search(r"this model \(finished at step 3: .*the AUC fell", retry.read_output())
    assert_weight(retry, 103)
    assert retry.get_report()["state"] == "finished"

    overrides = {"job.initial_checkpoint": first.output_directory, "job.step_count": 1}
    second = jobs.run_job(job_file, overrides=overrides, output_name="second")
    assert "unfinished" not in second.read_output()
    parent_id = read_export_metadata(first)["run_id"]
    shutil.rmtree(first.output_directory)
    overrides["job.step_count"] = 2
    assert_weight(jobs.run_job(job_file, overrides=overrides, output_name="second"), 105)
    metadata = read_export_metadata(second)
    assert (metadata["parent_run_id"], metadata["parent_step"]) == (parent_id, "3")
    assert metadata["run_id"] != parent_id

    third = jobs.run_job(job_file, ExitCode.INVALID_INPUT, overrides=overrides, output_name="third")
    assert "no such file" in third.read_output()


@pytest.mark.parametrize("key", ["job.initial_checkpoint", "job.initial_state"])
def test_job_whose_warm_start_was_corrected_does_not_resume(jobs, key):
    job_file = jobs.write_job(SCRIPT, SETTINGS)
    parent = jobs.run_job(job_file, output_name="parent").output_directory
    source = parent / "model.safetensors" if key == "job.initial_state" else parent
    assert_weight(jobs.run_job(job_file, overrides={key: source, "job.step_count": 1}), 106)
    jobs.start_job(
        job_file, "--restart", overrides=SECOND_NIGHT, output_name="parent"
    ).wait_for_exit()
    overrides = {key: source, "job.step_count": 2}
    output = jobs.run_job(job_file, ExitCode.INVALID_INPUT, overrides=overrides).read_output()
    assert "the model at the path of the warm start changed since step 1" in output
    (job := jobs.start_job(job_file, "--restart", overrides=overrides)).wait_for_exit()
    assert_weight(job, 207)


def test_scores_of_another_evaluation_script_are_not_compared(jobs, tmp_path):
    source = "from ltps.evaluation import *; open_checkpoint().log_metrics(dict(error={}))"
    (script := tmp_path / "evaluate.py").write_text(source.format(0))
    settings = {"checkpoint.best_metric": "error", "checkpoint.best_mode": "min"}
    job_file = jobs.write_job(SCRIPT, SETTINGS | settings | {"job.evaluation_script": str(script)})
    jobs.run_job(job_file)
    script.write_text(source.format(1))
    job = jobs.run_job(job_file, ExitCode.INVALID_INPUT, overrides={"job.step_count": 6})
    assert "job.evaluation_script changed since step 5" in job.read_output()


def test_failed_jobs_start_no_other_job(jobs):
    job_file = jobs.write_job(
        create_script("source = [0] * int(os.environ.get('ITEM_COUNT', 0))"), SETTINGS
    )
    empty = jobs.run_job(job_file, ExitCode.FAILED, output_name="empty")
    assert "nothing was trained" in empty.read_output()
    assert not (empty.output_directory / "model.safetensors").exists()
    with pytest.raises(CheckpointError, match="no saved checkpoint"):
        CheckpointSource(empty.output_directory)
    assert_weight(jobs.run_job(job_file, output_name="empty", environment={"ITEM_COUNT": "3"}), 3)

    job_file = jobs.write_job(create_script(epilogue="raise ValueError('low AUC')"), SETTINGS)
    failed = jobs.run_job(job_file, ExitCode.FAILED, output_name="failed")
    overrides = {"job.initial_checkpoint": failed.output_directory}
    output = jobs.run_job(job_file, ExitCode.INVALID_INPUT, overrides=overrides).read_output()
    assert "its job failed with exit code 1" in output
    assert "low AUC" in output


def test_arguments_of_the_workers_hosts_are_compared(jobs):
    job_file = jobs.write_job(SCRIPT, SETTINGS)

    def run_hosts(argument, step_count, expected_exit_code):
        overrides = {"job.step_count": step_count}
        options = {"server_count": 2, "run_coordinator": True, "overrides": overrides}
        job = jobs.start_node(job_file, "output", **options)
        overrides = overrides | {"job.arguments": [argument]}
        worker = jobs.start_node(job_file, "output", worker_count=1, overrides=overrides)
        job.wait_for_exit(expected_exit_code)
        worker.wait_for_exit(expected_exit_code)
        return job

    assert_weight(run_hosts("300", 2, 0), 302)
    output = run_hosts("400", 4, ExitCode.INVALID_INPUT).read_output()
    assert re.search("job.arguments on host .* changed since step 2 .* --resume", output)
    assert_weight(run_hosts("300", 4, 0), 304)


@pytest.mark.parametrize("name", ["BATCH", "production"])
def test_requeued_restart_resumes(jobs, name):
    job_file = jobs.write_job(SCRIPT, SETTINGS)
    jobs.run_job(job_file)
    for step_count, first_steps in ((2, [0]), (4, [0, 2])):
        overrides = SECOND_NIGHT | {"job.step_count": step_count}
        environment = {"ENVIRONMENT": name, "SLURM_JOB_ID": "7", "PATH": str(jobs.directory)}
        environment["SLURM_RESTART_COUNT"] = str(len(first_steps) - 1)
        job = jobs.start_job(job_file, "--restart", overrides=overrides, environment=environment)
        job.wait_for_exit()
        assert_weight(job, 200 + step_count)
        assert [item["first_step"] for item in job.read_events("generation_started")] == first_steps
    job.verify_logs()


def test_restart_of_release_0_3_that_has_not_reached_the_stores_is_not_forgotten(tmp_path):
    (tmp_path / "restart-id").touch()
    with pytest.raises(ConfigError, match="pass --resume to continue from them, or repeat"):
        restart.check_no_pending_restart(tmp_path)


def test_hosts_follow_the_replicated_run(jobs, tmp_path):
    job_file = jobs.write_job(SCRIPT, SETTINGS | {"cluster.server_count": 2})

    def start_hosts(names, *arguments, overrides):
        options = {"server_count": 1, "overrides": overrides}
        others = [jobs.start_node(job_file, name, **options) for name in names]
        options |= {"worker_count": 1, "run_coordinator": True}
        return jobs.start_node(job_file, "a", *arguments, **options), *others

    def run_hosts(names, *arguments, overrides, expected_exit_code=0):
        hosts = start_hosts(names, *arguments, overrides=overrides)
        for host in hosts:
            host.wait_for_exit(expected_exit_code)
        return hosts[0]

    three_servers = {"cluster.server_count": 3}
    assert_weight(run_hosts("bc", overrides=three_servers), 105)
    old_run_id = CheckpointSource(tmp_path / "a").fingerprint

    shutil.rmtree(tmp_path / "a")
    overrides = SECOND_NIGHT | three_servers | {"job.stop_time": "2020-01-01T00:00"}
    job = run_hosts("bc", overrides=overrides, expected_exit_code=2)
    assert "job.arguments changed since step 5" in job.read_output()
    assert not list(job.output_directory.glob("collected-checkpoint*"))

    # Host c is down during the restart.
    job = run_hosts("b", "--restart", overrides=SECOND_NIGHT | {"job.step_count": 2})
    assert_weight(job, 202)
    assert read_export_metadata(job)["run_id"] != old_run_id

    endless = {"job.step_count": ENDLESS_STEP_COUNT, "checkpoint.interval_s": 0.5}
    hosts = start_hosts("bc", overrides=SECOND_NIGHT | three_servers | endless)
    wait_until((tmp_path / "a" / "outdated-checkpoint").exists)
    wait_until(lambda: not list(tmp_path.glob("c/hosts/*/*/checkpoints/generation-1-step-5")))
    hosts[0].process.send_signal(signal.SIGTERM)
    for host in hosts:
        host.wait_for_exit(ExitCode.TERMINATED)
    assert [item["first_step"] for item in hosts[0].read_events("generation_started")] == [0, 2]
    assert len(hosts[0].read_events("process_started", node="coordinator:0")) == 2
    hosts[0].verify_logs()

    # Other hosts may have continued the job, for all that one host's directory shows.
    assert "unfinished job" in CheckpointSource(tmp_path / "a").defect
    assert CheckpointSource(tmp_path / "b").defect
    assert CheckpointSource(tmp_path).defect is None
    assert export_from_directory(tmp_path / "a", tmp_path / "model") > 2
    with pytest.raises(CheckpointError, match="found only 1 of 3 stores"):
        export_from_directory(tmp_path / "b", tmp_path / "model")


def test_standby_that_was_down_during_a_restart_clears_its_directory(jobs, tmp_path):
    finish_path = tmp_path / "finish"
    job_file = jobs.write_job(SCRIPT, SETTINGS)
    shutil.copytree(
        jobs.run_job(job_file, output_name="leader").output_directory, tmp_path / "standby"
    )
    with EtcdCluster(tmp_path / "etcd") as etcd:
        script = create_script(SETUP, f"if os.path.exists({str(finish_path)!r}): break")
        settings = {"metadata.etcd_endpoints": etcd.endpoints, "job.step_count": None}
        job_file = jobs.write_job(script, SETTINGS | SECOND_NIGHT | settings)
        jobs.coordinator += f",{LOOPBACK_HOST}:{find_free_port()}"
        options = {"worker_count": 1, "server_count": 2, "run_coordinator": True}
        leader = jobs.start_node(job_file, "leader", "--restart", **options)
        wait_until((leader.output_directory / "restart-id").exists)
        leader.wait_for_step(1)
        standby = jobs.start_node(job_file, "standby", run_coordinator=True)
        wait_until(lambda: (standby.output_directory / "restart-id").exists())
        finish_path.touch()
        standby.wait_for_exit()
        leader.wait_for_exit()
    assert_weight(standby, leader.load_model()["weight"])
    assert len(standby.read_events("generation_started")) == 1
    assert export_from_directory(standby.output_directory, tmp_path / "model") > 1


def test_runs_share_a_data_directory(jobs, tmp_path):
    job_file = jobs.write_job(SCRIPT, SETTINGS)

    def run_hosts(output_name, cluster_output_name, overrides, expected_exit_code=0):
        options = {"worker_count": 1, "server_count": 2, "overrides": overrides}
        cluster = jobs.start_node(
            job_file, cluster_output_name, "--data-directory", tmp_path / "data", **options
        )
        job = jobs.start_node(job_file, output_name, run_coordinator=True, overrides=overrides)
        job.wait_for_exit(expected_exit_code)
        cluster.wait_for_exit(None)
        return job

    assert_weight(run_hosts("first", "first", {}), 105)
    assert_weight(run_hosts("second", "second", SECOND_NIGHT), 205)
    job = run_hosts("first", "first", {"job.step_count": 8})
    assert job.read_events("generation_started")[-1]["first_step"] == 5
    assert_weight(job, 108)

    job = run_hosts("third", "second", SECOND_NIGHT, ExitCode.INVALID_INPUT)
    assert "no trace" in job.read_output()
    assert not (job.output_directory / "model.safetensors").exists()


def test_copied_stores_of_two_runs_stay_apart(jobs, tmp_path):
    job_file = jobs.write_job(SCRIPT, SETTINGS)

    def run_host(output_name, disk, *arguments, **options):
        options |= {"worker_count": 1, "server_count": 2, "run_coordinator": True}
        arguments += ("--data-directory", tmp_path / disk)
        (job := jobs.start_node(job_file, output_name, *arguments, **options)).wait_for_exit()
        return job

    run_host("first", "old")
    second = run_host("second", "old", overrides=SECOND_NIGHT)
    shutil.rmtree(second.output_directory / "collected-checkpoint")
    shutil.copytree(tmp_path / "old" / "hosts", tmp_path / "new" / "hosts")
    assert_weight(run_host("first", "new", "--restart"), 105)
    assert_weight(run_host("second", "new", overrides=SECOND_NIGHT | {"job.step_count": 7}), 207)


def test_copy_of_a_host_directory_gets_a_stable_host_id_of_its_own(tmp_path):
    def read_host_id(name):
        with ProcessPoolExecutor(1) as pool:  # The directory's lock lasts until the process exits.
            arguments = tmp_path / name, tmp_path / name, "main", False, 0, True, False
            return pool.submit(claim_host_directory, *arguments).result().host_id

    host_id = read_host_id("original")
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    (tmp_path / "original").rename(tmp_path / "moved")
    assert read_host_id("copy") == read_host_id("copy") != host_id == read_host_id("moved")


def test_damaged_files_beside_the_stores_do_not_block_a_resume(jobs, tmp_path):
    script = create_script(SETUP, "if batch == 2: trainer.average_metrics({'auc': 0.9})")
    settings = {"checkpoint.best_metric": "auc", "checkpoint.best_mode": "max"}
    job_file = jobs.write_job(script, SETTINGS | settings)
    options = {"worker_count": 1, "server_count": 2, "run_coordinator": True}
    arguments = job_file, "output", "--data-directory", tmp_path / "data"
    jobs.start_node(*arguments, "--restart", **options).wait_for_exit()
    for pattern in "metrics.json", "restart-id", "owners/*", "run.json":
        paths = list(tmp_path.rglob(pattern))
        assert paths
        for path in paths:
            path.write_bytes(b"\xff" * path.stat().st_size)
    path = tmp_path / "output/coordinator/metadata.sqlite"
    path.write_bytes(path.read_bytes().replace(b"version INTEGER", b"versioo INTEGER"))
    job = jobs.start_node(*arguments, overrides={"job.step_count": 7}, **options)
    job.wait_for_exit()
    assert_weight(job, 107)
    assert job.get_report()["best_checkpoint"]["step"] == 2
    assert [item["first_step"] for item in job.read_events("generation_started")] == [0, 5]


def test_copies_of_all_host_directories_of_an_earlier_release_get_different_host_ids(tmp_path):
    host_ids = set()
    for directory in tmp_path / "first", tmp_path / "second":
        for name in "main-1", "main-2":
            (directory / "hosts" / name / "server-0").mkdir(parents=True)
        host_ids.add(
            claim_host_directory(directory, directory, "main", True, 0, True, False).host_id
        )
    assert len(host_ids) == 2


def test_worker_that_joins_late_reads_the_partition_of_its_arguments(jobs, tmp_path):
    script = create_script("print('partition', ltps.torch.get_worker_index(), flush=True)")
    settings = {"cluster.worker_count": 2, "data.scope": "worker", "checkpoint.interval_s": 0.5}
    job_file = jobs.write_job(script, SETTINGS | settings | {"job.step_count": ENDLESS_STEP_COUNT})

    def start_worker(name, argument):
        arguments = job_file, "output", "--data-directory", tmp_path / name
        host = jobs.start_node(*arguments, worker_count=1, overrides={"job.arguments": [argument]})
        return host, wait_until(lambda: re.search(r"partition (\d)", host.read_output()))[1]

    job = jobs.start_node(job_file, "output", server_count=2, run_coordinator=True)
    (first, _), (second, expected) = start_worker("a", "first"), start_worker("b", "second")
    job.wait_for_event("checkpoint_saved")
    first.kill_host()
    second.kill_host()
    assert start_worker("a", "second")[1] == expected


def test_host_that_missed_a_restart_does_not_continue_the_discarded_run(jobs, tmp_path):
    def run_host(step_count, expected_exit_code, *arguments):
        options = {"worker_count": 1, "server_count": 2, "run_coordinator": True}
        options["overrides"] = {"job.step_count": step_count}
        jobs.start_node(job_file, "output", *arguments, **options).wait_for_exit(expected_exit_code)

    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"metadata.etcd_endpoints": etcd.endpoints, "cluster.stall_timeout_s": 60}
        job_file = jobs.write_job(SCRIPT, SETTINGS | settings)
        run_host(5, 0)
        shutil.copytree(tmp_path / "output", tmp_path / "outdated")
        run_host(3, 0, "--restart")
        shutil.rmtree(tmp_path / "output")
        (tmp_path / "outdated").rename(tmp_path / "output")
        run_host(7, ExitCode.CHECKPOINT_LOST)
