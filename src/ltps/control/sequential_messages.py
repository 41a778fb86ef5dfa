"""The messages that make a job sequential; see coordinator/sequential_steps.py."""

from ltps.link.interfaces import Message

BEFORE_FIRST_STEP = -1
SCRIPT_RESTART_REASON = "a restore requires a restart of the script"
"""Of a worker's exit. The rollback that admits its successor is part of the same restore."""


class SequentialStepsRequired(Message, frozen=True):
    """From a worker whose script has state. The leader passes it on to every worker and server.

    Each of those returns it as a persistent message, so that every later leader knows it too.
    """

    step: int
    """The first step whose iteration no worker may have missed, or BEFORE_FIRST_STEP."""
    last_jump: tuple[int, int] = (0, 0)
    """The generation and the step at which a worker last joined a running generation."""


class GenerationEntered(Message, frozen=True):
    """From a worker: its script needs no new process in order to continue in `generation`."""

    generation: int


class SequentialStepsConfirmed(Message, frozen=True):
    """Every worker of `generation` has run, or will run, each iteration from the required one."""

    generation: int
