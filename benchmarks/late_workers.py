"""Measure what randomly late workers cost, against the same job without lateness.

All processes run on loopback in one site. A fault rule delays every datagram by half of the round
trip. The workers share one relay, unless `--set transport.host_relay=false` removes it.
"""

import argparse
import json
import tempfile
from pathlib import Path

from benchmarks import jobs
from benchmarks.step_times import WARMUP_STEP_COUNT, select_step_times, summarize_step_times
from ltps.logs.event_log import read_events

_SCRIPT = Path(__file__).with_name("sleeping_model.py")


def measure_job(arguments: argparse.Namespace, late_probability: float) -> dict[str, float]:
    script_arguments = (arguments.compute_ms, arguments.lateness_ms, late_probability)
    overrides = [
        f"job.script={_SCRIPT}",
        f"job.arguments={json.dumps(list(map(str, script_arguments)))}",
        f"job.step_count={arguments.step_count}",
        *arguments.set,
    ]
    fault_rule = f"{{delay_ms = {arguments.round_trip_ms / 2}}}"
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        job_path = directory / "benchmark-job.toml"
        job_path.write_text(
            f"[cluster]\nworker_count = {arguments.worker_count}\n"
            f"shard_count = {arguments.shard_count}\n"
        )
        with jobs.start_local_job(str(job_path), directory, overrides, fault_rule) as job:
            job.wait_for_success()
        events = list(read_events(directory))
    step_times = select_step_times(events)
    # The first steps include the start-up delays of the workers and of the link.
    steady_step_times = [
        {
            step - WARMUP_STEP_COUNT: time
            for step, time in times.items()
            if step >= WARMUP_STEP_COUNT
        }
        for times in step_times
    ]
    summary = summarize_step_times(steady_step_times)
    batch_count = arguments.worker_count * arguments.step_count
    return {
        **{name: summary[name] for name in ("mean_ms", "p50_ms", "p99_ms")},
        "skipped_batches": batch_count - sum(map(len, step_times)),
        "discarded_blocks": sum(
            event["block_count"] for event in events if event["event"] == "gradient_discarded"
        ),
    }


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.late_workers", description=__doc__)
    parser.add_argument("--worker-count", type=int, default=24)
    parser.add_argument("--shard-count", type=int, default=2)
    parser.add_argument("--step-count", type=int, default=150)
    parser.add_argument("--compute-ms", type=float, default=100)
    parser.add_argument("--round-trip-ms", type=float, default=30)
    parser.add_argument("--lateness-ms", type=float, default=60)
    parser.add_argument("--late-probability", type=float, default=0.02, help="per worker and step")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    means_ms = []
    for label, late_probability in ("on time", 0), ("late", arguments.late_probability):
        result = measure_job(arguments, late_probability)
        print(f"{label}:", *(f"{name}={value}" for name, value in result.items()), flush=True)
        means_ms.append(result["mean_ms"])
    print(f"slowdown: {means_ms[1] / means_ms[0] - 1:.1%}")


if __name__ == "__main__":
    main()
