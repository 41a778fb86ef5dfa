"""The launcher's main sequence: start the processes, supervise the job, collect its results."""

import contextlib
import math
import os
import shutil
import signal
import sys
import time
from collections.abc import Callable
from functools import partial
from importlib.util import find_spec
from pathlib import Path
from typing import NoReturn

from ltps.checkpoint.export import NoCheckpointError, export_checkpoint, find_newest_checkpoint
from ltps.checkpoint.format import CheckpointError
from ltps.control.messages import EndAcknowledged
from ltps.exchange.assignment import EXPORTING_EXIT_CODES, ExitCode, Outcome
from ltps.launcher.collected_checkpoint import CollectedCheckpoint, record_result
from ltps.launcher.connection import run_in_background
from ltps.launcher.disk_probe import HungDiskError
from ltps.launcher.entry_points import ProcessMain
from ltps.launcher.evaluations import EvaluationRunner
from ltps.launcher.fork_server import ForkServer
from ltps.launcher.host_disk import POLL_INTERVAL_S, HostDisk
from ltps.launcher.launch import Launch
from ltps.launcher.launcher_node import LauncherNode
from ltps.launcher.log_service import LogService
from ltps.launcher.model_export import publish_model, start_download
from ltps.launcher.output import TracebackPrinter, print_error, print_in_background, run_monitor
from ltps.launcher.process_messages import ProcessRole, ProcessSpec
from ltps.launcher.run_follower import RunFollower
from ltps.launcher.signals import describe_signal, record_stop_signals
from ltps.launcher.supervisor import Process, Supervisor
from ltps.logs.event_log import sync_logs

PROCESS_EXIT_TIMEOUT_S = 20.0
OUTCOME_TIMEOUT_S = 3.0
"""After a local process has ended the job, how long to wait for the coordinator's outcome."""
LOG_DRAIN_TIMEOUT_S = 120.0
_TORCH_MODULES = ("torch", "torch._dynamo", "ltps.torch", "ltps.worker.preload")
"""Every torch.optim constructor imports torch._dynamo, which takes as long as torch itself."""


