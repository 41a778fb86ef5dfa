"""A reliable, ordered channel between two processes of one host.

Each direction has a few slots of shared memory. The writer fills one with records at a time, and
the reader releases it once no array refers to it. A Unix socket carries the descriptors of records
and of released slots: it wakes the reader, orders the memory accesses, and reveals the peer's exit.
"""

import ctypes
import mmap
import os
import platform
import socket
import struct
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np

from ltps.flow.interfaces import Payload
from ltps.link.interfaces import ChunkBatch, PeerId

SLOT_SIZE = MAX_RECORD_SIZE = 1 << 20
SLOT_COUNT = 8
_MAX_LENT_SLOT_COUNT = SLOT_COUNT - 2
"""The reader copies the records of further slots, so that the writer never waits for its caller."""
_MEMORY_SIZE = SLOT_COUNT * SLOT_SIZE
_MAP_FLAGS = mmap.MAP_SHARED | mmap.MAP_POPULATE
_ALIGNMENT = 64
DESCRIPTOR = struct.Struct("<qqqq")
"""An offset, and the chunk count and row size; `_MESSAGE` and its size; or `_RELEASE` and 0.

The last field is the tag of a payload, which only a `PayloadChannel` carries.
Records of the kind `_FRAGMENT` precede the last part of a message that is larger than a slot.
"""
_MESSAGE, _RELEASE, _FRAGMENT = 0, -1, -2
MAX_PACKET_SIZE = 256 * DESCRIPTOR.size
_MEMFD_CREATE_NUMBERS = {"x86_64": 319, "aarch64": 279, "ppc64le": 360}
_MFD_CLOEXEC = 1


@dataclass(frozen=True, slots=True)
class LocalPayload:
    tag: int
    payload: Payload


SentCallback = Callable[[], None] | None
Record = tuple[int, bytes] | ChunkBatch | LocalPayload
ReceivedRecord = bytes | ChunkBatch | LocalPayload


def create_memory_file() -> int:
    """A Python that was built for glibc 2.17, as conda-forge's is, lacks `os.memfd_create`."""
    number, flags = map(ctypes.c_long, (_MEMFD_CREATE_NUMBERS[platform.machine()], _MFD_CLOEXEC))
    descriptor = ctypes.CDLL(None, use_errno=True).syscall(number, b"ltps-channel", flags)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), f"memfd_create: {os.strerror(ctypes.get_errno())}")
    return descriptor


def _map_chunks(data: np.ndarray, chunk_count: int, row_size: int) -> ChunkBatch:
    start = 4 * chunk_count
    payloads = data[start : start + chunk_count * row_size].reshape(chunk_count, row_size)
    return ChunkBatch(payloads, data[:start].view(np.int32), is_local=True)


def read_credentials(connection: socket.socket) -> tuple[int, int, int]:
    """Return the process id, user id and group id of the process at the other end."""
    return struct.unpack("iII", connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))


