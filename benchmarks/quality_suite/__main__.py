"""Compare real ltps runs with single-process PyTorch on the same batches.

The exit code is 1 if a job fails, if its verdict is not `good`, or if a mean held-out metric
exceeds PyTorch's by more than 2%.
"""

import argparse
import sys
from pathlib import Path

from benchmarks.quality_suite import options, summary
from benchmarks.quality_suite.catalog import CONDITIONS, SEEDS, match_name
from benchmarks.quality_suite.runner import (
    LONG_TIMEOUT_SETTINGS,
    Run,
    RunOptions,
    execute_runs,
    select_part,
)


def build_parser() -> argparse.ArgumentParser:
    parser = options.build_parser("benchmarks.quality_suite", __doc__)
    parser.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=list(CONDITIONS))
    parser.add_argument(
        "--all-pairs",
        action="store_true",
        help="run each selected workload under each selected condition, not only the listed pairs",
    )
    parser.add_argument("--seeds", nargs="+", type=int, default=SEEDS)
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument(
        "--long-timeouts",
        action="store_true",
        help=f"for a loaded machine: set {' and '.join(LONG_TIMEOUT_SETTINGS)}",
    )
    parser.add_argument("--step-count", type=int, help="replace all step counts, for a smoke test")
    parser.add_argument("--part-count", type=int, default=1, help="divide the runs among machines")
    parser.add_argument("--part-index", type=int, default=0, help="the part to execute, from 0")
    parser.add_argument("--output-directory", type=Path, default=Path("runs/quality"))
    return parser


def main() -> int:
    parser = build_parser()
    arguments = parser.parse_args()
    if not 0 <= arguments.part_index < arguments.part_count:
        parser.error(
            f"--part-index must be at least 0 and below --part-count {arguments.part_count}"
        )
    workload_names = options.select_workloads(parser, arguments)
    runs = [
        Run(workload, condition, seed)
        for condition in arguments.conditions
        for workload in workload_names
        if arguments.all_pairs or match_name(workload, CONDITIONS[condition].workload_patterns)
        for seed in arguments.seeds
    ]
    if not runs:
        parser.error("no selected condition lists a selected workload; add --all-pairs")
    settings = (*(LONG_TIMEOUT_SETTINGS if arguments.long_timeouts else ()), *arguments.settings)
    run_options = RunOptions(
        arguments.output_directory, arguments.cache_directory, settings, arguments.step_count
    )
    suite = summary.SuiteResults(settings, arguments.step_count, runs)
    part = select_part(runs, arguments.part_index, arguments.part_count)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    summary.write_summary(suite, arguments.output_directory)
    for result in execute_runs(part, run_options, arguments.core_count):
        suite.results.append(result)
        run = result.run
        print(
            f"[{len(suite.results)}/{len(part)}] {run.workload} {run.condition} seed {run.seed}:",
            f"{summary.compute_excess([result]):+.2%}, {result.cpu_s:.0f} CPU seconds",
            result.error or "",
            file=sys.stderr,
        )
        summary.write_summary(suite, arguments.output_directory)
    return int(not summary.report_results(suite, arguments.output_directory))


if __name__ == "__main__":
    sys.exit(main())
