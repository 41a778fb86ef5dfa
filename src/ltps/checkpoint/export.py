"""Finds the newest saved checkpoint in store directories and exports it as a plain state_dict."""

import contextlib
import io
import math
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np

from ltps.checkpoint.discovery import (
    find_stores,
    find_stores_beside_best,
    get_output_directory,
    is_best_reference,
    select_run,
)
from ltps.checkpoint.file_system import Buffer, LocalFileSystem
from ltps.checkpoint.format import (
    FAILURE_KEY,
    WORKERS_PART,
    CheckpointError,
    CheckpointId,
    CorruptDataError,
    Manifest,
    get_shard_part_name,
)
from ltps.checkpoint.legacy_outcome import read_legacy_outcome
from ltps.checkpoint.mapped_checkpoint import MappedCheckpoint
from ltps.checkpoint.parts import decode_workers_part, get_optimizer_snapshot, select_model_buffers
from ltps.checkpoint.records import GenerationRecord, describe_failed_job
from ltps.checkpoint.score import BEST_DIRECTORY_NAME, read_score
from ltps.checkpoint.store import StoreReader
from ltps.checkpoint.tensor_stream import LazyTensor
from ltps.exchange.assignment import Outcome, WorkerState
from ltps.tensors.layout import Ids, Values
from ltps.tensors.model import ParameterSpec, SeededInitializer, get_sibling_name
from ltps.tensors.safetensors_header import create_entry, encode_header, read_header
from ltps.tensors.shard_state import PARAMETERS, get_parameter_rows

NOT_TRAINED = "its job has trained nothing"
_THREAD_COUNT = 4
_WINDOW_SIZE = 16 << 20
_VALUE_SIZE = 4


class NoCheckpointError(CheckpointError):
    """The directories hold no manifest."""


@dataclass(frozen=True)
class SavedCheckpoint:
    manifest: Manifest
    stores: list[StoreReader]
    record: GenerationRecord | None = None
    is_newest: bool = True
    """The outcome of the job does not apply to an older checkpoint, such as the best one."""
    part_stores: Sequence[StoreReader] = ()
    """Further sources of replicas, whose records and manifests do not count."""

    def find_outcome(self) -> Outcome | None:
        """Return how the job ended at this checkpoint. If its records differ, a failure counts."""
        key, records = self.manifest.checkpoint_id, [self.record, *self._read_records()]
        if not self.is_newest:
            return None
        # A failure that followed the servers' exit is recorded only in the collected copy.
        runs = [
            item.run for item in records if item and (item is self.record or not item.voter_sets)
        ]
        outcomes = [ending.outcome for run in runs if (ending := run.get_ending(key))]
        if not any(run.inputs for run in runs):
            directories = set(filter(None, map(get_output_directory, self.stores)))
            outcomes += filter(None, (read_legacy_outcome(path, key.step) for path in directories))
        return min(outcomes, key=lambda item: not describe_failed_job(item), default=None)

    def describe_failure(self) -> str | None:
        """Return why this checkpoint must start no other job."""
        if (failure := describe_failed_job(self.find_outcome())) or self.record is None:
            return failure
        if self.is_newest and self.manifest.checkpoint_id.step == 0:
            return NOT_TRAINED
        return self.record.run.describe_missed_threshold(self.manifest.checkpoint_id)

    def select_result(self, output_directory: Path) -> "SavedCheckpoint":
        """Return the best checkpoint instead if only that reaches `checkpoint.best_threshold`."""
        run, key = self.record and self.record.run, self.manifest.checkpoint_id
        if not (run and run.best) or run.select_result(key) in (None, key):
            return self
        if describe_failed_job(self.find_outcome()):
            return self
        stores = self.stores + find_stores([output_directory / BEST_DIRECTORY_NAME])
        return replace(self, manifest=run.best.manifest, stores=stores, is_newest=False)

    def describe_missing_stores(self) -> str | None:
        """Return why other stores may hold a newer checkpoint, or None if they cannot."""
        checkpoint_id, record = self.manifest.checkpoint_id, self.record
        if not self.is_newest:
            return None
        if record and record.voter_sets:
            if self.has_quorum() or any(map(self._is_copy, self.stores)):
                return None
            voters = set().union(*record.voter_sets)
            found_count, store_count = len(voters & self._read_store_ids()), len(voters)
        else:
            # Without a record, only the parts of a later checkpoint show that the run went on.
            found_count = len(self.stores)
            store_count = len(set().union(*self.manifest.replicas.values()))
            started_id = max(key for store in self.stores for key in store.list_checkpoints())
            if started_id <= checkpoint_id or 2 * found_count >= store_count:
                return None
        return (
            f"found only {found_count} of {store_count} stores, and the others may have saved a "
            f"later checkpoint than {checkpoint_id}; use the output directory of a host that ran "
            "a coordinator, or copy at least half of the stores into one directory"
        )

    def has_quorum(self) -> bool:
        """A saved manifest is on a majority of the stores, so half of them cannot all lack it."""
        records = [record for record in self._read_records() if record.voter_sets]
        record = max(records, key=GenerationRecord.get_order, default=None)
        return bool(record and record.intersects_every_quorum(self._read_store_ids()))

    def _read_records(self) -> list[GenerationRecord]:
        history_id = self.record.history_id if self.record else None
        records = (store.read_record() for store in self.stores)
        return [record for record in records if record and record.history_id == history_id]

    def _read_store_ids(self) -> set[str]:
        return {store_id for store in self.stores if (store_id := store.read_store_id())}

    def _is_copy(self, store: StoreReader) -> bool:
        """Return whether a launcher downloaded this checkpoint into `store` as the newest one."""
        record, parts = store.read_record(), store.list_parts().get(self.manifest.checkpoint_id, ())
        return not (record and record.voter_sets) and set(parts) == set(self.manifest.parts)

    def find_part(self, part: str) -> Path:
        """Return a replica of `part` that matches the manifest's checksum."""
        checkpoint_id = self.manifest.checkpoint_id
        corrupt_paths = []
        for store in (*self.stores, *self.part_stores):
            path = store.get_part_path(checkpoint_id, part)
            if store.verify_part(checkpoint_id, part, self.manifest.parts[part]):
                return path
            if path.exists():
                corrupt_paths.append(str(path))
        cause = f"corrupt: {', '.join(corrupt_paths)}" if corrupt_paths else "none was found"
        raise CheckpointError(
            f"the checkpoint at {checkpoint_id} has no intact replica of part {part} ({cause})"
        )

    def find_shard_parts(self) -> list[Path]:
        names = map(get_shard_part_name, range(self.manifest.shard_count))
        with ThreadPoolExecutor(_THREAD_COUNT) as pool:
            return list(pool.map(self.find_part, names))

    def read_worker_states(self) -> dict[int, WorkerState]:
        return decode_workers_part(self.find_part(WORKERS_PART).read_bytes())


