"""Starts a host's processes, follows their reports and restarts the ones that die."""

import math
import signal
import time
from collections.abc import Mapping
from dataclasses import dataclass

import psutil
from msgspec.structs import replace

from ltps.control.clock import ActiveClock, get_hang_timeout
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.launcher.fork_server import ForkServer
from ltps.launcher.launch import Launch
from ltps.launcher.output import TracebackPrinter, print_error
from ltps.launcher.process_messages import (
    ExceptionRaised,
    FirstStepReached,
    IdentityAssigned,
    JobEndReceived,
    JobStopRequested,
    LoopPolled,
    LoopStarted,
    OutcomeReached,
    ProcessRole,
    ProcessSpec,
    RestartRequested,
    ScriptCompleted,
    TrainingFinished,
)
from ltps.link.interfaces import PeerId
from ltps.link.transport.process_state import is_process_stopped

STABLE_UPTIME_S = 10.0
"""A process that ran for this long restarts without backoff."""
MAX_RESTART_DELAY_S = 2.0
MAX_CRASH_COUNT = 5
"""Consecutive early crashes after which a process is not restarted. SIGKILL is not a crash."""
HANG_TIMEOUT_COUNT = 10
"""Failure timeouts after which a process whose event loop does not run is killed."""
BLOCKED_TIMEOUT_COUNT = 0.65
"""Failure timeouts without a report after which an event loop counts as blocked."""
PROGRESS_TIMEOUT_COUNT = 0.25
"""Failure timeouts without CPU time after which a blocked server no longer counts as running."""
END_TIMEOUT_COUNT = 3
"""Failure timeouts that a worker has to learn of the job's end, and any process to exit."""


@dataclass
class Process:
    spec: ProcessSpec
    start_time: float
    early_exit_count: int = 0
    crash_count: int = 0
    peer_id: PeerId | None = None
    pid: int | None = None
    has_identity: bool = False
    has_stepped: bool = False
    has_job_ended: bool = False
    finished_index: int | None = None
    """Of a worker whose script has reached its final code."""
    has_completed_script: bool = False
    poll_time: float | None = None
    """When the event loop last ran; None before its start."""
    cpu_sample: tuple[float, float] | None = None
    """Of a server whose event loop is blocked: its `poll_time`, and that thread's CPU time."""
    progress_time: float = -math.inf
    """When the CPU time of `cpu_sample` last grew."""
    kill_reason: str | None = None
    was_stopped: bool = False
    """Killed only because the launcher is exiting."""
    job_stop_reason: str | None = None
    outcome: Outcome | None = None
    """None unless the process exited deliberately."""
    outcome_time: float = math.inf
    kill_time: float = math.inf
    return_code: int = 0

    @property
    def needs_restart(self) -> bool:
        return self.outcome is None or self.outcome.exit_code == ExitCode.EVICTED

    def read_main_thread_time(self) -> float:
        """Return the main thread's CPU time in seconds, or 0 if the process has exited."""
        try:
            threads = psutil.Process(self.pid).threads()
        except psutil.NoSuchProcess:
            return 0.0
        return sum(item.user_time + item.system_time for item in threads if item.id == self.pid)

    def describe_exit(self) -> str:
        if self.outcome:
            return self.outcome.reason
        if self.kill_reason:
            return self.kill_reason
        if self.was_stopped:
            return "its host has left the job"
        return _describe_return_code(self.return_code)


def _describe_return_code(return_code: int) -> str:
    if return_code >= 0:
        return f"exited with code {return_code}"
    return f"ended by signal {-return_code} ({signal.strsignal(-return_code)})"


