"""Batch sources, and the prefetching of the table rows that their next batches use."""

import bisect
import enum
import os
import zlib
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, Protocol

from torch import Tensor

from ltps.config.schema import JobConfig
from ltps.logs.training_events import BatchMissing, PartitionEnded
from ltps.tensors.layout import Ids
from ltps.tensors.model import get_plain_name
from ltps.torch.data.batch_copy import UncopyableBatchError, copy_batch
from ltps.torch.data.data_events import FirstBatches
from ltps.torch.data.function_replay import FunctionVerifier
from ltps.torch.model.remote_table import RemoteTable
from ltps.torch.restore.random_state import GeneratorSet, States, pack_changed
from ltps.worker.child_processes import SOURCE_CRC_VARIABLE, StopSignalMonitor
from ltps.worker.client import WorkerClient

GetIds = Callable[[Any], Mapping[str, Tensor | list[Tensor] | tuple[Tensor, ...]]]


@dataclass
class Batch:
    value: Any
    partition: int
    ids: dict[str, Ids] | None = None
    """The sorted unique ids by table, once they are computed."""
    id_tensors: dict[str, list[Any]] = field(default_factory=dict)
    """What `get_ids` returned, by table."""
    random_states: States = field(default_factory=dict)
    """Of a function's sampled batch: the generators that the call drew from, before that call."""
    prefetched_step: int | None = None
    prediction: tuple[int, dict[str, Ids]] | None = None
    """The step for which predicted rows are requested, and their ids by table."""


class DataEnd(enum.Enum):
    """Whether the data of a loop ends with a step."""

    NO = enum.auto()
    EXPECTED = enum.auto()
    CERTAIN = enum.auto()


class BatchSource(Protocol):
    def has_batch(self, step: int) -> bool:
        """Load the next batch of `step`, and return False at the end of the data."""

    def take_batch(self, step: int) -> Batch | None:
        """Consume the next batch of `step`; None at the end of the data."""

    def end_step(self, step: int) -> DataEnd:
        """Record that `step` takes no more batches."""

    def peek_batches(self, step: int, offset: int) -> list[Batch]:
        """Return the known batches of `step + offset`, where `step` is the next to start."""

    def get_position(self) -> Any:
        """Return an immutable, serializable record of what was consumed."""


def compute_input_crc(config: JobConfig) -> int:
    """A user who changes one of these inputs, and resumes, may intend other settings."""
    job, source_crc = config.job, os.environ.get(SOURCE_CRC_VARIABLE)
    inputs = config.cluster.worker_count, job.arguments, job.seed, source_crc
    return zlib.crc32(ascii(inputs).encode())


class FunctionSource:
    """Batches from `load_batch(partition_index, step)`, which ends them with StopIteration."""

    def __init__(
        self, load_batch: Callable[[int, int], Any], client: WorkerClient, worker_index: int
    ) -> None:
        self.verifier = FunctionVerifier(
            self._call_function, client, worker_index, compute_input_crc(client.config)
        )
        self._first_batches = FirstBatches(client)
        self._load_batch = load_batch
        self._client = client
        self._worker_index = worker_index
        self._step_count = client.config.job.step_count
        self._batches: dict[tuple[int, int], Batch | None] = {}
        self._is_batch_taken = False
        self._uncopied_key: tuple[int, int] | None = None
        """Of a batch that the next call may overwrite. After one, no batch is loaded ahead."""
        self._signals = StopSignalMonitor()
        self.has_skipped_batches = False
        """Whether this worker was absent or a substitute in a step that its partition may lack."""
        self._ended_partitions: set[int] = set()

    def has_batch(self, step: int) -> bool:
        return self._get_batch(step) is not None

    def take_batch(self, step: int) -> Batch | None:
        if self._is_batch_taken:
            raise RuntimeError(
                f"trainer.step() was not called for step {step}; with a load_batch function, "
                "accumulate gradients within one iteration"
            )
        self._is_batch_taken, batch = True, self._get_batch(step)
        if batch:
            self.verifier.add_batch(batch.partition, step, batch.value, batch.random_states)
            self._first_batches.add_batch(self._worker_index, step, batch.value)
            self.has_skipped_batches |= batch.partition != self._worker_index
        return batch

    def end_step(self, step: int) -> DataEnd:
        self._is_batch_taken = False
        self._batches = {key: batch for key, batch in self._batches.items() if key[1] > step}
        may_load = self._step_count is None and not self._uncopied_key
        has_ended = may_load and not self.has_batch(step + 1)
        return DataEnd.CERTAIN if has_ended else DataEnd.NO

    def peek_batches(self, step: int, offset: int) -> list[Batch]:
        if self._uncopied_key:
            batch = (
                self._batches.get((self._client.get_partition(step + offset), step + offset))
                if not offset
                else None
            )
        else:
            batch = self._get_batch(step + offset)
        return [] if batch is None else [batch]

    def get_position(self) -> None:
        """The step is the position."""

    def discard_batches(self) -> None:
        self._batches.clear()
        self._is_batch_taken = False

    def reload_batch(self, step: int) -> list[Any]:
        """Return this worker's own batch of an earlier `step`, if it has one."""
        batch = self._load_once(self._worker_index, step)
        return [batch.value] if batch else []

    def _get_batch(self, step: int) -> Batch | None:
        if self._step_count is not None and step >= self._step_count:
            return None
        # The end of an absent worker's partition must not end this worker's.
        batch = self._load_once(self._client.get_partition(step), step)
        return batch or self._load_once(self._worker_index, step)

    def _load_once(self, partition: int, step: int) -> Batch | None:
        if (partition, step) not in self._batches:
            is_sampled, generators = self.verifier.log.samples.is_selected(step), GeneratorSet()
            states = generators.get_states() if is_sampled else {}
            try:
                value = self._call_function(partition, step)
            except StopIteration:
                if self._signals.is_end_suspect():
                    raise RuntimeError("load_batch ended the data after a stop signal") from None
                self._batches[partition, step] = None
                self._client.events.emit(BatchMissing(partition, step))
                if partition != self._worker_index or self.has_skipped_batches:
                    self._log_partition_end(partition, step)
            else:
                try:
                    value = copy_batch(value)
                except UncopyableBatchError:
                    self._uncopied_key = partition, step
                states = states and pack_changed(states, generators.get_states())
                self._batches[partition, step] = Batch(value, partition, random_states=states)
        return self._batches[partition, step]

    def _log_partition_end(self, partition: int, missing_step: int) -> None:
        """Search below `missing_step`, since the report counts only existing batches as skipped."""
        if partition in self._ended_partitions:
            return
        self._ended_partitions.add(partition)

        def is_past_end(step: int) -> bool:
            try:
                self._call_function(partition, step)
            except Exception as error:  # A skipped batch that cannot be loaded fails no worker.
                return isinstance(error, StopIteration)
            return False

        stop, distance = missing_step, 1
        while stop >= distance and is_past_end(stop - distance):
            stop, distance = stop - distance, 2 * distance
        step = bisect.bisect_left(range(stop), True, max(stop - distance + 1, 0), key=is_past_end)
        if step > 0 and not self._signals.is_end_suspect():  # At 0, this host may lack the data.
            self._client.events.emit(PartitionEnded(partition, step))

    @WorkerClient.script_clock.measure_loading()
    def _call_function(self, partition: int, step: int) -> Any:
        if self._uncopied_key:
            self._batches.pop(self._uncopied_key, None)
        while True:
            signals = StopSignalMonitor()
            value = self._load_batch(partition, step)
            if not signals.is_data_suspect():
                return value


