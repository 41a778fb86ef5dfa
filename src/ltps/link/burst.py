"""The datagrams that an endpoint exchanges: arrays for a socket, and objects for a simulator."""

import enum
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ltps.link.compilation import Bytes, Record, Words, jitable
from ltps.link.interfaces import Address, ChunkBatch, PeerId

IP_UDP_HEADER_SIZE = 28
HEADER_SIZE = 28
TAG_SIZE = 32
PACKET_OVERHEAD = IP_UDP_HEADER_SIZE + HEADER_SIZE + TAG_SIZE
"""Size of an IP packet minus the size of its plaintext payload."""
BASE_MTU = 1500
TIMESTAMP_MODULUS = 2**32
UNKNOWN_PEER_ID = bytes(16)
MAX_BATCH_SIZE = 1024


def get_row_size(payload_size: int) -> int:
    """Return the row size of a received `ChunkBatch`: `payload_size` in whole cache lines."""
    return -(-max(payload_size, 1) // 64) * 64


@jitable
def count_units(payload_size: int) -> int:
    """Return a datagram's size in the unit of credit and quanta, which is `BASE_MTU` bytes."""
    return (payload_size + PACKET_OVERHEAD - 1) // BASE_MTU + 1


class Kind(enum.IntEnum):
    CHUNK = 0
    FRAME = 1
    DISCOVERY = 2
    """A message for whichever incarnation listens at an address."""
    PROTECTED = 3
    """A chunk or parity of an erasure-coded group."""


@dataclass(slots=True)
class Burst:
    """Plaintext datagrams of one kind between two processes.

    `peer_id` and `address` name the destination of an outgoing burst and the source of an
    incoming one. The packet numbers of an outgoing burst are consecutive.
    """

    kind: int
    peer_id: PeerId
    address: Address
    packet_numbers: Sequence[int]
    payloads: ChunkBatch | list[bytes]
    arrival_time: float = 0.0
    """When the datagram with the largest packet number reached the receiver's socket."""
    transit_us: int = 0
    """Its arrival time minus its send time on the sender's clock, modulo `TIMESTAMP_MODULUS`."""

    def __len__(self) -> int:
        return len(self.packet_numbers)

    def get_payload_sizes(self) -> list[int]:
        if isinstance(self.payloads, ChunkBatch):
            return self.payloads.lengths.tolist()
        return list(map(len, self.payloads))

    def select_datagrams(self, indices: Sequence[int]) -> "Burst":
        """Return a copy that holds the datagrams at `indices`."""
        payloads: ChunkBatch | list[bytes]
        if isinstance(self.payloads, ChunkBatch):
            payloads = self.payloads[np.asarray(indices, np.intp)]
        else:
            payloads = [self.payloads[index] for index in indices]
        packet_numbers = [self.packet_numbers[index] for index in indices]
        return replace(self, packet_numbers=packet_numbers, payloads=payloads)


class BurstHeader(Record):
    """A `Burst` whose datagrams are the rows from `start` to `stop` of a batch."""

    connection_index: int
    kind: int
    start: int
    stop: int
    arrival_time: float
    transit_us: int


class BatchArrays(NamedTuple):
    """A `BurstBatch` as kernels see it. The payload of row i starts at `data[i * row_size]`."""

    headers: np.ndarray
    packet_numbers: Words
    lengths: NDArray[np.int32]
    data: Bytes
    row_size: int


class BurstBatch:
    """A reusable buffer for the bursts of many connections."""

    def __init__(self, max_payload_size: int, row_count: int = MAX_BATCH_SIZE) -> None:
        self.burst_count = 0
        self.payloads = np.empty((row_count, get_row_size(max_payload_size)), np.uint8)
        self.arrays = BatchArrays(
            BurstHeader.create_array(row_count),
            np.empty(row_count, np.int64),
            np.empty(row_count, np.int32),
            self.payloads.reshape(-1),
            self.payloads.shape[1],
        )
        self.view = self.arrays.data.data
        self.connection_indices = self.arrays.headers["connection_index"]

    def get_chunks(self, start: int, stop: int, is_recovered: bool) -> ChunkBatch:
        return ChunkBatch(self.payloads[start:stop], self.arrays.lengths[start:stop], is_recovered)

    def load_burst(self, burst: Burst, connection_index: int) -> None:
        """Replace the contents with `burst`."""
        headers, packet_numbers, lengths, _, row_size = self.arrays
        count, self.burst_count = len(burst), 1
        headers[0] = connection_index, burst.kind, 0, count, burst.arrival_time, burst.transit_us
        packet_numbers[:count] = burst.packet_numbers
        lengths[:count] = burst.get_payload_sizes()
        if isinstance(burst.payloads, ChunkBatch):
            payloads = burst.payloads.payloads[:, :row_size]
            self.payloads[:count, : payloads.shape[1]] = payloads
        else:
            for row, payload in enumerate(burst.payloads):
                self.view[row * row_size : row * row_size + len(payload)] = payload

    def copy_bursts(self, destinations: Sequence[tuple[PeerId, Address]]) -> list[Burst]:
        """Return the contents as objects. `destinations` is indexed by connection."""
        headers, packet_numbers, lengths, _, _ = self.arrays
        bursts = []
        payloads: ChunkBatch | list[bytes]
        for index, kind, start, stop, _, _ in headers[: self.burst_count].tolist():
            if kind in (Kind.CHUNK, Kind.PROTECTED):
                payloads = ChunkBatch(self.payloads[start:stop].copy(), lengths[start:stop].copy())
            else:
                rows = range(start, stop)
                payloads = [self.payloads[row, : lengths[row]].tobytes() for row in rows]
            numbers = packet_numbers[start:stop].tolist()
            bursts.append(Burst(kind, *destinations[int(index)], numbers, payloads))
        return bursts
