"""Detects the loss of a relay, which takes the gradients that it has accepted with it.

A relay is no member of the job. Its workers exit when it does, and it exits with the last of them.
"""

from collections.abc import Container

from ltps.control.peer_list import PeerList
from ltps.coordinator.errors import format_names


class LostRelayDetector:
    def __init__(self) -> None:
        self.failure: str | None = None
        """The reason to replace the generation. No eviction may be announced once it is set."""

    def record_workers(
        self, previous: PeerList, retained: PeerList, finished_indexes: Container[int]
    ) -> None:
        """`retained` are those of the generation's `previous` workers that are not evicted."""
        relay_ids = {None, *(peer.relay_id for peer in retained.values())}
        if names := [
            peer.name
            for peer in previous.values()
            if peer.relay_id not in relay_ids and peer.index not in finished_indexes
        ]:
            self.failure = f"lost the relay of {format_names(names)}"
