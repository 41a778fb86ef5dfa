"""The state of the links that receivers have reported as above the loss limit."""

from collections.abc import Iterable

import msgspec

from ltps.analysis.delivery import format_link
from ltps.analysis.records import Header
from ltps.analysis.text import format_clock_time
from ltps.logs.exchange_events import LinkDegraded, LinkEvent

MAX_BURST_DURATION_S = 30.0
MAX_SEPARATE_LINK_COUNT = 4


class DegradedLink(msgspec.Struct):
    source: str
    destination: str
    first_step: int
    loss_fraction: float = 0.0
    """The highest fraction that a warning reported."""
    max_duration_s: float = 0.0
    """The longest uninterrupted time above the limit."""
    shards: set[int] = set()
    active_shards: dict[int, float] = {}
    """The server's monotonic time at each warning that still holds in `generation`, by shard."""
    generation: int = -1
    first_time: float | None = None

    @property
    def is_persistent(self) -> bool:
        return self.max_duration_s > MAX_BURST_DURATION_S

    def add_event(self, event: LinkEvent, generation: int, header: Header) -> None:
        self.shards.add(event.shard)
        self.first_time = min(self.first_time or header.time, header.time)
        self.first_step = min(self.first_step, event.step)
        self.loss_fraction = max(self.loss_fraction, event.loss_fraction)
        if generation > self.generation:
            self.generation, self.active_shards = generation, {}
        if generation == self.generation and isinstance(event, LinkDegraded):
            self.active_shards[event.shard] = header.monotonic
        elif generation == self.generation:
            self.active_shards.pop(event.shard, None)

    def update_duration(self, generation: int, monotonic: float) -> None:
        if self.active_shards and generation == self.generation:
            duration_s = monotonic - min(self.active_shards.values())
            self.max_duration_s = max(self.max_duration_s, duration_s)

    def describe_start(self) -> str:
        time = f" ({format_clock_time(self.first_time)})" if self.first_time else ""
        return f"first at step {self.first_step}{time}"

    def describe_excess(self) -> str:
        shards = ", ".join(map(str, sorted(self.shards)))
        duration = f" for {self.max_duration_s:.0f} s" if self.is_persistent else ""
        return (
            f"link {format_link(self.source, self.destination)} (shard {shards}) exceeded the "
            f"loss limit{duration}, {self.describe_start()}"
        )

    def format_message(self) -> str:
        return f"{self.describe_excess()}: {self.loss_fraction:.1%} loss at the peak"


def describe_degraded_links(links: Iterable[DegradedLink]) -> list[str]:
    """Return one message per link, or a single one for many links: a burst affects all at once."""
    ranked = sorted(links, key=lambda link: -link.loss_fraction)
    if len(ranked) <= MAX_SEPARATE_LINK_COUNT:
        return [link.format_message() for link in ranked]
    worst = ranked[0]
    return [
        f"{len(ranked)} links exceeded the loss limit for up to "
        f"{max(link.max_duration_s for link in ranked):.1f} s, "
        f"{min(ranked, key=lambda link: link.first_step).describe_start()} "
        f"(worst: {format_link(worst.source, worst.destination)}, "
        f"{worst.loss_fraction:.1%} loss at the peak)"
    ]
