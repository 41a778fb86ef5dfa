"""The messages of a planned move of a worker to a spare; see coordinator/worker_moves.py."""

from typing import Literal

from ltps.exchange.assignment import WorkerState
from ltps.link.interfaces import Message

MovePhase = Literal["ready", "offered", "planned", "declined", "handed_over", "started", "drained"]


class MoveOrder(Message, frozen=True):
    """Base of the coordinator's messages to a move's source or successor."""

    generation: int


class SuccessorAdmitted(MoveOrder, frozen=True):
    """Precedes the successor's first assignment."""

    sequential_step: int | None
    """See `SequentialStepsRequired`."""


class HoldRequested(MoveOrder, frozen=True):
    """The successor makes every hop hold a step from `min_step` on, and reports that step."""

    min_step: int


class MovePlanned(MoveOrder, frozen=True):
    """To the source and, once all sources have it, to the successor."""

    step: int
    """The successor's first one."""
    is_sequential: bool


class MoveCancelled(MoveOrder, frozen=True):
    """The source declines, unless it has handed over."""


class MoveCommitted(MoveOrder, frozen=True):
    """To the successor: the source computes no further step."""

    state: WorkerState | None
    """Only in a sequential job."""


class MoveEnded(MoveOrder, frozen=True):
    """The receiver has no index any more, and exits."""

    reason: str


class MoveProgressed(Message, frozen=True):
    generation: int
    phase: MovePhase
    step: int = 0
    """If "offered"."""
    state: WorkerState | None = None
    """If "handed_over"."""
    problem: str | None = None
    """If "declined": why no successor can continue this script."""
