"""A bounded sample of the trained batches, which a restore loads again to detect changed data."""

import dataclasses
import heapq
from typing import Any, Self

from ltps.torch.data.batch_digest import (
    Digest,
    compute_field_crcs,
    describe_first_rows,
    parse_digest,
)
from ltps.torch.restore.random_state import States

SAMPLE_COUNT = 8
_RECENT_INTERVAL = 16


@dataclasses.dataclass(frozen=True)
class BatchSample:
    """Part of the checkpoint format."""

    index: int
    """The step for a function; otherwise the index of the batch in its pass."""
    key: Any = None
    """What selected the batch: a partition, or the CRCs of its indices or of a source's state."""
    digest: Digest | None = None
    random_states: States = dataclasses.field(default_factory=dict)
    """Of the generators that its load drew from, before that load."""
    field_crcs: tuple[int, ...] = ()
    """A sample from the position of an earlier release may have these instead of `digest`."""
    first_rows: tuple[tuple[int, int], ...] = ()
    """The result of `describe_first_rows`; empty if the sample is of an earlier release."""

    def find_changed_fields(self, other: Self) -> set[int]:
        assert other.digest
        if self.digest:
            return self.digest.find_changed_fields(other.digest)
        is_different = set(self.field_crcs).isdisjoint(other.field_crcs)
        return set(other.digest.varying_fields or {0}) if is_different else set()


@dataclasses.dataclass(frozen=True)
class BatchSamples:
    """The first batch, a recent one, and others at roughly equal distances between them."""

    items: tuple[BatchSample, ...] = ()
    """By ascending index."""

    @property
    def varying_fields(self) -> tuple[int, ...]:
        return digest.varying_fields if (digest := self._get_latest_digest()) else ()

    def is_selected(self, index: int) -> bool:
        """Return whether the batch at `index` belongs into the sample."""
        if len(self.items) < SAMPLE_COUNT or not index % _RECENT_INTERVAL:
            return True
        return _compute_rank(index) < sorted(_compute_rank(item.index) for item in self.items)[-2]

    def add_batch(self, index: int, key: Any, batch: Any, random_states: States) -> Self:
        latest = self._get_latest_digest() or Digest()
        digest = Digest(row_crcs=latest.row_crcs, varying_fields=latest.varying_fields)
        details = random_states, compute_field_crcs(batch), describe_first_rows(batch)
        sample = BatchSample(index, key, digest.add_batch(batch), *details)
        kept = sorted(self.items, key=lambda item: _compute_rank(item.index))[: SAMPLE_COUNT - 1]
        return type(self)((*sorted(kept, key=lambda item: item.index), sample))

    def enter_process(self) -> Self:
        """Return the sample for another process to extend, whose constants may differ."""
        if not (digest := self._get_latest_digest()):
            return self
        latest = dataclasses.replace(self.items[-1], digest=digest.enter_process())
        return type(self)((*self.items[:-1], latest))

    def find_changed_fields(self, other: Self) -> set[int]:
        """Compare the batches that both have."""
        pairs = self._list_pairs(other)
        return {field for first, second in pairs for field in first.find_changed_fields(second)}

    def find_process_fields(self, other: Self, is_same_launch: bool) -> set[int]:
        """Return the fields that `Digest.find_process_fields` excuses wherever they differ."""
        fields = self.find_changed_fields(other)
        for first, second in self._list_pairs(other):
            changed = first.find_changed_fields(second)
            if first.digest and second.digest:
                saved = dataclasses.replace(first.digest, varying_fields=self.varying_fields)
                actual = dataclasses.replace(second.digest, varying_fields=other.varying_fields)
                changed -= saved.find_process_fields(actual, is_same_launch)
            fields -= changed
        return fields

    def _list_pairs(self, other: Self) -> list[tuple[BatchSample, BatchSample]]:
        others = {item.index: item for item in other.items}
        return [(item, others[item.index]) for item in self.items if item.index in others]

    def _get_latest_digest(self) -> Digest | None:
        return self.items[-1].digest if self.items else None


def select_indexes(indexes: range) -> list[int]:
    """Return those that a sample of only these batches would keep, in ascending order."""
    return sorted(heapq.nsmallest(SAMPLE_COUNT - 1, indexes, key=_compute_rank))


def parse_samples(values: dict[str, Any]) -> BatchSamples:
    items = (item | {"digest": parse_digest(item["digest"])} for item in values["items"])
    return BatchSamples(tuple(BatchSample(**item) for item in items))


def _compute_rank(index: int) -> int:
    """A Fibonacci hash: among any range of indices, those of the lowest ranks are evenly spread."""
    return index * 0x9E3779B97F4A7C15 % (1 << 64)
