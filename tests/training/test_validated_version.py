"""All workers validate the version that their mean is recorded for, or it selects nothing."""

import pytest

from ltps.exchange.assignment import ExitCode
from tests.support.scripts import BEST_SCORE, continue_script, wait_for_script, write_job
from tests.training.settings import EXACT_MODE

# Each epoch has another way to end its loop and to read the weight. No read runs a hook.
UNEVEN_EPOCHS = """
model = nn.Linear(1, 1, bias=False)
nn.init.zeros_(model.weight)
model.compile(backend="eager")

def add_gradient():
    (-model.weight.sum()).backward()

def validate(name):
    score = model.eval().weight.item()
    means = trainer.average_metrics({"score": score, name: score**2})
    assert means == {"score": score, name: score**2}, (score, means)

with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
    samples = range(3 + 4 * trainer.worker_index)
    for _ in trainer.iterate_batches(samples[: 5 * trainer.worker_index]):
        add_gradient()
        trainer.step(1.0)
    validate("empty_partition")

    for index in trainer.iterate_batches(samples):
        add_gradient()
        trainer.step(1.0)
        trainer.average_metrics({"index": index})
    validate("mean_per_step")

    for _ in trainer.iterate_batches(samples):
        add_gradient()
        trainer.step(1.0)
    values = model.eval().weight.data.clone()
    model.weight.data.mul_(2)
    assert trainer.average_metrics({"doubled": model.weight})["doubled"] == 2 * values
    model.weight.data.copy_(values)
    validate("swapped_weights")

    for index in trainer.iterate_batches(samples):
        add_gradient()
        if index % 2:
            trainer.step(1.0)
    trainer.step(1.0)
    validate("step_after_loop")

    for index in trainer.iterate_batches(samples):
        add_gradient()
        if index % 2:
            trainer.step(1.0)
    values = model.weight.data.clone()
    validate("accumulated_remainder")
    model.weight.data.copy_(values)
    if model.weight.grad is not None:
        model.zero_grad()

    for index in trainer.iterate_batches(range(9)):
        add_gradient()
        trainer.step(1.0)
        if index == samples[-1]:
            break
    validate("break")

    for index in trainer.iterate_batches(samples):
        add_gradient()
        trainer.step(1.0)
        if index == samples[-1]:
            validate("last_iteration")
"""


def test_workers_with_uneven_partitions_validate_the_exported_model(jobs):
    job = jobs.run_job(write_job(jobs, UNEVEN_EPOCHS, EXACT_MODE | BEST_SCORE))
    means = [event["values"] for event in job.read_events("metrics", source="evaluation")]
    assert len([values for values in means if "score" in values]) == 7
    assert means[-1]["score"] == job.load_model()["weight"].item()
    assert not [item for item in job.read_events("model_notice") if "score" in item["message"]]


def test_workers_with_uneven_partitions_validate_through_a_compiled_wrapper(jobs):
    script = """
    model = nn.Linear(1, 1, bias=False)
    module = torch.compile(model, backend="eager")
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for index in trainer.iterate_batches(range(3 + 4 * trainer.worker_index)):
            module(torch.ones(1)).backward()
            trainer.step(1.0)
        model.eval()
        with torch.no_grad():
            mean = trainer.average_metrics(dict(score=module(torch.ones(1)).item()))["score"]
        (DIRECTORY / f"mean-{trainer.worker_index}").write_text(str(mean))
    """
    job = jobs.run_job(write_job(jobs, script, EXACT_MODE | BEST_SCORE))
    mean = float((jobs.directory / "mean-1").read_text())
    assert mean == pytest.approx(job.load_model()["weight"].item())


@pytest.mark.parametrize(
    ("statements", "step_count", "message"),
    [
        ("", None, "of an earlier version from worker:0"),
        (
            "copy = model.counts.data.clone(); model.eval().counts.data.copy_(copy)",
            None,
            "of an earlier version from worker:0",
        ),
        ("model.eval()", 5, "has no values of worker:1"),
    ],
    ids=["no_eval", "restored_copy", "step_count"],
)
def test_score_of_an_earlier_version_or_one_partition_reaches_no_threshold(
    jobs, statements, step_count, message
):
    script = f"""
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for _ in trainer.iterate_batches(range(3 + 4 * trainer.worker_index)):
            trainer.minimize_loss(model(0))
        if not trainer.is_finished:
            {statements}
            trainer.average_metrics(dict(score=-model.counts))
    """
    settings = BEST_SCORE | {"checkpoint.best_threshold": -99, "job.step_count": step_count}
    job = jobs.run_job(write_job(jobs, script, EXACT_MODE | settings), ExitCode.FAILED)
    assert message in job.read_output()


