"""A window per bottleneck, which keeps the one-way queueing delay near a target.

Loss never acts on the window directly. If it is more frequent behind a long queue than behind a
short one, the queue overflows, and the target is lowered. See journal/flow-transport.md.
"""

import math

from ltps.flow.state import Connection, LossCounts, Path
from ltps.link.compilation import jitable

MAX_TARGET_DELAY_S = 0.003
_MIN_TARGET_DELAY_S = 0.0001
_TARGET_RECOVERY_PER_ROUND = 1.005
INITIAL_LINK_WINDOW = 128_000
"""Of all senders of a site link together."""
INITIAL_LOCAL_WINDOW = 32_000
_INITIAL_LINK_RATE = 12e6
_MIN_WINDOW, _MAX_WINDOW = 3000.0, 64e6
_GAIN = 0.5
_FAIRNESS_SIZE = 12_000
"""All senders together add this to their windows in each round, which equalizes them."""
_MIN_ROUND_S = 0.001
_RATE_INTERVAL_S = 0.02
_MAX_COMPETING_RTT_S = 0.25
_MIN_RTT_LIFETIME_S = 10.0
_LOSS_MEMORY_COUNT = 1000
_MIN_EXCESS_LOSS = 0.02
_RECEIVER_STALL_S = 0.004
"""A receiver's budget must hold what arrives while it does not read for this long."""
_MAX_QUANTUM_S = 0.001


@jitable
def get_pacing_rate(path: Path) -> float:
    """A whole window per minimum RTT queues only what exceeds the bandwidth-delay product."""
    return min(path.window / path.min_rtt, path.max_rate)


@jitable
def get_quantum_size(path: Path) -> float:
    """Return the bytes to send at once. Several quanta per window survive a lost acknowledgment."""
    size = min(path.window / 4, get_pacing_rate(path) * _MAX_QUANTUM_S)
    return min(size, path.window - path.in_flight_size)


@jitable
def record_quantum(path: Path, size: int, now: float) -> None:
    earliest_time = now - path.target_delay / 2
    path.pacing_time = max(path.pacing_time, earliest_time) + size / get_pacing_rate(path)


@jitable
def get_receiver_window(connection: Connection, path: Path) -> float:
    return connection.receive_budget * (1 + path.min_rtt / _RECEIVER_STALL_S)


@jitable
def get_loss_rate(counts: LossCounts) -> float:
    return counts.lost / max(counts.total, 1.0)


@jitable
def record_delays(
    connection: Connection, path: Path, rtt: float, hold_s: float, transit: float, now: float
) -> None:
    """`rtt` includes the receiver's `hold_s`. `transit` is the difference of the two clocks."""
    network_rtt = max(rtt - hold_s, 1e-5)
    if connection.min_rtt == math.inf:
        connection.rtt, connection.rtt_deviation = rtt, rtt / 4
    connection.rtt_deviation += (abs(rtt - connection.rtt) - connection.rtt_deviation) / 4
    connection.rtt += (rtt - connection.rtt) / 8
    if now > connection.min_rtt_expiry:
        connection.min_rtt, connection.next_min_rtt = connection.next_min_rtt, math.inf
        connection.min_rtt_expiry = now + _MIN_RTT_LIFETIME_S
    connection.min_rtt = min(connection.min_rtt, network_rtt)
    connection.next_min_rtt = min(connection.next_min_rtt, network_rtt)
    # One direction cannot queue for longer than both, which corrects the drift of the clocks.
    lowest_base = transit - (network_rtt - connection.min_rtt)
    connection.base_transit = min(max(connection.base_transit, lowest_base), transit)
    connection.queue_delay = transit - connection.base_transit
    if not path.min_rtt:
        path.min_rtt = path.network_rtt = network_rtt
        path.window = max(path.window, _INITIAL_LINK_RATE * network_rtt / path.sender_count)
    path.min_rtt += (connection.min_rtt - path.min_rtt) / 4
    path.network_rtt += (network_rtt - path.network_rtt) / 8


