"""Combines the seeds of each case, decides whether it passes, and writes the result files."""

import contextlib
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from benchmarks.quality_suite.catalog import HELD_OUT_WORKLOADS, MAIN_CONDITION, WORKLOADS
from benchmarks.quality_suite.runner import Run, RunResult
from benchmarks.quality_suite.task import OVERALL
from benchmarks.results import print_table

MAX_EXCESS = 0.02
RESULTS_NAME = "results.json"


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


@dataclass
class SuiteResults:
    """The content of RESULTS_NAME."""

    settings: tuple[str, ...]
    step_count: int | None
    selected_runs: list[Run]
    """The runs of all parts."""
    results: list[RunResult] = field(default_factory=list)

    def list_missing_runs(self) -> list[Run]:
        completed_runs = {result.run for result in self.results}
        return [run for run in self.selected_runs if run not in completed_runs]

    def summarize_complete_cases(self) -> list[CaseSummary]:
        incomplete = {(run.workload, run.condition) for run in self.list_missing_runs()}
        cases = summarize_cases(self.results)
        return [case for case in cases if (case.workload, case.condition) not in incomplete]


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


def _format_excess(excess: float) -> str:
    return "0.0%" if round(excess, 3) == 0 else f"{excess:+.1%}"


def _format_case_row(case: CaseSummary) -> tuple[str, ...]:
    worst_slice = max(case.slice_excesses, key=case.slice_excesses.__getitem__, default=None)
    return (
        case.workload,
        case.condition,
        f"{case.pytorch_metric:.4g}",
        f"{case.ltps_metric:.4g}",
        _format_excess(case.excess),
        " ".join(f"{100 * compute_excess([result]):+.1f}" for result in case.results),
        f"{worst_slice} {_format_excess(case.slice_excesses[worst_slice])}" if worst_slice else "-",
        "pass" if case.is_passed else "FAIL",
    )


def _format_workload_rows(cases: Sequence[CaseSummary]) -> Iterator[tuple[str, ...]]:
    """Yield the rows of the results table in docs/quality.md."""

    def format_result(case: CaseSummary) -> str:
        return _format_excess(case.excess) + ("" if case.is_passed else " (FAIL)")

    for name in WORKLOADS:
        by_condition = {case.condition: case for case in cases if case.workload == name}
        if not by_condition:
            continue
        main_case = by_condition.pop(MAIN_CONDITION, None)
        slice_excesses = main_case.slice_excesses.values() if main_case else ()
        yield (
            f"`{name}`" + (" (held out)" if name in HELD_OUT_WORKLOADS else ""),
            f"{main_case.pytorch_metric:.4g}" if main_case else "",
            format_result(main_case) if main_case else "",
            _format_excess(max(slice_excesses)) if slice_excesses else "",
            ", ".join(f"`{key}` {format_result(case)}" for key, case in by_condition.items()),
        )


def write_summary(suite: SuiteResults, output_directory: Path) -> Path:
    """Write RESULTS_NAME and results.md, and return the path of the latter."""
    json_path = output_directory / RESULTS_NAME
    json_path.write_bytes(msgspec.json.format(msgspec.json.encode(suite)))
    cases, markdown_path = suite.summarize_complete_cases(), json_path.with_suffix(".md")
    with markdown_path.open("w") as file, contextlib.redirect_stdout(file):
        header = ("PyTorch", "ltps", "Excess", "By seed", "Worst slice", "Result")
        print_table(("Workload", "Condition", *header), map(_format_case_row, cases))
        print()
        header = ("PyTorch's metric", f"Excess at `{MAIN_CONDITION}`", "Its worst slice")
        print_table(("Workload", *header, "Other conditions"), _format_workload_rows(cases))
    return markdown_path


def report_results(suite: SuiteResults, output_directory: Path) -> bool:
    """Write and print the summary. Return whether every run and every complete case passed."""
    cases = suite.summarize_complete_cases()
    passed_count = sum(case.is_passed for case in cases)
    error_count = sum(result.error is not None for result in suite.results)
    print(write_summary(suite, output_directory).read_text())
    print(
        f"{passed_count} of {len(cases)} complete cases passed.",
        f"{len(suite.results)} of {len(suite.selected_runs)} runs, {error_count} with an error,",
        f"took {sum(result.cpu_s for result in suite.results) / 3600:.2f} core-hours.",
    )
    return passed_count == len(cases) and not error_count
