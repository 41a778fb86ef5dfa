"""Whether a step had to wait for a sender, judged without the hop's `step_delayed` event."""

from ltps.analysis.records import parse_node_index
from ltps.analysis.verification.evidence import GenerationEvidence
from ltps.analysis.verification.history import SyncSettings
from ltps.analysis.verification.lateness import BUDGET_FRACTION, SENDER_BURST_COUNT


def is_required_sender(
    evidence: GenerationEvidence, sync: SyncSettings, node: str, step: int
) -> bool:
    """A relay or an aggregator passes on the wait for a worker, which is judged by itself."""
    return (
        not node.startswith("worker")
        or _has_expiring_gradient(evidence, node, step, step - sync.staleness_bound)
        or _was_lost_with_gradient(evidence, node, step, step - sync.staleness_bound)
        or _is_new_sender(evidence, node, step)
        or _has_spent_budget(evidence, sync, node, step)
    )


def _has_expiring_gradient(
    evidence: GenerationEvidence, worker: str, step: int, origin_step: int
) -> bool:
    """The logs name no sender of a residual, so any that reached the staleness bound counts."""
    index = parse_node_index(worker)
    return (
        origin_step == step
        or origin_step in evidence.omitted_steps.get(worker, ())
        or evidence.steps[step].oldest_residual_step <= origin_step
        or any(
            group.step <= origin_step and first <= index <= last
            for group in evidence.steps[step].late_messages
            for first, last in group.senders
        )
    )


def _was_lost_with_gradient(
    evidence: GenerationEvidence, worker: str, step: int, origin_step: int
) -> bool:
    """No hop logs a residual that never arrives, but the worker's account does."""
    return any(
        log.node == worker
        and item.spans[-1][1] <= step
        and item.oldest_pending_step is not None
        and item.oldest_pending_step <= origin_step
        for log, item in evidence.participations.items()
    )


def _is_new_sender(evidence: GenerationEvidence, worker: str, step: int) -> bool:
    """A hop waits for the first message after a restart or a placement change."""
    return step in evidence.new_route_steps or any(
        log.node == worker and participation.spans[0][0] == step
        for log, participation in evidence.participations.items()
    )


def _has_spent_budget(
    evidence: GenerationEvidence, sync: SyncSettings, worker: str, step: int
) -> bool:
    """Count the omissions by all hops, which are at least those by the hop that waited."""
    max_debt = max(SENDER_BURST_COUNT, sync.staleness_bound)
    refill = min(BUDGET_FRACTION, sync.loss_limit)
    debt, previous_step = 0.0, 0
    for omitted_step in (item for item in evidence.omitted_steps.get(worker, ()) if item < step):
        debt = min(max(debt - refill * (omitted_step - previous_step), 0) + 1, max_debt)
        previous_step = omitted_step
    return debt - refill * (step - previous_step) + 1 > max_debt - refill
