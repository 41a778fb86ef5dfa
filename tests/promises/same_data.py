"""Checks promise 7 on the batches that scripts loaded. `History` checks each batch's weight."""

from collections import Counter
from collections.abc import Iterator

import numpy as np

from tests.promises.claims import Claims
from tests.promises.history import History

MAX_EVEN_FRACTION = 0.05
"""Of a partition's batches: the skips beyond another partition's that docs/monitoring.md allows."""


def find_skipped_batches(history: History) -> np.ndarray:
    """Return which batches of the newest checkpoint nobody computed, by step and partition."""
    generations = history.get_final_generations()
    is_skipped = np.ones((len(generations), history.worker_count), bool)
    for step in history.steps:
        if step.step < len(generations) and generations[step.step] == step.generation:
            # A lost worker without a successor has not sent its step again.
            is_skipped[step.step, step.partition_index] &= (
                step.is_inherited and not history.is_trained(step)
            )
    return is_skipped


def check_batches(history: History, claims: Claims) -> Iterator[str]:
    # The processes of one worker index share an element, whose weight is checked.
    trained = list(filter(history.is_trained, history.steps))
    pushed = {(step.generation, step.step, step.worker_index) for step in trained if step.is_pushed}
    updates = {
        (step.generation, step.step, step.partition_index, step.worker_index)
        for step in trained
        if step.is_pushed or (step.generation, step.step, step.worker_index) not in pushed
    }
    batches = Counter(update[:3] for update in updates)
    for key, count in batches.items():
        if count > 1:
            yield f"batch trained twice: (generation, step, partition)={key}"

    is_skipped = find_skipped_batches(history)
    skipped_counts = is_skipped.sum(axis=0)
    reported_counts, site_counts = np.zeros_like(skipped_counts), Counter()
    for item in claims.report["partition_batches"]:
        reported_counts[item["partition"]] = item["skipped_count"]
        site_counts[item["site"]] += item["skipped_count"]
    if (skipped_counts > reported_counts).any():
        yield f"uncounted batches: skipped {skipped_counts}, reported {reported_counts}"
    if any(
        item["skipped_count"] != site_counts[item["site"]] for item in claims.report["site_batches"]
    ):
        yield f"uncounted batches: {site_counts=}, reported {claims.report['site_batches']}"
    is_uneven = np.ptp(skipped_counts) > MAX_EVEN_FRACTION * len(is_skipped)
    if is_uneven and claims.report["verdict"]["level"] == "good":
        yield f"uneven data called good: skipped {skipped_counts} of {len(is_skipped)} steps"
