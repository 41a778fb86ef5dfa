"""Returns a loader to a cursor, and compares the batches before it with the trained ones."""

import contextlib
import dataclasses
import itertools
from collections.abc import Callable
from typing import Any

from ltps.config.loading import ConfigError
from ltps.torch.data.batch_digest import REPLAY_ADVICE, Digest, compute_field_crcs
from ltps.torch.data.batch_samples import BatchSample, BatchSamples
from ltps.torch.data.data_events import log_restore
from ltps.torch.data.loader_adapter import LoaderAdapter, Replay, StateSubstitution
from ltps.torch.data.loader_cursor import Cursor, SourceRead
from ltps.torch.data.loader_processes import ProcessStates
from ltps.worker.client import WorkerClient, get_current_client

_Reload = Callable[[Cursor], Replay]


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
    is_full_replay: bool = False
    """Whether this run of the script is that replay."""

    def seek_cursor(self) -> Replay:
        """Continue the pass at the cursor, or raise ReplayMismatchError."""
        adapter, cursor = self.adapter, self.cursor
        is_replay = adapter.is_stream or cursor.reads.samples is None or self.is_full_replay
        with log_restore(get_current_client(), cursor.batch_index, is_replay):
            if adapter.is_stateful and cursor.last_read:
                return self._seek_stateful_source(cursor.last_read)
            if adapter.is_stateful or not cursor.batch_index:
                result = self._reload_passes(cursor)
                if cursor.batch_index and cursor.source_state is not None:
                    adapter.continue_reads(cursor)
                return result
            if adapter.is_map_style or (adapter.is_sequence and cursor.reads.samples):
                result = self._seek_by_indices()
            else:
                result = self._replay_stream()
            adapter.components.set_script_attributes(cursor.script_attributes)
            return result

    def _reload_passes(self, cursor: Cursor, loads_all: bool = False) -> Replay:
        is_continued = self.is_continued
        self.is_continued &= not self.adapter.is_persistent  # The next reload needs new processes.
        return self.adapter.reload_passes(cursor, is_continued, loads_all)

    def _seek_by_indices(self) -> Replay:
        """Skip the trained batches. Load them all only if a batch may depend on earlier loads."""
        adapter, cursor, saved = self.adapter, self.cursor, self.cursor.reads.samples
        if saved is None:
            return self._replay_unsampled_pass()
        result = None
        if adapter.is_sequence or not self.is_full_replay:
            try:
                result = self._compare_samples(saved, loads_all=False)
            except ReplayMismatchError:
                if self.can_rebuild_state or adapter.is_sequence:
                    raise
        result = result or self._compare_samples(saved, loads_all=True)
        if saved.items:
            adapter.continue_reads(cursor)
        return result

    def _compare_samples(self, saved: BatchSamples, loads_all: bool) -> Replay:
        adapter, keys = self.adapter, {item.index: item.key for item in saved.items}

        def reload_pass(cursor: Cursor) -> Replay:
            result = self._reload_passes(cursor, loads_all)
            actual_keys = {item.index: item.key for item in adapter.reads.list_samples()}
            if keys and not (actual_keys == keys and adapter.has_reached(cursor)):
                raise ReplayMismatchError(cursor.epoch)
            return result

        result, changed, random_fields = self._explain_changes(saved, reload_pass)
        if adapter.unseeded_fields:  # The skipped loads may have left state in the dataset.
            is_fresh = self.is_full_replay or not adapter.may_hide_state
            is_unseeded = is_fresh and random_fields <= adapter.unseeded_fields
            is_accepted = is_unseeded or not changed.issuperset(saved.varying_fields)
        else:
            is_accepted = loads_all and random_fields <= changed
        if random_fields and not is_accepted:
            raise ReplayMismatchError(self.cursor.epoch)
        return result

    def _replay_unsampled_pass(self) -> Replay:
        """An earlier release has saved a digest of all indices, and the CRCs of the first batch."""
        cursor, crcs = self.cursor, self.cursor.first_batch_crcs

        def reload_pass(cursor: Cursor) -> Replay:
            result, digest = self._reload_passes(cursor), cursor.reads.digest
            is_lost = crcs not in ((), self.adapter.first_batch_crcs) and self.can_rebuild_state
            if is_lost or (digest and not digest.has_same_samples(self.adapter.index_digest)):
                raise ReplayMismatchError(cursor.epoch)
            return result

        is_compared = crcs and cursor.reads.digest
        saved = BatchSamples((BatchSample(0, field_crcs=crcs),) if is_compared else ())
        return self._explain_changes(saved, reload_pass)[0]

    def _replay_stream(self) -> Replay:
        adapter, cursor, saved = self.adapter, self.cursor, self.cursor.reads.digest
        is_unverified = adapter.may_hide_state and not self.is_continued
        digests: list[Digest] = []

        def reload_pass(item: Cursor) -> Replay:
            result = self._reload_passes(item)
            if saved and item is cursor:
                digests.append(self._get_loaded(saved))
                if not digests[0].has_same_samples(digests[-1], self.is_same_launch):
                    raise ReplayMismatchError(cursor.epoch)
                fields = self._find_changed_fields(saved)
                self._verify_order(may_floats_differ=bool(fields))
                has_no_field = fields >= saved.find_fields() and not cursor.script_attributes
                if fields and is_unverified and (self.can_rebuild_state or has_no_field):
                    raise ReplayMismatchError(cursor.epoch)
            return result

        if saved is None:
            return reload_pass(cursor)
        result, changed, random_fields = self._explain_changes(saved, reload_pass)
        if random_fields - changed:  # The first replay has left state in the source.
            raise ReplayMismatchError(cursor.epoch)
        return result

    def _verify_order(self, may_floats_differ: bool = False) -> None:
        saved, actual = self.cursor.reads.digest, self.adapter.reads.digest
        if saved and actual:
            if may_floats_differ:
                actual = dataclasses.replace(actual, float_crcs=saved.float_crcs)
            if not saved.has_same_samples(actual, self.is_same_launch):
                raise ReplayMismatchError(self.cursor.epoch)

    def _get_loaded(self, saved: Digest | BatchSamples) -> Any:
        """Return the counterpart of `saved` for the latest reload."""
        reads = self.adapter.reads
        return reads.digest if isinstance(saved, Digest) else reads.samples

    def _find_changed_fields(self, saved: Digest | BatchSamples) -> set[int]:
        actual = self._get_loaded(saved)
        ignored = saved.find_process_fields(actual, self.is_same_launch)
        return saved.find_changed_fields(actual) - ignored

    def _explain_changes(
        self, saved: Digest | BatchSamples, reload: _Reload
    ) -> tuple[Replay, set[int], set[int]]:
        """Return a replay, its changed fields, and those that differ between two replays.

        Refuse other changes unless they follow what a restore sets, as those of a curriculum do.
        """
        adapter, cursor, result = self.adapter, self.cursor, reload(self.cursor)
        actual, digest = self._get_loaded(saved), adapter.batch_digest
        if not (changed := self._find_changed_fields(saved)):
            return result, set(), set()
        del result  # Stops its processes.
        result = reload(cursor)
        random_fields = actual.find_changed_fields(self._get_loaded(saved))
        random_fields |= changed & digest.find_changed_fields(adapter.batch_digest)
        if not (fields := changed - random_fields):
            return result, changed, random_fields
        del result
        attributes = (cursor.start_attributes or {}) | cursor.script_attributes
        probes: list[tuple[StateSubstitution, dict[str, Any] | None]] = [
            (adapter.substitute_initial_state, cursor.start_attributes)
        ]
        if cursor.script_attributes:
            probes.append((contextlib.nullcontext, attributes))
        # Loader processes keep the script's variables as they were at the start of the pass.
        for substitute_state, values in () if adapter.process_count else probes:
            # The dataset may never have seen these values in this epoch.
            with substitute_state(), contextlib.suppress(Exception):
                reload(dataclasses.replace(cursor, start_attributes=values))
                fields -= actual.find_changed_fields(self._get_loaded(saved))
        if fields:
            raise ReplayMismatchError(cursor.epoch, fields)
        return reload(cursor), changed, random_fields

    def _seek_stateful_source(self, read: SourceRead) -> Replay:
        """Load the state from before the last batch, if that yields the batch again."""
        adapter, saved = self.adapter, self.cursor.reads.digest
        if adapter.is_stream:  # Any other pass before this one could change its order.
            replay = self._read_from_start(read, self.cursor, self.cursor.batch_index)
            self._verify_order()
            if self.is_same_launch or not (saved and self._find_changed_fields(saved)):
                return replay
            del replay
        is_repeatable = None if self.is_same_launch else self._compare_leading_batches(read)
        result = None if adapter.is_stream else self._load_last_state(read)
        if result is None:
            result = self._read_from_start(read, self.cursor, self.cursor.batch_index)
            self._verify_order()
            return result
        crcs = compute_field_crcs(result[1][0])
        has_processes = getattr(adapter.loader, "num_workers", 0)
        if crcs == read.field_crcs or not (has_processes or is_repeatable):
            return result
        # Other fields differ. A generator that no state holds may repeat them in a replay.
        del result
        if is_repeatable or (is_repeatable is None and self._compare_leading_batches(read)):
            result = self._read_from_start(read, self.cursor, self.cursor.batch_index)
            if (replayed_crcs := compute_field_crcs(result[1][:1] and result[1][0])) == crcs:
                if fields := self._find_changed_fields(saved or Digest()):
                    raise ReplayMismatchError(self.cursor.epoch, fields)
                return result
            if replayed_crcs == read.field_crcs:
                return result
            del result
        if result := self._load_last_state(read):
            return result
        raise ReplayMismatchError(self.cursor.epoch)

    def _compare_leading_batches(self, read: SourceRead) -> bool:
        """Refuse changed ones. Return whether they are exactly the trained ones, or unknown."""
        adapter, items = self.adapter, self.cursor.reads.list_samples()

        def reload_batches(cursor: Cursor) -> Replay:
            result = self._read_from_start(read, cursor, len(items))
            # The script may have edited the state, which no replay reproduces.
            pairs = zip(items, adapter.reads.list_samples(), strict=False)
            kept = itertools.takewhile(lambda pair: pair[0].key == pair[1].key, pairs)
            samples = BatchSamples(tuple(actual for _, actual in kept))
            adapter.reads = dataclasses.replace(adapter.reads, samples=samples)
            return result

        if not items:
            return True
        try:
            self._explain_changes(BatchSamples(items), reload_batches)
        except ReplayMismatchError:
            raise
        except Exception:  # Data that was consumed may be gone, which the state does not need.
            self._discard_pending_state()
            return False
        actual = adapter.reads.list_samples()
        return [item.field_crcs for item in items] == [item.field_crcs for item in actual]

    def _read_from_start(self, read: SourceRead, cursor: Cursor, batch_count: int) -> Replay:
        adapter = self.adapter
        start = dataclasses.replace(cursor, batch_index=0, source_state=read.start_state)
        iterator, batches = adapter.reload_pass(start)
        assert iterator is not None
        states = {item.index: item.random_states for item in cursor.reads.list_samples()}
        with contextlib.suppress(StopIteration):
            for index in range(batch_count):
                WorkerClient.script_clock.replayed_batch_count += 1
                adapter.generators.set_states(states.get(index, {}))
                batches = [adapter.read_batch(iterator)]
        return iterator, batches

    def _load_last_state(self, read: SourceRead) -> Replay | None:
        """Return an iterator that has just yielded a field which only the last batch has."""
        reads = self.cursor.reads
        # The state at the start of a pass shows nothing about the later ones.
        if self.cursor.batch_index == 1 or not read.field_crcs:
            return None
        index, states = reads.last_process_index, reads.process_states
        states = states and states | {index: states[index] | reads.last_states}
        # A dataset may also draw its order when its process starts, from the initial seed.
        for process_states in (states, {}) if any(states.values()) else ({},):
            try:
                iterator, batch = self._repeat_read(read, process_states)
                if compute_field_crcs(batch) != read.field_crcs:
                    expected = set(read.field_crcs) - set(compute_field_crcs(next(iterator, None)))
                    iterator, batch = self._repeat_read(read, process_states)
                    if expected.isdisjoint(compute_field_crcs(batch)):
                        continue
            except Exception:  # If the state is not the cause, a replay raises this too.
                self._discard_pending_state()
                continue
            self.adapter.continue_reads(self.cursor)
            return iterator, [batch]
        return None

    def _repeat_read(self, read: SourceRead, process_states: ProcessStates) -> tuple[Any, Any]:
        adapter = self.adapter
        adapter.initial_process_states = process_states
        try:
            iterator, _ = adapter.reload_pass(
                dataclasses.replace(self.cursor, batch_index=1, source_state=read.source_state)
            )
        finally:
            adapter.initial_process_states = {}
        assert iterator is not None
        adapter.generators.set_states(read.random_states)
        WorkerClient.script_clock.replayed_batch_count += 1
        return iterator, adapter.read_batch(iterator, sampled=())

    def _discard_pending_state(self) -> None:
        if getattr(self.adapter.loader, "next_iter_state", None):
            self.adapter.loader.next_iter_state = None  # torchdata would load it again.
