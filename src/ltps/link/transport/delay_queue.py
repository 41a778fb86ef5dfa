"""The datagrams that fault rules delay: a binary heap by release time, then arrival."""

import math
from typing import NamedTuple

import numpy as np

from ltps.link.compilation import Bytes, Record, Words, jitable
from ltps.link.protocol.state import MAX_OUTPUT_COUNT
from ltps.link.transport.fault_kernel import MAX_DELIVERY_COUNT, FaultArrays


class DelayedDatagram(Record):
    address: int
    port_index: int
    datagram_size: int
    release_time: float
    may_use_gso: bool


class QueueState(Record):
    datagram_count: int
    sequence_number: int


class DelayQueue(NamedTuple):
    state: np.ndarray
    rows: Bytes
    datagrams: np.ndarray
    sequence_numbers: Words
    heap: Words
    """The rows in use, followed by the free ones."""


def create_delay_queue(row_size: int) -> DelayQueue:
    rows, datagrams = np.empty((0, row_size), np.uint8), DelayedDatagram.create_array(0)
    return DelayQueue(QueueState.create_array(1), rows, datagrams, np.arange(0), np.arange(0))


def grow_delay_queue(queue: DelayQueue) -> DelayQueue:
    count = len(queue.rows)
    rows = np.empty((2 * max(count, MAX_OUTPUT_COUNT), queue.rows.shape[1]), np.uint8)
    rows[:count] = queue.rows
    return DelayQueue(
        queue.state,
        rows,
        DelayedDatagram.resize_array(queue.datagrams, len(rows)),
        np.pad(queue.sequence_numbers, (0, len(rows) - count)),
        np.concatenate([queue.heap, np.arange(count, len(rows))]),
    )


@jitable
def has_room_for_batch(queue: DelayQueue, faults: FaultArrays) -> bool:
    copy_count = min(len(faults.rules), 1)
    for index in range(len(faults.rules)):
        copy_count = min(copy_count << (faults.rules[index].duplicate > 0), MAX_DELIVERY_COUNT)
    return queue.state[0].datagram_count + copy_count * MAX_OUTPUT_COUNT <= len(queue.heap)


@jitable
def _get_key(queue: DelayQueue, position: int) -> tuple[float, int]:
    row = queue.heap[position]
    return queue.datagrams[row].release_time, queue.sequence_numbers[row]


@jitable
def get_release_time(queue: DelayQueue) -> float:
    return (
        queue.datagrams[queue.heap[0]].release_time if queue.state[0].datagram_count else math.inf
    )


@jitable
def push_row(queue: DelayQueue, release_time: float) -> int:
    """Return a row for the caller to fill."""
    state, heap = queue.state[0], queue.heap
    position, row = state.datagram_count, heap[state.datagram_count]
    queue.datagrams[row].release_time = release_time
    queue.sequence_numbers[row] = state.sequence_number
    state.datagram_count += 1
    state.sequence_number += 1
    while position and _get_key(queue, position) < _get_key(queue, position - 1 >> 1):
        parent = position - 1 >> 1
        heap[position], heap[parent], position = heap[parent], row, parent
    return row


@jitable
def pop_row(queue: DelayQueue) -> int:
    """Return the earliest row, which is valid until the next `push_row`."""
    heap, count = queue.heap, queue.state[0].datagram_count - 1
    queue.state[0].datagram_count = count
    heap[0], heap[count] = heap[count], heap[0]
    position, child = 0, 1
    while child < count:
        child += child + 1 < count and _get_key(queue, child + 1) < _get_key(queue, child)
        if _get_key(queue, position) < _get_key(queue, child):
            break
        heap[position], heap[child] = heap[child], heap[position]
        position, child = child, 2 * child + 1
    return heap[count]
