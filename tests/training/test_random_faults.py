"""A fault costs only time: the export equals that of the same job without the fault.

To run other seeds: `FAULT_SEEDS="$(seq 100 399)" pytest tests/training/test_random_faults.py -n 4`.
"""

import dataclasses
import json
import os
import random
import signal
import time

import numpy as np
import pytest

from ltps.exchange.assignment import ExitCode
from tests.support.jobs import wait_until
from tests.training.scripts import drawn_loop
from tests.training.scripts.drawn_loop import Loop
from tests.training.settings import EXACT_MODE

SEEDS = [int(seed) for seed in os.getenv("FAULT_SEEDS", "0 1 2 3 4 5 6 7").split()]
FAULT_KINDS = 2 * ["kill_worker"] + ["pause_worker", "evict_worker", "kill_server", "stop_signal"]


@dataclasses.dataclass(frozen=True)
class Fault:
    kind: str
    step: int
    location: str = "before_step"
    worker_index: int = 1


def draw_loop(generator):
    source, batches_per_step = generator.choice(drawn_loop.SOURCES), generator.choice([1, 1, 2, 3])
    batches_per_step = 1 if source == "function" else batches_per_step
    is_uneven, step_count = generator.random() < 0.3, generator.randint(6, 12)
    has_epochs = source != "function" and not is_uneven
    schedule = generator.choice(drawn_loop.STEP_SCHEDULES + drawn_loop.EPOCH_SCHEDULES * has_epochs)
    validations = ["after_loop", "around_loop"] + [None, None, "in_loop"] * (schedule != "plateau")
    ending = generator.choice(3 * ["end_of_data"] + ["islice", "break_by_index", "break_by_step"])
    return Loop(
        source,
        [
            batches_per_step * (step_count + is_uneven * generator.randint(0, 4))
            for _ in range(generator.randint(2, 3))
        ],
        ending,
        has_index=batches_per_step > 1 or ending == "break_by_index" or generator.random() < 0.3,
        batches_per_step=batches_per_step,
        validation=generator.choice(validations),
        schedule=schedule,
        has_state=generator.random() < 0.4,
        has_batch_norm=generator.random() < 0.4,
        has_dropout=generator.random() < 0.3,
    )


