"""The table of phases as text cells, for the terminal and the HTML report."""

from collections.abc import Iterator

from rich import box
from rich.console import Group, RenderableType
from rich.table import Table

from ltps.analysis.phases.table import PhaseTable, Spread
from ltps.analysis.terminal import render_text


def _format_row(spread: Spread, has_step_counts: bool) -> list[str]:
    decimal_count = 2 if spread.name.endswith("MB") else 1
    nodes = [
        f"{node} ({count})" if has_step_counts else node
        for node, count in spread.last_nodes.items()
    ]
    values = (f"{value:.{decimal_count}f}" for value in (spread.p50, spread.p90, spread.max))
    return [spread.name, *values, ", ".join(nodes)]


def iterate_sections(table: PhaseTable) -> Iterator[list[list[str]]]:
    """Yield the rows of each section, with the heading first."""
    for heading, spreads in (
        (["Phase ends, ms", "Half", "90%", "All", "Last (steps)"], table.phases_ms),
        (["Worker, ms", "Median", "90%", "Highest", "Highest (steps)"], table.worker_times_ms),
        (["Per step", "Median", "90%", "Highest", "Highest"], table.usage_per_step),
    ):
        if spreads:
            has_step_counts = spreads is not table.usage_per_step
            yield [heading, *(_format_row(spread, has_step_counts) for spread in spreads)]


def describe_table(table: PhaseTable) -> str:
    clocks = "Some clocks were not compared, so their offsets shift the phases"
    if table.max_clock_error_ms is not None:
        clocks = (
            f"Clocks were corrected by up to {table.max_clock_correction_ms:.1f} ms, "
            f"with an error of at most {table.max_clock_error_ms:.1f} ms"
        )
    return (
        f"Medians over the last {table.step_count} steps, {table.first_step} to {table.last_step}. "
        f"A step took {table.step_time_ms:.1f} ms, and its phases count from the median worker's "
        f"start. {clocks}."
    )


def render_phases(table: PhaseTable) -> RenderableType:
    parts: list[RenderableType] = [render_text(describe_table(table))]
    for heading, *rows in iterate_sections(table):
        grid = Table(box=box.SIMPLE_HEAD, pad_edge=False)
        grid.add_column(heading[0], no_wrap=True)
        for name in heading[1:-1]:
            grid.add_column(name, justify="right", no_wrap=True)
        grid.add_column(heading[-1], overflow="fold")
        for row in rows:
            grid.add_row(*map(render_text, row))
        parts.append(grid)
    return Group(*parts)
