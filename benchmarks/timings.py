"""Time `ltps run` on loopback for several kinds of models, from start-up to export."""

import argparse
import json
import math
import statistics
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

from benchmarks import jobs
from benchmarks.results import append_result
from benchmarks.step_times import select_step_times, summarize_step_times
from ltps.logs.event_log import read_events
from ltps.workloads import train

_DENSE_SCRIPT = Path(__file__).with_name("dense_model.py")
_TABLES_SCRIPT = Path(__file__).with_name("many_tables.py")
_RANKER_SCRIPT = Path(train.__file__)
MODELS = {
    "tiny": (_DENSE_SCRIPT, ["8", "1"], 500),
    **{f"dense-{count}m": (_DENSE_SCRIPT, ["1000", str(count)], 20) for count in (8, 12, 16, 25)},
    "ranker": (_RANKER_SCRIPT, ["reference"], 60),
    "ranker-on-demand": (_RANKER_SCRIPT, ["reference", "--no-prefetch"], 60),
    "ranker-dynamic": (_RANKER_SCRIPT, ["reference", "--dynamic-table"], 60),
    "28-tables": (_TABLES_SCRIPT, ["--get-ids"], 100),
    "28-tables-on-demand": (_TABLES_SCRIPT, [], 100),
}
"""The script, its arguments and the step count."""
COLUMNS = (
    *("model", "step_count", "mean_ms", "p50_ms", "p99_ms", "max_ms", "wait_ms"),
    *("start_s", "checkpoint_s", "resume_s", "export_s", "worker_peak_mib"),
)
_JOB_FILE = '[cluster]\nworker_count = 12\nshard_count = 6\nsites = ["a", "b", "c"]\n'


def run_job(
    directory: Path, model: str, step_count: int, settings: Sequence[str] = ()
) -> tuple[float, list[dict]]:
    """Return the seconds from the command to the first applied step, and the run's events."""
    script, arguments, _ = MODELS[model]
    job_path = directory / "benchmark-job.toml"
    job_path.write_text(_JOB_FILE)
    overrides = [
        f"job.script={script}",
        f"job.arguments={json.dumps(arguments)}",
        f"job.step_count={step_count}",
        *settings,
    ]
    start_time = time.time()
    with jobs.start_local_job(str(job_path), directory, overrides) as job:
        job.wait_for_success()
    events = [event for event in read_events(directory) if event["time"] > start_time]
    first_step_time = min(
        event["time"]
        for event in events
        if event["event"] == "step_closed" and event["hop"] == "shard"
    )
    return first_step_time - start_time, events


def measure_model(directory: Path, model: str, settings: Sequence[str] = ()) -> dict[str, float]:
    step_count = MODELS[model][2]
    start_s, events = run_job(directory, model, step_count, settings)
    resume_s, _ = run_job(directory, model, step_count + 2, settings)
    export_start_time = time.monotonic()
    command = [*jobs.LTPS_COMMAND, "export", directory, directory / "export.safetensors"]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    export_s = time.monotonic() - export_start_time

    def get_median(tag: str, field: str) -> float:
        return statistics.median(event[field] for event in events if event["event"] == tag)

    metrics = [event["values"] for event in events if event["event"] == "metrics"]
    peak_rss_kib = max((values.get("peak_rss_kib", 0) for values in metrics), default=0)
    return summarize_step_times(select_step_times(events)) | {
        "wait_ms": round(get_median("worker_step", "wait_ms"), 1),
        "start_s": round(start_s, 1),
        "checkpoint_s": round(get_median("checkpoint_saved", "duration_s"), 2),
        "resume_s": round(resume_s, 1),
        "export_s": round(export_s, 1),
        "worker_peak_mib": round(peak_rss_kib / 1024) or math.nan,
    }


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.timings", description=__doc__)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=list(MODELS))
    parser.add_argument("--output-directory", type=Path, default=Path("runs/benchmarks"))
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    print(*COLUMNS, sep=",")
    for model in arguments.models:
        with tempfile.TemporaryDirectory() as directory:
            result = {"model": model, **measure_model(Path(directory), model, arguments.set)}
        append_result(arguments.output_directory / "timings.csv", COLUMNS, result)


if __name__ == "__main__":
    main()
