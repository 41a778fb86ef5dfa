"""The figures and the verdict of a whole job, as `ltps report --json` prints them."""

from typing import Literal

import msgspec

from ltps.analysis.bias import BiasFinding
from ltps.analysis.degraded_links import (
    MAX_SEPARATE_LINK_COUNT,
    DegradedLink,
    describe_degraded_links,
)
from ltps.analysis.series import Quantiles, divide_or_zero
from ltps.analysis.status import (
    JobState,
    LinkStatus,
    find_bias,
    get_active_degraded_links,
    get_job_state,
    rank_links,
)
from ltps.analysis.summary import Incident, JobSummary
from ltps.analysis.verification import VerificationResult

MAX_HEALTHY_DISCARDED_FRACTION = 0.01
MAX_HEALTHY_SKIPPED_FRACTION = 0.05


class ShardReport(msgspec.Struct):
    index: int
    server: str
    missing_fraction: float
    """Missing chunks divided by expected chunks over all steps, before retransmission."""
    end_to_end_missing_fraction: float
    """The mean over all steps, after retransmission and including the aggregator hop."""
    delayed_step_count: int


class Evaluation(msgspec.Struct):
    step: int
    values: dict[str, float | None]


class RoleUsage(msgspec.Struct):
    cpu_s: float = 0.0
    """The sum over the role's processes."""
    max_rss_bytes: int = 0


class Verdict(msgspec.Struct):
    level: Literal["good", "warning", "failed"]
    headline: str
    problems: list[str]
    notes: list[str]
    """Loss bursts, which the loss limit handles without bias."""


class JobReport(msgspec.Struct):
    verdict: Verdict
    state: JobState
    exit_code: int | None
    step_count: int
    executed_step_count: int
    """Includes the steps that rollbacks undid."""
    saved_step: int | None
    checkpoint_count: int
    step_time_ms: Quantiles
    shard_step_time_ms: Quantiles
    worker_step_time_ms: Quantiles
    step_deadline_ms: float | None
    deadline_miss_count: int
    unhealthy_worker_step_count: int
    delayed_step_count: int
    skipped_batch_count: int
    gradient_retransmit_fraction: float
    gradient_discarded_fraction: float
    discarded_block_counts: dict[str, int]
    duplicate_chunk_count: int
    refused_chunk_count: int
    inter_site_bytes_per_step: float
    socket_overflow_count: int
    rejected_datagram_count: int
    fault_counts: dict[str, int]
    degraded_links: list[DegradedLink]
    bias_findings: list[BiasFinding]
    shards: list[ShardReport]
    links: list[LinkStatus]
    dense_staleness_counts: dict[int, int]
    row_staleness_counts: dict[int, int]
    evaluations: list[Evaluation]
    incidents: list[Incident]
    usage: dict[str, RoleUsage]


def build_report(
    summary: JobSummary, is_alive: bool, verification: VerificationResult | None = None
) -> JobReport:
    state = get_job_state(summary, is_alive)
    findings = find_bias(summary, summary.delivery)
    inter_site_bytes = overflow_count = rejected_count = 0
    fault_counts: dict[str, int] = {}
    usage: dict[str, RoleUsage] = {}
    for process in summary.processes.values():
        if (counters := process.counters) is None:
            continue
        sent_bytes = counters.sent_bytes_by_site
        # The empty name stands for destinations whose site was not known yet.
        inter_site_bytes += sum(sent_bytes[s] for s in sent_bytes if s and s != process.header.site)
        overflow_count += counters.socket_overflow_count
        rejected_count += counters.rejected_datagram_count
        for name, count in counters.fault_counts.items():
            fault_counts[name] = fault_counts.get(name, 0) + count
        role_usage = usage.setdefault(process.header.node.partition(":")[0], RoleUsage())
        role_usage.cpu_s += counters.cpu_s
        role_usage.max_rss_bytes = max(role_usage.max_rss_bytes, counters.max_rss_bytes)

    return JobReport(
        verdict=_build_verdict(summary, state, findings, verification),
        state=state,
        exit_code=summary.ended.exit_code if summary.ended else None,
        step_count=summary.get_step(),
        executed_step_count=summary.closed_steps.count,
        saved_step=summary.saved_step,
        checkpoint_count=summary.checkpoint_count,
        step_time_ms=summary.step_times["all"].get_quantiles(),
        shard_step_time_ms=summary.step_times["shard"].get_quantiles(),
        worker_step_time_ms=summary.step_times["worker"].get_quantiles(),
        step_deadline_ms=summary.get_setting("sync", "step_deadline_ms"),
        deadline_miss_count=summary.deadline_misses.count,
        unhealthy_worker_step_count=summary.unhealthy_worker_step_count,
        delayed_step_count=summary.delayed_steps.count,
        skipped_batch_count=summary.skipped_batch_count,
        gradient_retransmit_fraction=divide_or_zero(
            summary.retransmitted_chunk_count, summary.sent_chunk_count
        ),
        gradient_discarded_fraction=divide_or_zero(
            sum(summary.count_discarded_blocks().values()), summary.computed_block_count
        ),
        discarded_block_counts=summary.count_discarded_blocks(),
        duplicate_chunk_count=summary.duplicate_chunk_count,
        refused_chunk_count=summary.refused_chunk_count,
        inter_site_bytes_per_step=divide_or_zero(inter_site_bytes, summary.closed_steps.count),
        socket_overflow_count=overflow_count,
        rejected_datagram_count=rejected_count,
        fault_counts=fault_counts,
        degraded_links=[link for _, link in sorted(summary.degraded_links.items())],
        bias_findings=findings,
        shards=[
            ShardReport(
                index,
                shard.server,
                divide_or_zero(shard.missing_chunk_count, shard.expected_chunk_count),
                divide_or_zero(shard.end_to_end_missing_sum, shard.closed_step_count),
                shard.delayed_steps.count,
            )
            for index, shard in sorted(summary.shards.items())
        ],
        links=rank_links(summary.delivery),
        dense_staleness_counts=dict(sorted(summary.dense_staleness_counts.items())),
        row_staleness_counts=dict(sorted(summary.row_staleness_counts.items())),
        evaluations=[Evaluation(*item) for item in sorted(summary.evaluations.items())],
        incidents=sorted(summary.incidents, key=lambda incident: incident.time),
        usage=usage,
    )


