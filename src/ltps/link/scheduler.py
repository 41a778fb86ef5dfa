"""Paced service of the connections that share a bottleneck: by priority, then round-robin.

A caller runs `start_service`, then `pop_item` and `charge_bytes` while `select_priority` allows.
"""

import math
from typing import Annotated

from ltps.link.compilation import NULL, Record, Words, jitable
from ltps.link.congestion import (
    RateController,
    get_max_burst_duration,
    get_rate,
    is_queue_short,
)
from ltps.link.frames import BULK_PRIORITY, PRIORITY_COUNT

QUEUE_COUNT = 2 * PRIORITY_COUNT
"""Entries of `successors` per item: one per priority for sending, and one for granting."""
_QUANTUM_S = 0.001
_MIN_QUANTUM_COUNT = 4.0
_MAX_QUANTUM_COUNT = 128.0
_MIN_BULK_SHARE = 0.1
_IDLE_BULK_SHARE = 0.35
"""The share while this process has nothing else to send, but other hosts may."""
_TRAINING_BULK_RATE = 12e6
"""Bulk data costs the event loop CPU time, so it is capped while steps are running."""
_TRAINING_TIMEOUT_S = 0.5


class Scheduler(Record):
    """Schedules datagrams at a sender, and credit grants at a receiver."""

    item_count: int
    first_queue_index: int
    priority: int
    is_controlled: bool = True
    is_waiting: bool
    max_rate: float = math.inf
    limited_duration: float
    """Cumulative time that queued work waited for the pacer."""
    resume_time: float
    """When to start the next service, once `select_priority` has ended this one."""
    rate: float
    start_time: float
    release_time: float = -math.inf
    bulk_due_time: float = -math.inf
    bulk_release_time: float = -math.inf
    bulk_idle_time: float = -math.inf
    step_traffic_time: float = -math.inf
    heads: Annotated[Words, int, PRIORITY_COUNT]
    tails: Annotated[Words, int, PRIORITY_COUNT]
    controller: RateController


@jitable
def add_item(scheduler: Scheduler, successors: Words, item: int, priority: int) -> None:
    """Queue `item` for one quantum. An item that is already queued keeps its position."""
    queue_index = scheduler.first_queue_index + priority
    if successors[item * QUEUE_COUNT + queue_index]:
        return
    successors[item * QUEUE_COUNT + queue_index] = item  # The last item is its own successor.
    if scheduler.heads[priority]:
        successors[scheduler.tails[priority] * QUEUE_COUNT + queue_index] = item
    else:
        scheduler.heads[priority] = item
    scheduler.tails[priority] = item
    scheduler.item_count += 1


@jitable
def pop_item(scheduler: Scheduler, successors: Words) -> int:
    priority = scheduler.priority
    item = scheduler.heads[priority]
    entry = item * QUEUE_COUNT + scheduler.first_queue_index + priority
    scheduler.heads[priority] = NULL if successors[entry] == item else successors[entry]
    successors[entry] = NULL
    scheduler.item_count -= 1
    return item


@jitable
def start_service(scheduler: Scheduler, now: float) -> int:
    """Return the quantum in datagrams."""
    controller = scheduler.controller
    rate = get_rate(controller, now) if scheduler.is_controlled else math.inf
    scheduler.rate = rate = min(rate, scheduler.max_rate)
    scheduler.start_time = max(scheduler.release_time, now)
    lateness = now - get_max_burst_duration(controller) - scheduler.release_time
    # Only a late wake-up may catch up, not the end of an idle period.
    if not scheduler.is_waiting:
        scheduler.release_time = scheduler.start_time
    elif lateness > 0:
        scheduler.release_time += lateness
        controller.unused_duration += lateness
    scheduler.is_waiting, scheduler.resume_time = False, math.inf
    return int(min(max(rate * _QUANTUM_S / controller.mtu, _MIN_QUANTUM_COUNT), _MAX_QUANTUM_COUNT))


@jitable
def select_priority(scheduler: Scheduler, now: float) -> bool:
    """Set the priority to serve next, and return whether it may be served now."""
    if not scheduler.item_count:
        return False
    priority = 0
    while not scheduler.heads[priority]:
        priority += 1
    if priority and scheduler.heads[BULK_PRIORITY] and now >= scheduler.bulk_due_time:
        priority = BULK_PRIORITY
    scheduler.priority = priority
    if scheduler.release_time > now:
        if scheduler.rate < scheduler.max_rate:
            scheduler.controller.limited_time = now
        if priority != BULK_PRIORITY:
            scheduler.limited_duration += scheduler.release_time - scheduler.start_time
        scheduler.is_waiting, scheduler.resume_time = True, scheduler.release_time
    elif priority != BULK_PRIORITY:
        return True
    elif now < scheduler.bulk_release_time:
        scheduler.resume_time = scheduler.bulk_release_time
    elif now < scheduler.bulk_idle_time and not is_queue_short(scheduler.controller):
        scheduler.resume_time = scheduler.bulk_idle_time
    else:
        return True
    return False


@jitable
def charge_bytes(scheduler: Scheduler, size: int, now: float) -> None:
    duration = size / scheduler.rate
    scheduler.release_time += duration
    scheduler.controller.sent_size += size
    if scheduler.priority == BULK_PRIORITY:
        earliest_time = now - 4 * _QUANTUM_S
        if now < scheduler.step_traffic_time + _TRAINING_TIMEOUT_S:
            scheduler.bulk_release_time = (
                max(scheduler.bulk_release_time, earliest_time) + size / _TRAINING_BULK_RATE
            )
        scheduler.bulk_idle_time = (
            max(scheduler.bulk_idle_time, earliest_time) + duration / _IDLE_BULK_SHARE
        )
        scheduler.bulk_due_time = max(now + duration / _MIN_BULK_SHARE, scheduler.bulk_release_time)
    elif scheduler.priority:
        scheduler.step_traffic_time = now
