"""The share of each site's table rows whose owner is in another site, and the rows that moved."""

import math

import msgspec

from ltps.analysis.series import StepSeries, create_timeline
from ltps.logs.exchange_events import GradientForwarded
from ltps.logs.table_events import RowsMoved

LAST_STEP_FRACTION = 0.05


class RemoteShare(msgspec.Struct):
    site: str
    first_fraction: float
    last_fraction: float
    """Over the last LAST_STEP_FRACTION of the steps."""


class RemoteRows(msgspec.Struct):
    sites: list[RemoteShare]
    """Empty if no row has ever left its site."""
    moved_row_count: int
    moved_bytes: int

    def format_message(self) -> str:
        text = ", ".join(
            f"site {item.site} from {item.first_fraction:.0%} to {item.last_fraction:.0%}"
            for item in self.sites
        )
        moves = f"{self.moved_row_count:,} rows moved, in {self.moved_bytes / 1e6:,.1f} MB"
        return text and f"{text}; {moves}"


class RowLocality(msgspec.Struct):
    row_counts: StepSeries = msgspec.field(default_factory=create_timeline)
    """(remote, all) by the aggregators' site."""
    moved_row_count: int = 0
    moved_bytes: int = 0

    def add_forwarded_step(self, site: str, event: GradientForwarded) -> None:
        if event.table_row_count:
            counts = event.remote_row_count, event.table_row_count
            self.row_counts.add_pair(event.step, site, *counts)

    def add_move(self, event: RowsMoved) -> None:
        self.moved_row_count += event.row_count
        self.moved_bytes += event.byte_count

    def summarize_rows(self) -> RemoteRows:
        sites, counts = self.row_counts.to_array()
        shares = []
        for site, pairs in zip(sites, counts, strict=True) if counts[..., 0].any() else ():
            pairs = pairs[pairs[:, 1] > 0]
            last_pair = pairs[-math.ceil(LAST_STEP_FRACTION * len(pairs)) :].sum(axis=0)
            first, last = (remote / total for remote, total in (pairs[0], last_pair))
            shares.append(RemoteShare(site, round(float(first), 4), round(float(last), 4)))
        return RemoteRows(shares, self.moved_row_count, self.moved_bytes)