def _build_verdict(
    summary: JobSummary,
    state: JobState,
    findings: list[BiasFinding],
    verification: VerificationResult | None,
) -> Verdict:
    links, active_links = summary.degraded_links.values(), get_active_degraded_links(summary)
    if len(active_links) > MAX_SEPARATE_LINK_COUNT:  # The job ended, or is, in a burst.
        active_links = []
    faulty_links = [link for link in links if link.is_persistent or link in active_links]
    notes = describe_degraded_links(link for link in links if link not in faulty_links)
    problems = [finding.format_message() for finding in findings]
    problems += describe_degraded_links(faulty_links) + _list_training_problems(summary)
    if state != "failed":
        processes = [p for p in summary.processes.values() if not p.is_from_earlier_run]
        problems += [p.script_failure for p in processes if p.script_failure][-1:]
    step = summary.get_step()
    saved = "nothing is" if summary.saved_step is None else f"step {summary.saved_step} is"
    # A script's failure has a traceback as its reason; the last line names the exception.
    reason = summary.ended.reason.strip().rpartition("\n")[2] if summary.ended else ""
    headline = {
        "starting": "Starting",
        "running": f"Running at step {step}; {saved} saved",
        "finished": f"Finished {step} steps; {saved} saved",
        "stopped": f"Stopped early at step {step} ({reason}); {saved} saved",
        "failed": f"Failed at step {step} ({reason}); {saved} saved",
        "interrupted": f"Interrupted at step {step} without a logged outcome; {saved} saved",
    }[state]
    if verification and verification.violations:
        violated = [
            f"promise {promise.number} ({promise.title}) was violated: {promise.violations[0]}"
            for promise in verification.promises
            if promise.violations
        ]
        return Verdict("failed", headline, violated + problems, notes)
    if verification and not verification.is_passed:
        problems.append("the logs are insufficient to verify the promises")
    if state in ("failed", "interrupted"):
        return Verdict("failed", headline, problems, notes)
    return Verdict(
        "warning" if problems or state == "stopped" else "good", headline, problems, notes
    )


def _list_training_problems(summary: JobSummary) -> list[str]:
    problems = []
    if miss_count := summary.deadline_misses.count:
        problems.append(f"{miss_count} of {summary.closed_steps.count} steps missed the deadline")
    discarded = summary.count_discarded_blocks()
    if "non_finite" in discarded:
        problems.append(f"{discarded['non_finite']} gradient blocks were refused as non-finite")
    lost_count = discarded.get("expired", 0) + discarded.get("uncompensated", 0)
    lost_fraction = divide_or_zero(lost_count, summary.computed_block_count)
    if lost_fraction > MAX_HEALTHY_DISCARDED_FRACTION:
        problems.append(f"{lost_fraction:.1%} of the gradient was lost and never compensated")
    batch_count = sum(summary.dense_staleness_counts.values()) + summary.skipped_batch_count
    skipped_fraction = divide_or_zero(summary.skipped_batch_count, batch_count)
    if skipped_fraction > MAX_HEALTHY_SKIPPED_FRACTION:
        problems.append(f"lagging workers skipped {skipped_fraction:.1%} of their steps")
    if summary.evaluations:
        values = summary.evaluations[max(summary.evaluations)]
        if names := [name for name, value in values.items() if value is None]:
            problems.append(f"the last evaluation has non-finite values: {', '.join(names)}")
    if summary.malformed_event_count:
        problems.append(f"{summary.malformed_event_count} malformed log records were ignored")
    return problems
