"""Events of training and evaluation scripts."""

from typing import Literal

from ltps.events.base import Event


class MetricsLogged(Event, tag="metrics"):
    """Slices are named "metric/slice", as in "ndcg/site:a". Non-finite values become null."""

    step: int
    source: Literal["training", "evaluation"]
    values: dict[str, float | None]
