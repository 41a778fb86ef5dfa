"""A reliable byte stream of length-prefixed records. A connection has one per priority."""

import heapq
import struct
from collections import deque

from ltps.protocol.link.frames import MAX_MESSAGE_SIZE, SEGMENT_OVERHEAD, ProtocolError, Segment

Record = tuple[bytes | bytearray, bool]
"""The data, and whether it is a chunk that exceeded the path MTU instead of a message."""
_RECORD_HEADER = struct.Struct("<I?")


class SendStream:
    """Cuts segments at send time, so small records coalesce and the path MTU may change."""

    __slots__ = ("_buffer", "_lost", "_lost_size", "_offset", "_priority", "has_data")

    def __init__(self, priority: int) -> None:
        self._priority = priority
        self._buffer = bytearray()
        self._offset = 0
        self._lost: deque[Segment] = deque()
        self._lost_size = 0
        self.has_data = False

    def write_record(self, data: bytes, is_chunk: bool = False) -> None:
        self._buffer += _RECORD_HEADER.pack(len(data), is_chunk)
        self._buffer += data
        self.has_data = True

    def requeue_segment(self, segment: Segment) -> None:
        self._lost.append(segment)
        self._lost_size += len(segment.data)
        self.has_data = True

    def count_segments(self, payload_size: int) -> int:
        return len(self._lost) - (-len(self._buffer) // (payload_size - SEGMENT_OVERHEAD))

    def get_encoded_size(self) -> int:
        """Return an upper bound of the size of all pending data in one datagram."""
        return len(self._buffer) + self._lost_size + (len(self._lost) + 1) * SEGMENT_OVERHEAD

    def take_segments(self, max_count: int, payload_size: int) -> list[Segment]:
        """Remove up to `max_count` segments, lost ones first, that fit `payload_size` each."""
        size = payload_size - SEGMENT_OVERHEAD
        segments: list[Segment] = []
        while self._lost and len(segments) < max_count:
            segment = self._lost.popleft()
            if len(segment.data) > size:
                remainder = Segment(self._priority, segment.offset + size, segment.data[size:])
                self._lost.appendleft(remainder)
                segment = Segment(self._priority, segment.offset, segment.data[:size])
            self._lost_size -= len(segment.data)
            segments.append(segment)
        data = bytes(self._buffer[: (max_count - len(segments)) * size])
        del self._buffer[: len(data)]
        for start in range(0, len(data), size):
            end = start + size
            segments.append(Segment(self._priority, self._offset + start, data[start:end]))
        self._offset += len(data)
        self.has_data = bool(self._buffer or self._lost)
        return segments


class ReceiveStream:
    __slots__ = ("_buffer", "_offset", "_out_of_order")

    def __init__(self) -> None:
        self._buffer = bytearray()
        self._offset = 0
        self._out_of_order: list[tuple[int, bytes]] = []

    def add_segment(self, segment: Segment) -> list[Record]:
        """Return the records that `segment` completes."""
        heap, buffer = self._out_of_order, self._buffer
        heapq.heappush(heap, (segment.offset, segment.data))
        while heap and heap[0][0] <= self._offset:
            offset, data = heapq.heappop(heap)
            new_data = data[self._offset - offset :]
            buffer += new_data
            self._offset += len(new_data)
        records: list[Record] = []
        while len(buffer) >= _RECORD_HEADER.size:
            size, is_chunk = _RECORD_HEADER.unpack_from(buffer)
            if size > MAX_MESSAGE_SIZE:
                buffer.clear()
                raise ProtocolError(f"record size {size} exceeds {MAX_MESSAGE_SIZE}")
            end = _RECORD_HEADER.size + size
            if len(buffer) < end:
                break
            records.append((buffer[_RECORD_HEADER.size : end], is_chunk))
            del buffer[:end]
        return records
