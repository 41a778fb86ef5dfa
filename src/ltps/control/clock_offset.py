"""Estimates the offset of the leader's clock from heartbeats, so that logs can be aligned."""

import math

from ltps.logs.base import EventSink
from ltps.logs.control_events import ClockCompared

FIRST_WINDOW_S, MAX_WINDOW_S = 1.0, 30.0


class ClockOffsetEstimator:
    """The leader reads its clock after a heartbeat has left and before its reply arrives.

    So each round trip bounds the offset, and the fastest datagram of each direction decides.
    """

    def __init__(self, events: EventSink) -> None:
        self._events = events
        self._heartbeat = 0, 0.0
        """The sequence number and the send time of the newest one."""
        self._term: int | None = None
        self._begin_window(0.0, FIRST_WINDOW_S)

    def _begin_window(self, now: float, duration_s: float) -> None:
        self._min_offset_s, self._max_offset_s = -math.inf, math.inf
        self._window_s, self._end_time = duration_s, now + duration_s

    def record_heartbeat(self, sequence: int, now: float) -> None:
        self._heartbeat = sequence, now

    def record_reply(self, sequence: int, term: int, leader_monotonic: float, now: float) -> None:
        if sequence != self._heartbeat[0]:
            return
        if term != self._term:
            self._term = term
            self._begin_window(now, FIRST_WINDOW_S)
        self._min_offset_s = max(self._min_offset_s, leader_monotonic - now)
        self._max_offset_s = min(self._max_offset_s, leader_monotonic - self._heartbeat[1])
        if now >= self._end_time:
            offset_s = (self._min_offset_s + self._max_offset_s) / 2
            error_ms = 1000 * abs(self._max_offset_s - offset_s)
            self._events.emit(ClockCompared(term, round(offset_s, 6), round(error_ms, 3)))
            self._begin_window(now, min(2 * self._window_s, MAX_WINDOW_S))