def test_validation_by_step_has_all_workers_also_in_the_last_iteration_of_one(jobs):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for epoch in range(6 // (2 + trainer.worker_index)):
            for _ in trainer.iterate_batches(range(2 + trainer.worker_index)):
                trainer.minimize_loss(model(0))
                if trainer.step_index % 2:
                    model.eval().train()
                    trainer.average_metrics({"score": trainer.worker_index})
    """
    job = jobs.run_job(write_job(jobs, script, EXACT_MODE | BEST_SCORE))
    events = job.read_events("metrics", source="evaluation")
    assert [(item["step"], item["values"]["score"]) for item in events] == [
        (step, 0.5) for step in (2, 4, 6)
    ]


def test_workers_with_different_numbers_of_loops_get_one_mean(jobs):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for epoch in range(2):
            for size in [[4], [2, 2]][trainer.worker_index]:
                for _ in trainer.iterate_batches(range(size)):
                    trainer.minimize_loss(model(0))
            model.eval().train()
            trainer.average_metrics({"score": trainer.worker_index})
    """
    job = jobs.run_job(write_job(jobs, script, EXACT_MODE | BEST_SCORE))
    events = job.read_events("metrics", source="evaluation")
    assert [(item["step"], item["values"]["score"]) for item in events] == [(4, 0.5), (8, 0.5)]


def test_new_coordinator_knows_which_workers_validate(jobs):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for index in trainer.iterate_batches(range(9)):
            trainer.minimize_loss(model(0))
            if index == 2:
                trainer.average_metrics({"score": 0})
                wait_for_fault()
            if (index, trainer.worker_index) == (5, 0):
                trainer.average_metrics({"score": 1})
    """
    settings = EXACT_MODE | BEST_SCORE | {"checkpoint.best_threshold": 0.5}
    job = jobs.start_job(write_job(jobs, script, settings))
    wait_for_script(jobs, job)
    job.signal_node("coordinator:0")
    continue_script(jobs)
    job.wait_for_exit(ExitCode.FAILED)
    assert "step 6 has no values of worker:1" in job.read_output()


@pytest.mark.parametrize("settings", [{}, BEST_SCORE])
def test_export_has_the_statistics_that_a_worker_with_a_shorter_partition_recomputed(
    jobs, settings
):
    script = """
    model, batch = nn.Sequential(nn.Linear(1, 1), nn.BatchNorm1d(1)), torch.tensor([[0.0], [2.0]])
    model.register_buffer("last_step", torch.zeros(()))
    with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
        for features in trainer.iterate_batches([batch] * (4 + 3 * trainer.worker_index)):
            model.last_step.fill_(trainer.step_index)
            trainer.minimize_loss(model(features).square().mean() + model[0].bias.sum())
        if trainer.worker_index == 0:
            torch.optim.swa_utils.update_bn([batch + 2], model)
    """
    model = jobs.run_job(write_job(jobs, script, EXACT_MODE | settings)).load_model()
    expected = 3 * model["0.weight"].item() + model["0.bias"].item()
    assert model["1.running_mean"].item() == pytest.approx(expected, abs=1e-5)
    assert model["last_step"] == 6


def test_validation_gets_the_buffers_of_a_worker_whose_last_batch_was_discarded(jobs):
    script = """
    model = UseCounts(1)
    model.register_buffer("owner", torch.zeros(()))
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for index in trainer.iterate_batches(range(3)):
            model.owner.fill_(1 + trainer.worker_index)
            factor = math.nan if (index, trainer.worker_index) == (2, 0) else 1
            trainer.minimize_loss(factor * model(0))
        model.eval()
        assert trainer.average_metrics({"score": model.owner})["score"] == 1
    """
    job = jobs.start_job(write_job(jobs, script, EXACT_MODE | BEST_SCORE))
    job.wait_for_exit()
    assert job.load_model()["owner"] == 1


@pytest.mark.parametrize("has_rewinds", [False, True])
def test_validation_within_the_loop_is_repeated_with_a_restarted_worker_0(jobs, has_rewinds):
    script = """
    model = UseCounts(1)
    model.register_buffer("owner", torch.zeros(()))
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for index in trainer.iterate_batches(range(8)):
            model.owner.fill_(1 + trainer.worker_index)
            trainer.minimize_loss(model(0))
            if index == 2:
                model.eval()
                assert trainer.average_metrics({"score": model.owner})["score"] == 1
                model.train()
            if index == 4:
                wait_for_fault()
    """
    job = jobs.start_job(
        write_job(jobs, script, EXACT_MODE | BEST_SCORE | {"checkpoint.rewind": has_rewinds})
    )
    wait_for_script(jobs, job)
    job.wait_for_event("checkpoint_saved")
    job.signal_node("worker:0")
    continue_script(jobs)
    job.wait_for_exit()
    assert job.load_model()["counts"] == 8


def test_validation_after_the_job_has_the_buffers_of_a_longer_partition(jobs):
    script = """
    model = UseCounts(1)
    model.register_buffer("last_step", torch.zeros(()))
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for _ in trainer.iterate_batches(range(3 + 4 * trainer.worker_index), epoch_count=1):
            model.last_step.fill_(trainer.step_index)
            trainer.minimize_loss(model(0))
        if trainer.worker_index == 0:
            assert trainer.average_metrics({"score": model.last_step})["score"] == 6
    """
    job = jobs.run_job(write_job(jobs, script, EXACT_MODE | BEST_SCORE))
    assert job.load_model()["last_step"] == 6


@pytest.mark.parametrize("step_count", [None, 7])
def test_rerun_averages_the_metrics_of_the_final_code(jobs, step_count):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for epoch in range(9):
            for _ in trainer.iterate_batches(range(3)):
                trainer.minimize_loss(model(0))
            if trainer.is_finished:
                break
            if not trainer.is_skipping:
                trainer.average_metrics({"score": 0})
                if epoch == 2:
                    trainer.stop_job()
        assert "FAILS" not in os.environ
        assert trainer.average_metrics({"score": 1 + trainer.worker_index})["score"] == 1.5
    """
    settings = BEST_SCORE | {"job.step_count": step_count, "checkpoint.best_threshold": 1.5}
    job_file = write_job(jobs, script, EXACT_MODE | settings)
    jobs.run_job(job_file, ExitCode.FAILED, environment={"FAILS": "1"})
    assert jobs.run_job(job_file).load_model()["counts"] == 2 * (step_count or 9)


def test_best_checkpoint_follows_a_discarded_batch_and_has_the_validated_buffers(jobs):
    script = """
    model = UseCounts(1)
    model.register_buffer("batch_count", torch.zeros(()))
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for epoch in range(2):
            for index in trainer.iterate_batches(range(5)):
                model.batch_count += 1
                is_bad = (epoch, index, trainer.worker_index) == (0, 3, 1)
                (model(0) * (math.nan if is_bad else 1)).backward()
                if index % 2:
                    trainer.step()
            model.eval()
            trainer.average_metrics({"score": 1 - epoch, "batch_count": model.batch_count})
    """
    settings = EXACT_MODE | BEST_SCORE | {"checkpoint.best_threshold": 1}
    job = jobs.run_job(write_job(jobs, script, settings))
    means = job.read_events("metrics", source="evaluation")[0]["values"]
    assert means["batch_count"] == job.load_model()["batch_count"] == 4


@pytest.mark.parametrize("settings", [{}, BEST_SCORE])
def test_extended_job_repeats_a_mean_whose_wait_the_step_count_has_ended(jobs, settings):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for epoch in range(3):
            for _ in trainer.iterate_batches(range(5 - 3 * trainer.worker_index)):
                trainer.minimize_loss(model(0))
            if trainer.is_finished:
                trainer.step()  # As for an accumulated remainder.
                break
            if not trainer.is_skipping:
                model.eval().train()
                trainer.average_metrics({"score": trainer.worker_index})
    """
    job_file = write_job(jobs, script, EXACT_MODE | settings)
    jobs.run_job(job_file, overrides={"job.step_count": 9})
    job = jobs.run_job(job_file, overrides={"job.step_count": 99})
    events = job.read_events("metrics", source="evaluation")
    means = [(item["step"], item["values"]["score"]) for item in events if item["step"] != 9]
    assert means == [(5, 0.5), (10, 0.5), (15, 0.5)]
    assert job.load_model()["counts"] == 21
