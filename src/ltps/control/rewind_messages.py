"""The messages of a recovery without a rollback; see coordinator/rewind.py."""

import msgspec

from ltps.exchange.assignment import MAX_REWIND_STEP_COUNT as MAX_REWIND_STEP_COUNT
from ltps.exchange.assignment import WorkerState
from ltps.link.interfaces import Message


class StepRecorded(Message, frozen=True):
    """From a worker of a sequential job to a server of another host, which keeps it.

    It replaces an earlier record of the same worker index and step.
    """

    generation: int
    index: int
    state: WorkerState


class RewindQueried(Message, frozen=True):
    """To servers and workers, with the request for the grant of `generation`.

    A receiver keeps what it offers until a generation starts.
    """

    generation: int


class ShardsOffered(Message, frozen=True):
    """The versions of `source_generation` to which a server can return without a checkpoint."""

    generation: int
    source_generation: int
    owned_steps: dict[int, list[int]] = msgspec.field(default_factory=dict)
    """By shard."""
    standby_steps: dict[int, list[int]] = msgspec.field(default_factory=dict)
    """By shard of another server."""
    record_steps: dict[int, list[int]] = msgspec.field(default_factory=dict)
    """By worker index."""


class GradientsOffered(Message, frozen=True):
    """A worker's script can continue if the shards return to one of the given versions."""

    generation: int
    source_generation: int
    """0 if its script has yet to begin a step, so that it can succeed a lost worker."""
    first_step: int = 0
    last_step: int | None = None
    """None if the worker has no further step."""
    first_repeatable_step: int = 0
    """Follows the step of its latest call of all workers; see coordinator/retained_calls.py."""
    record_problem: str | None = None
    """Why the script makes no records."""
    gap_reason: str = ""
    """Why it offers no other steps, as the rest of a sentence after the worker's name."""
    optimizer_version: int = 0
    """Of the optimizers that it runs, whose earlier state it cannot give to a successor."""

    def covers_step(self, step: int) -> bool:
        return self.first_step <= step and (self.last_step is None or step <= self.last_step)
