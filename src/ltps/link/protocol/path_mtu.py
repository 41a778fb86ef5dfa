"""Path MTU discovery and black hole detection, after RFC 8899.

A test sends one padded probe per round, on request or after the largest packets were lost. The
limit only decreases, and both ends of a path converge on the smaller one.

A full queue also drops large datagrams and passes small ones. So small *fillers* follow a repeated
probe: if as many bytes of those arrive, the queue had room for the probe.
"""

import math

from ltps.link.compilation import Words, jitable
from ltps.link.protocol import state
from ltps.link.protocol.congestion import INITIAL_LINK_RATE, restore_rate
from ltps.link.protocol.payload_queue import fit_payloads
from ltps.link.protocol.state import Connection, Core, PathMtu
from ltps.link.protocol.wire import BASE_MTU, get_body_size

_MTUS = (576, 1000, 1200, 1280, 1400, 1450, BASE_MTU, 4000, 8500)
FILLER_BODY_SIZE = get_body_size(_MTUS[0])
_FILLER_SIZE_FACTOR = 1.5
_MIN_UNCONGESTED_ROOM = 0.4
"""The bytes of fillers that arrive, as a fraction of the probe's."""
_MAX_FAILURE_COUNT = 12
_MAX_SUSPECT_LOSS_COUNT = 8
_MAX_BACKOFF_EXPONENT = 4
_MAX_BACKOFF_COUNT = 16
"""A queue that stays full for longer is not filled by other paths' probes."""
_MIN_ROUND_S = 0.001


@jitable
def _start_test(core: Core, connection: Connection, tested_mtu: int) -> None:
    mtu = connection.mtu
    mtu.tested_mtu, mtu.probe_number = tested_mtu, 0
    mtu.failure_count, mtu.backoff_count = 0.0, 0
    state.activate_connection(core, connection)


@jitable
def start_probing(core: Core, connection: Connection) -> None:
    """Test the limit, unless that was done already."""
    if not connection.mtu.has_started:
        connection.mtu.has_started = True
        _start_test(core, connection, connection.mtu.limit)


@jitable
def _report_result(core: Core, connection: Connection) -> None:
    mtu = connection.mtu
    if mtu.has_started and mtu.has_peer_probe and not mtu.tested_mtu and not mtu.is_reported:
        mtu.is_reported = True
        state.add_result(core, state.PATH_PROBED, connection.address, 0, 0)


@jitable
def _reduce_limit(core: Core, connection: Connection, limit: int) -> None:
    if limit < connection.mtu.limit:
        connection.mtu.limit = limit
        fit_payloads(core, connection)
        for lane in range(state.LANE_COUNT):
            restore_rate(state.view_path(connection.path + lane * state.PATH_RECORD_SIZE))
        state.add_result(core, state.MTU_REDUCED, connection.address, limit, 0)


@jitable
def handle_probe(core: Core, connection: Connection, peer_limit: int, body_size: int) -> None:
    """Adopt the peer's limit, and test the opposite direction."""
    mtu = connection.mtu
    _reduce_limit(core, connection, max(peer_limit, _MTUS[0]))
    if mtu.tested_mtu > mtu.limit:
        _start_test(core, connection, mtu.limit)
    if body_size >= get_body_size(peer_limit):
        mtu.has_peer_probe = True
        start_probing(core, connection)
        _report_result(core, connection)


@jitable
def check_packet_sizes(core: Core, connection: Connection, acked_size: int, lost_size: int) -> None:
    """Test a path that keeps losing its largest packets, whose MTU may have fallen."""
    connection.suspect_size = max(connection.suspect_size, lost_size)
    if acked_size >= connection.suspect_size:
        connection.suspect_size = connection.size_failure_count = 0
    elif lost_size > acked_size:
        connection.size_failure_count += 1
    if connection.size_failure_count == _MAX_SUSPECT_LOSS_COUNT:
        if not connection.mtu.tested_mtu and _MTUS[0] < connection.suspect_size:
            _start_test(core, connection, min(connection.suspect_size, connection.mtu.limit))
        connection.suspect_size = connection.size_failure_count = 0


@jitable
def is_awaiting_ack(mtu: PathMtu) -> bool:
    return mtu.tested_mtu != 0 and mtu.probe_number != 0 and not mtu.is_answered


@jitable
def get_round_time(connection: Connection) -> float:
    mtu = connection.mtu
    is_ready = mtu.tested_mtu and connection.has_contact and not is_awaiting_ack(mtu)
    time = mtu.round_time if mtu.probe_number else state.view_path(connection.path).mtu_probe_time
    return time if is_ready else math.inf


@jitable
def _record_failure(core: Core, connection: Connection) -> None:
    mtu = connection.mtu
    room = min(mtu.received_filler_count * _MTUS[0] / mtu.tested_mtu, 1.0)
    if mtu.filler_count:
        mtu.backoff_count = 0 if room > _MIN_UNCONGESTED_ROOM else mtu.backoff_count + 1
    # Every failure must count: a probe can fill a short queue that precedes a black hole.
    mtu.failure_count += max(room**2, 1 / _MAX_FAILURE_COUNT)
    if mtu.failure_count >= _MAX_FAILURE_COUNT:
        limit = _MTUS[0]
        for size in _MTUS:
            limit = size if get_body_size(size) < get_body_size(mtu.tested_mtu) else limit
        _reduce_limit(core, connection, limit)
        # The path is known to drop large datagrams, so the next size needs less evidence.
        mtu.tested_mtu, mtu.failure_count = mtu.limit, _MAX_FAILURE_COUNT / 2


@jitable
def start_round(core: Core, connection: Connection, now: float) -> None:
    """The caller then sends a probe of `tested_mtu`, and `filler_count` fillers."""
    mtu = connection.mtu
    if mtu.probe_number:
        _record_failure(core, connection)
    else:
        path = state.view_path(connection.path)
        path.mtu_probe_time = now + mtu.tested_mtu * path.sender_count / INITIAL_LINK_RATE
    filler_count = math.ceil(_FILLER_SIZE_FACTOR * mtu.tested_mtu / _MTUS[0])
    is_congested = mtu.backoff_count > 1 and mtu.filler_count > 0  # Fillers add to the congestion.
    mtu.filler_count = filler_count if mtu.failure_count and not is_congested else 0
    mtu.probe_number, mtu.received_filler_count = connection.sent_number + 1, 0
    exponent = min(mtu.backoff_count, _MAX_BACKOFF_EXPONENT)
    factor = 1 if mtu.backoff_count > _MAX_BACKOFF_COUNT else 1 << exponent
    duration_s = connection.rtt + max(2 * connection.rtt_deviation, _MIN_ROUND_S)
    mtu.round_time, mtu.is_answered = now + factor * duration_s, False


@jitable
def handle_ack(core: Core, connection: Connection, bitmap: Words) -> None:
    mtu, highest = connection.mtu, connection.highest_acked
    if not mtu.tested_mtu or not 0 < mtu.probe_number <= highest:
        return
    if state.is_packet_acked(bitmap, highest, mtu.probe_number):
        mtu.confirmed_mtu, mtu.tested_mtu = max(mtu.confirmed_mtu, mtu.tested_mtu), 0
        _report_result(core, connection)
        return
    count, last_number = 0, mtu.probe_number + mtu.filler_count
    for number in range(mtu.probe_number + 1, min(last_number, highest) + 1):
        count += state.is_packet_acked(bitmap, highest, number)
    mtu.received_filler_count = max(mtu.received_filler_count, count)
    mtu.is_answered = highest >= last_number
