"""The current state of a job, as `ltps status` shows it."""

import itertools
import time
from pathlib import Path
from typing import Literal

import msgspec

from ltps.analysis.bias import BiasFinding, detect_bias
from ltps.analysis.data_coverage import BatchCounts
from ltps.analysis.degraded_links import DegradedLink, describe_degraded_links
from ltps.analysis.delivery import DeliverySeries, parse_link
from ltps.analysis.incidents import Incident, assign_costs, assign_final_cost
from ltps.analysis.killed_hosts import find_killed_hosts
from ltps.analysis.node_summaries import ProcessSummary
from ltps.analysis.records import parse_node_index
from ltps.analysis.series import divide_or_zero
from ltps.analysis.step_breakdown import StepBreakdown, StepSample, build_breakdown
from ltps.analysis.summary import JobSummary
from ltps.analysis.summary_file import load_summary
from ltps.exchange.assignment import ExitCode
from ltps.logs.training_events import PositionRestored, PositionRestoring

STATUS_FILE_NAME = "status.json"
MAX_STATUS_AGE_S = 3.0
"""An older status file is ignored, and the status is derived from the logs."""
MAX_LOG_SILENCE_S = 15.0
WORST_LINK_COUNT = 5
RECENT_INCIDENT_COUNT = 5

JobState = Literal["starting", "running", "finished", "stopped", "failed", "interrupted"]


class NodeStatus(msgspec.Struct):
    role: str
    index: int
    site: str
    pid: int
    data_directory: str
    host: str
    state: Literal["running", "lost", "exited"]
    activity: str | None = None
    """What a running worker does before its first step of the generation."""


class LinkStatus(msgspec.Struct):
    source: str
    destination: str
    loss_fraction: float
    chunk_count: int


class JobStatus(msgspec.Struct):
    state: JobState
    reason: str | None
    step: int
    target_step_count: int | None
    generation: int | None
    step_time_ms: float | None
    """The mean over the last 60 steps."""
    projected_finish_time: float | None
    saved_step: int | None
    checkpoint_age_s: float | None
    deadline_miss_count: int
    delayed_step_count: int
    recent_loss_fraction: float
    worst_links: list[LinkStatus]
    warnings: list[str]
    training_metrics: dict[str, float]
    evaluation_step: int | None
    evaluation_metrics: dict[str, float | None]
    nodes: list[NodeStatus]
    time: float
    metrics_url: str | None = None
    wait_reason: str | None = None
    """Why training waits for readers, if it does."""
    step_breakdown: StepBreakdown | None = None
    """Of the last 60 steps."""
    recent_incidents: list[Incident] = []
    """The latest ones that cost time."""
    lost_time_s: float = 0.0
    recomputed_step_count: int = 0
    rewind_count: int = 0
    """Recoveries from memory, without a rollback."""
    rollback_count: int = 0
    """Recoveries from a checkpoint after a failure. Their incidents say why."""
    worker_move_count: int = 0

    @property
    def is_active(self) -> bool:
        return self.state in ("starting", "running")


def has_live_process(summary: JobSummary) -> bool:
    """Estimate liveness from outside the launcher: a live process logs every few seconds."""
    min_time = time.time() - MAX_LOG_SILENCE_S
    headers = [process.header for process in summary.processes.values()]
    return any(not header.is_end_of_log and header.time > min_time for header in headers)


def get_job_state(summary: JobSummary, is_alive: bool) -> JobState:
    if summary.ended and (is_alive or not summary.ended.is_provisional):
        if summary.ended.exit_code == ExitCode.FINISHED:
            return "finished"
        is_stopped = summary.ended.exit_code in (ExitCode.STOP_TIME, ExitCode.TERMINATED)
        return "stopped" if is_stopped else "failed"
    if not is_alive:
        return "interrupted"
    processes = [p for p in summary.processes.values() if not p.is_from_earlier_run]
    return "running" if any(process.generation >= 0 for process in processes) else "starting"


def find_bias(summary: JobSummary, series: DeliverySeries) -> list[BiasFinding]:
    processes = summary.processes.values()
    node_sites = {process.header.node: process.header.site for process in processes}
    senders = {name for name in node_sites if name.startswith(("worker:", "relay:"))}
    for first, last in summary.relayed_ranges:
        senders -= {f"worker:{index}" for index in range(first, last + 1)}
    findings = detect_bias(series, node_sites, summary.list_hosts, senders, summary.get_step())
    findings += summary.detours.list_findings(findings)
    for finding in findings:
        finding.times = summary.step_history.estimate_times(finding.first_step, finding.last_step)
    return findings


