"""Keeps the saved verification state of a running job close to the end of its logs."""

import gc
import os
import subprocess
import sys
from pathlib import Path

from ltps.analysis.verification.incremental import remove_partial_states, update_state

BATCH_EVENT_COUNT = 400_000
"""About 10 s of checking, and 2 minutes of a job with 512 workers."""
NICE_INCREMENT = 10


class BackgroundVerification:
    """Starts a process after every BATCH_EVENT_COUNT events, so a small job never has one.

    A thread would compete with the launcher for the GIL. If the process fails or is killed, the
    next one continues from the last saved state.
    """

    def __init__(self, output_directory: Path, event_count: int) -> None:
        self._output_directory = output_directory
        self._batch_index = event_count // BATCH_EVENT_COUNT
        self._process: subprocess.Popen[bytes] | None = None

    def poll(self, event_count: int) -> None:
        """`event_count` is that of all logs. Raises OSError once for each failed process."""
        if process := self._process:
            if process.poll() is None:
                return
            self._process = None
            remove_partial_states(self._output_directory)
            if process.returncode:
                raise ChildProcessError(f"its process exited with code {process.returncode}")
        if (batch_index := event_count // BATCH_EVENT_COUNT) > self._batch_index:
            self._batch_index = batch_index
            command = [sys.executable, "-P", "-m", __name__, str(self._output_directory)]
            self._process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, process_group=0
            )

    def close(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()
        remove_partial_states(self._output_directory)


if __name__ == "__main__":
    os.nice(NICE_INCREMENT)
    gc.set_threshold(100_000)  # Full collections would traverse the whole state.
    try:
        update_state(Path(sys.argv[1]))
    except OSError as error:
        sys.exit(f"warning: cannot update the verification state: {error}")
