"""Nights share a secret, an address and an etcd prefix, and hosts of one outlive it."""

import shutil
import signal
import socket
import time

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.launcher.addresses import LOOPBACK_HOST, find_free_port
from ltps.launcher.run_trace import read_trace
from tests.support.etcd import EtcdCluster
from tests.support.jobs import wait_until
from tests.support.udp_proxy import NO_DETOURS, UdpProxy

STEP_COUNT = 30
SCRIPT = """
import contextlib, os, pathlib, sys, time
import torch
import ltps.torch

night = int(os.environ["NIGHT"])
model = torch.nn.ParameterDict({"counts": torch.nn.Parameter(torch.zeros(5))})
hold_path = pathlib.Path(__file__).with_name(f"hold-{night}")
stop_path = hold_path.with_name(f"stop-{night}")
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=1.0)) as trainer:
    for step in trainer.iterate_batches(lambda partition, step: step):
        (-model["counts"][night]).backward()
        trainer.step()
        time.sleep(0.02)
        if not hold_path.exists():
            # The first worker to see the release names a step that no other has passed.
            with contextlib.suppress(FileExistsError):
                stop_path.symlink_to(str(max(30, trainer.step_index + 2)))
            if trainer.step_index >= int(os.readlink(stop_path)):
                trainer.stop_job("released")
time.sleep(float(os.environ.get("FINAL_CODE_S", 0)))
"""
HELD_EVALUATION = """
import pathlib, time
import ltps.evaluation

directory = pathlib.Path(__file__).parent
if ltps.evaluation.open_checkpoint().path.parent.name == "pending-model":
    print("began the last evaluation", flush=True)
    while (directory / "hold-evaluation").exists():
        time.sleep(0.02)
"""
SETTINGS = {
    "sync.staleness_bound": 0,
    "sync.loss_limit": 0,
    "transport.encoding": None,
    "checkpoint.interval_s": 0.5,
}
COORDINATOR = {"run_coordinator": True}
STORAGE = {"worker_count": 1, "server_count": 2}
WORKER = {"worker_count": 1}


class Nights:
    def __init__(self, jobs, settings=None, has_arguments=True):
        self._jobs = jobs
        self._job_file = jobs.write_job(SCRIPT, SETTINGS | (settings or {}))
        self._has_arguments = has_arguments

    def start_host(self, name, night, options, *arguments):
        return self._jobs.start_node(
            self._job_file,
            f"{name}/nights/{night}/output",
            *arguments,
            overrides={"job.arguments": [str(night)] * self._has_arguments},
            environment={"NIGHT": str(night)},
            **options,
        )

    def hold_night(self, night):
        (self._jobs.directory / f"hold-{night}").touch()
        (self._jobs.directory / f"stop-{night}").unlink(missing_ok=True)

    def finish_night(self, night, coordinator, *others):
        """Assert that each step of the model had the data of `night` alone."""
        (self._jobs.directory / f"hold-{night}").unlink(missing_ok=True)
        for host in coordinator, *others:
            host.wait_for_exit()
        step = coordinator.read_events("job_ended")[-1]["saved_step"]
        assert step >= STEP_COUNT
        counts = coordinator.load_model()["counts"].tolist()
        assert counts == [step * (index == night) for index in range(5)]
        processes = coordinator.read_events("process_started")
        assert all(f"/nights/{night}/" in item["data_directory"] for item in processes)
        coordinator.verify_logs()


def wait_for_join(host):
    """Wait until `host` has the run's identity, which it receives after its registration."""
    directory = host.output_directory / "hosts"
    wait_until(lambda: any(read_trace(path).history_id for path in directory.glob("*")))


def read_stores(host):
    paths = host.output_directory.glob("hosts/*/server-*/**/*")
    return {path: path.read_bytes() for path in paths if path.suffix in (".json", ".safetensors")}


