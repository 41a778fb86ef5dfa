"""Events of the datagram layer."""

from ltps.events.base import Event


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
