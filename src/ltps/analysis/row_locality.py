"""The share of each site's table rows whose owner is in another site."""

import math

import msgspec

from ltps.analysis.series import StepSeries, create_timeline
from ltps.logs.exchange_events import GradientForwarded

LAST_STEP_FRACTION = 0.05


class RemoteShare(msgspec.Struct):
    site: str
    first_fraction: float
    last_fraction: float
    """Over the last LAST_STEP_FRACTION of the steps."""


class RowLocality(msgspec.Struct):
    row_counts: StepSeries = msgspec.field(default_factory=create_timeline)
    """(remote, all) by the aggregators' site."""

    def add_forwarded_step(self, site: str, event: GradientForwarded) -> None:
        if event.table_row_count:
            counts = event.remote_row_count, event.table_row_count
            self.row_counts.add_pair(event.step, site, *counts)

    def list_shares(self) -> list[RemoteShare]:
        """Return an empty list if no row has ever left its site."""
        sites, counts = self.row_counts.to_array()
        shares = []
        for site, pairs in zip(sites, counts, strict=True) if counts[..., 0].any() else ():
            pairs = pairs[pairs[:, 1] > 0]
            last_pair = pairs[-math.ceil(LAST_STEP_FRACTION * len(pairs)) :].sum(axis=0)
            first, last = (remote / total for remote, total in (pairs[0], last_pair))
            shares.append(RemoteShare(site, round(float(first), 4), round(float(last), 4)))
        return shares


def describe_remote_rows(shares: list[RemoteShare]) -> str:
    return ", ".join(
        f"site {item.site} from {item.first_fraction:.0%} to {item.last_fraction:.0%}"
        for item in shares
    )