def find_checkpoint_at_step(directories: Sequence[Path], step: int) -> SavedCheckpoint:
    """Return a retained checkpoint. Only the run's record may have the best one's manifest."""
    stores, record = select_run(find_stores(directories))
    if record and (best := record.run.best) and best.manifest.checkpoint_id.step == step:
        return SavedCheckpoint(best.manifest, stores, is_newest=False)
    manifests = [manifest for store in stores for manifest in store.list_manifests()]
    for manifest in sorted(manifests, key=lambda item: item.checkpoint_id, reverse=True):
        key = manifest.checkpoint_id
        if key.step == step and not (record and record.is_abandoned(key)):
            return SavedCheckpoint(manifest, stores, is_newest=False)
    raise NoCheckpointError(f"no checkpoint at step {step} in {', '.join(map(str, directories))}")


def _find_best_checkpoint(directory: Path) -> SavedCheckpoint:
    """The record is newer than the score in `directory` if the launcher was killed."""
    output_directory = directory.resolve().parent
    record, score = select_run(find_stores([output_directory]))[1], read_score(directory)
    steps = [record.run.best.manifest.checkpoint_id.step] if record and record.run.best else []
    step = max([*steps, score.step if score else 0])
    return replace(find_checkpoint_at_step([output_directory], step), record=record)


def find_newest_checkpoint(directories: Iterable[Path]) -> SavedCheckpoint:
    """Raises CheckpointError, instead of returning an older checkpoint, if a newer may be saved."""
    directories = list(directories)
    checkpoint = newest = find_newest_local_checkpoint(directories)
    if not checkpoint.is_newest:  # The stores that are missing may name another best checkpoint.
        newest = find_newest_local_checkpoint([directories[0].resolve().parent])
    if problem := newest.describe_missing_stores():
        raise CheckpointError(problem)
    return checkpoint


def find_newest_local_checkpoint(directories: Iterable[Path]) -> SavedCheckpoint:
    """Like `find_newest_checkpoint`, but stores outside `directories` may have a newer one."""
    directories = list(directories)
    if len(directories) == 1 and is_best_reference(directories[0]):
        return _find_best_checkpoint(directories[0])
    stores, record = select_run(find_stores(directories))
    manifests: dict[CheckpointId, Manifest | None] = {}
    if record and record.base:
        manifests[record.base] = None
    for store in stores:
        for checkpoint_id, manifest in store.read_manifests().items():
            if not (record and record.is_abandoned(checkpoint_id)):
                manifests[checkpoint_id] = manifest or manifests.get(checkpoint_id)
    if not manifests:
        raise NoCheckpointError(f"no saved checkpoint in {', '.join(map(str, directories))}")
    newest_id = max(manifests)
    if (manifest := manifests[newest_id]) is None:
        raise CorruptDataError(
            f"every manifest of the checkpoint at {newest_id} is corrupt or missing"
        )
    part_stores = [store for path in directories for store in find_stores_beside_best(path)]
    return SavedCheckpoint(manifest, stores, record, part_stores=part_stores)


