"""Returns a loader to a cursor, and compares the batches before it with the trained ones."""

import contextlib
import dataclasses
import functools
from collections.abc import Callable, Iterator
from typing import Any

from ltps.config.loading import ConfigError
from ltps.torch.data.batch_digest import (
    REPLAY_ADVICE,
    Digest,
    compute_field_crcs,
    has_other_samples,
)
from ltps.torch.data.loader_adapter import LoaderAdapter, StateSubstitution
from ltps.torch.data.loader_cursor import Cursor, SourceRead
from ltps.torch.data.loader_processes import reseed_processes
from ltps.torch.restore.serialization import encode_value
from ltps.worker.client import WorkerClient

Replay = tuple[Iterator[Any] | None, list[Any]]
"""The iterator, or None if `open_pass` can create it, and up to one replayed batch."""


class ReplayMismatchError(ConfigError):
    def __init__(self, epoch: int, fields: set[int] | None = None) -> None:
        detail = (
            f" Their fields {sorted(fields)} differ: the data has changed, or the dataset reads a "
            "variable that is not in `state`, or reads a changing one in a loader process."
            if fields
            else ""
        )
        super().__init__(
            f"cannot continue epoch {epoch}: the loader now yields other batches than those that "
            f"were trained, and no state_dict() restores its position.{detail} {REPLAY_ADVICE}"
        )


