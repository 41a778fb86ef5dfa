"""Computes and decodes the parity of a group, and decides how much of it to send.

A receiver keeps parity in the space of an absent chunk of its group, so it needs no other memory.
"""

import numpy as np

from ltps.link.compilation import Bytes, Words, jitable
from ltps.link.protocol.erasure_code import ZERO_ROW, interpolate_symbol, prepare_interpolation
from ltps.link.protocol.state import (
    ABSENT,
    RECEIVED,
    Core,
    Incoming,
    Outgoing,
    array_view,
    memset,
    view_array,
)
from ltps.link.protocol.wire import GROUP_SIZE, MAX_CHUNK_SIZE
from ltps.tensors.memory import get_pointer, memmove

_RESULT_ROW = ZERO_ROW + 1
_FIRST_SYMBOL_ROW = _RESULT_ROW + 1
_ROW_COUNT = _FIRST_SYMBOL_ROW + GROUP_SIZE
SYMBOL_TABLE_SIZE = _ROW_COUNT * (MAX_CHUNK_SIZE + 64)


@jitable
def compute_failure_probability(needed_count: int, in_flight_count: int, loss_rate: float) -> float:
    """Return the probability that fewer than `needed_count` of the symbols arrive."""
    term, success = (1 - loss_rate) ** in_flight_count, 0.0
    for lost_count in range(in_flight_count - needed_count + 1):
        success += term
        term *= (in_flight_count - lost_count) / (lost_count + 1) * loss_rate / (1 - loss_rate)
    return 1 - success


@array_view
def _view_table(core: Core, chunk_size: int) -> Words:
    """Rows are whole cache lines."""
    return view_array(core.symbol_table, (_ROW_COUNT, chunk_size // 64 * 8 + 8), np.int64)


@jitable
def _load_symbols(core: Core, data: int, size: int, chunk_size: int, count: int) -> None:
    """Copy `count` symbols, which end after `size` bytes. Their points are already set."""
    table, known = _view_table(core, chunk_size), core.known_symbols
    memset(get_pointer(table[ZERO_ROW]), 0, table.strides[0])
    for index in range(count):
        row = known.rows[index] = _FIRST_SYMBOL_ROW + index
        length = min(chunk_size, size - index * chunk_size)
        memmove(get_pointer(table[row]), data + index * chunk_size, length)
        memset(get_pointer(table[row]) + length, 0, chunk_size - length)
    known.symbol_count, known.max_size = count, chunk_size
    prepare_interpolation(core.interpolator, known)


@jitable
def _compute_symbol(core: Core, point: int, chunk_size: int, target: int) -> None:
    table = _view_table(core, chunk_size)
    interpolate_symbol(core.interpolator, core.known_symbols, table, point, _RESULT_ROW)
    memmove(target, get_pointer(table[_RESULT_ROW]), chunk_size)


@jitable
def encode_parity(core: Core, payload: Outgoing, parity_index: int, target: int) -> None:
    """`parity_index` is the symbol index minus the number of chunks."""
    group = parity_index // GROUP_SIZE
    if core.loaded_serial != payload.serial or core.loaded_group != group:
        core.loaded_serial, core.loaded_group = payload.serial, group
        count = min(GROUP_SIZE, payload.chunk_count - group * GROUP_SIZE)
        for index in range(count):
            core.known_symbols.points[index] = index
        offset = group * GROUP_SIZE * payload.chunk_size
        size = payload.payload_size - offset
        _load_symbols(core, payload.data + offset, size, payload.chunk_size, count)
    _compute_symbol(core, GROUP_SIZE + parity_index % GROUP_SIZE, payload.chunk_size, target)


@jitable
def store_parity(slot: Incoming, states: Bytes, group: int, point: int, source: int) -> None:
    """`group` is incomplete, so it has an absent chunk."""
    index = group * GROUP_SIZE
    while states[index] != ABSENT:
        index += 1
    states[index] = point
    memmove(slot.data + index * slot.chunk_size, source, slot.chunk_size)


@jitable
def decode_group(core: Core, slot: Incoming, states: Bytes, group: int) -> None:
    """Replace the parity of a group that has no absent chunk with the chunks that it stands for."""
    start, chunk_size, parity_count = group * GROUP_SIZE, slot.chunk_size, 0
    count, data = min(GROUP_SIZE, slot.chunk_count - start), slot.data + start * chunk_size
    for index in range(count):
        parity_count += states[start + index] != RECEIVED
    if not parity_count:
        return
    for index in range(count):
        state = states[start + index]
        core.known_symbols.points[index] = index if state == RECEIVED else state
    core.loaded_serial = 0
    _load_symbols(core, data, count * chunk_size, chunk_size, count)
    for index in range(count):
        if states[start + index] != RECEIVED:
            _compute_symbol(core, index, chunk_size, data + index * chunk_size)
            states[start + index] = RECEIVED
    slot.received_count += parity_count
    slot.lost_count += parity_count
    core.recovered_count += parity_count
