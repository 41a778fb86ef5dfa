"""Compares a sample of a `load_batch` function's batches with those that were trained."""

import contextlib
import dataclasses
from collections.abc import Callable
from typing import Any

from ltps.config.loading import ConfigError
from ltps.logs.table_events import ModelNotice
from ltps.torch.data.batch_digest import REPLAY_ADVICE, compute_field_crcs, parse_digest
from ltps.torch.data.batch_samples import BatchSample, BatchSamples, parse_samples, select_indexes
from ltps.torch.data.data_events import log_restore
from ltps.torch.restore.random_state import GeneratorSet, pack_changed
from ltps.worker.client import WorkerClient

BatchRecord = tuple[Any, ...]
"""One batch, as earlier releases saved it: the worker count, a step, the field CRCs and a Digest.
Up to release 0.3, the first is the result of `compute_input_crc`, and there is no Digest."""


@dataclasses.dataclass(frozen=True)
class BatchLog:
    """Of the batches that a worker has taken. Part of the checkpoint format."""

    worker_count: int
    launch_id: str | None
    """Of the launch that has last trained or compared all of `samples`."""
    samples: BatchSamples = dataclasses.field(default_factory=BatchSamples)


class FunctionVerifier:
    """Each restore compares one recent batch. The first of a launch compares the whole sample."""

    def __init__(
        self,
        load_batch: Callable[[int, int], Any],
        client: WorkerClient,
        worker_index: int,
        input_crc: int,
    ) -> None:
        self.log = BatchLog(client.config.cluster.worker_count, client.get_launch_id())
        self._load_batch = load_batch
        self._client = client
        self._worker_index = worker_index
        self._input_crc = input_crc
        self._generators = GeneratorSet()

    def add_batch(self, partition: int, step: int, batch: Any, states: dict[str, Any]) -> None:
        """`states` are those of the generators that its load drew from, before that load."""
        if self.log.samples.is_selected(step):
            samples = self.log.samples.add_batch(step, partition, batch, states)
            self.log = dataclasses.replace(self.log, samples=samples)

    def add_lost_steps(self, steps: range) -> None:
        """Sample the batches that this worker's predecessor trained after its last saved state."""
        states = self._generators.get_states()
        for step in filter(lambda step: self.log.samples.is_selected(step), select_indexes(steps)):
            with self._generators.substitute_states(states), contextlib.suppress(StopIteration):
                batch = self._load_sample(BatchSample(step, self._worker_index))
                drawn = pack_changed(states, self._generators.get_states())
                self.add_batch(self._worker_index, step, batch, drawn)

    def verify_function(
        self, step: int, record: BatchRecord | None, log_values: dict[str, Any] | None
    ) -> None:
        """Refuse a function that would not continue the earlier run's data at `step`."""
        saved = self._parse_log(record, log_values or {})
        is_same_launch = saved.launch_id == self.log.launch_id
        samples = BatchSamples(saved.samples.items[-1:]) if is_same_launch else saved.samples
        with (
            log_restore(self._client, step, is_replay=False),
            self._generators.substitute_states(self._generators.get_states()),
        ):
            self._require_determinism(step, samples)
            try:
                actual = self._load_samples(samples)
            except StopIteration:
                actual = None
            fields = self._find_changed_fields(samples, actual, is_same_launch) if actual else set()
        if saved.worker_count != self.log.worker_count:
            self._verify_worker_count(step, saved, actual, fields)
            saved = self.log if fields or actual is None else saved
        elif fields or actual is None:
            detail = f"other values in the fields {sorted(fields)}" if fields else "StopIteration"
            raise ConfigError(
                f"cannot continue at step {step}: load_batch now returns another batch for a "
                f"trained step, with {detail}. {REPLAY_ADVICE}"
            )
        items = tuple(item for item in saved.samples.items if item.digest)
        self.log = dataclasses.replace(self.log, samples=BatchSamples(items).enter_process())

    def _parse_log(self, record: BatchRecord | None, values: dict[str, Any]) -> BatchLog:
        if "samples" in values:
            return BatchLog(
                values["worker_count"], values["launch_id"], parse_samples(values["samples"])
            )
        count, items = values.get("worker_count", self.log.worker_count), []
        if record and record[0] in (count, self._input_crc):
            digest = parse_digest(record[3]) if record[3:] else None
            if digest and values:
                fields = values["digest"]["varying_fields"]
                digest = dataclasses.replace(digest, varying_fields=fields)
            items.append(BatchSample(record[1], self._worker_index, digest, {}, record[2]))
        return BatchLog(count, values.get("launch_id"), BatchSamples(tuple(items)))

    def _require_determinism(self, step: int, samples: BatchSamples) -> None:
        default = BatchSample(max(step - 1, 0), self._worker_index)
        sample, crcs = samples.items[-1] if samples.items else default, []
        with contextlib.suppress(StopIteration):
            for _ in range(2):
                with self._generators.substitute_states(self._generators.get_states()):
                    crcs.append(set(compute_field_crcs(self._load_sample(sample))))
            if all(crcs) and crcs[0].isdisjoint(crcs[1]):
                raise ConfigError(
                    f"cannot continue at step {step}: load_batch returns different batches for "
                    "equal arguments. Derive each batch from partition_index and step, or pass an "
                    "iterable"
                )

    def _verify_worker_count(
        self, step: int, saved: BatchLog, actual: BatchSamples | None, fields: set[int]
    ) -> None:
        """Accept a function that ignores the count, or divides each step's samples by it."""
        old_count, new_count = saved.worker_count, self.log.worker_count
        is_changed, items = bool(fields) or actual is None, saved.samples.items
        # With one worker, no other partition shows that contiguous ones have moved.
        is_unverified = not all(item.first_rows for item in items) if is_changed else new_count == 1
        if is_unverified:
            message = (
                f"step {step} was resumed with cluster.worker_count={new_count} instead of "
                f"{old_count}: if load_batch divides the data by that count, some batches are "
                "trained twice or never"
            )
            self._client.events.emit(ModelNotice(message, is_warning=True, may_harm_model=True))
        elif is_changed and not (actual and self._divides_steps(saved.samples, actual, fields)):
            raise ConfigError(
                f"cannot continue at step {step} with cluster.worker_count={new_count}: load_batch "
                "now returns other samples for the trained steps, so some would be trained twice "
                f"or never. Resume with cluster.worker_count={old_count}, or start a new run from "
                "job.initial_checkpoint"
            )

    def _divides_steps(self, saved: BatchSamples, actual: BatchSamples, fields: set[int]) -> bool:
        """Return whether the batch size has changed, but not the first sample of any step."""
        kept_sizes, kept_rows = set(fields), set(fields)
        for first, second in zip(saved.items, actual.items, strict=True):
            for field, (old, new) in enumerate(
                zip(first.first_rows, second.first_rows, strict=False)
            ):
                if old[0] != new[0]:
                    kept_sizes.discard(field)
                if old[1] != new[1] and first.key == 0:
                    kept_rows.discard(field)
        return not kept_sizes and bool(
            kept_rows.intersection(saved.varying_fields) or not saved.varying_fields
        )

    def _find_changed_fields(
        self, saved: BatchSamples, actual: BatchSamples, is_same_launch: bool
    ) -> set[int]:
        """Omit those that also change between two loads."""
        fields = saved.find_changed_fields(actual)
        fields -= saved.find_process_fields(actual, is_same_launch)
        return fields and fields - actual.find_changed_fields(self._load_samples(saved))

    def _load_samples(self, saved: BatchSamples) -> BatchSamples:
        actual = BatchSamples()
        for item in saved.items:
            actual = actual.add_batch(item.index, item.key, self._load_sample(item), {})
        return actual

    def _load_sample(self, sample: BatchSample) -> Any:
        WorkerClient.script_clock.replayed_batch_count += 1
        self._generators.set_states(sample.random_states)
        return self._load_batch(sample.key, sample.index)
