"""`Flows` that pass the payloads between a relay and its workers through shared memory."""

import weakref
from typing import Protocol, cast

from ltps.flow.interfaces import ChunkCounts, Flows, PartialPayload, Payload
from ltps.link.interfaces import Peer, PeerId
from ltps.link.transport.host_network import HostNetwork


class Arena(Protocol):
    """See `PayloadArena`."""

    def allocate_payload(self, size: int) -> Payload: ...
    def find_offset(self, payload: Payload) -> int | None: ...


class PayloadWriter(Protocol):
    """See `PayloadChannel`."""

    def queue_payload(self, tag: int, payload: Payload) -> None: ...


class HostFlows:
    """Implements `Flows`, with `remote_flows` for all peers that `network` has no channel to.

    A local peer's payloads are accepted from its connection to its exit, whatever `add_peer` and
    `remove_peer` say. They arrive whole and in order with its messages, and ignore `priority`.
    Memory that is allocated for one local peer can be sent to all of them without a copy.
    """

    def __init__(self, remote_flows: Flows, network: HostNetwork, arena: Arena) -> None:
        self._remote_flows = remote_flows
        self._network = network
        self._arena = arena
        self._copies: dict[int, Payload] = {}
        """By the id of a live payload from other memory, which is thus copied only once."""

    def set_mtu(self, mtu: int) -> None:
        self._remote_flows.set_mtu(mtu)

    def add_peer(self, peer: Peer) -> None:
        if not self._network.is_local_peer(peer.peer_id):
            self._remote_flows.add_peer(peer)

    def remove_peer(self, peer_id: PeerId) -> None:
        if not self._network.is_local_peer(peer_id):
            self._remote_flows.remove_peer(peer_id)

    def allocate_payload(self, peer_id: PeerId, size: int) -> Payload:
        if self._network.is_local_peer(peer_id):
            return self._arena.allocate_payload(size)
        return self._remote_flows.allocate_payload(peer_id, size)

    def send_payload(self, peer_id: PeerId, tag: int, payload: Payload, priority: int) -> None:
        if channel := self._network.channels.get(peer_id):
            cast(PayloadWriter, channel).queue_payload(tag, self._share_payload(payload))
        elif not self._network.is_local_peer(peer_id):
            self._remote_flows.send_payload(peer_id, tag, payload, priority)

    def _share_payload(self, payload: Payload) -> Payload:
        if self._arena.find_offset(payload) is not None:
            return payload
        if id(payload) not in self._copies:
            copy = self._copies[id(payload)] = self._arena.allocate_payload(len(payload))
            copy[:] = payload
            weakref.finalize(payload, self._copies.pop, id(payload)).atexit = False
        return self._copies[id(payload)]

    def get_partial_payload(self, peer_id: PeerId, tag: int) -> PartialPayload | None:
        if self._network.is_local_peer(peer_id):
            return None
        return self._remote_flows.get_partial_payload(peer_id, tag)

    def get_round_trip_time(self, peer_id: PeerId) -> float:
        if self._network.is_local_peer(peer_id):
            return 0.0
        return self._remote_flows.get_round_trip_time(peer_id)

    def get_sent_counts(self) -> ChunkCounts:
        return self._remote_flows.get_sent_counts()

    def get_delivery_counts(self) -> ChunkCounts:
        return self._remote_flows.get_delivery_counts()

    def count_unsent_bytes(self) -> int:
        return self._remote_flows.count_unsent_bytes()
