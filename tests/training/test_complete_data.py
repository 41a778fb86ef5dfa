"""A job finishes only at the end of all data, and a mean has the values of all workers."""

import json
import re
import signal

import numpy as np
import pytest

from ltps.exchange.assignment import ExitCode
from tests.support.jobs import wait_until

# `weight[worker, sample]` is the number of times that the sample was trained.
HEADER = """
    import os, pathlib, time, torch, ltps

    index, state = ltps.torch.get_worker_index(), {"epoch": 0, "best": 9, "bad_count": 0}
    model = torch.nn.ParameterDict({"weight": torch.zeros(2, 30)})
    pause_path = pathlib.Path(__file__).with_name("paused")

    def add_gradient(sample):
        if (index, str(trainer.step_index)) == (0, os.environ.get("PAUSE_STEP")):
            pause_path.touch()
            time.sleep(600)
        (-model.weight[trainer.partition_index, sample]).backward()

    def train_samples(source):
        for sample in trainer.iterate_batches(source):
            add_gradient(sample)
            trainer.step()

    def validate(name="score"):
        if not trainer.is_skipping:
            model.eval().train()
            score = trainer.average_metrics({name: 1 - index})[name]
            os.write(1, f"mean={score}\\n".encode())

    optimizer = torch.optim.SGD(model.parameters(), lr=2)
    with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
"""
SETTINGS = {"transport.encoding": None}
BEST_SETTINGS = SETTINGS | {"checkpoint.best_metric": "score", "checkpoint.best_mode": "max"}
UNEVEN_LOOPS = {
    "after_loop": """
            train_samples(samples)
            validate()""",
    "last_iteration": """
            for sample in trainer.iterate_batches(samples):
                add_gradient(sample)
                trainer.step()
                if sample == samples[-1]:
                    validate()""",
    "break": """
            for count, sample in enumerate(trainer.iterate_batches(range(30))):
                if count == len(samples):
                    break
                add_gradient(sample)
                trainer.step()
            validate()""",
    "step_after_loop": """
            for count, sample in enumerate(trainer.iterate_batches(samples), 1):
                add_gradient(sample)
                if count % 2 == 0:
                    trainer.step()
            trainer.step()
            validate()""",
    "other_calls": """
            for sample in trainer.iterate_batches(samples):
                add_gradient(sample)
                trainer.step()
                trainer.average_metrics({"loss": 1})
            validate()""",
    "restored_copy": """
            train_samples(samples)
            values = model.weight.data.clone()
            validate()
            model.weight.data.copy_(values)""",
}
SELECTED_LOOPS = {
    "epoch_in_state": """
        while state["epoch"] < 6:
            train_samples(range(5 * state["epoch"], 5 * state["epoch"] + 5))
            state["epoch"] += 1""",
    "file_in_state": """
        files = [range(start, start + 5) for start in range(0, 30, 5)]
        for _ in files:
            train_samples(files[state["epoch"]])
            state["epoch"] += 1""",
    "early_stopping": """
        for epoch in range(6):
            train_samples(range(5 * epoch, 5 * epoch + 5))
            loss = trainer.average_metrics({"loss": -model.weight.sum()})["loss"]
            state["bad_count"] = 0 if loss < state["best"] else state["bad_count"] + 1
            state["best"] = min(state["best"], loss)
            if state["bad_count"] == 2:
                break""",
    "local_validation": """
        for epoch in range(6):
            train_samples(range(5 * epoch, 5 * epoch + 5))
            loss = -model.weight.sum().item()
            state["bad_count"] = 0 if loss < state["best"] else state["bad_count"] + 1
            state["best"] = min(state["best"], loss)
            if state["bad_count"] == 2:
                break""",
    "noisy_validation": """
        for epoch in range(6):
            train_samples(range(5 * epoch, 5 * epoch + 5))
            loss = [5, 6, 4, 3, 7, 1][int(model.weight.sum()) // 10 - 1]
            state["bad_count"] = 0 if loss < state["best"] else state["bad_count"] + 1
            state["best"] = min(state["best"], loss)
            if state["bad_count"] == 2:
                break""",
    "phases_by_step": """
        starts = iter(range(0, 30, 5))
        while trainer.step_index < 14:
            train_samples(range(start := next(starts), start + 5))
        for start in (15, 20, 25):
            train_samples(range(start, start + 5))""",
}


def write_uneven_job(jobs, loop, threshold):
    script = f"""{HEADER}
        samples = range(5 if index else 9)
        for epoch in range(3):{UNEVEN_LOOPS[loop]}
    """
    return jobs.write_job(script, BEST_SETTINGS | {"checkpoint.best_threshold": threshold})


def stop_at_step(jobs, job_file, step):
    job = jobs.start_job(job_file, environment={"PAUSE_STEP": str(step)})
    wait_until((jobs.directory / "paused").exists)
    job.process.send_signal(signal.SIGTERM)
    job.wait_for_exit(ExitCode.TERMINATED)
    assert job.read_events("checkpoint_saved")[-1]["step"] == step
    return job


def read_means(*launches):
    return [float(text) for job in launches for text in re.findall(r"mean=(.+)", job.read_output())]


def check_uneven_counts(job):
    assert job.load_model()["weight"].tolist() == [[3] * 9 + [0] * 21, [3] * 5 + [0] * 25]