class HostLauncher:
    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        self._config = launch.connection.config
        self._has_coordinator = launch.coordinator_address is not None
        self._signals = record_stop_signals()
        self._local_outcome: Outcome | None = None
        """This host's outcome, unless the job's arrives before `_local_outcome_time`."""
        self._local_outcome_time = math.inf
        self._is_saving = False
        """Whether `_local_outcome` awaits a checkpoint, whose timeout the leader applies."""
        self._departure_step: int | None = None
        """This host leaves the running job once a later step is saved."""
        self._disk = HostDisk(launch, self._poll_processes)
        self._script_failure: Outcome | None = None
        self._reported_failure: Outcome | None = None
        """Of a script or of the last evaluation, as acknowledged before the job's result."""
        self._export_failure: Outcome | None = None
        """Why this host lacks the model. The job fails only if all others do too."""
        self._has_ended = self._has_exported = self._has_reported_scripts = False
        self._collected = CollectedCheckpoint(launch.output_directory)
        self._unused_worker_indexes = iter(range(launch.worker_count, launch.max_worker_count))
        self._tracebacks = TracebackPrinter()
        self._monitor_stack = contextlib.ExitStack()

    def run(self) -> Outcome:
        outcome = self._run_processes()
        self._follower.end_launch(outcome)
        return outcome

    def _run_processes(self) -> Outcome:
        with self._monitor_stack as monitor_stack, contextlib.ExitStack() as stack:
            self._start_fork_servers(stack)
            monitor_stack.enter_context(print_in_background())
            monitor_stack.callback(sync_logs, self._launch.output_directory)
            if (results := self._launch.earlier_results) and not results.is_preserved:
                self._start_monitor()
            self._start_client(stack)
            for spec in self._launch.plan_processes():
                self._supervisor.start_process(spec)
            try:
                return self._finish_job(self._supervise_job())
            except KeyboardInterrupt:
                return Outcome(ExitCode.TERMINATED, "interrupted twice; nothing more was saved")
            except ChildProcessError as error:
                return Outcome(ExitCode.FAILED, str(error))

    def _start_monitor(self) -> None:
        if results := self._launch.earlier_results:
            monitor = run_monitor(self._config, self._launch.output_directory, self._tracebacks)
            with results.release_results():
                self._monitor_stack.enter_context(monitor)

    def _start_fork_servers(self, stack: contextlib.ExitStack) -> None:
        launch = self._launch

        def start_fork_server(*modules: str) -> ForkServer:
            server = ForkServer(
                lambda spec: ProcessMain(launch, spec).run(), launch.reports, modules
            )
            stack.callback(server.close)
            return server

        servers: dict[ProcessRole, ForkServer] = {}
        servers["coordinator"] = servers["server"] = servers["relay"] = start_fork_server()
        if launch.worker_count or (self._has_coordinator and self._config.job.evaluation_script):
            modules = _TORCH_MODULES if find_spec("torch") else ()
            servers["worker"] = servers["evaluation"] = start_fork_server(*modules)
        launch.reports.start_receiver()
        self._supervisor = Supervisor(launch, servers, self._tracebacks)

    def _start_client(self, stack: contextlib.ExitStack) -> None:
        launch = self._launch
        self._loop = launch.connection.open_loop()
        context = launch.connection.create_context(self._loop, launch.host_directory.host_id)
        self._logs = LogService(launch, self._loop)
        self._client = LauncherNode(context, launch, self._logs)
        self._evaluations = EvaluationRunner(
            launch,
            self._loop,
            self._client,
            self._supervisor,
            self._logs,
            self._disk,
            self._signals,
        )
        self._best = self._evaluations.best
        self._follower = RunFollower(
            launch, self._client, self._best, self._collected, self._start_monitor
        )
        self._check_loop = stack.enter_context(run_in_background(self._loop, self._client))
        stack.callback(self._logs.close)

    def _supervise_job(self) -> Outcome:
        while True:
            self._poll_processes()
            if self._client.outcome:
                return self._client.outcome
            if self._local_outcome:
                if self._is_saving and self._client.is_stopping:
                    self._extend_local_timeout()
                if time.monotonic() >= self._local_outcome_time:
                    return self._local_outcome
                if self._can_depart():
                    self._release_workers()
                    return self._local_outcome
            elif self._signals:
                self._request_stop(describe_signal(self._signals[0]))
            elif self._client.worker_requests:
                self._start_additional_worker(self._client.worker_requests.popleft().partition)
            elif time.time() >= self._launch.stop_time and self._client.may_apply_stop_time:
                reason = f"reached job.stop_time = {self._config.job.stop_time}"
                self._request_stop(Outcome(ExitCode.STOP_TIME, reason))
            elif self._has_coordinator:
                self._evaluations.evaluate_new_checkpoint()

    def _start_additional_worker(self, partition: int) -> None:
        if (index := next(self._unused_worker_indexes, None)) is None:
            return
        if index - self._launch.worker_count >= self._launch.count_spare_ports():
            print_error(f"warning: --port-range has no port for a worker of partition {partition}")
            return
        print_error(f"warning: starting one more worker, since partition {partition} is unread")
        site = self._launch.connection.site
        directory = str(self._launch.host_directory.path / f"worker-{index}")
        self._supervisor.start_process(ProcessSpec("worker", index, site, directory))

    def _request_stop(self, outcome: Outcome) -> None:
        """Save, then end the job if this host runs a coordinator, or else leave the job."""
        print_error(f"{outcome.reason}: saving a checkpoint before exiting")
        self._set_local_outcome(outcome, self._config.cluster.stall_timeout_s)
        if self._has_coordinator:
            self._loop.call_soon(lambda _: self._client.request_outcome(outcome))
        else:
            self._departure_step = self._client.saved_step or 0
            self._loop.call_soon(lambda _: self._client.request_checkpoint())
            host_id = self._launch.host_directory.host_id
            self._loop.call_soon(lambda _: self._client.request_drain(host_id))
        has_unsaved_steps = self._launch.faults.time_origin is not None
        if not has_unsaved_steps and outcome.exit_code not in EXPORTING_EXIT_CODES:
            self._set_local_outcome(outcome, OUTCOME_TIMEOUT_S)
        else:
            self._is_saving = True

    def _extend_local_timeout(self) -> None:
        if not self._client.is_leader_silent():
            min_time = time.monotonic() + OUTCOME_TIMEOUT_S
            self._local_outcome_time = max(self._local_outcome_time, min_time)

    def _can_depart(self) -> bool:
        if self._departure_step is None or self._client.is_stopping:
            return False
        result = self._client.drain_result
        if result is None or (self._client.saved_step or 0) <= self._departure_step:
            return False
        if result.error:
            print_error(f"warning: {result.error}")
        return True

    def _release_workers(self) -> None:
        """Let them exit between two batches. The loss of a relay costs a rollback anyway."""
        if not self._supervisor.has_processes("relay"):
            self._supervisor.cancel_starts("worker")
            self._loop.call_soon(lambda _: self._client.request_departure())
            self._stop_processes("worker", timeout_s=self._config.cluster.failure_timeout_s)

    def _set_local_outcome(self, outcome: Outcome, delay_s: float) -> None:
        self._local_outcome, self._is_saving = self._local_outcome or outcome, False
        self._local_outcome_time = min(self._local_outcome_time, time.monotonic() + delay_s)

    def _poll_processes(self) -> None:
        if self._signals.count(signal.SIGINT) > 1:
            raise KeyboardInterrupt
        self._check_loop()
        if self._disk.tasks.is_idle():
            self._evaluations.start_pending_process()
            self._disk.tasks.submit_task(partial(self._follower.follow_run, self._client.outcome))
        for process in self._supervisor.wait_for_exits(POLL_INTERVAL_S):
            self._logs.recover_lines(process.spec, process.was_stopped)
            self._handle_exit(process)
        self._client.blocked_processes = self._supervisor.find_blocked_processes()
        if self._has_ended:
            self._report_scripts()

    def _report_scripts(self) -> None:
        """Once the coordinator has this report, the job no longer needs this host's workers."""
        if not (self._has_reported_scripts or self._supervisor.has_processes("worker")):
            self._has_reported_scripts, indexes = True, self._supervisor.completed_indexes
            self._loop.call_soon(lambda _: self._client.report_scripts(indexes))

    def _handle_exit(self, process: Process) -> None:
        spec, role, reason = process.spec, process.spec.role, process.describe_exit()
        outcome = process.outcome or Outcome(ExitCode.FAILED, f"{spec.name} {reason}")
        if role == "evaluation":
            self._evaluations.handle_exit(process, outcome, self._has_ended)
        elif not process.needs_restart:
            if role == "worker" and outcome.exit_code == ExitCode.FAILED:
                self._script_failure = self._script_failure or outcome
            is_invalid = outcome.exit_code == ExitCode.INVALID_INPUT and not outcome.is_refusal
            if is_invalid and self._client.step is None:
                self._abort_job(outcome)  # The refused host may be the one with the right script.
            elif role == "relay":  # It has no session in which to report a failure.
                self._abort_job(outcome)
            if outcome.exit_code not in EXPORTING_EXIT_CODES:  # Only a coordinator confirms those.
                self._set_local_outcome(outcome, OUTCOME_TIMEOUT_S)
        else:
            if process.has_job_ended and process.return_code and not process.outcome:
                failure = (
                    describe_signal(self._signals[0])
                    if process.was_stopped and self._signals
                    else outcome
                )
                self._script_failure = self._script_failure or failure
            self._loop.call_soon(
                lambda _: self._client.report_process_exit(
                    role, spec.local_index, process.peer_id, reason
                )
            )
            if not self._supervisor.restart_process(process):
                failure = Outcome(ExitCode.FAILED, f"{spec.name} keeps crashing: {reason}")
                if role == "worker":
                    if self._local_outcome is None:
                        self._request_stop(failure)
                    return
                self._set_local_outcome(failure, OUTCOME_TIMEOUT_S)
                if self._has_coordinator:
                    self._abort_job(failure)

    def _abort_job(self, outcome: Outcome) -> None:
        self._loop.call_soon(lambda _: self._client.request_outcome(outcome, save=False))

    def _wait_until(self, condition: Callable[[], bool], timeout_s: float = math.inf) -> None:
        deadline = time.monotonic() + timeout_s
        while not condition() and time.monotonic() < deadline:
            self._poll_processes()

    def _stop_processes(
        self, *roles: ProcessRole, timeout_s: float, is_done: Callable[[], bool] = lambda: False
    ) -> None:
        """Wait for the processes of `roles`, and kill them at the timeout or at a new signal."""
        signal_count = len(self._signals)
        self._wait_until(
            lambda: (
                not self._supervisor.has_processes(*roles)
                or len(self._signals) > signal_count
                or is_done()
            ),
            timeout_s,
        )
        self._supervisor.kill_processes(*roles)
        self._wait_until(
            lambda: bool(self._disk.error) or not self._supervisor.has_processes(*roles)
        )

    def _finish_job(self, outcome: Outcome) -> Outcome:
        self._has_ended, signal_count = True, len(self._signals)
        self._supervisor.cancel_starts("worker", "relay")
        self._report_scripts()
        with contextlib.suppress(HungDiskError):
            self._disk.call_task(partial(self._follower.follow_run, outcome))
            # It is stopped below, like one that was running.
            self._evaluations.wait_for_start()
        self._supervisor.cancel_starts("evaluation")
        self._stop_processes("evaluation", timeout_s=0)
        self._export_failure = self._collect_model(outcome, signal_count)
        self._supervisor.cancel_starts("server")
        exit_timeout_s = PROCESS_EXIT_TIMEOUT_S if self._client.job_outcome else 0
        if has_result := outcome.exit_code in EXPORTING_EXIT_CODES:
            outcome = self._deliver_result(
                self._wait_for_result(outcome, exit_timeout_s, signal_count)
            )
        else:
            self._acknowledge_end(None)
        self._supervisor.cancel_starts("coordinator")
        self._stop_processes(
            "coordinator", "server", timeout_s=exit_timeout_s, is_done=self._is_standby_cut_off
        )
        self._stop_processes("worker", timeout_s=exit_timeout_s)
        self._stop_processes("relay", timeout_s=OUTCOME_TIMEOUT_S)
        self._logs.drain_logs()
        drain_timeout_s = OUTCOME_TIMEOUT_S if self._disk.error else LOG_DRAIN_TIMEOUT_S
        self._wait_until(lambda: self._logs.is_drained, drain_timeout_s)
        with contextlib.suppress(HungDiskError):
            if not has_result:
                self._disk.call_task(partial(self._write_results, outcome))
            elif self._has_exported and outcome.exit_code == ExitCode.FAILED:
                self._disk.call_task(partial(record_result, self._launch.store_root, outcome, None))
        if self._disk.error:
            self._exit_without_cleanup(outcome)
        self._disk.tasks.stop_thread()
        return outcome

    def _is_standby_cut_off(self) -> bool:
        """Return whether only a coordinator remains that cannot learn of the job's end."""
        has_servers = self._supervisor.has_processes("server")
        return not has_servers and self._client.is_cut_off_from_coordinators()

    def _exit_without_cleanup(self, outcome: Outcome) -> NoReturn:
        """Closing the logs, and joining the threads, would block on the hung disk."""
        lines = [
            f"warning: {self._disk.error}",
            "error: " * bool(outcome.exit_code) + outcome.reason,
        ]
        with contextlib.suppress(OSError):
            print(*lines, sep="\n", file=sys.stderr, flush=True)
        os._exit(outcome.exit_code)

    def _deliver_result(self, result: Outcome) -> Outcome:
        """Write and acknowledge the job's `result`, and return this host's outcome."""
        is_success = result.exit_code in EXPORTING_EXIT_CODES
        self._has_exported &= not result.is_refusal  # The delivered model and its record remain.
        try:
            failure = self._disk.call_task(partial(self._write_results, result))
        except HungDiskError as error:
            failure = Outcome(ExitCode.FAILED, f"cannot write the model: {error}")
        failure = failure if self._has_exported and is_success else None
        has_exported = self._has_exported and is_success and not failure
        if self._client.result:
            self._acknowledge_end(None if is_success else result, False, has_exported, failure)
        else:  # This host leaves early, which fails the job only if no other has the model.
            export_failure = result if self._has_coordinator else None
            self._acknowledge_end(self._reported_failure, export_failure=export_failure)
        if is_success and self._export_failure:
            suffix = f"the job {result.reason}, and another coordinator's host has the model"
            return Outcome(ExitCode.FAILED, f"{self._export_failure.reason}; {suffix}")
        return failure or result

    def _acknowledge_end(
        self,
        failure: Outcome | None,
        awaits_result: bool = False,
        has_exported: bool = False,
        export_failure: Outcome | None = None,
    ) -> None:
        message = EndAcknowledged(failure, awaits_result, has_exported, export_failure)
        self._loop.call_soon(lambda _: self._client.acknowledge_end(message))

    def _wait_for_result(
        self, outcome: Outcome, exit_timeout_s: float, signal_count: int
    ) -> Outcome:
        """Let the scripts of all hosts run to their end; see coordinator/shutdown.py."""
        client, timeout_s = self._client, exit_timeout_s if outcome.exit_code else math.inf
        is_interrupted = len(self._signals) > signal_count
        self._stop_processes("worker", timeout_s=0 if is_interrupted else timeout_s)
        self._wait_for_evaluation(signal_count)
        if disk_failure := self._evaluations.disk_failure:
            self._has_exported, self._export_failure = False, disk_failure
        failure = None if outcome.exit_code else self._script_failure
        failure = failure or (None if disk_failure else self._evaluations.failure)
        self._reported_failure = failure
        if client.job_outcome:
            self._acknowledge_end(failure, True, self._has_exported, self._export_failure)
        failure = failure or self._export_failure
        reason = f"no coordinator has confirmed the job's outcome ({outcome.reason}) to this host"
        unconfirmed = Outcome(ExitCode.STALLED, reason)
        if client.job_outcome is None:
            return failure or unconfirmed

        def is_done() -> bool:
            has_processes = self._supervisor.has_processes("coordinator", "server")
            is_lost = client.is_leader_stalled() or (client.is_leader_lost() and not has_processes)
            return bool(client.result) or is_lost or len(self._signals) > signal_count

        self._wait_until(lambda: is_done() or client.is_leader_silent())
        if not self._has_coordinator and not is_done():
            timeout_s = self._config.cluster.stall_timeout_s
            print_error(
                f"waiting up to cluster.stall_timeout_s={timeout_s:g} for a coordinator's host "
                "to collect the final model"
            )
        self._wait_until(is_done)
        if len(self._signals) > signal_count:
            self._wait_until(lambda: bool(client.result), OUTCOME_TIMEOUT_S)
        if client.result:
            return client.result.outcome
        self._supervisor.cancel_starts("coordinator")
        self._supervisor.kill_processes("coordinator", "server")
        is_interrupted = len(self._signals) > signal_count
        return failure or (describe_signal(self._signals[0]) if is_interrupted else unconfirmed)

    def _wait_for_evaluation(self, signal_count: int) -> None:
        try:
            self._evaluations.wait_for_exit(signal_count)
        except HungDiskError as error:
            if self._has_exported:
                self._has_exported = False
                self._export_failure = Outcome(ExitCode.FAILED, f"cannot write the model: {error}")

    def _write_results(self, outcome: Outcome) -> Outcome | None:
        """Complete the output directory, or return the failure to write a passed model."""
        launch, run = self._launch, self._client.result.run if self._client.result else None
        is_success = outcome.exit_code in EXPORTING_EXIT_CODES
        try:
            if self._has_exported and run and launch.is_collector:
                record_result(launch.store_root, outcome, run)
            if self._has_exported or self._follower.may_change_results(outcome):
                self._best.complete_directory()
            # An interrupted launch leaves the model to the next one.
            if self._has_exported and (
                is_success or (run and outcome.exit_code == ExitCode.FAILED)
            ):
                publish_model(launch, run)
        except (CheckpointError, OSError) as error:
            reason = f"cannot write the best checkpoint or the model: {error}"
            if self._has_exported and is_success:
                return Outcome(ExitCode.FAILED, reason)
            print_error(f"warning: {reason}")
        finally:
            shutil.rmtree(self._evaluations.directory, ignore_errors=True)
            if self._has_coordinator:
                shutil.rmtree(launch.pending_model_path.parent, ignore_errors=True)
        return None

    def _collect_model(self, outcome: Outcome, signal_count: int) -> Outcome | None:
        """Download, export and start evaluating; return a failure that replaces `outcome`."""
        launch = self._launch
        has_model = self._has_coordinator and outcome.exit_code in EXPORTING_EXIT_CODES
        try:
            self._remove_directory(self._evaluations.directory)
            has_checkpoint = self._client.job_outcome and self._client.saved_step is not None
            # A refused launch collects nothing, since the stores may hold another run.
            is_refused = outcome.exit_code == ExitCode.INVALID_INPUT
            is_collected = is_refused or self._collected.step == self._client.saved_step
            if launch.is_collector and (has_model or (has_checkpoint and not is_collected)):
                downloads = self._evaluations.download_best, self._download_checkpoint
                # A later launch may resume from the newest one alone, so the best precedes it.
                # A new leader may have named the best only meanwhile.
                for download in (*downloads, downloads[0]):
                    if len(self._signals) == signal_count:
                        download()
                if len(self._signals) > signal_count:
                    return describe_signal(self._signals[0]) if has_model else None
            if has_model:
                self._evaluations.complete_rescoring(signal_count)
                step = self._disk.call_task(self._export_model)
                self._has_exported = True
                if launch.is_collector and launch.evaluation_sources and not outcome.exit_code:
                    self._wait_for_all_scripts(signal_count)
                self._evaluations.start_evaluation(step)
                self._evaluations.wait_for_start()
        except (CheckpointError, OSError) as error:
            reason = f"cannot collect the final model: {error}"
            if has_model and not (isinstance(error, NoCheckpointError) and outcome.exit_code):
                return Outcome(ExitCode.FAILED, reason)
            print_error(f"warning: {reason}")
        return None

    def _wait_for_all_scripts(self, signal_count: int) -> None:
        """Afterwards, the loss of a host without a coordinator cannot change the job's result."""
        self._wait_until(
            lambda: (
                self._client.have_scripts_ended
                or self._client.is_leader_silent(3)
                or len(self._signals) > signal_count
            )
        )

    def _export_model(self) -> int:
        checkpoint = find_newest_checkpoint([self._launch.store_root])
        export_checkpoint(checkpoint, self._launch.pending_model_path)
        return checkpoint.manifest.checkpoint_id.step

    def _remove_directory(self, path: Path) -> None:
        self._disk.call_task(partial(shutil.rmtree, path, ignore_errors=True))

    def _download_checkpoint(self) -> None:
        """Replace the checkpoint that an earlier launch collected, once the new one is complete."""
        directory, client = self._launch.store_root.with_suffix(".partial"), self._client
        signal_count = len(self._signals)
        self._remove_directory(directory)
        try:
            download = self._disk.call_task(partial(start_download, self._loop, client, directory))
            self._disk.wait_until(lambda: download.done() or len(self._signals) > signal_count)
            if not download.done():
                return  # The next launch removes `directory`, which is still being written.
            download.result()
            self._disk.call_task(
                partial(self._collected.replace_store, directory, client.located_record)
            )
        except (CheckpointError, OSError):
            self._remove_directory(directory)
            raise
