"""Sends, forwards and answers the probes of routes, and gives the kernels their routes.

A forwarder switches labels: the sender replaces the source word of an encrypted datagram with a
label, and the forwarder restores it. So keys and nonces stay end to end, and no size changes.
"""

import math
from typing import NamedTuple, Protocol

import msgspec
import numpy as np

from ltps.link.connections import ConnectionTable
from ltps.link.interfaces import Address, Message, Peer, PeerId
from ltps.link.message_codec import encode_message
from ltps.link.protocol import kernels
from ltps.link.remote import Remote


class Route(NamedTuple):
    forwarder: Remote | None = None
    port_index: int = 0


DIRECT_ROUTE = Route()


class FarEnd(msgspec.Struct, frozen=True, array_like=True):
    """The peer on the other side of a forwarder."""

    peer_id: PeerId
    address: Address
    identity: Peer | None


class RouteProbe(Message, frozen=True):
    """Its reply returns through the same forwarder, or from the port with the same index."""

    send_time: float
    """Of the request."""
    is_reply: bool
    port_index: int
    is_selected: bool
    """The sender knows that the route works, and gets nothing over the receiver's."""
    sender: Peer | None = None
    far_end: FarEnd | None = None
    label: int = 0
    """From a forwarder: that of datagrams for `far_end`."""


class RoutedEndpoint(Protocol):
    peer_id: PeerId
    is_backlogged: bool

    def get_label(self) -> Peer | None: ...
    def open_labeled_remote(
        self, peer_id: PeerId, label: Peer | None, address: Address
    ) -> Remote | None: ...
    def open_port(self, port_index: int) -> None: ...


class RouteTable:
    def __init__(self, endpoint: RoutedEndpoint, table: ConnectionTable) -> None:
        self._endpoint, self._table = endpoint, table
        self._received_labels: dict[tuple[Remote, Remote], int] = {}
        """By forwarder and destination."""
        self._issued_labels: dict[tuple[Remote, Remote], int] = {}
        """By source and destination. None is reused, since datagrams with it may be in flight."""
        self._entries, self._last_label = np.zeros((1, 2), np.int64), 0

    def send_probe(self, remote: Remote, route: Route, probe: RouteProbe, count: int = 1) -> None:
        far_end = _describe_remote(remote) if route.forwarder else None
        self._endpoint.open_port(route.port_index)
        self._send_copies(route.forwarder or remote, probe, far_end, 0, count)

    def receive_probe(self, source: Remote, probe: RouteProbe) -> tuple[Remote, Route] | None:
        """Return the probe's origin and route, or None if it was for another process."""
        if not (far_end := probe.far_end):
            return source, Route(None, probe.port_index)
        open_remote = self._endpoint.open_labeled_remote
        open_remote(source.peer_id, probe.sender, source.address)
        if not (other := open_remote(far_end.peer_id, far_end.identity, far_end.address)):
            return None
        if probe.label:
            self._received_labels[source, other] = probe.label
            return other, Route(source)
        label = self._issue_label(other, source)
        self._send_copies(other, probe, _describe_remote(source), label, 1)
        return None

    def set_route(self, remote: Remote, route: Route, now: float) -> None:
        """A probe must have arrived over `route`, unless it is the direct one."""
        connection, forwarder = remote.connection, route.forwarder
        self._endpoint.open_port(route.port_index)
        with self._table.lock_records():
            connection["forwarder"] = forwarder.connection_address if forwarder else 0
            connection["label"] = self._received_labels[forwarder, remote] if forwarder else 0
            connection["port_index"], connection["route_time"] = route.port_index, now
            for name in ("min_rtt", "next_min_rtt", "base_transit"):
                connection[name] = math.inf

    def remove_remote(self, remote: Remote) -> None:
        for pair in [pair for pair in self._received_labels if remote in pair]:
            del self._received_labels[pair]
        for pair in [pair for pair in self._issued_labels if remote in pair]:
            with self._table.lock_records():
                self._entries[self._issued_labels.pop(pair)] = 0

    def _send_copies(
        self, next_hop: Remote, probe: RouteProbe, far_end: FarEnd | None, label: int, count: int
    ) -> None:
        sender = self._endpoint.get_label() if far_end else None
        probe = msgspec.structs.replace(probe, sender=sender, far_end=far_end, label=label)
        data, address = np.frombuffer(encode_message(probe), np.uint8), next_hop.connection_address
        for _ in range(count):
            kernels.queue_unreliable(self._table.address, address, data, probe.port_index)

    def _issue_label(self, source: Remote, destination: Remote) -> int:
        if (source, destination) not in self._issued_labels:
            self._last_label += 1 + (self._last_label + 1 == int(source.connection["source_word"]))
            label = self._issued_labels[source, destination] = self._last_label
            with self._table.lock_records():
                if label >= len(self._entries):
                    self._entries = np.pad(self._entries, ((0, label + 1), (0, 0)))
                self._entries[label] = source.connection_address, destination.connection_address
                core = self._table.core
                core.label_table, core.label_count = self._entries.ctypes.data, label + 1
        return self._issued_labels[source, destination]


def _describe_remote(remote: Remote) -> FarEnd:
    return FarEnd(remote.peer_id, remote.address, remote.get_label())
