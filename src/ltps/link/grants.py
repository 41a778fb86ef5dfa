"""Hands out the credit pool to the connections that wait for it, paced per source site."""

import math

from ltps.link.burst import BASE_MTU
from ltps.link.compilation import jitable
from ltps.link.credit import (
    POOL_EXHAUSTED,
    get_allowance,
    get_limit,
    grant_credit,
    is_sender_blocked,
    release_account,
)
from ltps.link.scheduler import (
    add_item,
    charge_bytes,
    get_quantum,
    pop_item,
    select_priority,
)
from ltps.link.state import Connection, Link, request_status

_RESERVATION_TIMEOUT_S = 0.05


@jitable
def schedule_grant(link: Link, connection: Connection) -> None:
    """Queue the connection for a grant, if its demand exceeds its credit."""
    account = connection.account
    if account.demand_count > get_limit(link.shared.pool, account):
        scheduler = link.paths[connection.path_index].grant_scheduler
        add_item(scheduler, link.successors, connection.index, account.priority)


@jitable
def serve_grants(link: Link, now: float) -> tuple[float, bool]:
    """Return when to continue, and whether any connection still waits."""
    shared, pool = link.shared, link.shared.pool
    if now >= pool.expiry_time:  # Release the credit of silent senders.
        pool.expiry_time = now + _RESERVATION_TIMEOUT_S
        for index in range(shared.connection_count if pool.reservation_count else 0):
            account = link.connections[index].account
            if account.reservation and not account.is_progressing:
                release_account(pool, account)
            account.is_progressing = False
    next_time, has_waiting_senders = math.inf, False
    # Sites take turns at going first, because they share the pool.
    shared.first_grant_path += 1
    for index in range(len(link.paths)):
        scheduler = link.paths[(shared.first_grant_path + index) % len(link.paths)].grant_scheduler
        if not scheduler.item_count:
            continue
        scheduler.is_controlled = not pool.allowance
        while select_priority(scheduler, now):
            connection = link.connections[scheduler.heads[scheduler.priority]]
            controller = scheduler.controllers[scheduler.traffic_class]
            connection.account.grant_class = scheduler.traffic_class
            count = grant_credit(pool, connection.account, controller, get_quantum(scheduler), now)
            if count == POOL_EXHAUSTED:
                controller.limited_time = -math.inf
                break
            pop_item(scheduler, link.successors)
            if not get_allowance(pool, connection.account):
                charge_bytes(scheduler, count * BASE_MTU, now)
            if count:
                schedule_grant(link, connection)
            if count or is_sender_blocked(connection.account):  # The allowance may have grown.
                request_status(connection)
        next_time = min(next_time, scheduler.resume_time)
        has_waiting_senders |= scheduler.item_count > 0
    if pool.reservation_count:
        next_time = min(next_time, pool.expiry_time)
    return next_time, has_waiting_senders
