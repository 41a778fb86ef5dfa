"""The records of the protocol. They refer to each other by address, and 0 is no record.

A kernel therefore takes one integer instead of tables, and nothing moves when peers are added.
Python owns the core, the connections and the paths. Kernels allocate and free the other records.
"""

import math
from typing import Annotated, Any

import numpy as np
from numba import carray, njit, types
from numba.extending import register_jitable

from ltps.link.compilation import JIT_OPTIONS, Bytes, F, Floats, Record, Words, jitable
from ltps.link.flows import PRIORITY_COUNT
from ltps.link.protocol.erasure_code import Interpolator, SymbolSet
from ltps.link.protocol.wire import BASE_MTU, MAX_CHUNK_SIZE, SLOT_COUNT
from ltps.tensors.memory import bind_symbol, get_pointer, libc, memmove

HISTORY_WORD_COUNT = 64
ACK_REDUNDANCY = 4
"""The number of acknowledgments that report each packet."""
TIMED_PROBE_COUNT = 64
INITIAL_WINDOW_SIZE = 32768
BUCKET_COUNT = 256
MAX_OUTPUT_COUNT = 256
OUTPUT_BUFFER_SIZE = 3 * 2**16
MAX_TAKEN_COUNT = 256
BLOCK_HEADER_SIZE = 24
RESULT_SIZE = 7
"""Words: the kind, the connection, a tag, a buffer, its size, a chunk count and a lost count.

Python frees the buffer. `PEER_UNRESPONSIVE` and `PEER_RESPONSIVE` have a duration in µs as their
tag, and a datagram count as their size.
"""
PAYLOAD_RECEIVED, UNRELIABLE_RECEIVED, INTRODUCTION_RECEIVED = range(3)
"""An introduction is a control datagram that no connection has accepted. Its tag is its address."""
FIRST_CONTACT, MTU_REDUCED, PATH_PROBED, PEER_UNRESPONSIVE, PEER_RESPONSIVE = range(3, 8)
"""The tag of `FIRST_CONTACT` is the source address, and that of `MTU_REDUCED` is the MTU."""
PARITY_RANK_OFFSET = 8
"""Parity waits for data of this many more priorities. Meanwhile, acknowledgments replace it."""
CONTROL_RANK, FIRST_PAYLOAD_RANK = 0, 1
MAIN_LANE, BULK_LANE, LANE_COUNT = range(3)
"""Each lane of a connection has its own queue, window and `Path`."""
BULK_RANK = FIRST_PAYLOAD_RANK + PRIORITY_COUNT + PARITY_RANK_OFFSET
FREE, RECEIVING, COMPLETE = range(3)
CURRENT_ROUTE, FORWARDED = -1, -2
"""In place of a port index. A forwarded datagram is already encrypted."""
ABSENT, RECEIVED = range(2)
"""The state of an incoming chunk. A higher one is the point of the parity that it holds."""

malloc = bind_symbol(libc, "malloc", "p", "p")
calloc = bind_symbol(libc, "calloc", "pp", "p")
free = bind_symbol(libc, "free", "p")
memset = bind_symbol(libc, "memset", "pip", "p")
_lock_mutex = bind_symbol(libc, "pthread_mutex_lock", "p")
_unlock_mutex = bind_symbol(libc, "pthread_mutex_unlock", "p")


class LossCounts(Record):
    """Decaying counts of datagrams."""

    total: float
    lost: float


class Noise(Record):
    """Of the differences between consecutive queueing delays of a path."""

    mean_s: float
    peak_s: float
    """Of the part that no queue explains."""


class RateMean(Record):
    """Of the rates of the senders whose chunks arrive through a bottleneck."""

    weight: float
    code_sum: float
    decay_time: float = -math.inf


