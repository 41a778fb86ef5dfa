"""Receiver credit: keeps the datagrams in flight to a process within its socket buffer and port.

Every sender has a sliding allowance that needs no request. The allowance shrinks to zero as
the number of peers grows. A sender with a larger backlog gets grants from a shared pool, and
without allowances the grants are paced by the queueing delay that the receiver measures.
"""

import math
from collections.abc import Callable

from ltps.protocol.link.frames import Status
from ltps.protocol.link.scheduler import Scheduler

_UNLIMITED_ALLOWANCE = 2**30
_MAX_ALLOWANCE = 512
INCAST_PEER_COUNT = 170
"""With more peers, one unscheduled datagram from each would overflow a 256 KiB port queue."""
_MIN_POOL_SIZE = 256
_MIN_QUANTUM = 44
"""One full GSO packet."""
_MIN_WINDOW = 128
_WINDOW_BACKOFF = 0.7
_WINDOW_GROWTH = 0.01
_IDLE_WINDOW_GROWTH = 0.1
_MAX_RESERVATION = 1024
_RESERVATION_TIMEOUT_S = 0.05


class CreditAccount:
    """One sender's credit. All counts are cumulative, as `Status.sent_count` is."""

    def __init__(self, scheduler: "Scheduler[CreditAccount]", on_grant: Callable[[], None]):
        self.scheduler = scheduler
        self.on_grant = on_grant
        self.reported_count = 0
        """The sender's own count; `consumed_count` adds an estimate of later datagrams."""
        self.advertised_limit = 0
        self.consumed_count = 0
        self.granted_count = 0
        self.grant_time = -math.inf
        self.demand_count = 0
        self.priority = 0
        self.is_progressing = False

    def is_sender_blocked(self) -> bool:
        return self.advertised_limit <= self.reported_count < self.demand_count


class CreditPool:
    def __init__(self, capacity: int, mtu: int, is_enabled: bool) -> None:
        self.allowance = 0
        self._capacity = capacity
        self._mtu = mtu
        self._is_enabled = is_enabled
        self._size = 0
        self._window = math.inf
        self._reservations: dict[CreditAccount, int] = {}
        self._reserved_count = 0
        self._expiry_time = -math.inf
        self.set_peer_count(1)

    def set_peer_count(self, peer_count: int) -> None:
        self.peer_count = peer_count = max(peer_count, 1)
        # The rest is for statuses, which need no credit, and for memory that Linux frees late.
        usable_count = int(max(0.68 * self._capacity, min(0.85 * self._capacity, _MIN_POOL_SIZE)))
        allowance = min(
            max(self._capacity // 3, usable_count - _MIN_POOL_SIZE) // peer_count,
            INCAST_PEER_COUNT**4 // peer_count**4,
            _MAX_ALLOWANCE,
        )
        self._size = max(usable_count - allowance * peer_count, 1)
        self.allowance = allowance if self._is_enabled else _UNLIMITED_ALLOWANCE

    def get_limit(self, account: CreditAccount) -> int:
        return max(account.granted_count, account.consumed_count + self.allowance)

    def handle_status(self, account: CreditAccount, status: Status, later_count: int) -> None:
        """Apply `status`, which `later_count` received packets have overtaken."""
        account.consumed_count = account.reported_count = status.sent_count
        account.demand_count = status.sent_count + status.backlog_count
        account.granted_count = min(account.granted_count, account.demand_count)
        account.priority = status.backlog_priority
        self.consume_credit(account, later_count)

    def consume_credit(self, account: CreditAccount, count: int) -> None:
        account.consumed_count += count
        account.is_progressing = True
        self._update_account(account)

    def release_account(self, account: CreditAccount) -> None:
        """Free the reservation, and grant nothing more before the sender's next status."""
        account.demand_count = 0
        self._reserved_count -= self._reservations.pop(account, 0)

    def expire_reservations(self, now: float) -> None:
        """Release the credit of silent senders."""
        if now >= self._expiry_time:
            self._expiry_time = now + _RESERVATION_TIMEOUT_S
            for account in list(self._reservations):
                if not account.is_progressing:
                    self.release_account(account)
                account.is_progressing = False

    def get_timer(self) -> float:
        return self._expiry_time if self._reservations else math.inf

    def grant_credit(
        self, account: CreditAccount, _priority: int, max_count: int, now: float
    ) -> int | None:
        """The `serve` function of the grant schedulers."""
        controller = account.scheduler.controller
        if controller.has_overflowed:
            # Senders that were late used their grants together, which pacing cannot prevent.
            controller.has_overflowed = False
            self._window = max(_WINDOW_BACKOFF * min(self._window, self._size), _MIN_WINDOW)
        limit = self.get_limit(account)
        share = min(
            max(self._size // (len(self._reservations) + 1), _MIN_QUANTUM), _MAX_RESERVATION
        )
        unused_share = share - self._reservations.get(account, 0)
        required_count = account.demand_count - limit
        min_count = min(required_count, max(self._size // 4, 1), _MIN_QUANTUM)
        if required_count <= 0 or unused_share < min_count:
            if account.is_sender_blocked():  # The allowance has grown.
                account.on_grant()
            return 0
        free_count = int(min(self._size, self._window)) - self._reserved_count
        if free_count < min_count:
            return None
        count = min(required_count, unused_share, free_count, max(max_count, _MIN_QUANTUM))
        account.granted_count = limit + count
        account.is_progressing = True
        account.grant_time = now
        self._window += count * (
            _IDLE_WINDOW_GROWTH if controller.is_queue_short() else _WINDOW_GROWTH
        )
        account.on_grant()
        self._update_account(account)
        return count * self._mtu

    def _update_account(self, account: CreditAccount) -> None:
        self._reserved_count -= self._reservations.pop(account, 0)
        reserved_count = account.granted_count - account.consumed_count - self.allowance
        if reserved_count > 0:
            self._reservations[account] = reserved_count
            self._reserved_count += reserved_count
        if account.demand_count > self.get_limit(account):
            account.scheduler.add_item(account, account.priority)
