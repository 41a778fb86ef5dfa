"""The messages that decide which worker reads which data partition."""

from ltps.link.interfaces import Message


class PartitionsAssigned(Message, frozen=True):
    generation: int
    number: int
    substitutions: dict[int, int]
    """By partition of an absent worker: the first step in which another worker may read it."""
    is_waiting: bool | None
    """Whether so many partitions have no reader that only steps before `stop_step` may start.

    None keeps the previous leader's decision, until enough workers have reported to the new one.
    """
    stop_step: int | None = None
    """The first step that needs a rejoining worker, if such workers' pushes end the wait."""
    may_rejoin: bool = False
    """Whether rejoining workers may start `stop_step`: all that it needs have been admitted."""
    keeps_substitutions: bool = False
    """Whether those of previous leaders continue too, since hops do not count their partitions."""


class ReaderStatus(Message, frozen=True):
    generation: int
    number: int
    """Of the latest PartitionsAssigned."""
    substitution_stop_steps: dict[int, int]
    """By partition of another worker: follows the last recent step for which it was chosen."""
    is_loading: bool
    """Whether the worker lacks the generation, or has rejoined it and not pushed yet."""
    first_step: int | None = None
    """A rejoining worker's first step, once its next hops have decided it."""


class WorkerRequested(Message, frozen=True):
    """Asks a launcher for one more worker, which can take the index of one whose host has left."""

    partition: int
