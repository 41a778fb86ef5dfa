"""Peer lists that the coordinator replicates to nodes as deltas."""

import functools
import zlib

import msgspec

from ltps.control.messages import AssignmentChanged, PeerDelta, Placement, UnreadCountChanged
from ltps.exchange.assignment import Assignment, WorkerSummary
from ltps.link.interfaces import Peer, PeerId

PeerList = dict[PeerId, Peer]
"""Never modified in place, so that the coordinator can share one among many members."""


class DeltaEncoder:
    """Computes the delta to `peers` once for each distinct list that receivers have."""

    def __init__(self, peers: PeerList) -> None:
        self.peers = peers
        self._deltas: list[tuple[PeerList, PeerDelta]] = []

    def get_delta(self, known: PeerList | None) -> PeerDelta:
        if known is None:
            return PeerDelta(True, list(self.peers.values()), [])
        for base, delta in self._deltas:
            if base is known:
                return delta
        added = [peer for peer_id, peer in self.peers.items() if peer_id not in known]
        delta = PeerDelta(False, added, [peer_id for peer_id in known if peer_id not in self.peers])
        self._deltas.append((known, delta))
        return delta

    @functools.cached_property
    def summary(self) -> WorkerSummary:
        return WorkerSummary(len(self.peers), sum(map(int.from_bytes, self.peers)) % 2**64)

    @functools.cached_property
    def _relay_groups(self) -> dict[PeerId, list[Peer]]:
        groups: dict[PeerId, list[Peer]] = {}
        for peer in self.peers.values():
            groups.setdefault(peer.relay_id or peer.peer_id, []).append(peer)
        return groups

    def get_relay_group(self, worker: Peer) -> PeerDelta:
        """Return the part of `peers` that `worker` and its relay need."""
        return PeerDelta(True, self._relay_groups.get(worker.relay_id or worker.peer_id, []), [])


def compress_placement(placement: Placement) -> bytes:
    """Every process gets it, and it repeats each server up to five times."""
    return zlib.compress(msgspec.msgpack.encode(placement))


def apply_delta(peers: PeerList, delta: PeerDelta) -> PeerList:
    result = {} if delta.is_reset else dict(peers)
    for peer_id in delta.removed:
        result.pop(peer_id, None)
    return result | {peer.peer_id: peer for peer in delta.added}


class AssignmentDecoder:
    """Rebuilds a node's Assignment from AssignmentChanged messages."""

    def __init__(self) -> None:
        self.placement: Placement | None = None
        self.workers: PeerList = {}
        self.initial_workers: list[PeerId] = []
        self._unread_count = 0
        self._lost_workers: list[Peer] = []
        self._substitutes: dict[str, int] = {}

    def apply_unread_count(self, change: UnreadCountChanged, assignment: Assignment) -> Assignment:
        self._set_unread_count(change.unread_count, change.lost_workers, {})
        return msgspec.structs.replace(
            assignment,
            unread_count=self._unread_count,
            lost_workers=self._lost_workers,
            substitutes=self._substitutes,
        )

    def _set_unread_count(self, count: int, lost: list[Peer], substitutes: dict[str, int]) -> None:
        self._unread_count, self._lost_workers, self._substitutes = count, lost, substitutes

    def apply_change(self, change: AssignmentChanged) -> Assignment:
        self.workers = apply_delta(self.workers, change.workers)
        if change.placement:
            placement = msgspec.msgpack.decode(zlib.decompress(change.placement), type=Placement)
            if self.placement is None or self.placement.generation != placement.generation:
                self.initial_workers = list(self.workers) if change.is_initial else []
                self._set_unread_count(0, [], {})
            self.placement = placement
        if change.unread_count is not None:
            self._set_unread_count(change.unread_count, change.lost_workers, change.substitutes)
        if self.placement is None:
            raise ValueError("the first AssignmentChanged message has no placement")
        return Assignment(
            generation=self.placement.generation,
            first_step=self.placement.first_step,
            chunk_size=self.placement.chunk_size,
            routings=self.placement.routings,
            workers=sorted(self.workers.values(), key=lambda peer: peer.index),
            initial_workers=frozenset(self.initial_workers),
            partition_sites=self.placement.partition_sites,
            rewind=self.placement.rewind,
            worker_summary=change.worker_summary,
            unread_count=self._unread_count,
            lost_workers=self._lost_workers,
            substitutes=self._substitutes,
        )
