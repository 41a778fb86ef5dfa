"""`DIR/best` on a coordinator's host.

While the job runs, it holds only the score of the checkpoint that the run's record names. When the
job ends, the launcher adds that checkpoint and its model, as it does for the newest one.
"""

import contextlib
import shutil
from concurrent.futures import Future
from pathlib import Path

import msgspec

from ltps.checkpoint.discovery import BEST_DIRECTORY_PREFIX, find_stores, read_history_ids
from ltps.checkpoint.export import (
    export_checkpoint,
    find_checkpoint_at_step,
    find_newest_local_checkpoint,
)
from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import CheckpointError, CorruptDataError, Manifest, compute_checksum
from ltps.checkpoint.records import GenerationRecord, RunEnding, RunRecord, format_branch_id
from ltps.checkpoint.score import (
    BEST_DIRECTORY_NAME,
    Score,
    describe_missed_threshold,
    read_score,
    write_score,
)
from ltps.checkpoint.store import CheckpointStore
from ltps.control.best_messages import BestChanged
from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.launcher.directories import MODEL_FILE_NAME
from ltps.launcher.launch import Launch
from ltps.launcher.model_export import link_checkpoint, start_download
from ltps.launcher.output import print_error
from ltps.launcher.result_files import list_best_copies, remove_checkpoint_copy
from ltps.launcher.run_trace import COORDINATOR_DIRECTORY_NAME, read_trace, update_trace
from ltps.link.transport.event_loop import EventLoop


class ScoreReadError(Exception):
    """An evaluation has succeeded, but its score file is unreadable."""


