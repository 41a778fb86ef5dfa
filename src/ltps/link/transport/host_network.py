"""Connects a relay and its workers through shared memory."""

import functools
import hmac
import os
import socket
import struct
import threading
import weakref
from collections.abc import Callable, Iterator
from typing import Any, Protocol, cast

import numpy as np

from ltps.link.flows import ChunkCounts, PartialPayload, Payload, PayloadHandler
from ltps.link.interfaces import Message, Node, Peer, PeerId, Priority
from ltps.link.message_codec import decode_message, encode_message
from ltps.link.transport.payload_arena import PayloadArena
from ltps.link.transport.shared_memory import MESSAGE_TAG, SharedMemoryChannel

_RETRY_INTERVAL_S = 0.01
_NONCE_SIZE = 32
_CREDENTIALS = struct.Struct("iII")
"""A process id, a user id and a group id."""
_LOCAL_COUNTS = ChunkCounts(chunk_count=1, lost_count=0)


def create_listener() -> socket.socket:
    """Return a socket with a free abstract name. It queues connections while no relay runs."""
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    listener.bind("")
    listener.listen(socket.SOMAXCONN)
    return listener


def authenticate_peer(connection: socket.socket, secret: bytes, is_listener: bool) -> None:
    """Raise ConnectionError unless the other process has this user id and knows `secret`.

    An abstract socket has no permissions. Each proof names its side, so it cannot be reflected.
    """

    def compute_proof(is_from_listener: bool, challenge: bytes) -> bytes:
        return hmac.digest(secret, b"relay socket %d" % is_from_listener + challenge, "sha256")

    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    if (user_id := _CREDENTIALS.unpack(credentials)[1]) != os.geteuid():
        raise ConnectionError(f"the process at the socket's other end has user id {user_id}")
    nonce = os.urandom(_NONCE_SIZE)
    connection.send(nonce)
    connection.send(compute_proof(is_listener, connection.recv(_NONCE_SIZE)))
    expected = compute_proof(not is_listener, nonce)
    if not hmac.compare_digest(connection.recv(len(expected)), expected):
        raise ConnectionError("the process at the socket's other end lacks the job secret")


class Loop(Protocol):
    @property
    def network(self) -> Any: ...
    def call_soon(self, function: Callable[[float], None], /) -> None: ...


class Channel(Protocol):
    """See `SharedMemoryChannel`."""

    peer_id: PeerId

    @property
    def has_input(self) -> bool: ...
    def close_socket(self) -> None: ...
    def queue_payload(self, tag: int, payload: Payload) -> None: ...
    def read_payloads(self) -> Iterator[tuple[int, Payload]]: ...
    def send_descriptors(self) -> bool: ...


class Arena(Protocol):
    """See `PayloadArena`."""

    def allocate_payload(self, size: int) -> Payload: ...
    def find_offset(self, payload: Payload) -> int | None: ...


