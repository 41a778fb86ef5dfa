"""Moves an endpoint's output through the fault rules into the send ring."""

import numpy as np

from ltps.link.burst import HEADER_SIZE, TAG_SIZE, BatchArrays
from ltps.link.compilation import jitable
from ltps.link.transport import cipher
from ltps.link.transport.datagram_sender import SendRing, add_row
from ltps.link.transport.delay_queue import DelayQueue, get_release_time, pop_row, push_row
from ltps.link.transport.fault_kernel import FaultArrays, draw_uniform, plan_datagram
from ltps.tensors.memory import get_pointer, memmove

_MAX_PADDING_SIZE = 64
"""GSO needs equal sizes, so a payload that is at most this much shorter than others is padded."""


@jitable
def stage_batch(
    ring: SendRing,
    routes: np.ndarray,
    faults: FaultArrays,
    delayed: DelayQueue,
    batch: BatchArrays,
    burst_count: int,
    now: float,
) -> None:
    for burst_index in range(burst_count):
        burst, max_length = batch.headers[burst_index], 0
        route = routes[burst.connection_index]
        route.is_used = True
        for source in range(burst.start, burst.stop):
            max_length = max(max_length, batch.lengths[source])
        for source in range(burst.start, burst.stop if route.address else 0):
            length, number = batch.lengths[source], batch.packet_numbers[source]
            end = HEADER_SIZE + (max_length if max_length - length <= _MAX_PADDING_SIZE else length)
            copy_count = plan_datagram(faults, route.fault_path, end + TAG_SIZE, now)
            for copy in range(copy_count):
                delivery = faults.deliveries[copy]
                if delivery.delay:
                    row = push_row(delayed, now + delivery.delay)
                    data, datagram = delayed.rows[row], delayed.datagrams[row]
                else:
                    row = add_row(ring)
                    data, datagram = ring.rows[row], ring.datagrams[row]
                payload_pointer = get_pointer(batch.data) + source * batch.row_size
                memmove(get_pointer(data) + HEADER_SIZE, payload_pointer, length)
                for offset in range(HEADER_SIZE + length, end):
                    data[offset] = 0
                datagram.address, datagram.datagram_size = route.address, end + TAG_SIZE
                datagram.key[0], datagram.key[1] = route.key[0], route.key[1]
                datagram.descriptor = cipher.pack_descriptor(number, length, burst.kind)
                datagram.queue_time, datagram.corrupt_bit = now + delivery.delay, -1
                # Copies share a nonce, so they must be identical, in their send time too.
                datagram.timestamp_us = int((now if copy_count > 1 else -delivery.delay) * 1e6)
                if delivery.is_corrupt:
                    bit_count = 8 * datagram.datagram_size
                    datagram.corrupt_bit = int(draw_uniform(faults.state[0]) * bit_count)


@jitable
def release_delayed(ring: SendRing, delayed: DelayQueue, now: float) -> None:
    while get_release_time(delayed) <= now:
        source, row = pop_row(delayed), add_row(ring)
        ring.datagrams[row] = delayed.datagrams[source]
        size = ring.datagrams[row].datagram_size
        memmove(get_pointer(ring.rows[row]), get_pointer(delayed.rows[source]), size)
