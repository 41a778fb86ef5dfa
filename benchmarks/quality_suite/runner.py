"""Runs ltps jobs and their PyTorch references."""

import itertools
import json
import math
import resource
import shutil
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from concurrent.futures import as_completed
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from benchmarks import jobs
from benchmarks.quality_suite import lateness, reference
from benchmarks.quality_suite.catalog import CONDITIONS, WORKLOADS, build_workload
from benchmarks.quality_suite.options import create_process_pool
from benchmarks.quality_suite.task import SITES, Metrics
from benchmarks.quality_suite.workload import Workload

_LONG_DEADLINE = "sync.step_deadline_ms=10000"
LONG_TIMEOUT_SETTINGS = (_LONG_DEADLINE, "cluster.failure_timeout_s=60")
"""Keep a process that waits for a core from missing a deadline or counting as lost."""
JOB_TIMEOUT_S = 3600
_PROGRESS_NAME = "progress.bin"
_REPORT_KEYS = (
    "verdict",
    "step_time_ms",
    "shards",
    "skipped_batch_count",
    "gradient_discarded_fraction",
    "dense_staleness_counts",
    "row_staleness_counts",
    "inter_site_bytes_per_step",
    "fault_counts",
    "usage",
)


@dataclass(frozen=True)
class Run:
    workload: str
    condition: str
    seed: int


@dataclass(frozen=True)
class RunOptions:
    output_directory: Path
    cache_directory: Path
    settings: tuple[str, ...] = ()
    step_count: int | None = None
    """Replaces each workload's step count, for which its learning rates are tuned."""


@dataclass
class RunResult:
    run: Run
    pytorch_metrics: Metrics
    ltps_metrics: Metrics | None = None
    error: str | None = None
    """Why the job failed, a metric is not finite, or the verdict is not `good`."""
    cpu_s: float = 0.0
    report: dict[str, Any] = field(default_factory=dict)


def _write_job_file(path: Path, run: Run, workload: Workload, options: RunOptions) -> None:
    condition = CONDITIONS[run.condition]
    values = {
        "job.script": Path(__file__).resolve().with_name("train.py"),
        "job.arguments": [run.workload, run.condition, path.with_name(_PROGRESS_NAME)],
        "job.seed": run.seed,
        "job.step_count": workload.step_count,
        "cluster.worker_count": condition.worker_count,
        "cluster.shard_count": len(SITES),
        "cluster.sites": SITES,
        "transport.host_relay": condition.has_relays,
    }
    if initial_state := reference.train_initial_state(options.cache_directory, workload, run.seed):
        values["job.initial_state"] = initial_state
    with path.open("w", encoding="utf-8") as file:
        for key, value in values.items():
            print(key, "=", json.dumps(value, default=str, ensure_ascii=False), file=file)


def _get_cpu_s() -> float:
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)


def execute_run(run: Run, options: RunOptions) -> RunResult:
    """Train with PyTorch and with ltps. The job's directory is kept only after an error."""
    start_cpu_s = _get_cpu_s()
    condition = CONDITIONS[run.condition]
    workload = build_workload(run.workload, run.condition, options.step_count)
    reference_path = reference.train_reference(
        options.cache_directory, workload, run.seed, condition.worker_count
    )
    result = RunResult(run, reference.evaluate_model_file(workload, reference_path))
    prefix = f"{run.workload}-{run.condition}-{run.seed}-".replace(":", "-")
    directory = Path(tempfile.mkdtemp(prefix=prefix, dir=options.output_directory))
    job_file, job_directory = directory / "job.toml", directory / "output"
    job_directory.mkdir()
    _write_job_file(job_file, run, workload, options)
    settings = options.settings
    if condition.late_workers:
        lateness.create_progress_file(directory / _PROGRESS_NAME, condition.worker_count)
        # Each step beyond the lateness budget would wait for most of this deadline.
        settings = tuple(item for item in settings if item != _LONG_DEADLINE)
    try:
        with jobs.start_local_job(
            str(job_file), job_directory, settings, condition.fault_rules, run.seed
        ) as job:
            job.wait(JOB_TIMEOUT_S)
            job.wait_for_success()
    except (RuntimeError, subprocess.TimeoutExpired) as error:
        result.error = str(error)
    else:
        report = jobs.query_job("report", job_directory)
        result.report = {key: report[key] for key in _REPORT_KEYS}
        model_path = job_directory / "model.safetensors"
        metrics = reference.evaluate_model_file(workload, model_path)
        if all(map(math.isfinite, metrics.values())):
            result.ltps_metrics = metrics
        else:
            result.error = f"the metrics of {model_path} are {metrics}"
        if condition.late_workers:
            ratio = lateness.compute_late_ratio(directory / _PROGRESS_NAME)
            result.report["late_ratio"] = ratio
            if workload.needs_complete_steps:
                if ratio:
                    result.error = f"a step closed during {ratio:.1%} of the sleeps in {directory}"
            elif ratio < lateness.MIN_LATE_RATIOS[condition.late_workers]:
                result.error = f"only {ratio:.0%} of the sleeps in {directory} made a gradient late"
        if report["verdict"]["level"] != "good":
            result.error = f"the verdict of {job_directory} is {report['verdict']}"
    if not result.error:
        shutil.rmtree(directory)
    result.cpu_s = _get_cpu_s() - start_cpu_s
    return result


def select_part(runs: Iterable[Run], part_index: int, part_count: int) -> list[Run]:
    """Return every `part_count`-th run by descending cost, so that the parts are balanced."""

    def count_worker_steps(run: Run) -> int:
        return CONDITIONS[run.condition].worker_count * WORKLOADS[run.workload].step_count

    return sorted(runs, key=count_worker_steps, reverse=True)[part_index::part_count]


def execute_runs(runs: Iterable[Run], options: RunOptions, core_count: int) -> Iterator[RunResult]:
    """Yield results as they complete. Runs of one size execute together, the small ones first."""

    def get_core_count(run: Run) -> int:
        return CONDITIONS[run.condition].core_count

    for cores_per_run, group in itertools.groupby(sorted(runs, key=get_core_count), get_core_count):
        pool = create_process_pool(core_count // cores_per_run)
        try:
            for future in as_completed([pool.submit(execute_run, run, options) for run in group]):
                yield future.result()
        finally:
            pool.shutdown(cancel_futures=True)
