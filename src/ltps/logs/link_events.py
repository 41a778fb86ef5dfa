"""Events of the datagram layer."""

from typing import Literal

import msgspec

from ltps.logs.base import Event

RouteReason = Literal["unreachable", "loss", "recovered"]


class TransportCounters(Event, tag="transport_counters"):
    """Cumulative counters of one process, written every few seconds and at exit."""

    sent_datagram_count: int
    received_datagram_count: int
    sent_bytes_by_site: dict[str, int]
    """IP packet bytes by destination site."""
    rejected_datagram_count: int
    """Malformed, forged or foreign."""
    socket_overflow_count: int
    fault_counts: dict[str, int]
    cpu_s: float
    max_rss_bytes: int
    duplicate_datagram_count: int = 0
    """Authentic but duplicated or replayed."""
    acknowledged_datagrams_by_site: dict[str, int] = msgspec.field(default_factory=dict)
    lost_datagrams_by_site: dict[str, int] = msgspec.field(default_factory=dict)
    """By destination site, from acknowledgments. A late arrival decrements the count."""
    max_rtt_ms: float = 0.0
    """The maximum over peers of their minimum network RTT since the previous event."""
    rate_limited_s: float = 0.0
    """Time that step traffic waited for the pacer, to the site for which it is longest."""
    max_queue_delay_ms: float = 0.0
    """The longest that a sent datagram waited in the network since the previous event."""
    recovered_chunk_count: int = 0
    """Incoming chunks that were computed from parity."""
    unknown_source_count: int = 0
    """Datagrams of the bucket exchange from a process that is not, or is no longer, a peer."""
    send_error_count: int = 0
    """Packets of the bucket exchange that the kernel refused, or whose host did not resolve."""
    forwarded_datagram_count: int = 0
    """Of other processes, which use this server as a detour."""


class ProcessStalled(Event, tag="process_stalled"):
    """The event loop was delayed since the previous event of this kind."""

    duration_ms: float
    """Time for which the process was paused or starved of CPU."""
    busy_ms: float = 0.0
    """Time that one iteration spent in the code of ltps, computing or blocked."""


class PeerUnresponsive(Event, tag="peer_unresponsive"):
    """At least 6 consecutive probes and 100 ms went unanswered. Written once per outage."""

    peer: str
    duration_ms: float
    datagram_count: int = 7
    """Consecutive unacknowledged datagrams: at least one status and its probes."""


class PeerResponsive(Event, tag="peer_responsive"):
    """Ends a `peer_unresponsive`. Both amounts are those of the whole outage."""

    peer: str
    duration_ms: float
    datagram_count: int


class PathMtuReduced(Event, tag="path_mtu_reduced"):
    """The path to `peer` drops large datagrams, so IP packets are now at most `mtu` bytes."""

    peer: str
    mtu: int


class RouteChanged(Event, tag="route_changed"):
    """From now on, this process's datagrams for `peer` take another route."""

    peer: str
    peer_site: str | None
    forwarder: str | None
    """The server that forwards them, or None for the direct path."""
    port_index: int
    """Of the source port. 0 is the port at which the process receives."""
    reason: RouteReason
    loss_fraction: float = 0.0
    neighbor_loss_fraction: float = 0.0
    """For "loss": of the datagrams for `peer` on the previous route, and of those for others."""
