"""Creates the records of connections and paths, and converts what the kernels leave for Python."""

import contextlib
import ctypes
import math
from collections.abc import Iterator
from typing import Any

import numpy as np

from ltps.config.schema import JobConfig
from ltps.link.flows import PartialPayload, Payload
from ltps.link.interfaces import PeerId
from ltps.link.protocol import congestion, kernels, state, wire
from ltps.link.protocol.parity import SYMBOL_TABLE_SIZE
from ltps.tensors.alignment import allocate_rows
from ltps.tensors.memory import libc

_PTHREAD_MUTEX_RECURSIVE = 1
_BYTE = np.dtype(np.uint8)
_PROBE_COPY_BUDGET, _MIN_PROBE_COPY_COUNT = 128, 2
"""All processes of a job share the budget, since all may probe one stalled peer."""


class _Buffer(ctypes.Array):
    """Owns the memory of a result, and frees it with the last view."""

    _type_, _length_ = ctypes.c_uint8, 2 * wire.MAX_PAYLOAD_SIZE

    def __del__(self, free: Any = kernels.free_buffer, get_address: Any = ctypes.addressof) -> None:
        free(get_address(self))  # The defaults outlive the module's globals at exit.


def adopt_buffer(address: int, size: int) -> Payload:
    buffer: Any = _Buffer.from_address(address)
    return np.frombuffer(buffer, _BYTE, size)


def copy_partial_payload(slot: Any) -> PartialPayload:
    """The result is a copy, since the kernels move parity within the buffer and may free it."""
    chunk_size, count = int(slot["chunk_size"]), int(slot["chunk_count"])
    buffer = np.empty(count * (chunk_size + 1), np.uint8)
    ctypes.memmove(buffer.ctypes.data, int(slot["data"]), len(buffer))
    is_received = buffer[-count:] == state.RECEIVED
    return PartialPayload(buffer[: slot["payload_size"]], chunk_size, is_received)


def _create_paths(rate: float) -> np.ndarray:
    paths = state.Path.create_array(state.LANE_COUNT)
    paths["rate"], paths["is_bulk"][state.BULK_LANE] = rate, True
    return paths


class ConnectionTable:
    """Owns the record of `state.Core`."""

    def __init__(
        self, config: JobConfig, secret: bytes, peer_id: PeerId, receive_capacity: int, mtu: int
    ) -> None:
        self._config, self._secret, self._peer_id, self._mtu = config, secret, peer_id, mtu
        self._site_paths: dict[str, np.ndarray] = {}
        self.output_buffer = allocate_rows(1, state.OUTPUT_BUFFER_SIZE // 4).view(np.uint8)[0]
        self._symbol_table = allocate_rows(1, SYMBOL_TABLE_SIZE // 4)
        self.records = state.Core.create_array(1)
        self.address: int = self.records.ctypes.data
        self.core = core = self.records[0]
        core.source_words, core.receive_capacity = wire.split_peer_id(peer_id), receive_capacity
        core.has_error_correction, core.payload_mtu = (
            config.transport.error_correction,
            wire.BASE_MTU,
        )
        process_count = config.cluster.worker_count + config.cluster.get_server_count()
        core.max_probe_copy_count = max(_PROBE_COPY_BUDGET // process_count, _MIN_PROBE_COPY_COUNT)
        core.output_buffer = self.output_buffer.ctypes.data
        core.symbol_table = self._symbol_table.ctypes.data
        self._mutex, attributes = ctypes.c_void_p(core.mutex.ctypes.data), (ctypes.c_int64 * 1)()
        libc.pthread_mutexattr_init(attributes)
        libc.pthread_mutexattr_settype(attributes, _PTHREAD_MUTEX_RECURSIVE)
        libc.pthread_mutex_init(self._mutex, attributes)

    @contextlib.contextmanager
    def lock_records(self) -> Iterator[None]:
        libc.pthread_mutex_lock(self._mutex)
        try:
            yield
        finally:
            libc.pthread_mutex_unlock(self._mutex)

    def create_connection(self, peer_id: PeerId, path: np.ndarray, socket_address: int) -> Any:
        """The caller keeps the record and `path` alive until `kernels.close_connection`."""
        records = state.Connection.create_array(1)
        connection, source_word = records[0], wire.split_peer_id(peer_id)[0] & wire.SOURCE_MASK
        connection["address"], connection["path"] = records.ctypes.data, path.ctypes.data
        connection["source_word"], connection["socket_address"] = source_word, socket_address
        connection["is_discovery"] = peer_id == wire.UNKNOWN_PEER_ID
        connection["mtu"]["limit"], connection["free_slots"] = self._mtu, np.arange(wire.SLOT_COUNT)
        for name, ids in ("send", (self._peer_id, peer_id)), ("receive", (peer_id, self._peer_id)):
            connection[f"{name}_key"] = np.frombuffer(wire.derive_key(self._secret, *ids), np.int64)
        buckets, index = self.core["buckets"], source_word % state.BUCKET_COUNT
        with self.lock_records():
            connection["next_in_bucket"], buckets[index] = buckets[index], records.ctypes.data
        return connection

    def create_local_path(self) -> np.ndarray:
        paths = _create_paths(congestion.INITIAL_LOCAL_RATE)
        paths["noise"] = self.records["local_noise"].ctypes.data
        return paths

    def find_site_path(self, site: str) -> np.ndarray:
        """Return the path that all peers of another site share."""
        if site not in self._site_paths:
            cluster, rate_mbit = self._config.cluster, self._config.transport.site_rate_mbit
            worker_count = 0 if self._config.sync.aggregation else cluster.worker_count
            count = math.ceil((cluster.get_server_count() + worker_count) / len(cluster.sites))
            paths = self._site_paths[site] = _create_paths(congestion.INITIAL_LINK_RATE / count)
            paths["is_inter_site"], paths["sender_count"] = True, count
            paths["noise"] = paths["site_noise"].ctypes.data
            paths["max_rate"] = (rate_mbit or math.inf) * 125e3 / count
        return self._site_paths[site]
