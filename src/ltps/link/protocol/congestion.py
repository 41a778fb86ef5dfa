"""Paces each bottleneck, so that a process keeps a bounded number of bytes in its queue.

A sender predicts the queue from its rate, and sends while the prediction is below its target. Each
acknowledgment corrects the prediction with a one-way delay, and each round trip corrects the rate.
Unlike a window, this is not slowed by a busy receiver or by the queue of the reverse direction.
Random loss changes nothing. journal/flow-transport.md has the measurements.
"""

import math

from ltps.link.compilation import jitable
from ltps.link.protocol.fairness import take_rate_factor
from ltps.link.protocol.overflow import (
    MIN_RATE,
    QUEUE_SIZE,
    get_own_delay,
    get_queue_scale,
    grow_queue_scale,
    is_queue_hidden,
)
from ltps.link.protocol.state import (
    INITIAL_WINDOW_SIZE,
    Connection,
    Path,
    SentPacket,
    view_noise,
    view_path,
)

INITIAL_LINK_RATE = 25e6
"""Of all senders of a site link together."""
INITIAL_LOCAL_RATE = 20e6
_COMPETING_SHARE = 0.45
"""Of a link, what all senders together keep behind a queue that TCP fills."""
_BULK_SHARE, _BULK_SENDER_COUNT = 0.1, 20
"""Bulk data yields through a lower target, which is at least that of one of so many senders."""
_BULK_YIELD_FACTOR = 2.2
_MIN_NOISE_S, _MAX_NOISE_S = 0.0002, 0.004
_MIN_NOISE_PEAK_S, _MAX_NOISE_PEAK_S = 0.001, 0.015
"""Coinciding packets of other senders explain a smaller change."""
_NOISE_GAIN, _NOISE_DECAY = 0.25, 0.997
"""Per sample."""
_PLATEAU_S, _MIN_PLATEAU_COUNT = 1.0, 20
"""A long delay that lasts for this time and number of samples is that of a new route."""
_RATE_GAIN = 0.4
_DOUBLING_ROUND_COUNT = 16
"""After so many rounds with an empty queue, the rate doubles in each."""
_OVERFLOW_MEMORY_S, _CAUTIOUS_ROUND_COUNT = 3.0, 128
"""For this long after an overflow, it takes so many rounds."""
_HIDDEN_GROWTH = 0.002
"""Per round, if only overflows reveal the queue."""
_MIN_RELIABLE_QUEUE_SIZE = 3000
"""With a smaller target, a single long delay may be noise, and does not end the start."""
_MIN_ROUND_S = 0.001
_RATE_INTERVAL_S = 0.02
_MIN_RTT_LIFETIME_S = 10.0
_RECEIVER_STALL_S = 0.004
"""A receiver's budget must hold what arrives while it does not read for this long."""
_START_WINDOW_GAIN = 2
_OVERLOAD_DELAY_S = 0.03
"""Behind a longer queue, the rate is at most twice the highest that was ever delivered."""
_MAX_FEEDBACK_DELAY_S = 0.01
_QUANTUM_S = 0.001
_CALIBRATION_DELAY_S, _CALIBRATION_INTERVAL_S, _MIN_CALIBRATION_SENDER_COUNT = 0.04, 0.25, 5


@jitable
def _get_target_delay(path: Path) -> float:
    """A target in bytes equalizes the senders' rates. Where the queue has room, noise is added."""
    scale = get_queue_scale(path)
    delay = get_own_delay(path) * min(scale, 1.0)
    if path.is_bulk:
        delay *= min(max(_BULK_SHARE, path.sender_count / _BULK_SENDER_COUNT), 1.0)
    noise_s = min(_MIN_NOISE_S / 2 + 2 * view_noise(path).mean_s, _MAX_NOISE_S) * (scale - 1)
    return max(delay, delay / 2 + noise_s)


@jitable
def _record_noise(path: Path, queue_delay: float, send_time: float) -> None:
    """A queue drains no faster than time passes, and hardly grows half as fast."""
    noise, change = view_noise(path), queue_delay - path.last_delay
    elapsed_s = max(send_time - path.last_send_time, 0.0)
    path.last_delay, path.last_send_time = queue_delay, send_time
    noise.mean_s += (abs(change) - noise.mean_s) / 32
    peak_s = max(change - elapsed_s / 2, -change - elapsed_s)
    peak_s -= max(get_own_delay(path) * min(path.queue_scale, 1.0), _MIN_NOISE_PEAK_S)
    peak_s = min(peak_s, _MAX_NOISE_PEAK_S)
    noise.peak_s = noise.peak_s * _NOISE_DECAY + max(peak_s - noise.peak_s, 0.0) * _NOISE_GAIN


