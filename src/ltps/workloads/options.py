"""Sizes and learning rates of the route ranker, parsed from `job.arguments`."""

import argparse
import dataclasses
from collections.abc import Sequence


@dataclasses.dataclass(frozen=True)
class RankerOptions:
    segment_count: int
    """Rows of the road segment table."""
    list_count: int
    """Candidate lists per batch."""
    route_length: int
    """Segment ids per candidate route."""
    hidden_sizes: tuple[int, ...]
    table_learning_rate: float
    tower_learning_rate: float
    compute_ms: float = 0
    """Sleep that is added to each step, and stands for more computation."""
    prefetch: bool = True
    """Pass `get_ids` to the Trainer. Without it, lookups pull their rows on demand."""
    dynamic_table: bool = False
    """Spread the segment ids over all of int64, and store them in a DynamicEmbeddingBag."""
    shuffle_sites: bool = False
    """Draw the segment ids of every site from one distribution, so that no row has a locality."""


PRESETS = {
    "demo": RankerOptions(20_000, 16, 6, (64, 32), 0.05, 0.005),
    "reference": RankerOptions(1_000_000, 128, 20, (640, 512, 176), 0.02, 0.002),
    "full": RankerOptions(18_750_000, 40, 48, (896, 768, 256), 0.02, 0.0015, compute_ms=320),
}


def parse_options(arguments: Sequence[str]) -> RankerOptions:
    """Parse a preset name followed by overrides of its fields."""
    parser = argparse.ArgumentParser("route ranker", argument_default=argparse.SUPPRESS)
    parser.add_argument("preset", choices=PRESETS)
    for name in ("--segment-count", "--list-count", "--route-length"):
        parser.add_argument(name, type=int)
    for name in ("--table-learning-rate", "--tower-learning-rate", "--compute-ms"):
        parser.add_argument(name, type=float)
    parser.add_argument("--hidden-sizes", type=lambda text: tuple(map(int, text.split(","))))
    parser.add_argument("--prefetch", action=argparse.BooleanOptionalAction)
    for name in ("--dynamic-table", "--shuffle-sites"):
        parser.add_argument(name, action="store_true")
    overrides = vars(parser.parse_args(arguments))
    return dataclasses.replace(PRESETS[overrides.pop("preset")], **overrides)
