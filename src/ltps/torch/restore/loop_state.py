"""Where a worker is in the job: its step, its data position and the script's state."""

import contextlib
import dataclasses
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from typing import Any

import msgspec
from torch import Tensor

from ltps.config.loading import ConfigError
from ltps.exchange.assignment import WorkerState
from ltps.logs.table_events import ModelNotice
from ltps.logs.training_events import BatchesSkipped
from ltps.torch.data.batch_copy import UncopyableBatchError, copy_batch
from ltps.torch.data.batches import FunctionSource, compute_input_crc
from ltps.torch.data.function_replay import BatchLog
from ltps.torch.data.loader_position import Position, parse_position
from ltps.torch.data.loader_source import LoaderSource
from ltps.torch.divergence import DivergenceMonitor
from ltps.torch.restore.local_state import LocalState
from ltps.torch.restore.loop_counters import END_OF_COUNT, EndedCounts, LoopCounters
from ltps.torch.restore.loop_replay import LoopLog, LoopReplay, Means
from ltps.torch.restore.object_kinds import ATOM_TYPES
from ltps.torch.restore.random_state import GeneratorSet, States
from ltps.torch.restore.script_variables import VariableMonitor, VariableRecord
from ltps.torch.restore.serialization import decode_value
from ltps.torch.restore.step_recorder import MAX_RECORD_BYTES
from ltps.worker.client import WorkerClient
from ltps.worker.node import StepStart

_MAX_REPETITION_FACTOR = 8
"""A script that accumulates by size may need more copies of the last batch than its step had."""
_MAX_TEMPORARY_BYTES = 256 << 20
"""Of all workers' arrays from the latest step, if the script has anything for them to reach."""
_MIN_TEMPORARY_BYTES = 64 << 10
_MARGIN_BYTES = 4 << 20
"""Of a worker's state, this much is left for all but the arrays."""


@dataclasses.dataclass(frozen=True)
class _Iterations:
    """Those of the latest step in the latest loop. Part of the checkpoint format."""

    step: int = -1
    count: int = 0
    random_states: States = dataclasses.field(default_factory=dict)
    """At the start of the first."""
    loss: float | None = None


@dataclasses.dataclass(frozen=True)
class _TrainerValues:
    """Part of the checkpoint format."""

    position: Position | None
    divergence: dict[str, list[float]]
    random_states: States
    """Without a `position`, which has its own."""
    is_final: bool
    is_single_loop: bool
    is_mid_iteration: bool
    """Whether the script has yet to run the code that follows `trainer.step()`."""
    batch_log: BatchLog | None
    loop_log: LoopLog
    idle_step_count: int
    later_means: list[Means]
    """It grows until the snapshot is encoded. Other workers' states may follow these calls."""
    ended_counts: EndedCounts
    iterations: _Iterations | None
    """Only if `is_mid_iteration`."""
    first_random_states: States
    """Those of LoopCounters."""


