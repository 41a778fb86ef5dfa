"""What the processes that a script starts, such as a DataLoader's, inherit from its worker."""

import functools
import multiprocessing
import os

from ltps.config.schema import JobConfig

_CONFIG_VARIABLE = "LTPS_JOB_CONFIG"
_INDEX_VARIABLE = "LTPS_WORKER_INDEX"


def configure_child_processes(config: JobConfig, worker_index: int) -> None:
    # `metadata` may hold credentials.
    os.environ[_CONFIG_VARIABLE] = config.model_dump_json(exclude={"metadata"})
    os.environ[_INDEX_VARIABLE] = str(worker_index)
    # Python 3.14 defaults to "forkserver", whose processes run a script without a `__main__` guard
    # again. Unlike set_start_method(), this still lets the script choose a method itself.
    context = multiprocessing.context._default_context
    context._default_context = multiprocessing.get_context("fork")  # type: ignore[attr-defined]


@functools.cache
def read_inherited_job() -> tuple[JobConfig, int] | None:
    """Return the configuration and the worker index in a process that a script has spawned."""
    if (
        _CONFIG_VARIABLE not in os.environ
        or multiprocessing.current_process().name == "MainProcess"
    ):
        return None
    config = JobConfig.model_validate_json(os.environ[_CONFIG_VARIABLE])
    return config, int(os.environ[_INDEX_VARIABLE])
