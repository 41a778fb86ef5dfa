"""Loss detection and the probe timeout, after RFC 9002, with one record per burst."""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from ltps.protocol.link.frames import Acknowledgment
from ltps.protocol.link.send_queue import ChunkTransfer

_TIMER_GRANULARITY_S = 0.0015
_MAX_PROBE_TIMEOUT_S = 0.25
_BACKOFF_FRACTION = 0.35
_FAST_PROBING_S = 0.1
"""After about this much silence, the time between probes doubles."""
_MAX_REORDERING_WINDOW_S = 0.025
_MAX_HOST_DELAY_S = 0.07


@dataclass(slots=True)
class SentBurst:
    """`copy_count` repetitions of `items`, in consecutive packets that end at `last_number`."""

    last_number: int
    items: Sequence[Any]
    """Per datagram: a chunk index of `transfer`, or without `transfer` a list of segments."""
    copy_count: int
    transfer: ChunkTransfer | None = None
    is_status: bool = False
    pending_bits: int = 0
    """Bit i is set while no copy of `items[-1 - i]` is acknowledged."""
    loss_time: float = math.inf

    def get_pending_items(self) -> list[Any]:
        bits = format(self.pending_bits, f"0{len(self.items)}b")
        return [item for item, bit in zip(self.items, bits, strict=True) if bit == "1"]


class LossRecovery:
    def __init__(self) -> None:
        self.smoothed_rtt = 0.0
        """Excludes the time that datagrams wait in either host."""
        self.min_rtt = math.inf
        self.probe_count = 0
        """Consecutive probe timeouts without an acknowledgment."""
        self.wait_start_time = 0.0
        self.last_probe_time = 0.0
        self.sent_bursts: deque[SentBurst] = deque()
        self._rtt_variation = 0.0
        self._host_delay = self._ack_delay = 0.0
        self._probe_time = math.inf
        self._awaited_number = 0

    def get_timer(self) -> float:
        if self.sent_bursts:
            return min(self._probe_time, self.sent_bursts[0].loss_time)
        return self._probe_time

    def record_burst(self, burst: SentBurst) -> None:
        burst.pending_bits = (1 << len(burst.items)) - 1
        self.sent_bursts.append(burst)

    def await_status(
        self, packet_number: int, ack_delay: float, default_rtt: float, now: float
    ) -> None:
        """Expect an acknowledgment for the status whose first copy is `packet_number`."""
        self._awaited_number, self._ack_delay = packet_number, ack_delay
        if self.min_rtt == math.inf:
            self.smoothed_rtt = self._rtt_variation = max(default_rtt, _TIMER_GRANULARITY_S)
        if self._probe_time == math.inf:
            self._start_probe_timer(now)

    def _start_probe_timer(self, now: float) -> None:
        if not self.probe_count:
            self.wait_start_time = now
        timeout = self.smoothed_rtt + 2 * (self._rtt_variation + self._host_delay)
        timeout += self._ack_delay + _TIMER_GRANULARITY_S
        silence = now - self.wait_start_time
        backoff = max(silence * _BACKOFF_FRACTION, silence - _FAST_PROBING_S)
        max_timeout = _MAX_PROBE_TIMEOUT_S + 2 * self._host_delay
        self._probe_time = now + min(max(timeout, backoff), max_timeout)

    def record_rtt(self, rtt: float) -> None:
        if self.min_rtt == math.inf:
            self.smoothed_rtt, self._rtt_variation = rtt, rtt / 2
        self.min_rtt = min(self.min_rtt, rtt)
        self._rtt_variation += (abs(rtt - self.smoothed_rtt) - self._rtt_variation) / 4
        self.smoothed_rtt += (rtt - self.smoothed_rtt) / 8

    def handle_acknowledgment(self, acknowledgment: Acknowledgment, now: float) -> None:
        largest = acknowledgment.largest
        self.probe_count = 0
        change = min(acknowledgment.host_delay_us * 1e-6, _MAX_HOST_DELAY_S) - self._host_delay
        self._host_delay += change if change > 0 else change / (16 if self._ack_delay else 4)
        if self._probe_time != math.inf:
            self._probe_time = math.inf
            if largest < self._awaited_number:
                self._start_probe_timer(now)
        loss_time = now
        if acknowledgment.has_reordering:
            window = self.smoothed_rtt / 4 + 2 * self._rtt_variation + _TIMER_GRANULARITY_S
            loss_time += min(window, _MAX_REORDERING_WINDOW_S)
        bitmap = int.from_bytes(acknowledgment.bitmap, "little")
        for burst in self.sent_bursts:
            age, item_count = largest - burst.last_number, len(burst.items)
            if age <= -item_count * burst.copy_count:
                break
            bits = bitmap >> age if age >= 0 else bitmap << -age
            for _ in range(burst.copy_count):
                burst.pending_bits &= ~bits
                bits >>= item_count
            if not burst.pending_bits:
                burst.loss_time = now
            elif age >= 0:
                burst.loss_time = min(burst.loss_time, loss_time)

    def take_lost_bursts(self, now: float) -> list[SentBurst]:
        """Remove the bursts whose outcome is known and return those with lost items."""
        lost = []
        while self.sent_bursts and self.sent_bursts[0].loss_time <= now:
            burst = self.sent_bursts.popleft()
            if burst.pending_bits:
                lost.append(burst)
        return lost

    def is_newest_status(self, burst: SentBurst) -> bool:
        return burst.is_status and burst.last_number >= self._awaited_number

    def take_timed_out_statuses(self, now: float) -> list[SentBurst] | None:
        """Return None before the probe timeout, and then the statuses that the probe replaces."""
        if now < self._probe_time:
            return None
        self._probe_time = math.inf
        self.probe_count += 1
        self.last_probe_time = now
        statuses = [burst for burst in self.sent_bursts if burst.is_status]
        self.sent_bursts = deque(burst for burst in self.sent_bursts if not burst.is_status)
        return statuses
