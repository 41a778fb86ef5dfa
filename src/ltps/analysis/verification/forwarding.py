"""Which relays' and aggregators' steps reached their next hop in one generation."""

import functools
import itertools
import operator
from collections import defaultdict, deque
from dataclasses import dataclass

from ltps.analysis.records import Header, parse_node_index
from ltps.analysis.verification.masks import create_mask
from ltps.logs.exchange_events import MessageGroup, StepClosed

MAX_UNFORWARDED_COUNT = 256
"""Of an aggregator's message groups: earlier ones count as forwarded."""


@dataclass(slots=True)
class _Masks:
    """Sets of the relays' or the servers' indices."""

    closed: int = 0
    accepted: int = 0
    delivered: int = 0
    """The relays whose sum reached a shard, numbered as by `create_sender_masks`."""


@dataclass(order=True, slots=True)
class _Span:
    """The steps that one process closed as a relay, or as the aggregator of one shard."""

    first_step: int
    start_time: float
    """Orders only processes with the same `first_step`."""
    last_step: int


class Forwarding:
    def __init__(self) -> None:
        self._masks: dict[str, dict[int, _Masks]] = {
            role: defaultdict(_Masks) for role in ("relay", "server")
        }
        self._spans: dict[tuple[str, int], dict[str, _Span]] = defaultdict(dict)
        """By node name and shard, then by incarnation."""
        self._relay_numbers: dict[tuple[int, str], int] = {}
        """By index and id."""
        self._aggregated: dict[tuple[str, int], deque[tuple[Header, int, int, int]]] = {}
        """By incarnation and shard: an aggregator's step, a step that joined it, and its relays."""

    def create_sender_masks(self, group: MessageGroup) -> list[int]:
        """Return one mask per range of senders. Relays get numbers, since indices can repeat."""
        if group.sender_role != "relay":
            return [create_mask([span]) for span in group.senders]
        indices = (index for first, last in group.senders for index in range(first, last + 1))
        keys = zip(indices, itertools.chain(group.relay_ids, itertools.repeat("")), strict=False)
        return [1 << self._relay_numbers.setdefault(key, len(self._relay_numbers)) for key in keys]

    def get_sender_name(self, role: str, number: int) -> str:
        return f"{role}:{list(self._relay_numbers)[number][0] if role == 'relay' else number}"

    def add_closed_step(self, header: Header, event: StepClosed) -> None:
        if event.hop != "shard":
            masks = self._masks["relay" if event.hop == "relay" else "server"][event.step]
            masks.closed |= 1 << parse_node_index(header.node)
            spans = self._spans[header.node, event.shard]
            span = spans.setdefault(header.incarnation, _Span(event.step, header.time, event.step))
            span.last_step = event.step
        for group in event.messages:
            if group.sender_role in self._masks:
                self._masks[group.sender_role][group.step].accepted |= create_mask(group.senders)
            if group.sender_role == "relay":
                self._add_relays(header, event, group)

    def _add_relays(self, header: Header, event: StepClosed, group: MessageGroup) -> None:
        step, mask = group.step, functools.reduce(operator.or_, self.create_sender_masks(group), 0)
        if event.hop == "aggregator":
            recent = self._aggregated.setdefault((header.incarnation, event.shard), deque())
            recent.append((header, event.step, step, mask))
            if len(recent) <= MAX_UNFORWARDED_COUNT:
                return
            *_, step, mask = recent.popleft()
        self._masks["relay"][step].delivered |= mask

    def _resolve_aggregated_relays(self) -> None:
        aggregated, self._aggregated = self._aggregated, {}
        for (_, shard), recent in aggregated.items():
            for header, aggregator_step, step, mask in recent:
                if self.is_forwarded(header, shard, aggregator_step):
                    self._masks["relay"][step].delivered |= mask

    def is_forwarded(self, header: Header, shard: int, step: int) -> bool:
        """Return whether a shard accepted what the process of `header` summed in `step`.

        Call it after the last event. A successor starts at its next hops' open step, so if they
        accepted one sum of a step that both closed, it is the successor's.
        """
        spans = self._spans.get((header.node, shard), {})
        own = spans.get(header.incarnation)
        has_successor = own is not None and any(
            own < other and other.first_step <= step <= other.last_step for other in spans.values()
        )
        index = parse_node_index(header.node)
        if header.node.startswith("server"):
            masks = self._masks["server"].get(step, _Masks())
            return bool(masks.accepted >> index & 1) and not has_successor
        self._resolve_aggregated_relays()
        mask = self._masks["relay"].get(step, _Masks()).delivered
        numbers = (number for key, number in self._relay_numbers.items() if key[0] == index)
        return sum(mask >> number & 1 for number in numbers) > has_successor

    def has_all_logs(self, step: int) -> bool:
        """Return whether every hop whose sum of `step` was accepted has logged that step."""
        masks = (by_step[step] for by_step in self._masks.values() if step in by_step)
        return not any(item.accepted & ~item.closed for item in masks)
