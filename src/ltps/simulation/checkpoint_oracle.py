"""Checks saved checkpoints against the disks, and restored states against the live ones."""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Callable

import numpy as np

from ltps.logs.control_events import CheckpointSaved, GenerationStarted, PartStored
from ltps.logs.exchange_events import StepClosed
from ltps.simulation.disk import SimulatedDisk
from ltps.tensors.keyed_store import IDS, LAST_STEPS, KeyedRowStore
from ltps.tensors.shard_state import ShardState


def _compute_state_digest(state: ShardState) -> bytes:
    digest = hashlib.sha256()
    for counts in state.update_counts:
        digest.update(counts.data)
    for store in state.stores.values():
        rows: np.ndarray | slice = slice(None)
        if isinstance(store, KeyedRowStore):
            live_rows = store.list_live_rows()
            rows = live_rows[store.columns[IDS][live_rows].argsort()]
        for name in sorted(store.columns.keys() - {LAST_STEPS}):
            digest.update(store.columns[name][rows].data)
    return digest.digest()


def _find_durable_replicas(disk: SimulatedDisk, part: PartStored) -> list[str]:
    return [
        path
        for path, file in disk.list_files(is_synced_only=True)
        if f"generation-{part.generation}-step-{part.step}/{part.part}." in path
        and not path.endswith(".tmp")
        and hashlib.sha256(file.data).hexdigest() == part.checksum
    ]


class CheckpointOracle:
    def __init__(self, counts: Counter[str], report_violation: Callable[[str], None]) -> None:
        self.newest_saved: CheckpointSaved | None = None
        self._counts = counts
        self._report_violation = report_violation
        self._generations: dict[int, GenerationStarted] = {}
        self._saved_steps: dict[int, int] = {}
        """The newest saved step of each generation."""
        self._digests: defaultdict[int, dict[tuple[int, int], bytes]] = defaultdict(dict)
        """By version, then by generation and shard."""
        self._parts: defaultdict[int, list[PartStored]] = defaultdict(list)
        self._saved_versions: set[tuple[int, int]] = set()
        self._incomplete_versions: set[tuple[int, int]] = set()
        """Both are generations and steps. These have an estimate, or lack earlier gradient."""

    def check_closed_step(self, closed: StepClosed) -> None:
        oldest_step = (
            closed.step if closed.oldest_origin_step is None else closed.oldest_origin_step
        )
        for step in range(oldest_step, closed.step + bool(closed.estimate_ratio)):
            self._incomplete_versions.add((closed.generation, step + 1))
            self._check_consistency(closed.generation, step + 1)

    def _check_consistency(self, generation: int, step: int) -> None:
        if (key := (generation, step)) in self._saved_versions and key in self._incomplete_versions:
            self._report_violation(
                f"saved step {step} of generation {generation} lacks gradient of earlier steps"
            )

    def record_state(self, generation: int, version: int, state: ShardState) -> None:
        # An isolated server can start a superseded generation, whose digests were deleted.
        if version >= max(self._saved_steps.values(), default=0):
            self._digests[version][generation, state.shard] = _compute_state_digest(state)

    def check_moved_state(self, generation: int, version: int, state: ShardState) -> None:
        if version not in self._digests:  # A later generation has saved a later step.
            return
        self._counts["moved_shards"] += 1
        if _compute_state_digest(state) != self._digests[version].get((generation, state.shard)):
            self._report_violation(f"a handover changed shard {state.shard} at step {version}")

    def check_restored_state(self, generation: int, version: int, state: ShardState) -> None:
        started = self._generations.get(generation)
        if not started or started.restored_generation is None or version not in self._digests:
            return
        self._counts["restored_shards"] += 1
        expected = self._digests[version].get((started.restored_generation, state.shard))
        if _compute_state_digest(state) != expected:
            self._report_violation(
                f"shard {state.shard} of generation {generation} differs from its state at step "
                f"{version} of generation {started.restored_generation}"
            )

    def check_generation(self, started: GenerationStarted) -> None:
        self._counts["generations"] += 1
        previous = self._generations.setdefault(started.generation, started)
        if previous.first_step != started.first_step:
            self._report_violation(f"generation {started.generation} was started twice")
        self._check_first_steps()

    def check_stored_part(self, part: PartStored, disk: SimulatedDisk) -> None:
        self._parts[part.step].append(part)
        if not _find_durable_replicas(disk, part):
            self._report_violation(f"{part} would not survive a power loss")

    def check_saved_checkpoint(self, saved: CheckpointSaved) -> None:
        self._counts["saved_checkpoints"] += 1
        self._saved_versions.add((saved.generation, saved.step))
        self._check_consistency(saved.generation, saved.step)
        for name in saved.replicas:
            if len({part.store_id for part in self._get_parts(saved) if part.part == name}) < 2:
                self._report_violation(f"{saved} has fewer than 2 durable replicas of {name}")
        self._saved_steps[saved.generation] = max(
            saved.step, self._saved_steps.get(saved.generation, 0)
        )
        self._check_first_steps()
        if saved.step == max(self._saved_steps.values()):
            self.newest_saved = saved
        for records in self._digests, self._parts:
            for step in [step for step in records if step < saved.step]:
                del records[step]

    def _get_parts(self, saved: CheckpointSaved) -> list[PartStored]:
        return [part for part in self._parts[saved.step] if part.generation == saved.generation]

    def _check_first_steps(self) -> None:
        for generation, saved_step in self._saved_steps.items():
            for started in self._generations.values():
                if started.generation > generation and started.first_step < saved_step:
                    self._report_violation(
                        f"saved step {saved_step} of generation {generation} is lost: generation "
                        f"{started.generation} starts at step {started.first_step}"
                    )

    def is_newest_destroyed(self, disks: list[SimulatedDisk]) -> bool:
        """Return whether some part of the newest saved checkpoint has no intact replica."""
        return self.newest_saved is not None and not all(
            any(_find_durable_replicas(disk, part) for disk in disks)
            for part in self._get_parts(self.newest_saved)
        )
