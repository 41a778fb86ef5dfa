"""Combines the seeds of each case, decides whether it passes, and writes the result files."""

import contextlib
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.quality_suite.runner import RunOptions, RunResult
from benchmarks.quality_suite.task import OVERALL
from benchmarks.results import print_table

MAX_EXCESS = 0.02


@dataclass(frozen=True)
class CaseSummary:
    """A workload under a condition. An excess is ltps's metric over PyTorch's, minus 1."""

    workload: str
    condition: str
    pytorch_metric: float
    ltps_metric: float
    excess: float
    slice_excesses: dict[str, float]
    is_passed: bool
    results: list[RunResult]


def compute_means(results: Sequence[RunResult], key: str = OVERALL) -> tuple[float, float]:
    """Return the mean metrics of PyTorch and ltps. That of a job without a model is NaN."""
    return (
        statistics.fmean(result.pytorch_metrics[key] for result in results),
        statistics.fmean((result.ltps_metrics or {}).get(key, math.nan) for result in results),
    )


def compute_excess(results: Sequence[RunResult], key: str = OVERALL) -> float:
    pytorch_metric, ltps_metric = compute_means(results, key)
    return ltps_metric / pytorch_metric - 1


def summarize_cases(results: Iterable[RunResult]) -> list[CaseSummary]:
    groups = defaultdict(list)
    for result in sorted(results, key=lambda result: result.run.seed):
        groups[result.run.workload, result.run.condition].append(result)
    cases = []
    for key, group in sorted(groups.items()):
        excesses = {name: compute_excess(group, name) for name in group[0].pytorch_metrics}
        excess = excesses.pop(OVERALL)
        is_passed = excess <= MAX_EXCESS and not any(result.error for result in group)
        cases.append(CaseSummary(*key, *compute_means(group), excess, excesses, is_passed, group))
    return cases


def _format_row(case: CaseSummary) -> tuple[str, ...]:
    worst_slice = max(case.slice_excesses, key=case.slice_excesses.__getitem__, default=None)
    return (
        case.workload,
        case.condition,
        f"{case.pytorch_metric:.4g}",
        f"{case.ltps_metric:.4g}",
        f"{case.excess:+.1%}",
        " ".join(f"{100 * compute_excess([result]):+.1f}" for result in case.results),
        f"{worst_slice} {case.slice_excesses[worst_slice]:+.1%}" if worst_slice else "-",
        "pass" if case.is_passed else "FAIL",
    )


def write_summary(cases: Sequence[CaseSummary], options: RunOptions) -> Path:
    """Write results.json and results.md, and return the path of the latter."""
    document = {"settings": options.settings, "step_count": options.step_count, "cases": cases}
    json_path = options.output_directory / "results.json"
    json_path.write_bytes(msgspec.json.format(msgspec.json.encode(document)))
    markdown_path = json_path.with_suffix(".md")
    header = ("Workload", "Condition", "PyTorch", "ltps", "Excess", "By seed", "Worst slice")
    with markdown_path.open("w") as file, contextlib.redirect_stdout(file):
        print_table((*header, "Result"), map(_format_row, cases))
    return markdown_path
