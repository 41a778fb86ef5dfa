"""A job must finish despite a short outage of etcd, or the failure of one coordinator's host."""

import shutil
import time

import numpy as np
import pytest

from ltps.exchange.assignment import ExitCode
from ltps.launcher.addresses import LOOPBACK_HOST
from tests.launcher.scripts import EVALUATION_SCRIPT, create_script
from tests.recovery.support import isolate, set_faults
from tests.support.etcd import EtcdCluster
from tests.support.ports import find_free_tcp_port
from tests.support.scripts import (
    STOP_AT_MARKER,
    create_disk_faults,
    wait_for_exit,
    wait_while_running,
)

SETTINGS = {"cluster.worker_count": 1, "transport.encoding": None}
TRAINING_ROLES = {"worker_count": 1, "server_count": 2}
BEST_WEIGHT = {"checkpoint.best_metric": "weight", "checkpoint.best_mode": "max"}


@pytest.fixture
def etcd(tmp_path):
    with EtcdCluster(tmp_path / "etcd") as cluster:
        yield cluster


def write_job(jobs, etcd, settings, in_step=""):
    defaults = SETTINGS | {"metadata.etcd_endpoints": etcd.endpoints}
    script = create_script(in_step=f"time.sleep(0.05)\n{in_step}{STOP_AT_MARKER}")
    return jobs.write_job(script, defaults | settings)


def create_address():
    return f"{LOOPBACK_HOST}:{find_free_tcp_port()}"


def start_coordinators(jobs, job_file, leader_options=TRAINING_ROLES, **standby_options):
    jobs.coordinator = ",".join(create_address() for _ in range(2))
    leader = jobs.start_node(job_file, "leader", run_coordinator=True, **leader_options)
    leader.wait_for_event("job_started")
    return leader, jobs.start_node(job_file, "standby", run_coordinator=True, **standby_options)


def interrupt_etcd(etcd):
    """Move etcd to another port until the leader's lease has expired."""
    for options, duration_s in ([f"--listen-client-urls=http://{create_address()}"], 7), ([], 0):
        etcd.kill_member(0)
        etcd.options = options
        etcd.start_member(0)
        time.sleep(duration_s)
    etcd.wait_until_available()


def test_job_survives_an_etcd_outage_during_its_last_evaluation(jobs, etcd, tmp_path):
    marker = tmp_path / "evaluating"
    (tmp_path / "evaluate.py").write_text(
        f"import os, time\nos.mkdir('{marker}')\nwhile os.path.exists('{marker}'): time.sleep(0.1)"
    )
    job_file = write_job(jobs, etcd, {"job.step_count": 5, "job.evaluation_script": "evaluate.py"})
    job = jobs.start_node(job_file, "output", run_coordinator=True, **TRAINING_ROLES)
    wait_while_running(job, marker.exists)
    interrupt_etcd(etcd)
    marker.rmdir()
    wait_for_exit(job, 20)
    np.testing.assert_array_equal(job.load_model()["weight"], 5)


def test_job_exits_if_etcd_is_lost_in_its_last_evaluation(jobs, etcd, tmp_path):
    marker = tmp_path / "evaluating"
    (tmp_path / "evaluate.py").write_text(
        f"import os, time\nos.mkdir('{marker}')\nwhile os.path.exists('{marker}'): time.sleep(0.1)"
    )
    settings = {"job.step_count": 5, "job.evaluation_script": "evaluate.py"}
    job_file = write_job(jobs, etcd, settings | {"cluster.stall_timeout_s": 20})
    job = jobs.start_node(job_file, "output", run_coordinator=True, **TRAINING_ROLES)
    wait_while_running(job, marker.exists)
    etcd.kill_member(0)
    wait_while_running(job, lambda: "the metadata store failed" in job.read_output())
    time.sleep(4)  # The lease expires.
    marker.rmdir()
    wait_for_exit(job, 60, ExitCode.STALLED)


def test_job_survives_an_etcd_outage_around_its_final_checkpoint(jobs, etcd):
    in_step = f"""
if batch == 10: trainer.average_metrics({{"weight": 10.0}})
if batch == 56: os.mkdir("{jobs.directory}/disk-hangs")"""
    settings = BEST_WEIGHT | {"job.step_count": 60}
    job_file = write_job(jobs, etcd, settings, in_step)
    # Slow disks make the final downloads outlast the change of the leader.
    slow_disk = {"environment": create_disk_faults(jobs)}
    coordinators = start_coordinators(jobs, job_file, slow_disk, **slow_disk)
    # The next leader learns of the outcome before the stores have reported.
    faults = [{"source": "server", "destination": "coordinator", "delay_ms": 200}]
    host = jobs.start_node(job_file, "training", faults=faults, **TRAINING_ROLES)
    wait_while_running(host, (jobs.directory / "disk-hangs").exists)
    interrupt_etcd(etcd)
    time.sleep(8)
    (jobs.directory / "disk-hangs").rmdir()
    for job in coordinators:
        wait_for_exit(job, 25)
        np.testing.assert_array_equal(job.load_model()["weight"], 60)
        assert job.read_events("outcome_confirmed")[-1]["model_step"] == 60


