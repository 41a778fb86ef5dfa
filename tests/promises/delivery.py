"""Checks how late each site's gradients reach each shard: promises 3 and 5, and discards."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from ltps.config.schema import SyncSection
from tests.promises.claims import Claims
from tests.promises.history import NEVER, History

SKIPPED = NEVER + 1
"""The applied step of a batch that a lagging worker did not compute."""


@dataclass
class Link:
    """One site's gradients for one shard during one generation."""

    generation: int
    site: str
    shard: int
    workers: list[int]
    relay_size: int
    """The most workers whose gradients one chunk of the first hop can hold."""


@dataclass
class DeliveryChecker:
    history: History
    claims: Claims
    sync: SyncSection
    shards: np.ndarray
    has_private_rows: bool

    def __post_init__(self) -> None:
        self._generations = self.history.get_final_generations()
        transport = self.claims.config["transport"]
        self._has_one_row_per_chunk = (transport["encoding"], transport["mtu"]) == ("fp32", 576)

    def _is_near_aggregator_loss(self, link: Link, step: int, max_age: int) -> bool:
        """Return whether `step` is at most `max_age` before a message of a lost aggregator.

        The first one that it may not have delivered is the private message of its last step.
        """
        return any(
            key == [link.generation, link.site, link.shard]
            and lost_step - 1 - max_age <= step <= lost_step + 1
            for *key, lost_step in self.claims.aggregator_losses
        )

    def _iterate_messages(self) -> Iterator[tuple[Link, int, np.ndarray]]:
        """Yield each link and origin step, with its healthy workers' applied steps by row.

        A worker is healthy unless it joins or is lost within the staleness bound of the step.
        """
        history, runs_by_site = self.history, defaultdict(list)
        margin = self.sync.staleness_bound + 2
        margin *= self.claims.has_failures
        for run in history.runs.values():
            runs_by_site[run[0].generation, run[0].site].append(run)
        for (generation, site), runs in runs_by_site.items():
            members = {(run[0].host, run[0].worker_index) for run in runs}
            host_size = max(Counter(host for host, _ in members).values())
            workers = sorted({index for _, index in members})
            links = [
                Link(generation, site, shard, workers, host_size if self.claims.has_relays else 1)
                for shard in range(self.claims.config["cluster"]["shard_count"])
            ]
            for step in np.flatnonzero(self._generations == generation).tolist():
                healthy = [
                    run[0].worker_index
                    for run in runs
                    if len(run) > margin and run[margin].step <= step <= run[-margin or -1].step
                ]
                index = history.slots[generation, step], healthy
                applied = history.applied_steps[index]
                applied[~history.is_sent[index]] = SKIPPED
                for link in links if healthy else ():
                    yield link, step, applied[:, self.shards[step] == link.shard]

    def _is_retained(self, link: Link, step: int) -> bool:
        """Return whether the newest checkpoint has the link's `step`, or the job ended earlier."""
        step = min(step, self.history.step_count - 1)
        return step < len(self._generations) and self._generations[step] == link.generation

    def check_links(self) -> Iterator[str]:
        if self.claims.max_missing_fraction > self.sync.loss_limit:
            yield f"over the loss limit: a hop logged {self.claims.max_missing_fraction} as missing"
        for link, step, applied in self._iterate_messages():
            key = link.generation, link.site, link.shard
            if (applied <= step).all() or self._is_near_aggregator_loss(link, step, max_age=0):
                continue
            description = f"site={link.site!r} shard={link.shard} {step=} generation={key[0]}"
            unapplied_row_count = int((applied == NEVER).any(axis=0).sum())
            if self._is_near_aggregator_loss(link, step, self.sync.staleness_bound):
                unapplied_row_count = 0
            logged_count = sum(
                self.claims.discarded_counts.get((*key[:2], shard, step), 0)
                for shard in (link.shard, None)
            )
            last_step = step + self.sync.staleness_bound
            if unapplied_row_count > logged_count and self._is_retained(link, last_step + 1):
                yield f"unlogged discard: {description} {unapplied_row_count=} {logged_count=}"
            for name, late_count, allowed_count in self._measure_lateness(link, step, applied):
                if late_count > allowed_count:
                    yield f"{name}: {description} {late_count=} {allowed_count=}"

    def _measure_lateness(
        self, link: Link, step: int, applied: np.ndarray
    ) -> Iterator[tuple[str, int, int]]:
        """Yield how many elements were late, and how many the limit or the logs allow."""
        claims, key = self.claims, (link.generation, link.site, link.shard)
        direct_sites = claims.direct_sites.get((link.generation, link.shard, step), ())
        has_aggregator = self.sync.aggregation and link.site not in direct_sites
        is_late, limits, logged_counts = applied > step, [0, 0], [0, 0]
        for index, hop in enumerate(["aggregator", "shard"] if has_aggregator else ["shard"]):
            limits[index] = self._compute_chunk_limit(link, step, is_second_hop=index > 0)
            default = limits[index] if claims.has_failures else 0
            logged_counts[index] = claims.missing_counts.get((*key, hop, step), default)
        late_counts = np.sort(is_late.sum(axis=0))[::-1]
        for name, counts in ("over the loss limit", limits), ("unlogged loss", logged_counts):
            # Values reveal a number of chunks only if it is 0, or each chunk holds one row.
            is_decisive = not any(counts) and (counts is logged_counts and not claims.has_failures)
            if self._has_one_row_per_chunk or not self.sync.loss_limit or is_decisive:
                row_count = counts[1] + claims.abandoned_counts.get((*key, step), 0)
                allowed_count = counts[0] * link.relay_size + late_counts[:row_count].sum()
                # An absent sender counts by its previous message, or by its share of its relay's,
                # rounded down. Either may be one chunk less.
                allowed_count += is_late.all(axis=1).sum() * link.relay_size if counts[0] else 0
                yield name, int(late_counts.sum()), int(allowed_count)

    def _compute_chunk_limit(self, link: Link, step: int, is_second_hop: bool) -> float:
        """Return how many chunks a hop may miss in `step`, judging by the values alone.

        The messages hold at most the step's own rows, and the earlier ones that were still pending.
        """
        history, worker_count = self.history, len(link.workers)
        row_count = np.count_nonzero(self.shards[step] == link.shard)
        row_count += self.has_private_rows  # One of the step's two messages may be an empty chunk.
        size = row_count * (1 if is_second_hop else worker_count)
        for origin_step in range(max(step - self.sync.staleness_bound, 0), step):
            index = history.slots[link.generation, origin_step], link.workers
            is_pending = (history.applied_steps[index] >= step) & history.is_sent[index][:, None]
            counts = is_pending[:, self.shards[origin_step] == link.shard].sum(axis=0)
            if is_second_hop:  # An aggregator encodes a row at most once per step.
                size += np.minimum(counts, step - origin_step + 1).sum()
            else:
                size += np.minimum(counts * link.relay_size, worker_count).sum()
        if not is_second_hop:
            # Up to half of a relay's workers can be late, and then have chunks of their own.
            late_count = link.relay_size // 2
            size *= (late_count + 1) * (link.relay_size - late_count) / link.relay_size**2
            return self.sync.loss_limit * size
        return math.floor(self.sync.loss_limit * size)

    def measure_unapplied_fraction(self) -> float:
        """Return the fraction of gradient elements never applied, on the worst site and shard."""
        unapplied_counts, total_counts = Counter(), Counter()
        for link, _, applied in self._iterate_messages():
            unapplied_counts[link.site, link.shard] += np.count_nonzero(applied >= NEVER)
            total_counts[link.site, link.shard] += applied.size
        return max(unapplied_counts[key] / count for key, count in total_counts.items())
