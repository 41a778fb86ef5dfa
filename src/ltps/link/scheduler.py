"""Paced service of the connections that share a bottleneck: by priority, then round-robin.

A caller runs `pop_item` and `charge_bytes` while `select_priority` allows.
"""

import math
from typing import Annotated

from ltps.link.burst import BASE_MTU
from ltps.link.compilation import NULL, Record, Words, jitable
from ltps.link.congestion import (
    HORIZON_S,
    MIN_QUANTUM_COUNT,
    RateController,
    get_burst_size,
    get_rate,
    restart_if_idle,
)
from ltps.link.frames import BULK_PRIORITY, CRITICAL_PRIORITIES, PRIORITY_COUNT
from ltps.link.interfaces import Priority
from ltps.link.rate_ceiling import LossCounter

CLASS_COUNT = 3
CRITICAL, BACKGROUND, BULK = range(CLASS_COUNT)
"""Traffic classes. Each has its own rate, because each meets different senders in the network."""
QUEUE_COUNT = 2 * PRIORITY_COUNT
"""Entries of `successors` per item: one per priority for sending, and one for granting."""
_FIRST_BACKGROUND_PRIORITY = int(Priority.PRIVATE_GRADIENTS)
QUANTUM_S = 0.001
_MAX_QUANTUM_COUNT = 128
_MIN_BULK_SHARE = 0.15
_TRAINING_BULK_RATE = 32e6
"""Bulk data costs the event loop CPU time, so it is capped while steps are running."""
_TRAINING_TIMEOUT_S = 1.0
_EXCHANGE_GAP_S = 0.015
"""Critical transfers that are closer than this belong to one exchange, which pauses bulk data."""
_MAX_BULK_PAUSE_S = 0.1


class Scheduler(Record):
    """Schedules datagrams at a sender, and credit grants at a receiver."""

    item_count: int
    first_queue_index: int
    datagram_unit_count: int = 1
    """Of the chunks that were sent last."""
    is_controlled: bool = True
    max_rate: float = math.inf
    priority: int
    traffic_class: int
    rate: float
    """`select_priority` sets these three."""
    resume_time: float
    """When to call `select_priority` again, once it has returned False."""
    limited_duration: float
    """Cumulative time that queued work, except bulk data, waited for the pacer."""
    limited_end_time: float = -math.inf
    bulk_debt_size: float
    """Other bytes to send before bulk data takes a turn. A timer would run without credit too."""
    bulk_release_time: float = -math.inf
    exchange_start_time: float = -math.inf
    critical_time: float = -math.inf
    baseline_loss: LossCounter
    """The loss that no lower rate would prevent."""
    heads: Annotated[Words, int, PRIORITY_COUNT]
    tails: Annotated[Words, int, PRIORITY_COUNT]
    controllers: Annotated[list[RateController], RateController, CLASS_COUNT]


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
def select_priority(scheduler: Scheduler, now: float) -> bool:
    """Set the priority to serve next, and return whether it may be served now."""
    scheduler.resume_time = math.inf
    if not scheduler.item_count:
        return False
    priority = 0
    while not scheduler.heads[priority]:
        priority += 1
    traffic_class = int(priority >= _FIRST_BACKGROUND_PRIORITY) + int(priority == BULK_PRIORITY)
    controller = scheduler.controllers[traffic_class]
    restart_if_idle(controller, now)
    rate = get_rate(controller, now) if scheduler.is_controlled else math.inf
    scheduler.rate, scheduler.traffic_class = min(rate, scheduler.max_rate), traffic_class
    if CRITICAL_PRIORITIES >> priority & 1:
        pause_bulk_data(scheduler, now)
    is_bulk_due = scheduler.bulk_debt_size <= 0 and now >= scheduler.bulk_release_time
    takes_turn = priority > 0 and scheduler.heads[BULK_PRIORITY] != NULL and is_bulk_due
    scheduler.priority = BULK_PRIORITY if takes_turn else priority
    send_time = _get_send_time(scheduler)
    if traffic_class == BULK and scheduler.bulk_release_time > max(send_time, now):
        scheduler.resume_time = scheduler.bulk_release_time
        return False
    if send_time <= now:
        return True
    if rate < scheduler.max_rate:
        controller.limited_time = send_time
    if traffic_class != BULK and send_time > scheduler.limited_end_time:
        scheduler.limited_duration += send_time - max(scheduler.limited_end_time, now - HORIZON_S)
        scheduler.limited_end_time = send_time
    scheduler.resume_time = send_time
    return False


@jitable
def _get_lead_time(scheduler: Scheduler) -> float:
    """Return how far the class may run ahead of its rate: a short burst is not paced.

    The link also stays busy while the node computes.
    """
    if scheduler.traffic_class == BULK or scheduler.max_rate < math.inf:
        return 0.0
    controller = scheduler.controllers[scheduler.traffic_class]
    size = get_burst_size(controller) - get_quantum(scheduler) * BASE_MTU
    return max(size, 0.0) / controller.base_rate


@jitable
def _get_send_time(scheduler: Scheduler) -> float:
    """A class also waits for the bytes of the classes before it."""
    send_time = -math.inf
    for index in range(scheduler.traffic_class + 1):
        send_time = max(send_time, scheduler.controllers[index].release_time)
    return send_time - _get_lead_time(scheduler)


@jitable
def get_quantum(scheduler: Scheduler) -> int:
    """Return the number of units that one item may send."""
    count = scheduler.rate * QUANTUM_S / BASE_MTU
    return int(min(max(count, MIN_QUANTUM_COUNT), _MAX_QUANTUM_COUNT))


@jitable
def charge_bytes(scheduler: Scheduler, size: int, now: float) -> None:
    controller, duration = scheduler.controllers[scheduler.traffic_class], size / scheduler.rate
    # Only a late wake-up may catch up, not the end of an idle period.
    lateness = max(HORIZON_S - _get_lead_time(scheduler), 0.0) * controller.is_backlogged
    controller.release_time = max(controller.release_time, now - lateness) + duration
    controller.is_backlogged = scheduler.heads[scheduler.priority] != NULL
    if scheduler.priority != BULK_PRIORITY:
        scheduler.bulk_debt_size -= size
    elif size:
        scheduler.bulk_debt_size = size / _MIN_BULK_SHARE - size
        if now < scheduler.critical_time + _TRAINING_TIMEOUT_S:
            release_time = max(scheduler.bulk_release_time, now - HORIZON_S)
            scheduler.bulk_release_time = release_time + size / _TRAINING_BULK_RATE


@jitable
def pause_bulk_data(scheduler: Scheduler, now: float) -> None:
    """Record that this process has sent critical traffic, to any site."""
    if now > scheduler.critical_time + _EXCHANGE_GAP_S:
        scheduler.exchange_start_time = now
    scheduler.critical_time = now
    end_time = min(now + _EXCHANGE_GAP_S, scheduler.exchange_start_time + _MAX_BULK_PAUSE_S)
    scheduler.bulk_release_time = max(scheduler.bulk_release_time, end_time)
