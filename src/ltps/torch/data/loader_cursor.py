"""A position within one pass over a loader."""

import dataclasses
from typing import Any

from ltps.torch.data.batch_digest import Digest
from ltps.torch.data.batch_samples import BatchSample, BatchSamples
from ltps.torch.data.loader_processes import LoadReport, ProcessStates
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
class ReadRecord:
    """Of the batches that a pass has read so far. Part of the checkpoint format."""

    digest: Digest | None = None
    """Of all of them. For a map-style loader, None; in earlier releases, of their indices."""
    samples: BatchSamples | None = dataclasses.field(default_factory=BatchSamples)
    """None if a restore must read all of them again, as for a position of an earlier release."""
    process_states: ProcessStates = dataclasses.field(default_factory=dict)
    last_states: States = dataclasses.field(default_factory=dict)
    """Of the generators that the last batch's load drew from, before that load."""
    last_process_index: int = 0

    def list_samples(self) -> tuple[BatchSample, ...]:
        return self.samples.items if self.samples else ()

    def add_report(self, report: LoadReport) -> "ReadRecord":
        index, states = report.process_index, self.process_states
        states = states | {index: states.get(index, {}) | report.states}
        return ReadRecord(self.digest, self.samples, states, report.previous_states, index)

    def enter_process(self) -> "ReadRecord":
        """Return the record for another process to extend."""
        return dataclasses.replace(
            self,
            digest=self.digest and self.digest.enter_process(),
            samples=self.samples and self.samples.enter_process(),
        )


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
    reads: ReadRecord = dataclasses.field(default_factory=ReadRecord)
    """Of the batches before `batch_index`."""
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