class Path(Record):
    """The congestion state of a bottleneck: the link to another site, or a local peer's port.

    The record for bulk data follows that for all other traffic.
    """

    is_bulk: bool
    site_noise: Noise
    incoming_rates: RateMean
    round_code_error: float
    rate_lag: float
    """The doublings by which `rate` is below the senders' mean."""
    busy_time: float = -math.inf
    """Until this time, payloads use the path, and bulk data gets only `bulk_credit`."""
    busy_start_time: float
    bulk_credit: float
    is_inter_site: bool
    sender_count: int = 1
    """The processes that share the bottleneck."""
    local_peer_count: int
    """Of a local path: the peers that share this process's own port, if that is the bottleneck."""
    rate: float
    """This process's share of the bottleneck, in bytes per second."""
    mean_rate: float
    drain_time: float = -math.inf
    """When the last packet is predicted to leave the queue."""
    correction_sum: float
    """Of all corrections of `drain_time`, so that none is applied twice."""
    sample_send_time: float = -math.inf
    max_rate: float = math.inf
    rate_limit_time: float = -math.inf
    min_rtt: float
    """0 until it is measured. Like `network_rtt`, it excludes the receiver's delay."""
    network_rtt: float
    last_delay: float
    last_send_time: float
    """Of the last sample."""
    noise: int
    """The address of a `Noise`. All local paths share one, since each has few samples."""
    mtu_probe_time: float = -math.inf
    """No test of an MTU starts before this time."""
    round_start_time: float = math.inf
    round_sample_count: int
    round_delay_sum: float
    round_min_delay: float = math.inf
    is_limited: bool
    """The pacer has delayed data in this round."""
    is_queue_long: bool
    """The last round's delay exceeded what the target and noise explain."""
    limited_s: float
    empty_round_count: int
    is_starting: bool = True
    """The rate doubles in each round with an empty queue, until a queue has been long."""
    interval_start_time: float = -math.inf
    interval_size: int
    max_delivery_rate: float
    round_sent_size: int
    queue_scale: float = 0.3
    """Up to 1, a factor of the target delay. Above, it admits noise."""
    scale_step: float = 1.0
    scale_limit: float = 1.0
    """Applies only below 1."""
    reduction_time: float = -math.inf
    overflow_time: float = -math.inf
    episode_rate: float
    episode_loss_rate: float
    """After the first of a series of reductions that have not lowered the loss."""
    losses: LossCounts
    random_loss_rate: float = 0.25
    excess_loss_count: float
    suspect_losses: LossCounts
    """Since `excess_loss_count` was last 0."""
    peak_delay: float
    """The longest recent queueing delay that noise does not explain."""


class Group(Record):
    """What the sender knows of a group. The masks have a bit per chunk."""

    acked_mask: int
    lost_mask: int
    acked_count: int
    """Of distinct symbols. The receiver has the group once this reaches its number of chunks."""
    in_flight_count: int
    parity_count: int


class Outgoing(Record):
    """A payload at its sender. Its groups follow it in memory."""

    address: int
    next_payload: int
    serial: int
    tag: int
    """Negative for a message."""
    data: int
    payload_size: int
    priority: int
    lane: int
    rank: int
    """The priority of what it sends next, or -1 while it is not in its connection's queue."""
    slot: int
    """-1 until the first chunk is sent."""
    chunk_size: int
    chunk_count: int
    next_chunk: int
    repair_cursor: int
    """No group before this one needs a repair."""
    parity_cursor: int
    incomplete_group_count: int
    has_lost_tail: bool
    """The connection's last packet was lost, which suggests that a burst of loss has begun."""
    is_finished: bool
    reference_count: int
    """The sent packets that refer to it, and one more until Python has released `data`."""


class SentPacket(Record):
    next_packet: int
    number: int
    payload: int
    path: int
    rate_code: int
    symbol_index: int
    packet_size: int
    send_time: float
    predicted_delay: float
    """Its predicted time in the queue, minus the path's `correction_sum` when it was sent."""
    overtaken_time: float
    """When a later packet was acknowledged, or infinity."""
    is_lost: bool
    is_segment: bool
    """It was part of a GSO packet."""


class Incoming(Record):
    """A slot at the receiver. `data` holds the chunks, a state per chunk and a count per group."""

    state: int
    phase: int
    tag: int
    data: int
    payload_size: int
    chunk_size: int
    chunk_count: int
    received_count: int
    lost_count: int
    stale_number: int
    """No packet up to this number belongs to the present payload."""
    highest_number: int


