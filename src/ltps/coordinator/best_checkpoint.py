"""Selects the checkpoint with the best held-out metric (journal/model-selection.md).

The run's record names it, and the stores retain it. Until then, its score is held by the servers
that have taken its snapshot or by the launcher that has evaluated it, and both repeat it to a new
leader. The manifest of a validated version has it too, in case all of them lose power.
"""

from typing import NamedTuple

from ltps.checkpoint.format import CheckpointId, Manifest
from ltps.checkpoint.records import BestRecord, ThresholdResult, format_branch_id
from ltps.checkpoint.score import Score, describe_missed_threshold
from ltps.control import best_messages as messages
from ltps.coordinator.checkpoints import CheckpointScheduler
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.member import Member
from ltps.coordinator.replicas import list_replicas
from ltps.coordinator.validators import Validators
from ltps.logs.control_events import ScoresSuperseded, TrainingScriptChanged


class _Candidate(NamedTuple):
    score: Score
    generation: int | None
    """None if the score is of a checkpoint that was saved before it was evaluated."""
    history_id: str | None = None


class BestCheckpointSelector:
    def __init__(self, cluster: Cluster) -> None:
        self.validators = Validators(cluster)
        self._cluster = cluster
        self._catalog = cluster.catalog
        self._config = cluster.config.checkpoint
        self._candidates: list[_Candidate] = []
        """Scores that are not yet compared with the best, or whose checkpoints are not saved."""
        self._awaited: _Candidate | None = None
        """The candidate of whose version some shard has no snapshot yet."""
        self._manifests: dict[int, Manifest] = {}
        """Of the saved checkpoints that may be retained, by step."""
        self._pins: dict[Member, tuple[messages.CheckpointsPinned, float]] = {}
        """Each with the time of its arrival."""
        self._announced_changes: dict[Member, messages.BestChanged] = {}
        self._latest: tuple[CheckpointId, Score] | None = None
        """The score of the highest step, whether or not it is the best."""
        self._new_best_score: Score | None = None

    @property
    def is_saving(self) -> bool:
        return any(item.generation == self._catalog.generation for item in self._candidates)

    @property
    def is_awaiting_snapshot(self) -> bool:
        """Whether the workers must not yet change the version of the latest `offer_version`."""
        return self._awaited in self._candidates

    def offer_version(self, generation: int, score: Score) -> None:
        """Save the shards' version `score.step` if it is the best so far."""
        self._awaited = _Candidate(score, generation)
        self._add_candidate(self._awaited)

    def handle_message(self, member: Member, message: messages.BestMessage) -> None:
        match message:
            case messages.SnapshotAccepted():
                self._add_candidate(_Candidate(message.score, message.generation))
            case messages.CheckpointScored():
                self._add_candidate(_Candidate(message.score, None, message.history_id))
            case messages.BestRescored():
                self._new_best_score = message.score
            case messages.CheckpointsPinned():
                self._pins[member] = message, self._cluster.clock.now

    def find_manifest(self, step: int) -> Manifest | None:
        """Return the manifest of the saved checkpoint at `step`, if it is retained."""
        best = self._catalog.run.best
        if best and best.manifest.checkpoint_id.step == step:
            return best.manifest
        return self._manifests.get(step)

    def update_selection(self, checkpoints: CheckpointScheduler | None) -> None:
        """`checkpoints` is None while no generation runs."""
        if self._config.best_metric is None:
            self._update_threshold_result(None)
            return
        if checkpoints is None:
            self._awaited = None
        self._update_pins()
        self.validators.synchronize_record()
        if self._catalog.has_committed:
            self._replace_outdated_score()
            saved = [
                _Candidate(Score(step, manifest.metrics), manifest.checkpoint_id.generation)
                for step, manifest in sorted(self._manifests.items())
                if manifest.metrics and not self._cluster.run.is_delivered
            ]
            self._candidates = [
                item
                for item in (*saved, *self._candidates)
                if self._advance_candidate(item, checkpoints)
            ]
        if checkpoints and self._catalog.is_run_committed:  # The stores now retain the best one.
            checkpoints.export_manifests.clear()
        self._update_threshold_result(checkpoints.repeated_step if checkpoints else None)
        self._announce_best()

    def _replace_outdated_score(self) -> None:
        best, score = self._catalog.run.best, self._new_best_score
        if best and best.is_outdated and score and score.step == best.manifest.checkpoint_id.step:
            # A score of unknown origin that the script does not log is one of `average_metrics`.
            is_evaluated = bool(best.is_evaluated) or self._config.best_metric in score.metrics
            metrics = score.metrics if is_evaluated else best.metrics
            self._catalog.update_run(best=BestRecord(best.manifest, metrics, is_evaluated))

    def _announce_best(self) -> None:
        best, record = self._catalog.run.best, self._catalog.record
        if best is None or record is None or self._catalog.is_awaiting_stores:
            return
        if not (self._cluster.run.is_accepted or self._cluster.membership.has_job_started):
            return  # The launch may yet discard the run, or find its score outdated.
        if best.is_outdated and not self._announced_changes:
            self._cluster.events.emit(ScoresSuperseded())
        if (
            step := self._cluster.run.earlier_best_step
        ) is not None and not self._announced_changes:
            self._cluster.events.emit(TrainingScriptChanged(step))
        key = best.manifest.checkpoint_id
        score = Score(key.step, best.metrics)
        newest = self._catalog.saved.checkpoint_id if self._catalog.saved else key
        is_replaced = record.is_abandoned(key) or (newest.step == key.step and newest != key)
        change = messages.BestChanged(score, record.history_id, is_replaced, key, best.is_outdated)
        for member in self._cluster.membership.get_members("launcher"):
            if self._announced_changes.get(member) != change:
                self._announced_changes[member] = change
                self._cluster.membership.send_message(member, change)

    def _update_threshold_result(self, repeated_step: int | None) -> None:
        run = self._cluster.run
        if run.is_delivered or not (run.is_accepted or self._cluster.membership.has_job_started):
            return
        result, record = None, self._catalog.record
        if (threshold := self._config.best_threshold) is not None:
            # After a new score of the best, that result is an earlier evaluation script's.
            recorded = record.run.threshold_result if record and not self._new_best_score else None
            passed = (
                recorded.passed_version if recorded and recorded.threshold == threshold else None
            )
            if self._latest and (passed is None or self._latest[0] >= passed):
                version, score = self._latest
                passed = None if describe_missed_threshold(score, self._config) else version
            failure = describe_missed_threshold(best := self._get_best_score(), self._config)
            first_valid_step = self.validators.first_valid_step
            if best and best.step < first_valid_step:
                failure = failure or (
                    f"the {self._config.best_metric} of step {best.step} lacks the values of some "
                    "workers, so it does not count toward checkpoint.best_threshold"
                )
            passed = passed if passed and passed.step >= first_valid_step else None
            result = ThresholdResult(threshold, failure, passed)
            if repeated_step is not None:
                version = CheckpointId(self._catalog.generation, repeated_step)
                base = record.base if record else None
                if result.has_passed(base if base and base.step == repeated_step else version):
                    is_last = repeated_step == self._cluster.config.job.step_count
                    passed = CheckpointId(version.generation, repeated_step + (not is_last))
                    result = ThresholdResult(threshold, failure, passed)
        if result != self._catalog.run.threshold_result:
            self._catalog.update_run(threshold_result=result)

    def _add_candidate(self, candidate: _Candidate) -> None:
        """Candidates of the running generation improve in order, so few versions are saved."""
        version = CheckpointId(
            candidate.generation or self._catalog.generation, candidate.score.step
        )
        is_latest = self._latest is None or version >= self._latest[0]
        if (
            is_latest
            and not candidate.history_id
            and self._config.best_metric in candidate.score.metrics
        ):
            self._latest = version, candidate.score
        is_excelled = any(
            other.generation == self._catalog.generation
            and not candidate.score.improves_on(other.score, self._config)
            for other in self._candidates
        )
        if self._config.best_metric and not (is_excelled and candidate.generation is not None):
            self._candidates.append(candidate)

    def _get_best_score(self) -> Score | None:
        best = self._catalog.run.best
        return Score(best.manifest.checkpoint_id.step, best.metrics) if best else None

    def _advance_candidate(
        self, candidate: _Candidate, checkpoints: CheckpointScheduler | None
    ) -> bool:
        """Return whether `candidate` may yet become the best."""
        (score, generation, history_id), saved = candidate, self._catalog.saved
        if not score.improves_on(self._get_best_score(), self._config):
            return False
        if manifest := self._find_candidate_manifest(candidate, checkpoints):
            # A checkpoint of a later generation has other values than the validated version.
            is_same = generation is None or manifest.checkpoint_id.generation <= generation
            is_same &= history_id in (None, format_branch_id(manifest))
            replicas = list_replicas(self._cluster.servers, manifest.checkpoint_id)
            if is_same and (manifest is saved or replicas.keys() >= manifest.parts.keys()):
                is_evaluated = None if history_id else generation is None
                self._catalog.update_run(best=BestRecord(manifest, score.metrics, is_evaluated))
            return False
        if generation is None or (
            saved and saved.checkpoint_id > CheckpointId(generation, score.step)
        ):
            return False
        if checkpoints and generation == self._catalog.generation:
            progress = checkpoints.save_version(score)
            if progress == "accepted" and candidate == self._awaited:
                self._awaited = None
            return progress != "missed"
        return True

    def _find_candidate_manifest(
        self, candidate: _Candidate, checkpoints: CheckpointScheduler | None
    ) -> Manifest | None:
        step, record = candidate.score.step, self._catalog.record
        manifest = self.find_manifest(step)
        if candidate.generation != self._catalog.generation:
            return manifest
        if manifest and record and record.is_abandoned(manifest.checkpoint_id):
            manifest = self._manifests.get(step)  # A restore has repeated the best one's step.
        return manifest or (checkpoints.export_manifests.get(step) if checkpoints else None)

    def _limit_pin(
        self, member: Member, pin: messages.CheckpointsPinned, start_time: float
    ) -> messages.CheckpointsPinned:
        """A lost or hung launcher never closes its range, and keeps only the first checkpoint."""
        cluster = self._cluster
        is_expired = cluster.clock.now - start_time > cluster.config.cluster.stall_timeout_s
        if pin.stop_step is None and (is_expired or not member.is_responsive):
            return messages.CheckpointsPinned(pin.first_step, pin.first_step + 1)
        return pin

    def _update_pins(self) -> None:
        catalog, membership = self._catalog, self._cluster.membership
        saved, record = catalog.saved, catalog.record
        manifests = [*self._manifests.values(), saved] if saved else []
        is_successor = membership.is_incomplete() or not catalog.has_committed
        if is_successor and saved and record:
            manifests += [
                manifest
                for member in self._cluster.servers
                for report in member.stores
                for manifest in report.manifests
                if manifest.checkpoint_id < saved.checkpoint_id
                and manifest.history_id == saved.history_id
                and not record.is_abandoned(manifest.checkpoint_id)
            ]
        manifests.sort(key=lambda manifest: manifest.checkpoint_id)
        by_step = {
            manifest.checkpoint_id.step: manifest
            for manifest in manifests
            if not (record and record.may_be_of_other_branch(manifest.checkpoint_id))
        }
        pins = [
            self._limit_pin(member, *item)
            for member, item in self._pins.items()
            if member.peer.peer_id in membership.members
        ]
        scored_steps = {candidate.score.step for candidate in self._candidates}
        # Until its launchers have registered, a leader does not know what they evaluate.
        pinned_steps = {
            step
            for step in by_step
            if is_successor or step in scored_steps or any(pin.includes(step) for pin in pins)
        }
        catalog.pinned_ids = frozenset(by_step[step].checkpoint_id for step in pinned_steps)
        retained_steps = pinned_steps.union(sorted(by_step)[-self._config.retention_count :])
        self._manifests = {step: by_step[step] for step in retained_steps}
