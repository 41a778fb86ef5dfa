"""A reliable byte stream of length-prefixed records. A connection has one per priority."""

import heapq
import struct

from ltps.link.message_codec import MAX_MESSAGE_SIZE, ProtocolError

StreamRecord = tuple[bytes | bytearray, bool]
"""The data, and whether it is a chunk that exceeded the path MTU instead of a message."""
_RECORD_HEADER = struct.Struct("<I?")
_HEADER_SIZE = _RECORD_HEADER.size


def encode_record(data: bytes, is_chunk: bool = False) -> bytes:
    return _RECORD_HEADER.pack(len(data), is_chunk) + data


class ReceiveStream:
    __slots__ = ("_buffer", "_offset", "_out_of_order")

    def __init__(self) -> None:
        self._buffer = bytearray()
        self._offset = 0
        self._out_of_order: list[tuple[int, bytes]] = []

    def add_segment(self, offset: int, data: bytes | memoryview) -> list[StreamRecord]:
        """Return the records that `data`, which starts at `offset` of the stream, completes."""
        heap, buffer = self._out_of_order, self._buffer
        if offset > self._offset:
            heapq.heappush(heap, (offset, bytes(data)))
            return []
        while True:
            if (end := offset + len(data)) > self._offset:
                buffer += data[self._offset - offset :]
                self._offset = end
            if not heap or heap[0][0] > self._offset:
                break
            offset, data = heapq.heappop(heap)
        records: list[StreamRecord] = []
        while len(buffer) >= _HEADER_SIZE:
            size, is_chunk = _RECORD_HEADER.unpack_from(buffer)
            if size > MAX_MESSAGE_SIZE:
                buffer.clear()
                raise ProtocolError(f"record size {size} exceeds {MAX_MESSAGE_SIZE}")
            end = _HEADER_SIZE + size
            if len(buffer) < end:
                break
            records.append((buffer[_HEADER_SIZE:end], is_chunk))
            del buffer[:end]
        return records