def draw_fault(generator, loop):
    step_count = drawn_loop.EPOCH_COUNT * (min(loop.batch_counts) // loop.batches_per_step - 1)
    has_validation = loop.validation == "in_loop" or (loop.validation and loop.source != "function")
    location = generator.choice(
        ["before_step", "after_step"] + ["validation"] * bool(has_validation)
    )
    return Fault(
        generator.choice(FAULT_KINDS),
        generator.randrange(step_count - 5 * (location == "validation")),
        location,
        generator.randrange(len(loop.batch_counts)),
    )


def write_loop_job(jobs, loop, faults, name):
    records = [dataclasses.asdict(fault) | {"directory": str(jobs.directory)} for fault in faults]
    settings = {
        **EXACT_MODE,
        "job.arguments": [json.dumps(dataclasses.asdict(loop)), json.dumps(records)],
        "cluster.worker_count": len(loop.batch_counts),
        "checkpoint.interval_s": 0.2,
    }
    if faults:
        settings["cluster.failure_timeout_s"] = 3
    return jobs.write_job(drawn_loop.PATH, settings, name)


def inject_fault(job, fault):
    worker, start_time = f"worker:{fault.worker_index}", time.time()
    if fault.kind == "stop_signal":
        job.process.terminate()
    elif fault.kind.startswith("kill"):
        job.signal_node(worker if fault.kind == "kill_worker" else f"server:{fault.step % 2}")
    else:
        pid = job.signal_node(worker, signal.SIGSTOP)
        if fault.kind == "evict_worker":
            job.wait_for_event("node_lost", lambda event: event["time"] > start_time, name=worker)
        time.sleep(1)
        os.kill(pid, signal.SIGCONT)


def run_job_with_fault(jobs, loop, fault, has_rewinds):
    job_file = write_loop_job(jobs, loop, [fault], "job")
    job = jobs.start_job(job_file, overrides={"checkpoint.rewind": has_rewinds})
    path = jobs.directory / "fault-0.due"
    wait_until(lambda: path.exists() or job.process.poll() is not None)
    assert path.exists(), job.read_output()
    inject_fault(job, fault)
    if fault.kind == "stop_signal" and fault.location == "validation":
        job.wait_for_event("job_ended")  # As in a long validation.
    path.with_suffix(".injected").touch()
    if job.wait_for_exit(None) == ExitCode.TERMINATED and fault.kind == "stop_signal":
        job = jobs.start_job(job_file)
    job.wait_for_exit()
    return job


def assert_fault_costs_only_time(jobs, loop, fault, has_rewinds=False):
    print(loop, fault, sep="\n")
    reference_file = write_loop_job(jobs, loop, [], "reference")
    expected = jobs.run_job(reference_file, output_name="reference").load_model()
    job = run_job_with_fault(jobs, loop, fault, has_rewinds)
    actual, report = job.load_model(), job.get_report()
    missing = (expected["counts.weight"] - actual["counts.weight"]).round(3)
    missing_counts = missing.reshape(len(loop.batch_counts), -1).sum(1) / drawn_loop.BATCH_SIZE
    assert set(missing.ravel()) <= {0, 1}
    assert missing_counts.tolist() == [
        item["skipped_count"] for item in report["partition_batches"]
    ]
    if missing.any():
        assert fault.kind in ("kill_worker", "evict_worker") and loop.source == "function"
        assert not (loop.has_state or loop.has_batch_norm or loop.has_index or loop.has_dropout)
    else:
        for name, values in expected.items():
            np.testing.assert_allclose(actual[name], values, rtol=1e-4, atol=1e-5, err_msg=name)
    job.verify_logs()
    return job


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("has_rewinds", [False, True])
def test_random_fault_in_a_random_loop(jobs, seed, has_rewinds):
    generator = random.Random(seed)
    loop = draw_loop(generator)
    assert_fault_costs_only_time(jobs, loop, draw_fault(generator, loop), has_rewinds)


def test_worker_that_is_killed_in_a_validation_repeats_it(jobs):
    options = {"validation": "around_loop", "schedule": "plateau", "has_batch_norm": True}
    loop = Loop("shuffled", [24] * 3, "break_by_index", True, 3, has_state=True, **options)
    job = assert_fault_costs_only_time(jobs, loop, Fault("kill_worker", 10, "validation", 0))
    assert job.read_events("generation_started")[1]["reason"] == "lost worker:0"


def test_stateless_worker_rejoins_without_a_rollback(jobs):
    loop = Loop("function", [30] * 2, schedule="trainer")
    job = assert_fault_costs_only_time(jobs, loop, Fault("kill_worker", 10))
    assert len(job.read_events("generation_started")) == 1


@pytest.mark.parametrize("has_rewinds", [False, True])
def test_worker_that_draws_random_numbers_does_not_repeat_them(jobs, has_rewinds):
    loop = Loop("function", [8] * 2, has_dropout=True)
    assert_fault_costs_only_time(jobs, loop, Fault("kill_worker", 10), has_rewinds)


def test_first_edit_during_an_absence_rolls_back_and_counts_only_the_remaining_skips(jobs):
    loop = Loop("function", [6] * 2, schedule="edit")
    assert_fault_costs_only_time(jobs, loop, Fault("evict_worker", 2, "after_step", 0))


def test_validation_after_an_undone_step_takes_no_part_in_the_new_generation(jobs):
    loop = Loop("list", [7] * 3, "break_by_index", True, validation="after_loop", has_state=True)
    assert_fault_costs_only_time(jobs, loop, Fault("kill_worker", 5))