class LoopState:
    def __init__(
        self, client: WorkerClient, local_state: LocalState, reset_step: Callable[[], None]
    ) -> None:
        self.source: FunctionSource | LoaderSource | None = None
        self.counters: LoopCounters | None = None
        self.divergence = DivergenceMonitor()
        self._input_crc = local_state.input_crc = compute_input_crc(client.config)
        local_state.emit_notice = client.events.emit
        self.variables = VariableMonitor(local_state, self._input_crc, self._has_generator, client)
        self.generation = 0
        self.next_step = 0
        """The step that the data position belongs to."""
        self.trained_version = 0
        """Follows the step of this worker's last batch."""
        self.idle_step_count = 0
        """The steps before `trained_version` in which this worker had no batch."""
        self.later_means: list[Means] = []
        """The results of `average_metrics` since the latest offered state."""
        self.restored_means: list[Means] = []
        """The restored `later_means` whose calls the script has yet to repeat."""
        self.replay = LoopReplay(local_state)
        self.was_final = False
        """Whether the restored state is that of a worker that had finished."""
        self.is_skipping = False
        self.pending_counts: EndedCounts = ()
        """The restored `LoopCounters.ended_counts`, until the script has passed those loops."""
        self._client = client
        self._local_state = local_state
        self._reset_step = reset_step
        self._worker_index = client.wait_for_identity().index
        self._generators = GeneratorSet()
        self.initial_state: WorkerState | None = None
        """As of the start of the first loop."""
        self._state_before_skipping: WorkerState | None = None
        self._was_single_loop = True
        self._was_mid_iteration = False
        self._iterations = _Iterations()
        self._first_random_states: States = {}
        self._encode_earlier_state: Callable[[], tuple[bytes, list[Any]]] | None = None
        """The script's `state` at the start of `_iterations`."""
        self._saved_results: dict[str, Any] = {}
        """What release 0.4 saved of the variables of an interrupted iteration."""
        self._repeated_random_states: tuple[GeneratorSet, States] | None = None
        """Set from the start of a repeated iteration until its `trainer.step()`."""

    @property
    def is_repeating(self) -> bool:
        return self._repeated_random_states is not None

    def take_snapshot(
        self,
        is_final: bool = False,
        is_mid_iteration: bool = False,
        has_variables: bool = True,
        is_record: bool = False,
    ) -> Callable[[], WorkerState]:
        """Copy the state before `next_step`, and return a function that encodes it."""
        position = self.source.get_position() if isinstance(self.source, LoaderSource) else None
        verifier = self.source.verifier if isinstance(self.source, FunctionSource) else None
        values = _TrainerValues(
            position,
            {name: list(items) for name, items in self.divergence.initial_values.items()},
            {} if position else self._generators.get_states(),
            is_final,
            self.counters is None or self.counters.is_single_loop,
            is_mid_iteration,
            verifier.log if verifier else None,
            self.replay.log,
            self.idle_step_count,
            self.later_means,
            self.pending_counts or self._get_ended_counts(),
            self._iterations if is_mid_iteration else None,
            self._first_random_states,
        )
        earlier = self._encode_earlier_state if is_mid_iteration else None
        is_after_loop = is_final and isinstance(self.source, LoaderSource)
        is_after_loop = is_after_loop and not self.source.is_loop_open  # type: ignore[union-attr]
        encode_variables = (
            self.variables.capture_record(is_mid_iteration, is_after_loop)
            if has_variables
            else None
        )
        share = _MAX_TEMPORARY_BYTES // self._client.config.cluster.worker_count
        is_carried = self.variables.has_carried_change or self._local_state.has_user_state

        def get_values(free_bytes: int) -> dict[str, Any]:
            byte_count = MAX_RECORD_BYTES if is_record else free_bytes - _MARGIN_BYTES
            limits = byte_count, share if is_carried else _MIN_TEMPORARY_BYTES
            record = (
                encode_variables(*limits, not is_record) if encode_variables else VariableRecord()
            )
            record = dataclasses.replace(record, input_crc=record.input_crc or self._input_crc)
            return _convert_dataclasses(values) | {"variable_record": vars(record)}

        encode = self._local_state.take_snapshot(self.next_step, get_values, earlier)
        return self.advance_snapshot(encode)

    def encode_record(self) -> WorkerState:
        """Return the state at the start of the open step, or raise RecordError.

        Call it after `offer_state`. A successor restores it like a checkpoint's state.
        """
        self.variables.observe_missed_changes()
        return self.take_snapshot(is_record=True)()

    def copy_state(self) -> WorkerState:
        """Return what `LocalState.restore_state` needs to undo a skipped batch."""
        return self.take_snapshot(has_variables=False)()

    def begin_iteration(self) -> None:
        """Record what `repeat_iteration` needs of the batch that the script is about to get."""
        has_yielded = self.counters and self.counters.has_yielded
        is_first = self._iterations.step != self.next_step or not has_yielded
        self.variables.begin_iteration(is_first)
        if is_first:
            self._iterations = _Iterations(self.next_step, 0, self._generators.get_states())
            self._encode_earlier_state = self._local_state.copy_user_values()
        if (counters := self.counters) and not (counters.count or counters.advanced_count):
            is_zipped = counters.has_wrappers()
            self._first_random_states = self._iterations.random_states if is_zipped else {}
        self._iterations = dataclasses.replace(self._iterations, count=self._iterations.count + 1)

    def record_loss(self, loss: float | None) -> None:
        self._iterations = dataclasses.replace(self._iterations, loss=loss)

    def restore_loss(self, loss: object) -> None:
        """Give a repeated iteration the loss and other results of the earlier weights."""
        if isinstance(loss, Tensor) and self._iterations.loss is not None:
            loss.data.fill_(self._iterations.loss)
        self.end_skipping()
        self.variables.load_results(self._saved_results)

    def advance_snapshot(self, encode: Callable[[], WorkerState]) -> Callable[[], WorkerState]:
        """Return the snapshot `encode` as the state before `next_step`."""
        step, idle_count = self.next_step, self.next_step - self.trained_version
        return lambda: msgspec.structs.replace(encode(), step=step, idle_step_count=idle_count)

    def is_stateful(self) -> bool:
        """Return whether the step does not determine the data position, state and loop count."""
        return (
            isinstance(self.source, LoaderSource)
            or self._local_state.has_values()
            or bool(self._local_state.get_schedule().worker_optimizers)
            or (self.counters is not None and self.counters.has_wrappers())
        )

    def record_initial_state(self) -> None:
        self.initial_state = self.initial_state or self.copy_state()

    def restore_buffers(self, states: Mapping[int, WorkerState]) -> None:
        """As in DistributedDataParallel, a new job's buffers start from worker 0's."""
        if state := self.select_state(states):
            self._local_state.restore_buffers(state)

    def restore_generation(self, start: StepStart) -> None:
        """Load the checkpoint of `start`. Only a stateless loop rejoins at a later step."""
        self.restore_states(start.restored_states, start.first_step)
        first_absent_step = max(start.first_absent_step, self.next_step)
        if start.is_rejoining and isinstance(self.source, FunctionSource):
            self.source.verifier.add_lost_steps(range(self.next_step, first_absent_step))
        if start.is_rejoining and start.step > first_absent_step:
            count = start.step - first_absent_step
            if isinstance(self.source, FunctionSource):
                self.source.has_skipped_batches = True
            self._client.events.emit(
                BatchesSkipped(first_absent_step, count, start.generation, self._worker_index)
            )
        if start.step > self.next_step:
            self._migrate_outdated_state(start.step)
        self.generation = start.generation

    def _migrate_outdated_state(self, step: int) -> None:
        """Up to release 0.3, a checkpoint of `step` held the last state of an absent worker."""
        if isinstance(self.source, LoaderSource):
            self.source.skip_steps(step - self.next_step)
        elif not self._local_state.has_values():
            return
        message = (
            f"the checkpoint of step {step}, from an earlier release, has the `state`, buffers and "
            f"data position of worker:{self._worker_index} as of step {self.next_step}; that "
            "worker keeps the first two, and skips an estimate of the batches in between"
        )
        self._client.events.emit(ModelNotice(message, is_warning=True, may_harm_model=True))

    def restore_states(self, states: Mapping[int, WorkerState], first_step: int) -> None:
        is_own, state = self._worker_index in states, self.select_state(states)
        self._state_before_skipping, self.is_skipping, self.next_step = None, False, 0
        self._was_mid_iteration, self._repeated_random_states = False, None
        self.trained_version, self.idle_step_count, self.restored_means = 0, 0, []
        self.pending_counts, self._iterations = (), _Iterations()
        self._reset_step()
        if state is None or not (state.step or (is_own and _has_position(state))):
            if not (self.generation and self.initial_state):
                return
            is_own, state = True, self.initial_state
        values = self._local_state.restore_state(state)
        self.divergence = DivergenceMonitor(values["divergence"])
        record = VariableRecord(**values.get("variable_record", {}))
        if not self.generation:  # A stateless loop continues with the variables that it has.
            self.variables.load_record(record, is_own)
        self.trained_version, self.was_final = (
            state.get_buffer_version(),
            bool(values.get("is_final")),
        )
        self.restored_means = list(values.get("later_means", ()))
        self.idle_step_count = values.get("idle_step_count", 0)
        self.replay.log = tuple(values.get("loop_log", ()))
        self._was_single_loop = values.get("is_single_loop", True)
        self.pending_counts = values.get("ended_counts", ())
        self._iterations = _Iterations(**values.get("iterations") or {})
        earlier = values.get("earlier_state")
        self._encode_earlier_state = earlier and (lambda: earlier)
        self._first_random_states = values.get("first_random_states", {}) if is_own else {}
        self._saved_results = values.get("results", {})
        self._was_mid_iteration = values.get("is_mid_iteration", False)
        # A worker whose data had ended owes nothing for the steps that followed.
        self.next_step = max(state.step, first_step) if self.was_final else state.step
        random_states = values["random_states"] if is_own else {}
        if isinstance(self.source, FunctionSource):
            self.source.discard_batches()
            own_values = values if is_own else {}
            self.source.verifier.verify_function(
                state.step, own_values.get("batch_record"), own_values.get("batch_log")
            )
            self._generators.set_states(random_states)
        elif self.source and values["position"]:
            position = parse_position(
                values["position"], random_states, self._client.config.job.seed
            )
            self.source.restore_position(position)

    def replay_ended_counts(self, set_step_index: Callable[[int], None]) -> Iterator[Any]:
        """Yield a skipped batch to each counting loop that has already used the open iterator."""
        source, counters = self.source, self.counters
        assert source and counters
        if not self.pending_counts or (isinstance(source, LoaderSource) and source.is_loop_skipped):
            return
        with self._generators.substitute_states(self._generators.get_states()):
            if isinstance(source, FunctionSource):
                samples = source.reload_batch(self.next_step - 1)
            else:
                samples = list(source.generate_sample())
            for batch_count, step_count, repetition_count in self.pending_counts:
                for _ in range(repetition_count):
                    expected_count = counters.ended_batch_count + batch_count
                    counters.step += step_count
                    set_step_index(counters.step)
                    has_room = counters.advance_wrappers(batch_count - 1)
                    yield from self._yield_sample(samples if has_room else [END_OF_COUNT])
                    if counters.ended_batch_count != expected_count:
                        raise ConfigError(
                            f"cannot continue at step {self.next_step}: a loop that shares its "
                            f"iterate_batches iterator no longer ends after {batch_count} batches"
                        )
        self.pending_counts = ()
        set_step_index(self.next_step)

    def _get_ended_counts(self) -> EndedCounts:
        is_closed = isinstance(self.source, LoaderSource) and not self.source.is_loop_open
        counters = None if is_closed else self.counters
        return counters.ended_counts if counters and counters.is_single_loop else ()

    def can_repeat_iteration(self, step: int) -> bool:
        """Return whether the open loop has an iteration that the restored state interrupts."""
        source, counters = self.source, self.counters
        if not (self._was_mid_iteration and step == self.next_step):
            return False
        if not (isinstance(source, LoaderSource) and counters):
            return True
        position = source.resolve_position()
        if position is None or position.owed_batch_count or not position.cursor.batch_index:
            return False
        return self._was_single_loop or not counters.has_wrappers()

    def repeat_iteration(self) -> Iterator[Any]:
        """Run the previous step's iterations again, with `is_skipping` set until `end_skipping`.

        They start from their earlier `state`, so the script reaches `trainer.step()` as it did.
        """
        source, counters, self._was_mid_iteration = self.source, self.counters, False
        assert source and counters
        repeat_count, is_counted = self._iterations.count, counters.has_wrappers()
        counters.first_random_states = self._first_random_states
        if isinstance(source, FunctionSource):
            generators, states = self._generators, self._generators.get_states()
            batches = source.reload_batch(self.next_step - 1)
            count, repeat_count = self._count_omitted_steps(counters), 1
        else:
            batches, generators = source.seek_last_batch()
            states = generators.get_states()
            count = source.loop_batch_count - counters.ended_batch_count
            if not (repeat_count or is_counted):  # Up to release 0.3, it was not saved.
                repeat_count = source.get_position().batches_per_step
        repeat_count = max(min(repeat_count, count) if is_counted else repeat_count, 1)
        has_spare_count = count > repeat_count or not is_counted
        needs_sample = bool(self._local_state.unloaded_objects) and has_spare_count
        if not counters.advance_wrappers(count - repeat_count - needs_sample):
            batches, repeat_count = [END_OF_COUNT], 1
        elif needs_sample:  # The code after `trainer.step()` may build those objects.
            yield from self._yield_sample(map(_copy_if_possible, batches))
        counters.step = self.next_step - 1
        self._state_before_skipping, self.is_skipping = self.copy_state(), True
        self._repeated_random_states = generators, states
        self._generators.set_states(self._iterations.random_states)
        if self._encode_earlier_state:
            self._local_state.restore_user_values(*self._encode_earlier_state())
        self.variables.load_earlier_objects()
        is_bounded = is_counted or not self._encode_earlier_state
        for batch in batches * repeat_count * (1 if is_bounded else _MAX_REPETITION_FACTOR):
            repeat_count -= 1
            yield self.variables.record_skipped_batch(_copy_if_possible(batch))
            if not self.is_repeating:
                break
        if self.is_repeating and self._iterations.count and self._local_state.has_values():
            message = (
                f"after the restore of step {self.next_step}, the script did not call "
                "trainer.step() in the repeated iteration, so the code after that call was omitted "
                "once. Call it also while trainer.is_skipping, and keep its conditions in `state`"
            )
            self._client.events.emit(ModelNotice(message, is_warning=True, may_harm_model=True))
        self.end_skipping()
        if not counters.advance_wrappers(repeat_count):
            yield END_OF_COUNT

    def seek_step(self, step: int, is_last_loop: bool) -> Generator[Any, None, bool]:
        """Move the data position to `step`, and return whether the open loop has a batch for it.

        This may yield one batch with `is_skipping` set. That batch defines the variables, such as
        `loss`, that the script reads after its loop, and lets a counting loop test its index.
        """
        source, counters, self.next_step = self.source, self.counters, step
        assert source and counters
        lacks_objects = bool(self._local_state.unloaded_objects)
        if isinstance(source, FunctionSource):
            self._was_mid_iteration = False
            omitted_count = self._count_omitted_steps(counters)
            counters.first_random_states = self._first_random_states if omitted_count else {}
            if not counters.advance_wrappers(omitted_count - 1):
                yield END_OF_COUNT
            elif (omitted_count and not counters.has_yielded) or lacks_objects:
                with self._generators.substitute_states(self._generators.get_states()):
                    yield from self._yield_sample(source.reload_batch(step - 1))
            self.end_skipping()
            return source.has_batch(step) and self._prepare_batch(counters)
        if source.pending_position:
            if (position := source.resolve_position()) is None:
                if is_last_loop:
                    self.end_skipping()
                else:
                    yield from self._yield_sample(source.generate_sample())
                return False
            count = position.loop_batch_count - counters.ended_batch_count
            if count > 0 and self._was_single_loop and counters.has_wrappers():
                counters.first_random_states = self._first_random_states
                if not counters.advance_wrappers(count - 1):
                    yield END_OF_COUNT
                yield from self._yield_sample(source.generate_sample())
            elif lacks_objects and position.loop_batch_count:  # An iteration may build them.
                yield from self._yield_sample(source.generate_sample())
            self.end_skipping()
            source.seek_position()
            self._was_mid_iteration = False
        while not source.skip_owed_batches(counters):
            yield END_OF_COUNT
        with self.variables.observe_read():
            has_batch = source.has_batch(step)
        if not (has_batch or is_last_loop or counters.count) and source.loop_batch_count:
            yield from self._yield_sample(source.generate_sample())
        if has_batch or is_last_loop or not source.owed_batch_count:
            self.end_skipping()
        return has_batch and self._prepare_batch(counters)

    def _prepare_batch(self, counters: LoopCounters) -> bool:
        if names := list(self._local_state.unloaded_objects):
            raise ConfigError(
                f"cannot continue at step {self.next_step}: the script has not built the objects "
                f"for the entries {names} of `state`; build them before the first loop"
            )
        counters.step = self.next_step
        return True

    def end_skipped_loop(self, step_index: int) -> int:
        """Return the `step_index` for the code after a loop that an earlier run completed."""
        if self._state_before_skipping:  # A `break` has left `_yield_sample`.
            self._local_state.restore_state(self._state_before_skipping)
        if self.replay.resets_variables:
            self.variables.load_initial_values()
        return self.replay.end_skipped_loop(step_index)

    def end_skipping(self) -> None:
        """Undo what the script has changed since `is_skipping` was set."""
        if self._state_before_skipping:
            self._local_state.restore_state(self._state_before_skipping)
            self._reset_step()
        if self._repeated_random_states:
            generators, states = self._repeated_random_states
            generators.set_states(states)
            if isinstance(self.source, LoaderSource):
                self.source.restore_script_attributes()
        self._state_before_skipping, self._repeated_random_states = None, None
        self.is_skipping = False

    def _count_omitted_steps(self, counters: LoopCounters) -> int:
        """Return how many of a function's steps the loop's wrappers have not counted."""
        counters.is_single_loop &= self._was_single_loop
        count = self.next_step - counters.count - counters.advanced_count
        return count if count > 0 and counters.is_single_loop and counters.has_wrappers() else 0

    def _yield_sample(self, samples: Iterable[Any]) -> Iterator[Any]:
        state = self._state_before_skipping = self._state_before_skipping or self.copy_state()
        self.is_skipping = True
        self._local_state.restore_state(state)
        for sample in samples:
            if (counters := self.counters) and not (counters.count or counters.advanced_count):
                self._generators.set_states(counters.first_random_states)
            yield self.variables.record_skipped_batch(sample)
        self._local_state.restore_state(state)

    def _has_generator(self, generator: object) -> bool:
        return isinstance(self.source, LoaderSource) and self.source.has_generator(generator)

    def select_state(self, states: Mapping[int, WorkerState]) -> WorkerState | None:
        return states.get(self._worker_index) or (states[min(states)] if states else None)


def _convert_dataclasses(value: Any) -> Any:
    """Unlike `dataclasses.asdict`, this copies no tensor and visits no generator's numbers."""
    if type(value) in ATOM_TYPES:
        return value
    if hasattr(value, "__dataclass_fields__"):
        return {
            name: _convert_dataclasses(getattr(value, name)) for name in value.__dataclass_fields__
        }
    if type(value) is dict:
        return {key: _convert_dataclasses(item) for key, item in value.items()}
    is_nested = type(value) in (list, tuple) and not set(map(type, value)) <= {int, float}
    return type(value)(map(_convert_dataclasses, value)) if is_nested else value


def _copy_if_possible(batch: Any) -> Any:
    """The script may change a batch, as with `batch.pop("labels")`."""
    with contextlib.suppress(UncopyableBatchError):
        return copy_batch(batch)
    return batch


def _has_position(state: WorkerState) -> bool:
    """The state that a job starts with precedes the script's first loop, and has none."""
    return bool(state.trainer_state and decode_value(state.trainer_state)["trainer"]["position"])
