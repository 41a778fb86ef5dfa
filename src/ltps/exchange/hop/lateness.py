"""How much of a site's gradient a hop may leave for the next step, instead of waiting for it."""

from ltps.config.schema import SyncSection
from ltps.tensors.model import Hyperparameters, ModelSpec

BUDGET_FRACTION = 0.06
"""Of a site's workers, in the mean step. journal/quorum-close.md has the model quality."""
WINDOW_STEP_COUNT = 16
"""The most steps whose unused budget accumulates."""
SENDER_BURST_COUNT = 3
"""Each sender has the same budget, and saves this many omissions of it. It may be the only writer
of some parameters, for which no estimate can stand in."""
GRACE_FRACTION = 0.02
"""Of a step: how long a hop with a full budget waits for the other senders of a quorum."""
MIN_GRACE_S = 0.002
MIN_STALENESS_BOUND = 3
"""A late message can hold a residual, and be late again at the next hop, within the bound."""
_QUORUM_OPTIMIZERS = ("sgd", "adagrad", "rowwise_adagrad")
"""Those without a moving average of gradients, unless the option `momentum` is set."""


def can_omit_workers(
    model: ModelSpec,
    hyperparameters: Hyperparameters,
    setting: bool | None = None,
    is_clipped: bool = False,
) -> bool:
    """Return whether a gradient may join a later step. `setting` is `sync.omit_late_workers`.

    A moving average amplifies the delay of a parameter's only writer, and no worker can tell from
    its own gradients whether there is one (journal/bugs/omitted-workers.md). A clipped step's scale
    depends on every worker's gradient.
    """
    if model.has_worker_optimizers:  # A late worker would miss a published gradient.
        return False
    if setting is not None:
        return setting
    return not is_clipped and all(
        group.optimizer in _QUORUM_OPTIMIZERS and not options.get("momentum")
        for group, options in zip(model.groups, hyperparameters, strict=bool(hyperparameters))
    )


class LatenessBudget:
    """A token bucket. The emptier it is, the longer the grace: it is spent on the longest waits."""

    def __init__(self, sync: SyncSection) -> None:
        has_slack = sync.staleness_bound >= MIN_STALENESS_BOUND
        self._sender_refill = min(BUDGET_FRACTION, sync.loss_limit)
        self._refill = self._sender_refill if has_slack else 0.0
        self._balance = 0.0
        self._max_debt = max(SENDER_BURST_COUNT, sync.staleness_bound)
        """Steps whose timer has expired may omit one slow batch up to the staleness bound."""
        self._debts: dict[int, float] = {}
        """By worker index: its recent omissions, less the budget of the steps since."""

    def covers(self, late_fraction: float, late_indices: list[int]) -> bool:
        debts = (self._debts.get(index, 0) + 1 for index in late_indices)
        return late_fraction < self._balance and max(debts, default=0) <= SENDER_BURST_COUNT

    def list_indebted_senders(self, indices: list[int]) -> list[int]:
        """Return those whose own budget does not cover another omission, even by the timer."""
        return [index for index in indices if self._debts.get(index, 0) + 1 > self._max_debt]

    def compute_grace(self, late_fraction: float, step_s: float) -> float:
        """Return the seconds between the quorum and a close without the covered `late_fraction`."""
        scarcity = WINDOW_STEP_COUNT * self._refill / (self._balance - late_fraction)
        return max(GRACE_FRACTION * step_s, MIN_GRACE_S) * scarcity

    def record_step(self, late_fraction: float, late_indices: list[int]) -> None:
        balance = max(self._balance - late_fraction, 0) + self._refill
        self._balance = min(balance, WINDOW_STEP_COUNT * self._refill)
        debts, refill = self._debts, self._sender_refill
        for index in late_indices:
            debts[index] = min(debts.get(index, 0) + 1, self._max_debt)
        self._debts = {index: debt - refill for index, debt in debts.items() if debt > refill}


def compute_absence_limit(loss_limit: float, unread_count: int, partition_count: int) -> float:
    """Return the fraction of workers that may be absent besides the unread partitions."""
    read_count = max(partition_count - unread_count, 1)
    return max(loss_limit - unread_count * (1 - loss_limit) / read_count, 0)
