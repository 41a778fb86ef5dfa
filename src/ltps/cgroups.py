"""The CPU and process limits of this process's cgroups, version 1 or 2."""

import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path

CGROUP_LIST = Path("/proc/self/cgroup")
CGROUP_ROOT = Path("/sys/fs/cgroup")


def list_cgroup_directories(controller: str) -> Iterator[Path]:
    """Yield the directory of this process's cgroup and of each enclosing one."""
    for line in CGROUP_LIST.read_text().splitlines() if CGROUP_LIST.exists() else ():
        _, controllers, path = line.split(":", 2)
        if controllers and controller not in controllers.split(","):
            continue
        for cgroup in Path(path), *Path(path).parents:
            yield CGROUP_ROOT / controllers / cgroup.relative_to("/")


def _read_limits(controller: str, *file_names: str) -> Iterator[list[int]]:
    """Yield the numbers in `file_names` for each enclosing cgroup that sets a limit."""
    for directory in list_cgroup_directories(controller):
        with contextlib.suppress(OSError, ValueError):  # Not mounted, or the limit is "max".
            text = " ".join((directory / name).read_text() for name in file_names)
            if min(numbers := list(map(int, text.split()))) > 0:
                yield numbers


def read_core_limit() -> float:
    """Return the number of cores that the CPU affinity and the CPU quotas allow."""
    quotas = (
        *_read_limits("cpu", "cpu.max"),
        *_read_limits("cpu", "cpu.cfs_quota_us", "cpu.cfs_period_us"),
    )
    return min([len(os.sched_getaffinity(0)), *(quota / period for quota, period in quotas)])


def read_thread_limit() -> float:
    return min((limit for (limit,) in _read_limits("pids", "pids.max")), default=math.inf)
