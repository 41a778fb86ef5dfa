"""What each part of a step is, and what to change about a job's problems."""

from typing import NamedTuple

from ltps.analysis.bias import BiasFinding
from ltps.analysis.step_breakdown import StepBreakdown
from ltps.exchange.assignment import ExitCode

MIN_ADVISED_FRACTION = 0.2
"""Of the step time: a smaller part is not worth a change."""


class StepPart(NamedTuple):
    label: str
    definition: str
    action: str


STEP_PARTS = {
    "computation": StepPart(
        "computation",
        "The mean worker's script: data loading, forward and backward pass.",
        "profile the script and its data loader, or give each worker more cores",
    ),
    "push": StepPart(
        "push",
        "That worker checks its gradient and hands it over.",
        "use sparse=True for large embeddings, or give each worker more cores",
    ),
    "slow_workers": StepPart(
        "slow workers",
        "The wait from the mean worker to the last one that the step needs.",
        "even out the cost of the batches, or run fewer workers on the slow hosts",
    ),
    "relay": StepPart(
        "relay hop",
        "Each host sums its workers' gradients.",
        "leave a core free for the relay on each worker host",
    ),
    "aggregator": StepPart(
        "aggregator hop",
        "The gradients reach their site's aggregators, retransmission included.",
        "check the loss by link, or add servers to each site",
    ),
    "shard": StepPart(
        "shard hop",
        "The gradients reach the shards, retransmission included.",
        "check the loss by link and the bandwidth between sites, or raise cluster.shard_count",
    ),
    "transfer": StepPart(
        "update and transfer",
        "The optimizer runs, and the parameters and rows reach the worker.",
        "raise cluster.shard_count, or pass get_ids to a Trainer that lacks it",
    ),
}
FAILURE_ACTIONS: dict[int, str] = {
    ExitCode.FAILED: "Correct the script and run the same command; corrected data needs a new run",
    ExitCode.DIVERGED: "Correct the data or lower the learning rate, and begin a new run",
    ExitCode.STALLED: "Restore the nodes that the message names, and run the same command",
    ExitCode.CHECKPOINT_LOST: "Restore the missing hosts or stores, and run the same command",
}
_FINDING_ACTIONS = {
    "network_loss": "Check the links and network interfaces of {}",
    "socket_overflow": "Check the CPU load and net.core.rmem_max of {}",
    "slow_worker": "Check the CPU load, the data loader and the uplink of {}",
}


def list_step_actions(breakdown: StepBreakdown) -> list[str]:
    """Name the stalled nodes, or else the longest part that is not the script's own."""
    if names := ", ".join(breakdown.stalled_nodes):
        return [f"Free CPU time or disk bandwidth on the hosts of {names}"]
    parts = breakdown.parts_ms
    name = max((key for key in parts if key != "computation"), key=parts.__getitem__)
    if parts[name] < MIN_ADVISED_FRACTION * breakdown.step_time_ms:
        name = "computation"
    part, fraction = STEP_PARTS[name], parts[name] / (breakdown.step_time_ms or 1)
    return [f"To shorten the step ({fraction:.0%} {part.label}), {part.action}"]


def describe_finding_action(finding: BiasFinding) -> str:
    return _FINDING_ACTIONS[finding.cause].format(finding.subject)
