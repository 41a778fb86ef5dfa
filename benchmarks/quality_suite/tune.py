"""Tune the catalog's learning rates in single-process PyTorch. It starts no ltps job.

A local search on a factor-2 grid finds the rates with the best mean held-out metric among those
whose result is stable. The exit code is 1 if the catalog has other rates, or none are stable.
"""

import dataclasses
import functools
import math
import statistics
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from benchmarks.quality_suite import options
from benchmarks.quality_suite.catalog import DEFAULT_WORKER_COUNT, SEEDS, WORKLOADS
from benchmarks.quality_suite.reference import evaluate_model_file, train_reference
from benchmarks.quality_suite.task import OVERALL
from benchmarks.quality_suite.workload import Workload
from benchmarks.results import print_table

MAX_SENSITIVITY = 0.005
"""Rates are stable if no perturbation of the initial values moves the mean metric further."""
PERTURBATION_SEEDS = (100, 101, 102)
MIN_IMPROVEMENT = 0.001
"""The relative gain below which the search keeps its rates, so that it ends on a plateau."""
MAX_HALVING_COUNT = 4


class TuningResult(NamedTuple):
    workload: Workload
    metric: float
    sensitivity: float
    neighbor_metrics: list[float]


def list_neighbors(workload: Workload) -> Iterator[Workload]:
    for field in ("dense", "tables"):
        if getattr(workload, field):
            yield from (scale_rates(workload, factor, field) for factor in (0.5, 2))


def scale_rates(workload: Workload, factor: float, *fields: str) -> Workload:
    choices = {field: choice for field in fields if (choice := getattr(workload, field))}
    changes = {field: (name, rate * factor) for field, (name, rate) in choices.items()}
    return dataclasses.replace(workload, **changes)


def tune_workload(cache_directory: Path, workload: Workload) -> TuningResult:
    @functools.cache
    def measure_metric(candidate: Workload, perturbation_seed: int | None = None) -> float:
        paths = (
            train_reference(
                cache_directory, candidate, seed, DEFAULT_WORKER_COUNT, perturbation_seed
            )
            for seed in SEEDS
        )
        mean = statistics.fmean(evaluate_model_file(candidate, path)[OVERALL] for path in paths)
        return mean if math.isfinite(mean) else math.inf

    def measure_sensitivity(candidate: Workload) -> float:
        if math.isinf(metric := measure_metric(candidate)):
            return math.inf
        return max(abs(measure_metric(candidate, seed) / metric - 1) for seed in PERTURBATION_SEEDS)

    def is_stable(candidate: Workload) -> bool:
        return measure_sensitivity(candidate) <= MAX_SENSITIVITY

    for _ in range(MAX_HALVING_COUNT):
        if not is_stable(workload):
            workload = scale_rates(workload, 0.5, "dense", "tables")
    while True:
        limit = measure_metric(workload) * (1 - MIN_IMPROVEMENT)
        neighbors = list(list_neighbors(workload))
        improvements = (
            neighbor
            for neighbor in sorted(neighbors, key=measure_metric)
            if measure_metric(neighbor) < limit and is_stable(neighbor)
        )
        if not (best := next(improvements, None)):
            break
        workload = best
    metric, *neighbor_metrics = map(measure_metric, (workload, *neighbors))
    return TuningResult(workload, metric, measure_sensitivity(workload), neighbor_metrics)


def main() -> int:
    parser = options.build_parser("benchmarks.quality_suite.tune", __doc__)
    arguments = parser.parse_args()
    names = options.select_workloads(parser, arguments)
    with options.create_process_pool(min(arguments.core_count, len(names))) as pool:
        tune = functools.partial(tune_workload, arguments.cache_directory)
        results = list(pool.map(tune, [WORKLOADS[name] for name in names]))
    rows = []
    for name, (workload, metric, sensitivity, neighbor_metrics) in zip(names, results, strict=True):
        status = "ok" if workload == WORKLOADS[name] else "update the catalog"
        rows.append(
            (
                name,
                *(f"{item[1]:g}" if item else "-" for item in (workload.dense, workload.tables)),
                f"{metric:.4g}",
                ", ".join(f"{value / metric - 1:+.1%}" for value in neighbor_metrics),
                f"{sensitivity:.2%}",
                status if sensitivity <= MAX_SENSITIVITY else "unstable",
            )
        )
    header = ("Dense rate", "Table rate", "Metric", "Each rate halved, doubled", "Sensitivity")
    print_table(("Workload", *header, "Status"), rows)
    return int(any(row[-1] != "ok" for row in rows))


if __name__ == "__main__":
    sys.exit(main())
