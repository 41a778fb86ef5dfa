"""Starting ltps commands and reading their results."""

import contextlib
import json
import os
import subprocess
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path

import psutil
import safetensors.torch
import torch

from ltps.config.schema import JobConfig
from ltps.workloads.evaluate import evaluate_state
from ltps.workloads.options import parse_options

LTPS_COMMAND = (sys.executable, "-m", "ltps")
JOB_TIMEOUT_S = 900
_HELD_OUT_BATCH_COUNT = 64
"""49,152 candidate lists for the overall loss of a job with three sites."""
_EVALUATION_THREAD_COUNT = 8


def format_overrides(overrides: Sequence[str]) -> list[str]:
    return [f"--set={override}" for override in overrides]


class LoggedProcess(subprocess.Popen):
    """A command whose output goes to `log_path`. Leaving the context kills its process tree."""

    def __init__(self, command: Sequence[object], log_path: Path) -> None:
        self._log_path = log_path
        environment = os.environ | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "eth0"}
        with log_path.open("w") as log:
            super().__init__(list(map(str, command)), stdout=log, stderr=log, env=environment)

    def __exit__(self, *exception_info: object) -> None:
        for process in self.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        self.wait()

    def list_processes(self) -> list[psutil.Process]:
        if self.poll() is not None:
            return []
        root = psutil.Process(self.pid)
        return [root, *root.children(recursive=True)]

    def is_running(self) -> bool:
        """Raises RuntimeError with the end of the output if the command failed."""
        if self.poll():
            output = self._log_path.read_text()[-1500:]
            raise RuntimeError(f"{self.args} exited with {self.returncode}:\n{output}")
        return self.returncode is None

    def wait_for_success(self) -> None:
        self.wait(JOB_TIMEOUT_S)
        self.is_running()


def start_local_job(
    job: str, directory: Path, overrides: Sequence[str], fault_rules: str = "", fault_seed: int = 0
) -> LoggedProcess:
    """Start `ltps run`. `fault_rules` is a comma-separated list of inline TOML tables.

    Fault rules act per datagram, so the MTU is 1,500 unless `overrides` sets it.
    """
    command = [*LTPS_COMMAND, "run", job, f"--output-directory={directory}"]
    command.append("--set=transport.mtu=1500")
    if fault_rules:
        fault_path = directory / "benchmark-faults.toml"
        fault_path.write_text(f"seed = {fault_seed}\nrule = [{fault_rules}]\n")
        command.append(f"--faults={fault_path}")
    return LoggedProcess([*command, *format_overrides(overrides)], directory / "output.txt")


def query_job(command: str, directory: Path) -> dict:
    """Return the JSON output of `ltps status` or `ltps report`."""
    arguments = [*LTPS_COMMAND, command, directory, "--json"]
    return json.loads(subprocess.run(arguments, stdout=subprocess.PIPE, check=False).stdout)


def load_final_state(directory: Path) -> dict[str, torch.Tensor]:
    return safetensors.torch.load_file(directory / "model.safetensors")


def evaluate_model(state: Mapping[str, torch.Tensor], config: JobConfig) -> dict[str, float]:
    torch.set_num_threads(_EVALUATION_THREAD_COUNT)
    options = parse_options(config.job.arguments)
    metrics = evaluate_state(state, config, options, _HELD_OUT_BATCH_COUNT)
    return {name: round(value, 4) for name, value in metrics.items()}
