"""What the stores and the coordinator's metadata hold besides manifests.

These types are part of the on-disk format, so a new field needs a default.
"""

from collections.abc import Collection
from typing import Any, NamedTuple

import msgspec

from ltps.checkpoint.format import CheckpointId, Manifest, ParentRun
from ltps.exchange.assignment import Outcome
from ltps.link.interfaces import Role


class Slot(NamedTuple):
    """Identifies a supervised process across its restarts."""

    host_id: str
    role: Role
    local_index: int


Voters = dict[str, Slot]
"""Slots by store id."""


class BestRecord(msgspec.Struct, frozen=True):
    manifest: Manifest
    metrics: dict[str, float | None]
    """None stands for a non-finite value, which JSON lacks."""


class StopRequest(msgspec.Struct, frozen=True):
    """A call of `stop_job`. A checkpoint at `step` or later completes the run."""

    step: int
    reason: str


class RunEnding(msgspec.Struct, frozen=True):
    """How a launch ended. A newer checkpoint than `checkpoint_id` supersedes it."""

    outcome: Outcome
    checkpoint_id: CheckpointId
    is_exported: bool = False
    """Whether a coordinator's host has written the model."""


class RunRecord(msgspec.Struct, frozen=True):
    """A run's inputs and outcome. It is empty in the stores of releases up to 0.2."""

    inputs: dict[str, Any] = {}
    """The settings and script digests with which the run was last launched."""
    output_directory: str = ""
    step_count: int | None = None
    parent: ParentRun | None = None
    restart_id: str | None = None
    """Of the `--restart` that began the run."""
    discarded_history_ids: list[str] = []
    """The runs that this and earlier restarts discarded. A store erases their checkpoints."""
    stop_request: StopRequest | None = None
    ending: RunEnding | None = None
    best: BestRecord | None = None
    """The stores retain this checkpoint."""

    def get_ending(self, checkpoint_id: CheckpointId) -> RunEnding | None:
        return self.ending if self.ending and self.ending.checkpoint_id == checkpoint_id else None


class GenerationRecord(msgspec.Struct, frozen=True, kw_only=True):
    """What a store persists when it grants a generation."""

    history_id: str
    """Identifies the run: all generations that descend from one start from initial values."""
    generation: int
    voter_sets: list[Voters]
    """A quorum is a majority of each set. A voter change has several, and a copy has none."""
    base_generation: int
    base: CheckpointId | None
    """The checkpoint that `base_generation` restored; None for initial values."""
    revision: int = 0
    """Counts the changes of the voters and of `run` within the generation."""
    proposer: str = ""
    """The coordinator of that change. It orders the records of two leaders with one revision."""
    run: RunRecord = RunRecord()

    def get_order(self) -> tuple[int, int, str, int, int]:
        """Return a key by which a grant precedes its completion, and that the next grant."""
        set_count = len(self.voter_sets)
        return self.generation, self.revision, self.proposer, self.base_generation, -set_count

    def is_abandoned(self, checkpoint_id: CheckpointId) -> bool:
        """Return whether `base_generation` skipped the checkpoint, which was thus never saved."""
        is_after_base = self.base is None or checkpoint_id > self.base
        return is_after_base and checkpoint_id.generation < self.base_generation

    def intersects_every_quorum(self, store_ids: Collection[str]) -> bool:
        return bool(self.voter_sets) and all(
            2 * len(voters.keys() & store_ids) >= len(voters) > 0 for voters in self.voter_sets
        )


def decode_grant_data(data: bytes) -> GenerationRecord | None:
    return msgspec.json.decode(data, type=GenerationRecord) if data else None