class BestDirectory:
    def __init__(
        self, launch: Launch, loop: EventLoop, client: CoordinatorClient, evaluation_directory: Path
    ) -> None:
        self._launch = launch
        self._loop = loop
        self._client = client
        self._config = launch.connection.config.checkpoint
        self._path = launch.output_directory / BEST_DIRECTORY_NAME
        self._download_path = launch.output_directory / f"{BEST_DIRECTORY_PREFIX}download"
        self._evaluation_directory = evaluation_directory
        self._is_enabled = bool(launch.coordinator_address and self._config.best_metric)
        self._change: BestChanged | None = None
        self._reported_score: Score | None = None
        self._is_evaluated_step_unknown = False
        self._trace_directory = launch.output_directory / COORDINATOR_DIRECTORY_NAME
        sources = launch.evaluation_sources
        self._digests = sources.compute_digests() if sources else {}
        if sources:  # They are the evaluation script's `sys.argv` too.
            arguments = ascii(launch.connection.config.job.arguments).encode()
            self._digests = self._digests | {"job.arguments": compute_checksum([arguments])}
        self.score = self._read_score() if self._is_enabled else None
        self._is_score_outdated = bool(self.score) and self._has_score_of_another_script()
        self._rescored_step: int | None = None
        if self.score and not self._is_score_outdated and (copies := _list_manifests(self._path)):
            # A final evaluation follows the job's end.
            self._report_score(self.score, format_branch_id(copies[-1]))
            self._reported_score = None  # Its checkpoint may be abandoned, and excel later ones.
        self._is_branch_unchecked = self.score is not None
        self._has_requested_record = False

    def forget_score(self) -> None:
        """Call it once `--restart` has removed the directory's files."""
        self.score = self._reported_score = self._change = None
        self._is_score_outdated = self._is_branch_unchecked = False

    def follow_record(self) -> None:
        with contextlib.suppress(CorruptDataError, OSError):  # The next call reads it again.
            if self._is_evaluated_step_unknown and (
                score := read_score(self._evaluation_directory)
            ):
                self._is_evaluated_step_unknown = False
                self._pin_checkpoints(score.step, score.step + 1)
        if self._is_branch_unchecked:
            self._remove_abandoned_copy()
        if not self._is_enabled or (change := self._client.best_change) is self._change:
            return
        identity = self._client.run_identity
        if change and identity and identity.history_id not in (None, change.history_id):
            return
        self._change = change
        if change and change.is_outdated and change.score.step == self._rescored_step:
            return
        if change and (self._is_score_outdated or change.is_outdated):
            self._correct_score(change.score, change.is_outdated)
        # The record lacks a copy of release 0.2 or earlier, which remains until it is surpassed.
        elif change and (
            change.score.improves_on(self.score, self._config)
            if self._read_history_id() == change.history_id
            else change.score != self.score
        ):
            self._replace_score(change.score)

    def poll_record(self) -> GenerationRecord | None:
        """Return the run's record. The first call after the launch is accepted requests it."""
        identity, record = self._client.run_identity, self._client.located_record
        if not (identity and identity.history_id):
            return None
        if record is None and not self._has_requested_record:
            self._has_requested_record = True
            self._loop.call_soon(lambda _: self._client.request_record())
        return record

    def get_outdated_step(self) -> int | None:
        """Return the best checkpoint's step while the current script has yet to evaluate it."""
        change = self._client.best_change
        if self._is_enabled and self._digests and change and change.is_outdated:
            return None if change.score.step == self._rescored_step else change.score.step
        return None

    def export_model(self, step: int, path: Path) -> None:
        """Export the best checkpoint, after `start_download`."""
        for directory in self._path, self._download_path:
            with contextlib.suppress(CheckpointError):
                return export_checkpoint(find_checkpoint_at_step([directory], step), path)
        return export_checkpoint(find_checkpoint_at_step([self._launch.store_root], step), path)

    def end_rescoring(self, is_complete: bool) -> None:
        self._is_evaluated_step_unknown = False
        if is_complete and (score := self._read_evaluated_score()):
            is_first = self.get_outdated_step() == score.step  # Another host may have been faster.
            self._rescored_step = score.step
            self._loop.call_soon(lambda _: self._client.replace_best_score(score))
            self._report_score(score, None)  # It replaces the old one for later leaders.
            if is_first and self._config.best_metric in score.metrics:
                self._correct_score(score, is_outdated=False)
        self._pin_checkpoints(0, 0)

    def begin_evaluation(self, min_step: int) -> None:
        """Have the stores retain the evaluated checkpoint until it has a score."""
        if self._is_enabled:
            shutil.rmtree(self._evaluation_directory, ignore_errors=True)
            self._is_evaluated_step_unknown = True
            self._pin_checkpoints(min_step, None)

    def end_evaluation(self, has_job_ended: bool, is_complete: bool) -> None:
        """An evaluation that is not complete may have logged a partial mean."""
        if not self._is_enabled:
            return
        self._is_evaluated_step_unknown = False
        self.follow_record()
        if is_complete and (score := self._read_evaluated_score()):
            if has_job_ended or score.improves_on(self._reported_score, self._config):
                self._report_score(score, None)
            if has_job_ended and score.improves_on(self.score, self._config):
                self._replace_score(score)
        self._pin_checkpoints(0, 0)

    def start_download(self) -> Future[Manifest] | None:
        """Fetch the best checkpoint before the servers exit, unless this host has it already."""
        self.follow_record()
        score = self.score
        is_local = self._launch.is_whole_cluster or self._read_history_id()
        is_abandoned = self._change and self._change.is_abandoned
        if score and (is_abandoned or score.step != self._client.saved_step) and not is_local:
            if self._has_download(score.step):
                return None  # An interrupted launch may have left the only copy.
            shutil.rmtree(self._download_path, ignore_errors=True)
            return start_download(self._loop, self._client, self._download_path, score.step)
        return None

    def complete_directory(self) -> None:
        """Add the checkpoint and its model, once no evaluation can change the score."""
        self.follow_record()
        if self._is_copy_of_another_run():  # Another host's `--restart` has discarded that run.
            self.score = None
            self._remove_copy()
        if (score := self.score) is None:
            return
        missed = describe_missed_threshold(score, self._config)
        if self._read_score() != score or not self._read_history_id():
            sources = [self._launch.store_root, self._download_path]
            checkpoint = find_checkpoint_at_step(sources, score.step)
            self._remove_copy(keeps_score=True)
            write_score(self._path, score)
            self._record_failure(checkpoint.manifest, missed)
            link_checkpoint(checkpoint, self._path)
        checkpoint = find_newest_local_checkpoint([self._path])
        model_path = self._path / MODEL_FILE_NAME
        if bool(missed) != bool(checkpoint.describe_failure()):  # The threshold has changed.
            model_path.unlink(missing_ok=True)
            self._record_failure(checkpoint.manifest, missed)
        if not model_path.exists():
            export_checkpoint(checkpoint, model_path, missed)
        shutil.rmtree(self._download_path, ignore_errors=True)

    def remove_copy_of_other_branch(self, record: GenerationRecord) -> None:
        """Unlike `follow_record`, it is safe in a refused launch, whose `record.base` is old."""
        if self._is_branch_unchecked and any(
            record.may_be_of_other_branch(item.checkpoint_id)
            for item in _list_manifests(self._path)
        ):
            self._remove_abandoned_copy()

    def _read_evaluated_score(self) -> Score | None:
        try:
            return read_score(self._evaluation_directory)
        except (CorruptDataError, OSError) as error:
            self._pin_checkpoints(0, 0)
            reason = f"cannot read the score in {self._evaluation_directory}: {error}"
            raise ScoreReadError(reason) from error

    def _remove_abandoned_copy(self) -> None:
        """Remove an earlier launch's best checkpoint if the run has resumed without it."""
        if (record := self.poll_record()) is None:
            return
        self._is_branch_unchecked = False
        # The record may lack the copy of release 0.2 or earlier, which is a link.
        if not self._path.is_symlink() and any(
            _is_abandoned(manifest, record) for manifest in _list_manifests(self._path)
        ):
            self.score = self._change = None
            try:
                self._remove_copy()
            except OSError as error:
                print_error(f"warning: cannot remove the abandoned {self._path}: {error}")

    def _has_download(self, step: int) -> bool:
        change, manifests = self._change, _list_manifests(self._download_path)
        return (
            change is not None
            and change.score.step == step
            and any(
                (item.history_id, item.checkpoint_id) == (change.history_id, change.checkpoint_id)
                for item in manifests
            )
        )

    def _record_failure(self, manifest: Manifest, reason: str | None) -> None:
        """Keep every copy of the directory from starting a job, unless `reason` is None."""
        key = manifest.checkpoint_id
        record = GenerationRecord(
            history_id=manifest.history_id,
            generation=key.generation,
            voter_sets=[],
            base_generation=0,
            base=None,
            run=RunRecord(ending=RunEnding(Outcome(ExitCode.FAILED, reason or ""), key)),
        )
        store = CheckpointStore(LocalFileSystem(), self._path)
        store.grant_generation(key.generation, msgspec.json.encode(record) if reason else b"")

    def _is_copy_of_another_run(self) -> bool:
        if self.score is None or (history_id := self._read_history_id()) is None:
            return False
        run_ids = read_history_ids([self._launch.store_root])
        return bool(run_ids) and history_id not in run_ids

    def _has_score_of_another_script(self) -> bool:
        """A manifest has the metrics only if they come from the training script."""
        recorded = read_trace(self._trace_directory).evaluation_digests
        is_changed = any(recorded.get(key, value) != value for key, value in self._digests.items())
        return is_changed and not any(item.metrics for item in _list_manifests(self._path))

    def _read_score(self) -> Score | None:
        with contextlib.suppress(CorruptDataError):  # The run's record has the score too.
            return read_score(self._path)
        return None

    def _read_history_id(self) -> str | None:
        """Return None unless the directory holds a checkpoint."""
        return min(read_history_ids([self._path]), default=None)

    def _correct_score(self, score: Score, is_outdated: bool) -> None:
        """The directory may have the only copy of that checkpoint, so it stays."""
        self._is_score_outdated = is_outdated
        self._replace_score(score, bool(self.score and self.score.step == score.step))

    def _replace_score(self, score: Score, keeps_copy: bool = False) -> None:
        self.score = score
        try:
            if not keeps_copy:
                self._remove_copy(keeps_score=True)
            write_score(self._path, score)
            if not self._is_score_outdated:
                update_trace(self._trace_directory, evaluation_digests=self._digests)
        except (CheckpointError, OSError) as error:
            print_error(f"warning: cannot name step {score.step} in {self._path}: {error}")

    def _remove_copy(self, keeps_score: bool = False) -> None:
        """`keeps_score`: the caller replaces it atomically, so that a reader always finds one."""
        if self._path.is_symlink():  # As releases up to 0.2 wrote it.
            self._path.unlink()
        if self._path.is_dir():
            (self._path / MODEL_FILE_NAME).unlink(missing_ok=True)
        for path in self._path, *list_best_copies(self._path.parent):
            if path != self._download_path and not path.is_symlink():
                remove_checkpoint_copy(path, keeps_score and path == self._path)

    def _report_score(self, score: Score, history_id: str | None) -> None:
        self._reported_score = score
        self._loop.call_soon(lambda _: self._client.report_score(score, history_id))

    def _pin_checkpoints(self, first_step: int, stop_step: int | None) -> None:
        self._loop.call_soon(lambda _: self._client.pin_checkpoints(first_step, stop_step))


def _is_abandoned(manifest: Manifest, record: GenerationRecord) -> bool:
    """`manifest` is of an earlier launch, whose ids the stores of a backup may use again."""
    key, best = manifest.checkpoint_id, record.run.best
    if manifest.history_id != record.history_id or (best and best.manifest.parts == manifest.parts):
        return False
    return record.base is None or key > record.base or record.may_be_of_other_branch(key)


def _list_manifests(directory: Path) -> list[Manifest]:
    return [manifest for store in find_stores([directory]) for manifest in store.list_manifests()]
