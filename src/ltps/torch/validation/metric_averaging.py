"""Lets the workers validate one model, and averages or sums their metrics."""

import math
from collections.abc import Callable
from typing import Any

import msgspec
import torch

from ltps.control.script_messages import LAST_ITERATION, LoopProgress, ScriptPhase
from ltps.control.sequential_messages import BEFORE_FIRST_STEP
from ltps.control.tensor_sums import EncodedArrays, SumError, check_size, get_byte_count
from ltps.torch.model.replica import ModelReplica
from ltps.torch.restore.local_state import LocalState
from ltps.torch.restore.loop_replay import Means
from ltps.torch.worker_steps import WorkerSteps
from ltps.worker.client import JobEndedError, WorkerClient

_SUMS_KEY = "\0sums"
"""The only key of a result of `sum_tensors` among the means. Part of the checkpoint format."""
_MAX_LOGGED_SUM_BYTES = 1024
"""The log of completed loops is copied at every step."""


class MetricAverager:
    def __init__(
        self,
        client: WorkerClient,
        steps: WorkerSteps,
        replica: ModelReplica,
        local_state: LocalState,
    ) -> None:
        self._client = client
        self._steps = steps
        self._state = steps.state
        self._replica = replica
        self._local_state = local_state
        self._has_buffers = next(local_state.model.buffers(), None) is not None
        self._passed_barrier: tuple[int, int, LoopProgress | None] | None = None
        """The generation, `trained_version` and position of the latest `_await_epoch_end`."""
        self._outdated_version: tuple[int, int] | None = None
        """The generation and `trained_version` of sums whose call has waited for later steps."""

    def begin_averaging(self) -> None:
        """A mean needs the call of every worker, so none may miss this part of the script."""
        steps = self._steps
        if self._state.source and steps.is_interrupted() and not steps.is_finished:
            steps.restart_if_rolled_back()
            self._client.restart_script()  # Its `trainer.step()` has returned in a new generation.
        steps.require_sequential_steps(
            steps.step_index if self._state.source else BEFORE_FIRST_STEP
        )

    def average_metrics(self, values: dict[str, float], weight: float) -> dict[str, float]:
        """Take part in the steps that other workers need to reach this call, without a batch."""
        state, outdated_version, self._outdated_version = self._state, self._outdated_version, None
        if (means := self._take_restored_result(is_sum=False)) is None:
            has_outdated_sums = outdated_version == (state.generation, state.trained_version)
            if has_outdated_sums or self._replica.has_earlier_version():
                self._client.mark_metrics_outdated()
            means = self._await_means(values, weight, self._get_progress(), state.later_means)
        state.replay.record_means(means)
        return dict(means)

    def sum_arrays(self, arrays: EncodedArrays) -> EncodedArrays:
        """Like `average_metrics`. Raises SumError."""
        result = self._take_restored_result(is_sum=True) or self._await_sums(arrays)
        is_logged = len(result[_SUMS_KEY]) <= _MAX_LOGGED_SUM_BYTES
        self._state.replay.record_means(result if is_logged else {_SUMS_KEY: None})
        if isinstance(sums := _decode_sums(result), str):
            raise SumError(sums)
        return sums

    def replay_sums(self, arrays: EncodedArrays) -> EncodedArrays:
        """Return the earlier run's sums after a skipped loop, or `arrays` if none are logged."""
        result = self._state.replay.take_means({_SUMS_KEY: None})
        sums = _decode_sums(result) if result[_SUMS_KEY] else arrays
        return sums if isinstance(sums, dict) and sums.keys() >= arrays.keys() else arrays

    def _take_restored_result(self, is_sum: bool) -> Means | None:
        """An edited script may no longer call `sum_tensors`, or call it for the first time."""
        results = self._state.restored_means
        if self._steps.is_finished:  # The restored script has skipped their calls.
            results.clear()
        while results and _SUMS_KEY in results[0] and not is_sum:
            del results[0]
        return results.pop(0) if results and (_SUMS_KEY in results[0]) == is_sum else None

    def _get_progress(self) -> LoopProgress | None:
        steps = self._steps
        progress = steps.get_loop_progress()
        if steps.is_last_loop and progress and progress[1] < LAST_ITERATION:
            return None  # Such a script usually validates by step.
        if steps.is_step_open and not steps.loop_end_state:
            return None  # The script has a batch for this step.
        return progress

    def _await_means(
        self, values: Means, weight: float, progress: LoopProgress | None, results: list[Means]
    ) -> Means:
        def record_means(means: Means) -> None:
            results.append(dict(means))

        while (means := self._make_offer(values, weight, progress, record_means)) is None:
            progress = self._push_step_without_batch(progress)
        return means

    def _await_sums(self, arrays: EncodedArrays) -> Means:
        state, worker_count = self._state, self._client.config.cluster.worker_count
        check_size(get_byte_count(arrays), worker_count)
        results = [] if self._steps.is_finished else state.later_means
        saved = (_decode_sums(result) for result in results if _SUMS_KEY in result)
        saved_byte_count = sum(get_byte_count(sums) for sums in saved if isinstance(sums, dict))

        def record_sums(sums: EncodedArrays | str) -> None:
            try:
                if isinstance(sums, dict):
                    check_size(saved_byte_count + get_byte_count(sums), worker_count)
            except SumError as error:
                sums = str(error)
            results.append({_SUMS_KEY: msgspec.msgpack.encode(sums)})

        progress = self._get_progress()
        while self._make_offer({}, 0, progress, record_sums, arrays) is None:
            self._outdated_version = state.generation, state.trained_version
            # A barrier waits for the other steps, since each would otherwise repeat `arrays`.
            if progress := self._push_step_without_batch(progress):
                self._await_means({}, 0, progress, [])
                progress = progress if self._steps.start else None
        return results[-1]

    def _make_offer(
        self,
        values: Means,
        weight: float,
        progress: LoopProgress | None,
        record_result: Callable[[Any], None],
        arrays: EncodedArrays | None = None,
    ) -> Any:
        self._steps.store_renormalized_rows()  # The best checkpoint may be of this version.
        phase: ScriptPhase = "in_step" if self._steps.is_step_open else "between_steps"
        phase = phase if self._state.source else "before_loops"
        try:
            return self._client.average_metrics(
                values, weight, progress, record_result, arrays, phase
            )
        except JobEndedError:
            if self._steps.is_finished:
                raise RuntimeError("the job has finished and its coordinator is lost") from None
            raise

    def _push_step_without_batch(self, progress: LoopProgress | None) -> LoopProgress | None:
        """Return the `progress` of the next offer."""
        steps = self._steps
        if steps.is_step_open and self._replica.has_gradients():  # An accumulated remainder.
            steps.norm_limit = steps.norm_limit or steps.last_norm_limit
            with self._replica.keep_swapped_values():
                steps.push_step(None)
        else:
            steps.push_idle_step()
        if steps.is_interrupted():
            self._client.restart_script()
        return progress if steps.start else None

    def prepare_validation(self) -> None:
        """Let this worker read the model that a `checkpoint.best_metric` would be recorded for.

        That is the epoch's last version, with the buffers of the export. A mean whose worker has
        validated without this call, and then has to wait for a step, selects no checkpoint.
        """
        self._outdated_version = None  # Those sums were of another validation, or of training.
        if self._client.config.checkpoint.best_metric and self._is_between_steps():
            self._await_epoch_end(LAST_ITERATION)
            has_trained = self._state.next_step or self._steps.is_finished
            # After a rollback, no worker has buffers for a step until its loop has continued.
            is_current = has_trained and not self._steps.is_interrupted()
            if is_current and not self._local_state.has_substitute_buffers:
                self._local_state.substitute_buffers(self._fetch_exported_buffers)

    def prepare_training_pass(self) -> None:
        """Give the epoch's last version to `update_bn`, or to a validation in training mode."""
        is_needed = self._has_buffers or self._client.config.checkpoint.best_metric
        is_training = self._steps.is_step_open and torch.is_grad_enabled()
        if is_needed and not is_training and self._is_between_steps():
            self._await_epoch_end(math.inf)

    def _is_between_steps(self) -> bool:
        steps = self._steps
        is_in_step = steps.is_step_open and not steps.loop_end_state
        may_differ = self._client.config.cluster.worker_count > 1 or steps.is_step_open
        return may_differ and steps.is_entered and not (is_in_step or self._state.is_skipping)

    def _await_epoch_end(self, min_batch_count: float) -> None:
        """Take part in the steps that the other workers need to reach this worker's position."""
        steps, state = self._steps, self._state
        progress = steps.get_loop_progress()
        barrier = state.generation, state.trained_version, progress
        if not progress or progress[1] < min_batch_count or barrier == self._passed_barrier:
            return
        if not steps.is_interrupted():  # Otherwise `average_metrics` restarts the script.
            with torch.inference_mode(False):
                self._await_means({}, 0, progress, [])
            steps.restart_if_rolled_back()
            self._passed_barrier = state.generation, state.trained_version, progress

    def _fetch_exported_buffers(self) -> bytes | None:
        steps = self._steps
        if steps.is_finished:
            return self._client.fetch_buffers(0)  # The final checkpoint's, whatever the index.
        has_trained = steps.start and steps.start.step == self._state.trained_version
        # The checkpoint's buffers precede this worker's batches of an open step too.
        own_count = steps.worker_index + steps.is_step_open
        count = own_count if has_trained else self._client.config.cluster.worker_count
        replies = map(self._client.fetch_buffers, range(count))
        return next(filter(None, replies), None)


def _decode_sums(result: Means) -> EncodedArrays | str:
    return msgspec.msgpack.decode(result[_SUMS_KEY], type=EncodedArrays | str)
