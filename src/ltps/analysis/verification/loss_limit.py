"""Promise 5: no step is applied above the loss limit, and every delay is logged."""

from collections.abc import Iterator

from ltps.analysis.verification.check import FRACTION_TOLERANCE, PromiseCheck, describe_step
from ltps.analysis.verification.discards import DiscardAudit
from ltps.analysis.verification.history import History, ProcessLog
from ltps.analysis.verification.lateness import LatenessAudit
from ltps.logs.base import Event
from ltps.logs.exchange_events import BucketAbsence, SiteCounts, StepClosed, StepDelayed


class LossLimitCheck(PromiseCheck):
    number = 5
    title = "Loss limit"

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._lateness = LatenessAudit(history)
        self._discards = DiscardAudit(history)
        self._delayed_steps: set[tuple[ProcessLog, str, int, int, int]] = set()
        """By hop, shard and generation, until the step has closed."""

    def check_event(self, log: ProcessLog, event: Event) -> None:
        self._discards.add_event(log, event)
        if isinstance(event, StepClosed):
            for problem in self._lateness.add_closed_step(log, event):
                self.add_violation(f"{describe_step(log, event)}: {problem}")
        if isinstance(event, StepDelayed):
            if event.hop != "relay":  # Only `_find_problems` removes entries, and it skips relays.
                self._delayed_steps.add((log, event.hop, event.shard, event.generation, event.step))
        elif isinstance(event, StepClosed) and event.hop != "relay":
            # A relay's absent workers count against the limit of the next hop.
            self.checked_event_count += 1
            for problem in self._find_problems(log, event):
                self.add_violation(f"{describe_step(log, event)}: {problem}")

    def check_across_logs(self) -> None:
        for problem, is_proven in self._discards.iterate_problems():
            if is_proven:
                self.add_violation(problem)
            else:
                self.notes.append(f"not checkable, since a log is incomplete: {problem}")
        for problem in self._lateness.check_estimates():
            self.add_violation(problem)

    def _find_problems(self, log: ProcessLog, event: StepClosed) -> list[str]:
        """Recompute each site's missing fraction from the step's own messages.

        Late messages and carried chunks do not lower it.
        If every site is within the limit, so is the shard.
        """
        limit = self.history.get_settings(event.generation).sync.loss_limit
        problems = []
        counts = {
            site.site: [site.absent, site.absent - (site.carried or 0)]
            for site in event.sites
            if not event.is_copy
        }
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
            if site.absent_senders:
                problems += _check_absent_senders(event, site, limit)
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


def _check_absent_senders(event: StepClosed, site: SiteCounts, limit: float) -> Iterator[str]:
    """A relay's chunk has several workers, so the limit applies to each bucket's workers too."""
    uncounted = f"did not count the absent senders of site {site.site} as missing"
    if not (absences := site.bucket_absences):
        if site.absent < len(site.absent_senders):
            yield uncounted
        return
    fraction, worst = max(
        ((item.worker_count / max(item.due_worker_count, 1), item) for item in absences),
        key=lambda item: item[0],
    )
    if (
        sum(item.sender_count * item.bucket_count for item in absences) < len(site.absent_senders)
        or any(item.worker_count < _count_min_workers(item, site) for item in absences)
        or event.end_to_end_missing_fraction < fraction - FRACTION_TOLERANCE
    ):
        yield uncounted
    if fraction > limit + 1e-9:
        yield (
            f"closed a bucket with {worst.worker_count} of {worst.due_worker_count} workers from "
            f"site {site.site} missing (loss_limit = {limit:g})"
        )


def _count_min_workers(absence: BucketAbsence, site: SiteCounts) -> int:
    """A site's aggregators divide the rows among them, so several can stand for one worker."""
    if all(name.startswith("server:") for name in site.absent_senders):
        return min(absence.sender_count, 1)
    return absence.sender_count
