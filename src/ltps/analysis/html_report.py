"""The self-contained HTML report. Importing this module requires the `report` extra."""

import jinja2
import plotly.graph_objects as go
from markupsafe import Markup
from plotly.offline import get_plotlyjs

from ltps.analysis import advice, figures, incidents, terminal, text
from ltps.analysis.delivery import format_link
from ltps.analysis.phases import rendering
from ltps.analysis.report import JobReport
from ltps.analysis.summary import JobSummary
from ltps.analysis.verification import VerificationResult


def _render_figure(figure: go.Figure) -> Markup:
    config = {"displayModeBar": False, "responsive": True}
    return Markup(figure.to_html(full_html=False, include_plotlyjs=False, config=config))


def render_html(
    job_name: str, summary: JobSummary, report: JobReport, verification: VerificationResult | None
) -> str:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("ltps.analysis"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
    )
    environment.filters.update(
        render_figure=_render_figure,
        format_time=terminal.format_time,
        format_value=terminal.format_value,
        format_duration=text.format_duration,
        format_seconds=text.format_seconds,
        sort_names=text.sort_names,
        format_percent="{:.2%}".format,
    )
    link_names = [format_link(link.source, link.destination) for link in report.links]
    return environment.get_template("report.html").render(
        job_name=job_name,
        report=report,
        verification=verification,
        config=summary.config,
        step_parts=advice.STEP_PARTS,
        max_link_count=figures.MAX_HEAT_MAP_LINK_COUNT,
        describe_last_nodes=terminal.describe_last_nodes,
        describe_evaluated_step=terminal.describe_evaluated_step,
        describe_phase_table=rendering.describe_table,
        iterate_phase_sections=rendering.iterate_sections,
        format_metrics=terminal.format_metrics,
        format_cost=incidents.format_cost,
        plotly_source=Markup(get_plotlyjs()),
        evaluation_figures=figures.plot_evaluations(summary),
        training_figures=figures.plot_training_metrics(summary),
        step_time_figure=figures.plot_step_times(summary),
        shard_figure=figures.plot_shard_heat_map(summary),
        link_figure=figures.plot_link_heat_map(summary, link_names),
        staleness_figure=figures.plot_staleness(summary),
    )
