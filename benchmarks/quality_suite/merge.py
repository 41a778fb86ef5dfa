"""Merge the results of the parts of one suite (`--part-index` and `--part-count`).

The exit code is 1 if a case fails, or if no part has the result of a selected run.
"""

import argparse
import dataclasses
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import msgspec

from benchmarks.quality_suite.summary import RESULTS_NAME, SuiteResults, report_results


def merge_parts(directories: Sequence[Path]) -> SuiteResults:
    """Raises ValueError if the parts have different options, or two of them have the same run."""
    parts = [
        msgspec.json.decode((directory / RESULTS_NAME).read_bytes(), type=SuiteResults)
        for directory in directories
    ]
    suite = dataclasses.replace(parts[0], results=[r for part in parts for r in part.results])
    for directory, part in zip(directories, parts, strict=True):
        if dataclasses.replace(part, results=suite.results) != suite:
            raise ValueError(f"{directory} has other settings or runs than {directories[0]}")
    for run, count in Counter(result.run for result in suite.results).items():
        if count > 1:
            raise ValueError(f"{count} parts have a result of {run}")
    return suite


def main(argv: Sequence[str] | None = None) -> int:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.quality_suite.merge", description=__doc__
    )
    parser.add_argument("directories", nargs="+", type=Path, help="the parts' output directories")
    parser.add_argument("--output-directory", type=Path, default=Path("runs/quality-merged"))
    arguments = parser.parse_args(argv)
    try:
        suite = merge_parts(arguments.directories)
    except (OSError, ValueError) as error:
        parser.error(str(error))
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    is_passed = report_results(suite, arguments.output_directory)
    for run in suite.list_missing_runs():
        print(f"no part has a result of {run}", file=sys.stderr)
    return int(not is_passed or bool(suite.list_missing_runs()))


if __name__ == "__main__":
    sys.exit(main())
