"""Tells the leader that a slow write or download of checkpoint parts is advancing."""

import math

from ltps.control.clock import ActiveClock
from ltps.link.interfaces import Message

_REPORT_INTERVAL_TIMEOUT_COUNT = 0.3


class TransferProgressed(Message, frozen=True):
    """The sender has stored bytes of a part that no earlier attempt of its own had reached."""


class ProgressSampler:
    def __init__(self, clock: ActiveClock) -> None:
        self._clock = clock
        self._byte_count = 0
        self._sample_time = -math.inf
        self._was_active = False

    def is_report_due(self, byte_count: int, is_active: bool) -> bool:
        """Transfers that end within one interval cause no report."""
        if not self._clock.has_elapsed(self._sample_time, _REPORT_INTERVAL_TIMEOUT_COUNT):
            return False
        is_due = self._was_active and byte_count > self._byte_count
        self._byte_count, self._was_active = byte_count, is_active
        self._sample_time = self._clock.now
        return is_due
