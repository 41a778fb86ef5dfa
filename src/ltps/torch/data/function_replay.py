"""Compares the batches of a `load_batch` function with those that were trained."""

import contextlib
import dataclasses
import struct
import zlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from ltps.config.loading import ConfigError
from ltps.torch.data.batch_digest import (
    REPLAY_ADVICE,
    Digest,
    compute_field_crcs,
    has_other_samples,
    parse_digest,
)
from ltps.torch.restore.random_state import GeneratorSet
from ltps.worker.client import WorkerClient

BatchRecord = tuple[Any, ...]
"""Part of the checkpoint format: the worker count, a step, and its batch's field CRCs and Digest.
Up to release 0.3, the first is the result of `compute_input_crc`, and there is no Digest."""

_Calls = Iterable[tuple[int, int]]
"""The partition and the step of each."""

_RECORD_INTERVAL = 16
_CALL = struct.Struct("<ii")
"""A partition, and the difference between its step and that of the previous call."""
_BLOCK_BYTES = 1024 * _CALL.size


@dataclasses.dataclass(frozen=True)
class BatchLog:
    """Of all batches that a worker has taken. Part of the checkpoint format."""

    worker_count: int
    launch_id: str | None
    """Of the launch that has last trained or compared all of them."""
    last_step: int = 0
    blocks: tuple[bytes, ...] = ()
    """Compressed `_CALL` records, which `latest_calls` follows."""
    latest_calls: bytes = b""
    digest: Digest = dataclasses.field(default_factory=Digest)

    def add_batch(self, partition: int, step: int, batch: Any) -> "BatchLog":
        blocks, calls = (
            self.blocks,
            self.latest_calls + _CALL.pack(partition, step - self.last_step),
        )
        if len(calls) == _BLOCK_BYTES:
            blocks, calls = (*blocks, zlib.compress(calls)), b""
        digest = self.digest.add_batch(batch)
        return BatchLog(self.worker_count, self.launch_id, step, blocks, calls, digest)

    def generate_calls(self) -> _Calls:
        step = 0
        for block in (*map(zlib.decompress, self.blocks), self.latest_calls):
            for partition, difference in _CALL.iter_unpack(block):
                yield partition, (step := step + difference)


class FunctionVerifier:
    """Each restore compares one recent batch. The first of a launch compares all of them."""

    def __init__(
        self,
        load_batch: Callable[[int, int], Any],
        client: WorkerClient,
        worker_index: int,
        input_crc: int,
    ) -> None:
        self.record: BatchRecord | None = None
        """Of a recent batch of this worker's own partition."""
        self._empty_log = BatchLog(client.config.cluster.worker_count, client.get_launch_id())
        self.log = self._empty_log
        self._verified_log: BatchLog | None = None
        self._load_batch = load_batch
        self._worker_index = worker_index
        self._input_crc = input_crc

    def add_batch(self, partition: int, step: int, batch: Any) -> None:
        self.log = self.log.add_batch(partition, step, batch)
        is_due = self.record is None or step >= self.record[1] + _RECORD_INTERVAL
        if is_due and partition == self._worker_index:
            digest = dataclasses.asdict(Digest().add_batch(batch))
            self.record = self.log.worker_count, step, compute_field_crcs(batch), digest

    def verify_function(
        self, step: int, record: BatchRecord | None, log_values: dict[str, Any] | None
    ) -> None:
        """Refuse a function that would not continue the earlier run's data at `step`."""
        empty = log = self._empty_log
        self._verify_record(step, record)
        if log_values and log_values["worker_count"] == empty.worker_count:
            values: dict[str, Any] = log_values | {"digest": parse_digest(log_values["digest"])}
            log = BatchLog(**values)
        if log.launch_id != empty.launch_id and log != self._verified_log:
            self._verify_calls(step, log.generate_calls, log.digest, is_same_launch=False)
            self._verified_log = log
        elif self.record and (saved := parse_digest(self.record[3] if self.record[3:] else None)):
            calls = [(self._worker_index, self.record[1])]
            saved = dataclasses.replace(saved, varying_fields=log.digest.varying_fields)
            if not self._draws_random_numbers(self.record[1]):  # One batch may not show where.
                self._verify_calls(step, lambda: calls, saved, is_same_launch=True)
        digest = log.digest.enter_process()
        self.log = dataclasses.replace(log, launch_id=empty.launch_id, digest=digest)

    def _verify_calls(
        self, step: int, list_calls: Callable[[], _Calls], saved: Digest, is_same_launch: bool
    ) -> None:
        """Refuse a changed field, unless it also changes with other random numbers."""
        actual = self._replay_calls(list_calls())
        ignored = saved.find_process_fields(actual, is_same_launch)
        if fields := saved.find_changed_fields(actual) - ignored:
            fields -= actual.find_changed_fields(self._replay_calls(list_calls(), is_reseeded=True))
        if fields:
            raise ConfigError(
                f"cannot continue at step {step}: load_batch now returns another batch for a "
                f"trained step, with other values in the fields {sorted(fields)}. {REPLAY_ADVICE}"
            )

    def _replay_calls(self, calls: _Calls, is_reseeded: bool = False) -> Digest:
        digest = Digest()
        with _isolate_draws(is_reseeded):
            for partition, step in calls:
                WorkerClient.script_clock.replayed_batch_count += 1
                digest = digest.add_batch(self._load_batch(partition, step))
        return digest

    def _verify_record(self, step: int, record: BatchRecord | None) -> None:
        is_comparable = record and record[0] in (self.log.worker_count, self._input_crc)
        self.record = record if is_comparable else None
        _, checked_step, saved, *_ = self.record or (0, max(step - 1, 0), ())
        first, second = self._compute_crcs(checked_step), self._compute_crcs(checked_step)
        if first and second and set(first).isdisjoint(second):
            raise ConfigError(
                f"cannot continue at step {step}: load_batch returns different batches for equal "
                "arguments. Derive each batch from partition_index and step, or pass an iterable"
            )
        if saved and has_other_samples(
            saved,
            first,
            lambda: self._compute_crcs(checked_step, is_reseeded=True),
            lambda: self._compute_crcs(abs(checked_step - 1)),
        ):
            raise ConfigError(
                f"cannot continue at step {step}: load_batch now returns another batch for step "
                f"{checked_step} than the one that was trained. {REPLAY_ADVICE}"
            )

    def _draws_random_numbers(self, step: int) -> bool:
        states = GeneratorSet().get_states()
        with _isolate_draws(is_reseeded=False):
            self._load_batch(self._worker_index, step)
            return states != GeneratorSet().get_states()
        return False

    def _compute_crcs(self, step: int, is_reseeded: bool = False) -> tuple[int, ...]:
        with _isolate_draws(is_reseeded):
            return compute_field_crcs(self._load_batch(self._worker_index, step))
        return ()


@contextlib.contextmanager
def _isolate_draws(is_reseeded: bool) -> Iterator[None]:
    """Undo a block's draws from the global generators. The end of the data ends the block."""
    states = (generators := GeneratorSet()).get_states()
    with generators.substitute_states(states), contextlib.suppress(StopIteration):
        generators.reseed_generators(states if is_reseeded else (), 0)
        yield
