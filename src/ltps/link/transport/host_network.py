"""A `Network` that reaches some processes of its host through shared memory."""

import functools
import hmac
import os
import socket
import threading
from collections.abc import Callable, Iterator
from typing import Any, Protocol, cast

from ltps.flow.interfaces import ChunkCounts, Payload, PayloadHandler
from ltps.link.interfaces import ChunkBatch, Message, Network, Node, Peer, PeerId, Priority
from ltps.link.message_codec import decode_message, encode_message
from ltps.link.transport.shared_memory import (
    LocalPayload,
    ReceivedRecord,
    SentCallback,
    SharedMemoryChannel,
    read_credentials,
)
from ltps.link.transport.time_slice import request_short_time_slice

_RETRY_INTERVAL_S = 0.01
_NONCE_SIZE = 32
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

    if (user_id := read_credentials(connection)[1]) != os.geteuid():
        raise ConnectionError(f"the process at the socket's other end has user id {user_id}")
    nonce = os.urandom(_NONCE_SIZE)
    connection.send(nonce)
    connection.send(compute_proof(is_listener, connection.recv(_NONCE_SIZE)))
    expected = compute_proof(not is_listener, nonce)
    if not hmac.compare_digest(connection.recv(len(expected)), expected):
        raise ConnectionError("the process at the socket's other end lacks the job secret")


class Loop(Protocol):
    @property
    def network(self) -> Network: ...
    def call_soon(self, function: Callable[[float], None], /) -> None: ...


class Channel(Protocol):
    """See `SharedMemoryChannel`."""

    peer_id: PeerId

    @property
    def has_work(self) -> bool: ...
    def close_socket(self) -> None: ...
    def queue_message(self, data: bytes) -> None: ...
    def queue_chunks(self, chunks: ChunkBatch, on_sent: SentCallback) -> None: ...
    def write_records(self) -> list[Callable[[], None]]: ...
    def read_records(self) -> Iterator[ReceivedRecord]: ...
    def send_descriptors(self) -> bool: ...


class HostNetwork:
    """It is also the `Node` that the event loop runs, in front of `node`."""

    def __init__(
        self,
        loop: Loop,
        open_channel: Callable[[socket.socket, PeerId], SharedMemoryChannel] = SharedMemoryChannel,
    ) -> None:
        self._open_channel = open_channel
        self._loop = loop
        self._endpoint = loop.network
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
                authenticate_peer(connection, secret, is_listener=False)
                channel = self._open_channel(connection, self._endpoint.peer_id)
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
                authenticate_peer(connection, secret, is_listener=True)
                channel = self._open_channel(connection, self._endpoint.peer_id)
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

    def _watch_channel(self, channel: SharedMemoryChannel) -> None:
        request_short_time_slice()
        while channel.wait_for_input():
            if channel.has_work:
                self._loop.call_soon(lambda _: None)  # The loop then calls `poll`.
        self._loop.call_soon(functools.partial(self.remove_channel, channel))

    def add_channel(self, channel: Channel, now: float) -> None:
        self.channels[channel.peer_id] = channel
        self.on_connect(channel.peer_id)

    def remove_channel(self, channel: Channel, now: float) -> None:
        self._deliver_records(channel, now)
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
            channel.queue_message(encode_message(message))
        elif peer_id not in self._exited_peers:
            self._endpoint.send_message(peer_id, message, priority)

    def send_chunks(
        self, peer_id: PeerId, chunks: ChunkBatch, priority: Priority, **options: Any
    ) -> None:
        if channel := self.channels.get(peer_id):
            channel.queue_chunks(chunks, options.get("on_sent"))
        elif peer_id not in self._exited_peers:
            self._endpoint.send_chunks(peer_id, chunks, priority, **options)

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        self.node.handle_message(source, message, now)

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        self.node.handle_chunks(source, chunks, now)

    def handle_payload(
        self, source: PeerId, tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
        cast(PayloadHandler, self.node).handle_payload(source, tag, payload, counts, now)

    def _deliver_records(self, channel: Channel, now: float) -> None:
        for item in channel.read_records():
            if isinstance(item, bytes):
                self.node.handle_message(channel.peer_id, decode_message(item), now)
            elif isinstance(item, LocalPayload):
                self.handle_payload(channel.peer_id, item.tag, item.payload, _LOCAL_COUNTS, now)
            else:
                self.node.handle_chunks(channel.peer_id, item, now)

    def poll(self, now: float) -> float:
        for channel in self.channels.values():
            if channel.has_work:
                self._deliver_records(channel, now)
        timer = self.node.poll(now)
        while callbacks := [
            item for each in self.channels.values() for item in each.write_records()
        ]:
            for on_sent in callbacks:
                on_sent()
        for channel in self.channels.values():
            if not channel.send_descriptors():
                timer = min(timer, now + _RETRY_INTERVAL_S)
        return timer
