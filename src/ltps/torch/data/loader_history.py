"""The ended passes of a worker's loaders, whose replay rebuilds state that no checkpoint holds."""

import ctypes
import dataclasses
import mmap

from ltps.torch.data.batch_samples import BatchSamples
from ltps.torch.data.loader_cursor import Cursor, ReadRecord
from ltps.torch.restore.random_state import States, select_changed

_MAX_PASS_COUNT = 4096

History = tuple[Cursor, ...] | None
"""None once it is too large for a worker's state."""

needs_full_replay = ctypes.c_bool.from_buffer(mmap.mmap(-1, 1))
"""Set once a replay of the current pass alone has differed. The workers of a host share it, so it
reaches the new process in which the script runs again."""


def describe_pass(cursor: Cursor, read_count: int, end_states: States, is_first: bool) -> Cursor:
    """Return what a history holds of a pass. A shuffled list's order would be too large."""
    attributes, samples = cursor.start_attributes, cursor.reads.samples
    if samples and not is_first:
        items = (item for item in samples.items if not item.index)
        samples = BatchSamples(tuple(dataclasses.replace(item, random_states={}) for item in items))
    is_small = all(isinstance(value, int | float | str) for value in (attributes or {}).values())
    return dataclasses.replace(
        cursor,
        batch_index=read_count,
        start_states=select_changed(cursor.start_states, end_states),
        start_attributes=attributes if is_small else None,
        reads=ReadRecord(samples=samples),
    )


def append_pass(history: History, cursor: Cursor, max_entry_count: int) -> History:
    """`max_entry_count` limits the sets of generator states, which take up to 10 kB each."""
    if history is None:
        return None
    history = (*history, cursor)
    entry_count = sum(
        bool(item.start_states) + len(item.random_log) + sum(map(len, item.random_offsets)) / 10_000
        for item in history
    )
    return history if len(history) <= _MAX_PASS_COUNT and entry_count <= max_entry_count else None


def select_passes(
    history: tuple[Cursor, ...], position_cursor: Cursor, has_several_loaders: bool
) -> tuple[Cursor, ...]:
    """Return the passes whose first batches show whether a full replay is needed.

    The position's digest covers neither other loaders nor a pass that has not started. For the
    latter, a predecessor that has none itself is replayed whole.
    """
    has_digest = bool(position_cursor.batch_index or position_cursor.first_batch_crcs)
    if history and not has_digest and history[0].epoch == history[-1].epoch:
        return history
    passes = history if has_several_loaders else () if has_digest else history[-1:]
    return tuple(dataclasses.replace(item, batch_index=1) for item in passes)
