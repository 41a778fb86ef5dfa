"""Runs `job.evaluation_script` on a coordinator's host, for one checkpoint at a time."""

import signal
from collections.abc import Callable
from functools import partial
from pathlib import Path

from ltps.checkpoint.format import CheckpointError
from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.launcher.best_checkpoint import BestDirectory, ScoreReadError
from ltps.launcher.host_disk import HostDisk
from ltps.launcher.launch import Launch
from ltps.launcher.log_service import LogService
from ltps.launcher.output import print_error
from ltps.launcher.process_messages import ProcessSpec
from ltps.launcher.signals import describe_signal
from ltps.launcher.supervisor import Process, Supervisor
from ltps.link.transport.event_loop import EventLoop
from ltps.logs.event_log import EventWriter
from ltps.logs.training_events import ScriptFailed

SCORE_WRITE_EXIT_CODE = ExitCode.STALLED
"""Of an evaluation process whose script has succeeded, but whose host's disk has not."""


class EvaluationRunner:
    def __init__(
        self,
        launch: Launch,
        loop: EventLoop,
        client: CoordinatorClient,
        supervisor: Supervisor,
        logs: LogService,
        disk: HostDisk,
        signals: list[signal.Signals],
    ) -> None:
        self.directory: Path = launch.host_directory.path / "evaluation"
        self.best = BestDirectory(launch, loop, client, self.directory)
        self.failure: Outcome | None = None
        """Of the last evaluation."""
        self.disk_failure: Outcome | None = None
        """Why this host lacks a final score. Another coordinator's host may have it."""
        self._launch = launch
        self._loop = loop
        self._client = client
        self._supervisor = supervisor
        self._logs = logs
        self._disk = disk
        self._signals = signals
        self._evaluated_step: int | None = None
        self._pending: ProcessSpec | None = None
        """It starts when a task of `_disk` has prepared its directory."""
        self._is_rescoring = False

    def evaluate_new_checkpoint(self) -> None:
        if self._launch.faults.time_origin is None:
            self._evaluated_step = self._client.saved_step  # Saved by an earlier launch.
        elif self._client.saved_step not in (None, self._evaluated_step):
            if self.best.get_outdated_step() is None:
                self.start_evaluation(exported_step=None)
            elif not (self._is_rescoring or self._is_running()):
                self._start_rescoring()

    def start_evaluation(self, exported_step: int | None) -> None:
        if self._launch.evaluation_sources and not (self._pending or self._is_running()):
            self._evaluated_step = step = self._client.saved_step
            self._disk.tasks.submit_task(partial(self.best.begin_evaluation, step or 0))
            site, directory = self._launch.connection.site, str(self.directory)
            self._pending = ProcessSpec(
                "evaluation", 0, site, directory, exported_step=exported_step
            )
            self.start_pending_process()

    def start_pending_process(self) -> None:
        if self._pending and self._disk.tasks.is_idle():
            self._supervisor.start_process(self._pending)
            self._pending = None

    def wait_for_start(self) -> None:
        self._disk.wait_until(lambda: not self._pending)

    def wait_for_exit(self, signal_count: int) -> None:
        """Kill the evaluation after more than `signal_count` signals, or if the disk is hung."""
        try:
            self._disk.wait_until(
                lambda: not self._is_running() or len(self._signals) > signal_count
            )
        finally:
            self._supervisor.kill_processes("evaluation")
        self._disk.wait_until(lambda: not self._is_running())
        self._disk.call_task(lambda: None)  # The score has then been sent.

    def complete_rescoring(self, signal_count: int) -> None:
        if self.best.get_outdated_step() is not None:
            self._start_rescoring()
            self.wait_for_start()
            self.wait_for_exit(signal_count)
        if (step := self.best.get_outdated_step()) is not None:
            reason = (
                f"the changed job.evaluation_script did not score the best checkpoint, step {step}"
            )
            self.failure = Outcome(ExitCode.FAILED, reason)

    def download_best(self) -> None:
        """A stop signal ends the wait."""
        signal_count = len(self._signals)
        if download := self._disk.call_task(self.best.start_download):
            self._disk.wait_until(lambda: download.done() or len(self._signals) > signal_count)
            if download.done() and (error := download.exception()):
                print_error(f"warning: cannot download the best checkpoint: {error}")

    def handle_exit(self, process: Process, outcome: Outcome, has_job_ended: bool) -> None:
        if self._disk.error:
            return
        is_final = has_job_ended and bool(process.spec.exported_step)

        def submit_task(process_score: Callable[[], None]) -> None:
            self._disk.tasks.submit_task(partial(self._handle_score, process_score, is_final))

        if is_final and outcome.exit_code == SCORE_WRITE_EXIT_CODE:
            self.disk_failure = Outcome(ExitCode.FAILED, outcome.reason)
        if self._is_rescoring:
            self._is_rescoring = False
            submit_task(partial(self.best.end_rescoring, not outcome.exit_code))
            if not outcome.exit_code:
                self._evaluated_step = None
            elif not process.was_stopped:
                print_error(f"warning: {outcome.reason}")
            return
        submit_task(partial(self.best.end_evaluation, has_job_ended, not outcome.exit_code))
        if stop_reason := process.job_stop_reason:
            self._loop.call_soon(lambda _: self._client.request_finish(stop_reason))
        if process.outcome is None and not process.was_stopped:
            self._logs.submit_task(partial(self._log_crash, outcome.reason))
        if outcome.exit_code and process.spec.exported_step is not None:
            self.failure = describe_signal(self._signals[0]) if process.was_stopped else outcome
        elif outcome.exit_code and not has_job_ended:
            print_error(f"warning: {outcome.reason}")

    def _handle_score(self, process_score: Callable[[], None], is_final: bool) -> None:
        try:
            process_score()
        except ScoreReadError as error:
            if is_final:
                self.disk_failure = Outcome(ExitCode.FAILED, str(error))
            else:
                print_error(f"warning: {error}")
                self._evaluated_step = None  # The newest checkpoint is evaluated again.

    def _is_running(self) -> bool:
        return self._supervisor.has_processes("evaluation")

    def _start_rescoring(self) -> None:
        """Evaluate the best checkpoint again, since `job.evaluation_script` has changed."""
        self._evaluated_step = self._client.saved_step
        try:
            self._disk.call_task(self.best.follow_record)
            if (step := self.best.get_outdated_step()) is None:
                return
            self.download_best()
            path = self._launch.pending_model_path
            self._disk.call_task(partial(self.best.export_model, step, path))
        except (CheckpointError, OSError) as error:
            print_error(f"warning: cannot export the best checkpoint for evaluation: {error}")
        else:
            self._is_rescoring = True
            self.start_evaluation(step)

    def _log_crash(self, reason: str) -> None:
        launch = self._launch
        events = EventWriter(launch.output_directory, "evaluation", launch.connection.site)
        events.emit(ScriptFailed(reason, None))
        events.close()