class HostNetwork:
    """A `Network` and `Flows` that leave all peers without a channel to the loop's endpoint.

    A local peer's payloads are accepted from its connection to its exit. They arrive whole and in
    order with its messages, and ignore `priority`. Memory that is allocated for one local peer can
    be sent to all of them without a copy.

    It is also the `Node` that the event loop runs, in front of `node`.
    """

    def __init__(self, loop: Loop, arena: Arena) -> None:
        self._loop = loop
        self._endpoint = loop.network
        self._arena = arena
        self._copies: dict[int, Payload] = {}
        """By the id of a live payload from other memory, which is thus copied only once."""
        self.channels: dict[PeerId, Channel] = {}
        self._exited_peers: set[PeerId] = set()
        self.is_accepting = True
        """Once it is False, a process that connects waits for the listener's next owner."""
        self.node: Node
        self.on_connect: Callable[[PeerId], None] = lambda _: None
        self.on_exit: Callable[[PeerId], None] = lambda _: None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._endpoint, name)

    def is_local_peer(self, peer_id: PeerId) -> bool:
        """Return whether `peer_id` has or had a channel."""
        return peer_id in self.channels or peer_id in self._exited_peers

    def connect_peer(self, address: bytes, secret: bytes) -> PeerId:
        """Block until the process that listens at `address` answers."""
        while True:
            connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
            connection.connect(address)
            try:
                channel = self._open_channel(connection, secret, is_listener=False)
            except ConnectionError:
                connection.close()
                continue
            # A loader process that kept the socket open would hide this process's exit.
            os.register_at_fork(after_in_child=channel.close_socket)
            self.add_channel(channel, 0.0)
            threading.Thread(target=self._watch_channel, args=[channel], daemon=True).start()
            return channel.peer_id

    def accept_peers(self, listener: socket.socket, secret: bytes) -> None:
        def serve_connection(connection: socket.socket) -> None:
            try:
                channel = self._open_channel(connection, secret, is_listener=True)
            except ConnectionError:
                connection.close()
            else:
                self._loop.call_soon(functools.partial(self.add_channel, channel))
                self._watch_channel(channel)

        def accept_connections() -> None:
            while True:
                connection, _ = listener.accept()
                if not self.is_accepting:
                    connection.close()  # `connect_peer` connects again.
                    return
                threading.Thread(target=serve_connection, args=[connection], daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()

    def _open_channel(
        self, connection: socket.socket, secret: bytes, is_listener: bool
    ) -> SharedMemoryChannel:
        authenticate_peer(connection, secret, is_listener)
        arena, wakeup = cast(PayloadArena, self._arena), self._endpoint.wakeup.descriptor
        return SharedMemoryChannel(connection, self._endpoint.peer_id, arena, wakeup)

    def _watch_channel(self, channel: SharedMemoryChannel) -> None:
        channel.wait_for_exit()
        self._loop.call_soon(functools.partial(self.remove_channel, channel))

    def add_channel(self, channel: Channel, now: float) -> None:
        self.channels[channel.peer_id] = channel
        self.on_connect(channel.peer_id)

    def remove_channel(self, channel: Channel, now: float) -> None:
        self._deliver_payloads(channel, now)
        self._exited_peers.add(channel.peer_id)
        self.channels.pop(channel.peer_id).close_socket()
        self.on_exit(channel.peer_id)

    def add_peer(self, peer: Peer) -> None:
        if not self.is_local_peer(peer.peer_id):
            self._endpoint.add_peer(peer)

    def send_message(
        self, peer_id: PeerId, message: Message, priority: Priority = Priority.CONTROL
    ) -> None:
        if channel := self.channels.get(peer_id):
            data = np.frombuffer(encode_message(message), np.uint8)
            channel.queue_payload(MESSAGE_TAG, self._copy_to_arena(data))
        elif peer_id not in self._exited_peers:
            self._endpoint.send_message(peer_id, message, priority)

    def accept_payloads(self, peer_id: PeerId) -> None:
        if not self.is_local_peer(peer_id):
            self._endpoint.accept_payloads(peer_id)

    def allocate_payload(self, peer_id: PeerId, size: int) -> Payload:
        if self.is_local_peer(peer_id):
            return self._arena.allocate_payload(size)
        return self._endpoint.allocate_payload(peer_id, size)

    def send_payload(self, peer_id: PeerId, tag: int, payload: Payload, priority: int) -> None:
        if channel := self.channels.get(peer_id):
            channel.queue_payload(tag, self._share_payload(payload))
        elif peer_id not in self._exited_peers:
            self._endpoint.send_payload(peer_id, tag, payload, priority)

    def get_partial_payload(self, peer_id: PeerId, tag: int) -> PartialPayload | None:
        if self.is_local_peer(peer_id):
            return None
        return self._endpoint.get_partial_payload(peer_id, tag)

    def get_round_trip_time(self, peer_id: PeerId) -> float:
        return 0.0 if self.is_local_peer(peer_id) else self._endpoint.get_round_trip_time(peer_id)

    def _share_payload(self, payload: Payload) -> Payload:
        if self._arena.find_offset(payload) is not None:
            return payload
        if id(payload) not in self._copies:
            self._copies[id(payload)] = self._copy_to_arena(payload)
            weakref.finalize(payload, self._copies.pop, id(payload)).atexit = False
        return self._copies[id(payload)]

    def _copy_to_arena(self, data: Payload) -> Payload:
        copy = self._arena.allocate_payload(len(data))
        copy[:] = data
        return copy

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        self.node.handle_message(source, message, now)

    def handle_payload(
        self, source: PeerId, tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
        cast(PayloadHandler, self.node).handle_payload(source, tag, payload, counts, now)

    def _deliver_payloads(self, channel: Channel, now: float) -> None:
        for tag, payload in channel.read_payloads():
            if tag == MESSAGE_TAG:
                self.node.handle_message(channel.peer_id, decode_message(payload.data), now)
            else:
                self.handle_payload(channel.peer_id, tag, payload, _LOCAL_COUNTS, now)

    def poll(self, now: float) -> float:
        for channel in self.channels.values():
            if channel.has_input:
                self._deliver_payloads(channel, now)
        timer = self.node.poll(now)
        for channel in self.channels.values():
            if not channel.send_descriptors():
                timer = min(timer, now + _RETRY_INTERVAL_S)
        return timer
