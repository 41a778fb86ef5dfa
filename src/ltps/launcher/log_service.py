"""The launcher's thread for log files, so that neither of its loops waits for a disk."""

import functools
import math
import threading
import time
from collections.abc import Callable, Sequence

from ltps.launcher.launch import Launch
from ltps.launcher.log_shipping import LogAcknowledgment, LogBatch, LogCollector, LogShipper
from ltps.launcher.process_messages import ProcessSpec
from ltps.launcher.task_queue import TaskQueue
from ltps.link.interfaces import Message, PeerId, Priority
from ltps.link.transport.event_loop import EventLoop
from ltps.logs.event_log import complete_log, get_log_root
from ltps.logs.segments import sync_log

POLL_INTERVAL_S = 0.02


class LogService:
    """Ships, collects and completes logs, and follows the file of `ltps faults`.

    Any thread may call the public methods. Only `close` blocks.
    """

    def __init__(self, launch: Launch, loop: EventLoop) -> None:
        self._launch = launch
        self._loop = loop
        self._peer_id = loop.network.peer_id
        self._max_bytes = launch.connection.config.logs.get_max_bytes()
        self._collector = LogCollector(launch.output_directory, self._max_bytes, launch.faults)
        self._shippers: dict[PeerId, LogShipper] = {}
        self._tasks: TaskQueue | None = TaskQueue()
        self._lock = threading.Lock()
        self._poll_time = 0.0
        self._end_time = math.inf
        self._is_draining = self.is_drained = False

    def poll_logs(self, collector_ids: Sequence[PeerId], has_job_ended: bool) -> None:
        """Call it from one thread, every POLL_INTERVAL_S. It raises the exceptions of all tasks."""
        if tasks := self._tasks:
            tasks.is_idle()
        if time.monotonic() >= self._poll_time:
            self._poll_time = math.inf
            self.submit_task(functools.partial(self._poll_files, collector_ids, has_job_ended))

    def handle_message(self, source: PeerId, message: LogBatch | LogAcknowledgment) -> None:
        self.submit_task(functools.partial(self._process_message, source, message))

    def recover_lines(self, spec: ProcessSpec, was_stopped: bool) -> None:
        """Write what an exited process has left in its buffer. Call this before its restart."""
        name, lines = self._launch.get_line_buffer(spec).recover_lines()
        directory = get_log_root(self._launch.get_log_directory(spec)) / name
        if name and (lines or was_stopped):
            self.submit_task(lambda: complete_log(directory, lines, self._max_bytes, was_stopped))
        if name:  # A slow fsync must not delay the shipping.
            self.submit_task(threading.Thread(target=sync_log, args=[directory], daemon=True).start)

    def submit_task(self, task: Callable[[], None]) -> None:
        """Run other file operations of the launcher, in order with the shipping."""
        with self._lock:
            if self._tasks:
                self._tasks.submit_task(task)

    def drain_logs(self) -> None:
        """Ship the remaining lines; all of this host's nodes have exited."""
        self.submit_task(lambda: setattr(self, "_is_draining", True))

    def close(self) -> None:
        """Wait for the submitted tasks, and drop later ones."""
        with self._lock:
            tasks, self._tasks = self._tasks, None
        if tasks:
            tasks.stop_thread()

    def _process_message(self, source: PeerId, message: Message) -> None:
        now = time.monotonic()
        if isinstance(message, LogBatch):
            self._send_message(source, self._collector.store_batch(source, message, now), now)
        elif isinstance(message, LogAcknowledgment) and (shipper := self._shippers.get(source)):
            shipper.handle_acknowledgment(message, now)

    def _send_message(self, destination: PeerId, message: Message, now: float) -> None:
        if destination == self._peer_id:
            self._process_message(destination, message)
        else:
            network = self._loop.network
            self._loop.call_soon(
                lambda _: network.send_message(destination, message, Priority.BULK)
            )

    def _poll_files(self, collector_ids: Sequence[PeerId], has_job_ended: bool) -> None:
        launch, now = self._launch, time.monotonic()
        self._poll_time = now + POLL_INTERVAL_S / 2
        if launch.coordinator_address:
            launch.faults.follow_file(launch.output_directory)
        for peer_id in (*collector_ids, *[self._peer_id] * launch.is_collector):
            if peer_id not in self._shippers:
                send_batch = functools.partial(self._send_message, peer_id)
                shipper = LogShipper(launch.log_directory, launch.faults, send_batch, now)
                self._shippers[peer_id] = shipper
        if has_job_ended:
            self._end_time = min(self._end_time, now)
        for shipper in self._shippers.values():
            shipper.has_job_ended = has_job_ended
            shipper.poll(now, self._is_draining, launch.earlier_logs.withheld_names)
        self.is_drained = self._is_draining and not (
            any(shipper.is_active(now) for shipper in self._shippers.values())
            or (has_job_ended and self._collector.is_active(now, self._end_time))
        )
