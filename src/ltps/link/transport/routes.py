"""The tables that map connections to addresses and keys, and sources to connections."""

import contextlib
import functools
from typing import Annotated

import numpy as np

from ltps.link.burst import UNKNOWN_PEER_ID
from ltps.link.compilation import Record, Words, jitable
from ltps.link.endpoint import Endpoint
from ltps.link.interfaces import Address, Peer, PeerId
from ltps.link.transport import cipher
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.socket_abi import pack_address

UNKNOWN_SOURCE = -1
_UNKNOWN_COORDINATOR = Peer(UNKNOWN_PEER_ID, ("", 0), "coordinator", -1, "")

_resolve_address = functools.lru_cache(maxsize=16384)(pack_address)


class Route(Record):
    address: int
    """0 while the host name does not resolve."""
    is_used: bool
    """Since the last attempt to resolve the host name."""
    fault_path: int
    key: Annotated[Words, int, 2]


@jitable
def find_source(sources: Words, low: int, high: int) -> int:
    """Return the connection index of the peer id with these words, or `UNKNOWN_SOURCE`."""
    start, stop = 0, len(sources)
    while start < stop:
        middle = (start + stop) // 2
        if (sources[middle, 0], sources[middle, 1]) == (low, high):
            return sources[middle, 2]
        if (sources[middle, 0], sources[middle, 1]) < (low, high):
            start = middle + 1
        else:
            stop = middle
    return UNKNOWN_SOURCE


class RouteTable:
    def __init__(self, key_context: Words) -> None:
        self.routes = Route.create_array(0)
        """By connection index."""
        self.sources: Words = np.zeros((0, 3), np.int64)
        """The two words of a peer id and its connection index, sorted."""
        self._key_context = key_context.copy()
        self._unresolved_indices: set[int] = set()
        self._keyed_peer_ids: set[PeerId] = set()
        self._revisions = (0, 0)
        self._destinations: list[tuple[PeerId, Address]] = []

    def add_sources(self, indices: dict[PeerId, int]) -> None:
        words = np.frombuffer(b"".join(indices), np.int64).reshape(-1, 2)
        rows = np.column_stack([words, list(indices.values())])
        self.sources = np.unique(np.concatenate([self.sources, rows]), axis=0)

    def update_routes(self, network: Endpoint, faults: FaultInjector) -> None:
        """Follow changes of the connections and the fault rules, and retry failed host names."""
        if self._revisions != (revisions := (network.revision, faults.revision)):
            self._revisions, known_count = revisions, len(self.routes)
            self.routes = Route.resize_array(self.routes, len(network.destinations))
            for index in range(known_count, len(self.routes)):
                self._derive_key(self.routes[index], network.destinations[index][0])
            previous, self._destinations = self._destinations, list(network.destinations)
            for index, destination in enumerate(network.destinations):
                if index >= known_count or destination != previous[index]:
                    self._set_address(network, index)
            source = network.get_peer_label(network.peer_id)
            self.routes["fault_path"] = [
                faults.find_path(source, label) for label in self._list_labels(network)
            ]
        for index in tuple(self._unresolved_indices):
            if self.routes[index].is_used:
                self._set_address(network, index)

    def _derive_key(self, route: Route, peer_id: PeerId) -> None:
        # Discovery connections share one key, and therefore one sequence of packet numbers.
        if peer_id in self._keyed_peer_ids and peer_id != UNKNOWN_PEER_ID:
            raise RuntimeError(f"a second connection to peer_id {peer_id.hex()} would reuse nonces")
        self._keyed_peer_ids.add(peer_id)
        low, high = np.frombuffer(peer_id, np.int64)
        local_low, local_high = self._key_context[cipher.LOCAL_ID :]
        pointer = route.key.ctypes.data
        cipher.derive_key(self._key_context, local_low, local_high, low, high, pointer)

    def _set_address(self, network: Endpoint, index: int) -> None:
        self.routes[index].is_used = False
        self._unresolved_indices.add(index)
        with contextlib.suppress(OSError):
            self.routes[index].address = _resolve_address(network.destinations[index][1])
            self._unresolved_indices.remove(index)

    def _list_labels(self, network: Endpoint) -> list[Peer | None]:
        """A discovery connection has the label of the coordinator that answered at its address."""
        peer_ids = [peer_id for peer_id, _ in network.destinations]
        labels = list(map(network.get_peer_label, peer_ids))
        addresses = self.routes["address"].tolist()
        coordinators = {
            address: label
            for address, label in zip(addresses, labels, strict=True)
            if label and label.role == "coordinator"
        }
        return [
            coordinators.get(address, _UNKNOWN_COORDINATOR) if peer_id == UNKNOWN_PEER_ID else label
            for peer_id, address, label in zip(peer_ids, addresses, labels, strict=True)
        ]
