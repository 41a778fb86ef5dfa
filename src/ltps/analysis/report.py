"""The figures and the verdict of a whole job, as `ltps report --json` prints them."""

from pathlib import Path

import msgspec

from ltps.analysis.advice import list_step_actions
from ltps.analysis.bias import BiasFinding
from ltps.analysis.data_coverage import BatchCounts, sum_by_site
from ltps.analysis.degraded_links import (
    DegradedLink,
)
from ltps.analysis.incidents import Incident, format_cost, format_incident
from ltps.analysis.phases.table import PhaseTable
from ltps.analysis.row_locality import RemoteRows
from ltps.analysis.series import Quantiles, divide_or_zero
from ltps.analysis.status import (
    JobState,
    LinkStatus,
    compute_breakdown,
    count_batches,
    count_recomputed_steps,
    count_rewound_steps,
    count_skipped_batches,
    find_bias,
    get_job_state,
    list_incidents,
    rank_links,
)
from ltps.analysis.step_breakdown import StepBreakdown
from ltps.analysis.summary import JobSummary
from ltps.analysis.verdict import Verdict, build_verdict
from ltps.analysis.verification import VerificationResult
from ltps.checkpoint.score import BEST_DIRECTORY_NAME, Score, read_score

MAX_RECOVERY_COUNT = 3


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


class BestCheckpointReport(Score, frozen=True):
    path: str


class RoleUsage(msgspec.Struct):
    cpu_s: float = 0.0
    """The sum over the role's processes."""
    max_rss_bytes: int = 0


class JobReport(msgspec.Struct):
    verdict: Verdict
    state: JobState
    exit_code: int | None
    step_count: int
    executed_step_count: int
    """Includes the steps that rollbacks and rewinds undid."""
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
    """The share that the model lacks."""
    discarded_block_counts: dict[str, int]
    """By reason. Includes the blocks of steps that were recomputed after a rollback."""
    duplicate_chunk_count: int
    """Datagrams that arrived again, and were ignored."""
    refused_chunk_count: int
    inter_site_bytes_per_step: float
    socket_overflow_count: int
    send_error_count: int
    """Packets that the kernel refused to send, as for a local firewall or a missing route."""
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
    start_time: float | None
    duration_s: float
    """From the first to the last event of all runs."""
    recomputed_step_count: int
    rewound_step_count: int
    """Applied again after rewinds, from gradients that the surviving workers resent."""
    rewind_count: int
    rollback_count: int
    worker_move_count: int
    lost_time_s: float
    """The cost of all incidents."""
    validation_time_s: float
    """In which a script paused its steps. It counts toward no step time and no deadline."""
    step_breakdown: StepBreakdown | None
    partition_batches: list[BatchCounts]
    site_batches: list[BatchCounts]
    notices: list[str]
    remote_rows: RemoteRows
    overlap: str | None = None
    """How much computation hid the exchange of rows, and what prevented more."""
    phases: PhaseTable | None = None
    model_path: str | None = None
    best_checkpoint: BestCheckpointReport | None = None


def read_best_checkpoint(output_directory: Path) -> BestCheckpointReport | None:
    score = read_score(path := output_directory.resolve() / BEST_DIRECTORY_NAME)
    return BestCheckpointReport(score.step, score.metrics, str(path)) if score else None


def _describe_recoveries(incidents: list[Incident]) -> list[str]:
    """Return the costliest restores and delays by time, and the total if there are more."""
    costly = [item for item in incidents if item.lost_time_s or item.generation is not None]
    ranked = sorted(costly, key=lambda item: -(item.lost_time_s or 0))[:MAX_RECOVERY_COUNT]
    lines = [format_incident(item) for item in sorted(ranked, key=lambda item: item.time)]
    if len(costly) > len(ranked):
        lines.append(f"All {len(costly)} interruptions: {format_cost(costly)}")
    return lines


def build_report(
    summary: JobSummary,
    is_alive: bool,
    verification: VerificationResult | None = None,
    best: BestCheckpointReport | None = None,
) -> JobReport:
    state = get_job_state(summary, is_alive)
    findings = find_bias(summary, summary.delivery)
    inter_site_bytes = overflow_count = rejected_count = duplicate_count = 0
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
        duplicate_count += counters.duplicate_datagram_count
        for name, count in counters.fault_counts.items():
            fault_counts[name] = fault_counts.get(name, 0) + count
        role_usage = usage.setdefault(process.header.node.partition(":")[0], RoleUsage())
        role_usage.cpu_s += counters.cpu_s
        role_usage.max_rss_bytes = max(role_usage.max_rss_bytes, counters.max_rss_bytes)

    incidents, partitions = list_incidents(summary, is_alive), count_batches(summary)
    start_time = min((p.start_time for p in summary.processes.values()), default=None)
    end_time = max((p.header.time for p in summary.processes.values()), default=0.0)
    breakdown = compute_breakdown(summary, summary.step_samples.select_job_samples())
    verdict = build_verdict(summary, state, findings, verification, best)
    verdict.recoveries = _describe_recoveries(incidents)
    verdict.actions += list_step_actions(breakdown) if breakdown and state != "failed" else []
    return JobReport(
        verdict=verdict,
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
        skipped_batch_count=count_skipped_batches(summary),
        gradient_retransmit_fraction=divide_or_zero(
            summary.retransmitted_chunk_count, summary.sent_chunk_count
        ),
        gradient_discarded_fraction=summary.compute_discarded_fraction(),
        discarded_block_counts=summary.count_discarded_blocks(),
        duplicate_chunk_count=duplicate_count,
        refused_chunk_count=summary.refused_chunk_count,
        inter_site_bytes_per_step=divide_or_zero(inter_site_bytes, summary.closed_steps.count),
        socket_overflow_count=overflow_count,
        send_error_count=summary.count_send_errors().total(),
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
        incidents=incidents,
        usage=usage,
        notices=[notice.message for notice in summary.notices],
        remote_rows=summary.row_locality.summarize_rows(),
        start_time=start_time,
        duration_s=end_time - (start_time or 0.0),
        recomputed_step_count=count_recomputed_steps(summary),
        rewound_step_count=count_rewound_steps(summary),
        rewind_count=summary.count_rewinds(),
        rollback_count=summary.count_rollbacks(),
        worker_move_count=summary.worker_move_count,
        lost_time_s=sum(incident.lost_time_s or 0 for incident in incidents),
        validation_time_s=summary.pauses.total_s,
        step_breakdown=breakdown,
        overlap=summary.overlap.describe_overlap(breakdown.parts_ms["computation"])
        if breakdown
        else None,
        partition_batches=partitions,
        site_batches=sum_by_site(partitions),
        best_checkpoint=best,
    )
