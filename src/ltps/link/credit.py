"""Receiver credit: keeps the datagrams in flight to a process within its buffers and its port.

Every sender has a sliding allowance that needs no request. For senders that can converge on this
process, the allowance shrinks to zero as the number of peers grows. A sender with a larger backlog
gets grants from a shared pool, and without allowances the grants are paced by the queueing delay
that the receiver measures.
"""

import math

from ltps.link.compilation import Record, jitable
from ltps.link.congestion import RateController, is_queue_short
from ltps.link.frames import Status
from ltps.link.receive_history import UNDELAYED_PEER_COUNT

_MAX_ALLOWANCE = 512
INCAST_PEER_COUNT = 170
"""With more peers, one unscheduled datagram from each would overflow a 256 KiB port queue."""
_MAX_BALANCED_FAN_IN = 4
"""Senders per receiver up to which the senders' own pacers protect a receiver's port."""
_MIN_POOL_SIZE = 256
_MIN_QUANTUM = 44
"""One full GSO packet."""
_MIN_WINDOW = float(INCAST_PEER_COUNT)
_WINDOW_BACKOFF = 0.7
_WINDOW_GROWTH = 0.002
_IDLE_WINDOW_GROWTH = 0.02
_MAX_RESERVATION = 1024
POOL_EXHAUSTED = -1


class CreditAccount(Record):
    """One sender's credit. Counts are cumulative, as `Status.sent_count` is."""

    reported_count: int
    """The sender's own count; `consumed_count` adds an estimate of later datagrams."""
    advertised_limit: int
    consumed_count: int
    granted_count: int
    grant_time: float = -math.inf
    grant_class: int
    demand_count: int
    reservation: int
    """The units that this account currently holds of the pool."""
    datagram_unit_count: int = 1
    """Of the data that arrived last."""
    priority: int
    is_progressing: bool
    is_balanced: bool
    """Whether the sender rotates among about as many receivers as this process has senders."""


class CreditPool(Record):
    peer_count: int
    allowance: int
    balanced_allowance: int
    balanced_count: int
    socket_count: int
    """What the socket buffer holds beyond `allowance` for every peer."""
    buffer_count: int
    """The same for the socket buffer and the reader's ring together."""
    window: float = math.inf
    reservation_count: int
    reserved_count: int
    expiry_time: float = -math.inf


