"""The RTT estimate and the probe timeout, after RFC 9002."""

import math

from ltps.link.compilation import Record, jitable
from ltps.link.frames import Status

_TIMER_GRANULARITY_S = 0.0015
_MAX_PROBE_TIMEOUT_S = 0.25
_BACKOFF_FRACTION = 0.35
_FAST_PROBING_S = 0.1
"""After about this much silence, the time between probes doubles."""
_MAX_REORDERING_WINDOW_S = 0.025
_MAX_HOST_DELAY_S = 0.07
_UNRESPONSIVE_PROBE_COUNT = 6
_UNRESPONSIVE_DURATION_S = 0.1


class ProbeTimer(Record):
    expiry_time: float = math.inf
    smoothed_rtt: float
    """Excludes the time that datagrams wait in either host."""
    min_rtt: float = math.inf
    rtt_variation: float
    host_delay: float
    ack_delay: float
    probe_count: int
    """Consecutive probe timeouts without an acknowledgment."""
    wait_start_time: float
    last_probe_time: float
    awaited_number: int


@jitable
def _start_timer(timer: ProbeTimer, now: float) -> None:
    if not timer.probe_count:
        timer.wait_start_time = now
    timeout = timer.smoothed_rtt + 2 * (timer.rtt_variation + timer.host_delay)
    timeout += timer.ack_delay + _TIMER_GRANULARITY_S
    silence = now - timer.wait_start_time
    backoff = max(silence * _BACKOFF_FRACTION, silence - _FAST_PROBING_S)
    max_timeout = _MAX_PROBE_TIMEOUT_S + 2 * timer.host_delay
    timer.expiry_time = now + min(max(timeout, backoff), max_timeout)


@jitable
def await_acknowledgment(
    timer: ProbeTimer, packet_number: int, ack_delay: float, default_rtt: float, now: float
) -> None:
    """Expect an acknowledgment for the status whose first copy is `packet_number`."""
    timer.awaited_number, timer.ack_delay = packet_number, ack_delay
    if timer.min_rtt == math.inf:
        timer.smoothed_rtt = timer.rtt_variation = max(default_rtt, _TIMER_GRANULARITY_S)
    if timer.expiry_time == math.inf:
        _start_timer(timer, now)


@jitable
def record_acknowledgment(
    timer: ProbeTimer, status: Status, rtt: float, has_many_peers: bool, now: float
) -> None:
    if timer.min_rtt == math.inf:
        timer.smoothed_rtt, timer.rtt_variation = rtt, rtt / 2
    timer.min_rtt = min(timer.min_rtt, rtt)
    timer.rtt_variation += (abs(rtt - timer.smoothed_rtt) - timer.rtt_variation) / 4
    timer.smoothed_rtt += (rtt - timer.smoothed_rtt) / 8
    host_delay = status.host_delay_us * 1e-6
    if has_many_peers and timer.probe_count and status.largest < timer.awaited_number:
        # The answer was late, not lost. Each probe would otherwise time out in the same way.
        host_delay = max(host_delay, now - timer.wait_start_time)
    timer.probe_count = 0
    change = min(host_delay, _MAX_HOST_DELAY_S) - timer.host_delay
    timer.host_delay += change if change > 0 else change / (16 if timer.ack_delay else 4)
    if timer.expiry_time != math.inf:
        timer.expiry_time = math.inf
        if status.largest < timer.awaited_number:
            _start_timer(timer, now)


@jitable
def record_timeout(timer: ProbeTimer, now: float) -> bool:
    """Return whether this timeout is the one that makes the peer count as unresponsive."""
    was_unresponsive = is_unresponsive(timer)
    timer.expiry_time = math.inf
    timer.probe_count += 1
    timer.last_probe_time = now
    return is_unresponsive(timer) and not was_unresponsive


@jitable
def is_unresponsive(timer: ProbeTimer) -> bool:
    return (
        timer.probe_count >= _UNRESPONSIVE_PROBE_COUNT
        and timer.last_probe_time - timer.wait_start_time >= _UNRESPONSIVE_DURATION_S
    )


@jitable
def get_reordering_window(timer: ProbeTimer) -> float:
    window = timer.smoothed_rtt / 4 + 2 * timer.rtt_variation + _TIMER_GRANULARITY_S
    return min(window, _MAX_REORDERING_WINDOW_S)
