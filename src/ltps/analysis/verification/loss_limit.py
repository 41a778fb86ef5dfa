"""Promise 5: no step is applied above the loss limit, and every delay is logged."""

from collections import Counter

from ltps.analysis.verification.check import FRACTION_TOLERANCE, PromiseCheck, describe_step
from ltps.analysis.verification.history import History, ProcessLog
from ltps.analysis.verification.lateness import LatenessAudit
from ltps.logs.base import Event
from ltps.logs.exchange_events import (
    AccountClosed,
    GradientDiscarded,
    GradientForwarded,
    StepClosed,
    StepDelayed,
)

DISCARD_WINDOW_STEP_COUNT = 64


class LossLimitCheck(PromiseCheck):
    number = 5
    title = "Loss limit"

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._lateness = LatenessAudit(history)
        self._delayed_steps: set[tuple[ProcessLog, str, int, int, int]] = set()
        """By hop, shard and generation, until the step has closed."""
        # These are indexed by an aggregator's log, generation and shard.
        self._step_counts: Counter[tuple[ProcessLog, int, int | None]] = Counter()
        self._expired_counts: Counter[tuple[ProcessLog, int, int | None]] = Counter()
        self._computed_counts: Counter[tuple[ProcessLog, int, int | None]] = Counter()
        # These are indexed by generation, shard, site and window.
        self._excess_discards: dict[tuple[int, int, str, int], float] = {}
        self._incomplete_windows: set[tuple[int, int, str, int]] = set()
        self._delayed_windows: set[tuple[int, int, str, int]] = set()

    def check_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, StepClosed):
            for problem in self._lateness.add_closed_step(log, event):
                self.add_violation(f"{describe_step(log, event)}: {problem}")
        if isinstance(event, StepDelayed):
            if event.hop != "relay":  # Only `_find_problems` removes entries, and it skips relays.
                self._delayed_steps.add((log, event.hop, event.shard, event.generation, event.step))
            if event.cause == "discards":
                window = event.step // DISCARD_WINDOW_STEP_COUNT
                self._delayed_windows.add(
                    (event.generation, event.shard, event.source_site, window)
                )
        elif isinstance(event, GradientDiscarded) and event.reason == "expired":
            self._expired_counts[log, event.generation, event.shard] += event.block_count
        elif isinstance(event, GradientForwarded) and log.node.startswith("server"):
            self._close_discard_window(log, event)
        elif isinstance(event, AccountClosed):
            for counts in (self._expired_counts, self._computed_counts, self._step_counts):
                del counts[log, event.generation, event.shard]
        elif isinstance(event, StepClosed) and event.hop != "relay":
            # A relay's absent workers count against the limit of the next hop.
            self.checked_event_count += 1
            window = event.step // DISCARD_WINDOW_STEP_COUNT
            for site in event.sites:
                if site.missing and event.hop == "shard":
                    self._incomplete_windows.add((event.generation, event.shard, site.site, window))
            for problem in self._find_problems(log, event):
                self.add_violation(f"{describe_step(log, event)}: {problem}")

    def _close_discard_window(self, log: ProcessLog, event: GradientForwarded) -> None:
        window, offset = divmod(event.step, DISCARD_WINDOW_STEP_COUNT)
        key = (log, event.generation, event.shard)
        self._step_counts[key] += 1
        # An aggregator that started late in a window is checked at the end of the next one.
        if offset < DISCARD_WINDOW_STEP_COUNT - 1 or self._step_counts[key] < offset / 2:
            return
        computed_count = event.account.computed - self._computed_counts[key]
        self._computed_counts[key] = event.account.computed
        fraction = self._expired_counts.pop(key, 0) / max(1, computed_count)
        if fraction > self.history.get_settings(event.generation).sync.loss_limit:
            self._excess_discards[event.generation, event.shard, log.header.site, window] = fraction

    def check_across_logs(self) -> None:
        self._check_discards()
        for problem in self._lateness.check_estimates():
            self.add_violation(problem)

    def _check_discards(self) -> None:
        """What an aggregator discards is in no hop's missing fraction, so it has its own limit."""
        for key, fraction in self._excess_discards.items():
            # Messages that arrive complete leave nothing to wait for.
            if key in self._delayed_windows or key not in self._incomplete_windows:
                continue
            generation, shard, site, window = key
            description = (
                f"shard {shard}, generation {generation}: site {site} discarded {fraction:.1%} of "
                f"its gradient in the {DISCARD_WINDOW_STEP_COUNT} steps from "
                f"{window * DISCARD_WINDOW_STEP_COUNT}, and no delay was logged for it"
            )
            logs = self.history.list_logs("server", generation)
            if all(log.has_end_of(generation) and not log.missing_event_count for log in logs):
                self.add_violation(description)
            else:
                self.notes.append(f"not checkable, since a log is incomplete: {description}")

    def _find_problems(self, log: ProcessLog, event: StepClosed) -> list[str]:
        """Recompute each site's missing fraction from the receipts of the step's own messages.

        Late messages and carried chunks do not lower it.
        If every site is within the limit, so is the shard.
        """
        limit = self.history.get_settings(event.generation).sync.loss_limit
        problems = []
        counts = {site.site: [site.absent, site.absent - site.carried] for site in event.sites}
        for group in event.messages:
            if group.step == event.step:
                site_counts = counts.setdefault(group.site, [0, 0])
                site_counts[0] += group.sent_chunk_count - group.accepted_chunk_count
                site_counts[1] += group.sent_chunk_count
        for name, (missing_count, expected_count) in counts.items():
            if missing_count > limit * expected_count + 1e-9:
                problems.append(
                    f"closed with {missing_count} of {expected_count} chunks from site {name} "
                    f"missing ({missing_count / max(1, expected_count):.1%}; "
                    f"loss_limit = {limit:g})"
                )
        for site in event.sites:
            # A relay's chunk has several workers, so an absent one may count as less than a chunk.
            share = event.end_to_end_missing_fraction * event.worker_count
            if site.absent < len(site.absent_senders) and round(share) < 1:
                problems.append(f"did not count the absent senders of site {site.site} as missing")
        hop_fraction = min((site.missing_fraction for site in event.sites), default=0)
        if (
            event.worker_count
            and event.end_to_end_missing_fraction < hop_fraction - FRACTION_TOLERANCE
        ):
            problems.append("logged an end-to-end missing fraction below that of its own hop")
        is_logged = (
            key := (log, event.hop, event.shard, event.generation, event.step)
        ) in self._delayed_steps
        self._delayed_steps.discard(key)
        if event.delay_cause and not is_logged and not log.missing_event_count:
            problems.append(f"was delayed ({event.delay_cause}) without a step_delayed event")
        return problems
