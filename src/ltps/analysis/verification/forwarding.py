"""Which relays' and aggregators' steps reached their next hop in one generation."""

from collections import defaultdict
from dataclasses import dataclass

from ltps.analysis.records import parse_node_index
from ltps.analysis.verification.masks import create_mask
from ltps.logs.exchange_events import StepClosed


@dataclass(slots=True)
class _Masks:
    """Sets of the relays' or the servers' indices."""

    closed: int = 0
    closed_twice: int = 0
    """Relays have the same index as their predecessor, and close each step once."""
    accepted: int = 0


class Forwarding:
    def __init__(self) -> None:
        self._masks: dict[str, dict[int, _Masks]] = {
            role: defaultdict(_Masks) for role in ("relay", "server")
        }

    def add_closed_step(self, node: str, event: StepClosed) -> None:
        if event.hop != "shard":
            masks = self._masks["relay" if event.hop == "relay" else "server"][event.step]
            bit = 1 << parse_node_index(node)
            if event.hop == "relay":
                masks.closed_twice |= masks.closed & bit
            masks.closed |= bit
        for group in event.messages:
            if group.sender_role in self._masks:
                self._masks[group.sender_role][group.step].accepted |= create_mask(group.senders)

    def is_forwarded(self, node: str, step: int) -> bool:
        """Return whether a next hop accepted what the one process of this name summed in `step`."""
        masks = self._masks[node.partition(":")[0]].get(step, _Masks())
        return bool((masks.accepted & ~masks.closed_twice) >> parse_node_index(node) & 1)

    def has_all_logs(self, step: int) -> bool:
        """Return whether every hop whose sum of `step` was accepted has logged that step."""
        masks = (by_step[step] for by_step in self._masks.values() if step in by_step)
        return not any(item.accepted & ~item.closed for item in masks)
