"""Detection of paths that silently drop large datagrams, after RFC 8899.

Ordinary traffic confirms sizes. Padding is sent only after the largest datagram was lost.
"""

import math

from ltps.protocol.link.burst import PACKET_OVERHEAD
from ltps.protocol.link.frames import Acknowledgment

_PAYLOAD_SIZES = [mtu - PACKET_OVERHEAD for mtu in (576, 1000, 1200, 1280, 1400, 1450, 1500, 4000)]
MIN_PAYLOAD_SIZE = _PAYLOAD_SIZES[0]
_MAX_FAILURE_COUNT = 12
_CONFIRMATION_LIFETIME_S = 1.0
_REDUCTION_LIFETIME_S = 600.0


class PathMtu:
    def __init__(self, max_payload_size: int) -> None:
        self.payload_size = self._max_payload_size = max_payload_size
        self.probe_size = 0
        """The size of the padding to send now, or 0."""
        self._confirmed_size = MIN_PAYLOAD_SIZE
        self._confirmation_expiry = -math.inf
        self._reduction_expiry = math.inf
        self._tested_size = 0
        self._tested_number = 0
        self._failure_count = 0

    def record_sent(self, size: int, packet_number: int) -> None:
        """Record a burst that ends at `packet_number` and whose largest payload has `size`."""
        if size > MIN_PAYLOAD_SIZE and size > self._tested_size:
            self._tested_size, self._tested_number = size, packet_number

    def handle_acknowledgment(self, acknowledgment: Acknowledgment, now: float) -> bool:
        """Return whether `payload_size` was reduced."""
        if now > self._confirmation_expiry:
            self._confirmed_size = MIN_PAYLOAD_SIZE
        if now > self._reduction_expiry:
            self.payload_size, self._reduction_expiry = self._max_payload_size, math.inf
        if self._tested_size <= self._confirmed_size:
            self._tested_size = 0
        elif acknowledgment.max_payload_size >= self._tested_size:
            self._confirmed_size, self._tested_size = self._tested_size, 0
            self._confirmation_expiry = now + _CONFIRMATION_LIFETIME_S
            self._failure_count = 0
        elif acknowledgment.largest >= self._tested_number:
            failed_size, self._tested_size = self._tested_size, 0
            self._failure_count += 1
            if self._failure_count < _MAX_FAILURE_COUNT:
                self.probe_size = failed_size
                return False
            self._failure_count = 0
            smaller_size = max(size for size in _PAYLOAD_SIZES if size < failed_size)
            self.payload_size = min(self.payload_size, smaller_size)
            self.probe_size = self.payload_size
            self._confirmed_size = MIN_PAYLOAD_SIZE
            self._reduction_expiry = now + _REDUCTION_LIFETIME_S
            return True
        return False
