"""The ended passes of a worker's loaders, whose replay rebuilds state that no checkpoint holds."""

import ctypes
import dataclasses
import mmap

from ltps.torch.loader_adapter import Cursor
from ltps.torch.random_state import States, select_changed

_MAX_PASS_COUNT = 64

History = tuple[Cursor, ...] | None
"""None once it is too large for a worker's state."""

needs_full_replay = ctypes.c_bool.from_buffer(mmap.mmap(-1, 1))
"""Set once a replay of the current pass alone has differed. The workers of a host share it, so it
also reaches the new process of a script that cannot run twice in one."""


def append_pass(
    history: History, cursor: Cursor, read_count: int, end_states: States, max_entry_count: int
) -> History:
    """`max_entry_count` limits the sets of generator states, which take up to 10 kB each."""
    if history is None or not read_count:
        return history
    cursor = dataclasses.replace(
        cursor,
        batch_index=read_count,
        start_states=select_changed(cursor.start_states, end_states),
        start_attributes=None,
        digest=None,
    )
    history = (*history, cursor)
    entry_count = sum(
        bool(item.start_states) + len(item.random_log) + 4 * len(item.random_offsets)
        for item in history
    )
    return history if len(history) <= _MAX_PASS_COUNT and entry_count <= max_entry_count else None


def select_passes(history: History, position_cursor: Cursor, is_full: bool) -> tuple[Cursor, ...]:
    """Return the passes to replay before that of `position_cursor`.

    No digest covers a pass that has not started. Its predecessor shows whether the order depends
    on earlier passes, by its first batch. A predecessor that has none itself is replayed whole.
    """
    if not history or is_full:
        return history or ()
    if position_cursor.batch_index or position_cursor.first_batch_crcs:
        return ()
    if history[0].epoch == history[-1].epoch:
        return history
    return (dataclasses.replace(history[-1], batch_index=1),)
