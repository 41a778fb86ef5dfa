"""Messages between a launcher and the processes of its host, over Unix sockets."""

import contextlib
import queue
import socket
import threading
from typing import Literal

import msgspec

from ltps.exchange.assignment import Outcome
from ltps.link.interfaces import PeerId

MAX_MESSAGE_BYTES = 2**17
ProcessRole = Literal["coordinator", "server", "worker", "relay", "evaluation"]


class ProcessSpec(msgspec.Struct, frozen=True):
    role: ProcessRole
    local_index: int
    site: str
    data_directory: str
    requested_index: int | None = None
    extra_store_directories: tuple[str, ...] = ()
    exported_step: int | None = None
    """For an evaluation: the step of the final model, or None for the newest saved checkpoint."""
    restart_count: int = 0
    """For a worker: how often an exception in its script has restarted it."""

    @property
    def name(self) -> str:
        """Unique within a host; not the cluster-wide node name."""
        return f"{self.role} process {self.local_index}"


class LoopStarted(msgspec.Struct, tag=True):
    name: str
    peer_id: PeerId
    pid: int


class LoopPolled(msgspec.Struct, tag=True):
    """Sent periodically; a process that stops sending it is stopped or hung."""

    name: str


class JobEndReceived(msgspec.Struct, tag=True):
    """A worker's script may now run to its end, for any time and without an event loop."""

    name: str


class IdentityAssigned(msgspec.Struct, tag=True):
    name: str


class FirstStepReached(msgspec.Struct, tag=True):
    name: str
    time: float


class ExceptionRaised(msgspec.Struct, tag=True):
    name: str
    traceback: str


class RestartRequested(msgspec.Struct, tag=True):
    """The process's exit will count toward `job.max_restart_count`."""

    name: str


class JobStopRequested(msgspec.Struct, tag=True):
    """The evaluation script called `stop_job`."""

    name: str
    reason: str


class TrainingFinished(msgspec.Struct, tag=True):
    """The job has finished. Only the final code of this worker's script has yet to run."""

    name: str
    worker_index: int


class ScriptCompleted(msgspec.Struct, tag=True):
    """The script has run to its end without an error."""

    name: str


class OutcomeReached(msgspec.Struct, tag=True):
    """Precedes every deliberate exit."""

    name: str
    outcome: Outcome


class ProcessExited(msgspec.Struct, tag=True):
    name: str
    return_code: int
    """Negative for a signal."""


Report = (
    LoopStarted
    | LoopPolled
    | JobEndReceived
    | IdentityAssigned
    | FirstStepReached
    | ExceptionRaised
    | RestartRequested
    | JobStopRequested
    | TrainingFinished
    | ScriptCompleted
    | OutcomeReached
    | ProcessExited
)


class ReportChannel:
    """Carries reports, in order, from all descendants to the launcher."""

    def __init__(self) -> None:
        self._receiver, self._sender = socket.socketpair(type=socket.SOCK_SEQPACKET)
        # Not SimpleQueue: in CPython 3.11, its `get` can block past the timeout under load.
        self._reports: queue.Queue[Report] = queue.Queue()

    def send_report(self, report: Report) -> None:
        self._sender.send(msgspec.msgpack.encode(report))

    def try_send_report(self, report: Report) -> None:
        """Drop `report` instead of blocking if the launcher is stopped."""
        with contextlib.suppress(BlockingIOError):
            self._sender.send(msgspec.msgpack.encode(report), socket.MSG_DONTWAIT)

    def start_receiver(self) -> None:
        """Drain the socket on a thread, so that a sender never waits for a busy launcher."""
        threading.Thread(target=self._receive_reports, name="reports", daemon=True).start()

    def _receive_reports(self) -> None:
        decoder = msgspec.msgpack.Decoder(Report)
        while data := self._receiver.recv(MAX_MESSAGE_BYTES):
            self._reports.put(decoder.decode(data))

    def wait_for_reports(self, timeout_s: float) -> list[Report]:
        try:
            first_report = self._reports.get(timeout=timeout_s)
        except queue.Empty:
            return []
        return [first_report, *(self._reports.get() for _ in range(self._reports.qsize()))]
