"""Writes, starts, signals and waits for real `ltps run` and `ltps node` jobs.

Tests receive a `JobRunner` from the `jobs` fixture, which kills what is still running afterwards:

    job_file = jobs.write_job(SCRIPT, {"job.step_count": 20, "sync.staleness_bound": 0})
    job = jobs.run_job(job_file, faults=[{"drop": 0.1}])
    assert job.read_events("checkpoint_saved")[-1]["step"] == 20
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from textwrap import dedent
from typing import Any, TypeVar

import numpy as np
import psutil
from safetensors.numpy import load_file

from ltps.launcher.addresses import LOOPBACK_HOST, find_free_port
from ltps.logs.event_log import EventFollower, Record

T = TypeVar("T")
Settings = Mapping[str, Any]
"""Values by dotted key, as in {"job.step_count": 20}."""

TIMEOUT_S = 300.0
LTPS_COMMAND = (sys.executable, "-m", "ltps")
PRIORITY_PREFIX = ("nice", "-n", "-20")
"""For a job whose test assumes that processes get a CPU when they need one, as promise 3 does."""
DEFAULT_SETTINGS = {"cluster.worker_count": 2, "cluster.shard_count": 2}
"""A setting of None omits the key from the job file, which selects the default of ltps."""


def wait_until(get_value: Callable[[], T | None], timeout_s: float = TIMEOUT_S) -> T:
    """Return the first true result of `get_value`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was still false after {timeout_s} s")
        time.sleep(0.02)
    return value


def run_ltps(
    *arguments: object, expected_exit_code: int | None = 0
) -> subprocess.CompletedProcess[str]:
    """Run a command such as `ltps verify DIR` to its end."""
    command = [*LTPS_COMMAND, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert expected_exit_code in (None, result.returncode), result.stdout + result.stderr
    return result


def _format_assignments(values: Settings) -> list[str]:
    return [
        f"{key}={json.dumps(value, default=str, ensure_ascii=False)}"
        for key, value in values.items()
        if value is not None
    ]


def _has_live_process(group_id: int) -> bool:
    """A zombie is live until all of its threads have exited."""
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):
            if os.getpgid(pid) == group_id:
                process = psutil.Process(pid)
                if process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    return True
    return False


class Job:
    """One launcher process and its output directory."""

    def __init__(
        self,
        command: Sequence[object],
        output_directory: Path,
        output_path: Path,
        environment: Mapping[str, str] | None = None,
    ) -> None:
        self.output_directory = output_directory
        self._output_path = output_path
        self._follower = EventFollower(output_directory)
        self._events: list[Record] = []
        with output_path.open("wb") as output:
            self.process = subprocess.Popen(
                list(map(str, command)),
                stdout=output,
                stderr=subprocess.STDOUT,
                env={**os.environ, **(environment or {})},
                process_group=0,
            )

    def read_output(self) -> str:
        """Return the launcher's and its processes' stdout and stderr."""
        return self._output_path.read_text(errors="replace")

    def wait_for_exit(
        self, expected_exit_code: int | None = 0, timeout_s: float = TIMEOUT_S
    ) -> int:
        try:
            exit_code = self.process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            raise TimeoutError(f"no exit after {timeout_s} s:\n{self.read_output()}") from None
        assert expected_exit_code in (None, exit_code), f"exit {exit_code}:\n{self.read_output()}"
        return exit_code

    def read_events(self, event: str | None = None, **fields: Any) -> list[Record]:
        """Return the events with tag `event` and the given field values, sorted by time."""
        while records := self._follower.poll():
            self._events += records
        matches = [
            record
            for record in self._events
            if event in (None, record["event"]) and fields.items() <= record.items()
        ]
        return sorted(matches, key=lambda record: record["time"])

    def wait_for_event(
        self,
        event: str,
        predicate: Callable[[Record], bool] = lambda _: True,
        timeout_s: float = TIMEOUT_S,
        **fields: Any,
    ) -> Record:
        """Return the first matching event, including those of earlier launches."""

        def find_event() -> Record | None:
            has_exited = self.process.poll() is not None
            record = next(filter(predicate, self.read_events(event, **fields)), None)
            assert record or not has_exited, f"exit without {event} {fields}:\n{self.read_output()}"
            return record

        try:
            return wait_until(find_event, timeout_s)
        except TimeoutError:
            raise TimeoutError(f"no {event} {fields}:\n{self.read_output()}") from None

    def wait_for_step(self, step: int, **fields: Any) -> Record:
        """Wait until a shard has applied `step` or a later one."""
        return self.wait_for_event(
            "step_closed", lambda record: record["step"] >= step, hop="shard", **fields
        )

    def get_process(self, node: str) -> Record:
        """Return the newest `process_started` event (pid, data_directory) of, say, "server:1"."""
        self.wait_for_event("process_started", node=node)
        return self.read_events("process_started", node=node)[-1]

    def signal_node(self, node: str, signal_number: int = signal.SIGKILL) -> int:
        """Signal the newest process of `node` and return its pid."""
        pid = self.get_process(node)["pid"]
        os.kill(pid, signal_number)
        return pid

    def signal_host(self, signal_number: int) -> None:
        """Signal the launcher and all of its processes."""
        os.killpg(self.process.pid, signal_number)

    def kill_host(self) -> None:
        """Return once no process of the host can write a file or hold a port."""
        if self.process.poll() is None:
            self.signal_host(signal.SIGKILL)
            self.process.wait()
            wait_until(lambda: not _has_live_process(self.process.pid))

    def load_model(self) -> dict[str, np.ndarray]:
        return load_file(self.output_directory / "model.safetensors")

    def get_status(self) -> dict[str, Any]:
        return json.loads(run_ltps("status", self.output_directory, "--json").stdout)

    def get_report(self) -> dict[str, Any]:
        return json.loads(run_ltps("report", self.output_directory, "--json").stdout)

    def verify_logs(self) -> None:
        """Exit code 3 needs a failed assumption, such as an injected fault, for each miss."""
        result = run_ltps("verify", self.output_directory, expected_exit_code=None)
        assert result.returncode in (0, 3), result.stdout + result.stderr