class PathMtu(Record):
    limit: int
    """No larger packet is sent. It only decreases."""
    confirmed_mtu: int = BASE_MTU
    """Messages use a larger packet only after a probe of that size has arrived."""
    tested_mtu: int
    """0 while no test runs."""
    has_started: bool
    """A test of `limit` has been started."""
    has_peer_probe: bool
    """A probe of the peer's limit has arrived."""
    is_reported: bool
    probe_number: int
    """Of this round's probe, or 0. `filler_count` smaller probes follow it."""
    filler_count: int
    received_filler_count: int
    is_answered: bool
    """A later packet than the probe has been acknowledged."""
    round_time: float
    failure_count: float
    backoff_count: int
    """Of the rounds that failed behind a full queue."""


class Lane(Record):
    first_payload: int
    """The queue of payloads with something to send, by rank and then by age."""
    last_inserted: int
    in_flight_size: int


class Connection(Record):
    address: int
    next_in_bucket: int
    next_active: int
    is_active: bool
    source_word: int
    socket_address: int
    fault_path: int
    forwarder: int
    """The connection to the server that forwards this one's datagrams, or 0."""
    label: int
    """It replaces the source word on the way to `forwarder`."""
    port_index: int
    """Of the source port. 0 is the port that receives."""
    route_time: float = -math.inf
    """When those three last changed. The delays of earlier packets are those of another route."""
    path: int
    send_key: Annotated[Words, int, 2]
    receive_key: Annotated[Words, int, 2]
    sent_size: int
    acked_count: int
    lost_count: int
    has_contact: bool
    """An authentic datagram has arrived, so the peer knows this process's id."""
    is_discovery: bool
    """It sends to whichever incarnation listens at its address, and receives nothing."""
    verification_count: int
    """The probes that may still be sent to find out whether the peer is live."""
    mtu: PathMtu

    first_unreliable: int
    last_unreliable: int
    """A list of blocks, each with the address of the next, a size, a port index, and the data."""
    unreliable_size: int
    payload_count: int
    """Of unfinished payloads, without messages."""
    lanes: Annotated[np.ndarray, Lane, LANE_COUNT]
    service_serial: int
    sent_number: int
    first_packet: int
    last_packet: int
    in_flight_size: int
    receive_budget: int = INITIAL_WINDOW_SIZE
    acked_size: int
    send_time: float = -math.inf
    request_time: float = -math.inf
    """Before this time, it requests an acknowledgment only when it needs one to go on."""
    loss_time: float = math.inf
    calibration_time: float = math.inf
    """When a probe measures `base_transit`, if the path is then idle."""
    last_calibration_time: float = -math.inf
    reorder_window: float
    probe_count: int
    """Since the last acknowledgment."""
    unanswered_count: int
    burst_count: int
    silence_start_time: float
    is_outage_reported: bool
    probe_numbers: Annotated[Words, int, TIMED_PROBE_COUNT]
    probe_times: Annotated[Floats, float, TIMED_PROBE_COUNT]
    """Rings, by packet number."""
    rtt: float = 0.01
    rtt_deviation: float
    min_rtt: float = math.inf
    next_min_rtt: float = math.inf
    min_rtt_expiry: float = -math.inf
    base_transit: float = math.inf
    """The one-way delay without queueing, plus the offset between the clocks."""
    queue_delay: float
    max_queue_delay: float
    """Since the counters were last collected."""
    plateau_time: float
    plateau_rtt: float = math.inf
    plateau_count: int
    """The start, the minimum and the size of a series of samples that all had a long delay."""
    received_ack_number: int
    highest_acked: int
    suspect_size: int
    """The largest lost packet since one of its size arrived, or 0."""
    size_failure_count: int
    segment_failure_count: int
    segmentation_time: float = -math.inf
    """GSO is not used before this time."""
    used_slot_count: int
    free_slots: Annotated[Bytes, np.uint8, SLOT_COUNT]
    """A stack whose top is at `used_slot_count`."""
    phases: Annotated[Bytes, np.uint8, SLOT_COUNT]
    outgoing: Annotated[Words, int, SLOT_COUNT]

    highest_received: int
    highest_arrival_time: float
    incoming_lane: int
    """Of the last chunk with a rate code."""
    replaced_weight: float
    late_weight: float
    """Decaying counts of the chunks that a repair replaced, and of those that arrived after it."""
    loss_remainder: float
    ack_time: float = math.inf
    unacked_probe_count: int
    """Each gets an acknowledgment, since their copies suggest loss in either direction."""
    sent_ack_number: int
    input_epoch: int = -2
    lowest_numbers: Annotated[Words, int, ACK_REDUNDANCY]
    """For each recent acknowledgment, the lowest number that it was the first to report."""
    history: Annotated[Words, int, HISTORY_WORD_COUNT]
    """A ring with a bit per received packet number."""
    incoming: Annotated[np.ndarray, Incoming, SLOT_COUNT]


