"""The part of promise 5 on late workers: the lateness budget, and the estimates for them."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from ltps.analysis.verification.check import FRACTION_TOLERANCE
from ltps.analysis.verification.history import History, ProcessLog
from ltps.analysis.verification.step_table import StepTable
from ltps.logs.exchange_events import StepClosed

BUDGET_FRACTION = 0.06
WINDOW_STEP_COUNT = 16
SENDER_BURST_COUNT = 3
MIN_STALENESS_BOUND = 3


@dataclass(slots=True)
class _Absences:
    """Sums over the shards of one step."""

    estimated_count: float = 0.0
    shard_counts: Counter[str] = field(default_factory=Counter)
    """By absent worker. Two aggregators of its site may serve the same shard."""
    relay_count: int = 0
    has_absent_server: bool = False


class LatenessAudit:
    def __init__(self, history: History) -> None:
        self._history = history
        self._balances: dict[tuple[ProcessLog, int, str, int, str, int], float] = {}
        """By log, generation, hop, shard, source site and the log's missing event count."""
        self._debts: dict[tuple[object, str], tuple[int, float]] = {}
        """By key of `_balances` and sender: its last omitted step, and its debt after that."""
        self._absences: dict[int, StepTable[_Absences]] = {}
        """By generation."""
        self._relay_size = 0

    def add_closed_step(self, log: ProcessLog, event: StepClosed) -> Iterator[str]:
        """Yield the step's problems. A relay's late workers count at its next hops."""
        if event.hop == "relay":
            self._relay_size = max(self._relay_size, event.worker_count)
            return
        self._count_absences(event)
        sync = self._history.get_settings(event.generation).sync
        has_budget = (
            sync.staleness_bound >= MIN_STALENESS_BOUND and sync.omit_late_workers is not False
        )
        refill = min(BUDGET_FRACTION, sync.loss_limit) if has_budget else 0.0
        capacity = WINDOW_STEP_COUNT * refill
        # A server has one aggregator, whose label follows its shards.
        shard = event.shard if event.divides_site is None else 0
        for site in event.sites:
            key = log, event.generation, event.hop, shard, site.site, log.missing_event_count
            balance = self._balances.get(key, capacity if log.missing_event_count else 0.0)
            fraction = site.omitted_worker_fraction
            if fraction > balance + FRACTION_TOLERANCE:
                yield (
                    f"did not wait for {fraction:.1%} of the workers of site {site.site}, "
                    f"although the lateness budget covered only {balance:.1%}"
                )
            for name in site.omitted_senders:
                step, debt = self._debts.get((key, name), (event.step, 0.0))
                debt = max(debt - refill * (event.step - step), 0) + 1
                self._debts[key, name] = event.step, debt
                if debt > SENDER_BURST_COUNT + FRACTION_TOLERANCE:
                    yield f"did not wait for {name}, although it had spent its own lateness budget"
            spent = max(fraction - FRACTION_TOLERANCE, 0)
            self._balances[key] = min(max(balance - spent, 0) + refill, capacity)

    def _count_absences(self, event: StepClosed) -> None:
        names = [
            name
            for site in event.sites
            for name in site.absent_senders
            if name not in (site.row_absent_senders or ())
        ]
        roles = [name.partition(":")[0] for name in names]
        if roles or event.estimate_ratio:
            if event.generation not in self._absences:
                self._absences[event.generation] = StepTable(_Absences, self._history.open_blocks)
            absences, ratio = self._absences[event.generation][event.step], event.estimate_ratio
            absences.estimated_count += event.worker_count * ratio / (1 + ratio)
            for name in names:
                if name.startswith("worker:"):
                    absences.shard_counts[name] += event.served_shard_count
            absences.has_absent_server |= "server" in roles
            absences.relay_count += roles.count("relay")

    def check_estimates(self) -> Iterator[str]:
        """Shards may stand in for no more workers than the hops logged as absent."""
        for generation, table in sorted(self._absences.items()):
            yield from self._check_generation(generation, table)

    def _check_generation(self, generation: int, table: StepTable[_Absences]) -> Iterator[str]:
        for step, absences in table.pop_items():
            if absences.has_absent_server or not absences.estimated_count:
                continue
            shard_count = self._history.get_settings(generation).cluster.shard_count
            count = sum(min(item, shard_count) for item in absences.shard_counts.values())
            count += absences.relay_count * self._relay_size
            # A server's log can begin or end between the shards of one step.
            steps, forwarding = range(step - 1, step + 2), self._history.forwarding[generation]
            has_logs = all(map(forwarding.has_all_logs, steps))
            if has_logs and absences.estimated_count > count + FRACTION_TOLERANCE:
                yield (
                    f"generation {generation}, step {step}: the shards together estimated the "
                    f"gradients of {absences.estimated_count:.1f} workers, but lacked {count:g}"
                )
