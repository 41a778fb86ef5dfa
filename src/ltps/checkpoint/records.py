"""What the stores and the coordinator's metadata hold besides manifests.

These types are part of the on-disk format, so a new field needs a default.
"""

from collections.abc import Collection
from typing import Any, NamedTuple

import msgspec

from ltps.checkpoint.format import CheckpointId, Manifest, ParentRun
from ltps.exchange.assignment import USABLE_EXIT_CODES, Outcome
from ltps.link.interfaces import Role

_GENERATIONS_PER_BRANCH = 100_000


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
    is_evaluated: bool | None = None
    """Whether `job.evaluation_script` has computed `metrics`; None if that is unknown."""
    is_outdated: bool = False
    """Whether `metrics` are those of an earlier version of `job.evaluation_script`."""


class StopRequest(msgspec.Struct, frozen=True):
    """A call of `stop_job`. A checkpoint at `step` or later completes the run."""

    step: int
    reason: str
    generation: int = 0
    """As in `FinishRequested`."""


class RunEnding(msgspec.Struct, frozen=True):
    """How a launch ended. A newer checkpoint than `checkpoint_id` supersedes it."""

    outcome: Outcome
    checkpoint_id: CheckpointId
    is_exported: bool = False
    """Whether a coordinator's host has written the model."""
    provisional_exit_code: int | None = None
    """Set if the training had ended with a model, so that any failure came after it."""


class ThresholdResult(msgspec.Struct, frozen=True):
    """How the run compares with `checkpoint.best_threshold`."""

    threshold: float
    best_failure: str | None
    """None if the best checkpoint reaches the threshold."""
    passed_version: CheckpointId | None
    """The latest validated version, if it reaches the threshold."""

    def has_passed(self, checkpoint_id: CheckpointId) -> bool:
        """A checkpoint of a later generation has other values than the validated version."""
        passed = self.passed_version
        return passed is not None and passed.step == checkpoint_id.step and checkpoint_id <= passed


class ValidatorRecord(msgspec.Struct, frozen=True):
    """The workers whose values a mean of `checkpoint.best_metric` must have."""

    input_digest: str
    """Of that setting and the run's inputs. Another script may validate on other workers."""
    worker_count: int
    indexes: list[int]
    first_valid_step: int
    """The means before it have turned out to lack one of `indexes`."""


