"""The launcher's thread for log files, so that neither of its loops waits for a disk."""

import contextlib
import functools
import queue
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from ltps.launcher.launch import Launch
from ltps.launcher.log_shipping import LogAcknowledgment, LogBatch, LogCollector, LogShipper
from ltps.launcher.process_messages import ProcessSpec
from ltps.link.interfaces import Message, PeerId, Priority
from ltps.link.transport.event_loop import EventLoop
from ltps.logs.event_log import complete_log, get_log_root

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
        self._tasks: queue.Queue[Callable[[], None] | None] = queue.Queue()
        self._is_draining = False
        self._collector_ids: Sequence[PeerId] = ()
        self._has_job_ended = False
        self.is_drained = False
        self._pool = ThreadPoolExecutor(1, thread_name_prefix="ltps-logs")
        self._result = self._pool.submit(self._run_tasks)

    def update_session(self, collector_ids: Sequence[PeerId], has_job_ended: bool) -> None:
        """Also raises the thread's exception, if any."""
        self._collector_ids, self._has_job_ended = collector_ids, has_job_ended
        if self._result.done():
            self._result.result()

    def handle_message(self, source: PeerId, message: LogBatch | LogAcknowledgment) -> None:
        self._tasks.put(functools.partial(self._process_message, source, message))

    def recover_lines(self, spec: ProcessSpec, was_stopped: bool) -> None:
        """Write what an exited process has left in its buffer. Call this before its restart."""
        name, lines = self._launch.get_line_buffer(spec).recover_lines()
        directory = get_log_root(self._launch.get_log_directory(spec)) / name
        if name and (lines or was_stopped):
            self._tasks.put(lambda: complete_log(directory, lines, self._max_bytes, was_stopped))

    def submit_task(self, task: Callable[[], None]) -> None:
        """Run other file operations of the launcher, in order with the shipping."""
        self._tasks.put(task)

    def drain_logs(self) -> None:
        """Ship the remaining lines; all of this host's nodes have exited."""
        self._tasks.put(lambda: setattr(self, "_is_draining", True))

    def close(self) -> None:
        self._tasks.put(None)
        self._pool.shutdown()

    def _run_tasks(self) -> None:
        poll_time = 0.0
        while True:
            with contextlib.suppress(queue.Empty):
                if (task := self._tasks.get(timeout=POLL_INTERVAL_S)) is None:
                    return
                task()
            now = time.monotonic()
            self._poll_shippers(now)
            if self._launch.coordinator_address and now >= poll_time:
                poll_time = now + POLL_INTERVAL_S
                self._launch.faults.follow_file(self._launch.output_directory)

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

    def _poll_shippers(self, now: float) -> None:
        launch = self._launch
        for peer_id in (*self._collector_ids, *[self._peer_id] * launch.is_collector):
            if peer_id not in self._shippers:
                send_batch = functools.partial(self._send_message, peer_id)
                shipper = LogShipper(launch.log_directory, launch.faults, send_batch, now)
                self._shippers[peer_id] = shipper
        for shipper in self._shippers.values():
            shipper.poll(now, self._is_draining, launch.earlier_files.withheld_logs)
        self.is_drained = self._is_draining and not (
            any(shipper.is_active(now) for shipper in self._shippers.values())
            or (self._has_job_ended and self._collector.is_active(now))
        )