class SharedMemoryChannel:
    def __init__(self, connection: socket.socket, local_id: PeerId) -> None:
        """Exchange memory with the process at the other end, or raise ConnectionError."""
        self._connection = connection
        with open(create_memory_file(), "wb") as file:
            file.truncate(_MEMORY_SIZE)
            memory = mmap.mmap(file.fileno(), _MEMORY_SIZE, _MAP_FLAGS)
            self._output: np.ndarray = np.ndarray(_MEMORY_SIZE, np.uint8, memory)
            socket.send_fds(connection, [local_id], [file.fileno()])
        self.peer_id, file_descriptors, _, _ = socket.recv_fds(connection, len(local_id), 1)
        if not file_descriptors:
            raise ConnectionError("the process at the socket's other end has exited")
        with open(file_descriptors[0], "rb") as file:
            self._input = mmap.mmap(file.fileno(), _MEMORY_SIZE, _MAP_FLAGS)
        self._queue: deque[tuple[Record, SentCallback]] = deque()
        self._free_offsets = list(range(0, _MEMORY_SIZE, SLOT_SIZE))
        self._write_offset = self._write_stop = 0
        self._unsent_descriptors = bytearray()
        self._received_descriptors: deque[tuple[int, ...]] = deque()
        self._fragments: list[bytes] = []
        self._input_slot: np.ndarray | None = None
        """Every view of the slot that is being read has this array as its base."""
        self._unreleased_slot_count = 0
        self._released_offsets: deque[int] = deque()
        """Appended by whichever thread drops the last view of a slot."""

    def close_socket(self) -> None:
        self._connection.close()

    def wait_for_input(self) -> bool:
        """Block until the peer has written or released a slot. Return False once it has exited.

        This is the only method for another thread.
        """
        try:
            data = self._connection.recv(MAX_PACKET_SIZE)
        except OSError:
            return False
        self._received_descriptors.extend(DESCRIPTOR.iter_unpack(data))
        return bool(data)

    @property
    def has_work(self) -> bool:
        return bool(self._queue or self._received_descriptors)

    def queue_message(self, data: bytes) -> None:
        for stop in range(MAX_RECORD_SIZE, len(data) + MAX_RECORD_SIZE, MAX_RECORD_SIZE):
            kind = _FRAGMENT if stop < len(data) else _MESSAGE
            self._queue.append(((kind, data[stop - MAX_RECORD_SIZE : stop]), None))

    def queue_chunks(self, chunks: ChunkBatch, on_sent: SentCallback) -> None:
        count = MAX_RECORD_SIZE // (4 + chunks.payloads.shape[1])
        for start in range(0, len(chunks), count):
            is_last = start + count >= len(chunks)
            self._queue.append((chunks[start : start + count], on_sent if is_last else None))

    def write_records(self) -> list[Callable[[], None]]:
        """Write what fits in the slots, and return the callbacks of the completed transfers."""
        callbacks = []
        while self._queue and self._write_record(self._queue[0][0]):
            if on_sent := self._queue.popleft()[1]:
                callbacks.append(on_sent)
        return callbacks

    def _write_record(self, item: Record) -> bool:
        if isinstance(item, LocalPayload):
            raise TypeError("only a PayloadChannel carries payloads")
        if isinstance(item, tuple):
            shape, size = (item[0], len(item[1])), len(item[1])
        else:
            shape, size = item.payloads.shape, item.payloads.nbytes + item.lengths.nbytes
        if self._write_offset + size > self._write_stop:
            if not self._free_offsets:
                return False
            self._write_offset = self._free_offsets.pop()
            self._write_stop = self._write_offset + SLOT_SIZE
        data = self._output[self._write_offset :][:size]
        if isinstance(item, tuple):
            data.data[:] = item[1]
        else:
            target = _map_chunks(data, *shape)
            target.payloads[:], target.lengths[:] = item.payloads, item.lengths
        self._unsent_descriptors += DESCRIPTOR.pack(self._write_offset, *shape, 0)
        self._write_offset += size + -size % _ALIGNMENT
        return True

    def read_records(self) -> Iterator[ReceivedRecord]:
        """Yield the new messages and chunks."""
        while self._received_descriptors:
            if (record := self._read_record(*self._received_descriptors.popleft())) is not None:
                yield record

    def _read_record(self, offset: int, kind: int, size: int, tag: int) -> ReceivedRecord | None:
        """A positive `kind` is a chunk count."""
        if kind == _RELEASE:
            self._free_offsets.append(offset)
        elif kind == _FRAGMENT:
            self._fragments.append(self._map_record(offset, size).tobytes())
        elif kind == _MESSAGE:
            fragments, self._fragments = self._fragments, []
            return b"".join([*fragments, self._map_record(offset, size).tobytes()])
        else:
            return _map_chunks(self._map_record(offset, kind * (4 + size)), kind, size)
        return None

    def _map_record(self, offset: int, size: int) -> np.ndarray:
        if self._input_slot is None or offset % SLOT_SIZE == 0:
            self._input_slot = np.ndarray(SLOT_SIZE, np.uint8, self._input, offset)
            weakref.finalize(self._input_slot, self._released_offsets.append, offset)
            self._unreleased_slot_count += 1
            self._queue_releases()
        data = self._input_slot[offset % SLOT_SIZE :][:size]
        return data if self._unreleased_slot_count <= _MAX_LENT_SLOT_COUNT else data.copy()

    def _queue_releases(self) -> None:
        while self._released_offsets:
            offset = self._released_offsets.popleft()
            self._unsent_descriptors += DESCRIPTOR.pack(offset, _RELEASE, 0, 0)
            self._unreleased_slot_count -= 1

    def send_descriptors(self) -> bool:
        """Wake the peer if it has anything to do. Return False if that must be tried again."""
        self._queue_releases()
        while packet := self._unsent_descriptors[:MAX_PACKET_SIZE]:
            try:
                self._send_packet(packet)
            except BlockingIOError:
                return False
            except ConnectionError:  # `wait_for_input` reports the peer's exit.
                pass
            del self._unsent_descriptors[:MAX_PACKET_SIZE]
        return True

    def _send_packet(self, packet: bytearray) -> None:
        self._connection.send(packet, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
