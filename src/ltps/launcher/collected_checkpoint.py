"""The last checkpoint in a coordinator's output directory, and the run's record beside it."""

import contextlib
import shutil
import threading
from pathlib import Path

import msgspec

from ltps.checkpoint.discovery import COLLECTED_STORE_NAME, OUTDATED_STORE_NAME
from ltps.checkpoint.export import find_newest_local_checkpoint
from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import CheckpointError
from ltps.checkpoint.records import GenerationRecord, RunEnding, RunRecord
from ltps.checkpoint.store import CheckpointStore, StoreReader
from ltps.exchange.assignment import Outcome
from ltps.file_sync import sync_path
from ltps.launcher.directories import MODEL_FILE_NAME


class CollectedCheckpoint:
    """A copy that passes for the newest checkpoint, and is therefore renamed once it is not."""

    def __init__(self, output_directory: Path) -> None:
        self._path = output_directory / COLLECTED_STORE_NAME
        self._outdated_path = output_directory / OUTDATED_STORE_NAME
        checkpoint_ids = StoreReader(LocalFileSystem(), self._path).list_checkpoints()
        self.step = checkpoint_ids[-1].step if checkpoint_ids else None
        self.unchecked_id = checkpoint_ids[-1] if checkpoint_ids else None
        """Of an earlier launch's copy, until `check_branch` has judged it."""
        self._lock = threading.Lock()

    def check_branch(self, record: GenerationRecord) -> None:
        """Set the copy and its model aside if a branch has abandoned them.

        Their step is not below the run's, so they would pass for its result.
        """
        key, self.unchecked_id = self.unchecked_id, None
        if not (key and record.may_be_of_other_branch(key)):
            return
        if key.step >= (record.base.step if record.base else 0):
            model_path = self._path.with_name(MODEL_FILE_NAME)
            with contextlib.suppress(OSError):
                model_path.replace(model_path.with_name(f"abandoned-{MODEL_FILE_NAME}"))
            self.follow_saved_step(key.step + 1)

    def follow_saved_step(self, saved_step: int) -> None:
        with self._lock, contextlib.suppress(OSError):
            if self.step is not None and saved_step > self.step:
                shutil.rmtree(self._outdated_path, ignore_errors=True)
                self._path.rename(self._outdated_path)
                self.step = None

    def replace_store(self, directory: Path, record: GenerationRecord | None) -> None:
        """Move the downloaded store in `directory` into place."""
        if record:
            data = msgspec.json.encode(msgspec.structs.replace(record, voter_sets=[]))
            CheckpointStore(LocalFileSystem(), directory).grant_generation(record.generation, data)
        with self._lock:
            self.step = self.unchecked_id = None
            shutil.rmtree(self._path, ignore_errors=True)
            directory.rename(self._path)
        sync_path(self._path.parent)
        shutil.rmtree(self._outdated_path, ignore_errors=True)


def record_result(store_root: Path, outcome: Outcome, run: RunRecord | None) -> None:
    """Write the ending into local stores that no server has open.

    The coordinator does not reach the collected checkpoint, nor the stores of lost servers.
    """
    with contextlib.suppress(CheckpointError, OSError):  # A warm start cannot read it either.
        checkpoint = find_newest_local_checkpoint([store_root])
        if record := checkpoint.record:
            run = run or record.run
            if not (run.ending and run.ending.outcome == outcome):
                ending = RunEnding(outcome, checkpoint.manifest.checkpoint_id)
                run = msgspec.structs.replace(run, ending=ending)
            record = msgspec.structs.replace(record, revision=record.revision + 1, run=run)
            for reader in checkpoint.stores:
                store = CheckpointStore(LocalFileSystem(), reader.directory)
                if store.granted_generation == record.generation:
                    store.grant_generation(record.generation, msgspec.json.encode(record))
