"""Which relays' and aggregators' steps reached their next hop in one generation."""

from collections import defaultdict
from dataclasses import dataclass

from ltps.analysis.records import Header, parse_node_index
from ltps.analysis.verification.masks import create_mask
from ltps.logs.exchange_events import StepClosed


@dataclass(slots=True)
class _Masks:
    """Sets of the relays' or the servers' indices."""

    closed: int = 0
    accepted: int = 0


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

    def is_forwarded(self, header: Header, shard: int, step: int) -> bool:
        """Return whether a next hop accepted what the process of `header` summed in `step`.

        Next hops log only a sender's name, and accept one message per name and step. A successor
        starts at their open step, so of a step that both closed, they accepted the successor's sum.
        """
        spans = self._spans.get((header.node, shard), {})
        if (own := spans.get(header.incarnation)) and any(
            own < other and other.first_step <= step <= other.last_step for other in spans.values()
        ):
            return False
        masks = self._masks[header.node.partition(":")[0]].get(step, _Masks())
        return bool(masks.accepted >> parse_node_index(header.node) & 1)

    def has_all_logs(self, step: int) -> bool:
        """Return whether every hop whose sum of `step` was accepted has logged that step."""
        masks = (by_step[step] for by_step in self._masks.values() if step in by_step)
        return not any(item.accepted & ~item.closed for item in masks)
