"""Promise 5: no step is applied above the loss limit, and every delay is logged."""

from ltps.analysis.verification.check import FRACTION_TOLERANCE, PromiseCheck, describe_step
from ltps.analysis.verification.history import History, ProcessLog
from ltps.analysis.verification.lateness import LatenessAudit
from ltps.logs.base import Event
from ltps.logs.exchange_events import StepClosed, StepDelayed


class LossLimitCheck(PromiseCheck):
    number = 5
    title = "Loss limit"

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._lateness = LatenessAudit(history)
        self._delayed_steps: set[tuple[ProcessLog, str, int, int, int]] = set()
        """By hop, shard and generation, until the step has closed."""

    def check_event(self, log: ProcessLog, event: Event) -> None:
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
        for problem in self._lateness.check_estimates():
            self.add_violation(problem)

    def _find_problems(self, log: ProcessLog, event: StepClosed) -> list[str]:
        """Recompute each site's missing fraction from the step's own messages.

        Late messages do not lower it.
        If every site is within the limit, so is the shard.
        """
        limit = self.history.get_settings(event.generation).sync.loss_limit
        problems = []
        counts = {site.site: [site.absent] * 2 for site in event.sites if not event.is_copy}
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