def count_batches(summary: JobSummary) -> list[BatchCounts]:
    """Return the trained and skipped batches of each partition."""
    lost_counts = {}
    for process in sorted(summary.processes.values(), key=lambda p: (p.generation, p.step)):
        node = process.header.node
        # Logs without `readers_changed` events show an absence only as a lost worker.
        if node.startswith("worker:") and node in summary.lost_nodes and not summary.data.readers:
            step_count = 0 if process.is_flushed else summary.get_step() - process.step - 1
            lost_counts[parse_node_index(node)] = step_count
    stop_steps = {key: span.stop_step for key, span in summary.step_history.generations.items()}
    return summary.data.count_batches(stop_steps, lost_counts, _find_restored_steps(summary))


def count_skipped_batches(summary: JobSummary) -> int:
    return sum(item.skipped_count for item in count_batches(summary))


def count_steps_after_end(summary: JobSummary, index: int) -> int:
    """Count the model's steps that followed a worker's `data_ended`, outside its absences."""
    if (partition := summary.data.partitions.get(index)) is None:
        return 0
    restored_steps, count = _find_restored_steps(summary), 0
    for generation, span in summary.step_history.generations.items():
        stop = min(span.stop_step, restored_steps.get(generation, span.stop_step))
        end = min(stop, partition.end_steps.get(generation, stop))
        count += stop - end
        for key, first, last in partition.absences:
            count -= max(0, min(last, stop) - max(first, end)) if key == generation else 0
    return count


def _find_restored_steps(summary: JobSummary) -> dict[int, int]:
    """Return each generation's first step that a later one has recomputed."""
    spans = summary.step_history.generations
    return {
        key: min(span.first_step for later, span in spans.items() if later > key)
        for key in range(max(spans, default=0))  # Also those that closed no step.
    }


def count_rewound_steps(summary: JobSummary) -> int:
    """Return the number of executed steps that rewinds undid. Survivors resent their gradients."""
    spans, sizes = sorted(summary.step_history.generations.items()), summary.generation_sizes
    return sum(
        max(span.stop_step - following.first_step, 0)
        for (number, span), (next_number, following) in itertools.pairwise(spans)
        if all(sizes[n].is_rewind for n in range(number + 1, next_number + 1) if n in sizes)
        and next_number in sizes
    )


def count_recomputed_steps(summary: JobSummary) -> int:
    """Return the number of executed steps that rollbacks undid."""
    return max(count_undone_steps(summary) - count_rewound_steps(summary), 0)


def count_undone_steps(summary: JobSummary) -> int:
    span = summary.step_history.generations.get(summary.generation)
    stop_step = span.stop_step if span else summary.get_step()
    return max(0, summary.closed_steps.count - (stop_step - summary.get_initial_step()))


def compute_breakdown(summary: JobSummary, samples: list[StepSample]) -> StepBreakdown | None:
    return build_breakdown(samples, {key: shard.server for key, shard in summary.shards.items()})


def list_incidents(summary: JobSummary, is_alive: bool) -> list[Incident]:
    """Return the incidents with their costs, by time."""
    incidents = summary.incidents + find_killed_hosts(summary, is_alive)
    usual_ms = summary.step_times["shard"].get_quantiles().p50 if incidents else None
    usual_s, history = (usual_ms or 0) / 1000, summary.step_history
    incidents = assign_costs(incidents, history, usual_s, summary.pauses)
    if summary.ended and summary.ended.exit_code and not summary.ended.refusal:
        end_time = max((item.header.time for item in summary.processes.values()), default=0.0)
        assign_final_cost(incidents, history, usual_s, end_time)
    return incidents


def find_current_bias(summary: JobSummary) -> list[BiasFinding]:
    """Return the findings of the last 60 steps, and longer ones that extend to the newest steps."""
    min_last_step = summary.get_step() - 3 * summary.delivery.links.bucket_width
    findings = find_bias(summary, summary.recent_delivery) + find_bias(summary, summary.delivery)
    return list({f.subject: f for f in findings if f.last_step >= min_last_step}.values())


def get_active_degraded_links(summary: JobSummary) -> list[DegradedLink]:
    links = summary.degraded_links.values()
    return [link for link in links if link.active_shards and link.generation == summary.generation]


def rank_links(series: DeliverySeries) -> list[LinkStatus]:
    """Return all links, in descending order of loss."""
    links = [
        LinkStatus(*parse_link(name), divide_or_zero(lost_count, chunk_count), int(chunk_count))
        for name, (lost_count, chunk_count) in series.links.get_totals().items()
    ]
    return sorted(links, key=lambda link: -link.loss_fraction)


