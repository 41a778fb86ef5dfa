"""The symbol table. A row is a zero-padded chunk or parity, with its length in the last word."""

from ltps.link.burst import MAX_BATCH_SIZE
from ltps.link.compilation import jitable
from ltps.link.erasure_code import MAX_GROUP_SIZE, ZERO_ROW, SymbolSet
from ltps.link.state import SYMBOLS_EXHAUSTED, Link, add_notification
from ltps.tensors.memory import get_pointer, memmove

# The encoder's output and input, the chunks that were just recovered, and received symbols.
PARITY_ROW = ZERO_ROW + 1
FIRST_SOURCE_ROW = PARITY_ROW + 1
FIRST_RECOVERED_ROW = FIRST_SOURCE_ROW + MAX_GROUP_SIZE
FIRST_RECEIVED_ROW = FIRST_RECOVERED_ROW + MAX_BATCH_SIZE // 2
INITIAL_ROW_COUNT = FIRST_RECEIVED_ROW + MAX_BATCH_SIZE + 4 * MAX_GROUP_SIZE


@jitable
def read_word(link: Link, pointer: int, size: int) -> int:
    """Return the little-endian integer of `size` bytes at `pointer`."""
    scratch = link.shared.scratch
    scratch[0] = 0
    memmove(get_pointer(scratch), pointer, size)
    return scratch[0]


@jitable
def store_symbol(link: Link, row: int, pointer: int, size: int, length: int) -> None:
    table, row_size = get_pointer(link.symbols), link.symbols.strides[0]
    memmove(table + row * row_size, pointer, size)
    memmove(table + row * row_size + size, table + ZERO_ROW * row_size, row_size - size)
    link.symbols[row, -1] = length


@jitable
def allocate_row(link: Link) -> int:
    """Return a free row. Python grows the table while it still has room for a whole batch."""
    shared = link.shared
    row = shared.free_symbol_row
    if row:
        shared.free_symbol_row = link.symbols[row, 0]
        return row
    row = FIRST_RECEIVED_ROW + shared.allocated_symbol_count
    shared.allocated_symbol_count += 1
    if row + MAX_BATCH_SIZE == len(link.symbols):
        add_notification(link, SYMBOLS_EXHAUSTED, row, row, row)
    return row


@jitable
def free_rows(link: Link, known: SymbolSet) -> None:
    for index in range(known.symbol_count):
        link.symbols[known.rows[index], 0] = link.shared.free_symbol_row
        link.shared.free_symbol_row = known.rows[index]
    known.symbol_count = 0
