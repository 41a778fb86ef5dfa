"""The state of a peer that the kernels do not use, and the order of its messages."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np

from ltps.link.flows import ChunkCounts, Payload
from ltps.link.interfaces import Address, Peer, PeerId, Priority

_FIRST_MESSAGE_TAGS = tuple(-(2**63) + (priority << 62) for priority in Priority)
"""A message's tag is the sign bit, a bit for its priority, and its sequence number."""


@dataclass(slots=True, eq=False)
class Remote:
    peer_id: PeerId
    address: Address
    connection: Any
    """A record of `state.Connection`."""
    connection_address: int
    path: np.ndarray
    peer: Peer | None = None
    label: Peer | None = None
    """For the logs and the fault rules, if there is no `peer`."""
    is_verified: bool = True
    """False while it is known only from discovery datagrams, which anyone can replay."""
    unverified_message: Payload | None = None
    discovery_number: int = 0
    is_closed: bool = False
    reduced_mtu: int | None = None
    limits_chunk_size: bool = False
    is_path_probed: bool = False
    held_payloads: list[tuple[int, Payload, ChunkCounts]] | None = field(default_factory=list)
    """None once its payloads are accepted."""
    _send_tags: list[int] = field(default_factory=lambda: list(_FIRST_MESSAGE_TAGS))
    _receive_tags: list[int] = field(default_factory=lambda: list(_FIRST_MESSAGE_TAGS))
    _early_messages: dict[int, Payload] = field(default_factory=dict)

    def get_name(self) -> str:
        label = self.get_label()
        return label.name if label else f"{self.address[0]}:{self.address[1]}"

    def get_label(self) -> Peer | None:
        return self.peer or self.label

    def take_message_tag(self, priority: Priority) -> int:
        self._send_tags[priority] += 1
        return self._send_tags[priority] - 1

    def order_message(self, tag: int, data: Payload) -> list[Payload]:
        """Return the messages that are next in their sequence, now that `data` has arrived."""
        self._early_messages[tag], priority, messages = data, tag >> 62 & 1, []
        while self._receive_tags[priority] in self._early_messages:
            messages.append(self._early_messages.pop(self._receive_tags[priority]))
            self._receive_tags[priority] += 1
        return messages