class Datagram(Record):
    """A datagram in the output buffer."""

    connection: int
    data: int
    datagram_size: int
    body: int
    """Where the plaintext is, until it is encrypted."""
    number: int
    is_continuation: bool
    """It may join the previous datagram's GSO packet."""
    port_index: int


class Core(Record):
    mutex: Annotated[Words, int, 8]
    """A recursive `pthread_mutex_t` for all records, since a thread may run the socket."""
    thread_wakeup: int = -1
    """That thread's eventfd, if it exists."""
    is_thread_waiting: bool
    is_loop_notified: bool
    source_words: Annotated[Words, int, 3]
    payload_mtu: int
    max_probe_copy_count: int
    discovery_number: int
    """All discovery connections have one key, and therefore share their packet numbers."""
    message_count: int
    """Of unfinished messages."""
    has_error_correction: bool
    receive_capacity: int
    first_active: int
    first_finished: int
    service_serial: int
    unsent_size: int
    input_epoch: int
    sender_count: int
    previous_sender_count: int
    sent_count: int
    received_count: int
    rejected_count: int
    unknown_count: int
    duplicate_count: int
    recovered_count: int
    forwarded_count: int
    sent_chunk_count: int
    repaired_chunk_count: int
    incoming_rates: Annotated[np.ndarray, RateMean, LANE_COUNT]
    """Of the senders of its own site."""
    local_noise: Noise
    source_address: int
    """Of the datagram that is being received, or 0 if Python has returned it to the kernel."""
    has_partial_input: bool
    """The last chunk did not end its sender's quantum."""
    nonce: Annotated[Words, int, 2]
    buckets: Annotated[Words, int, BUCKET_COUNT]
    """Chains of connections, by `source_word`."""
    label_table: int
    """By label, the connection that may use it and the one that gets its datagrams, or zeros."""
    label_count: int
    output_buffer: int
    output_size: int
    output_count: int
    output: Annotated[np.ndarray, Datagram, MAX_OUTPUT_COUNT]
    first_result: int
    last_result: int
    """A list of blocks, each with the address of the next and a result."""
    result_count: int
    taken_results: Annotated[Words, int, MAX_TAKEN_COUNT * RESULT_SIZE]
    """Copies, which Python reads without the mutex."""
    released_serials: Annotated[Words, int, MAX_TAKEN_COUNT]
    plaintext: Annotated[Words, int, MAX_CHUNK_SIZE // 8]
    symbol_table: int
    loaded_serial: int
    """The payload whose group `loaded_group` is in the symbol table, or 0."""
    loaded_group: int
    known_symbols: SymbolSet
    interpolator: Interpolator


_CORE, _CONNECTION, _PATH, _OUTGOING, _GROUP, _PACKET = (
    record_type.create_array(0).dtype
    for record_type in (Core, Connection, Path, Outgoing, Group, SentPacket)
)
_NOISE = Noise.create_array(0).dtype
OUTGOING_SIZE, GROUP_RECORD_SIZE, PACKET_RECORD_SIZE, PATH_RECORD_SIZE = (
    dtype.itemsize for dtype in (_OUTGOING, _GROUP, _PACKET, _PATH)
)


def array_view(function: F) -> F:
    """`jitable` for a function that returns a view, which Numba allows only with its runtime."""
    return register_jitable(**JIT_OPTIONS | {"_nrt": True})(function)


@njit(types.voidptr(types.uintp), cache=True)
def _cast_address(address: Any) -> Any:
    return address


@array_view
def view_array(address: int, shape: Any, dtype: Any) -> Any:
    return carray(_cast_address(np.uintp(address)), shape, dtype)


@array_view
def view_words(address: int, count: int) -> Words:
    return view_array(address, count, np.int64)


@array_view
def view_bytes(address: int, count: int) -> Bytes:
    return view_array(address, count, np.uint8)


@jitable
def view_core(address: int) -> Core:
    return view_array(address, 1, _CORE)[0]


@jitable
def view_connection(address: int) -> Connection:
    return view_array(address, 1, _CONNECTION)[0]


@jitable
def view_path(address: int) -> Path:
    return view_array(address, 1, _PATH)[0]


@jitable
def view_noise(path: Path) -> Noise:
    return view_array(path.noise, 1, _NOISE)[0]


@jitable
def view_outgoing(address: int) -> Outgoing:
    return view_array(address, 1, _OUTGOING)[0]


@jitable
def view_packet(address: int) -> SentPacket:
    return view_array(address, 1, _PACKET)[0]


@jitable
def view_group(payload: Outgoing, index: int) -> Group:
    return view_array(payload.address + OUTGOING_SIZE + index * GROUP_RECORD_SIZE, 1, _GROUP)[0]


@jitable
def allocate_record(size: int) -> int:
    """Return zeroed memory."""
    address = calloc(1, size)
    if not address:
        raise MemoryError("calloc failed for a record of the transport")
    return address


@jitable
def lock_core(core: Core) -> None:
    _lock_mutex(get_pointer(core.mutex))


@jitable
def unlock_core(core: Core) -> None:
    _unlock_mutex(get_pointer(core.mutex))


@array_view
def add_result(core: Core, kind: int, connection_address: int, tag: int, size: int) -> Words:
    address = allocate_record(8 * (1 + RESULT_SIZE))
    if core.first_result:
        view_words(core.last_result, 1)[0] = address
    else:
        core.first_result = address
    core.last_result, core.result_count = address, core.result_count + 1
    result = view_words(address + 8, RESULT_SIZE)
    result[0], result[1], result[2], result[4] = kind, connection_address, tag, size
    return result


@jitable
def get_random_fraction(core: Core) -> float:
    """Return a number in [0, 1) that differs between processes, and after each sent datagram."""
    return (core.source_words[0] + core.sent_count * 40503) % 65536 / 65536


@jitable
def has_queued_payloads(connection: Connection) -> bool:
    lanes = connection.lanes
    return lanes[MAIN_LANE].first_payload | lanes[BULK_LANE].first_payload != 0


@jitable
def get_incoming_rates(core: Core, connection: Connection, lane: int) -> RateMean:
    path = view_path(connection.path + lane * PATH_RECORD_SIZE)
    return path.incoming_rates if path.is_inter_site else core.incoming_rates[lane]


@jitable
def is_packet_acked(bitmap: Words, highest: int, number: int) -> bool:
    """`bitmap` is that of an acknowledgment of `highest`, which is at least `number`."""
    word = (highest >> 6) - (number >> 6)
    return word < len(bitmap) and bitmap[word] >> (number & 63) & 1 != 0


@jitable
def activate_connection(core: Core, connection: Connection) -> None:
    """Only active connections are scanned for timers and data."""
    if not connection.is_active:
        connection.is_active, connection.next_active = True, core.first_active
        core.first_active = connection.address


@jitable
def queue_block(core: Core, connection: Connection, data: int, size: int, port_index: int) -> None:
    """Append a copy of `data` to the list of `first_unreliable`."""
    address = allocate_record(BLOCK_HEADER_SIZE + size)
    view_words(address, 3)[1], view_words(address, 3)[2] = size, port_index
    memmove(address + BLOCK_HEADER_SIZE, data, size)
    if connection.first_unreliable:
        view_words(connection.last_unreliable, 1)[0] = address
    else:
        connection.first_unreliable = address
    connection.last_unreliable = address
    connection.unreliable_size += size
    activate_connection(core, connection)