def _describe_restore(summary: JobSummary, worker: ProcessSummary) -> str | None:
    match worker.position_restore:
        case PositionRestoring(is_replay=True) as event:
            return f"reading its source again up to batch {event.batch_index}"
        case PositionRestoring():
            return "returning to its data position"
        case PositionRestored():
            return "waiting for its first step"
    is_restored = summary.generation > 1 and worker.generation < 0
    return "running its script up to the restored step" if is_restored else None


def _list_nodes(summary: JobSummary, is_active: bool) -> list[NodeStatus]:
    nodes: dict[tuple[str, int], NodeStatus] = {}
    for process in sorted(summary.processes.values(), key=lambda process: process.start_time):
        header, started = process.header, process.started
        role, index = header.node.partition(":")[0], parse_node_index(header.node)
        if started is None or process.is_from_earlier_run:
            continue
        nodes[role, index] = node = NodeStatus(
            role, index, header.site, started.pid, started.data_directory, started.host, "running"
        )
        if header.node in summary.lost_nodes:
            node.state = "lost"
        elif header.is_end_of_log or not is_active:
            node.state = "exited"
        elif role == "worker":
            node.activity = _describe_restore(summary, process)
    return [nodes[key] for key in sorted(nodes)]


def _estimate_step_count(summary: JobSummary) -> int | None:
    """Return `job.step_count` or the end of the largest partition, whichever is lower."""
    processes = [p for p in summary.processes.values() if not p.is_from_earlier_run]
    data_step_count = max((process.estimated_step_count for process in processes), default=0)
    limits = (summary.get_setting("job", "step_count"), data_step_count)
    return min(filter(None, limits), default=None)


def build_status(summary: JobSummary, findings: list[BiasFinding], is_alive: bool) -> JobStatus:
    state, step, now = get_job_state(summary, is_alive), summary.get_step(), time.time()
    target_step_count = step if state == "finished" else _estimate_step_count(summary)
    totals = summary.recent_step_times.get_totals().get("shard")
    step_time_ms = totals[0] / totals[1] if totals else None
    projected_finish_time = None
    wait_reason = summary.describe_wait() if state == "running" else None
    if state == "running" and target_step_count and step_time_ms:
        projected_finish_time = now + max(0, target_step_count - step) * step_time_ms / 1000
    links = rank_links(summary.recent_delivery)
    evaluation_step = max(summary.evaluations, default=None)
    warnings = describe_degraded_links(get_active_degraded_links(summary))
    warnings += summary.fingerprints.describe_identical_partitions()
    if wait_reason:
        warnings.insert(0, wait_reason)
    incidents = [incident for incident in list_incidents(summary, is_alive) if incident.lost_time_s]
    return JobStatus(
        state=state,
        reason=summary.ended.reason if summary.ended else None,
        step=step,
        target_step_count=target_step_count,
        generation=summary.generation if summary.generation >= 0 else None,
        step_time_ms=step_time_ms,
        projected_finish_time=projected_finish_time,
        saved_step=summary.saved_step,
        checkpoint_age_s=None if summary.saved_time is None else max(0, now - summary.saved_time),
        deadline_miss_count=summary.deadline_misses.count,
        delayed_step_count=summary.delayed_steps.count,
        recent_loss_fraction=divide_or_zero(
            sum(link.loss_fraction * link.chunk_count for link in links),
            sum(link.chunk_count for link in links),
        ),
        worst_links=links[:WORST_LINK_COUNT],
        warnings=warnings + [finding.format_message() for finding in findings],
        training_metrics={
            name: total / count
            for name, (_, total, count) in summary.latest_training_metrics.items()
        },
        evaluation_step=evaluation_step,
        evaluation_metrics={} if evaluation_step is None else summary.evaluations[evaluation_step],
        nodes=_list_nodes(summary, state in ("starting", "running")),
        time=now,
        wait_reason=wait_reason,
        step_breakdown=compute_breakdown(summary, summary.step_samples.select_recent_samples()),
        recent_incidents=incidents[-RECENT_INCIDENT_COUNT:],
        lost_time_s=sum(incident.lost_time_s or 0 for incident in incidents),
        recomputed_step_count=count_recomputed_steps(summary),
        rewind_count=summary.count_rewinds(),
        worker_move_count=summary.worker_move_count,
        rollback_count=summary.count_rollbacks(),
    )


def read_status(output_directory: Path) -> JobStatus:
    """Return the running monitor's status if it is fresh; otherwise derive it from the logs."""
    try:
        content = (output_directory / STATUS_FILE_NAME).read_bytes()
        status = msgspec.json.decode(content, type=JobStatus)
        if abs(time.time() - status.time) <= MAX_STATUS_AGE_S:
            return status
    except (OSError, msgspec.DecodeError):
        pass
    summary = load_summary(output_directory)
    return build_status(summary, find_current_bias(summary), has_live_process(summary))
