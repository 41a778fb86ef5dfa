"""The unit that an endpoint exchanges with a socket or with the simulator."""

import enum
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from ltps.protocol.interfaces import Address, ChunkBatch, PeerId

IP_UDP_HEADER_SIZE = 28
HEADER_SIZE = 28
TAG_SIZE = 32
PACKET_OVERHEAD = IP_UDP_HEADER_SIZE + HEADER_SIZE + TAG_SIZE
"""Size of an IP packet minus the size of its plaintext payload."""
TIMESTAMP_MODULUS = 2**32
UNKNOWN_PEER_ID = bytes(16)


def get_row_size(payload_size: int) -> int:
    """Return the row size of a received `ChunkBatch`: `payload_size` in whole cache lines."""
    return -(-max(payload_size, 1) // 64) * 64


class Kind(enum.IntEnum):
    CHUNK = 0
    FRAME = 1
    DISCOVERY = 2
    """A message for whichever incarnation listens at an address."""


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