class RunRecord(msgspec.Struct, frozen=True):
    """A run's inputs and outcome. It is empty in the stores of releases up to 0.2."""

    inputs: dict[str, Any] = {}
    """The settings and script digests with which the run was last launched."""
    argument_digests: list[str] = []
    """Of the workers' `job.arguments`, which may differ between hosts."""
    partition_arguments: dict[int, str] = {}
    """Their prefixes by partition, if they differ and not every worker can read every partition."""
    output_directory: str = ""
    coordinator_directories: dict[int, str] = {}
    """The output directory with which each coordinator last took part."""
    parent_ids: dict[int, str | None] = {}
    """With etcd: identify the directories that contain those."""
    step_count: int | None = None
    parent: ParentRun | None = None
    restart_id: str | None = None
    """Of the `--restart` that began the run."""
    earlier_restart_ids: list[str] = []
    """Of the runs that it has replaced. A requeue with one of them must not discard this run."""
    discarded_history_ids: list[str] = []
    """The runs that this and earlier restarts discarded. A store erases their checkpoints."""
    is_tentative: bool = False
    """Set from a `--restart` until its first step. Meanwhile, nothing of those runs is erased."""
    stop_request: StopRequest | None = None
    ending: RunEnding | None = None
    best: BestRecord | None = None
    """The stores retain this checkpoint."""
    threshold_result: ThresholdResult | None = None
    validators: ValidatorRecord | None = None
    branch_ids: list[str] = []
    """One for each launch that accepted a checkpoint although a store may have a newer one."""
    branch_store_ids: list[str] = []
    """The stores with which the newest branch began. It abandons only what the others hold."""

    @property
    def first_generation(self) -> int:
        """Of the newest branch. It outranks the generations that only missing stores know."""
        return len(self.branch_ids) * _GENERATIONS_PER_BRANCH

    def get_ending(self, checkpoint_id: CheckpointId) -> RunEnding | None:
        return self.ending if self.ending and self.ending.checkpoint_id == checkpoint_id else None

    def describe_missed_threshold(self, checkpoint_id: CheckpointId) -> str | None:
        """Return None if that checkpoint is known to reach the threshold, or if there is none."""
        if (result := self.threshold_result) is None or result.has_passed(checkpoint_id):
            return None
        if result.best_failure or (self.best and self.best.manifest.checkpoint_id == checkpoint_id):
            return result.best_failure
        return (
            f"step {checkpoint_id.step} has no metric that reaches checkpoint.best_threshold = "
            f"{result.threshold:g}"
        )

    def select_result(self, newest_id: CheckpointId) -> CheckpointId | None:
        """Return the newest checkpoint, or else the best one, if it reaches the threshold."""
        candidates = [newest_id, *([self.best.manifest.checkpoint_id] if self.best else [])]
        return next((key for key in candidates if not self.describe_missed_threshold(key)), None)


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
    counts_hosts: bool = False
    """Whether a saved manifest is on two of the voters' hosts. Releases up to 0.3 count stores."""
    leader_generations: dict[str, int] = {}
    """The highest generation that each leader is known to have proposed. See Lineage."""

    def get_order(self) -> tuple[int, int, str, int, int]:
        """Return a key by which a grant precedes its completion, and that the next grant."""
        set_count = len(self.voter_sets)
        return self.generation, self.revision, self.proposer, self.base_generation, -set_count

    def is_abandoned(self, checkpoint_id: CheckpointId) -> bool:
        """Return whether `base_generation` skipped the checkpoint, which was thus never saved."""
        is_after_base = self.base is None or checkpoint_id > self.base
        return is_after_base and checkpoint_id.generation < self.base_generation

    def may_be_of_other_branch(self, checkpoint_id: CheckpointId) -> bool:
        """Return whether the checkpoint precedes the newest branch, which may have abandoned it."""
        is_earlier = checkpoint_id.generation < self.run.first_generation < self.base_generation
        return is_earlier and checkpoint_id != self.base

    def has_diverged(self, other: "GenerationRecord") -> bool:
        """Return whether both are of one run, and each has restored a branch that the other lacks.

        A branch whose grant was interrupted has trained nothing, and does not count.
        """
        count = get_branch_index(min(self.base_generation, other.base_generation))
        is_same_run = self.history_id == other.history_id
        return is_same_run and self.run.branch_ids[:count] != other.run.branch_ids[:count]

    def has_undone_call(self, generation: int, step: int) -> bool:
        """Return whether a restore has preceded a script's call. Generation 0 is never undone."""
        return generation > 0 and self.is_abandoned(CheckpointId(generation, step))

    def intersects_every_quorum(self, store_ids: Collection[str]) -> bool:
        return bool(self.voter_sets) and all(
            2 * len(voters.keys() & store_ids) >= len(voters) > 0 for voters in self.voter_sets
        )

    def shows_saved_manifest(self, store_ids: Collection[str]) -> bool:
        """Return whether the other voters cannot have saved a manifest without `store_ids`."""

        def can_save(voters: Voters, others: set[str]) -> bool:
            is_majority = 2 * len(others) > len(voters)
            return is_majority and (spans_hosts(voters, others) or not self.counts_hosts)

        return bool(self.voter_sets) and all(
            voters and not can_save(voters, voters.keys() - store_ids) for voters in self.voter_sets
        )


def get_branch_index(generation: int) -> int:
    """Return the number of `RunRecord.branch_ids` with which `generation` was granted."""
    return generation // _GENERATIONS_PER_BRANCH


def format_branch_id(manifest: Manifest) -> str:
    """Return the id of the manifest's run and branch. Branches can each have the same step."""
    index = get_branch_index(manifest.checkpoint_id.generation)
    return f"{manifest.history_id}/{index}" if index else manifest.history_id


def spans_hosts(voters: Voters, store_ids: Collection[str]) -> bool:
    """Return whether the voters among `store_ids` are on two hosts, or on all that have one."""
    host_ids = {slot.host_id for store_id, slot in voters.items() if store_id in store_ids}
    return len(host_ids) > 1 or host_ids == {slot.host_id for slot in voters.values()}


def describe_failed_job(outcome: Outcome | None) -> str | None:
    if outcome is None or outcome.exit_code in USABLE_EXIT_CODES:
        return None
    return f"its job failed with exit code {outcome.exit_code:d} ({outcome.reason})"


def decode_grant_data(data: bytes) -> GenerationRecord | None:
    return msgspec.json.decode(data, type=GenerationRecord) if data else None
