"""Logs the gradient that is carried across a checkpoint, and that a restore therefore discards."""

from collections import Counter

from ltps.logs.base import EventSink
from ltps.logs.exchange_events import GradientCarried

RETAINED_STEP_COUNT = 128
"""An announcement can reach a worker after the announced step."""


class CarryLog:
    """Covers all senders of one process during one generation."""

    def __init__(self) -> None:
        self._block_counts: Counter[int] = Counter()
        """By step: blocks of earlier steps that the next hop accepted for this or a later step."""
        self._checkpoint_steps: set[int] = set()

    def add_checkpoint(self, step: int) -> None:
        self._checkpoint_steps = {
            other for other in self._checkpoint_steps if other > step - RETAINED_STEP_COUNT
        } | {step}

    def has_checkpoint(self, step: int) -> bool:
        return step in self._checkpoint_steps

    def add_accepted_blocks(self, origin_step: int, joined_step: int, block_count: int) -> None:
        for step in range(origin_step + 1, joined_step + 1):
            self._block_counts[step] += block_count
            if len(self._block_counts) > RETAINED_STEP_COUNT:
                del self._block_counts[min(self._block_counts)]

    def emit_counts(self, events: EventSink, generation: int) -> None:
        """Log what was carried across a checkpoint since the previous call."""
        for step in self._checkpoint_steps:
            if block_count := self._block_counts.pop(step, 0):
                events.emit(GradientCarried(generation, step, block_count))