@jitable
def _detect_route_change(connection: Connection, path: Path, rtt: float, now: float) -> None:
    own_delay = QUEUE_SIZE / max(path.max_delivery_rate, MIN_RATE)
    if connection.queue_delay < 2 * (own_delay + view_noise(path).peak_s):
        connection.plateau_count = 0
        return
    if not connection.plateau_count:
        connection.plateau_time, connection.plateau_rtt = now, rtt
    connection.plateau_rtt = min(connection.plateau_rtt, rtt)
    connection.plateau_count += 1
    if now > connection.plateau_time + _PLATEAU_S and connection.plateau_count > _MIN_PLATEAU_COUNT:
        connection.min_rtt = connection.next_min_rtt = connection.plateau_rtt
        connection.plateau_count = 0


@jitable
def _get_min_rate(path: Path) -> float:
    """Return the rate that does not yield to delay. Alone, it cannot build a queue."""
    flow_count = max(path.sender_count, path.local_peer_count)
    share = _COMPETING_SHARE * (_BULK_SHARE if path.is_bulk else 1.0)
    return max(share * path.max_delivery_rate / flow_count, MIN_RATE)


@jitable
def start_burst(path: Path, packet_size: int, random_fraction: float, now: float) -> None:
    """Call it whenever there is data to send. It acts only after an idle time."""
    if now <= path.drain_time + path.network_rtt + _MAX_FEEDBACK_DELAY_S:
        return
    if not path.is_starting:
        # The last burst's end had fewer competitors. An overflow can precede the first mean.
        path.rate = min(path.rate, path.mean_rate or path.rate)
    # The first packets of many senders together can exceed the queue, so they are staggered.
    path.drain_time = now + random_fraction * packet_size / path.rate * (path.sender_count > 1)


@jitable
def schedule_calibration(connection: Connection, random_fraction: float, now: float) -> None:
    """Call it after a burst. Among many senders, all its packets may have found a queue."""
    is_shared = view_path(connection.path).sender_count >= _MIN_CALIBRATION_SENDER_COUNT
    if is_shared and now > connection.last_calibration_time + _CALIBRATION_INTERVAL_S:
        connection.calibration_time = now + _CALIBRATION_DELAY_S * (0.5 + random_fraction)


@jitable
def get_send_time(path: Path) -> float:
    return max(path.drain_time - _get_target_delay(path), path.rate_limit_time)


@jitable
def get_quantum_size(path: Path) -> float:
    return path.rate * min(_get_target_delay(path) * 0.3, _QUANTUM_S)


@jitable
def record_packet(path: Path, packet: SentPacket, now: float) -> None:
    # Only messages that bypass the pacer reach this bound. If they are lost, nothing corrects it.
    duration_s = packet.packet_size / path.rate
    if path.drain_time < now + 2 * (_get_target_delay(path) + duration_s):
        path.drain_time = max(path.drain_time, now) + duration_s
    packet.predicted_delay = path.drain_time - now - path.correction_sum
    path.limited_s += path.is_limited * packet.packet_size / min(path.rate, path.max_rate)
    path.round_sent_size += packet.packet_size
    path.rate_limit_time = max(path.rate_limit_time, now - _QUANTUM_S)
    path.rate_limit_time += packet.packet_size / path.max_rate


@jitable
def restore_rate(path: Path) -> None:
    """Undo the response to losses that a black hole has caused."""
    initial_rate = min(INITIAL_LINK_RATE / path.sender_count, path.max_rate)
    if path.rate < initial_rate:
        path.rate = path.mean_rate = initial_rate
        path.drain_time = -math.inf


@jitable
def get_window(connection: Connection, path: Path) -> float:
    """Return the most unacknowledged bytes. It binds only if a receiver is slow or silent."""
    duration_s = _get_target_delay(path) + 2 * path.network_rtt + _MAX_FEEDBACK_DELAY_S
    stall_count = 1 + path.min_rtt / _RECEIVER_STALL_S
    start_window = INITIAL_WINDOW_SIZE + _START_WINDOW_GAIN * connection.acked_size
    return min(path.rate * duration_s, connection.receive_budget * stall_count, start_window)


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
    connection.max_queue_delay = max(connection.max_queue_delay, connection.queue_delay)
    _record_noise(path, connection.queue_delay, now - rtt)
    _detect_route_change(connection, path, network_rtt, now)
    if path.min_rtt == 0:
        path.min_rtt = path.network_rtt = network_rtt
    path.min_rtt += (connection.min_rtt - path.min_rtt) / 4
    path.network_rtt += (network_rtt - path.network_rtt) / 8