def _divide_capacity(capacity: int, peer_count: int, excess_count: int) -> tuple[int, int]:
    """Return how many units may be in flight, and how many of them without a grant per peer."""
    # The rest is for statuses, which need no credit, and for memory that Linux frees late.
    usable_count = int(max(0.68 * capacity, min(0.85 * capacity, _MIN_POOL_SIZE)))
    allowance = max(capacity // 3, usable_count - _MIN_POOL_SIZE) // peer_count
    return usable_count, max(min(allowance - excess_count, _MAX_ALLOWANCE), 0)


def configure_pool(
    pool: CreditPool,
    socket_capacity: int,
    ring_capacity: int,
    max_unit_count: int,
    peer_count: int,
) -> None:
    """Capacities are in units, of which a datagram has up to `max_unit_count`."""
    excess_count = max_unit_count - 1  # A sender with any credit may send a whole datagram.
    # A few fast senders can fill the socket before the reader thread moves anything to its ring.
    ring_capacity = min(ring_capacity, 2 * socket_capacity) * (peer_count > UNDELAYED_PEER_COUNT)
    socket_count, allowance = _divide_capacity(socket_capacity, peer_count, excess_count)
    buffer_count, balanced_allowance = _divide_capacity(
        socket_capacity + ring_capacity, peer_count, excess_count
    )
    allowance = min(allowance, max(INCAST_PEER_COUNT**4 // peer_count**4 - excess_count, 0))
    pool.peer_count = peer_count
    pool.socket_count = socket_count - allowance * peer_count
    pool.buffer_count = buffer_count - allowance * peer_count
    pool.allowance, pool.balanced_allowance = allowance, balanced_allowance


@jitable
def get_allowance(pool: CreditPool, account: CreditAccount) -> int:
    return pool.balanced_allowance if account.is_balanced else pool.allowance


@jitable
def get_limit(pool: CreditPool, account: CreditAccount) -> int:
    return max(account.granted_count, account.consumed_count + get_allowance(pool, account))


@jitable
def is_sender_blocked(account: CreditAccount) -> bool:
    return account.advertised_limit <= account.reported_count < account.demand_count


@jitable
def _set_reservation(pool: CreditPool, account: CreditAccount, count: int) -> None:
    pool.reservation_count += int(count > 0) - int(account.reservation > 0)
    pool.reserved_count += count - account.reservation
    account.reservation = count


@jitable
def consume_credit(pool: CreditPool, account: CreditAccount, count: int) -> None:
    account.consumed_count += count
    account.is_progressing = True
    unused_count = account.granted_count - account.consumed_count
    _set_reservation(pool, account, max(unused_count - get_allowance(pool, account), 0))


@jitable
def set_balanced(pool: CreditPool, account: CreditAccount, is_balanced: bool) -> None:
    pool.balanced_count += int(is_balanced) - int(account.is_balanced)
    account.is_balanced = is_balanced


@jitable
def record_demand(
    pool: CreditPool, account: CreditAccount, status: Status, later_count: int, sender_count: int
) -> None:
    """Apply `status`, which `later_count` received packets have overtaken.

    `sender_count` is the number of peers in the sender's site.
    """
    set_balanced(pool, account, sender_count <= _MAX_BALANCED_FAN_IN * status.site_peer_count)
    if not status.backlog_count and status.sent_count == account.consumed_count:
        later_count = 0  # Those packets were statuses.
    account.consumed_count = account.reported_count = status.sent_count
    account.demand_count = status.sent_count + status.backlog_count
    account.granted_count = min(account.granted_count, account.demand_count)
    account.priority = status.backlog_priority
    consume_credit(pool, account, later_count * account.datagram_unit_count)


@jitable
def release_account(pool: CreditPool, account: CreditAccount) -> None:
    """Free the reservation, and grant nothing more before the sender's next status."""
    account.demand_count = 0
    _set_reservation(pool, account, 0)


@jitable
def grant_credit(
    pool: CreditPool, account: CreditAccount, controller: RateController, max_count: int, now: float
) -> int:
    """Return the number of units granted, or `POOL_EXHAUSTED`."""
    standing_count = pool.balanced_count * (pool.balanced_allowance - pool.allowance)
    pool_size = max(min(pool.socket_count, pool.buffer_count - standing_count), 1)
    if controller.ceiling.has_overflowed:
        # Senders that were late used their grants together, which pacing cannot prevent.
        controller.ceiling.has_overflowed = False
        pool.window = max(
            _WINDOW_BACKOFF * min(pool.window, 2.0 * pool.reserved_count), _MIN_WINDOW
        )
    limit = get_limit(pool, account)
    share = min(max(pool_size // (pool.reservation_count + 1), _MIN_QUANTUM), _MAX_RESERVATION)
    unused_share = share - account.reservation
    required_count = account.demand_count - limit
    min_count = min(required_count, min(max(pool_size // 4, 1), _MIN_QUANTUM))
    if required_count <= 0 or unused_share < min_count:
        return 0
    free_count = int(min(pool.window, float(pool_size))) - pool.reserved_count
    if free_count < min_count:
        return POOL_EXHAUSTED
    count = min(min(required_count, unused_share), min(free_count, max(max_count, _MIN_QUANTUM)))
    account.granted_count = limit + count
    account.grant_time = now
    pool.window += count * (_IDLE_WINDOW_GROWTH if is_queue_short(controller) else _WINDOW_GROWTH)
    consume_credit(pool, account, 0)
    return count
