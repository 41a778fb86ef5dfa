"""The launcher's file operations, during which it keeps supervising its processes."""

from collections.abc import Callable
from concurrent.futures import wait

from ltps.launcher.disk_probe import DiskProbe, HungDiskError
from ltps.launcher.launch import Launch
from ltps.launcher.task_queue import T, TaskQueue

POLL_INTERVAL_S = 0.02


class HostDisk:
    def __init__(self, launch: Launch, poll_processes: Callable[[], None]) -> None:
        self.tasks = TaskQueue()
        directories = [launch.host_directory.path]
        directories += [launch.output_directory] if launch.coordinator_address else []
        self._probe = DiskProbe(directories, launch.connection.config)
        self._poll_processes = poll_processes

    @property
    def error(self) -> str | None:
        """Set, for good, once the disk is hung."""
        return self._probe.error

    def wait_until(self, condition: Callable[[], bool]) -> None:
        """Wait for work of any duration, but raise HungDiskError if the disk stops working."""
        while not (self._probe.is_disk_hung() or condition()):
            self._poll_processes()
        if self.error:
            raise HungDiskError(self.error)

    def call_task(self, function: Callable[[], T]) -> T:
        """Call `function` after the submitted tasks."""
        if self.error:
            raise HungDiskError(self.error)
        future = self.tasks.call_function(function)
        wait([future], POLL_INTERVAL_S)
        self.wait_until(future.done)
        return future.result()
