"""Terminal rendering of the status and the final summary.

Logged text passes through `render_text`, so that neither Rich nor the terminal interprets it.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from datetime import datetime

from rich.columns import Columns
from rich.console import Group, RenderableType
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from ltps.analysis.advice import STEP_PARTS
from ltps.analysis.delivery import format_link
from ltps.analysis.incidents import format_cost, format_incident
from ltps.analysis.report import JobReport
from ltps.analysis.status import JobStatus
from ltps.analysis.step_breakdown import StepBreakdown
from ltps.analysis.text import (
    escape_control_characters,
    format_duration,
    format_seconds,
    sort_names,
)

MAX_LISTED_ITEM_COUNT = 12
_LEVEL_STYLES = {"good": "bold green", "warning": "bold yellow", "failed": "bold red"}


def render_text(text: str, style: str = "") -> Text:
    return Text(escape_control_characters(text, "\n"), style)


def describe_last_nodes(breakdown: StepBreakdown) -> list[str]:
    return [
        f"{node} was paused, starved of CPU or blocked for {fraction:.0%} of the time"
        for node, fraction in breakdown.stalled_nodes.items()
    ] + [
        f"{last.receiver}s waited last for {last.node} ({last.step_fraction:.0%} of that wait)"
        for last in breakdown.last_nodes
    ]


def _format_breakdown(breakdown: StepBreakdown | None) -> str:
    if breakdown is None:
        return ""
    parts = [f"{STEP_PARTS[name].label} {ms:.0f} ms" for name, ms in breakdown.parts_ms.items()]
    return "\n".join([", ".join(parts), *describe_last_nodes(breakdown)])


def describe_evaluated_step(step: int | None, saved_step: int | None) -> str:
    is_other_step = saved_step is not None and step != saved_step
    return f"step {step}" + (f", not the saved step {saved_step}" if is_other_step else "")


def format_time(unix_time: float) -> str:
    return f"{datetime.fromtimestamp(unix_time).astimezone():%Y-%m-%d %H:%M:%S %Z}"


def format_value(value: float | None) -> str:
    return "non-finite" if value is None else f"{value:.4g}"


def format_metrics(values: Mapping[str, float | None], max_count: int = 4) -> str:
    """Format at most `max_count` metrics, omitting slices unless there is nothing else."""
    names = [name for name in values if "/" not in name] or list(values)
    items = [f"{name} {format_value(values[name])}" for name in names[:max_count]]
    return escape_control_characters(", ".join(items))


def truncate_items(items: list[str]) -> list[str]:
    omitted_count = len(items) - MAX_LISTED_ITEM_COUNT
    if omitted_count <= 0:
        return items
    return [*items[:MAX_LISTED_ITEM_COUNT], f"and {omitted_count} more (see `ltps report`)"]


def format_progress(status: JobStatus) -> str:
    target = f"/{status.target_step_count}" if status.target_step_count else ""
    parts = [f"step {status.step}{target}"]
    if status.step_time_ms is not None:
        parts.append(f"{status.step_time_ms:.0f} ms/step")
        parts.append(f"packet loss {status.recent_loss_fraction:.1%}")
    if status.training_metrics:
        parts.append(format_metrics(status.training_metrics, 2))
    if status.projected_finish_time is not None:
        parts.append(f"{format_duration(status.projected_finish_time - status.time)} left")
    return " | ".join(parts)


def render_progress(status: JobStatus) -> RenderableType:
    grid = Table.grid()
    grid.add_row(ProgressBar(total=status.target_step_count, completed=status.step, width=40))
    grid.add_row(Text(format_progress(status)))
    return grid


def _render_fields(fields: Iterable[tuple[str, RenderableType]]) -> Table:
    """Render one labelled row per field, omitting empty strings."""
    grid = Table.grid(padding=(0, 2))
    grid.add_column(style="bold", no_wrap=True)
    grid.add_column(overflow="fold")
    for label, value in fields:
        if value:
            grid.add_row(
                render_text(label), render_text(value) if isinstance(value, str) else value
            )
    return grid


def render_warning(message: str) -> Text:
    return render_text(f"warning: {message}", "yellow")


def render_status(status: JobStatus) -> RenderableType:
    checkpoint = "none yet" if status.saved_step is None else f"step {status.saved_step}"
    if status.checkpoint_age_s is not None:
        checkpoint += f", saved {format_duration(status.checkpoint_age_s)} ago"
    evaluation = format_metrics(status.evaluation_metrics)
    evaluated_step = describe_evaluated_step(status.evaluation_step, status.saved_step)
    incidents = [format_incident(incident) for incident in status.recent_incidents]
    if len(incidents) > 1:
        incidents.append(
            f"in all: {format_seconds(status.lost_time_s)} lost, "
            f"{status.recomputed_step_count} steps recomputed"
        )
    node_counts = Counter(node.role for node in status.nodes)
    running_counts = Counter(node.role for node in status.nodes if node.state == "running")
    nodes = [f"{running_counts[role]}/{count} {role}s" for role, count in node_counts.items()]
    lost_nodes = [f"{node.role}:{node.index}" for node in status.nodes if node.state == "lost"]
    links = [
        f"{link.loss_fraction:5.1%}  {format_link(link.source, link.destination)}"
        for link in status.worst_links
        if link.loss_fraction
    ]
    activities = Counter(node.activity for node in status.nodes if node.activity)
    restores = [f"{count} of {node_counts['worker']}: {name}" for name, count in activities.items()]
    has_reason = status.reason and status.state != "finished"
    finish_time = status.projected_finish_time
    fields: list[tuple[str, RenderableType]] = [
        ("State", f"{status.state}: {status.reason}" if has_reason else status.state),
        ("Progress", render_progress(status)),
        ("Projected finish", format_time(finish_time) if finish_time else ""),
        ("Checkpoint", checkpoint),
        ("Held-out", evaluation and f"{evaluation} ({evaluated_step})"),
        ("Step time", _format_breakdown(status.step_breakdown)),
        ("Deadline misses", str(status.deadline_miss_count)),
        ("Delayed steps", str(status.delayed_step_count)),
        ("Running nodes", ", ".join(nodes) if status.is_active else ""),
        ("Restoring workers", "\n".join(truncate_items(restores))),
        ("Lost nodes", ", ".join(truncate_items(lost_nodes))),
        ("Incidents", "\n".join(incidents)),
        ("Worst links", "\n".join(links) or "no loss in the last 60 steps"),
    ]
    return Group(_render_fields(fields), *map(render_warning, truncate_items(status.warnings)))


def _describe_evaluations(report: JobReport) -> list[tuple[str, RenderableType]]:
    """Return one field per metric: its last value, its first value and the range of its slices."""
    first, last = report.evaluations[0], report.evaluations[-1]
    last_step = describe_evaluated_step(last.step, report.saved_step)
    fields: list[tuple[str, RenderableType]] = []
    metrics = list(dict.fromkeys(name.partition("/")[0] for name in sort_names(last.values)))
    for metric in metrics[:MAX_LISTED_ITEM_COUNT]:
        lines = []
        if metric in last.values:
            lines.append(f"{format_value(last.values[metric])} at {last_step}")
            if first is not last and metric in first.values:
                lines[0] += f" ({format_value(first.values[metric])} at step {first.step})"
        slices = sorted(
            (value, name.removeprefix(f"{metric}/"))
            for name, value in last.values.items()
            if name.startswith(f"{metric}/") and value is not None
        )
        if slices:
            low, high = (f"{format_value(v)} ({name})" for v, name in (slices[0], slices[-1]))
            lines.append(f"slices from {low} to {high}" if len(slices) > 1 else low)
        fields.append((f"Held-out {metric}", "\n".join(lines)))
    return fields


def render_summary(report: JobReport) -> RenderableType:
    fields = _describe_evaluations(report) if report.evaluations else []
    times = report.step_time_ms
    if times.max is not None:
        text = f"p50 {times.p50:.1f} ms, p99 {times.p99:.1f} ms, max {times.max:.1f} ms"
        deadline = "not configured"
        if report.step_deadline_ms:
            deadline = f"{report.step_deadline_ms:g} ms, {report.deadline_miss_count} misses"
        fields += [
            ("Step time", f"{text}\n{_format_breakdown(report.step_breakdown)}".strip()),
            ("Overlap", report.overlap or ""),
            ("Remote rows", report.remote_rows.format_message()),
            ("Deadline", deadline),
        ]
    if report.shards:
        shards = [Text(f"shard {s.index}: {s.missing_fraction:.1%}") for s in report.shards]
        gradients = (
            f"{report.gradient_retransmit_fraction:.2%} retransmitted, "
            f"{report.gradient_discarded_fraction:.2%} discarded, "
            f"{report.delayed_step_count} steps delayed"
        )
        fields += [("Missing fraction", Columns(shards, padding=(0, 3))), ("Gradients", gradients)]
    fields.append(("Loss bursts", "\n".join(report.verdict.notes)))
    fields.append(("Effect of loss", report.verdict.loss_effect or ""))
    if report.worker_move_count:
        fields.append(("Spares", f"took over from a worker {report.worker_move_count} times"))
    if report.validation_time_s >= 1:
        fields.append(("Validation", format_seconds(report.validation_time_s)))
    if report.lost_time_s or report.recomputed_step_count:
        fields.append(("Incidents", format_cost(report.incidents)))
    fields.append(("Saved step", "none" if report.saved_step is None else str(report.saved_step)))
    if best := report.best_checkpoint:
        fields.append(("Best checkpoint", f"step {best.step} ({format_metrics(best.metrics)})"))
    headline = render_text(report.verdict.headline, _LEVEL_STYLES[report.verdict.level])
    return Group(headline, _render_fields(fields))
