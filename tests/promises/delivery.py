"""Checks how late each site's gradients are applied: promises 3 and 5."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from ltps.config.schema import SyncSection
from tests.promises import record
from tests.promises.claims import Claims
from tests.promises.history import NEVER, History

SKIPPED = NEVER + 1
"""The applied step of a batch that a lagging worker did not compute."""


@dataclass
class Site:
    """One site during one generation."""

    generation: int
    name: str
    worker_count: int
    relay_size: int
    """The most workers whose gradients a message to an aggregator can hold."""


@dataclass
class DeliveryChecker:
    history: History
    claims: Claims
    sync: SyncSection

    def __post_init__(self) -> None:
        transport = self.claims.config["transport"]
        value_size = 4 if transport["encoding"] == "fp32" else 1
        self._rows_per_chunk = transport["mtu"] / (record.ROW_WIDTH * value_size)
        """An upper bound. The logs count the chunks that a message's late rows would fill."""

    def _iterate_gradients(self) -> Iterator[tuple[Site, int, np.ndarray]]:
        """Yield each site and retained step, with its healthy workers' applied steps by row.

        A worker is healthy unless it joins or is lost within the staleness bound of the step. One
        that survives a rewind stays healthy.
        """
        history, runs_by_site = self.history, defaultdict(list)
        margin = self.sync.staleness_bound + 2
        margin *= self.claims.has_failures
        script_steps = defaultdict(set)
        for run in history.runs.values():
            for step in run:
                script_steps[step.process_id, step.script_generation].add(step.step)
            runs_by_site[run[0].generation, run[0].site].append(run)
        origins, closers = map(history.get_final_generations, (True, False))
        for (generation, name), runs in runs_by_site.items():
            members = {(run[0].host, run[0].worker_index) for run in runs}
            host_size = max(Counter(host for host, _ in members).values())
            worker_count = len({index for _, index in members})
            site = Site(generation, name, worker_count, host_size if self.claims.has_relays else 1)
            for step in np.flatnonzero(closers == generation).tolist():
                healthy = [
                    run[0].worker_index
                    for run in runs
                    if run[0].step <= step <= run[-1].step
                    for steps in [sorted(script_steps[run[0].process_id, run[0].script_generation])]
                    if len(steps) > margin and steps[margin] <= step <= steps[-margin or -1]
                ]
                index = history.slots[origins[step], step], healthy
                applied = history.applied_steps[index]
                applied[~history.is_sent[index]] = SKIPPED
                if healthy:
                    yield site, step, applied

    def check_sites(self) -> Iterator[str]:
        if self.claims.max_missing_fraction > self.sync.loss_limit:
            yield f"over the loss limit: a hop logged {self.claims.max_missing_fraction} as missing"
        # An aggregator omits a fraction f of the elements, and an owner a fraction g of the rows of
        # the sum. (1 - f) * (1 - g) is at least 1 - loss_limit, which bounds f + g.
        max_fraction = 2 * (1 - math.sqrt(1 - self.sync.loss_limit))
        for site, step, applied in self._iterate_gradients():
            description = f"site={site.name!r} {step=} generation={site.generation}"
            if unapplied_count := int((applied == NEVER).sum()):
                yield f"unapplied gradient: {description} {unapplied_count=}"
            late_count = int((applied > step).sum())
            for name, allowed_count in [
                ("over the loss limit", max_fraction * site.worker_count * record.ROW_COUNT),
                ("unlogged loss", self._count_logged_elements(site, step)),
            ]:
                if late_count > allowed_count:
                    yield f"{name}: {description} {late_count=} {allowed_count=}"

    def _count_logged_elements(self, site: Site, step: int) -> float:
        """Return how many late elements the logs explain. A failure may have lost an event."""
        claims, key = self.claims, (site.generation, site.name)
        shards = range(claims.config["cluster"]["shard_count"])
        if claims.has_failures and not (
            (*key, "aggregator", step) in claims.missing_counts
            and all((site.generation, shard, step) in claims.closed_steps for shard in shards)
        ):
            return math.inf
        count = record.ROW_COUNT * len(claims.absent_workers.get((*key, step), ()))
        for hop, worker_count in ("aggregator", site.relay_size), ("shard", site.worker_count):
            chunk_count = claims.missing_counts.get((*key, hop, step), 0)
            count += chunk_count * self._rows_per_chunk * worker_count
        return count

    def measure_unapplied_fraction(self) -> float:
        """Return the fraction of gradient elements never applied, in the worst site."""
        unapplied_counts, total_counts = Counter(), Counter()
        for site, _, applied in self._iterate_gradients():
            unapplied_counts[site.name] += np.count_nonzero(applied >= NEVER)
            total_counts[site.name] += applied.size
        return max(unapplied_counts[name] / count for name, count in total_counts.items())
