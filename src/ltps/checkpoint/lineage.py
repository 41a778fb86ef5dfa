"""Finds stores on which two launches have continued one run independently.

Each grant reads a majority, and so knows every earlier one that led to a checkpoint. Only disks
that were reverted to a backup break that rule (journal/bugs/revived-history.md).
"""

from typing import NamedTuple

from ltps.checkpoint.format import CheckpointId
from ltps.checkpoint.records import GenerationRecord


class Lineage(NamedTuple):
    """A store's record and its newest manifest."""

    record: GenerationRecord
    checkpoint_id: CheckpointId
    store_id: str | None
    """None for the coordinator's metadata."""

    def conflicts_with(self, other: "Lineage") -> bool:
        """Return whether nothing shows which of the two checkpoints supersedes the other."""
        is_same_run = self.record.history_id == other.record.history_id
        return is_same_run and not (self._supersedes(other) or other._supersedes(self))

    def _supersedes(self, other: "Lineage") -> bool:
        """Return whether this record has seen the grant of `other`'s checkpoint, or abandons it."""
        run, generation = self.record.run, other.checkpoint_id.generation
        is_later_branch = len(run.branch_ids) > len(other.record.run.branch_ids)
        if is_later_branch and other.store_id not in run.branch_store_ids:
            return True
        leaders = [
            key for key, last in other.record.leader_generations.items() if last >= generation
        ]
        known = self.record.leader_generations
        return not leaders or any(known.get(key, 0) >= generation for key in leaders)
