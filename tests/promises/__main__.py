"""Runs the promise check on any cluster; see journal/promise-check.md."""

from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from tests.promises import record
from tests.promises.checks import PromiseChecker
from tests.promises.claims import CLAIMS_FILE_NAME, collect_claims, read_claims, write_claims
from tests.promises.history import NEVER
from tests.promises.same_data import find_skipped_batches

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command("collect")
def collect_logs(output_directory: Path, record_directory: Path) -> None:
    """On the coordinator's host, add what the logs and the report claim to the record."""
    record_directory.mkdir(parents=True, exist_ok=True)
    write_claims(record_directory, collect_claims(output_directory))


@app.command("check")
def check_record(
    directory: Path, max_line_count: Annotated[int, typer.Option(help="Per kind.")] = 10
) -> None:
    """Check the records of all hosts, anywhere below DIRECTORY. Exit with 1 on a violation."""
    for pattern in CLAIMS_FILE_NAME, "worker-*.record", "*.checkpoint":
        if not any(directory.rglob(pattern)):
            raise typer.BadParameter(f"{directory} has no file that matches {pattern}")
    claims = read_claims(next(directory.rglob(CLAIMS_FILE_NAME)))
    checker = PromiseChecker(directory, claims)
    violations, history = checker.find_violations(), checker.history
    times_ms = np.concatenate(list(checker.measure_step_times_ms().values()))
    ages = history.applied_steps - history.slot_versions[:, 1, None, None]
    age_counts = np.bincount(ages[(history.applied_steps != NEVER) & (ages >= 0)])
    miss_count = np.count_nonzero(times_ms > (checker.sync.step_deadline_ms or np.inf))
    print(
        f"{len(history.reads)} worker steps of {record.ROW_COUNT} elements, "
        f"{len(history.first_steps)} generations, {len(history.checkpoints)} checkpoints "
        f"up to step {history.checkpoints[-1].step}\n"
        f"applied elements by age: {age_counts.tolist()}\n"
        f"never applied in the worst site: {checker.delivery.measure_unapplied_fraction():.2%}\n"
        f"skipped batches by partition: {find_skipped_batches(history).sum(axis=0).tolist()}\n"
        f"step time in ms (median, p99, max): {np.percentile(times_ms, [50, 99, 100]).round()}\n"
        f"worker steps over the deadline: {miss_count}"
        f"; reported misses: {claims.report['deadline_miss_count']}\n"
        f"{len(violations)} violations"
    )
    for kind in dict.fromkeys(text.partition(":")[0] for text in violations):
        lines = [text for text in violations if text.startswith(f"{kind}:")]
        print(f"{len(lines)} x {kind}", *lines[:max_line_count], sep="\n  ")
    raise typer.Exit(bool(violations))


app()
