"""Leads a resumed script through its completed loops, if its own code selects the next loop.

A script normally passes them with the restored `state` and `step_index`. If it then leaves early,
or changes `state` between them, it runs again. In that *replay* it sees the earlier run's step
indexes and means, and the entries that it changes have their earlier values at each loop's end. If
it still leaves early, a *probe* replays all entries, to find more that it changes.
"""

import enum
import mmap
import zlib
from collections import deque
from typing import Any

from ltps.torch.restore.local_state import LocalState

Means = dict[str, Any]
"""A result of `average_metrics`, or the encoded one of `sum_tensors`."""
LoopLog = tuple[tuple[int, dict[Any, bytes], tuple[Means, ...]], ...]
"""For each completed loop: its last `step_index`, the entries that differ from the previous loop's,
and the means that followed it."""
_MAX_LOGGED_ENTRY_BYTES = 256
"""A replay computes a larger entry from its initial value. The log has b"" for it."""
MAX_LOGGED_LOOP_COUNT = 1000


class _Stage(enum.IntEnum):
    RESTORED = 0
    REPLAY = 1
    PROBE = 2
    PROBED_REPLAY = 3
    INITIAL_ENTRIES = 4
    """All skipped loops but the last end with the initial entries, so no early stop triggers."""
    RESTORED_ENTRIES = 5
    """Also, the last ends with the restored value of each entry that it did not reproduce."""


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
        self._logged_entries: dict[Any, bytes] = {}
        """As of the end of the latest loop."""
        self._initial_entries: dict[Any, bytes] = {}
        self._restored_entries: dict[Any, bytes] = {}
        self._replayed_entries: dict[Any, bytes] = {}
        self._due_means: deque[Means] = deque()

    @property
    def is_enabled(self) -> bool:
        return self._stage != _Stage.RESTORED

    @property
    def resets_variables(self) -> bool:
        return self._stage >= _Stage.INITIAL_ENTRIES

    def begin_loop(self, may_be_skipped: bool) -> None:
        self._loop_count += 1
        self._due_means.clear()
        if may_be_skipped and self.is_enabled:
            entries = self._local_state.encode_entries()
            self._initial_entries = self._initial_entries or entries
            self._replayed_entries = self._select_replayed(entries)

    def record_loop_end(self, step_index: int) -> None:
        if self._loop_count - 1 == len(self.log) < MAX_LOGGED_LOOP_COUNT:
            entries = {
                name: data if len(data) <= _MAX_LOGGED_ENTRY_BYTES else b""
                for name, data in self._local_state.encode_entries().items()
            }
            earlier, self._logged_entries = self._logged_entries, entries
            changes = {name: data for name, data in entries.items() if data != earlier.get(name)}
            self.log = (*self.log, (step_index, changes, ()))

    def record_means(self, means: Means) -> None:
        if self.log and len(self.log) == self._loop_count:
            step_index, changes, earlier = self.log[-1]
            self.log = (*self.log[:-1], (step_index, changes, (*earlier, dict(means))))

    def end_skipped_loop(self, step_index: int) -> int:
        """Call this with the restored `state` loaded. Return the `step_index` for the script."""
        if self._loop_count <= len(self.log):
            logged_index, changes, means = self.log[self._loop_count - 1]
            self._logged_entries |= changes
            if self.is_enabled:
                step_index, self._due_means = logged_index, deque(means)
                self._replayed_entries |= self._select_replayed(self._logged_entries)
        if self._stage >= _Stage.INITIAL_ENTRIES and self._loop_count < len(self.log):
            logged_names = {name for name, data in self._logged_entries.items() if data}
            for name in logged_names.intersection(self._initial_entries):
                self._replayed_entries[name] = self._initial_entries[name]
        elif self._stage == _Stage.INITIAL_ENTRIES:
            self._restored_entries = self._local_state.encode_entries()
        self._local_state.load_entries(self._replayed_entries)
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
        # Without a log, as in a checkpoint of release 0.3, a replay is only the last resort.
        if not has_left_early and (first_entries is None or not (self.log or self.is_enabled)):
            return False
        entries = self._local_state.encode_entries()
        if self._stage >= _Stage.INITIAL_ENTRIES:
            if not (has_left_early and self._restored_entries):
                return False
            for name, _ in entries.items() - self._restored_entries.items():
                replay_flags[_get_flag_index(name)] = 0
            replay_flags[0] = _Stage.RESTORED_ENTRIES
            return True
        names = [
            key for key, data in entries.items() if data != (first_entries or entries).get(key)
        ]
        indexes = [index for index in map(_get_flag_index, names) if not self._flags[index]]
        stage: int = self._stage
        if stage == _Stage.PROBE or (has_left_early and not indexes):
            stage += 1
        elif not indexes:
            return False
        for index in indexes:
            replay_flags[index] = 1
        replay_flags[0] = max(replay_flags[0], stage, _Stage.REPLAY)
        return True

    def _select_replayed(self, entries: dict[Any, bytes]) -> dict[Any, bytes]:
        return {
            name: data
            for name, data in entries.items()
            if data and (self._stage == _Stage.PROBE or self._flags[_get_flag_index(name)])
        }