def test_each_night_has_its_own_data_while_hosts_of_the_previous_one_return(jobs, tmp_path):
    def start_night(night):
        nights.hold_night(night)
        return [nights.start_host(*item) for item in zip("abc", [night] * 3, roles, strict=True)]

    roles = COORDINATOR, STORAGE, WORKER
    with EtcdCluster(tmp_path / "etcd") as etcd:
        nights = Nights(jobs, NO_DETOURS | {"metadata.etcd_endpoints": etcd.endpoints})
        # The coordinator's host is killed, and the others keep training night 1.
        first = start_night(1)
        first[0].wait_for_event("checkpoint_saved")
        first[0].kill_host()

        # A spare host is paused until night 3 trains.
        second = start_night(2)
        second[0].wait_for_event("checkpoint_saved")
        for host in first[1:]:
            host.wait_for_exit(ExitCode.STALLED, timeout_s=60)
        wait_for_join(paused := nights.start_host("d", 2, WORKER))
        paused.signal_host(signal.SIGSTOP)
        nights.finish_night(2, *second)

        # A spare worker is cut off from the coordinator until night 1 resumes.
        third = start_night(3)
        third[0].wait_for_event("checkpoint_saved")
        paused.signal_host(signal.SIGCONT)
        # Its sockets may hold the outcome of night 2.
        assert paused.wait_for_exit(None, timeout_s=60) in (ExitCode.FINISHED, ExitCode.STALLED)
        with UdpProxy(jobs.coordinator) as proxy:
            address, jobs.coordinator = jobs.coordinator, proxy.address
            wait_for_join(cut_off := nights.start_host("d", 3, WORKER))
            jobs.coordinator, proxy.is_blocked = address, True
            nights.finish_night(3, *third)

            start_time = time.time()
            first = start_night(1)
            first[0].wait_for_event("checkpoint_saved", lambda item: item["time"] > start_time)
            proxy.is_blocked = False
            cut_off.wait_for_exit(ExitCode.STALLED, timeout_s=60)
        nights.finish_night(1, *first)
    assert first[0].read_events("generation_started")[-1]["first_step"] > 0


@pytest.mark.parametrize("night", [1, 2])
def test_coordinator_without_a_directory_adopts_only_its_own_night(jobs, night):
    nights = Nights(jobs, {"cluster.worker_count": 1}, has_arguments=False)
    nights.hold_night(1)
    coordinator, host = nights.start_host("a", 1, COORDINATOR), nights.start_host("b", 1, STORAGE)
    coordinator.wait_for_event("checkpoint_saved")
    coordinator.kill_host()
    shutil.rmtree(coordinator.output_directory)
    coordinator = nights.start_host("a", night, COORDINATOR)
    if night == 2:
        host.wait_for_exit(ExitCode.STALLED, timeout_s=60)
        host = nights.start_host("b", 2, STORAGE)
    coordinator.wait_for_event("checkpoint_saved")
    (jobs.directory / "hold-1").unlink()
    coordinator.wait_for_exit()
    counts = coordinator.load_model()["counts"]
    assert counts[night] == counts.sum() >= STEP_COUNT
    assert len(coordinator.read_events("generation_started")) == night - 1


@pytest.mark.parametrize("has_arguments", [True, False])
def test_host_that_never_joined_its_night_does_not_join_the_next(jobs, has_arguments):
    nights = Nights(jobs, has_arguments=has_arguments)
    if not has_arguments:  # Then only night 1's directory shows that it is another run.
        nights.finish_night(
            1, nights.start_host("a", 1, COORDINATOR | STORAGE | {"worker_count": 2})
        )
    late_host = nights.start_host("a", 1, WORKER)
    coordinator = nights.start_host("a", 2, COORDINATOR | STORAGE)
    late_host.wait_for_exit(ExitCode.INVALID_INPUT)
    assert "belongs to another run" in late_host.read_output()
    nights.finish_night(2, coordinator, nights.start_host("b", 2, WORKER))


