"""Runs the tracer workload and injects failures, using only commands, signals and files."""

import contextlib
import os
import random
import shutil
import signal
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

from tests.promises.checks import PromiseChecker
from tests.promises.claims import collect_claims, write_claims
from tests.promises.record import THROTTLE_FILE_NAME
from tests.support.jobs import Job, JobRunner, Settings, run_ltps, wait_until

WORKER_COUNT = 6
SITES = ["a", "b", "c"]
SIGTERM_EXIT_CODE = 143
OUTAGE_DURATIONS_S = (0.5, 2, 3, 4, 7)
"""On both sides of the default `cluster.failure_timeout_s`."""


class TracedCluster:
    def __init__(
        self,
        jobs: JobRunner,
        settings: Settings,
        rules: Sequence[Settings],
        seed: int = 0,
        is_multi_host: bool = False,
        command_prefix: Sequence[str] = (),
    ) -> None:
        self._jobs, self._rules, self._seed = jobs, rules, seed
        self._random = random.Random(seed)
        self._is_multi_host, self._command_prefix = is_multi_host, command_prefix
        self._record_directory = jobs.directory / "record"
        self._record_directory.mkdir()
        self._settings = {
            "job.evaluation_script": Path(__file__).with_name("evaluate.py"),
            "cluster.worker_count": WORKER_COUNT,
            "cluster.shard_count": 3,
            "cluster.sites": SITES,
            "cluster.stall_timeout_s": 90,
            "checkpoint.interval_s": 1,
            **settings,
            "job.arguments": [self._record_directory, *settings.get("job.arguments", ())],
        }
        self._job_file = jobs.write_job(Path(__file__).with_name("train.py"), self._settings)
        self._hosts: dict[str, Job] = {}
        self._saved_steps: list[tuple[float, int]] = []

    def run_job(self, failures: Sequence[Callable[["TracedCluster"], None]] = ()) -> Job:
        """Inject `failures` in turn, each after a new checkpoint, until the job finishes."""
        throttle_path = self._record_directory / THROTTLE_FILE_NAME
        if failures:
            throttle_path.touch()
        self._start_hosts()
        self._hosts["a"].wait_for_step(0)
        for inject_failure in failures:
            self._wait_for_checkpoint()
            if self._has_exited():
                break
            print(
                f"{time.time():.2f} {inject_failure.__name__} {self._saved_steps[-1]}", flush=True
            )
            inject_failure(self)
        throttle_path.unlink(missing_ok=True)
        self._hosts["a"].wait_for_exit()
        return self._hosts["a"]

    def create_checker(self) -> PromiseChecker:
        claims = collect_claims(self._hosts["a"].output_directory)
        write_claims(self._record_directory, claims)
        checker = PromiseChecker(self._record_directory, claims)
        checker.saved_steps = self._saved_steps
        return checker

    def find_replica_sites(self) -> dict[tuple[str, bytes], set[str]]:
        """Return the sites that store the final checkpoint's files, by name and content."""
        status, sites = self._get_status(), defaultdict(set)
        pattern = f"checkpoints/generation-*-step-{status['saved_step']}/*.safetensors"
        for node in status["nodes"]:
            for path in Path(node["data_directory"]).glob(pattern):
                sites[path.name, path.read_bytes()].add(node["site"])
        return sites

    def _has_exited(self) -> bool:
        return self._hosts["a"].process.poll() is not None

    def _start_hosts(self) -> None:
        """Start the hosts that are not running."""
        jobs = self._jobs
        faults = jobs.write_faults(self._rules, self._seed)
        # A job may finish during a failure's injection, and then restarts only with --resume.
        has_finished = "a" in self._hosts and self._hosts["a"].read_events("job_ended", exit_code=0)
        arguments = ["--resume"] if has_finished else []
        if not self._is_multi_host:
            self._hosts["a"] = jobs.start_job(
                self._job_file, *arguments, faults=faults, command_prefix=self._command_prefix
            )
            return
        settings = self._settings
        server_count = settings.get("cluster.server_count", settings["cluster.shard_count"])
        for site in self._random.sample(SITES, len(SITES)):
            if site not in self._hosts or self._hosts[site].process.poll() is not None:
                self._hosts[site] = jobs.start_node(
                    self._job_file,
                    f"output-{site}",
                    *("--data-directory", jobs.directory / f"data-{site}"),
                    *arguments,
                    site=site,
                    worker_count=settings["cluster.worker_count"] // len(SITES),
                    server_count=server_count // len(SITES),
                    run_coordinator=site == "a",
                    faults=faults,
                )

    def _get_status(self) -> dict:
        status = self._hosts["a"].get_status()
        self._saved_steps.append((time.monotonic(), status["saved_step"] or 0))
        return status

    def _wait_for_checkpoint(self) -> None:
        """Wait for a new checkpoint that is not the final one, or for the end of the job."""
        start_time, previous_step = time.time(), self._get_status()["saved_step"] or 0
        steps = range(previous_step + 1, self._settings["job.step_count"])

        def has_new_checkpoint() -> bool:
            # One that precedes the last failure can be committed, or its log shipped, only now.
            records = self._hosts["a"].read_events("checkpoint_saved")
            is_new = any(item["time"] - item["duration_s"] > start_time for item in records)
            return is_new and self._get_status()["saved_step"] in steps

        wait_until(lambda: self._has_exited() or has_new_checkpoint())

    def _choose_node(self, role: str) -> dict:
        nodes = wait_until(
            lambda: [node for node in self._get_status()["nodes"] if node["role"] == role]
        )
        node = self._random.choice(nodes)
        print(f"{time.time():.2f} target: {role}:{node['index']}", flush=True)
        return node

    def _signal_node(self, node: dict, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(node["pid"], signal_number)

    def _wait_for_outage(self) -> None:
        time.sleep(self._random.choice(OUTAGE_DURATIONS_S))

    def _pause_node(self, role: str) -> None:
        node = self._choose_node(role)
        self._signal_node(node, signal.SIGSTOP)
        self._wait_for_outage()
        self._signal_node(node, signal.SIGCONT)

    def _apply_rules(self, rules: Sequence[Settings]) -> None:
        print(f"{time.time():.2f} rules: {rules}", flush=True)
        path = self._jobs.write_faults([*self._rules, *rules], self._seed)
        directory = self._hosts["a"].output_directory
        result = run_ltps("faults", directory, path, expected_exit_code=None)
        assert result.returncode == 0 or self._has_exited(), result.stderr

    def _kill_hosts(self) -> None:
        self._get_status()
        for host in self._hosts.values():
            host.kill_host()

    def kill_worker(self) -> None:
        self._signal_node(self._choose_node("worker"), signal.SIGKILL)

    def kill_server(self) -> None:
        self._signal_node(self._choose_node("server"), signal.SIGKILL)

    def kill_relay(self) -> None:
        self._signal_node(self._choose_node("relay"), signal.SIGKILL)

    def kill_aggregator(self) -> None:
        """Kill a server without a shard."""
        placement = [item for item in self._hosts["a"].read_events() if "shard_servers" in item][-1]
        spares = [
            node
            for node in self._get_status()["nodes"]
            if node["role"] == "server" and node["index"] not in placement["shard_servers"]
        ]
        self._signal_node(self._random.choice(spares), signal.SIGKILL)

    def drain_server(self) -> None:
        """Drain a server and restart it, so that it takes work again."""
        node, directory = self._choose_node("server"), self._hosts["a"].output_directory
        result = run_ltps("drain", directory, f"server:{node['index']}", expected_exit_code=None)
        assert result.returncode == 0 or self._get_status()["state"] == "finished", result.stderr
        self._signal_node(node, signal.SIGKILL)

    def move_worker(self) -> None:
        """Add a host of spares, and move a worker of its site there."""
        node, name = self._choose_node("worker"), f"spare-{os.urandom(4).hex()}"
        self._jobs.start_node(
            self._job_file,
            name,
            site=node["site"],
            worker_count=self._settings["cluster.worker_count"] // len(SITES),
            faults=self._jobs.write_faults(self._rules, self._seed),
        )
        command = "drain", self._hosts["a"].output_directory, f"worker:{node['index']}"
        wait_until(
            lambda: self._has_exited() or not run_ltps(*command, expected_exit_code=None).returncode
        )

    def kill_coordinator(self) -> None:
        self._signal_node(self._choose_node("coordinator"), signal.SIGKILL)

    def kill_during_recovery(self) -> None:
        nodes = self._get_status()["nodes"]
        self.kill_server()
        for node in self._random.sample(nodes, 4):
            time.sleep(self._random.uniform(0, 0.3))
            self._signal_node(node, signal.SIGKILL)

    def kill_workers_repeatedly(self) -> None:
        """Kill up to all workers at once, and again while they rejoin."""
        for _ in range(4):
            workers = [node for node in self._get_status()["nodes"] if node["role"] == "worker"]
            for node in self._random.sample(workers, self._random.randint(0, len(workers))):
                self._signal_node(node, signal.SIGKILL)
            time.sleep(self._random.uniform(0, 1.5))

    def kill_workers_after_rollback(self) -> None:
        self.kill_server()
        self.kill_workers_repeatedly()

    def kill_workers_without_coordinator(self) -> None:
        coordinator = self._choose_node("coordinator")
        self._signal_node(coordinator, signal.SIGSTOP)
        self.kill_workers_repeatedly()
        self._signal_node(coordinator, self._random.choice([signal.SIGCONT, signal.SIGKILL]))

    def pause_worker(self) -> None:
        self._pause_node("worker")

    def pause_relay(self) -> None:
        self._pause_node("relay")

    def pause_server(self) -> None:
        self._pause_node("server")

    def pause_coordinator(self) -> None:
        self._pause_node("coordinator")

    def pause_host(self) -> None:
        host = self._hosts[self._random.choice(sorted(self._hosts))]
        host.signal_host(signal.SIGSTOP)
        self._wait_for_outage()
        host.signal_host(signal.SIGCONT)

    def restart_host(self) -> None:
        self._hosts[self._random.choice(sorted(self._hosts))].kill_host()
        self._wait_for_outage()
        self._start_hosts()

    def partition_network(self) -> None:
        first, second = (f"site:{site}" for site in self._random.sample(SITES, 2))
        first, second = self._random.choice(
            [(first, second), (first, "*"), ("coordinator", "*"), ("server:1", "worker")]
        )
        rules = [
            {"source": first, "destination": second, "drop": 1.0},
            {"source": second, "destination": first, "drop": 1.0},
        ]
        self._apply_rules(self._random.sample(rules, self._random.randint(1, 2)))
        self._wait_for_outage()
        self._wait_for_outage()
        self._apply_rules([])

    def isolate_worker(self) -> None:
        """Keep worker 0 and its replacements away for about 30 throttled steps."""
        self._apply_rules([{"source": "worker:0", "drop": 1.0}])
        time.sleep(10)
        self._apply_rules([])

    def terminate_and_rerun(self) -> None:
        step = self._get_status()["step"]
        self._hosts["a"].process.terminate()
        for host in self._hosts.values():
            assert host.wait_for_exit(None) in (0, SIGTERM_EXIT_CODE), host.read_output()
        assert self._get_status()["saved_step"] >= step
        self._start_hosts()

    def erase_store(self) -> None:
        node = self._choose_node("server")
        self._signal_node(node, signal.SIGSTOP)
        shutil.rmtree(node["data_directory"], ignore_errors=True)
        self._signal_node(node, signal.SIGKILL)

    def corrupt_store(self) -> None:
        node = self._choose_node("server")
        self._signal_node(node, signal.SIGSTOP)
        pattern = self._random.choice(["*.safetensors", "*.json", "*.*"])
        for path in Path(node["data_directory"]).rglob(pattern):
            if content := bytearray(path.read_bytes()):
                content[self._random.randrange(len(content))] ^= 0x10
                path.write_bytes(content[: self._random.choice([None, len(content) // 2])])
        self._signal_node(node, signal.SIGKILL)

    def restart_with_old_disks(self) -> None:
        """Kill everything, then revert one store and the coordinator's metadata."""
        nodes = [self._choose_node("server"), self._choose_node("coordinator")]
        backup_directory = self._jobs.directory / "backup"
        for node in nodes:
            self._signal_node(node, signal.SIGSTOP)
            with contextlib.suppress(shutil.Error):  # A rename may complete after SIGSTOP.
                shutil.copytree(node["data_directory"], backup_directory / node["role"])
            self._signal_node(node, signal.SIGCONT)
        self._wait_for_checkpoint()
        self._kill_hosts()
        for node in nodes:
            os.rename(node["data_directory"], backup_directory / os.urandom(4).hex())
            os.rename(backup_directory / node["role"], node["data_directory"])
        self._start_hosts()


PROCESS_FAILURES = [
    TracedCluster.kill_worker,
    TracedCluster.kill_server,
    TracedCluster.kill_coordinator,
    TracedCluster.pause_worker,
    TracedCluster.pause_server,
    TracedCluster.pause_coordinator,
    TracedCluster.kill_during_recovery,
]
CHURN_FAILURES = [
    TracedCluster.kill_workers_repeatedly,
    TracedCluster.kill_workers_after_rollback,
    TracedCluster.kill_workers_without_coordinator,
]
HOST_FAILURES = [
    TracedCluster.restart_host,
    TracedCluster.partition_network,
    TracedCluster.pause_host,
    TracedCluster.terminate_and_rerun,
]
DISK_FAILURES = [
    TracedCluster.erase_store,
    TracedCluster.corrupt_store,
    TracedCluster.restart_with_old_disks,
]
RELAY_FAILURES = [TracedCluster.kill_relay, TracedCluster.pause_relay]
PLACEMENT_FAILURES = [TracedCluster.kill_aggregator, TracedCluster.drain_server]
