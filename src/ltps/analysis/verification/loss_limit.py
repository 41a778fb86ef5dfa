"""Promise 5: no step is applied above the loss limit, and every delay is logged."""

from ltps.analysis.verification.check import PromiseCheck, describe_step
from ltps.analysis.verification.history import History, ProcessLog
from ltps.events.base import Event
from ltps.events.data_plane import StepClosed, StepDelayed


class LossLimitCheck(PromiseCheck):
    number = 5
    title = "Loss limit"

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._delayed_versions: dict[tuple[ProcessLog, int], tuple[int, int]] = {}

    def check_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, StepDelayed):
            self._delayed_versions[log, event.shard] = (event.generation, event.step)
        elif isinstance(event, StepClosed):
            self.checked_event_count += 1
            for problem in self._find_problems(log, event):
                self.add_violation(f"{describe_step(log, event)}: {problem}")

    def _find_problems(self, log: ProcessLog, event: StepClosed) -> list[str]:
        """Recompute each site's missing fraction from the receipts of the step's own messages.

        Late messages do not lower it. If every site is within the limit, so is the shard.
        """
        limit = self.history.get_settings(event.generation).sync.loss_limit
        problems = []
        counts = {site.site: [site.absent, site.absent] for site in event.sites}
        for group in event.messages:
            if group.step == event.step:
                site_counts = counts.setdefault(group.site, [0, 0])
                site_counts[0] += group.sent_chunk_count - group.accepted_chunk_count
                site_counts[1] += group.sent_chunk_count
        for name, (missing_count, expected_count) in counts.items():
            if missing_count > limit * expected_count + 1e-9:
                problems.append(
                    f"closed with {missing_count} of {expected_count} chunks from site {name} "
                    f"missing ({missing_count / expected_count:.1%}; loss_limit = {limit:g})"
                )
        for site in event.sites:
            if site.absent < len(site.absent_senders):
                problems.append(f"did not count the absent senders of site {site.site} as missing")
        is_logged = self._delayed_versions.get((log, event.shard)) == (event.generation, event.step)
        if event.delay_cause and not is_logged and not log.missing_event_count:
            problems.append(f"was delayed ({event.delay_cause}) without a step_delayed event")
        return problems
