"""`Network` and `Flows` without I/O. A socket or a simulator moves the datagrams.

Python runs only per message and payload. A reliable message is a payload with a negative tag.
"""

import math
from collections import Counter, deque
from typing import Any, cast

import numpy as np
from nacl.bindings import crypto_aead_aegis128l_decrypt
from nacl.exceptions import CryptoError

from ltps.config.schema import JobConfig
from ltps.link.connections import ConnectionTable, adopt_buffer, copy_partial_payload
from ltps.link.flows import (
    PRIORITY_COUNT,
    ChunkCounts,
    PartialPayload,
    Payload,
    PayloadHandler,
)
from ltps.link.interfaces import Address, Message, Node, Peer, PeerId, Priority
from ltps.link.message_codec import ProtocolError, decode_message, encode_message
from ltps.link.protocol import kernels, state, wire
from ltps.link.remote import Remote
from ltps.link.routing.router import Router
from ltps.link.routing.routes import RouteProbe
from ltps.logs.base import EventSink
from ltps.logs.link_events import (
    PathMtuReduced,
    PeerResponsive,
    PeerUnresponsive,
    TransportCounters,
)

_BYTE = np.dtype(np.uint8)
_MESSAGE_RANKS = state.CONTROL_RANK, state.BULK_RANK
"""By `Priority`."""
_SITE_COUNTERS = "sent_size", "acked_count", "lost_count"
_NO_COUNTS = ChunkCounts(0, 0)


