"""Detects the loss of a relay, which takes the gradients that it has accepted with it.

A relay is no member of the job. Its workers exit when it does, and it exits with the last of them.
"""

from collections.abc import Container

from ltps.control.peer_list import PeerList
from ltps.coordinator.errors import format_names
from ltps.link.interfaces import PeerId


class LostRelayDetector:
    def __init__(self) -> None:
        self.failure: str | None = None
        """The reason to replace the generation. No eviction may be announced once it is set."""
        self._used_relay_ids: set[PeerId | None] = set()
        """Those that may hold gradients of a worker that was evicted before it had finished."""

    def record_workers(
        self,
        previous: PeerList,
        retained: PeerList,
        finished_indexes: Container[int],
        is_adopted: bool = False,
    ) -> None:
        """`retained` are those of the generation's `previous` workers that are not evicted.

        The leader of an adopted generation does not know which workers a relay has had.
        """
        evicted = [peer for key, peer in previous.items() if key not in retained]
        self._used_relay_ids.update(
            peer.relay_id for peer in evicted if is_adopted or peer.index not in finished_indexes
        )
        lost_ids = self._used_relay_ids - {None, *(peer.relay_id for peer in retained.values())}
        if names := [peer.name for peer in evicted if peer.relay_id in lost_ids]:
            self.failure = f"lost the relay of {format_names(names)}"
