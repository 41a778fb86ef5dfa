"""Path MTU discovery and black hole detection, after RFC 8899.

Ordinary traffic confirms sizes. Padding is sent on request, and after the largest datagram was
lost. The size only decreases, and both ends of a path converge on the smaller one.

A full queue also drops large datagrams and passes small ones. So small *control datagrams*
follow a repeated probe: if as many bytes of those arrive, the queue had room for the probe.
"""

import math

from ltps.link.burst import BASE_MTU, PACKET_OVERHEAD
from ltps.link.compilation import Record, jitable
from ltps.link.frames import MAX_COPY_COUNT, Status

_MTUS = (576, 1000, 1200, 1280, 1400, 1450, BASE_MTU, 4000, 8500)
MIN_PAYLOAD_SIZE = _MTUS[0] - PACKET_OVERHEAD
BASE_PAYLOAD_SIZE = BASE_MTU - PACKET_OVERHEAD
_MAX_FAILURE_COUNT = 12
CONTROL_PAYLOAD_SIZE = MIN_PAYLOAD_SIZE - 1
"""Below every tested size, so that a control datagram confirms none."""
_CONTROL_SIZE_FACTOR = 1.5
_MAX_BACKOFF_EXPONENT = 5
_MAX_BACKOFF_COUNT = 16
"""A queue that stays full for longer is not filled by other paths' probes."""
_CONFIRMATION_LIFETIME_S = 1.0


class PathMtu(Record):
    payload_size: int
    """The limit: no larger payload is sent."""
    max_confirmed_size: int = BASE_PAYLOAD_SIZE
    max_received_size: int
    carries_chunks: bool
    has_probed: bool
    is_probing: bool
    """Until `payload_size` has passed in both directions."""
    probe_size: int
    """The size of the padding to send next, or 0."""
    confirmed_size: int = MIN_PAYLOAD_SIZE
    confirmation_expiry: float = -math.inf
    tested_size: int
    tested_number: int
    failure_count: float
    backoff_count: int
    """Of the failures behind a full queue since the last confirmation."""
    control_count: int
    """Of the control datagrams that end at packet number `last_control_number`."""
    last_control_number: int


@jitable
def get_frame_size(mtu: PathMtu) -> int:
    """Messages use a jumbo frame only after one has passed."""
    return min(mtu.payload_size, mtu.max_confirmed_size)


@jitable
def get_probe_backoff(mtu: PathMtu) -> int:
    """Return the divisor of the probe rate. The probes of many processes can fill a queue."""
    if mtu.backoff_count > _MAX_BACKOFF_COUNT:
        return 1
    return 1 << min(mtu.backoff_count, _MAX_BACKOFF_EXPONENT)


@jitable
def start_probing(mtu: PathMtu, max_size: int) -> None:
    """Probe the path, unless that was done already with a limit of at most `max_size`."""
    if not mtu.has_probed or max_size < mtu.payload_size:
        mtu.probe_size = mtu.payload_size = min(mtu.payload_size, max(max_size, MIN_PAYLOAD_SIZE))
        mtu.carries_chunks = mtu.has_probed = mtu.is_probing = True
        mtu.confirmed_size, mtu.tested_size, mtu.failure_count = 0, 0, 0


@jitable
def finish_probing(mtu: PathMtu) -> bool:
    """Return True once, when the limit has passed in both directions."""
    if mtu.is_probing and min(mtu.confirmed_size, mtu.max_received_size) >= mtu.payload_size:
        mtu.is_probing = False
        return True
    return False


@jitable
def record_sent_size(mtu: PathMtu, size: int, packet_number: int) -> None:
    """Test the largest size. The test lasts until the last packet of a run of that size."""
    is_run = size == mtu.tested_size and packet_number == mtu.tested_number + 1
    if size >= MIN_PAYLOAD_SIZE and (size > mtu.tested_size or is_run):
        mtu.tested_size, mtu.tested_number = size, packet_number


@jitable
def plan_control_datagrams(mtu: PathMtu, size: int, probe_number: int) -> int:
    """Return how many follow a probe of `size` bytes, and make the test last until their end."""
    if not mtu.failure_count or size < mtu.tested_size:
        return 0
    count = math.ceil(_CONTROL_SIZE_FACTOR * (size + PACKET_OVERHEAD) / _MTUS[0])
    mtu.control_count = min(count, MAX_COPY_COUNT - 1)
    mtu.tested_number = mtu.last_control_number = probe_number + mtu.control_count
    mtu.tested_size = size
    return mtu.control_count


@jitable
def update_path_mtu(mtu: PathMtu, status: Status, control_count: int, now: float) -> bool:
    """Return whether `payload_size` was reduced. `control_count` datagrams have arrived."""
    if now > mtu.confirmation_expiry and not mtu.is_probing:
        mtu.confirmed_size = MIN_PAYLOAD_SIZE
    if mtu.tested_size <= mtu.confirmed_size:
        mtu.tested_size = 0
    elif status.max_payload_size >= mtu.tested_size:
        mtu.confirmed_size, mtu.tested_size = mtu.tested_size, 0
        mtu.max_confirmed_size = max(mtu.max_confirmed_size, mtu.confirmed_size)
        mtu.confirmation_expiry = now + _CONFIRMATION_LIFETIME_S
        mtu.failure_count = mtu.control_count = mtu.backoff_count = 0
    elif status.largest >= mtu.tested_number:
        failed_size, mtu.tested_size = mtu.tested_size, 0
        had_room = 0 < mtu.control_count <= _CONTROL_SIZE_FACTOR * control_count
        if mtu.control_count and not had_room:
            mtu.backoff_count += 1
        mtu.control_count = 0
        # Other failures must count too: a probe can fill a short queue that precedes a black hole.
        mtu.failure_count += 1.0 if had_room else 1 / _MAX_FAILURE_COUNT
        if mtu.failure_count < _MAX_FAILURE_COUNT:
            mtu.probe_size = max(mtu.probe_size, failed_size)
            return False
        smaller_size = MIN_PAYLOAD_SIZE
        for packet_size in _MTUS:
            if packet_size - PACKET_OVERHEAD < failed_size:
                smaller_size = packet_size - PACKET_OVERHEAD
        is_reduced, mtu.confirmed_size = smaller_size < mtu.payload_size, 0
        mtu.probe_size = mtu.payload_size = min(mtu.payload_size, smaller_size)
        # The path is known to drop large datagrams, so the next size needs less evidence.
        mtu.failure_count = _MAX_FAILURE_COUNT // 2
        return is_reduced
    return False
