"""Compare ltps with TCP and gloo under kernel packet loss and finite link queues. Requires root.

The systems run alternately. Each run is appended to compare.csv in the output directory; the
table and the plot cover all runs in that file.
"""

import argparse
import dataclasses
import itertools
import signal
import tempfile
from pathlib import Path

from benchmarks import quality
from benchmarks.cluster import run_system
from benchmarks.comparison_report import group_results, plot_comparison, print_comparison
from benchmarks.results import append_result, read_results
from benchmarks.scenarios import CONDITIONS, SYSTEMS, System

COLUMNS = (
    *("condition", "system", "seed", "step_count", "mean_ms", "p50_ms", "p99_ms", "max_ms"),
    *("inter_site_mb", "cpu_cores", "max_rss_mib", "deadline_misses", "retransmit_percent", "loss"),
    *("wait_mean_ms", "wait_p99_ms"),
)


def parse_system(text: str) -> tuple[str, System]:
    """Parse a key of SYSTEMS followed by additional arguments for its command."""
    name, *arguments = text.split()
    if name not in SYSTEMS:
        raise argparse.ArgumentTypeError(f"{name!r} is not one of {', '.join(SYSTEMS)}")
    system = SYSTEMS[name]
    return text, dataclasses.replace(system, arguments=(*system.arguments, *arguments))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.compare", description=__doc__)
    parser.add_argument(
        "--conditions", nargs="+", choices=CONDITIONS, default=["limited-bursts", "limited-10"]
    )
    parser.add_argument(
        "--systems",
        nargs="+",
        type=parse_system,
        default=list(map(parse_system, ("ltps", "tcp-paced", "tcp-default", "gloo"))),
        help=f"each one of {', '.join(SYSTEMS)}, optionally with arguments for its command, as in "
        "'ltps --set=sync.prefetch_depth=1'",
    )
    parser.add_argument("--seeds", nargs="*", type=int, default=[0, 1, 2], help="one run each")
    parser.add_argument("--job", default="reference")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--timeout-s", type=float, default=150, help="training time per run")
    parser.add_argument(
        "--no-calibration",
        action="store_true",
        help="omit time to quality and the lossless runs that it needs; implied by --job and --set",
    )
    parser.add_argument("--output-directory", type=Path, default=Path("runs/benchmarks"))
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Delete the namespaces on exit.
    results_path = arguments.output_directory / "compare.csv"
    for seed, condition, (label, system) in itertools.product(
        arguments.seeds, arguments.conditions, arguments.systems
    ):
        with tempfile.TemporaryDirectory() as directory:
            result = run_system(
                system,
                CONDITIONS[condition],
                arguments.job,
                [f"job.seed={seed}", *arguments.set],
                Path(directory),
                arguments.timeout_s,
            )
        append_result(
            results_path, COLUMNS, {"condition": condition, "system": label, "seed": seed, **result}
        )
    reference = None
    if arguments.job == quality.JOB and not arguments.set and not arguments.no_calibration:
        quality_path = arguments.output_directory / "quality.csv"
        quality.run_missing_scenarios(quality_path, quality.CALIBRATION_SCENARIOS, arguments.seeds)
        reference = quality.LosslessReference(read_results(quality_path))
    samples = group_results(read_results(results_path), reference)
    print_comparison(samples)
    plot_comparison(samples, results_path.with_suffix(".png"))


if __name__ == "__main__":
    main()