@jitable
def _add_losses(counts: LossCounts, total: int, lost_count: int) -> None:
    decay = min(_LOSS_MEMORY_COUNT / (counts.total + total), 1.0)
    counts.total, counts.lost = (counts.total + total) * decay, (counts.lost + lost_count) * decay


@jitable
def _get_overflow_rate(path: Path) -> float:
    """Return the loss that long queues add, if it is significant, and otherwise 0."""
    long, short = path.long_queue_losses, path.short_queue_losses
    excess = get_loss_rate(long) - get_loss_rate(short)
    rate = (long.lost + short.lost + 1) / (long.total + short.total + 2)
    variance = rate * (1 - rate) * (1 / (long.total + 1) + 1 / (short.total + 100))
    return excess if excess > max(3 * math.sqrt(variance), _MIN_EXCESS_LOSS) else 0.0


@jitable
def _finish_round(path: Path, now: float) -> None:
    delay, target = path.round_delay_sum / path.round_size, path.target_delay
    overflow_rate = _get_overflow_rate(path)
    if overflow_rate > 0:
        path.target_delay = max(min(target, path.loss_delay / 2), _MIN_TARGET_DELAY_S)
        path.window *= max(0.9 - overflow_rate, 0.5)
        path.max_delivery_rate *= 1 - overflow_rate
        path.long_queue_losses.total = path.long_queue_losses.lost = 0.0
        path.reduction_time, path.empty_round_count, path.is_starting = now, 0, False
    elif delay > target or path.is_limited:
        growth = _GAIN * (target - delay) / (max(path.network_rtt, delay) + target)
        path.empty_round_count = path.empty_round_count + 1 if delay < target / 4 else 0
        if path.empty_round_count:
            growth = max(growth, min(path.empty_round_count / 16, 1.0) ** 2, path.is_starting)
        path.window += growth * path.window + path.is_limited * _FAIRNESS_SIZE / path.sender_count
        path.is_starting &= delay < target
    path.target_delay = min(path.target_delay * _TARGET_RECOVERY_PER_ROUND, MAX_TARGET_DELAY_S)
    # All senders together keep half of the link, even behind a queue that TCP keeps long.
    fair_rate = path.max_delivery_rate / (2 * path.sender_count)
    fair_window = fair_rate * min(path.network_rtt, _MAX_COMPETING_RTT_S)
    path.window = min(max(path.window, fair_window, _MIN_WINDOW), _MAX_WINDOW)
    path.round_start_time, path.round_size, path.round_delay_sum = now, 0, 0.0
    path.is_limited = False


@jitable
def record_outcomes(
    path: Path,
    delay: float,
    acked_size: int,
    acked_count: int,
    lost_count: int,
    send_time: float,
    now: float,
) -> None:
    """Account for packets that saw a queue of `delay`. The newest was sent at `send_time`."""
    total = acked_count + lost_count
    _add_losses(path.losses, total, lost_count)
    path.loss_delay += (delay - path.loss_delay) * lost_count / (lost_count + 16)
    if delay < 0.7 * path.loss_delay:
        _add_losses(path.short_queue_losses, total, lost_count)
    elif send_time > path.reduction_time + path.network_rtt:
        _add_losses(path.long_queue_losses, total, lost_count)
    path.interval_size += acked_size
    elapsed = now - path.interval_start_time
    if elapsed > max(_RATE_INTERVAL_S, path.network_rtt):
        path.max_delivery_rate = max(path.max_delivery_rate, path.interval_size / elapsed)
        path.interval_start_time, path.interval_size = now, 0
    path.round_size += acked_size
    path.round_delay_sum += acked_size * delay
    is_round_over = send_time > path.round_start_time and now > path.round_start_time + _MIN_ROUND_S
    if is_round_over and path.round_size:
        _finish_round(path, now)
