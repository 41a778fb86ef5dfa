"""The id and the preconditions of `--restart`.

The file `restart-id` names the `--restart` that began the run whose files a directory holds. A host
removes those files when the coordinator announces a run with another id, and never before.
"""

import contextlib
import os
import subprocess
import time
from pathlib import Path

from ltps.config.loading import ConfigError
from ltps.config.schema import JobConfig
from ltps.launcher.result_files import list_result_paths
from ltps.launcher.run_trace import write_durably

_ID_FILE_NAME = "restart-id"
_PENDING_ID = ""
"""Release 0.3 has cleared the output directory, but the stores may still hold the earlier run."""
_SQUEUE_TIMEOUT_S = 10


def find_scheduler_restart_id() -> str | None:
    """Return an id that is equal only for a scheduler's attempts at one job, if there is one."""
    if restart_id := os.environ.get("LTPS_RESTART_ID"):
        return restart_id
    job_id = os.environ.get("SLURM_JOB_ID")
    # An interactive Slurm allocation keeps its id across the commands that a user types.
    return job_id if job_id and _is_batch_job(job_id) else None


def create_restart_id() -> str:
    """Return a unique id. A requeued Slurm job recognizes it; see `would_discard_run`."""
    return "/".join(filter(None, [os.environ.get("SLURM_JOB_ID"), os.urandom(8).hex()]))


def _is_batch_job(job_id: str) -> bool:
    is_requeued = os.environ.get("SLURM_RESTART_COUNT", "0") != "0"
    if is_requeued or os.environ.get("ENVIRONMENT") == "BATCH":
        return True
    with contextlib.suppress(OSError, subprocess.SubprocessError):  # A container may lack squeue.
        command = ["squeue", "--noheader", f"--jobs={job_id}", "--Format=BatchFlag"]
        result = subprocess.run(command, capture_output=True, timeout=_SQUEUE_TIMEOUT_S)
        return b"1" in result.stdout.split()
    return False


def read_restart_id(directory: Path) -> str | None:
    path = directory / _ID_FILE_NAME
    return path.read_text(errors="replace") if path.exists() else None


def write_restart_id(directory: Path, restart_id: str | None) -> None:
    if restart_id is None:
        (directory / _ID_FILE_NAME).unlink(missing_ok=True)
    elif restart_id != read_restart_id(directory):
        write_durably(directory / _ID_FILE_NAME, restart_id.encode())


def check_no_pending_restart(directory: Path) -> None:
    if read_restart_id(directory) == _PENDING_ID:
        raise ConfigError(
            f"{directory}: a launch with --restart ended before it had discarded the checkpoints; "
            "pass --resume to continue from them, or repeat that launch"
        )


def check_restart(directory: Path, config: JobConfig, stop_time: float) -> None:
    """Refuse to discard the run in the output directory `directory` for one that cannot train."""
    if stop_time <= time.time():
        raise ConfigError(
            f"job.stop_time = {config.job.stop_time} has passed, so --restart would discard the "
            f"run in {directory} and train nothing"
        )
    if isinstance(source := config.job.get_warm_start(), Path):
        paths = [directory / "hosts", *list_result_paths(directory)]
        source = source.resolve()
        if directory.resolve().is_relative_to(source) or any(
            source.is_relative_to(p.resolve()) for p in paths
        ):
            raise ConfigError(
                f"{config.job.describe_warm_start()} is part of the run that --restart would "
                "discard: use a new --output-directory instead"
            )