@pytest.mark.parametrize("marker", ["disk-hangs", "disk-is-full"])
def test_job_finishes_although_the_disk_of_a_standby_fails(jobs, etcd, marker):
    job_file = write_job(jobs, etcd, {"cluster.stall_timeout_s": 20, "cluster.worker_count": 2})
    options = {"environment": create_disk_faults(jobs), "worker_count": 1}
    leader, standby = start_coordinators(jobs, job_file, **options)
    standby.wait_for_step(5)
    (jobs.directory / marker).touch()
    (jobs.directory / "finish").touch()
    wait_for_exit(leader, 30)
    assert leader.load_model()["weight"].min() > 5
    assert {event["exit_code"] for event in leader.read_events("outcome_confirmed")} == {0}
    wait_for_exit(standby, 30, ExitCode.FAILED)
    assert "another coordinator's host has the model" in standby.read_output()
    assert not (standby.output_directory / "model.safetensors").exists()


@pytest.mark.parametrize(("settings", "exit_code"), [({}, 0), (BEST_WEIGHT, ExitCode.FAILED)])
def test_job_finishes_although_a_standby_cannot_write_its_score(jobs, etcd, settings, exit_code):
    """Only the selection of the best checkpoint needs that file."""
    prologue = "import os\nif 'DISK_FAILS' in os.environ: os.fsync = lambda _: os.close(-1)"
    (jobs.directory / "evaluate.py").write_text(prologue + EVALUATION_SCRIPT)
    settings = settings | {"cluster.worker_count": 2, "job.evaluation_script": "evaluate.py"}
    options = {"environment": {"DISK_FAILS": "1"}, "worker_count": 1}
    leader, standby = start_coordinators(jobs, write_job(jobs, etcd, settings), **options)
    standby.wait_for_step(5)
    (jobs.directory / "finish").touch()
    leader.wait_for_exit()
    standby.wait_for_exit(exit_code)
    assert leader.load_model()["weight"].min() > 5
    assert (standby.output_directory / "model.safetensors").exists() == (exit_code == 0)


def test_standby_with_another_evaluation_script_or_threshold_is_refused(jobs, etcd):
    (jobs.directory / "evaluate.py").write_text(EVALUATION_SCRIPT)
    (other_path := jobs.directory / "other.py").write_text(f"{EVALUATION_SCRIPT}print()")
    job_file = write_job(jobs, etcd, BEST_WEIGHT | {"job.evaluation_script": "evaluate.py"})
    overrides = {"job.evaluation_script": str(other_path)}
    leader, standby = start_coordinators(jobs, job_file, overrides=overrides)
    wait_for_exit(standby, 120, ExitCode.INVALID_INPUT)
    assert "job.evaluation_script differs" in standby.read_output()
    overrides = {"checkpoint.best_threshold": 1e9}
    standby = jobs.start_node(job_file, "standby", run_coordinator=True, overrides=overrides)
    wait_for_exit(standby, 120, ExitCode.INVALID_INPUT)
    assert "best_threshold differs" in standby.read_output()
    leader.wait_for_step(2)
    (jobs.directory / "finish").touch()
    leader.wait_for_exit()


def test_job_fails_if_the_disk_of_its_only_coordinator_hangs_and_a_rerun_exports(jobs, etcd):
    job_file = write_job(jobs, etcd, {"cluster.stall_timeout_s": 20})
    options = {"run_coordinator": True, "environment": create_disk_faults(jobs)}

    def start_hosts():
        host = jobs.start_node(job_file, "training", **TRAINING_ROLES)
        return jobs.start_node(job_file, "output", **options), host

    job, host = start_hosts()
    job.wait_for_step(5)
    (jobs.directory / "disk-hangs").touch()
    (jobs.directory / "finish").touch()
    for launcher in job, host:
        wait_for_exit(launcher, 60, ExitCode.FAILED)
        assert "has not ended in 14 s" in launcher.read_output()
    (jobs.directory / "disk-hangs").unlink()
    job, host = start_hosts()
    job.wait_for_exit()
    assert job.load_model()["weight"].min() > 5