class JobRunner:
    """Starts jobs below `directory`. Also a context manager, for fixtures of a wider scope."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.coordinator = f"{LOOPBACK_HOST}:{find_free_port()}"
        """The `--coordinator` value of `start_node`."""
        self.secret_file = directory / "secret"
        directory.mkdir(parents=True, exist_ok=True)
        self.secret_file.write_text(os.urandom(32).hex())
        self._jobs: list[Job] = []

    def __enter__(self) -> "JobRunner":
        return self

    def __exit__(self, *_: object) -> None:
        for job in self._jobs:
            job.kill_host()
            print(f"--- output of {job.process.args!r}\n{job.read_output()[-10_000:]}")

    def write_job(
        self, script: str | Path, settings: Settings | None = None, name: str = "job"
    ) -> Path:
        """Write a job file for `script`, which is source code or the path of a script."""
        if isinstance(script, str):
            source, script = dedent(script), self.directory / f"{name}_script.py"
            script.write_text(source)
        path = self.directory / f"{name}.toml"
        values = {"job.script": script, **DEFAULT_SETTINGS, **(settings or {})}
        path.write_text("\n".join(_format_assignments(values)))
        return path

    def write_faults(self, rules: Sequence[Settings], seed: int = 1) -> Path:
        lines = [f"seed = {seed}"]
        for rule in rules:
            lines += ["[[rule]]", *_format_assignments(rule)]
        path = self.directory / f"faults-{os.urandom(4).hex()}.toml"
        path.write_text("\n".join(lines))
        return path

    def start_job(
        self,
        job_file: Path | str,
        *arguments: object,
        overrides: Settings | None = None,
        faults: Sequence[Settings] | Path = (),
        output_name: str = "output",
        environment: Mapping[str, str] | None = None,
        command_prefix: Sequence[str] = (),
        subcommand: str = "run",
    ) -> Job:
        """Start `ltps run`. A second launch with the same `output_name` resumes."""
        command = [subcommand, job_file, *arguments]
        command += ["--output-directory", self.directory / output_name]
        if faults and not (Path(job_file).is_file() and "mtu" in Path(job_file).read_text()):
            command.append("--set=transport.mtu=1500")  # Rules then hit parts of a message.
        command += [f"--set={assignment}" for assignment in _format_assignments(overrides or {})]
        if faults:
            command += [
                "--faults",
                faults if isinstance(faults, Path) else self.write_faults(faults),
            ]
        return self.start_command(command, output_name, environment, command_prefix)

    def start_command(
        self,
        arguments: Sequence[object],
        output_name: str = "output",
        environment: Mapping[str, str] | None = None,
        command_prefix: Sequence[str] = (),
    ) -> Job:
        command = [*command_prefix, *LTPS_COMMAND, *arguments]
        output_path = self.directory / f"launcher-{len(self._jobs)}.txt"
        self._jobs.append(Job(command, self.directory / output_name, output_path, environment))
        return self._jobs[-1]

    def run_job(
        self, job_file: Path | str, expected_exit_code: int | None = 0, **options: Any
    ) -> Job:
        """Like `start_job`, but wait for the exit."""
        job = self.start_job(job_file, **options)
        job.wait_for_exit(expected_exit_code)
        return job

    def start_node(
        self,
        job_file: Path | str,
        output_name: str,
        *arguments: object,
        site: str = "main",
        worker_count: int = 0,
        server_count: int = 0,
        run_coordinator: bool = False,
        **options: Any,
    ) -> Job:
        """Start `ltps node`. Only a coordinator's host has events and a model."""
        arguments += ("--coordinator", self.coordinator, "--secret-file", self.secret_file)
        arguments += ("--site", site, "--workers", worker_count, "--servers", server_count)
        arguments += ("--run-coordinator",) if run_coordinator else ()
        return self.start_job(
            job_file, *arguments, output_name=output_name, subcommand="node", **options
        )
