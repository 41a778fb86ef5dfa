"""The packed address and the key of each connection, for the sender's kernels."""

import contextlib
import functools
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from ltps.link.burst import BurstBatch
from ltps.link.interfaces import Address, PeerId
from ltps.link.transport import cipher
from ltps.link.transport.socket_abi import pack_address

# Words of a route. The address is 0 while the host name does not resolve.
ADDRESS, KEY, ROUTE_SIZE = 0, 1, 3

resolve_address = functools.lru_cache(maxsize=16384)(pack_address)


class RouteTable:
    def __init__(self, key_context: NDArray[np.int64]) -> None:
        self._key_context = key_context.copy()
        self._routes = np.zeros((0, ROUTE_SIZE), np.int64)
        self._unresolved_indices: set[int] = set()

    def update_routes(
        self, batch: BurstBatch, destinations: Sequence[tuple[PeerId, Address]]
    ) -> NDArray[np.int64]:
        """Return the routes by connection index, after resolving those that `batch` uses."""
        if new_count := len(destinations) - len(self._routes):
            self._unresolved_indices.update(range(len(self._routes), len(destinations)))
            self._routes = np.pad(self._routes, ((0, new_count), (0, 0)))
        used_indices = batch.connection_indices[: batch.burst_count].tolist()
        for index in self._unresolved_indices.intersection(used_indices):
            peer_id, address = destinations[index]
            route, context = self._routes[index], self._key_context
            low, high = np.frombuffer(peer_id, np.int64)
            local_low, local_high = context[cipher.LOCAL_ID :]
            cipher.derive_key(context, local_low, local_high, low, high, route[KEY:].ctypes.data)
            with contextlib.suppress(OSError):
                route[ADDRESS] = resolve_address(address)
                self._unresolved_indices.remove(index)
        return self._routes