class Supervisor:
    def __init__(
        self,
        launch: Launch,
        fork_servers: Mapping[ProcessRole, ForkServer],
        tracebacks: TracebackPrinter,
    ) -> None:
        self._launch = launch
        self._fork_servers = fork_servers
        self._scheduled: list[Process] = []
        self._cancelled_roles: set[ProcessRole] = set()
        self._tracebacks = tracebacks
        self._clock = ActiveClock(launch.connection.config.cluster)
        self._end_time: float | None = None
        self.running: dict[str, Process] = {}
        self.completed_indexes: frozenset[int] = frozenset()
        """Of the workers whose scripts have run to their end."""

    def start_process(self, spec: ProcessSpec) -> None:
        self._fork_process(Process(spec, time.monotonic()))

    def _fork_process(self, process: Process) -> None:
        self.running[process.spec.name] = process
        self._fork_servers[process.spec.role].start_process(process.spec)

    def restart_process(self, process: Process) -> bool:
        """Schedule a restart with backoff. Return False if the process keeps crashing."""
        if process.spec.role in self._cancelled_roles:
            return True
        now = time.monotonic()
        successor = Process(process.spec, now)
        if now - process.start_time < STABLE_UPTIME_S:
            is_crash = process.outcome is None and process.return_code != -signal.SIGKILL
            successor.early_exit_count = process.early_exit_count + 1
            successor.crash_count = process.crash_count + 1 if is_crash else 0
            successor.start_time += min(MAX_RESTART_DELAY_S, 0.1 * process.early_exit_count**2)
        if successor.crash_count >= MAX_CRASH_COUNT:
            return False
        self._scheduled.append(successor)
        return True

    def cancel_starts(self, *roles: ProcessRole) -> None:
        """End restarts of `roles`, and kill their processes that have not joined the job."""
        self._cancelled_roles.update(roles)
        self._scheduled = [process for process in self._scheduled if process.spec.role not in roles]
        if self._end_time is None:
            self._end_time = self._clock.now
        for process in self.running.values():
            if process.spec.role in roles and not process.has_identity:
                self._stop_process(process)

    def has_processes(self, *roles: ProcessRole) -> bool:
        return any(process.spec.role in roles for process in self.running.values())

    def kill_processes(self, *roles: ProcessRole) -> None:
        for process in self.running.values():
            if process.spec.role in roles:
                self._stop_process(process)

    def _stop_process(self, process: Process) -> None:
        process.was_stopped = True
        self._kill_process(process)

    def _kill_process(self, process: Process) -> None:
        process.kill_time = min(process.kill_time, self._clock.now)
        self._fork_servers[process.spec.role].kill_process(process.spec.name)

    def wait_for_exits(self, timeout_s: float) -> list[Process]:
        """Start due restarts, wait up to `timeout_s` for reports, and return exited processes."""
        for fork_server in self._fork_servers.values():
            if (return_code := fork_server.get_return_code()) is not None:
                cause = _describe_return_code(return_code)
                raise ChildProcessError(f"a fork server exited, which ended its processes: {cause}")
        self._scheduled.sort(key=lambda process: process.start_time)
        for process in list(filter(self._is_due, self._scheduled)):
            self._scheduled.remove(process)
            self._fork_process(process)
        exited = []
        reports = self._launch.reports.wait_for_reports(timeout_s)
        self._clock.advance(time.monotonic())
        for report in reports:
            if report.name not in self.running:  # Its exit was not awaited.
                continue
            if isinstance(report, LoopPolled):
                self.running[report.name].poll_time = self._clock.now
            elif isinstance(report, JobEndReceived):
                self.running[report.name].has_job_ended = True
            elif isinstance(report, FirstStepReached):
                self.running[report.name].has_stepped = True
                self._launch.faults.observe_first_step(report.time)
            elif isinstance(report, ExceptionRaised):
                self._tracebacks.print_traceback(report.name, report.traceback)
            elif isinstance(report, LoopStarted):
                self.running[report.name].peer_id = report.peer_id
                self.running[report.name].pid = report.pid
            elif isinstance(report, JobStopRequested):
                self.running[report.name].job_stop_reason = report.reason
            elif isinstance(report, RestartRequested):
                spec = self.running[report.name].spec
                self.running[report.name].spec = replace(spec, restart_count=spec.restart_count + 1)
            elif isinstance(report, IdentityAssigned):
                self.running[report.name].has_identity = True
            elif isinstance(report, ScriptCompleted):
                self.running[report.name].has_completed_script = True
            elif isinstance(report, TrainingFinished):
                self.running[report.name].finished_index = report.worker_index
            elif isinstance(report, OutcomeReached):
                self.running[report.name].outcome = report.outcome
                self.running[report.name].outcome_time = self._clock.now
            else:
                exited.append(self.running.pop(report.name))
                exited[-1].return_code = report.return_code
                self._record_completion(exited[-1])
        for name, process in list(self.running.items()):
            if self._is_unkillable_worker(process):
                exited.append(self.running.pop(name))
                process.return_code = -signal.SIGKILL
                self._record_completion(process)
            elif not process.kill_reason and (reason := self._diagnose_hang(process)):
                process.kill_reason = f"killed because {reason}"
                print_error(f"warning: {name} is {process.kill_reason}")
                self._kill_process(process)
        return exited

    def _is_due(self, process: Process) -> bool:
        """A relay waits up to a failure timeout for the exits of its predecessor's new workers.

        Its own workers could otherwise complete the job, and a rollback would admit those too.
        """
        elapsed_s = time.monotonic() - process.start_time
        if process.spec.role != "relay" or not 0 <= elapsed_s < self._clock.failure_timeout_s:
            return elapsed_s >= 0
        listener = self._launch.get_relay_listener(process.spec)
        return not any(
            item.peer_id and self._launch.get_relay_listener(item.spec) is listener
            for item in self.running.values()
            if not item.has_stepped
        )

    def _is_unkillable_worker(self, process: Process) -> bool:
        """A thread that waits for a hung disk survives SIGKILL. The job's end does not wait."""
        is_last_worker = process.spec.role == "worker" and "worker" in self._cancelled_roles
        return is_last_worker and self._clock.has_elapsed(process.kill_time, END_TIMEOUT_COUNT)

    def _record_completion(self, process: Process) -> None:
        has_called_exit = process.outcome is None and process.return_code == 0  # `os._exit(0)`.
        if process.finished_index is not None and (process.has_completed_script or has_called_exit):
            self.completed_indexes |= {process.finished_index}

    def find_blocked_processes(self) -> list[PeerId]:
        """Return the processes that are running, but cannot send heartbeats."""
        return [
            process.peer_id
            for process in self.running.values()
            if process.peer_id
            and (self._is_blocked_worker(process) or self._is_overloaded_server(process))
        ]

    def _is_overloaded_server(self, process: Process) -> bool:
        """Return whether a server's event loop is in a long iteration, and still uses CPU time.

        The process state is no evidence: a throttled process is stopped most of the time.
        """
        clock, poll_time = self._clock, process.poll_time
        if process.spec.role != "server" or poll_time is None:
            return False
        if clock.has_elapsed(poll_time, BLOCKED_TIMEOUT_COUNT):
            previous, cpu_s = process.cpu_sample, process.read_main_thread_time()
            process.cpu_sample = poll_time, cpu_s
            if previous and previous[0] == poll_time and previous[1] < cpu_s:
                process.progress_time = clock.now
        return not clock.has_elapsed(process.progress_time, PROGRESS_TIMEOUT_COUNT)

    def _is_blocked_worker(self, process: Process) -> bool:
        return (
            process.spec.role == "worker"
            and process.poll_time is not None
            and self._clock.has_elapsed(process.poll_time, BLOCKED_TIMEOUT_COUNT)
            and process.pid is not None
            and not is_process_stopped(process.pid)
        )

    def _diagnose_hang(self, process: Process) -> str | None:
        if self._clock.has_elapsed(process.outcome_time, END_TIMEOUT_COUNT):
            return "it has ended, but cannot close its log"
        if process.poll_time is None or process.has_job_ended:
            return None
        config, is_worker = self._launch.connection.config, process.spec.role == "worker"
        end_time, clock = self._end_time, self._clock
        if is_worker and end_time is not None and clock.has_elapsed(end_time, END_TIMEOUT_COUNT):
            return "it did not learn of the job's end"
        # The restart has to come before the timeouts that end the job.
        timeout_s = config.cluster.stall_timeout_s / 2
        if self._is_blocked_worker(process):  # Loading data may hold the GIL for minutes.
            timeout_s = max(get_hang_timeout(config), 0 if process.has_stepped else timeout_s)
        elif process.has_stepped or not is_worker:
            absence_s = config.data.max_partition_absence_s
            timeout_s = min(timeout_s, absence_s / 2, HANG_TIMEOUT_COUNT * clock.failure_timeout_s)
        timeout_s = max(timeout_s, 2 * clock.failure_timeout_s)
        if clock.now - process.poll_time > timeout_s:
            return f"its event loop did not run for {timeout_s:g} s"
        return None
