"""A `SharedMemoryChannel` that also carries payloads by reference, in order with its messages.

The writer wakes the reader's event loop itself, through that loop's eventfd, so no thread stands
between them. It also counts its packets in shared memory, so an idle channel costs no system call.
"""

import os
import select
import socket
import struct
import weakref
from collections import deque
from collections.abc import Iterator

import numpy as np

from ltps.flow.interfaces import Payload
from ltps.flow.payload_arena import ArenaMapping, PayloadArena
from ltps.link.interfaces import PeerId
from ltps.link.transport.io_thread import add_count
from ltps.link.transport.shared_memory import (
    DESCRIPTOR,
    MAX_PACKET_SIZE,
    LocalPayload,
    ReceivedRecord,
    Record,
    SharedMemoryChannel,
)

_PAYLOAD, _PAYLOAD_RELEASE = -3, -4
"""Kinds of descriptors. A release has the payload's sequence number in place of an offset."""
_COUNTER_OFFSET = struct.Struct("<q")


class PayloadChannel(SharedMemoryChannel):
    def __init__(
        self, arena: PayloadArena, wakeup: int, connection: socket.socket, local_id: PeerId
    ) -> None:
        """`wakeup` is the eventfd that ends the wait of this process's event loop."""
        super().__init__(connection, local_id)
        self._arena = arena
        counter = arena.allocate_payload(8)
        self._sent_packet_count = counter.view(np.int64).data
        self._sent_packet_count[0] = self._read_packet_count = 0
        greeting = _COUNTER_OFFSET.pack(arena.find_offset(counter))
        socket.send_fds(connection, [greeting], [arena.mapping.descriptor, wakeup])
        greeting, descriptors, _, _ = socket.recv_fds(connection, len(greeting), 2)
        if not descriptors:
            raise ConnectionError("the process at the socket's other end has exited")
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)
        self._peer_arena, self._peer_wakeup = ArenaMapping(descriptors[0]), descriptors[1]
        weakref.finalize(self, os.close, self._peer_wakeup).atexit = False
        counter = self._peer_arena.map_array(_COUNTER_OFFSET.unpack(greeting)[0], 8)
        self._peer_packet_count = counter.view(np.int64).data
        self._has_peer_exited = self._needs_wakeup = False
        self._lent_payloads: dict[int, Payload] = {}
        """By sequence number: those that the peer has not released."""
        self._sent_payload_count = self._received_payload_count = 0
        self._released_numbers: deque[int] = deque()
        """Appended by whichever thread drops the last view of a received payload."""

    def close_socket(self) -> None:
        super().close_socket()
        self._lent_payloads.clear()

    def wait_for_input(self) -> bool:
        """Block until the peer has exited, and return False."""
        poller = select.poll()
        poller.register(self._connection, select.POLLRDHUP)
        poller.poll()
        self._has_peer_exited = True
        return False

    @property
    def has_work(self) -> bool:
        return self._peer_packet_count[0] > self._read_packet_count

    def queue_payload(self, tag: int, payload: Payload) -> None:
        """`payload` is in the arena."""
        self._queue.append((LocalPayload(tag, payload), None))

    def _write_record(self, item: Record) -> bool:
        if not isinstance(item, LocalPayload):
            return super()._write_record(item)
        offset = self._arena.find_offset(item.payload)
        self._unsent_descriptors += DESCRIPTOR.pack(offset, _PAYLOAD, len(item.payload), item.tag)
        self._lent_payloads[self._sent_payload_count] = item.payload
        self._sent_payload_count += 1
        return True

    def read_records(self) -> Iterator[ReceivedRecord]:
        # A peer that is killed may not have counted its last packet.
        while self.has_work or self._has_peer_exited:
            try:
                packet = self._connection.recv(MAX_PACKET_SIZE, socket.MSG_DONTWAIT)
            except ConnectionResetError:  # The peer left packets unread; its own ones follow.
                continue
            except BlockingIOError:
                break
            if not packet:
                break
            self._read_packet_count += 1
            self._received_descriptors.extend(DESCRIPTOR.iter_unpack(packet))
        return super().read_records()

    def _read_record(self, offset: int, kind: int, size: int, tag: int) -> ReceivedRecord | None:
        if kind == _PAYLOAD_RELEASE:
            del self._lent_payloads[offset]
            return None
        if kind != _PAYLOAD:
            return super()._read_record(offset, kind, size, tag)
        payload, number = self._peer_arena.map_array(offset, size), self._received_payload_count
        weakref.finalize(payload, self._released_numbers.append, number).atexit = False
        self._received_payload_count += 1
        return LocalPayload(tag, payload)

    def send_descriptors(self) -> bool:
        self._queue_releases()
        # The peer never waits for the release of a payload, so that alone does not wake it.
        self._needs_wakeup = bool(self._unsent_descriptors)
        while self._released_numbers:
            number = self._released_numbers.popleft()
            self._unsent_descriptors += DESCRIPTOR.pack(number, _PAYLOAD_RELEASE, 0, 0)
        return super().send_descriptors()

    def _send_packet(self, packet: bytearray) -> None:
        try:
            super()._send_packet(packet)
            self._sent_packet_count[0] += 1
        finally:
            if self._needs_wakeup:
                add_count(self._peer_wakeup, 1)