class Endpoint:
    def __init__(
        self,
        config: JobConfig,
        secret: bytes,
        peer_id: PeerId,
        events: EventSink,
        receive_capacity: int,
        mtu: int,
    ) -> None:
        """`receive_capacity` is the number of bytes that can wait to be read."""
        self.peer_id = peer_id
        self.identity: Peer | None = None
        self.busy_time = 0.0
        """Set by whatever runs the node."""
        self.is_backlogged = False
        """Whether input has been arriving faster than it is read. Set only in a coordinator."""
        self._own_label: Peer | None = None
        self._secret, self._events, self._mtu = secret, events, mtu
        self._table = ConnectionTable(config, secret, peer_id, receive_capacity, mtu)
        self._core, self._address = self._table.core, self._table.address
        self._results = self._core.taken_results.reshape(-1, state.RESULT_SIZE)
        self._released_serials = self._core.released_serials
        self._unsent_size = self._table.records["unsent_size"]
        self._remotes: dict[PeerId, Remote] = {}
        self._discovery_remotes: dict[Address, Remote] = {}
        self._remotes_by_connection: dict[int, Remote] = {}
        self._removed_addresses: dict[PeerId, Address | None] = {}
        """Never pruned. A second connection to an incarnation would have the same key and start
        again at packet number 1, which reuses nonces and accepts replayed datagrams."""
        self._removed_counts: dict[str, Counter[str]] = {name: Counter() for name in _SITE_COUNTERS}
        self._probed_ids: set[PeerId] = set()
        """Those with a pending `probe_path`."""
        self._revision = 0
        """Increases with every new connection, address and label."""
        self._serial = self._rejected_count = self._discovery_count = self._unknown_count = 0
        self._outgoing: dict[int, Payload] = {}
        self._inputs: deque[tuple[int, Any, int, Payload, ChunkCounts]] = deque()
        """The kind of a result, its `Remote`, its tag, its data and its counts."""
        self._router = Router(self, self._table, self._remotes, events, config)

    def get_label(self) -> Peer | None:
        return self.identity or self._own_label

    def open_labeled_remote(
        self, peer_id: PeerId, label: Peer | None, address: Address
    ) -> Remote | None:
        """Return None if the peer was removed. A known peer keeps its address and its label."""
        remote = self._open_remote(peer_id, address)
        if remote and label and not remote.get_label():
            self.set_peer_label(label)
        return remote

    def open_port(self, port_index: int) -> None:
        """Make a source port usable."""

    def check_route(self, peer_id: PeerId) -> None:
        if remote := self._remotes.get(peer_id):
            self._router.request_round(remote)

    def set_identity(self, identity: Peer) -> None:
        self.identity = identity
        self._revision += 1
        for remote in self._remotes.values():
            self._select_path(remote)

    def set_peer_label(self, label: Peer) -> None:
        if label.peer_id == self.peer_id:
            self._own_label = label
        elif remote := self._find_remote(label.peer_id):
            remote.label = label
        self._revision += 1

    def add_peer(self, peer: Peer) -> None:
        remote = self._open_remote(peer.peer_id, peer.address)
        if remote and remote.peer != peer:
            if not remote.is_verified:
                remote.is_verified, remote.unverified_message = True, None
                self._set_address(remote, peer.address)
            remote.peer = peer
            self._revision += 1
            self._select_path(remote)

    def accept_payloads(self, peer_id: PeerId) -> None:
        if (remote := self._find_remote(peer_id)) and remote.held_payloads is not None:
            self._inputs += [
                (state.PAYLOAD_RECEIVED, remote, *item) for item in remote.held_payloads
            ]
            remote.held_payloads, remote.limits_chunk_size = None, True

    def remove_peer(self, peer_id: PeerId) -> None:
        remote = self._remotes.get(peer_id)
        self._removed_addresses.setdefault(peer_id, remote.address if remote else None)
        if remote:
            self._router.remove_remote(remote)
            self._close_remote(remote)
            del self._remotes[peer_id]
            self._probed_ids.discard(peer_id)
            for name, counts in self._removed_counts.items() if remote.peer else ():
                counts[cast(Peer, remote.peer).site] += int(remote.connection[name])

    def close(self) -> None:
        """Free the memory that the kernels allocated."""
        self._router.close()
        for peer_id in list(self._remotes):
            self.remove_peer(peer_id)
        while self._discovery_remotes:
            self._close_remote(self._discovery_remotes.popitem()[1])

    def get_address(self, peer_id: PeerId) -> Address:
        return self._removed_addresses.get(peer_id) or self._remotes[peer_id].address

    def probe_path(self, peer_id: PeerId) -> None:
        if remote := self._find_remote(peer_id):
            remote.limits_chunk_size = True
            if not remote.is_path_probed and peer_id not in self._probed_ids:
                self._probed_ids.add(peer_id)
                kernels.probe_path(self._address, remote.connection_address)

    def count_pending_probes(self) -> int:
        return len(self._probed_ids)

    def get_chunk_size(self) -> int:
        limits = (
            remote.reduced_mtu
            for remote in self._remotes.values()
            if remote.reduced_mtu and remote.limits_chunk_size
        )
        return min(limits, default=self._mtu) - wire.PACKET_OVERHEAD

    def set_mtu(self, mtu: int) -> None:
        self._core.payload_mtu = mtu
        for address in self._remotes_by_connection:
            kernels.restart_oversized_payloads(self._address, address)

    def send_unreliable(self, destination: PeerId | Address, message: Message) -> None:
        data = np.frombuffer(encode_message(message, wire.get_body_size(self._mtu)), _BYTE)
        if isinstance(destination, bytes):
            remote = self._find_remote(destination)
        elif not (remote := self._discovery_remotes.get(destination)):
            remote = self._create_remote(wire.UNKNOWN_PEER_ID, destination)
            self._discovery_remotes[destination] = remote
        if remote:
            address = remote.connection_address
            kernels.queue_unreliable(self._address, address, data, state.CURRENT_ROUTE)

    def send_message(
        self, peer_id: PeerId, message: Message, priority: Priority = Priority.CONTROL
    ) -> None:
        if remote := self._find_remote(peer_id):
            data, rank = np.frombuffer(encode_message(message), _BYTE), _MESSAGE_RANKS[priority]
            self._queue_payload(remote, remote.take_message_tag(priority), data, rank)

    def allocate_payload(self, peer_id: PeerId, size: int) -> Payload:
        return np.empty(size, np.uint8)

    def send_payload(self, peer_id: PeerId, tag: int, payload: Payload, priority: int) -> None:
        if not (remote := self._find_remote(peer_id)):
            return
        if payload.dtype != _BYTE or payload.ndim != 1 or not payload.flags.c_contiguous:
            raise TypeError(f"payload must be contiguous bytes, not {payload.dtype}{payload.shape}")
        if not 0 < len(payload) <= wire.MAX_PAYLOAD_SIZE:
            raise ValueError(f"payload size {len(payload)} is not in [1, {wire.MAX_PAYLOAD_SIZE}]")
        if not 0 <= priority < PRIORITY_COUNT or tag >> 63:
            raise ValueError(f"priority={priority} or tag={tag} is out of range")
        self._queue_payload(remote, tag, payload, state.FIRST_PAYLOAD_RANK + priority)

    def get_partial_payload(self, peer_id: PeerId, tag: int) -> PartialPayload | None:
        if not (remote := self._remotes.get(peer_id)):
            return None
        arguments = self._address, remote.connection_address, tag
        if kernels.find_incoming_slot(*arguments) >= 0:  # Usually not, and Python's lock is slow.
            with self._table.lock_records():
                if (index := kernels.find_incoming_slot(*arguments)) >= 0:
                    return copy_partial_payload(remote.connection["incoming"][index])
        self._collect_results()
        for kind, source, other_tag, payload, _ in self._inputs:
            if source is remote and other_tag == tag and kind == state.PAYLOAD_RECEIVED:
                return PartialPayload(payload, len(payload), np.ones(1, np.bool_))
        return None

    def get_round_trip_time(self, peer_id: PeerId) -> float:
        remote = self._remotes.get(peer_id)
        return float(remote.connection["rtt"]) if remote else state.Connection.rtt

    def count_unsent_bytes(self) -> int:
        return self._unsent_size.item()

    def list_backlogged_peers(self) -> set[PeerId]:
        return {
            peer_id
            for peer_id, remote in self._remotes.items()
            if remote.held_payloads is None and remote.connection["payload_count"]
        }

    def get_sent_counts(self) -> ChunkCounts:
        return ChunkCounts(int(self._core.sent_chunk_count), int(self._core.repaired_chunk_count))

    def get_delivery_counts(self) -> ChunkCounts:
        acked_count, lost_count = (
            self._removed_counts[name].total()
            + sum(int(remote.connection[name]) for remote in self._remotes.values() if remote.peer)
            for name in ("acked_count", "lost_count")
        )
        return ChunkCounts(acked_count + lost_count, lost_count)

    def get_receive_counts(self) -> tuple[int, int]:
        return int(self._core["received_count"]) + self._discovery_count, self._count_overflows()

    def has_input_backlog(self) -> bool:
        return self.is_backlogged

    def get_busy_time(self) -> float:
        return self.busy_time

    def has_undelivered_messages(self) -> bool:
        return bool(self._core["message_count"])

    def has_undelivered_data(self) -> bool:
        """Return whether a message or a payload to a live peer has not been acknowledged."""
        return bool(self._outgoing)

    def deliver_inputs(self, node: Node, now: float) -> None:
        """Pass the messages and the complete payloads to `node`."""
        self._collect_results()
        while self._inputs:
            kind, remote, tag, data, counts = self._inputs.popleft()
            if kind == state.INTRODUCTION_RECEIVED:
                self._handle_introduction(data, self._decode_address(tag), now)
            elif kind == state.UNRELIABLE_RECEIVED:
                self._deliver_message(remote, data, node, now)
            elif tag < 0:
                for message in remote.order_message(tag, data):
                    self._deliver_message(remote, message, node, now)
            elif remote.held_payloads is not None:
                remote.held_payloads.append((tag, data, counts))
            elif not remote.is_closed:
                cast(PayloadHandler, node).handle_payload(remote.peer_id, tag, data, counts, now)

    def collect_counters(self) -> TransportCounters:
        """Return the counters, with zero for those of the fault layer and the process."""
        core, remotes = self._core, self._remotes.values()
        site_counts = {name: counts.copy() for name, counts in self._removed_counts.items()}
        for remote in remotes:
            for name, counts in site_counts.items() if remote.peer else ():
                counts[cast(Peer, remote.peer).site] += int(remote.connection[name])
        rtts = (float(remote.connection["min_rtt"]) for remote in remotes)
        queue_s = max((float(item.connection["max_queue_delay"]) for item in remotes), default=0.0)
        for remote in remotes:
            remote.connection["max_queue_delay"] = 0.0
        received_count, overflow_count = self.get_receive_counts()
        return TransportCounters(
            sent_datagram_count=int(core["sent_count"]),
            received_datagram_count=received_count,
            sent_bytes_by_site=dict(site_counts["sent_size"]),
            rejected_datagram_count=int(core["rejected_count"]) + self._rejected_count,
            socket_overflow_count=overflow_count,
            fault_counts={},
            cpu_s=0.0,
            max_rss_bytes=0,
            duplicate_datagram_count=int(core["duplicate_count"]),
            acknowledged_datagrams_by_site=dict(site_counts["acked_count"]),
            lost_datagrams_by_site=dict(site_counts["lost_count"]),
            max_rtt_ms=1e3 * max((rtt for rtt in rtts if rtt < math.inf), default=0.0),
            rate_limited_s=max((item.path["limited_s"].item(0) for item in remotes), default=0.0),
            max_queue_delay_ms=round(1e3 * queue_s, 3),
            recovered_chunk_count=int(core["recovered_count"]),
            forwarded_datagram_count=int(core["forwarded_count"]),
            unknown_source_count=int(core["unknown_count"]) + self._unknown_count,
        )

    def _encode_address(self, address: Address) -> int:
        """Return the word by which the kernels know `address`, or 0 if it does not resolve."""
        raise NotImplementedError

    def _decode_address(self, word: int) -> Address:
        raise NotImplementedError

    def _count_overflows(self) -> int:
        """Return the number of datagrams that the full receive buffer has dropped."""
        raise NotImplementedError

    def _find_remote(self, peer_id: PeerId) -> Remote | None:
        """Return None if the peer was removed."""
        remote = self._remotes.get(peer_id)
        if not remote and peer_id not in self._removed_addresses:
            raise KeyError(f"peer_id {peer_id.hex()} is unknown: add_peer was not called")
        return remote

    def _open_remote(self, peer_id: PeerId, address: Address) -> Remote | None:
        """Create the connection, unless it exists or was removed."""
        if peer_id not in self._remotes and peer_id not in self._removed_addresses:
            self._remotes[peer_id] = self._create_remote(peer_id, address)
        return self._remotes.get(peer_id)

    def _create_remote(self, peer_id: PeerId, address: Address) -> Remote:
        path = self._table.create_local_path()
        connection = self._table.create_connection(peer_id, path, self._encode_address(address))
        remote = Remote(peer_id, address, connection, int(connection["address"]), path)
        self._remotes_by_connection[remote.connection_address] = remote
        self._revision += 1
        return remote

    def _close_remote(self, remote: Remote) -> None:
        remote.is_closed = True
        kernels.close_connection(self._address, remote.connection_address)
        self._collect_results()
        del self._remotes_by_connection[remote.connection_address]

    def _set_address(self, remote: Remote, address: Address) -> None:
        if address != remote.address:
            remote.address = address
            remote.connection["socket_address"] = self._encode_address(address)

    def _select_path(self, remote: Remote) -> None:
        """A connection has a path of its own, until it is known to cross a site link."""
        label = self.get_label()
        if label and remote.peer and remote.peer.site != label.site:
            with self._table.lock_records():
                remote.path = self._table.find_site_path(remote.peer.site)
                remote.connection["path"] = remote.path.ctypes.data

    def _queue_payload(self, remote: Remote, tag: int, data: Payload, rank: int) -> None:
        self._serial = serial = self._serial + 1
        self._outgoing[serial] = data
        kernels.queue_payload(self._address, remote.connection_address, serial, tag, data, rank)

    def _collect_results(self) -> None:
        result_count = release_count = state.MAX_TAKEN_COUNT
        while state.MAX_TAKEN_COUNT in (result_count, release_count):
            result_count, release_count = kernels.take_results(self._address)
            for serial in self._released_serials[:release_count].tolist() if release_count else ():
                del self._outgoing[serial]
            for row in self._results[:result_count].tolist() if result_count else ():
                kind, connection, tag, data, size, chunk_count, lost_count = row
                remote: Any = self._remotes_by_connection.get(connection)
                if data:
                    counts = ChunkCounts(chunk_count, lost_count)
                    self._inputs.append((kind, remote, tag, adopt_buffer(data, size), counts))
                else:
                    self._handle_notice(kind, remote, tag, size)

    def _handle_notice(self, kind: int, remote: Remote, value: int, count: int) -> None:
        if kind == state.FIRST_CONTACT:
            if value:
                self._verify_remote(remote, self._decode_address(value))
        elif kind == state.PATH_PROBED:
            remote.is_path_probed = True
            self._probed_ids.discard(remote.peer_id)
        elif kind == state.MTU_REDUCED:
            remote.reduced_mtu = value
            self._events.emit(PathMtuReduced(remote.get_name(), value))
        else:
            event_type = PeerResponsive if kind == state.PEER_RESPONSIVE else PeerUnresponsive
            self._events.emit(event_type(remote.get_name(), value / 1e3, count))
            self._router.set_outage(remote, kind == state.PEER_UNRESPONSIVE)

    def _verify_remote(self, remote: Remote, address: Address) -> None:
        """A datagram from `address` was encrypted for this incarnation, so the peer is live."""
        if not remote.is_verified:
            self._set_address(remote, address)
            remote.is_verified = True
            if (data := remote.unverified_message) is not None:
                remote.unverified_message = None
                self._inputs.appendleft((state.UNRELIABLE_RECEIVED, remote, 0, data, _NO_COUNTS))

    def _handle_introduction(self, datagram: Payload, address: Address, now: float) -> None:
        """Authenticate a discovery datagram, or a control datagram of an unknown peer."""
        id_start, number, id_end, kind = wire.CONTROL_HEADER.unpack_from(datagram.data)
        peer_id, is_discovery = id_start + id_end, kind == wire.DISCOVERY
        if peer_id in self._removed_addresses:
            self._unknown_count += 1
            return
        destination = wire.UNKNOWN_PEER_ID if is_discovery else self.peer_id
        header, body = (
            datagram[: wire.HEADER_SIZE].tobytes(),
            datagram[wire.HEADER_SIZE :].tobytes(),
        )
        key, nonce = (
            wire.derive_key(self._secret, peer_id, destination),
            number.to_bytes(16, "little"),
        )
        try:
            body = crypto_aead_aegis128l_decrypt(body, header, nonce, key)
        except CryptoError:
            self._rejected_count += 1
            return
        is_new, remote = (
            peer_id not in self._remotes,
            cast(Remote, self._open_remote(peer_id, address)),
        )
        if not is_discovery:
            self._consume_introduction(remote, datagram, address, now)
        elif number > remote.discovery_number:
            remote.discovery_number, remote.is_verified = number, remote.is_verified and not is_new
            size = int.from_bytes(header[16:], "little") >> wire.INDEX_SHIFT
            self._handle_discovery(remote, np.frombuffer(body[:size], _BYTE), address)

    def _consume_introduction(
        self, remote: Remote, datagram: Payload, address: Address, now: float
    ) -> None:
        """Its results precede those of later datagrams, which the kernels may have accepted."""
        with self._table.lock_records():
            self._collect_results()
            later_inputs, self._inputs = self._inputs, deque()
            self._verify_remote(remote, address)
            sizes = np.array([len(datagram)])
            kernels.consume_datagrams(self._address, datagram, sizes, 0, now, now)
            self._collect_results()
        later_inputs.extendleft(reversed(self._inputs))
        self._inputs = later_inputs

    def _handle_discovery(self, remote: Remote, data: Payload, address: Address) -> None:
        """Its key is not bound to this incarnation, so it may be a recording of an earlier run."""
        self._discovery_count += 1
        if remote.is_verified:
            self._inputs.appendleft((state.UNRELIABLE_RECEIVED, remote, 0, data, _NO_COUNTS))
        else:
            remote.unverified_message = data
            self._set_address(remote, address)
            kernels.verify_peer(self._address, remote.connection_address)

    def _deliver_message(self, remote: Remote, data: Payload, node: Node, now: float) -> None:
        if remote.is_closed:
            return
        try:
            message = decode_message(data.data)
        except ProtocolError:
            self._rejected_count += 1
            return
        if isinstance(message, RouteProbe):
            self._router.handle_probe(remote, message, now)
        else:
            node.handle_message(remote.peer_id, message, now)
