"""Tells a hung disk from a long export, download or evaluation."""

import contextlib
import os
import tempfile
import threading
from collections.abc import Sequence
from pathlib import Path
from time import monotonic

from ltps.config.schema import JobConfig
from ltps.control.clock import ActiveClock, get_pre_stall_timeout

_PROBE_INTERVAL_S = 1.0


class HungDiskError(OSError):
    """The disk has ended no write for almost `cluster.stall_timeout_s`."""


class DiskProbe:
    """While its owner waits, it writes and syncs a small file in each directory."""

    def __init__(self, directories: Sequence[Path], config: JobConfig) -> None:
        self.error: str | None = None
        """Set, for good, once a write has not ended within the timeout."""
        self._directories = directories
        self._directory = directories[0]
        self._timeout_s = get_pre_stall_timeout(config)
        self._clock = ActiveClock(config.cluster)
        self._start_time = 0.0
        self._thread = threading.Thread()

    def is_disk_hung(self) -> bool:
        """Call it periodically during a wait. It does not block."""
        self._clock.advance(monotonic())
        elapsed_s = self._clock.now - self._start_time
        if self._thread.is_alive():
            if elapsed_s > self._timeout_s:
                self.error = f"a write to {self._directory} has not ended in {self._timeout_s:g} s"
        elif elapsed_s > _PROBE_INTERVAL_S:
            self._start_time = self._clock.now
            self._thread = threading.Thread(target=self._write_files, daemon=True)
            self._thread.start()
        return self.error is not None

    def _write_files(self) -> None:
        for directory in self._directories:
            self._directory = directory
            with contextlib.suppress(OSError), tempfile.TemporaryFile(dir=directory) as file:
                os.write(file.fileno(), b"\0")
                os.fsync(file.fileno())
