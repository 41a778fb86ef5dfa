"""Result files: CSV, with one appended row per run."""

import csv
import statistics
import sys
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path


def append_result(path: Path, columns: Sequence[str], result: Mapping[str, object]) -> None:
    """Append `result` to the file and print it."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a", newline="") as file:
        if file.tell() == 0:
            print(*columns, sep=",", file=file)
        for stream in (file, sys.stdout):
            csv.DictWriter(stream, columns, lineterminator="\n").writerow(result)
            stream.flush()


def read_results(path: Path) -> list[dict[str, str]]:
    if not path.exists():
        return []
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def format_median(values: Sequence[float], digit_count: int = 0) -> str:
    """Return "MEDIAN (MINIMUM to MAXIMUM)", or only the median if the range is empty."""
    if not values:
        return "-"
    median, low, high = (
        f"{function(values):.{digit_count}f}" for function in (statistics.median, min, max)
    )
    return median if low == high else f"{median} ({low} to {high})"


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print a Markdown table."""
    for row in (header, "-" * len(header), *rows):
        print("", *row, "", sep="|")
