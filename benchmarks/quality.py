"""Measure what packet loss costs in model quality, against lossless synchronous fp32 training.

Every run trains the `reference` job for the same number of steps, and is compared with the
lossless run that has the same seed, data and initial values. Each run is appended to quality.csv
in the output directory; runs that the file already has are not repeated.
"""

import argparse
import itertools
import math
import statistics
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from benchmarks import jobs
from benchmarks.quality_suite.runner import LONG_TIMEOUT_SETTINGS
from benchmarks.results import append_result, print_table, read_results
from benchmarks.scenarios import VARIANTS
from ltps.config.loading import load_config

JOB = "reference"
STEP_COUNT, SHORT_STEP_COUNT = 300, 240
SLICE_TOLERANCE = 0.01
"""The largest permitted increase of a slice's held-out loss, as a mean over the seeds."""
SLICES = ("rare", *(f"site:{site}" for site in "abc"), *(f"shard:{shard}" for shard in range(6)))
COLUMNS = ("scenario", "seed", "ndcg", "loss", *(f"loss/{name}" for name in SLICES))


class Scenario(NamedTuple):
    fault_rules: str = ""
    overrides: tuple[str, ...] = ()


# With long timeouts, the results do not depend on the speed or the load of the machine.
_COMMON = (f"job.step_count={STEP_COUNT}", *LONG_TIMEOUT_SETTINGS)
_EXACT = ("sync.staleness_bound=0", "sync.loss_limit=0")
_UNIFORM_LOSS = "{drop = 0.1}"
CALIBRATION_SCENARIOS = {
    "lossless": Scenario(overrides=_EXACT),
    "lossless-short": Scenario(overrides=(*_EXACT, f"job.step_count={SHORT_STEP_COUNT}")),
}
SCENARIOS = CALIBRATION_SCENARIOS | {
    "no-loss": Scenario(),
    "loss-10": Scenario(_UNIFORM_LOSS),
    "bursts-20": Scenario(
        "{drop = 0.02}, {drop = 0.184, start_s = 2, duration_s = 3, period_s = 20}"
    ),
    "shard-15": Scenario('{destination = "server:2", drop = 0.15}'),
    "site-25": Scenario('{source = "site:c", drop = 0.25}'),
    "pull-20": Scenario(
        '{source = "server", destination = "worker", drop = 0.2, duplicate = 0.2, '
        "duplicate_delay_ms = 500}"
    ),
    **{f"loss-10-{name}": Scenario(_UNIFORM_LOSS, settings) for name, settings in VARIANTS.items()},
}


def run_missing_scenarios(path: Path, names: Iterable[str], seeds: Iterable[int]) -> None:
    completed = {(row["scenario"], int(row["seed"])) for row in read_results(path)}
    for seed, name in itertools.product(seeds, names):
        if (name, seed) in completed:
            continue
        scenario = SCENARIOS[name]
        overrides = [f"job.seed={seed}", *_COMMON, *scenario.overrides]
        with tempfile.TemporaryDirectory() as directory_name:
            directory = Path(directory_name)
            with jobs.start_local_job(JOB, directory, overrides, scenario.fault_rules, seed) as job:
                job.wait_for_success()
            state = jobs.load_final_state(directory)
            metrics = jobs.evaluate_model(state, load_config(JOB, overrides))
        result = {"scenario": name, "seed": seed} | {key: metrics[key] for key in COLUMNS[2:]}
        append_result(path, COLUMNS, result)


class LosslessReference:
    """Converts a final held-out loss to steps; the loss is taken as linear in log(step count)."""

    def __init__(self, results: list[dict[str, str]]) -> None:
        self._by_seed = {row["seed"]: row for row in results if row["scenario"] == "lossless"}
        self._slope = statistics.mean(
            self.get_loss_increase(row) for row in results if row["scenario"] == "lossless-short"
        ) / math.log(STEP_COUNT / SHORT_STEP_COUNT)

    def get_loss_increase(self, result: dict[str, str], column: str = "loss") -> float:
        return float(result[column]) - float(self._by_seed[result["seed"]][column])

    def compute_step_ratio(self, result: dict[str, str]) -> float:
        """Return the steps that this run needs for the lossless run's loss, over STEP_COUNT."""
        return math.exp(self.get_loss_increase(result) / self._slope)


def print_summary(results: list[dict[str, str]]) -> None:
    reference = LosslessReference(results)
    rows = []
    for name in SCENARIOS:
        runs = [result for result in results if result["scenario"] == name]
        if name in CALIBRATION_SCENARIOS or not runs:
            continue
        extra = [100 * (reference.compute_step_ratio(run) - 1) for run in runs]
        increase, worst_slice = max(
            (statistics.mean(reference.get_loss_increase(run, f"loss/{key}") for run in runs), key)
            for key in SLICES
        )
        extra_text = f"{statistics.mean(extra):.1f} ({min(extra):.1f} to {max(extra):.1f})"
        verdict = "pass" if increase <= SLICE_TOLERANCE else "fail"
        rows.append((name, len(runs), extra_text, worst_slice, f"{increase:+.4f}", verdict))
    print_table(
        ("Scenario", "Seeds", "Extra steps, %", "Worst slice", "Its loss", "Tolerance"), rows
    )


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.quality", description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--seeds", nargs="*", type=int, default=range(5))
    parser.add_argument("--output-directory", type=Path, default=Path("runs/benchmarks"))
    arguments = parser.parse_args()
    path = arguments.output_directory / "quality.csv"
    for names in (CALIBRATION_SCENARIOS, arguments.scenarios):
        run_missing_scenarios(path, names, arguments.seeds)
    print_summary(read_results(path))


if __name__ == "__main__":
    main()
