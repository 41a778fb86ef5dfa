"""A hop passes rows on as their owner has encoded them, since a second rounding adds error."""

import numpy as np
from numba import njit

from ltps.exchange.compact.row_encoding import EncodedRows, decode_rows
from ltps.exchange.plans.plan import Plan
from ltps.tensors.codec import Bytes
from ltps.tensors.id_index import extend_array
from ltps.tensors.layout import MAX_BLOCK_WIDTH, Ids, Values
from ltps.tensors.memory import NO_ALLOCATION, get_pointer, memmove


@njit("i8(u1[::1], u1[::1], i8[::1], i8[::1])", cache=True, nogil=True, **NO_ALLOCATION)
def _gather_ranges(target: Bytes, source: Bytes, starts: Ids, sizes: Ids) -> int:
    offset = 0
    for index, size in enumerate(sizes):
        memmove(get_pointer(target) + offset, get_pointer(source) + starts[index], size)
        offset += size
    return offset


class _ByteRanges:
    """A byte string for each position of a plan."""

    def __init__(self) -> None:
        self._data = bytearray()
        self._ranges = np.zeros((0, 2), np.int64)

    def store_ranges(
        self, plan: Plan, positions: Ids, data: bytes | memoryview, sizes: Ids
    ) -> None:
        if len(self._ranges) < plan.count:
            self._ranges = extend_array(self._ranges, plan.capacity)
        self._ranges[positions] = np.column_stack([len(self._data) + sizes.cumsum() - sizes, sizes])
        self._data += data

    def gather_ranges(self, positions: Ids, alignment: int) -> Bytes:
        starts, sizes = self._ranges[positions].T.copy()
        target = np.zeros(-(-sizes.sum() // alignment) * alignment, np.uint8)
        _gather_ranges(target, np.frombuffer(self._data, np.uint8), starts, sizes)
        return target


class EncodedRowCache:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._encodings, self._data = _ByteRanges(), _ByteRanges()

    def store_rows(self, positions: Ids, encodings: bytes, data: np.ndarray) -> Values:
        """Return the decoded values."""
        plan = self._plan
        packed, sizes = decode_rows(plan, positions, encodings, data)
        block_counts = -(-plan.widths[plan.groups[positions]] // MAX_BLOCK_WIDTH)
        self._encodings.store_ranges(plan, positions, encodings, block_counts)
        self._data.store_ranges(plan, positions, data.view(np.uint8).data, sizes)
        return packed

    def gather_rows(self, positions: Ids) -> EncodedRows:
        encodings = self._encodings.gather_ranges(positions, 1).tobytes()
        return EncodedRows(encodings, self._data.gather_ranges(positions, 4))
