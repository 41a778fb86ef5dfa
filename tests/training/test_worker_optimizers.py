"""Optimizers that the workers run match single-process PyTorch, through failures and resumes."""

import copy
import itertools
import json
import runpy

import numpy as np
import pytest
import torch
from safetensors.torch import load_file
from torch.testing import assert_close

from ltps.checkpoint.export import find_newest_checkpoint
from ltps.exchange.assignment import ExitCode
from tests.support.jobs import run_ltps
from tests.support.scripts import wait_while_running, write_job
from tests.training.scripts import optimizer_cases as cases
from tests.training.settings import EXACT_MODE


def train_reference(*step_counts):
    """Each count is a job, which starts its schedule and its data from step 0."""
    model, optimizers, [scheduler] = cases.build_training(seed=0)
    for step_count in step_counts:
        scheduler.optimizer.param_groups[0]["lr"] = 0.01
        for step in range(step_count):
            model.zero_grad()
            model(cases.generate_global_batch(step), step).backward()
            for optimizer_or_scheduler in (*optimizers, scheduler):
                optimizer_or_scheduler.step()
    return model


def get_arguments(jobs, **fields):
    return {"job.arguments": [json.dumps({"directory": str(jobs.directory), **fields})]}


def assert_matches(jobs, job, expected, worker_count=2):
    exported = load_file(job.output_directory / "model.safetensors")
    # Muon computes in bfloat16, which amplifies the rounding of the mean.
    assert_close(exported, dict(expected.state_dict()), rtol=1e-4, atol=2e-5)
    tower = {key.removeprefix("tower."): item for key, item in exported.items() if "tower" in key}
    for index in range(worker_count):
        assert_close(load_file(jobs.directory / f"{index}.safetensors"), tower, rtol=0, atol=0)


def test_resume_with_other_worker_counts_and_warm_start(jobs):
    settings = {**EXACT_MODE, **get_arguments(jobs), "job.step_count": 6, "cluster.worker_count": 3}
    job = jobs.run_job(job_file := jobs.write_job(cases.PATH, settings))
    assert_matches(jobs, job, train_reference(6), worker_count=3)
    states = find_newest_checkpoint([job.output_directory]).read_worker_states()
    assert [item.optimizer_snapshot is not None for item in states.values()] == [True, False, False]

    overrides = {"job.step_count": 13, "cluster.worker_count": 2, "cluster.shard_count": 3}
    overrides |= get_arguments(jobs, seed=1)  # The checkpoint must replace these initial values.
    for _ in range(2):  # The second launch has no step left.
        job = jobs.run_job(job_file, overrides=overrides, environment={"LTPS_RESUME": "1"})
        assert_matches(jobs, job, train_reference(13))

    overrides |= {"job.step_count": 5, "job.initial_checkpoint": job.output_directory}
    job = jobs.run_job(job_file, overrides=overrides, output_name="next")
    assert_matches(jobs, job, train_reference(13, 5))


def wait_for_pause(jobs, job, step, worker_count=2):
    wait_while_running(job, lambda: len(list(jobs.directory.glob(f"{step}-*"))) == worker_count)


def kill_at_step(jobs, job, step, node, worker_count=2):
    """Return the event of the generation that follows."""
    wait_for_pause(jobs, job, step, worker_count)
    generation = job.read_events("generation_started")[-1]["generation"]
    job.signal_node(node)
    event = job.wait_for_event("generation_started", lambda item: item["generation"] > generation)
    (jobs.directory / f"continue-{step}").touch()
    return event


def test_stop_signal_and_rollback(jobs):
    settings = {**EXACT_MODE, **get_arguments(jobs, pause_steps=[5, 11]), "job.step_count": 15}
    job = jobs.start_job(job_file := jobs.write_job(cases.PATH, settings))
    wait_for_pause(jobs, job, 5)
    job.process.terminate()  # The scripts are busy, so their nodes take the snapshot.
    job.wait_for_exit(ExitCode.TERMINATED)
    (jobs.directory / "continue-5").touch()
    job = jobs.start_job(job_file, "--resume", overrides={"checkpoint.interval_s": 1000})
    event = kill_at_step(jobs, job, 11, "worker:0")
    assert event["first_step"] == 5 and not event.get("is_rewind")
    job.wait_for_exit()
    assert_matches(jobs, job, train_reference(15))
    job.verify_logs()


def test_successors_copy_the_state_of_a_live_worker(jobs):
    faults = {5: "worker:0", 9: "worker:2", 13: "worker:1"}
    settings = {**EXACT_MODE, **get_arguments(jobs, pause_steps=[*faults], has_records=True)}
    settings |= {"job.step_count": 17, "cluster.worker_count": 3, "checkpoint.interval_s": 1000}
    job = jobs.start_job(jobs.write_job(cases.PATH, settings))
    events = [kill_at_step(jobs, job, step, node, worker_count=3) for step, node in faults.items()]
    job.wait_for_exit()
    assert job.read_events("generation_started")[1:] == events
    assert [event.get("rollback_cause") for event in events] == [None] * 3
    assert [event["first_step"] for event in events] == [*faults]
    assert_matches(jobs, job, train_reference(17), worker_count=3)
    job.verify_logs()


