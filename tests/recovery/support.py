"""Settings and checks that the recovery tests share."""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from ltps.exchange.assignment import ExitCode
from ltps.logs.event_log import Record
from tests.recovery import workload
from tests.support.jobs import Job, JobRunner, Settings, run_ltps, wait_until

WORKER_COUNT = SHARD_COUNT = 3
SITES = ["a", "b", "c"]
SETTINGS = {
    "cluster.worker_count": WORKER_COUNT,
    "cluster.shard_count": SHARD_COUNT,
    "cluster.sites": SITES,
    "checkpoint.interval_s": 1,
}
ROLLBACKS = {"checkpoint.rewind": False}
EXACT = {"sync.staleness_bound": 0, "sync.loss_limit": 0, "transport.encoding": "fp32"}


def write_job(jobs: JobRunner, settings: Settings | None = None) -> Path:
    """Write a job that runs until it is stopped, unless `settings` has a step count."""
    return jobs.write_job(Path(workload.__file__), {**SETTINGS, **(settings or {})})


def wait_for_next_event(job: Job, event: str, since: float | None = None, **fields) -> Record:
    start = since or time.time()
    return job.wait_for_event(event, lambda record: record["time"] > start, **fields)


def wait_for_next_checkpoint(job: Job) -> Record:
    """Wait for a checkpoint that is announced after this call, which shows that steps complete."""
    started = wait_for_next_event(job, "checkpoint_started")
    return wait_for_next_event(job, "checkpoint_saved", started["time"])


def wait_for_working_servers(job: Job) -> None:
    """Wait for a checkpoint, and until each server has work: only then its loss ends a generation.

    A server whose restart backoff outlasts the recovery gets its work back by a placement change.
    """
    start = time.time()
    wait_for_next_checkpoint(job)
    for index in range(SHARD_COUNT):
        wait_for_next_event(job, "step_closed", start, node=f"server:{index}")


def stop_job(job: Job) -> Record:
    job.process.send_signal(signal.SIGTERM)
    job.wait_for_exit(ExitCode.TERMINATED)
    return job.read_events("job_ended")[-1]


def get_data_directory(job: Job, node: str) -> Path:
    return Path(job.get_process(node)["data_directory"])


def find_replicas(directory: Path, saved: Record, part: str) -> list[Path]:
    name = f"generation-{saved['generation']}-step-{saved['step']}"
    return sorted(directory.rglob(f"server-*/checkpoints/{name}/{part}.safetensors"))


def assert_no_saved_step_lost(job: Job) -> None:
    saved_step = 0
    for record in job.read_events():
        if record["event"] == "checkpoint_saved":
            saved_step = record["step"]
        elif record["event"] == "generation_started":
            assert record["first_step"] >= saved_step
    job.verify_logs()


def assert_states_match_reference(job: Job, shard_count: int = SHARD_COUNT) -> None:
    """Compare each stored and restored shard of an EXACT job with a single-process run."""
    actual = [
        (record["step"], int(record["part"].removeprefix("shard-")), record["checksum"])
        for record in job.read_events("part_stored")
        if record["part"] != "workers"
    ]
    actual += [
        (record["step"], record["shard"], record["checksum"])
        for record in job.read_events("shard_restored")
        if record["checksum"]
    ]
    steps = {step for step, _, _ in actual}
    sites = job.read_events("job_started")[-1]["config"]["cluster"]["sites"]
    expected = workload.compute_reference_checksums(steps, WORKER_COUNT, shard_count, len(sites))
    assert [entry for entry in actual if entry[2] != expected[entry[:2]]] == []
    assert_no_saved_step_lost(job)


def set_faults(jobs: JobRunner, job: Job, rules: list[Settings]) -> None:
    run_ltps("faults", job.output_directory, jobs.write_faults(rules))


def isolate(selector: str) -> list[Settings]:
    """Return the fault rules that drop all traffic from and to `selector`."""
    return [{"source": selector, "drop": 1.0}, {"destination": selector, "drop": 1.0}]


def wait_for_generation(job: Job, shard_servers: set[int], since: float) -> Record:
    """Wait for a generation whose shards are on exactly `shard_servers`, and for its checkpoint.

    In a rewind, a restarted server gets its shard back from the standby by a handover.
    """

    def find_placement(started: Record) -> Record | None:
        changes = job.read_events("placement_changed", generation=started["generation"])
        records = [started, *(changes if started["is_rewind"] else [])]
        return next((item for item in records if set(item["shard_servers"]) == shard_servers), None)

    started = job.wait_for_event(
        "generation_started", lambda record: record["time"] > since and find_placement(record)
    )
    wait_for_next_event(job, "checkpoint_saved", find_placement(started)["time"])
    return started


def wait_for_placement(job: Job, shard_servers: set[int], since: float) -> Record:
    """Wait for a handover that leaves the shards on exactly `shard_servers`, and a checkpoint."""
    changed = job.wait_for_event(
        "placement_changed",
        lambda record: record["time"] > since and set(record["shard_servers"]) == shard_servers,
    )
    wait_for_next_event(job, "checkpoint_saved", changed["time"])
    return changed


def start_holdable_job(jobs: JobRunner, settings: Settings | None = None) -> Job:
    environment = {"HOLD_DIRECTORY": str(jobs.directory)}
    return jobs.start_job(write_job(jobs, settings), environment=environment)


@contextlib.contextmanager
def hold_worker(jobs: JobRunner, job: Job, index: int) -> Iterator[None]:
    """Keep a worker between two batches, since the loss of a partly sent one starts a generation.

    `job` is from `start_holdable_job`. A successor declares the model only after the block.
    """
    (path := jobs.directory / f"hold-{index}").touch()
    step = int(wait_until(path.read_text))
    job.wait_for_event("step_closed", hop="aggregator", site=SITES[index], step=step - 1)
    yield
    path.unlink()


@contextlib.contextmanager
def throttle_process(pid: int, factor: float, period_s: float = 0.05) -> Iterator[None]:
    """Let the process run for only `1 / factor` of each period, as a CPU quota does."""
    is_done = threading.Event()

    def send_signals() -> None:
        with contextlib.suppress(ProcessLookupError):
            while not is_done.wait(period_s / factor):
                os.kill(pid, signal.SIGSTOP)
                time.sleep(period_s - period_s / factor)
                os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()