@pytest.mark.parametrize("loop", UNEVEN_LOOPS)
def test_workers_with_uneven_partitions_get_the_mean_of_all(jobs, loop):
    job = jobs.run_job(write_uneven_job(jobs, loop, threshold=0.5))
    assert read_means(job) == [0.5] * 6
    check_uneven_counts(job)
    assert job.get_report()["verdict"]["level"] == "good"
    job.verify_logs()


def test_swapped_weights_with_uneven_partitions_get_the_mean_of_all(jobs):
    """`checkpoint.best_metric` is refused for such weights, so it is reported before them."""
    script = f"""{HEADER}
        for _ in trainer.iterate_batches([0]):
            trainer.minimize_loss(0 * model.weight.sum())
        trainer.average_metrics(dict(score=0))
        for epoch in range(3):
            train_samples(range(5 if index else 9))
            values = model.weight.data.clone()
            model.weight.data.zero_()
            validate("swapped_score")
            model.weight.data.copy_(values)
    """
    job = jobs.run_job(jobs.write_job(script, BEST_SETTINGS))
    assert read_means(job) == [0.5] * 6
    check_uneven_counts(job)
    assert job.get_report()["verdict"]["level"] == "good"
    job.verify_logs()


def test_epochs_of_one_loop_get_the_mean_of_all_and_the_longest_schedule(jobs):
    script = f"""{HEADER}
        samples = range(5 if index else 9)
        for count, sample in enumerate(trainer.iterate_batches(samples, epoch_count=2)):
            optimizer.param_groups[0]["lr"] = 2 * count
            add_gradient(sample)
            trainer.step()
            if sample == samples[-1]:
                validate()
    """
    job = jobs.run_job(jobs.write_job(script, SETTINGS))
    assert read_means(job) == [0.5] * 4
    assert job.load_model()["weight"][:, :5].tolist() == [[9, 11, 13, 15, 17]] * 2


def test_resume_returns_the_mean_that_another_worker_has_passed(jobs):
    script = f"""{HEADER}
        for epoch in range(2):
            train_samples(range(5))
            validate()
            if index == 0 and "PAUSE_STEP" in os.environ:
                pause_path.touch()
                time.sleep(600)
    """
    stop_at_step(jobs, job_file := jobs.write_job(script, SETTINGS), 5)
    assert read_means(jobs.run_job(job_file)) == [0.5] * 3


def test_value_of_one_worker_reaches_no_threshold(jobs):
    job = jobs.run_job(write_uneven_job(jobs, "after_loop", threshold=0.8), ExitCode.FAILED)
    score = json.loads((job.output_directory / "best/metrics.json").read_text())
    assert score == {"step": 9, "metrics": {"score": 0.5}}


@pytest.mark.parametrize(
    ("loop", "step"),
    [("after_loop", 16), ("last_iteration", 16), ("break", 16), ("step_after_loop", 9)],
)
def test_resume_repeats_a_validation_that_waited_for_a_longer_partition(jobs, loop, step):
    job_file = write_uneven_job(jobs, loop, threshold=0.5)
    stopped, resumed = stop_at_step(jobs, job_file, step), jobs.run_job(job_file)
    assert read_means(stopped, resumed) == [0.5] * 6
    check_uneven_counts(resumed)


def test_workers_that_validate_at_different_steps_reach_no_threshold(jobs):
    script = f"""{HEADER}
        for sample in trainer.iterate_batches(range(10), epoch_count=1):
            add_gradient(sample)
            trainer.step()
            if sample == 3 + index:
                validate()
    """
    job_file = jobs.write_job(script, BEST_SETTINGS | {"checkpoint.best_threshold": 0.8})
    job = jobs.run_job(job_file, ExitCode.FAILED)
    assert "the score of step 4 lacks the values of some workers" in job.read_output()


@pytest.mark.parametrize("loop", SELECTED_LOOPS)
def test_resume_reaches_its_position_although_the_script_selects_its_loops(jobs, loop):
    job_file = jobs.write_job(HEADER + SELECTED_LOOPS[loop], SETTINGS)
    stop_at_step(jobs, job_file, 25)
    assert np.array_equal(jobs.run_job(job_file).load_model()["weight"], np.ones((2, 30)))


def test_resume_that_cannot_reach_its_position_is_refused(jobs):
    script = f"""{HEADER}
        for start in range(0, 30, 5):
            if not trainer.is_skipping:
                train_samples(range(start, start + 5))
    """
    stop_at_step(jobs, job_file := jobs.write_job(script, SETTINGS), 12)
    job = jobs.run_job(job_file, ExitCode.INVALID_INPUT)
    assert "before it reached the data position of step 12" in job.read_output()
    assert not (job.output_directory / "model.safetensors").exists()


def test_job_waits_for_the_only_unfinished_worker_if_that_is_killed(jobs):
    script = f"""{HEADER.replace(", state=state", "")}
        def load_batch(partition, step):
            if step >= (5 if partition else 30):
                raise StopIteration
            return step

        for sample in trainer.iterate_batches(load_batch):
            if sample == 15 and not pause_path.exists():
                pause_path.touch()
                time.sleep(600)
            add_gradient(sample)
            trainer.step()
    """
    job = jobs.start_job(jobs.write_job(script, SETTINGS))
    wait_until((jobs.directory / "paused").exists)
    job.signal_node("worker:0")
    job.wait_for_exit()
    weights = job.load_model()["weight"][0]
    assert weights[-1] == weights.max() == 1
    assert 30 - weights.sum() == job.get_report()["skipped_batch_count"]
