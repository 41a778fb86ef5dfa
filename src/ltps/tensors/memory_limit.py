"""The memory that this process may use, within the host's size and its cgroups' limits."""

from collections.abc import Iterator
from typing import NamedTuple

import psutil

from ltps.cgroups import list_cgroup_directories

_CGROUP_NAMES = {
    "": ("memory.max", "memory.current", ("active_file", "inactive_file")),
    "memory": (
        "memory.limit_in_bytes",
        "memory.usage_in_bytes",
        ("total_active_file", "total_inactive_file"),
    ),
}
"""By controller ("" for cgroup v2): the limit file, the usage file and the page cache counters."""


class MemoryLimit(NamedTuple):
    available_bytes: int
    total_bytes: int


def read_memory_limit() -> MemoryLimit:
    """Return the limit with the least available memory. The page cache counts as available."""
    host = psutil.virtual_memory()
    return min([MemoryLimit(host.available, host.total), *_read_cgroup_limits()])


def has_free_memory(fraction: float, added_bytes: int = 0) -> bool:
    """Return whether `fraction` of the memory is still available with `added_bytes` in use."""
    available_bytes, total_bytes = read_memory_limit()
    return available_bytes - added_bytes > fraction * total_bytes


def _read_cgroup_limits() -> Iterator[MemoryLimit]:
    for directory in list_cgroup_directories("memory"):
        for limit_file, usage_file, cache_counters in _CGROUP_NAMES.values():
            try:
                limit = int((directory / limit_file).read_text())
                usage = int((directory / usage_file).read_text())
                lines = (directory / "memory.stat").read_text().splitlines()
            except (OSError, ValueError):  # The cgroup is not mounted, or its limit is "max".
                continue
            counters = map(str.split, lines)
            cache_size = sum(int(value) for name, value in counters if name in cache_counters)
            yield MemoryLimit(limit - usage + cache_size, limit)
