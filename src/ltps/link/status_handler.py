"""Applies a received status: its request for an acknowledgment, its demand, feedback and credit."""

import math

from ltps.link.burst import BASE_MTU, BurstHeader
from ltps.link.compilation import jitable
from ltps.link.congestion import LOW_RATE, add_delay_sample, add_loss_sample, limit_to_delivery_rate
from ltps.link.credit import INCAST_PEER_COUNT
from ltps.link.delivery_rate import add_delivery_sample
from ltps.link.frames import (
    ACK_DELAYED,
    ACK_IMMEDIATE,
    ACK_IMMEDIATE_AFTER_LOSS,
    PRIORITY_COUNT,
    Status,
)
from ltps.link.noise_limit import update_noise_limit
from ltps.link.probe_timer import record_acknowledgment
from ltps.link.receive_history import UNDELAYED_PEER_COUNT, convert_timestamp_difference
from ltps.link.send_queue import count_queued_units, schedule_queue
from ltps.link.state import (
    Connection,
    Link,
    Path,
    record_send_loss,
    request_acknowledgment,
)

# Each status is a datagram and a wake-up, so with many peers those that nothing waits for merge.
_ACK_DELAY_PER_PEER_S = 150e-6
_MAX_ACK_DELAY_S = 0.025
_REQUEST_DELAY_PER_PEER_S = 400e-6
_MAX_REQUEST_DELAY_S = 0.14
_ACK_TIMER_RESOLUTION_S = 0.004
"""Delayed acknowledgments are due at multiples of this, so that one wake-up sends many."""
_MIN_RTT_ERROR_S = 0.0003
"""The queueing delay that the minimum RTT may include."""


@jitable
def get_ack_delay(connection: Connection, status: Status) -> float:
    """In a large incast, the grant usually serves as the acknowledgment of a request for credit."""
    excess_count = (connection.max_peer_count - INCAST_PEER_COUNT) * (status.backlog_count > 0)
    return max(
        connection.ack_delay, min(excess_count * _REQUEST_DELAY_PER_PEER_S, _MAX_REQUEST_DELAY_S)
    )


@jitable
def schedule_acknowledgment(
    connection: Connection, status: Status, peer_count: int, arrival_time: float
) -> None:
    connection.max_peer_count = max(peer_count, status.peer_count)
    excess_count = max(connection.max_peer_count - UNDELAYED_PEER_COUNT, 0)
    connection.ack_delay = min(excess_count * _ACK_DELAY_PER_PEER_S, _MAX_ACK_DELAY_S)
    if not status.ack_request:
        return
    connection.requested_copy_count = status.copy_count
    threshold = ACK_IMMEDIATE_AFTER_LOSS if connection.has_unreported_loss else ACK_IMMEDIATE
    if status.ack_request >= threshold or not excess_count:
        connection.status_due_time = -math.inf
    elif connection.status_due_time == math.inf:
        # Spread these, because hundreds of acknowledgments at once would delay the grants.
        extra_delay = get_ack_delay(connection, status) - connection.ack_delay
        delay = connection.ack_delay + extra_delay * (connection.index & 31) / 32
        tick = math.floor((arrival_time + delay) / _ACK_TIMER_RESOLUTION_S)
        connection.status_due_time = tick * _ACK_TIMER_RESOLUTION_S


@jitable
def record_feedback(
    connection: Connection, path: Path, status: Status, burst: BurstHeader, now: float
) -> None:
    """Update the RTT, the loss rate and the pacer from a status that acknowledges new packets."""
    rtt = convert_timestamp_difference(status.transit_us + burst.transit_us)
    record_acknowledgment(connection.probe, status, max(rtt, 0.0), connection.ack_delay > 0, now)
    path.rtt = connection.probe.smoothed_rtt
    connection.interval_min_rtt = min(connection.interval_min_rtt, rtt)
    packet_count = max(status.largest - connection.acknowledged_largest, 0)
    received_count = status.received_count - connection.acknowledged_count
    lost_count = packet_count - received_count  # Negative after reordering.
    connection.acknowledged_largest += packet_count
    connection.acknowledged_count += received_count
    path.acknowledged_count += received_count
    path.lost_count += lost_count
    record_send_loss(connection, path, packet_count, lost_count)
    # With many peers in the site, acknowledgments of data are enough samples.
    has_data = connection.send_time >= connection.acknowledged_time or lost_count < 0
    if has_data or path.is_inter_site or not connection.ack_delay:
        controller = path.send_scheduler.controllers[connection.send_class]
        delay, min_rtt = status.queue_delay_us * 1e-6, connection.probe.min_rtt
        # The drift between two clocks inflates a one-way delay, but cancels in the RTT.
        # A fast sender keeps the one-way delay, since its minimum RTT may include a queue.
        if controller.base_rate < LOW_RATE and delay > rtt - min_rtt + _MIN_RTT_ERROR_S:
            delay = max(rtt - min_rtt, 0.0)
        send_time = min(connection.send_time, burst.arrival_time - rtt)
        sender_count, site_count = max(status.site_peer_count, 1), status.site_packet_count
        add_loss_sample(
            controller,
            path.send_scheduler.baseline_loss,
            packet_count,
            sender_count,
            site_count,
            min(status.site_lost_count, site_count),
            send_time,
            now,
        )
        add_delay_sample(controller, delay, send_time, min_rtt, now)
        if path.is_inter_site:  # These limits cost throughput where hosts delay packets.
            update_noise_limit(
                controller.noise_limit, delay / controller.peak_delay, packet_count, lost_count
            )
            estimator, mtu = path.delivery_rate, path.send_scheduler.datagram_unit_count * BASE_MTU
            rate = add_delivery_sample(estimator, connection.index, status.largest, delay, mtu)
            limit_to_delivery_rate(controller, rate, delay, estimator.max_rate)
    connection.acknowledged_time = burst.arrival_time - rtt - _ACK_TIMER_RESOLUTION_S


@jitable
def set_credit_limit(link: Link, connection: Connection, limit: int) -> None:
    was_blocked = connection.credit_limit <= connection.sent_count
    connection.credit_limit = limit
    if was_blocked != (limit <= connection.sent_count):
        for priority in range(PRIORITY_COUNT):
            if count_queued_units(connection, priority):
                if was_blocked:
                    schedule_queue(link, connection, priority)
                else:
                    request_acknowledgment(connection, ACK_DELAYED)