def test_shard_0_moves(jobs):
    """The gradients, their summary and the restored snapshot follow it."""
    settings = {**EXACT_MODE, **get_arguments(jobs), "job.step_count": 3, "cluster.shard_count": 3}
    jobs.run_job(job_file := jobs.write_job(cases.PATH, settings))
    overrides = {**get_arguments(jobs, pause_steps=[5]), "job.step_count": 100_000}
    job = jobs.start_job(job_file, "--resume", overrides=overrides)
    wait_for_pause(jobs, job, 5)
    drain = jobs.start_command(["drain", job.output_directory, "server:0"])
    (jobs.directory / "continue-5").touch()
    drain.wait_for_exit()
    job.process.terminate()
    job.wait_for_exit(ExitCode.TERMINATED)
    assert len(job.read_events("generation_started")) == 2
    step = job.read_events("checkpoint_saved")[-1]["step"]
    run_ltps("export", job.output_directory, job.output_directory / "model.safetensors")
    assert job.load_model()["counter"].tolist() == [step]


def test_default_settings_under_packet_loss(jobs):
    settings = {**get_arguments(jobs), "job.step_count": 20, "cluster.failure_timeout_s": 30}
    settings |= {"cluster.worker_count": 4, "cluster.sites": ["a", "b"]}
    job = jobs.run_job(jobs.write_job(cases.PATH, settings), faults=[{"drop": 0.05}])
    assert_matches(jobs, job, train_reference(20), worker_count=4)
    assert all(event["needs_complete_steps"] for event in job.read_events("worker_step"))
    job.verify_logs()


UNEVEN_EPOCHS = """
    torch.manual_seed(0)
    model = nn.Linear(5, 3)
    optimizer = torch.optim.NAdam(model.parameters(), lr=0.05)

    def list_batches(worker_index):
        generator = torch.Generator().manual_seed(worker_index)
        return list(torch.randn(2 + 2 * worker_index, 4, 5, generator=generator))

    def compute_loss(batch):
        return (model(batch) - batch[:, :3].sin()).square().mean()

    if __name__ == "__main__":
        with Trainer(model, optimizer) as trainer:
            batches = list_batches(trainer.worker_index)
            for epoch in range(3):
                for batch in trainer.iterate_batches(batches):
                    trainer.minimize_loss(compute_loss(batch))
                    optimizer.param_groups[0]["lr"] *= 0.9
                if epoch < 2:
                    model.eval()
                    trainer.average_metrics({"score": -epoch, "bias": model.bias[0]})
                    model.train()
        torch.save(model.state_dict(), DIRECTORY / f"{trainer.worker_index}.pt")
"""


def test_idle_and_finished_workers_follow_the_others(jobs):
    """Worker 0 waits without batches in two epochs, and leaves before the end of the third."""
    settings = {**EXACT_MODE, "checkpoint.best_metric": "score", "checkpoint.best_mode": "max"}
    job = jobs.run_job(write_job(jobs, UNEVEN_EPOCHS, settings))
    script = runpy.run_path(str(jobs.directory / "job_script.py"))
    model, optimizer, versions = script["model"], script["optimizer"], []
    for _ in range(3):
        for batches in itertools.zip_longest(*map(script["list_batches"], range(2))):
            model.zero_grad()
            sum(script["compute_loss"](item) / 2 for item in batches if item is not None).backward()
            optimizer.step()
            optimizer.param_groups[0]["lr"] *= 0.9
        versions.append(copy.deepcopy(dict(model.state_dict())))
    assert_close(load_file(job.output_directory / "model.safetensors"), versions[2])
    assert_close(load_file(job.output_directory / "best" / "model.safetensors"), versions[0])
    for index in range(2):
        assert_close(dict(torch.load(jobs.directory / f"{index}.pt")), versions[2])
    biases = [event["values"].get("bias") for event in job.read_events("metrics")]
    assert [item for item in biases if item] == pytest.approx(
        [version["bias"][0].item() for version in versions[:2]], abs=1e-6
    )


DRIFT = """
    class DriftingSGD(SGD):
        def step(self):
            super().step()
            self.state[model.counts]["offset"] = offset = self.state[model.counts].get(
                "offset", ltps.torch.get_worker_index()
            )
            model.counts.data[1] += offset
            model.counts.data[2] += torch.rand(())

    torch.manual_seed(ltps.torch.get_worker_index())
    model, history = UseCounts(3), []
    with Trainer(model, DriftingSGD(model.parameters(), lr=1)) as trainer:
        for batch in trainer.iterate_batches(lambda partition, step: [0]):
            trainer.minimize_loss(model(batch))
            history.append(model.counts.tolist())
    torch.save(history, DIRECTORY / f"{trainer.worker_index}.pt")
"""


def test_drifted_workers_copy_the_weights_and_the_state(jobs):
    settings = {**EXACT_MODE, "job.step_count": 110, "cluster.worker_count": 3}
    job = jobs.run_job(write_job(jobs, DRIFT, settings))
    histories = [np.array(torch.load(jobs.directory / f"{index}.pt")) for index in range(3)]
    for index, history in enumerate(histories):
        assert history[:, 0].tolist() == list(range(1, 111))
        assert history[:, 1].tolist() == [index * count for count in range(1, 101)] + [0] * 10
        assert history[:, 2].tolist() == histories[0][:, 2].tolist()
    assert job.load_model()["counts"].tolist() == histories[0][-1].tolist()
    assert "copies those of worker:0" in job.read_output()


def test_doctor_runs_the_script(jobs):
    job_file = jobs.write_job(cases.PATH, {**get_arguments(jobs), "job.step_count": 5})
    result = run_ltps("doctor", job_file, expected_exit_code=None)
    assert "per step" in result.stdout and "Traceback" not in result.stdout + result.stderr
