"""Reports a best metric whose validation began with other buffers than its checkpoint has."""

from ltps.checkpoint.score import Score
from ltps.logs.unsaved_buffers import create_unsaved_buffers_notice
from ltps.torch.restore.local_state import LocalState
from ltps.torch.worker_steps import WorkerSteps
from ltps.worker.client import WorkerClient


class ValidatedBuffers:
    """A validation begins with the first of consecutive forward passes in one mode."""

    def __init__(self, client: WorkerClient, steps: WorkerSteps, local_state: LocalState) -> None:
        self._client = client
        self._steps = steps
        self._local_state = local_state
        self._is_training_mode: bool | None = None
        """Of the validation's passes; None before the first."""
        self._has_unsaved_buffers = False
        """As of the validation's first pass."""
        self._best: tuple[int, Score] | None = None
        """The generation and score of the best mean that this process has received."""

    def reset_validation(self) -> None:
        self._is_training_mode = None

    def record_eval_call(self) -> None:
        if self._is_training_mode:
            self.reset_validation()

    def record_pass(self) -> None:
        if self._is_training_mode != self._local_state.model.training:
            self._is_training_mode = self._local_state.model.training
            self._has_unsaved_buffers = self._differs_from_checkpoint()

    def end_validation(self) -> None:
        if self._is_training_mode is None:
            self._has_unsaved_buffers = self._differs_from_checkpoint()
        self.reset_validation()

    def check_means(self, means: dict[str, float]) -> None:
        """Warn if `means`, the result of the ended validation, may select the best checkpoint."""
        config, state = self._client.config.checkpoint, self._steps.state
        score = Score.from_values(state.next_step, means)
        best = self._best[1] if self._best and self._best[0] == state.generation else None
        if not score.improves_on(best, config):
            return
        self._best = state.generation, score
        if self._has_unsaved_buffers:
            self._client.events.emit(create_unsaved_buffers_notice(score.step))

    def _differs_from_checkpoint(self) -> bool:
        steps, state = self._steps, self._steps.state
        if not steps.is_finished:
            restored = state.select_state(self._client.get_restored_states())
            # A step that is saved already gets no second checkpoint for its score.
            if restored and (state.source is None or restored.step == state.next_step):
                return self._local_state.has_other_buffers(restored)
            if state.next_step == self._client.config.job.step_count:
                return False  # That checkpoint waits for the final states.
        return self._local_state.has_other_buffers(None)
