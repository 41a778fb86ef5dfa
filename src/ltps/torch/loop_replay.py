"""Leads a resumed script through its completed loops, if its own code selects the next loop.

A script normally passes them with the restored `state` and `step_index`. If it then leaves early,
or changes `state` between them, it runs again. In that *replay* it sees the earlier run's step
indexes and means, and computes the entries that it changes from their initial values. If it still
leaves early, a *probe* starts all entries from their initial values, to find those that it changes.
"""

import enum
import mmap
import zlib
from collections import deque
from typing import Any

from ltps.torch.local_state import LocalState

Means = dict[str, float]
LoopLog = tuple[tuple[int, tuple[Means, ...]], ...]
"""For each completed loop: its last `step_index`, and the means that followed it."""
MAX_LOGGED_LOOP_COUNT = 1000


class _Stage(enum.IntEnum):
    RESTORED = 0
    REPLAY = 1
    PROBE = 2
    LAST_REPLAY = 3


replay_flags = mmap.mmap(-1, 1 << 16)
"""The `_Stage`, and by the hash of its name, whether an entry is replayed. The workers of a host
share them, so they also reach the new process of a script that cannot run twice in one."""


def _get_flag_index(name: object) -> int:
    return 1 + zlib.crc32(repr(name).encode()) % (len(replay_flags) - 1)


class LoopReplay:
    def __init__(self, local_state: LocalState) -> None:
        self.log: LoopLog = ()
        self._local_state = local_state
        self._flags = bytes(replay_flags)
        self._stage = _Stage(self._flags[0])
        self._loop_count = 0
        self._first_entries: dict[Any, bytes] | None = None
        """Those after the first skipped loop, until the script reaches the restored position."""
        self._replayed_entries: dict[Any, bytes] = {}
        self._due_means: deque[Means] = deque()

    @property
    def is_enabled(self) -> bool:
        return self._stage != _Stage.RESTORED

    def begin_loop(self, may_be_skipped: bool) -> None:
        self._loop_count += 1
        self._due_means.clear()
        if may_be_skipped and self.is_enabled:
            entries = self._local_state.encode_entries().items()
            self._replayed_entries = {key: data for key, data in entries if self._is_replayed(key)}

    def record_loop_end(self, step_index: int) -> None:
        if self._loop_count - 1 == len(self.log) < MAX_LOGGED_LOOP_COUNT:
            self.log = (*self.log, (step_index, ()))

    def record_means(self, means: Means) -> None:
        if self.log and len(self.log) == self._loop_count:
            step_index, earlier = self.log[-1]
            self.log = (*self.log[:-1], (step_index, (*earlier, dict(means))))

    def end_skipped_loop(self, step_index: int) -> int:
        """Call this with the restored `state` loaded. Return the `step_index` for the script."""
        if self.is_enabled:
            self._local_state.load_entries(self._replayed_entries)
            if self._loop_count <= len(self.log):
                step_index, means = self.log[self._loop_count - 1]
                self._due_means = deque(means)
        if self._first_entries is None:
            self._first_entries = self._local_state.encode_entries()
        return step_index

    def take_means(self, own_values: Means) -> Means:
        """Return what `average_metrics` returned in the earlier run, if that is known."""
        if self._due_means and self._due_means[0].keys() >= own_values.keys():
            return dict(self._due_means.popleft())
        return own_values

    def request_replay(self, has_left_early: bool) -> bool:
        """End the skipped loops. Return whether another run of the script would differ in them."""
        first_entries, self._first_entries = self._first_entries, None
        if first_entries is None and not has_left_early:
            return False
        entries = self._local_state.encode_entries()
        names = [
            key for key, data in entries.items() if data != (first_entries or entries).get(key)
        ]
        indexes = [index for index in map(_get_flag_index, names) if not self._flags[index]]
        stage: int = self._stage
        if stage == _Stage.PROBE or (has_left_early and not indexes):
            stage += 1
        elif not indexes:
            return False
        if stage > _Stage.LAST_REPLAY:
            return False
        for index in indexes:
            replay_flags[index] = 1
        replay_flags[0] = max(replay_flags[0], stage, _Stage.REPLAY)
        return True

    def _is_replayed(self, name: object) -> bool:
        return self._stage == _Stage.PROBE or bool(self._flags[_get_flag_index(name)])
