"""The clients of a hop, and the workers behind each. A set of workers is a bitmap of their indices.

A client reports its members, and so for which steps it is due. Only a worker's first hop ends its
membership at an eviction, since only that hop knows what it has accepted.
"""

import functools
import math
import operator
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from ltps.exchange.wire.messages import HopState, JoinOffer, Member
from ltps.link.interfaces import Peer, PeerId
from ltps.tensors.layout import Ids


@dataclass(slots=True, eq=False)
class Client:
    peer: Peer
    order: tuple[int, int]
    """Clients are summed in this order, which makes the sums reproducible."""
    tile_positions: dict[int, Ids]
    """By bucket."""
    members: dict[PeerId, Member]
    reported_members: list[Member] | None = None
    """None until the client has connected. It may name workers that this hop does not know yet."""
    empty_stop_step: int = 0
    knows_next_routing: bool = False
    sent_state: HopState | None = None
    gets_values: bool = False
    is_removed: bool = False
    dense_version: int | None = None
    """See `ClientState`."""
    is_suspended: bool = False
    """It gets no further version until it acknowledges one."""


class Roster:
    def __init__(self, first_step: int) -> None:
        self.clients: dict[PeerId, Client] = {}
        self.offers: dict[PeerId, JoinOffer] = {}
        """This hop's, for the members that are joining."""
        self.hold_step = math.inf
        """No step from this one on closes, since a joining worker may be due in it."""
        self.removed_members: list[Member] = []
        """Those whose first hop has ended their membership, after an exit or an eviction."""
        self.absent_steps: dict[int, int] = {}
        """Of the earlier routings; see `OwnerHistory`."""
        self._first_step = first_step
        self._due_clients: dict[int, dict[Client, int]] = {}

    def iterate_members(self) -> Iterator[Member]:
        return (member for client in self.clients.values() for member in client.members.values())

    def apply_changes(self, open_step: int) -> None:
        """Follow a change of any client's members. No bucket from `open_step` on has closed."""
        self._due_clients = {}
        self.removed_members = [member for member in self.iterate_members() if member.delivery]
        joining = [member for member in self.iterate_members() if member.first_step is None]
        offers, self.offers = self.offers, {}
        for member in joining:
            offer = offers.get(member.peer_id)
            if (step := member.min_step) is not None and not (
                offer and offer.first_absent_step == step
            ):
                offer = JoinOffer(max(open_step, step), step)
            if offer := offer or self._create_offer(member, open_step):
                self.offers[member.peer_id] = offer
        self.hold_step = min((item.first_step for item in self.offers.values()), default=math.inf)

    def _create_offer(self, member: Member, open_step: int) -> JoinOffer | None:
        """Return None while an earlier process of the worker may still deliver a further step."""
        absent_step = self.absent_steps.get(member.index, self._first_step)
        for other in self.iterate_members():
            if other.index == member.index and other.first_step is not None:
                if other.stop_step is None:
                    return None
                absent_step = max(absent_step, other.stop_step)
        return JoinOffer(max(open_step, absent_step), absent_step)

    def remove_succeeded_clients(self, settled_step: int) -> None:
        """Forget the removed clients whose workers all have a later process, as after moves."""
        if not self.removed_members:
            return
        first_steps: dict[int, int] = {}
        for item in self.iterate_members():
            if item.min_step is not None and item.first_step is not None:
                first_steps[item.index] = max(first_steps.get(item.index, 0), item.first_step)

        def is_succeeded(member: Member) -> bool:
            step = min(first_steps.get(member.index, -1), settled_step)
            return member.stop_step is not None and member.stop_step <= step

        self.clients = {
            key: client
            for key, client in self.clients.items()
            if not (client.is_removed and all(map(is_succeeded, client.members.values())))
        }

    def compute_absent_steps(self, stop_step: int) -> dict[int, int]:
        """Return `absent_steps` for the routing that starts at `stop_step`."""
        steps = dict(self.absent_steps)
        for member in self.iterate_members():
            if member.first_step is not None and member.first_step < stop_step:
                step = stop_step if member.stop_step is None else min(member.stop_step, stop_step)
                steps[member.index] = max(steps.get(member.index, 0), step)
        return steps

    def get_due_clients(self, step: int) -> dict[Client, int]:
        """Return the clients that must send `step`, each with its workers that are due."""
        if step not in self._due_clients:
            self._due_clients = {
                key: item for key, item in self._due_clients.items() if abs(key - step) < 8
            }
            self._due_clients[step] = {
                client: mask
                for client in self.clients.values()
                if (
                    mask := create_mask(
                        item for item in client.members.values() if item.is_due(step)
                    )
                )
            }
        return self._due_clients[step]

    def get_due_workers(self, step: int) -> int:
        """Return the union over the clients: two aggregators of a site have the same workers."""
        return functools.reduce(operator.or_, self.get_due_clients(step).values(), 0)

    def has_members_from(self, step: int) -> bool:
        """Return whether any worker may be due in `step` or later."""
        stop_steps = (member.stop_step for member in self.iterate_members())
        return any(stop_step is None or stop_step > step for stop_step in stop_steps)

    def get_empty_stop_step(self) -> int:
        return max((client.empty_stop_step for client in self.clients.values()), default=0)


def create_mask(members: Iterable[Member | Peer]) -> int:
    mask = 0
    for member in members:
        mask |= 1 << member.index
    return mask


def create_site_masks(partition_sites: list[str]) -> dict[str, int]:
    masks: dict[str, int] = defaultdict(int)
    for index, site in enumerate(partition_sites):
        masks[site] |= 1 << index
    return dict(masks)


def list_worker_indices(mask: int) -> list[int]:
    return [index for index in range(mask.bit_length()) if mask >> index & 1]


def list_worker_names(mask: int) -> list[str]:
    return [f"worker:{index}" for index in list_worker_indices(mask)]
