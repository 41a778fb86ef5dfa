"""The boundary between the bucket exchange and what carries its payloads.

All methods are called on the node's thread, except `allocate_payload`. None blocks or calls back.
"""

from dataclasses import dataclass
from typing import TYPE_CHECKING, Protocol

import numpy as np
from numpy.typing import NDArray

if TYPE_CHECKING:
    from ltps.link.interfaces import PeerId

Payload = NDArray[np.uint8]
"""Contiguous and aligned to 16 bytes. It stays valid while it or a view is referenced."""

PRIORITY_COUNT = 64


@dataclass(frozen=True, slots=True)
class PartialPayload:
    """Chunk i is `payload[i * chunk_size : (i + 1) * chunk_size]`; absent chunks are undefined."""

    payload: Payload
    chunk_size: int
    is_received: NDArray[np.bool_]


@dataclass(frozen=True, slots=True)
class ChunkCounts:
    chunk_count: int
    lost_count: int
    """The chunks whose first transmission did not arrive."""


class Flows(Protocol):
    def set_mtu(self, mtu: int) -> None:
        """Set the largest IP packet, at first 1,500 bytes. Payloads with larger ones restart."""

    def accept_payloads(self, peer_id: "PeerId") -> None:
        """Deliver the payloads of a peer of the `Network`, which are held until then."""

    def allocate_payload(self, peer_id: "PeerId", size: int) -> Payload:
        """Return uninitialized memory for `send_payload` to `peer_id`. Safe on any thread."""

    def send_payload(self, peer_id: "PeerId", tag: int, payload: Payload, priority: int) -> None:
        """Deliver `payload` once, in any order.

        `tag` has 63 bits, and every chunk carries it. `payload` is not empty and is never modified
        again; it may be sent to several peers. Among all peers that share a bottleneck, the lowest
        `priority` goes first, and within a priority a peer's oldest payload.
        """

    def get_partial_payload(self, peer_id: "PeerId", tag: int) -> PartialPayload | None:
        """Return what has arrived of an undelivered payload, or None if nothing has.

        The result is valid until the node returns. Repairs go on, and the payload is delivered.
        """

    def get_round_trip_time(self, peer_id: "PeerId") -> float:
        """Return a smoothed estimate in seconds."""

    def get_sent_counts(self) -> ChunkCounts:
        """Return how many chunks were sent to other hosts, and how often one was sent again."""

    def get_delivery_counts(self) -> ChunkCounts:
        """Return how many sent datagrams acknowledgments cover, and how many were lost."""

    def count_unsent_bytes(self) -> int:
        """Return the queued bytes that have not been transmitted once."""


class PayloadHandler(Protocol):
    def handle_payload(
        self, source: "PeerId", tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
        """Handle a complete, authenticated payload, which is read-only. `Node.poll` follows."""