def export_checkpoint(
    checkpoint: SavedCheckpoint, output_path: Path, failure: str | None = None
) -> None:
    """Atomically write the parameters, their aliases and the buffers.

    `job.initial_state` refuses a file that was written with a `failure`.
    """
    manifest = checkpoint.manifest
    states = checkpoint.read_worker_states()
    buffers, snapshot = select_model_buffers(states), get_optimizer_snapshot(states)
    mapped = MappedCheckpoint(manifest, checkpoint.find_shard_parts(), snapshot)
    dynamic_tensors = _list_dynamic_tensors(mapped)
    entries = {
        name: create_entry("F32", parameter.shape)
        for parameter in manifest.model.parameters
        for name in (parameter.name, *parameter.aliases)
    }
    entries |= {name: tensor.create_entry() for name, tensor in dynamic_tensors.items()}
    if duplicates := entries.keys() & buffers.keys():
        raise CheckpointError(f"{min(duplicates)!r} is both a parameter and a buffer")
    entries |= {name: entry for name, (entry, _) in buffers.items()}
    # Wider dtypes come first, so that every tensor is aligned.
    order = sorted(
        entries, key=lambda key: -entries[key].size / (math.prod(entries[key].shape) or 1)
    )
    metadata = {"format": "pt", "step": str(manifest.checkpoint_id.step)}
    metadata |= {"run_id": manifest.history_id} | ({FAILURE_KEY: failure} if failure else {})
    if parent := manifest.parent:
        metadata |= {"parent_run_id": parent.history_id, "parent_step": str(parent.step)}
    encoded_header = encode_header({name: entries[name] for name in order}, metadata)
    header = read_header(io.BytesIO(encoded_header).read)

    with _create_atomically(output_path) as output, ThreadPoolExecutor(_THREAD_COUNT) as pool:

        def export_window(window: tuple[ParameterSpec, Callable[[Ids], Values], range]) -> None:
            parameter, read_rows, rows = window
            values = read_rows(np.arange(rows.start, rows.stop))
            start = rows.start * values.shape[1]
            data = values.reshape(-1)[: math.prod(parameter.shape) - start].data.cast("B")
            for name in (parameter.name, *parameter.aliases):
                _write_range(output, header.get_offset(name) + start * _VALUE_SIZE, data)

        _write_range(output, 0, encoded_header)
        for name, (_, data) in buffers.items():
            _write_range(output, header.get_offset(name), data)
        list(pool.map(export_window, _iterate_windows(mapped)))
        for name, tensor in dynamic_tensors.items():
            offset = header.get_offset(name)
            for piece in tensor.iterate_pieces(2 * _WINDOW_SIZE):
                _write_range(output, offset, piece)
                offset += len(piece)


def _list_dynamic_tensors(checkpoint: MappedCheckpoint) -> dict[str, LazyTensor]:
    """Return the state_dict entries of the dynamic tables, with their rows in the order of ids."""
    tensors: dict[str, LazyTensor] = {}
    for parameter in checkpoint.layout.model.parameters:
        if not (parameter.dynamic and parameter.initializer):
            continue
        rows = checkpoint.open_keyed_rows(str(checkpoint.layout.table_segments[parameter.name]))
        order = rows.ids.argsort()
        text = msgspec.json.encode(SeededInitializer(parameter.initializer, parameter.dynamic.seed))
        attributes = {
            "weight": LazyTensor(
                np.empty(parameter.shape, np.float32), order, rows.columns[PARAMETERS]
            ),
            "ids": LazyTensor(rows.ids, order, rows.ids.__getitem__),
            "initializer": LazyTensor.from_array(np.frombuffer(text, np.uint8)),
        }
        for name in (parameter.name, *parameter.aliases):
            tensors |= {get_sibling_name(name, key): value for key, value in attributes.items()}
    return tensors


def _iterate_windows(
    checkpoint: MappedCheckpoint,
) -> Iterator[tuple[ParameterSpec, Callable[[Ids], Values], range]]:
    """Yield each fixed parameter, with its reader, for each window of its rows."""
    layout = checkpoint.layout
    for parameter in layout.model.parameters:
        segment, rows = get_parameter_rows(layout, parameter)
        if rows:
            read_rows = checkpoint.open_parameter(parameter)[PARAMETERS]
            length = 1 + _WINDOW_SIZE // (layout.segments[segment].row_width * _VALUE_SIZE)
            for start in range(0, len(rows), length):
                yield parameter, read_rows, range(start, min(start + length, len(rows)))


def _write_range(descriptor: int, offset: int, data: Buffer) -> None:
    size = 0
    while size < len(data):
        size += os.pwrite(descriptor, data[size:], offset + size)
    if size >= _WINDOW_SIZE:
        # Reusing a few windows of page cache halves a large export; see journal/checkpoint-io.md.
        os.fdatasync(descriptor)
        os.posix_fadvise(descriptor, offset, size, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def _create_atomically(path: Path) -> Iterator[int]:
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_name(f"{path.name}.{os.urandom(4).hex()}.tmp")
    try:
        with temporary_path.open("xb") as file:
            yield file.fileno()
            os.fsync(file.fileno())
        temporary_path.replace(path)
        LocalFileSystem().sync_directory(path.parent)
    finally:
        temporary_path.unlink(missing_ok=True)
