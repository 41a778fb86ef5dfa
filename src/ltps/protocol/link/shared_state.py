"""State that several connections of an endpoint share."""

from __future__ import annotations

import math
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ltps.events.base import EventSink
    from ltps.protocol.link.burst import Burst
    from ltps.protocol.link.connection import Connection
    from ltps.protocol.link.credit import CreditAccount, CreditPool
    from ltps.protocol.link.scheduler import Scheduler
    from ltps.protocol.link.send_queue import ChunkTransfer
    from ltps.protocol.link.transmitter import Transmitter


@dataclass(eq=False, slots=True)
class Path:
    """What the connections to one site share."""

    send_scheduler: Scheduler[Transmitter]
    grant_scheduler: Scheduler[CreditAccount]
    is_inter_site: bool = False
    rtt: float = 0.005
    """The RTT that a connection assumes until it has its own sample."""
    feedback_request_time: float = -math.inf
    sent_bytes: int = 0
    acknowledged_count: int = 0
    lost_count: int = 0


@dataclass(slots=True)
class EndpointState:
    events: EventSink
    credit_pool: CreditPool
    max_payload_size: int
    process_count: int
    bursts: list[Burst] = field(default_factory=list)
    pending_connections: dict[Connection, None] = field(default_factory=dict)
    """Connections that may have a status to send or a new timer."""
    sent_transfers: list[ChunkTransfer] = field(default_factory=list)
    min_rtts: dict[bytes, float] = field(default_factory=dict)
    """By peer id, since the counters were last collected."""
    rejected_count: int = 0
