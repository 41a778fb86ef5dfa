"""Submits the records from which a lost worker's successor starts (journal/step-records.md)."""

import math
import statistics
import time
from collections import deque
from collections.abc import Callable

from ltps.control.rewind_messages import MAX_REWIND_STEP_COUNT
from ltps.exchange.assignment import WorkerState

MAX_RECORD_BYTES = 4 << 20
MAX_STEP_SHARE, MAX_STEP_COST_S = 0.008, 0.002
"""Both limit the mean cost of the records per step."""
_TRANSFER_S_PER_BYTE = 1e-8
"""The CPU time of the sender and of the server."""
_COST_SAMPLE_COUNT, _DURATION_SAMPLE_COUNT = 3, 15


class RecordError(Exception):
    """Its message tells the user why no record can hold the script's state."""


class StepRecorder:
    """Records the multiples of a power of two, so that any set of workers has common steps."""

    def __init__(self, submit_record: Callable[[WorkerState | str], None]) -> None:
        self.is_enabled = True
        """False in a job that never rewinds."""
        self._submit_record = submit_record
        self._costs_s: deque[float] = deque(maxlen=_COST_SAMPLE_COUNT)
        self._step_durations_s: deque[float] = deque(maxlen=_DURATION_SAMPLE_COUNT)
        self._step_start_time: float | None = None

    def get_interval(self) -> int:
        if len(self._costs_s) < _COST_SAMPLE_COUNT:  # The first record also fills caches.
            return 1
        step_s = statistics.median(self._step_durations_s)
        ratio = min(self._costs_s) / min(MAX_STEP_SHARE * step_s, MAX_STEP_COST_S)
        return 1 << math.ceil(math.log2(max(ratio, 1)))

    def record_step(self, step: int, encode: Callable[[], WorkerState], is_required: bool) -> None:
        """Call this at the start of each step. `encode` may raise RecordError."""
        now = time.perf_counter()
        if self._step_start_time is not None:
            self._step_durations_s.append(now - self._step_start_time)
        self._step_start_time, interval = now, self.get_interval()
        if step % interval and not is_required:
            return
        start_time, byte_count = time.thread_time(), 0
        try:
            state = encode()
            if (byte_count := state.get_byte_count()) > MAX_RECORD_BYTES:
                raise RecordError(
                    f"the script's buffers, `state` and variables take {byte_count} bytes, and a "
                    f"record holds {MAX_RECORD_BYTES}"
                )
            self._submit_record(state)
            if interval > MAX_REWIND_STEP_COUNT // 2:
                raise RecordError(
                    f"a record takes {1000 * min(self._costs_s):.0f} ms, so the script makes one "
                    f"only every {interval} steps"
                )
        except RecordError as error:
            self._submit_record(str(error))
        self._costs_s.append(time.thread_time() - start_time + byte_count * _TRANSFER_S_PER_BYTE)
