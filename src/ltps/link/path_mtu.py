"""Detection of paths that silently drop large datagrams, after RFC 8899.

Ordinary traffic confirms sizes. Padding is sent only after the largest datagram was lost.
"""

import math

from ltps.link.burst import PACKET_OVERHEAD
from ltps.link.compilation import Record, jitable
from ltps.link.frames import Status

_MTUS = (576, 1000, 1200, 1280, 1400, 1450, 1500, 4000)
MIN_PAYLOAD_SIZE = _MTUS[0] - PACKET_OVERHEAD
_MAX_FAILURE_COUNT = 12
_CONFIRMATION_LIFETIME_S = 1.0
_REDUCTION_LIFETIME_S = 600.0


class PathMtu(Record):
    payload_size: int
    probe_size: int
    """The size of the padding to send now, or 0."""
    confirmed_size: int = MIN_PAYLOAD_SIZE
    confirmation_expiry: float = -math.inf
    reduction_expiry: float = math.inf
    tested_size: int
    tested_number: int
    failure_count: int


@jitable
def record_sent_size(mtu: PathMtu, size: int, packet_number: int) -> None:
    """Test the largest size. The test lasts until the last packet of a run of that size."""
    is_run = size == mtu.tested_size and packet_number == mtu.tested_number + 1
    if size > MIN_PAYLOAD_SIZE and (size > mtu.tested_size or is_run):
        mtu.tested_size, mtu.tested_number = size, packet_number


@jitable
def update_path_mtu(mtu: PathMtu, status: Status, max_payload_size: int, now: float) -> bool:
    """Return whether `payload_size` was reduced."""
    if now > mtu.confirmation_expiry:
        mtu.confirmed_size = MIN_PAYLOAD_SIZE
    if now > mtu.reduction_expiry:
        mtu.payload_size, mtu.reduction_expiry = max_payload_size, math.inf
    if mtu.tested_size <= mtu.confirmed_size:
        mtu.tested_size = 0
    elif status.max_payload_size >= mtu.tested_size:
        mtu.confirmed_size, mtu.tested_size = mtu.tested_size, 0
        mtu.confirmation_expiry = now + _CONFIRMATION_LIFETIME_S
        mtu.failure_count = 0
    elif status.largest >= mtu.tested_number:
        failed_size, mtu.tested_size = mtu.tested_size, 0
        mtu.failure_count += 1
        if mtu.failure_count < _MAX_FAILURE_COUNT:
            mtu.probe_size = failed_size
            return False
        mtu.failure_count = 0
        smaller_size = MIN_PAYLOAD_SIZE
        for packet_size in _MTUS:
            if packet_size - PACKET_OVERHEAD < failed_size:
                smaller_size = packet_size - PACKET_OVERHEAD
        mtu.probe_size = mtu.payload_size = min(mtu.payload_size, smaller_size)
        mtu.confirmed_size = MIN_PAYLOAD_SIZE
        mtu.reduction_expiry = now + _REDUCTION_LIFETIME_S
        return True
    return False
