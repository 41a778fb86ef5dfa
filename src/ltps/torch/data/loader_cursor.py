"""A position within one pass over a loader."""

import dataclasses
from typing import Any

from ltps.torch.data.batch_digest import Digest
from ltps.torch.data.random_log import Offsets
from ltps.torch.restore.random_state import States


@dataclasses.dataclass(frozen=True)
class SourceRead:
    """A read by which a restore tests a source's state_dict. Part of the checkpoint format."""

    start_state: Any
    """The source's state at the start of the pass."""
    source_state: Any
    random_states: States
    """With `source_state`, as they were before the read."""
    field_crcs: tuple[int, ...]


@dataclasses.dataclass(frozen=True)
class Cursor:
    """What is needed to continue a pass at `batch_index`. Part of the checkpoint format."""

    epoch: int
    batch_index: int = 0
    batch_sizes: tuple[tuple[int, int], ...] = ()
    """The size and the count of the leading batches, which runs with other sizes consumed."""
    start_states: States = dataclasses.field(default_factory=dict)
    start_attributes: dict[str, Any] | None = None
    random_log: dict[int, States] = dataclasses.field(default_factory=dict)
    source_state: Any = None
    """The loader's state_dict before the batch; None to reach `batch_index` by replay."""
    drawn_generators: tuple[str, ...] = ()
    """Those that the reads of this pass have drawn from."""
    digest: Digest | None = None
    """Of the batches before `batch_index`; None if unknown."""
    first_batch_crcs: tuple[int, ...] = ()
    """Of the fields of batch 0; empty if it was not read."""
    last_read: SourceRead | None = None
    """That of the batch before `batch_index`."""
    random_offsets: Offsets = ()
    """With `random_log`, the contents of the pass's RandomLog."""
    script_attributes: dict[str, Any] = dataclasses.field(default_factory=dict)
    """The components' attributes that the script has set between two reads, with their values."""

    def count_samples(self, batch_size: int) -> int:
        resized_count = sum(count for _, count in self.batch_sizes)
        sample_count = sum(size * count for size, count in self.batch_sizes)
        return sample_count + (self.batch_index - resized_count) * batch_size
