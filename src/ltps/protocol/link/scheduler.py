"""Paced service of the connections that share a bottleneck: by priority, then round-robin."""

import math
from collections import OrderedDict
from collections.abc import Callable
from typing import Generic, TypeVar

from ltps.protocol.interfaces import Priority
from ltps.protocol.link.congestion import RateController

T = TypeVar("T")

_QUANTUM_S = 0.001
_MIN_QUANTUM_COUNT = 4
_MAX_QUANTUM_COUNT = 128
_BULK = int(Priority.BULK)
_MIN_BULK_SHARE = 0.1
_IDLE_BULK_SHARE = 0.35
"""The share while this process has nothing else to send, but other hosts may."""
_TRAINING_BULK_RATE = 12e6
"""Bulk data costs the event loop CPU time, so it is capped while steps are running."""
_TRAINING_TIMEOUT_S = 0.5


class Scheduler(Generic[T]):
    """Schedules datagrams at a sender, and credit grants at a receiver."""

    def __init__(self, initial_rate: float, mtu: int) -> None:
        self.controller = RateController(initial_rate, mtu)
        self.is_controlled = True
        self.max_rate = math.inf
        self.limited_duration = 0.0
        """Cumulative time that queued work waited for the pacer."""
        self._mtu = mtu
        self._queues: list[OrderedDict[T, None]] = [OrderedDict() for _ in Priority]
        self._release_time = -math.inf
        self._bulk_due_time = self._bulk_release_time = self._step_traffic_time = -math.inf
        self._bulk_idle_time = -math.inf
        self._is_waiting = False

    def add_item(self, item: T, priority: int) -> None:
        """Queue `item` for one quantum. An item that is already queued keeps its position."""
        self._queues[priority][item] = None

    def serve_items(self, serve: Callable[[T, int, int, float], int | None], now: float) -> float:
        """Serve items until the pacer blocks, and return when to continue.

        `serve(item, priority, max_count, now)` returns the bytes to charge, or None to keep
        the item's position and stop.
        """
        controller = self.controller
        rate = min(controller.get_rate(now) if self.is_controlled else math.inf, self.max_rate)
        quantum = int(
            min(max(rate * _QUANTUM_S / self._mtu, _MIN_QUANTUM_COUNT), _MAX_QUANTUM_COUNT)
        )
        start_time = max(self._release_time, now)
        if not self._is_waiting:  # Only a late wake-up may catch up, not the end of an idle period.
            self._release_time = start_time
        elif (lateness := now - controller.get_max_burst_duration() - self._release_time) > 0:
            self._release_time += lateness
            controller.unused_duration += lateness
        self._is_waiting = False
        while (priority := self._select_priority(now)) is not None:
            if self._release_time > now:
                if rate < self.max_rate:
                    controller.limited_time = now
                if priority != _BULK:
                    self.limited_duration += self._release_time - start_time
                self._is_waiting = True
                return self._release_time
            if priority == _BULK and now < self._bulk_release_time:
                return self._bulk_release_time
            if priority == _BULK and now < self._bulk_idle_time and not controller.is_queue_short():
                return self._bulk_idle_time
            queue = self._queues[priority]
            item, _ = queue.popitem(last=False)
            size = serve(item, priority, quantum, now)
            if size is None:
                queue[item] = None
                queue.move_to_end(item, last=False)
                controller.limited_time = -math.inf
                break
            self._release_time += size / rate
            controller.sent_size += size
            if priority == _BULK:
                if now < self._step_traffic_time + _TRAINING_TIMEOUT_S:
                    self._bulk_release_time = (
                        max(self._bulk_release_time, now - 4 * _QUANTUM_S)
                        + size / _TRAINING_BULK_RATE
                    )
                self._bulk_idle_time = (
                    max(self._bulk_idle_time, now - 4 * _QUANTUM_S) + size / rate / _IDLE_BULK_SHARE
                )
                self._bulk_due_time = max(
                    now + size / rate / _MIN_BULK_SHARE, self._bulk_release_time
                )
            elif priority:
                self._step_traffic_time = now
        return math.inf

    def has_items(self) -> bool:
        return any(self._queues)

    def _select_priority(self, now: float) -> int | None:
        for priority, queue in enumerate(self._queues):
            if queue:
                is_bulk_due = priority and self._queues[_BULK] and now >= self._bulk_due_time
                return _BULK if is_bulk_due else priority
        return None