def test_outcome_of_an_earlier_night_does_not_end_the_next(jobs, tmp_path, monkeypatch):
    (evaluation_path := tmp_path / "evaluate.py").write_text(HELD_EVALUATION)
    nights = Nights(jobs, {"job.evaluation_script": evaluation_path}, has_arguments=False)
    (hold_path := tmp_path / "hold-evaluation").touch()  # The host then awaits the job's result.
    coordinator = nights.start_host("a", 1, COORDINATOR | STORAGE)
    with monkeypatch.context() as patch:
        patch.setenv("FINAL_CODE_S", "5")  # Longer than the export that precedes the evaluation.
        paused = nights.start_host("b", 1, WORKER)
    wait_until(lambda: "began the last evaluation" in coordinator.read_output())
    paused.signal_host(signal.SIGSTOP)
    hold_path.unlink()
    coordinator.wait_for_exit(timeout_s=120)

    nights.hold_night(2)
    coordinator = nights.start_host("a", 2, COORDINATOR | STORAGE | {"worker_count": 2})
    coordinator.wait_for_event("checkpoint_saved")
    paused.signal_host(signal.SIGCONT)
    paused.wait_for_exit()
    exit_time = time.time()
    coordinator.wait_for_event("checkpoint_saved", lambda item: item["time"] > exit_time)
    assert not coordinator.read_events("job_ended")
    nights.finish_night(2, coordinator)


def test_host_with_the_stores_of_another_night_is_refused_unchanged(jobs):
    nights = Nights(jobs, {"cluster.worker_count": 1}, has_arguments=False)
    host = nights.start_host("b", 1, STORAGE)
    nights.finish_night(1, nights.start_host("a", 1, COORDINATOR), host)
    stores = read_stores(host)
    nights.hold_night(2)
    coordinator = nights.start_host("a", 2, COORDINATOR | STORAGE)
    coordinator.wait_for_event("checkpoint_saved")
    nights.start_host("b", 1, {"server_count": 2}).wait_for_exit(ExitCode.INVALID_INPUT)
    nights.finish_night(2, coordinator)
    assert read_stores(host) == stores


def test_new_standby_ignores_the_metadata_of_the_previous_night(jobs, tmp_path):
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"cluster.worker_count": 1, "cluster.stall_timeout_s": 90}
        nights = Nights(jobs, settings | {"metadata.etcd_endpoints": etcd.endpoints}, False)
        port = int(jobs.coordinator.rpartition(":")[2])
        jobs.coordinator += f",{LOOPBACK_HOST}:{find_free_port()}"
        nights.finish_night(1, nights.start_host("a", 1, COORDINATOR | STORAGE))
        with socket.socket(type=socket.SOCK_DGRAM) as reservation:
            reservation.bind(
                (LOOPBACK_HOST, port)
            )  # The next coordinator binds the second address.
            nights.finish_night(2, nights.start_host("b", 2, COORDINATOR | STORAGE))


def test_backup_resumes_although_etcd_has_the_run_that_discarded_it(jobs, tmp_path):
    with EtcdCluster(tmp_path / "etcd") as etcd:
        nights = Nights(
            jobs, {"cluster.worker_count": 1, "metadata.etcd_endpoints": etcd.endpoints}
        )
        nights.finish_night(1, host := nights.start_host("a", 1, COORDINATOR | STORAGE))
        shutil.copytree(host.output_directory, tmp_path / "backup")
        nights.start_host("a", 1, COORDINATOR | STORAGE, "--restart").wait_for_exit()
        shutil.rmtree(host.output_directory)
        (tmp_path / "backup").rename(host.output_directory)
        nights.finish_night(1, host := nights.start_host("a", 1, COORDINATOR | STORAGE, "--resume"))
    assert host.read_events("generation_started")[-1]["first_step"] >= STEP_COUNT


def test_preempted_night_that_was_moved_aside_is_trained_again_despite_etcd(jobs, tmp_path):
    with EtcdCluster(tmp_path / "etcd") as etcd:
        nights = Nights(
            jobs, {"cluster.worker_count": 1, "metadata.etcd_endpoints": etcd.endpoints}
        )
        nights.hold_night(1)
        (host := nights.start_host("a", 1, COORDINATOR | STORAGE)).wait_for_event(
            "checkpoint_saved"
        )
        host.process.terminate()
        host.wait_for_exit(ExitCode.TERMINATED)
        (tmp_path / "a/nights/1").rename(tmp_path / "a/nights/1.old")
        nights.finish_night(1, host := nights.start_host("a", 1, COORDINATOR | STORAGE))
    assert [event["first_step"] for event in host.read_events("generation_started")] == [0]
