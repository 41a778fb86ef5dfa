"""The part of promise 5 on discarded gradient, which is in no hop's missing fraction."""

from collections import Counter
from collections.abc import Iterator

from ltps.analysis.verification.history import History, ProcessLog
from ltps.logs.base import Event
from ltps.logs.exchange_events import (
    AccountClosed,
    GradientDiscarded,
    GradientForwarded,
    StepClosed,
    StepDelayed,
)

WINDOW_STEP_COUNT = 64
_LOSS_REASONS = ("expired", "uncompensated", "lost_server")


class DiscardAudit:
    """Releases up to 0.4 may discard `loss_limit` of a window's gradient, and later ones none."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._lossless_generations: set[int] = set()
        self._lost_counts: Counter[tuple[int, str, str]] = Counter()
        """By generation, node and reason."""
        # These are indexed by an aggregator's log, generation and shard.
        self._step_counts: Counter[tuple[ProcessLog, int, int | None]] = Counter()
        self._expired_counts: Counter[tuple[ProcessLog, int, int | None]] = Counter()
        self._computed_counts: Counter[tuple[ProcessLog, int, int | None]] = Counter()
        # These are indexed by generation, shard, site and window.
        self._excess_discards: dict[tuple[int, int, str, int], float] = {}
        self._incomplete_windows: set[tuple[int, int, str, int]] = set()
        self._delayed_windows: set[tuple[int, int, str, int]] = set()

    def add_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, StepClosed):
            if event.dense_checksum is not None:
                self._lossless_generations.add(event.generation)
            elif event.hop == "shard":
                window = event.step // WINDOW_STEP_COUNT
                for site in (item for item in event.sites if item.missing):
                    self._incomplete_windows.add((event.generation, event.shard, site.site, window))
        elif isinstance(event, StepDelayed) and event.cause == "discards":
            window = event.step // WINDOW_STEP_COUNT
            self._delayed_windows.add((event.generation, event.shard, event.source_site, window))
        elif isinstance(event, GradientDiscarded) and event.reason in _LOSS_REASONS:
            self._lost_counts[event.generation, log.node, event.reason] += event.block_count
            if event.reason == "expired":
                self._expired_counts[log, event.generation, event.shard] += event.block_count
        elif isinstance(event, GradientForwarded) and log.node.startswith("server"):
            self._close_window(log, event)
        elif isinstance(event, AccountClosed):
            for counts in (self._expired_counts, self._computed_counts, self._step_counts):
                del counts[log, event.generation, event.shard]

    def _close_window(self, log: ProcessLog, event: GradientForwarded) -> None:
        window, offset = divmod(event.step, WINDOW_STEP_COUNT)
        key = (log, event.generation, event.shard)
        self._step_counts[key] += 1
        # An aggregator that started late in a window is checked at the end of the next one.
        if offset < WINDOW_STEP_COUNT - 1 or self._step_counts[key] < offset / 2:
            return
        computed_count = event.account.computed - self._computed_counts[key]
        self._computed_counts[key] = event.account.computed
        fraction = self._expired_counts.pop(key, 0) / max(1, computed_count)
        if fraction > self._history.get_settings(event.generation).sync.loss_limit:
            self._excess_discards[event.generation, event.shard, log.header.site, window] = fraction

    def iterate_problems(self) -> Iterator[tuple[str, bool]]:
        """Yield each description, and whether the logs are complete enough to prove it."""
        for (generation, node, reason), count in sorted(self._lost_counts.items()):
            if count and generation in self._lossless_generations:
                yield f"{node}, generation {generation}: discarded {count} blocks as {reason}", True
        for key, fraction in sorted(self._excess_discards.items()):
            # Messages that arrive complete leave nothing to wait for.
            if key in self._delayed_windows or key not in self._incomplete_windows:
                continue
            generation, shard, site, window = key
            logs = self._history.list_logs("server", generation)
            yield (
                f"shard {shard}, generation {generation}: site {site} discarded {fraction:.1%} of "
                f"its gradient in the {WINDOW_STEP_COUNT} steps from "
                f"{window * WINDOW_STEP_COUNT}, and no delay was logged for it",
                all(log.has_end_of(generation) and not log.missing_event_count for log in logs),
            )
