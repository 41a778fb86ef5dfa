"""A checkpoint holds all gradient before its step, each worker's state, and current buffers."""

import json
import signal

import numpy as np
import pytest
from safetensors.numpy import load_file

from ltps.checkpoint.export import find_newest_checkpoint
from ltps.exchange.assignment import ExitCode
from tests.support.jobs import wait_until
from tests.training.settings import ROLLBACKS

DEFAULT_ENCODING = {"transport.encoding": None}
BUFFER_SCRIPT = """
    import os, pathlib, time, torch, ltps

    model = torch.nn.Linear(1, 1)
    model.register_buffer("last_step", torch.zeros(()))
    model.register_buffer("threshold", torch.zeros(()))
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=0.01)) as trainer:
        for _ in trainer.iterate_batches(range({batch_counts}[trainer.worker_index])):
            model.last_step.fill_(trainer.step_index)
            trainer.minimize_loss(model(torch.ones(1)).sum())
        {after_loop}
"""
BEST_SETTINGS = DEFAULT_ENCODING | {
    "checkpoint.best_metric": "score",
    "checkpoint.best_mode": "max",
    "checkpoint.best_threshold": 1,
}
# `weight[step, worker]` is the weight with which that batch is in the model. Worker 3 computes
# step 20 of the first generation until the shards have closed it.
LATE_BATCH_SCRIPT = """
    import pathlib, time, torch, ltps

    closed_path = pathlib.Path(__file__).with_name("closed")
    model = torch.nn.ParameterDict({{"weight": torch.zeros(40, 8)}})
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=8)) as trainer:
        for index, step in trainer.iterate_batches(lambda *arguments: arguments):
            time.sleep(0.02)
            while (index, step) == (3, 20) and not closed_path.exists():
                time.sleep(0.02)
            (-model.weight[step, index]).backward()
            trainer.step()
            if step == 20 and trainer.generation == 1:
                closed_path.touch()
                {after_late_step}
"""
LATE_BATCH_SETTINGS = DEFAULT_ENCODING | {
    "cluster.worker_count": 8,
    "job.step_count": 40,
    # The timer closes step 20 even if earlier steps have spent the lateness budgets.
    "sync.step_deadline_ms": 2000,
    "sync.staleness_bound": 24,
}


@pytest.mark.parametrize("after_loop", ["", "trainer.average_metrics({'score': 1})"])
def test_export_has_the_buffers_of_a_worker_that_trained_the_last_step(jobs, after_loop):
    script = BUFFER_SCRIPT.format(batch_counts=[5, 20], after_loop=after_loop)
    job = jobs.run_job(jobs.write_job(script, DEFAULT_ENCODING))
    assert job.load_model()["last_step"] == 19


def test_export_has_a_buffer_that_only_a_worker_with_a_shorter_partition_sets(jobs):
    after_loop = "if trainer.worker_index == 0: model.threshold.fill_(3)"
    script = BUFFER_SCRIPT.format(batch_counts=[5, 20], after_loop=after_loop)
    model = jobs.run_job(jobs.write_job(script, DEFAULT_ENCODING)).load_model()
    assert (model["threshold"], model["last_step"]) == (3, 19)


def test_export_has_buffers_that_change_after_the_best_checkpoint_of_the_last_step(jobs):
    after_loop = """trainer.average_metrics({"score": 1})
        while not pathlib.Path(__file__).with_name("output").joinpath("best").exists():
            time.sleep(0.05)
        model.last_step.fill_(-1)"""
    script = BUFFER_SCRIPT.format(batch_counts=[5, 5], after_loop=after_loop)
    job = jobs.run_job(jobs.write_job(script, BEST_SETTINGS))
    model, best = job.load_model(), load_file(job.output_directory / "best/model.safetensors")
    assert (model["last_step"], best["last_step"]) == (-1, 4)
    assert model["weight"] == best["weight"]
    job.verify_logs()


def test_export_has_buffers_that_change_after_a_resume_at_the_last_step(jobs):
    after_loop = """print("calibrating", flush=True)
        time.sleep(600 * (trainer.generation == 1))
        model.last_step.fill_(-1)"""
    script = BUFFER_SCRIPT.format(batch_counts=[5, 5], after_loop=after_loop)
    job = jobs.start_job(job_file := jobs.write_job(script, DEFAULT_ENCODING))
    wait_until(lambda: job.read_output().count("calibrating") == 2)
    job.process.send_signal(signal.SIGTERM)
    job.wait_for_exit(ExitCode.TERMINATED)
    assert job.read_events("checkpoint_saved")[-1]["step"] == 5
    assert jobs.run_job(job_file).load_model()["last_step"] == -1


def test_checkpoint_has_the_state_of_a_worker_whose_announcements_are_late(jobs):
    script = BUFFER_SCRIPT.format(batch_counts=[10**6] * 2, after_loop="")
    delay = {"source": "coordinator", "destination": "worker:1", "delay_ms": 700}
    settings = DEFAULT_ENCODING | {"transport.reroute": False}
    job = jobs.start_job(jobs.write_job(script, settings), faults=[delay])
    job.wait_for_step(50)
    job.process.send_signal(signal.SIGTERM)
    job.wait_for_exit(ExitCode.TERMINATED)
    checkpoint = find_newest_checkpoint([job.output_directory])
    steps = [state.step for state in checkpoint.read_worker_states().values()]
    assert steps == [checkpoint.manifest.checkpoint_id.step] * 2


