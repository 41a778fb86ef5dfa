"""Detects the loss of a relay, which takes the gradients that it has accepted with it.

A relay is no member of the job. Its workers exit when it does, and it exits with the last of them.
"""

from collections import defaultdict
from collections.abc import Container, Hashable, Mapping

from ltps.control.peer_list import PeerList
from ltps.coordinator.errors import format_names
from ltps.coordinator.member import Member
from ltps.link.interfaces import Peer, PeerId


class LostRelayDetector:
    def __init__(self, has_relays: bool) -> None:
        self.failure: str | None = None
        """The reason to replace the generation. No eviction may be announced once it is set."""
        self._has_relays = has_relays
        self._relay_ids: dict[PeerId, PeerId | None] = {}
        """By worker."""
        self._lost_indexes: dict[Hashable, set[int]] = defaultdict(set)
        """By host: the lost workers whose relay is unknown. They may be evicted one at a time."""

    def record_workers(
        self,
        previous: PeerList,
        retained: PeerList,
        members: Mapping[PeerId, Member],
        finished_indexes: Container[int],
    ) -> None:
        """`retained` are those of the generation's `previous` workers that are not evicted."""
        for peer_id in previous.keys() - self._relay_ids.keys():
            if (member := members.get(peer_id)) and member.declaration:
                self._relay_ids[peer_id] = member.declaration.relay_id
        lost: dict[Hashable, list[Peer]] = defaultdict(list)
        for peer_id, peer in previous.items():
            if peer_id not in retained and peer.index not in finished_indexes:
                # Of a worker that only an earlier leader knew, the address suggests the host.
                lost[self._relay_ids.get(peer_id, (peer.site, peer.address[0]))].append(peer)
        for key, peers in lost.items() if self._has_relays else ():
            if isinstance(key, bytes):
                is_lost = key not in map(self._relay_ids.get, retained)
            else:
                self._lost_indexes[key].update(peer.index for peer in peers)
                is_lost = key is not None and len(self._lost_indexes[key]) > 1
            if is_lost:
                self.failure = f"lost the relay of {format_names(peer.name for peer in peers)}"
