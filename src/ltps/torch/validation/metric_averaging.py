"""Lets the workers validate one model, and averages their metrics."""

import math

import torch

from ltps.control.script_messages import LAST_ITERATION, LoopProgress
from ltps.control.sequential_messages import BEFORE_FIRST_STEP
from ltps.torch.model.replica import ModelReplica
from ltps.torch.restore.local_state import LocalState
from ltps.torch.restore.loop_replay import Means
from ltps.torch.worker_steps import WorkerSteps
from ltps.worker.client import WorkerClient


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

    def begin_averaging(self) -> None:
        """A mean needs the call of every worker, so none may miss this part of the script."""
        steps = self._steps
        if self._state.source is None:
            steps.has_averaged_before_loop = True
        elif steps.is_interrupted() and not steps.is_finished:
            steps.restart_if_rolled_back()
            self._client.restart_script()  # Its `trainer.step()` has returned in a new generation.
        steps.require_sequential_steps(
            steps.step_index if self._state.source else BEFORE_FIRST_STEP
        )

    def average_metrics(self, values: dict[str, float], weight: float) -> dict[str, float]:
        """Take part in the steps that other workers need to reach this call, without a batch."""
        steps = self._steps
        state, progress = self._state, steps.get_loop_progress()
        if steps.is_finished:  # The restored script has skipped the calls that they belong to.
            state.restored_means = []
        if state.restored_means:
            state.replay.record_means(restored := state.restored_means.pop(0))
            return dict(restored)
        if steps.is_last_loop and progress and progress[1] < LAST_ITERATION:
            progress = None  # Such a script usually validates by step.
        if steps.is_step_open and not steps.loop_end_state:
            progress = None  # The script has a batch for this step.
        if self._replica.has_earlier_version():
            self._client.mark_metrics_outdated()
        means = self._await_means(values, weight, progress, state.later_means)
        state.replay.record_means(means)
        return means

    def _await_means(
        self, values: Means, weight: float, progress: LoopProgress | None, results: list[Means]
    ) -> Means:
        steps = self._steps
        steps.store_renormalized_rows()  # The best checkpoint may be of this version.
        while (means := self._client.average_metrics(values, weight, progress, results)) is None:
            if steps.is_step_open and self._replica.has_gradients():  # An accumulated remainder.
                steps.norm_limit = steps.norm_limit or steps.last_norm_limit
                with self._replica.keep_swapped_values():
                    steps.push_step(None)
            else:
                steps.push_idle_step()
            if steps.is_interrupted():
                self._client.restart_script()
            progress = progress if steps.start else None
        return means

    def prepare_validation(self) -> None:
        """Let this worker read the model that a `checkpoint.best_metric` would be recorded for.

        That is the epoch's last version, with the buffers of the export. A mean whose worker has
        validated without this call, and then has to wait for a step, selects no checkpoint.
        """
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
