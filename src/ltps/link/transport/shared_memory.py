"""A reliable, ordered channel between two processes of one host, which passes arrays by reference.

Each process maps the other's arena. A Unix socket carries the descriptors of arrays and of their
releases: it orders the memory accesses, and reveals the peer's exit. The writer wakes the reader's
event loop through that loop's eventfd, so no thread stands between them. It also counts its packets
in shared memory, so an idle channel costs no system call.
"""

import os
import select
import socket
import struct
import weakref
from collections import deque
from collections.abc import Iterator

import numpy as np

from ltps.link.flows import Payload
from ltps.link.interfaces import PeerId
from ltps.link.transport.event_counter import add_count
from ltps.link.transport.payload_arena import ArenaMapping, PayloadArena

MESSAGE_TAG = -1
_RELEASE_TAG = -2
_DESCRIPTOR = struct.Struct("<qqq")
"""A tag, an offset and a size. A release has the array's sequence number in place of an offset."""
_MAX_PACKET_SIZE = 256 * _DESCRIPTOR.size
_GREETING = struct.Struct("<16sq")
"""The peer id, and the offset of the packet counter."""


class SharedMemoryChannel:
    def __init__(
        self, connection: socket.socket, local_id: PeerId, arena: PayloadArena, wakeup: int
    ) -> None:
        """Exchange memory with the process at the other end, or raise ConnectionError.

        `wakeup` is the eventfd that ends the wait of this process's event loop.
        """
        self._connection, self._arena = connection, arena
        counter = arena.allocate_payload(8)
        self._sent_packet_count = counter.view(np.int64).data
        self._sent_packet_count[0] = self._read_packet_count = 0
        greeting = _GREETING.pack(local_id, arena.find_offset(counter))
        socket.send_fds(connection, [greeting], [arena.mapping.descriptor, wakeup])
        greeting, descriptors, _, _ = socket.recv_fds(connection, _GREETING.size, 2)
        if not descriptors:
            raise ConnectionError("the process at the socket's other end has exited")
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)
        self._peer_arena, self._peer_wakeup = ArenaMapping(descriptors[0]), descriptors[1]
        weakref.finalize(self, os.close, self._peer_wakeup).atexit = False
        self.peer_id, counter_offset = _GREETING.unpack(greeting)
        self._peer_packet_count = self._peer_arena.map_array(counter_offset, 8).view(np.int64).data
        self._has_peer_exited = False
        self._unsent_descriptors = bytearray()
        self._lent_payloads: dict[int, Payload] = {}
        """By sequence number: those that the peer has not released."""
        self._sent_payload_count = self._received_payload_count = 0
        self._released_numbers: deque[int] = deque()
        """Appended by whichever thread drops the last view of a received payload."""

    def close_socket(self) -> None:
        self._connection.close()
        self._lent_payloads.clear()

    def wait_for_exit(self) -> None:
        """Block until the peer has exited. This is the only method for another thread."""
        poller = select.poll()
        poller.register(self._connection, select.POLLRDHUP)
        poller.poll()
        self._has_peer_exited = True

    @property
    def has_input(self) -> bool:
        return self._peer_packet_count[0] > self._read_packet_count

    def queue_payload(self, tag: int, payload: Payload) -> None:
        """`payload` is in the arena."""
        offset = self._arena.find_offset(payload)
        self._unsent_descriptors += _DESCRIPTOR.pack(tag, offset, len(payload))
        self._lent_payloads[self._sent_payload_count] = payload
        self._sent_payload_count += 1

    def read_payloads(self) -> Iterator[tuple[int, Payload]]:
        """Yield the tags and arrays that have arrived."""
        for tag, offset, size in _DESCRIPTOR.iter_unpack(self._read_packets()):
            if tag == _RELEASE_TAG:
                del self._lent_payloads[offset]
                continue
            payload, number = self._peer_arena.map_array(offset, size), self._received_payload_count
            weakref.finalize(payload, self._released_numbers.append, number).atexit = False
            self._received_payload_count += 1
            yield tag, payload

    def send_descriptors(self) -> bool:
        """Wake the peer if it has anything to do. Return False if that must be tried again."""
        # The peer never waits for a release, so that alone does not wake it.
        needs_wakeup = bool(self._unsent_descriptors)
        while self._released_numbers:
            number = self._released_numbers.popleft()
            self._unsent_descriptors += _DESCRIPTOR.pack(_RELEASE_TAG, number, 0)
        while packet := self._unsent_descriptors[:_MAX_PACKET_SIZE]:
            try:
                self._connection.send(packet, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
                self._sent_packet_count[0] += 1
            except BlockingIOError:
                break
            except ConnectionError:  # `wait_for_exit` reports it.
                pass
            del self._unsent_descriptors[:_MAX_PACKET_SIZE]
        if needs_wakeup:
            add_count(self._peer_wakeup, 1)
        return not self._unsent_descriptors

    def _read_packets(self) -> bytes:
        packets = []
        # A peer that is killed may not have counted its last packet.
        while self.has_input or self._has_peer_exited:
            try:
                packet = self._connection.recv(_MAX_PACKET_SIZE, socket.MSG_DONTWAIT)
            except ConnectionResetError:  # The peer left packets unread; its own ones follow.
                continue
            except BlockingIOError:
                break
            if not packet:
                break
            self._read_packet_count += 1
            packets.append(packet)
        return b"".join(packets)
