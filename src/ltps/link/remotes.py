"""The state of a connection that kernels do not use, and the count of peers that may send data."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from ltps.link.credit import INCAST_PEER_COUNT
from ltps.link.interfaces import Address, Peer, PeerId
from ltps.link.paths import UNKNOWN_SITE
from ltps.link.stream import ReceiveStream


@dataclass(slots=True)
class Remote:
    peer_id: PeerId
    address: Address
    peer: Peer | None = None
    label: Peer | None = None
    """For the logs and the fault rules, if there is no `peer`."""
    is_address_provisional: bool = True
    """Whether it is only the source of a discovery datagram, which anyone can replay."""
    has_contact: bool = False
    was_sent_chunks: bool = False
    is_closed: bool = False
    unverified_message: bytes | None = None
    streams: dict[int, ReceiveStream] = field(default_factory=lambda: defaultdict(ReceiveStream))

    def get_name(self) -> str:
        label = self.peer or self.label
        return label.name if label else f"{self.address[0]}:{self.address[1]}"

    def get_site(self) -> str:
        return self.peer.site if self.peer else UNKNOWN_SITE


class SenderCounter:
    """Counts the peers that share a process's receive capacity.

    A server sends parameters to its clients before they push. Once it has clients, its other
    workers are behind a relay or an aggregator, and send only control messages.
    """

    def __init__(self) -> None:
        self._site_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self._contact_counts: Counter[str] = Counter()

    def count_remote(self, remote: Remote, change: int) -> None:
        name = "other"
        if remote.peer and remote.peer.role in ("worker", "relay"):
            name = "client" if remote.was_sent_chunks else "indirect"
        self._site_counts[name][remote.get_site()] += change
        self._contact_counts[name] += change * remote.has_contact

    def get_site_count(self, site: str) -> int:
        return sum(self._site_counts[name][site] for name in self._list_sender_classes())

    def get_sender_count(self) -> int:
        names = self._list_sender_classes()
        # Peers that have been silent so far count only where they could cause incast.
        if (count := sum(self._site_counts[name].total() for name in names)) > INCAST_PEER_COUNT:
            return count
        return max(sum(self._contact_counts[name] for name in names), 1)

    def _list_sender_classes(self) -> tuple[str, str]:
        return "other", "client" if self._site_counts["client"].total() else "indirect"