class RowPrefetcher:
    def __init__(
        self, get_ids: GetIds | None, tables: Mapping[str, RemoteTable], client: WorkerClient
    ) -> None:
        """`tables` has every name of each table."""
        self.is_enabled = get_ids is not None
        self._get_ids = get_ids
        self._tables = tables
        self._client = client
        self._offsets = range(client.config.sync.prefetch_depth + 1 if get_ids else 1)

    def load_batches(self, source: BatchSource, step: int) -> None:
        """Do the local work of `request_rows` early, while parameters are in transit."""
        for offset in self._offsets:
            batches = source.peek_batches(step, offset)
            ids_by_table = self._collect_ids(batches)
            if offset == 0 and len(batches) == 1:  # Merged ids are a new array in each call.
                for name, ids in ids_by_table.items():
                    self._tables[name].prepare_ids(ids, batches[0].id_tensors[name])

    def request_rows(self, source: BatchSource, step: int) -> None:
        """Request the rows of `step` and of the following `sync.prefetch_depth` steps."""
        for offset in self._offsets:
            batches = source.peek_batches(step, offset)
            is_requested = all(batch.prefetched_step == step + offset for batch in batches)
            ids_by_table = self._collect_ids(batches)
            if not is_requested and (
                used := {key: ids for key, ids in ids_by_table.items() if len(ids)}
            ):
                self._client.prefetch_rows(step + offset, used)
            for name, ids in ids_by_table.items() if offset == 0 else ():
                self._tables[name].announce_ids(ids)
            for batch in batches:
                batch.prefetched_step = step + offset

    def _collect_ids(self, batches: list[Batch]) -> dict[str, Ids]:
        if self._get_ids is None:
            return {}
        ids_by_batch = []
        for batch in batches:
            if batch.ids is None:
                batch.id_tensors = self._group_tensors([self._get_ids(batch.value)])
                batch.ids = self._merge_ids(batch.id_tensors)
            ids_by_batch.append(batch.ids)
        if len(batches) == 1:
            return ids_by_batch[0]
        return self._merge_ids(self._group_tensors(ids_by_batch))

    def _merge_ids(self, tensors: dict[str, list[Any]]) -> dict[str, Ids]:
        return {name: self._tables[name].get_valid_ids(items) for name, items in tensors.items()}

    def _group_tensors(self, mappings: list[Any]) -> dict[str, list[Any]]:
        tensors: dict[str, list[Any]] = {}
        for mapping in mappings:
            for key, ids in mapping.items():
                if (name := get_plain_name(key)) not in self._tables:
                    raise ValueError(
                        f"get_ids returned {name!r}, but the tables are {sorted(self._tables)}"
                    )
                items = ids if isinstance(ids, list | tuple) else [ids]
                tensors.setdefault(self._tables[name].name, []).extend(items)
        return tensors
