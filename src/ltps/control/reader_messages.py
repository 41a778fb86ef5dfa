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
    """The latest first step of the rejoining workers, if their first pushes end the wait."""


class ReaderStatus(Message, frozen=True):
    generation: int
    number: int
    """Of the latest PartitionsAssigned."""
    substitution_stop_step: int
    """Follows the last step for which the worker has chosen another worker's partition."""
    is_loading: bool
    """Whether the worker lacks the generation, or has rejoined it and not pushed yet."""
    first_step: int | None = None
    """A rejoining worker's first step, once its next hops have decided it."""


class WorkerRequested(Message, frozen=True):
    """Asks a launcher for one more worker, which can take the index of one whose host has left."""

    partition: int
