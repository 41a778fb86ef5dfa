"""The base class of events and the interface that receives them."""

from typing import Protocol

import msgspec


class Event(msgspec.Struct, tag_field="event"):
    """One log line. The sink adds `node` ("worker:3"), `site`, `incarnation`, `time` (Unix
    seconds) and `monotonic` (seconds; comparable only within one incarnation)."""


class EventSink(Protocol):
    def emit(self, event: Event) -> None:
        """Record `event`. Thread-safe; never raises, even on a full disk."""

    def set_node_name(self, name: str) -> None:
        """Set the `node` field of later events, once the cluster-wide index is known."""
