"""The network conditions and the systems that `benchmarks.compare` can run."""

from dataclasses import dataclass
from typing import Literal

from benchmarks.jobs import format_overrides

BURST_LOSS_PERCENT = 20
BURST_START_S, BURST_DURATION_S, BURST_PERIOD_S = 2, 3, 20
QUEUE_KB = 256


@dataclass(frozen=True)
class Condition:
    site_mbit: float
    """The rate of each link between two sites, in each direction; 0 is unlimited."""
    loss_percent: float
    has_bursts: bool = False

    def get_loss_percent(self, training_s: float) -> float:
        is_burst = (training_s - BURST_START_S) % BURST_PERIOD_S < BURST_DURATION_S
        return BURST_LOSS_PERCENT if self.has_bursts and is_burst else self.loss_percent


@dataclass(frozen=True)
class System:
    program: Literal["ltps", "tcp", "gloo"]
    arguments: tuple[str, ...] = ()
    congestion_control: str = "cubic"
    is_kernel_tuned: bool = False


CONDITIONS = {
    "limited-0": Condition(200, 0),
    "limited-bursts": Condition(200, 2, has_bursts=True),
    "limited-10": Condition(200, 10),
    **{f"unlimited-{percent}": Condition(0, percent) for percent in (0, 3, 10, 20)},
}

VARIANTS = {
    "compact": ("transport.encoding=compact",),
    "direct": ("sync.aggregation=false",),
    "no-parity": ("transport.error_correction=false",),
    "no-private-rows": ("sync.prefetch_depth=1",),
    "no-prefetch": ("sync.prefetch_depth=0",),
}
"""The settings for the other side of each trade-off in ltps."""

SYSTEMS = {
    "ltps": System("ltps"),
    "tcp-tuned": System("tcp", ("--row-age=2",), "bbr", is_kernel_tuned=True),
    # Needs the link rate: 16 connections share each 200 Mbit/s link of the reference job.
    "tcp-paced": System("tcp", ("--row-age=2", "--pacing-mbit=12"), "bbr", is_kernel_tuned=True),
    "tcp-synchronous": System(
        "tcp", ("--dense-age=0", "--row-age=2", "--pacing-mbit=12"), "bbr", is_kernel_tuned=True
    ),
    "tcp-current": System(
        "tcp", ("--dense-age=0", "--row-age=0", "--pacing-mbit=12"), "bbr", is_kernel_tuned=True
    ),
    "tcp-default": System("tcp", ("--dense-age=0", "--row-age=0")),
    "gloo": System("gloo"),
    **{
        f"ltps-{name}": System("ltps", tuple(format_overrides(settings)))
        for name, settings in VARIANTS.items()
    },
}