@dataclasses.dataclass
class PassReplay:
    """A changed field is refused, unless a replay with other inputs shows what it follows."""

    adapter: LoaderAdapter
    cursor: Cursor
    is_same_launch: bool = True
    """Whether this launch has trained the batches, so that the user has changed no input."""
    is_continued: bool = False
    """Whether the caller has replayed the earlier passes."""
    can_rebuild_state: bool = False
    """Whether a ReplayMismatchError leads to a replay of all passes."""

    def seek_cursor(self) -> Replay:
        """Continue the pass at the cursor, or raise ReplayMismatchError."""
        adapter, cursor = self.adapter, self.cursor
        if adapter.is_stateful and (read := cursor.last_read):
            if self.is_same_launch:
                result = self._load_last_state(read) or self._replay_without_state(read)
                # A state omits the random numbers of loader processes, which a replay restores.
                crcs = compute_field_crcs(result[1][0]) if result[1] else ()
                has_processes = getattr(adapter.loader, "num_workers", 0)
                if crcs == read.field_crcs or not has_processes:
                    return result
                del result
            replay = self._verify_stateful_pass(read)
            return replay or self._load_last_state(read) or self._replay_without_state(read)
        result = adapter.reload_passes(cursor, self.is_continued)
        if adapter.is_stateful:
            adapter.digest = cursor.digest or adapter.digest
        elif cursor.batch_index:
            self._verify_samples(may_floats_differ=bool(self._find_changed_fields()))
            if adapter.is_map_style and not (cursor.digest and cursor.digest.contents):
                is_different = cursor.first_batch_crcs not in ((), adapter.first_batch_crcs)
                if is_different and self.can_rebuild_state:
                    raise ReplayMismatchError(cursor.epoch)
                verify_first_batch(adapter, cursor)
            elif fields := self._find_changed_fields():
                del result  # Stops its processes.
                result = self._verify_changed_fields(fields)
            adapter.components.set_script_attributes(cursor.script_attributes)
        return result

    def _verify_samples(self, may_floats_differ: bool = False) -> None:
        saved, actual = self.cursor.digest, self.adapter.digest
        if saved and may_floats_differ:
            actual = dataclasses.replace(actual, float_crcs=saved.float_crcs)
        if saved and not saved.has_same_samples(actual, self.is_same_launch):
            raise ReplayMismatchError(self.cursor.epoch)

    def _find_changed_fields(self) -> set[int]:
        saved, actual = self.cursor.digest or self.adapter.digest, self.adapter.digest
        ignored = saved.find_process_fields(actual, self.is_same_launch)
        return saved.find_changed_fields(actual) - ignored

    def _verify_changed_fields(self, fields: set[int]) -> Replay:
        adapter, cursor, actual = self.adapter, self.cursor, self.adapter.digest
        assert cursor.digest
        has_no_field = fields >= cursor.digest.find_fields() and not cursor.script_attributes
        is_unverified = adapter.may_hide_state and not self.is_continued
        if is_unverified and (self.can_rebuild_state or has_no_field):
            raise ReplayMismatchError(cursor.epoch)
        is_continued = self.is_continued and not adapter.is_persistent
        reload = functools.partial(adapter.reload_passes, is_continued=is_continued)
        result = reload(cursor)
        random_fields = actual.find_changed_fields(adapter.digest)
        has_hidden_state = bool(random_fields - cursor.digest.find_changed_fields(actual))
        if has_hidden_state or not actual.has_same_samples(adapter.digest, self.is_same_launch):
            raise ReplayMismatchError(cursor.epoch)
        if fields := fields - random_fields:
            del result
            self._require_script_dependence(fields, actual, reload)
            result = reload(cursor)
        return result

    def _require_script_dependence(
        self, fields: set[int], actual: Digest, reload: Callable[[Cursor], object]
    ) -> None:
        """Refuse `fields` unless they follow what a restore sets, as those of a curriculum do."""
        adapter, cursor = self.adapter, self.cursor
        attributes = (cursor.start_attributes or {}) | cursor.script_attributes
        probes: list[tuple[StateSubstitution, Cursor]] = [
            (adapter.substitute_initial_state, cursor)
        ]
        if cursor.script_attributes:
            edited = dataclasses.replace(cursor, start_attributes=attributes)
            probes.append((contextlib.nullcontext, edited))
        # Loader processes keep the script's variables as they were at the start of the pass.
        for substitute_state, item in () if adapter.process_count else probes:
            # The dataset may never have seen these values in this epoch.
            with substitute_state(), contextlib.suppress(Exception):
                reload(item)
                fields = fields - actual.find_changed_fields(adapter.digest)
        if fields:
            raise ReplayMismatchError(cursor.epoch, fields)

    def _verify_stateful_pass(self, read: SourceRead) -> Replay | None:
        """Compare all trained batches. Return None if the caller must seek the cursor.

        A state_dict may hold what no replay reproduces, such as a level that the script sets. Other
        batches are thus refused only if the replay has reached the position of that state.
        """
        adapter, cursor = self.adapter, self.cursor
        try:
            iterator, batches = self._read_from_start(read, cursor)
        except Exception:  # Data that was consumed may be gone, which the state does not need.
            if getattr(adapter.loader, "next_iter_state", None):
                adapter.loader.next_iter_state = None
            return None
        if not (fields := self._find_changed_fields()):
            return iterator, batches
        del iterator
        actual, crcs = adapter.digest, set(compute_field_crcs(batches))
        state, saved_state = (
            encode_value(item, "state_dict")
            for item in (adapter.get_source_state(), cursor.source_state)
        )
        if result := self._load_last_state(read):
            last_crcs = set(compute_field_crcs(result[1]))
            if last_crcs.isdisjoint(crcs) or (last_crcs != crcs and state != saved_state):
                return result
        else:
            adapter.digest = actual
            self._verify_samples()
        del result
        with reseed_processes(adapter.components.objects):
            self._read_from_start(read, cursor, is_reseeded=True)
        if fields := fields - actual.find_changed_fields(adapter.digest):
            reload = functools.partial(self._read_from_start, read)
            self._require_script_dependence(fields, actual, reload)
        return None

    def _read_from_start(
        self, read: SourceRead, cursor: Cursor, is_reseeded: bool = False
    ) -> Replay:
        """With `is_reseeded`, the reads after the first draw other random numbers."""
        adapter = self.adapter
        start = dataclasses.replace(cursor, batch_index=0, source_state=read.start_state)
        iterator, batches = adapter.reload_pass(start)
        with contextlib.suppress(StopIteration):
            for index in range(cursor.batch_index):
                if is_reseeded and index == 1:
                    adapter.generators.reseed_generators(adapter.generators.get_states(), 0)
                WorkerClient.script_clock.replayed_batch_count += 1
                batches = [adapter.read_batch(iterator)]
        return iterator, batches

    def _replay_without_state(self, read: SourceRead) -> Replay:
        result = self._read_from_start(read, self.cursor)
        self._verify_samples()
        return result

    def _load_last_state(self, read: SourceRead) -> Replay | None:
        """Return an iterator that has just yielded a field which only the last batch has."""
        adapter, cursor = self.adapter, self.cursor
        # The state at the start of a pass shows nothing about the later ones.
        if cursor.batch_index == 1 or not read.field_crcs:
            return None
        try:
            iterator, batches = self._repeat_read(read)
            if compute_field_crcs(batches[0]) != read.field_crcs:
                expected = set(read.field_crcs) - set(compute_field_crcs(next(iterator, None)))
                iterator, batches = self._repeat_read(read)
                if expected.isdisjoint(compute_field_crcs(batches[0])):
                    return None
        except Exception:  # If the state is not the cause, the replay without it raises this too.
            if getattr(adapter.loader, "next_iter_state", None):
                adapter.loader.next_iter_state = None  # torchdata would load it again.
            return None
        adapter.digest = (cursor.digest or adapter.digest).enter_process()
        return iterator, batches

    def _repeat_read(self, read: SourceRead) -> tuple[Iterator[Any], list[Any]]:
        adapter = self.adapter
        iterator, _ = adapter.reload_pass(
            dataclasses.replace(self.cursor, batch_index=1, source_state=read.source_state)
        )
        adapter.generators.set_states(read.random_states)
        return iterator, [adapter.read_batch(iterator)]


def verify_first_batch(adapter: LoaderAdapter, cursor: Cursor) -> None:
    """For a cursor that has no digest of its batches."""
    saved, actual = cursor.first_batch_crcs, adapter.first_batch_crcs
    if adapter.is_map_style and actual:
        is_different = bool(saved) and has_other_samples(
            saved,
            actual,
            lambda: compute_field_crcs(adapter.reload_outer_batch(is_last=False)),
            lambda: compute_field_crcs(adapter.reload_outer_batch(is_last=True)),
        )
    else:
        is_different = bool(saved) and set(saved).isdisjoint(actual)
    if is_different:
        raise ReplayMismatchError(cursor.epoch)