def test_stores_are_pruned_after_a_standby_was_lost_during_a_download(jobs, etcd, tmp_path):
    (tmp_path / "evaluate.py").write_text(EVALUATION_SCRIPT)
    settings = {"job.evaluation_script": "evaluate.py", "checkpoint.interval_s": 0.5}
    job_file = write_job(jobs, etcd, settings | BEST_WEIGHT)
    leader, standby = start_coordinators(jobs, job_file)
    standby.wait_for_step(20)
    pattern = "hosts/*/evaluation/download-*"
    wait_while_running(standby, lambda: any(standby.output_directory.glob(pattern)))
    standby.kill_host()
    count = len(leader.read_events("checkpoint_saved")) + 30
    wait_while_running(leader, lambda: len(leader.read_events("checkpoint_saved")) >= count)
    # checkpoint.retention_count, one that is being written, and five for checkpoint.best_metric.
    assert len(list(leader.output_directory.glob("hosts/*/server-0/checkpoints/*"))) <= 8


def test_standby_replaces_a_leader_that_reaches_only_etcd(jobs, etcd):
    job_file = write_job(jobs, etcd, {})
    _, standby = start_coordinators(jobs, job_file, {}, **TRAINING_ROLES)
    standby.wait_for_step(5)
    set_faults(jobs, standby, isolate("coordinator:0"))
    time.sleep(3)  # The rules reach every process within 2 s.
    (jobs.directory / "finish").touch()
    wait_for_exit(standby, 25)
    assert standby.load_model()["weight"].min() > 5


def test_standby_that_cannot_reach_etcd_keeps_its_worker(jobs, etcd):
    job_file = write_job(jobs, etcd, {"cluster.stall_timeout_s": 20, "cluster.worker_count": 2})
    overrides = {"metadata.etcd_endpoints": [f"http://{create_address()}"]}
    leader, standby = start_coordinators(jobs, job_file, worker_count=1, overrides=overrides)
    wait_while_running(standby, lambda: "the metadata store failed" in standby.read_output())
    end_time = time.time() + 25
    wait_while_running(standby, lambda: time.time() > end_time)
    (jobs.directory / "finish").touch()
    for job in leader, standby:
        wait_for_exit(job, 60)
        assert job.load_model()["weight"].min() > 5
    assert len(leader.read_events("generation_started")) == 1


def test_job_ends_if_no_coordinator_reaches_the_stores(jobs, etcd):
    """Leaders that kept taking turns would restart the stall timeout forever."""
    job_file = write_job(
        jobs, etcd, {"cluster.stall_timeout_s": 20, "cluster.failure_timeout_s": 2}
    )
    coordinators = start_coordinators(jobs, job_file, {})
    host = jobs.start_node(job_file, "training", **TRAINING_ROLES)
    coordinators[0].wait_for_step(5)
    host.kill_host()
    for job in coordinators:
        wait_for_exit(job, 120, ExitCode.STALLED)
        assert "server:0" in job.read_output().splitlines()[-1]


def test_job_whose_manifests_exceed_the_request_limit_of_etcd_resumes(jobs, etcd):
    # Long names give 400 tensors the manifest size of 5,000.
    setup = "for index in range(400): setattr(model, f'{index:02400}', torch.nn.PReLU())"
    script = create_script(setup, "if batch == 1: trainer.average_metrics({'weight': 1.0})")
    settings = SETTINGS | {"metadata.etcd_endpoints": etcd.endpoints}
    job_file = jobs.write_job(script, settings | BEST_WEIGHT)
    for step_count in 1, 3, 5:
        options = TRAINING_ROLES | {"overrides": {"job.step_count": step_count}}
        job = jobs.start_node(job_file, "output", run_coordinator=True, **options)
        job.wait_for_exit()
    np.testing.assert_array_equal(job.load_model()["weight"], 5)


def test_outdated_collected_checkpoint_is_not_resumed_after_a_failed_restart(jobs, etcd, tmp_path):
    settings = SETTINGS | {"metadata.etcd_endpoints": etcd.endpoints}
    job_file = jobs.write_job(create_script("if os.environ['IS_EMPTY']: source = []"), settings)

    def start_on_empty_stores(step_count, *flags):
        shutil.rmtree(tmp_path / "data", ignore_errors=True)
        return jobs.start_node(
            *(job_file, "output", "--run-coordinator", f"--data-directory={tmp_path}/data", *flags),
            overrides={"job.step_count": step_count, "cluster.stall_timeout_s": 30},
            environment={"IS_EMPTY": "1" if flags else ""},
            **TRAINING_ROLES,
        )

    start_on_empty_stores(2).wait_for_exit()
    shutil.copytree(tmp_path / "output", tmp_path / "outdated", symlinks=True)
    start_on_empty_stores(4).wait_for_exit()
    shutil.rmtree(tmp_path / "output")
    (tmp_path / "outdated").rename(tmp_path / "output")
    start_on_empty_stores(6, "--restart").wait_for_exit(ExitCode.FAILED)
    start_on_empty_stores(6).wait_for_exit(ExitCode.CHECKPOINT_LOST)