def test_resume_after_an_exception_has_the_late_batch_and_no_estimate(jobs):
    script = LATE_BATCH_SCRIPT.format(after_late_step="raise OSError('a missing file')")
    job_file = jobs.write_job(script, LATE_BATCH_SETTINGS)
    job = jobs.run_job(job_file, ExitCode.FAILED)
    np.testing.assert_allclose(jobs.run_job(job_file).load_model()["weight"], 1, atol=1e-4)
    assert "step 21 lacks late gradients" in job.read_output()


def test_best_version_without_a_late_batch_is_exported_but_not_restored(jobs):
    after_late_step = """trainer.average_metrics({"score": 1})
                while not closed_path.with_name("killed").exists():
                    time.sleep(0.02)"""
    script = LATE_BATCH_SCRIPT.format(after_late_step=after_late_step)
    job = jobs.start_job(jobs.write_job(script, LATE_BATCH_SETTINGS | BEST_SETTINGS | ROLLBACKS))
    score_path = job.output_directory / "best/metrics.json"
    wait_until(score_path.exists)
    job.signal_node("server:1")
    (jobs.directory / "killed").touch()
    job.wait_for_exit()
    assert job.read_events("generation_started")[-1]["first_step"] == 0
    assert json.loads(score_path.read_text())["step"] == 21
    weights = load_file(score_path.with_name("model.safetensors"))["weight"]
    assert weights[20, 3] == 0 and weights[20, 0] >= 1 and not weights[21:].any()


def test_rollbacks_under_packet_loss_lose_no_row(jobs):
    script = """
        import pathlib, time, torch, ltps

        initializer = ltps.torch.constant_initializer(0.0)
        model = torch.nn.Sequential(ltps.torch.DynamicEmbedding(32, initializer=initializer))
        optimizer = torch.optim.SGD(model.parameters(), lr=2)
        load_batch = lambda index, step: torch.arange(1000) + 1000 * (2 * step + index)
        get_ids = lambda ids: {"0.weight": [ids, -1 - torch.arange(8)]}
        with ltps.torch.Trainer(model, optimizer, get_ids=get_ids) as trainer:
            for ids in trainer.iterate_batches(load_batch):
                (-model(ids).sum()).backward()
                time.sleep(0.05)
                trainer.step(1.0)
                if pathlib.Path(__file__).with_name("stop").exists():
                    trainer.stop_job()
    """
    settings = DEFAULT_ENCODING | {"checkpoint.interval_s": 1, "transport.error_correction": False}
    job = jobs.start_job(jobs.write_job(script, settings | ROLLBACKS), faults=[{"drop": 0.05}])
    for generation in (1, 2, 3):
        job.wait_for_event("checkpoint_saved", generation=generation)
        job.signal_node("server:1")
    step = job.wait_for_event("generation_started", generation=4)["first_step"]
    (jobs.directory / "stop").touch()
    job.wait_for_exit()
    model = job.load_model()
    is_restored = (model["0.ids"] >= 0) & (model["0.ids"] < 2000 * step)
    assert np.array_equal(model["0.weight"][is_restored], np.ones((2000 * step, 32)))


@pytest.mark.parametrize("epoch_count", [None, 1])
def test_validation_uses_the_buffers_of_the_export(jobs, epoch_count):
    script = f"""
        import torch, ltps

        model = torch.nn.BatchNorm1d(1, momentum=1, eps=1e-12)
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=0)) as trainer:
            batch = torch.tensor([[-1.0], [0], [1]]) - 2 - 10 * trainer.worker_index
            for batch in trainer.iterate_batches([batch] * 3, {epoch_count}):
                trainer.minimize_loss(model(batch).square().sum())
            trainer.average_metrics({{"score": model.eval()(torch.zeros(1, 1))}})
    """
    job = jobs.run_job(jobs.write_job(script, BEST_SETTINGS))
    (metrics,) = job.read_events("metrics", source="evaluation")
    assert metrics["values"]["score"] == -job.load_model()["running_mean"] == 2


def test_workers_with_uneven_partitions_validate_the_exported_version(jobs):
    after_loop = """from concurrent.futures import ThreadPoolExecutor
        *_, output = ThreadPoolExecutor(4).map(model.eval(), torch.zeros(4, 1))
        trainer.average_metrics({"score": model.last_step, "bias": output})"""
    script = BUFFER_SCRIPT.format(batch_counts=[5, 20], after_loop=after_loop)
    job = jobs.run_job(jobs.write_job(script, BEST_SETTINGS))
    (metrics,) = job.read_events("metrics", source="evaluation")
    assert metrics["values"] == {"score": 19, "bias": job.load_model()["bias"].item()}


def test_export_has_buffers_that_change_after_the_best_checkpoint_at_the_step_count(jobs):
    in_loop = """    trainer.average_metrics({"score": 1 + trainer.step_index})
            time.sleep(0.5)
            model.threshold.fill_(trainer.step_index)"""
    script = BUFFER_SCRIPT.format(batch_counts=[9, 9], after_loop=in_loop)
    job = jobs.run_job(jobs.write_job(script, BEST_SETTINGS | {"job.step_count": 3}))
    assert job.load_model()["threshold"] == 2


def test_discarded_batch_leaves_the_buffers_finite(jobs):
    script = """
        import torch, ltps

        model = torch.nn.BatchNorm1d(1, momentum=0.5)
        batches = [torch.tensor([[value], [9.0]]) for value in (7, torch.nan, 7, 7)]
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=0.01)) as trainer:
            for batch in trainer.iterate_batches(batches):
                trainer.minimize_loss(model(batch).square().sum())
    """
    assert jobs.run_job(jobs.write_job(script, DEFAULT_ENCODING)).load_model()["running_mean"] == 7
