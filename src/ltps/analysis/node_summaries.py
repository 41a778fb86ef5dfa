"""The parts of the job summary that exist once per process and per shard."""

import msgspec
from msgspec import field

from ltps.analysis.records import Header
from ltps.analysis.series import StepSet
from ltps.logs import control_events
from ltps.logs.exchange_events import GradientAccount
from ltps.logs.link_events import TransportCounters
from ltps.logs.training_events import PositionRestored, PositionRestoring

MAX_CLOCK_SAMPLE_COUNT = 16


class ClockSample(msgspec.Struct, array_like=True, order=True):
    time: float
    term: int
    offset_s: float
    """The leader's `monotonic` less this process's `time`."""
    max_error_ms: float


class ProcessSummary(msgspec.Struct):
    """The latest state of one incarnation."""

    header: Header
    start_time: float
    started: control_events.ProcessStarted | None = None
    is_from_earlier_run: bool = False
    generation: int = -1
    step: int = 0
    is_flushed: bool = False
    """Whether a worker's `step` may have been its last."""
    estimated_step_count: int = 0
    script_failure: str | None = None
    position_restore: PositionRestoring | PositionRestored | None = None
    """The latest such event since its last step."""
    stalled_ms: float = 0.0
    """The time for which a worker process did not run since its last step."""
    paused_ms: float = 0.0
    """The time for which its script validated since then."""
    accounts: dict[int, tuple[int, GradientAccount]] = {}
    """(generation, account) by aggregated shard; a worker's key is -1."""
    counters: TransportCounters | None = None
    counters_step: int = 0
    """The first step that the next `counters` cover."""
    has_gap: bool = False
    """Whether events before `header` are missing."""
    clock_samples: list[ClockSample] = []
    idle_steps: list[int] = []
    """A worker's latest ones, which a rewind resends without another `idle_step`."""

    def add_clock_sample(self, event: control_events.ClockCompared) -> None:
        time = self.header.time
        offset_s = event.offset_s + self.header.monotonic - time
        self.clock_samples.append(ClockSample(time, event.term, offset_s, event.max_error_ms))
        del self.clock_samples[:-MAX_CLOCK_SAMPLE_COUNT]

    @property
    def is_complete(self) -> bool:
        return not self.has_gap and self.header.event in ("log_closed", "process_stopped")


class ShardSummary(msgspec.Struct):
    version: tuple[int, int] = (-1, 0)
    server: str = ""
    closed_step_count: int = 0
    empty_step_count: int = 0
    """Steps that summed no gradient."""
    expected_chunk_count: int = 0
    missing_chunk_count: float = 0
    """Before retransmission."""
    end_to_end_missing_sum: float = 0.0
    delayed_steps: StepSet = field(default_factory=StepSet)


class GenerationSize(msgspec.Struct):
    first_step: int
    shard_count: int
    worker_count: int | None
    is_rewind: bool = False
    rollback_cause: str | None = None
