"""The Plotly figures of the HTML report.

Plotly interprets tags in labels, so every logged name passes through `_escape_label`.
"""

import html
from collections import defaultdict

import numpy as np
import plotly.graph_objects as go

from ltps.analysis.series import StepSeries
from ltps.analysis.summary import JobSummary
from ltps.analysis.text import sort_names

MAX_HEAT_MAP_LINK_COUNT = 24
MAX_LEGEND_ENTRY_COUNT = 12

Curve = tuple[list[int], list[float | None]]


def _escape_label(text: str) -> str:
    return html.escape(text, quote=False)


def _create_figure(x_title: str, y_title: str, height: int = 320) -> go.Figure:
    return go.Figure(
        layout={
            "template": "simple_white",
            "height": height,
            "margin": {"l": 60, "r": 20, "t": 30, "b": 45},
            "font": {"family": "system-ui, sans-serif"},
            "xaxis": {"title": x_title},
            "yaxis": {"title": _escape_label(y_title), "showgrid": True},
            "legend": {"orientation": "h", "yanchor": "bottom", "y": 1.02},
        }
    )


def _compute_ratios(series: StepSeries) -> dict[str, list[float | None]]:
    """Return each row's first element divided by its second, by bucket; None without data."""
    names, array = series.to_array()
    return {
        name: [numerator / denominator if denominator else None for numerator, denominator in row]
        for name, row in zip(names, array.tolist(), strict=True)
    }


def _plot_metric_groups(curves: dict[str, Curve], mode: str) -> dict[str, go.Figure]:
    """Return one figure per metric, with its slices ("metric/slice") as thinner lines."""
    groups: dict[str, dict[str, Curve]] = defaultdict(dict)
    for name in sort_names(curves):
        metric, _, slice_name = name.partition("/")
        groups[metric][slice_name] = curves[name]
    figures = {}
    for metric, slices in groups.items():
        figure = figures[metric] = _create_figure("step", metric)
        for position, slice_name in enumerate(sorted(slices, key=bool)):
            steps, values = slices[slice_name]
            figure.add_scatter(
                x=steps,
                y=values,
                name=_escape_label(slice_name or "overall"),
                mode=mode if len(steps) > 1 else "markers",
                connectgaps=True,
                line={"width": 1} if slice_name else {"width": 2.5, "color": "#111"},
                showlegend=len(slices) > 1 and position < MAX_LEGEND_ENTRY_COUNT,
            )
    return figures


def plot_evaluations(summary: JobSummary) -> dict[str, go.Figure]:
    curves: dict[str, Curve] = defaultdict(lambda: ([], []))
    for step, values in sorted(summary.evaluations.items()):
        for name, value in values.items():
            curves[name][0].append(step)
            curves[name][1].append(value)
    return _plot_metric_groups(
        curves, "lines+markers" if len(summary.evaluations) < 30 else "lines"
    )


def plot_training_metrics(summary: JobSummary) -> dict[str, go.Figure]:
    steps = summary.training_timeline.get_first_steps()
    means = _compute_ratios(summary.training_timeline)
    return _plot_metric_groups({name: (steps, values) for name, values in means.items()}, "lines")


def plot_step_times(summary: JobSummary) -> go.Figure:
    figure = _create_figure("step", "step time (ms)")
    names, maxima = summary.step_time_maxima.to_array()
    steps = summary.step_time_maxima.get_first_steps()
    for name, row in zip(names, maxima.tolist(), strict=True):
        values = [value or None for (value,) in row]
        figure.add_scatter(x=steps, y=values, name=f"slowest {name}", mode="lines", line_width=1)
    if means := _compute_ratios(summary.step_time_sums).get("shard"):
        figure.add_scatter(x=steps, y=means, name="mean", mode="lines", line_color="#111")
    if deadline_ms := summary.get_setting("sync", "step_deadline_ms"):
        figure.add_scatter(
            x=steps[:1] + steps[-1:],
            y=[deadline_ms] * 2,
            name=f"deadline ({deadline_ms:g} ms)",
            mode="lines",
            line={"color": "#c62828", "dash": "dash"},
        )
    for step in sorted(set(summary.restore_steps)):
        line = {"color": "#666", "dash": "dot", "width": 1}
        figure.add_shape(type="line", x0=step, x1=step, y0=0, y1=1, yref="paper", line=line)
    return figure.update_shapes(opacity=1).update_yaxes(rangemode="tozero")


def _plot_heat_map(
    summary: JobSummary, series: StepSeries, names: list[str], y_title: str
) -> go.Figure:
    ratios = _compute_ratios(series)
    figure = _create_figure("step", y_title, height=int(np.clip(100 + 20 * len(names), 240, 600)))
    figure.add_heatmap(
        x=series.get_first_steps(),
        y=[_escape_label(name) for name in names],
        z=[[value and round(value, 4) for value in ratios[name]] for name in names],
        zmin=0,
        zmax=float(np.clip(2 * (summary.get_setting("sync", "loss_limit") or 0), 0.05, 0.3)),
        colorscale="YlOrRd",
        colorbar={"tickformat": ".0%", "thickness": 14},
        hovertemplate="%{y}, step %{x}: %{z:.1%}<extra></extra>",
    )
    return figure.update_yaxes(type="category", autorange="reversed", showgrid=False)


def plot_shard_heat_map(summary: JobSummary) -> go.Figure:
    series = summary.shard_timeline
    return _plot_heat_map(summary, series, list(series.get_totals()), "shard")


def plot_link_heat_map(summary: JobSummary, link_names: list[str]) -> go.Figure:
    return _plot_heat_map(summary, summary.delivery.links, link_names[:MAX_HEAT_MAP_LINK_COUNT], "")


def plot_staleness(summary: JobSummary) -> go.Figure:
    figure = _create_figure("oldest parameter's age (steps)", "share of worker steps")
    ages = {*summary.dense_staleness_counts, *summary.row_staleness_counts}
    ages.update(range((summary.get_setting("sync", "staleness_bound") or 0) + 1))
    for name, counts in (
        ("dense parameters", summary.dense_staleness_counts),
        ("table rows", summary.row_staleness_counts),
    ):
        if total := sum(counts.values()):
            shares = [counts.get(age, 0) / total for age in sorted(ages)]
            figure.add_bar(x=sorted(ages), y=shares, name=name, showlegend=True)
    return figure.update_xaxes(type="category").update_yaxes(tickformat=".0%")
