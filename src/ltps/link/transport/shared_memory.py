"""A reliable, ordered channel between two processes of one host.

Each direction is a ring of records in shared memory. A Unix socket carries only the rings'
positions: it wakes the reader, orders the memory accesses, and reveals the peer's exit.
"""

import mmap
import os
import socket
import struct
from collections import deque
from collections.abc import Callable, Iterator

import numpy as np

from ltps.link.interfaces import ChunkBatch, PeerId

RING_SIZE = 8 << 20
MAX_RECORD_SIZE = RING_SIZE // 4
_MAP_FLAGS = mmap.MAP_SHARED | mmap.MAP_POPULATE
_ALIGNMENT = 64
_RECORD_HEADER = struct.Struct("<qq")
"""The chunk count and the row size; 0 and the size for a message; or 0 and 0 for a skip."""
_POSITIONS = struct.Struct("<qq")
"""The sender's write position and read position. Positions never wrap."""

SentCallback = Callable[[], None] | None


def _align_position(position: int, alignment: int) -> int:
    return -(-position // alignment) * alignment


def _get_record_size(chunk_count: int, row_size: int) -> int:
    size = chunk_count * (4 + row_size) if chunk_count else row_size
    return _align_position(_RECORD_HEADER.size + size, _ALIGNMENT)


def _map_chunks(ring: mmap.mmap, offset: int, chunk_count: int, row_size: int) -> ChunkBatch:
    lengths = np.ndarray(chunk_count, np.int32, ring, offset)
    offset += lengths.nbytes
    return ChunkBatch(np.ndarray((chunk_count, row_size), np.uint8, ring, offset), lengths)


class SharedMemoryChannel:
    def __init__(self, connection: socket.socket, local_id: PeerId) -> None:
        """Exchange rings with the process at the other end, or raise ConnectionError."""
        credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        if (user_id := struct.unpack("iII", credentials)[1]) != os.geteuid():
            raise ConnectionError(f"the process at the socket's other end has user id {user_id}")
        self._connection = connection
        with open(os.memfd_create("ltps-ring"), "wb") as file:
            file.truncate(RING_SIZE)
            self._output = mmap.mmap(file.fileno(), RING_SIZE, _MAP_FLAGS)
            socket.send_fds(connection, [local_id], [file.fileno()])
        self.peer_id, descriptors, _, _ = socket.recv_fds(connection, len(local_id), 1)
        if not descriptors:
            raise ConnectionError("the process at the socket's other end has exited")
        with open(descriptors[0], "rb") as file:
            self._input = mmap.mmap(file.fileno(), RING_SIZE, _MAP_FLAGS)
        self._queue: deque[tuple[bytes | ChunkBatch, SentCallback]] = deque()
        self._write_position = self._read_position = self._announced_position = 0
        self._needs_announcement = False
        self._peer_positions = (0, 0)

    def close_socket(self) -> None:
        self._connection.close()

    def wait_for_input(self) -> bool:
        """Block until the peer has written or read. Return False once it has exited.

        This is the only method for another thread.
        """
        try:
            data = self._connection.recv(_POSITIONS.size)
        except OSError:
            return False
        if data:
            self._peer_positions = _POSITIONS.unpack(data)
        return bool(data)

    @property
    def has_work(self) -> bool:
        return bool(self._queue) or self._read_position < self._peer_positions[0]

    def queue_message(self, data: bytes) -> None:
        self._queue.append((data, None))

    def queue_chunks(self, chunks: ChunkBatch, on_sent: SentCallback) -> None:
        count = MAX_RECORD_SIZE // (4 + chunks.payloads.shape[1])
        for start in range(0, len(chunks), count):
            is_last = start + count >= len(chunks)
            self._queue.append((chunks[start : start + count], on_sent if is_last else None))

    def write_records(self) -> list[Callable[[], None]]:
        """Write what fits in the ring, and return the callbacks of the completed transfers."""
        callbacks = []
        while self._queue and self._write_record(self._queue[0][0]):
            if on_sent := self._queue.popleft()[1]:
                callbacks.append(on_sent)
        return callbacks

    def _write_record(self, item: bytes | ChunkBatch) -> bool:
        shape = (0, len(item)) if isinstance(item, bytes) else item.payloads.shape
        size, position = _get_record_size(*shape), self._write_position
        if position % RING_SIZE + size > RING_SIZE:
            position = _align_position(position, RING_SIZE)
        if position + size > self._peer_positions[1] + RING_SIZE:
            return False
        if position > self._write_position:
            _RECORD_HEADER.pack_into(self._output, self._write_position % RING_SIZE, 0, 0)
        _RECORD_HEADER.pack_into(self._output, position % RING_SIZE, *shape)
        offset = position % RING_SIZE + _RECORD_HEADER.size
        if isinstance(item, bytes):
            self._output[offset : offset + len(item)] = item
        else:
            target = _map_chunks(self._output, offset, *shape)
            target.payloads[:], target.lengths[:] = item.payloads, item.lengths
        self._write_position, self._needs_announcement = position + size, True
        return True

    def read_records(self) -> Iterator[bytes | ChunkBatch]:
        """Yield the new messages and chunks. Chunks are valid until the next item."""
        while self._read_position < self._peer_positions[0]:
            offset = self._read_position % RING_SIZE
            chunk_count, size = _RECORD_HEADER.unpack_from(self._input, offset)
            offset += _RECORD_HEADER.size
            if not size:
                self._read_position = _align_position(self._read_position, RING_SIZE)
                continue
            if chunk_count:
                yield _map_chunks(self._input, offset, chunk_count, size)
            else:
                yield self._input[offset : offset + size]
            self._read_position += _get_record_size(chunk_count, size)
        # A writer is blocked only with more than this in the ring.
        self._needs_announcement |= self._read_position >= self._announced_position + RING_SIZE // 4

    def announce_positions(self) -> bool:
        """Wake the peer if it has anything to do. Return False if that must be tried again."""
        if self._needs_announcement:
            positions = _POSITIONS.pack(self._write_position, self._read_position)
            try:
                self._connection.send(positions, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
            except BlockingIOError:
                return False
            except ConnectionError:  # `wait_for_input` reports the peer's exit.
                pass
            self._needs_announcement, self._announced_position = False, self._read_position
        return True
