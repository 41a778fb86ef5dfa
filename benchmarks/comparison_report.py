"""The table and the plot of `benchmarks.compare`."""

import statistics
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure

from benchmarks.quality import STEP_COUNT, LosslessReference
from benchmarks.results import format_median, print_table

Samples = dict[tuple[str, str], dict[str, list[float]]]
"""The values of all runs, by (condition, system) and by column."""

_TABLE_COLUMNS = {
    "time_to_quality_s": "Time to quality, s",
    "extra_step_percent": "Extra steps, %",
    "mean_ms": "Mean step, ms",
    "p50_ms": "p50",
    "p99_ms": "p99",
    "max_ms": "Maximum",
    "wait_mean_ms": "Mean wait, ms",
    "wait_p99_ms": "p99 wait",
    "deadline_misses": "Deadline misses",
    "inter_site_mb": "Inter-site MB per step",
    "cpu_cores": "Cores",
    "step_cpu_ms": "CPU ms per step",
    "max_rss_mib": "Largest process, MiB",
}
_COLUMNS_WITH_RANGE = ("time_to_quality_s", "mean_ms", "p99_ms", "deadline_misses")


def group_results(results: list[dict[str, str]], reference: LosslessReference | None) -> Samples:
    """A run that timed out takes its step count from the same system's finished runs, if any.

    This is exact for the peers, whose updates do not depend on the network.
    """
    samples: Samples = defaultdict(lambda: defaultdict(list))
    for result in results:
        values = {key: float(result[key]) for key in _TABLE_COLUMNS if result.get(key)}
        if "cpu_cores" in values and "mean_ms" in values:
            values["step_cpu_ms"] = values["cpu_cores"] * values["mean_ms"]
        if reference and result["mean_ms"]:
            finished = [run for run in results if run["system"] == result["system"] and run["loss"]]
            ratios = list(
                map(reference.compute_step_ratio, [result] if result["loss"] else finished)
            )
            ratio = statistics.mean(ratios or [1])
            values["extra_step_percent"] = 100 * (ratio - 1)
            values["time_to_quality_s"] = ratio * STEP_COUNT * values["mean_ms"] / 1000
        for key, value in values.items():
            samples[result["condition"], result["system"]][key].append(value)
    return dict(sorted(samples.items(), key=lambda item: item[0][0]))


def print_comparison(samples: Samples) -> None:
    def format_cell(key: str, values: list[float]) -> str:
        has_range = key in _COLUMNS_WITH_RANGE or not values
        return format_median(values if has_range else [statistics.median(values)])

    rows = [
        (*names, *(format_cell(key, columns[key]) for key in _TABLE_COLUMNS))
        for names, columns in samples.items()
    ]
    print_table(("Condition", "System", *_TABLE_COLUMNS.values()), rows)


def plot_comparison(samples: Samples, path: Path) -> None:
    """Plot the medians as bars and each run as a point."""
    figure = Figure(figsize=(13, 1 + 0.3 * len(samples)), layout="constrained")
    titles = {key: _TABLE_COLUMNS[key] for key in ("time_to_quality_s", "inter_site_mb")}
    titles["p99_ms"] = "p99 step time, ms"
    all_axes = figure.subplots(1, len(titles), sharey=True)
    for axes, (key, title) in zip(all_axes, titles.items(), strict=True):
        for index, ((_, system), columns) in enumerate(samples.items()):
            if values := columns[key]:
                color = "tab:blue" if system.startswith("ltps") else "tab:gray"
                axes.barh(index, statistics.median(values), color=color)
                axes.plot(values, [index] * len(values), "k.", markersize=3)
                axes.text(max(values), index, f" {statistics.median(values):.0f}", va="center")
        axes.set(title=title)
        axes.margins(x=0.15, y=0.01)
    all_axes[0].set_yticks(range(len(samples)), [": ".join(names) for names in samples])
    all_axes[0].invert_yaxis()
    figure.savefig(path, dpi=80)