@jitable
def _finish_round(path: Path, now: float) -> None:
    delay, target = path.round_delay_sum / path.round_sample_count, _get_target_delay(path)
    if path.is_starting:  # The noise is not measured yet.
        delay = path.round_min_delay
    was_queue_long = path.is_queue_long
    path.is_queue_long = delay > 1.5 * target + _MIN_NOISE_S + 2 * view_noise(path).mean_s
    duration_s = max(_MIN_ROUND_S / 2, path.network_rtt / 3)
    is_rate_used = path.is_limited and path.round_sent_size > path.rate * duration_s
    factor = take_rate_factor(path)
    if delay > target or is_rate_used:
        growth = _RATE_GAIN * (target - delay) / max(path.network_rtt, delay, target)
        growth *= (
            _BULK_YIELD_FACTOR if path.is_bulk and growth < 0 and not is_queue_hidden(path) else 1.0
        )
        needs_confirmation = path.rate * target < _MIN_RELIABLE_QUEUE_SIZE and not was_queue_long
        path.is_starting &= delay < 2 * target or needs_confirmation
        path.empty_round_count = (path.empty_round_count + 1) * (delay < target / 4)
        is_cautious = now < path.overflow_time + _OVERFLOW_MEMORY_S
        if is_cautious and is_queue_hidden(path):
            growth = min(growth, _HIDDEN_GROWTH)
        if path.empty_round_count:
            round_count = _CAUTIOUS_ROUND_COUNT if is_cautious else _DOUBLING_ROUND_COUNT
            progress = 1.0 if path.is_starting else path.empty_round_count / round_count
            growth = max(growth, min(progress**2, 1.0))
        path.rate = min(max(path.rate * factor * (1 + growth), _get_min_rate(path)), path.max_rate)
        path.mean_rate += (path.rate - path.mean_rate) * (1.0 if path.is_starting else 0.1)
    grow_queue_scale(path, factor, now)
    path.round_start_time, path.round_sample_count, path.round_delay_sum = now, 0, 0.0
    path.is_limited, path.round_sent_size, path.round_min_delay = False, 0, math.inf


@jitable
def correct_prediction(path: Path, packet: SentPacket, queue_delay: float, now: float) -> None:
    """`packet` was acknowledged, and has waited in queues for `queue_delay`."""
    delay, max_rate = max(queue_delay - view_noise(path).peak_s, 0.0), 2 * path.max_delivery_rate
    if delay > _OVERLOAD_DELAY_S and 0 < max_rate < path.rate:
        path.rate = path.mean_rate = max(max_rate, MIN_RATE)
    yielding_share = 1 - _get_min_rate(path) / path.rate
    delay = min(delay, max(delay * yielding_share, 2 * _get_target_delay(path)))
    error = delay - packet.predicted_delay - path.correction_sum
    # The prediction includes the packet's own duration, so alone this error would let each sender
    # keep one packet in the queue. If that exceeds its share, a long queue makes it pause instead.
    target, duration_s = _get_target_delay(path), packet.packet_size / path.rate
    if duration_s > get_own_delay(path):
        fullness = min(max(delay / target - 0.5, 0.0), 1.0)
        error += fullness * duration_s * (1 - 1 / path.sender_count)
    correction = min(error, error / 2)  # Noise only ever adds delay.
    path.drain_time += correction
    path.correction_sum += correction
    path.sample_send_time = packet.send_time
    path.round_start_time = min(path.round_start_time, now)  # The first sample defines the base.
    path.round_sample_count += 1
    path.round_delay_sum += delay
    path.round_min_delay = min(path.round_min_delay, delay)
    if packet.send_time > path.round_start_time and now > path.round_start_time + _MIN_ROUND_S:
        _finish_round(path, now)


@jitable
def record_delivery(path: Path, size: int, now: float) -> None:
    path.interval_size += size
    elapsed = now - path.interval_start_time
    if elapsed > max(_RATE_INTERVAL_S, path.network_rtt):
        path.max_delivery_rate = max(path.max_delivery_rate, path.interval_size / elapsed)
        path.interval_start_time, path.interval_size = now, 0
