"""Only a mean of all validating workers, for the model's own weights, selects a checkpoint."""

import shutil

import pytest
from safetensors.numpy import load_file

from ltps.exchange.assignment import ExitCode
from tests.support.jobs import run_ltps
from tests.support.scripts import (
    BEST_SCORE,
    SINGLE_WORKER,
    STOP_SIGNAL,
    run_until_interruption,
    run_with_rollback,
    write_job,
)
from tests.training.settings import EXACT_MODE

SETTINGS = EXACT_MODE | BEST_SCORE | {"checkpoint.best_threshold": 0.5}

VALIDATIONS = """
import contextlib, copy

model = nn.Sequential(nn.Linear(1, 1), nn.ReLU())
compiled, features = torch.compile(model[0].forward, backend="eager"), torch.ones(1)
average = copy.deepcopy(model)

@contextlib.contextmanager
def swap_weights():
    values = model[0].bias.data.clone()
    model[0].bias.data.add_(1)
    yield
    model[0].bias.data.copy_(values)

def is_refused():
    try:
        trainer.average_metrics({"score": 1})
    except RuntimeError as error:
        return "checkpoint.best_metric = 'score'" in str(error)
    return False

with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for _ in trainer.iterate_batches(range(2)):
        trainer.minimize_loss(model[0](features).sum())
    with torch.no_grad():
        with swap_weights():
            assert is_refused()
            model(features)
        trainer.average_metrics({"loss": 1})
        assert is_refused()
        with swap_weights():
            model.eval()
            compiled(features)
        assert is_refused()
        torch.func.functional_call(model, average.state_dict(), features)
        assert is_refused()
        average(features)
        assert is_refused()
        torch.compile(average, backend="eager")(features)
        assert is_refused()

        torch.compile(model, backend="eager")(average(features))
        assert not is_refused()
        torch.func.functional_call(model, model.state_dict(), features)
        assert not is_refused()
        model(average(features))  # As for a teacher.
        assert not is_refused()
        copy.deepcopy(model)(features)
        assert not is_refused()
        with swap_weights():
            model(features)
        trainer.average_metrics({"averaged_score": 1})
    for _ in trainer.iterate_batches(range(2)):
        with torch.no_grad():
            average(features)
        trainer.minimize_loss(model[0](features).sum())
    assert not is_refused()
"""


def test_resumed_job_does_not_accept_the_mean_of_a_subset(jobs):
    """Without the resume, the job fails since step 6 has no values of worker 1."""
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for index in trainer.iterate_batches(range(9)):
            trainer.minimize_loss(model(0))
            if index == 1:
                trainer.average_metrics({"score": 0})
            if (index, trainer.worker_index) == (5, 0):
                trainer.average_metrics({"score": 1})
    """
    job_file = write_job(jobs, script, SETTINGS)
    jobs.run_job(job_file, overrides={"job.step_count": 4, "checkpoint.best_threshold": -1})
    job = jobs.run_job(job_file, None)
    assert job.process.returncode == ExitCode.FAILED


@pytest.mark.parametrize(
    ("conditions", "worker_counts"),
    [(("True", "index == 0"), (2, 2)), (("True",) * 2, (2, 3)), (("index == 0",) * 2, (1, 2))],
)
def test_resumed_job_may_have_other_validators(jobs, conditions, worker_counts):
    """Either the script is edited, or the job has another worker."""
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for step in trainer.iterate_batches(lambda partition, step: step):
            trainer.minimize_loss(model(0))
            index = trainer.worker_index
            if step in (1, 5) and CONDITION:
                trainer.average_metrics({"score": step})
    """
    settings = SETTINGS | {"job.step_count": 4, "cluster.worker_count": worker_counts[0]}
    jobs.run_job(write_job(jobs, script.replace("CONDITION", conditions[0]), settings))
    settings["cluster.worker_count"] = worker_counts[1]
    settings |= {"job.step_count": 8, "checkpoint.best_threshold": 5}
    job_file = write_job(jobs, script.replace("CONDITION", conditions[1]), settings)
    job = jobs.start_job(job_file, "--resume")
    job.wait_for_exit()
    assert "select no best checkpoint" not in job.read_output()


def test_resumed_job_remembers_that_its_best_mean_lacks_a_worker(jobs):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for index in trainer.iterate_batches(range(9)):
            trainer.minimize_loss(model(0))
            if (index, trainer.worker_index) == (1, 0):
                trainer.average_metrics({"score": 1})
            if index == 3:
                trainer.average_metrics({"score": 0})
    """
    job_file = write_job(jobs, script, SETTINGS)
    jobs.run_job(job_file, ExitCode.FAILED, overrides={"job.step_count": 6})
    job = jobs.run_job(job_file, ExitCode.FAILED)
    assert "the score of step 2 lacks the values of some workers" in job.read_output()


def test_best_metric_of_other_weights_is_refused(jobs):
    jobs.run_job(write_job(jobs, VALIDATIONS, SINGLE_WORKER | BEST_SCORE))


def test_final_validation_of_a_rerun_has_the_buffers_and_state_of_the_first_run(jobs):
    script = """
    model, state = UseCounts(1), {"batch_count": 0, "epoch_count": 0}
    model.register_buffer("batch_count", torch.zeros(()))
    with Trainer(model, SGD(model.parameters(), 2.0), state=state) as trainer:
        for epoch in range(5):
            for _ in trainer.iterate_batches(range(3)):
                model.batch_count += 1
                state["batch_count"] += 1
                trainer.minimize_loss(model(0))
            state["epoch_count"] += 1
        assert "FAILS" not in os.environ
        trainer.average_metrics(state | {"score": model.eval().batch_count})
    """
    job_file = write_job(jobs, script, SETTINGS | {"job.step_count": 7})
    jobs.run_job(job_file, ExitCode.FAILED, environment={"FAILS": "1"})
    (event,) = jobs.run_job(job_file).read_events("metrics", source="evaluation")
    assert event["values"] == {"batch_count": 7, "epoch_count": 5, "score": 7}


@pytest.mark.parametrize("is_in_step", [False, True])
def test_validation_that_a_stop_signal_has_truncated_is_repeated(jobs, is_in_step):
    script = f"""
    import subprocess

    def read_labels():
        command = 'echo 1; [ -z "$STOPS" ] || kill -TERM 0; echo 0'
        return subprocess.run(command, shell=True, capture_output=True).stdout.split()

    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for epoch in range(2):
            for index in trainer.iterate_batches(range(3)):
                labels = read_labels() if {is_in_step} and index == 2 else None
                trainer.minimize_loss(model(0))
            if not trainer.is_skipping:
                labels = labels or read_labels()
                model.eval()
                trainer.average_metrics(dict(score=min(map(int, labels))))
    """
    job_file = write_job(jobs, script, SETTINGS | SINGLE_WORKER)
    job = jobs.run_job(job_file, ExitCode.TERMINATED, environment={"STOPS": "1"})
    assert job.read_events("checkpoint_saved")[-1]["step"] == 3
    events = jobs.run_job(job_file, ExitCode.FAILED).read_events("metrics", source="evaluation")
    assert [(item["step"], item["values"]["score"]) for item in events] == [(3, 0), (6, 0)]


def test_rollback_of_the_step_before_a_validation_repeats_both(jobs):
    script = """
    model = UseCounts(1)
    model.register_buffer("batch_count", torch.zeros(()))
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for index in trainer.iterate_batches(range(6)):
            if index == 4:
                wait_for_fault()
            model.batch_count += 1
            trainer.minimize_loss(model(0))
            if index in (1, 4):
                trainer.average_metrics({"score": model.eval().batch_count})
                model.train()
    """
    settings = SETTINGS | {"cluster.worker_count": 2, "checkpoint.best_threshold": 5}
    model = run_with_rollback(jobs, script, settings).load_model()
    assert (model["counts"], model["batch_count"]) == (10, 5)


def test_swapped_weights_of_a_skipped_epoch_do_not_count_for_a_repeated_validation(jobs):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for epoch in range(2):
            for _ in trainer.iterate_batches(range(3)):
                trainer.minimize_loss(model(0))
            assert not (epoch and "FAILS" in os.environ)
            trainer.average_metrics({"score": model(0) + epoch})
            model.counts.data.neg_()
            trainer.average_metrics({"swapped_score": model(0)})
            model.counts.data.neg_()
    """
    job_file = write_job(jobs, script, SETTINGS | SINGLE_WORKER | {"checkpoint.best_threshold": 2})
    jobs.run_job(job_file, ExitCode.FAILED, environment={"FAILS": "1"})
    assert jobs.run_job(job_file).load_model()["counts"] == 6


@pytest.mark.parametrize(
    "loops",
    [
        "for _ in trainer.iterate_batches(lambda *_: 0): run_iteration()",
        "for _ in range(4):\n        for _ in trainer.iterate_batches(range(4)): run_iteration()",
    ],
    ids=["function", "epochs"],
)
def test_rerun_repeats_the_interrupted_validation_of_the_last_step(jobs, loops):
    script = """
model, state = UseCounts(1), {"step_count": 0}
model.register_buffer("owner", torch.tensor(1.0))

def run_iteration():
    trainer.minimize_loss(model(0))
    state["step_count"] += 1
    if trainer.step_index == 5:
        wait_for_stop_signal()
    if trainer.step_index % 3 == 2:
        trainer.average_metrics(state | {"score": model.eval().counts})
        model.train()

with Trainer(model, SGD(model.parameters(), 2.0), state=state) as trainer:
    """
    settings = SETTINGS | {"job.step_count": 6, "checkpoint.best_threshold": 12}
    job_file = write_job(jobs, script + loops, settings)
    job = run_until_interruption(jobs, job_file, STOP_SIGNAL)
    assert job.read_events("checkpoint_saved")[-1]["step"] == 6
    events = jobs.run_job(job_file).read_events("metrics", source="evaluation")
    assert [item["values"] for item in events] == [
        {"step_count": step, "score": 2 * step} for step in (3, 6)
    ]


def test_signal_that_does_not_stop_the_job_repeats_the_validation(jobs):
    script = """
    import subprocess

    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for _ in trainer.iterate_batches(range(3)):
            trainer.minimize_loss(model(0))
        command = f"echo 1; mkdir {DIRECTORY}/sent && kill $PPID $$; echo 2"
        lines = subprocess.run(command, shell=True, capture_output=True).stdout.split()
        trainer.average_metrics({"score": len(lines)})
    """
    job = jobs.run_job(write_job(jobs, script, SETTINGS | SINGLE_WORKER))
    (event,) = job.read_events("metrics", source="evaluation")
    assert (event["values"], job.load_model()["counts"]) == ({"score": 2}, 3)


def test_rerun_exports_the_buffers_of_the_repeated_last_iteration(jobs):
    script = """
    model = UseCounts(1)
    model.register_buffer("batch_count", torch.zeros(()))
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for index in trainer.iterate_batches(range(9)):
            trainer.minimize_loss(model(0))
            if index == 2:
                wait_for_stop_signal()
            model.batch_count += 1
    """
    job_file = write_job(jobs, script, SINGLE_WORKER | {"job.step_count": 3})
    run_until_interruption(jobs, job_file, STOP_SIGNAL)
    # The final state then reaches its server after the announcement of the checkpoint.
    faults = [{"source": "worker", "destination": "server", "delay_ms": 300}]
    assert jobs.run_job(job_file, faults=faults).load_model()["batch_count"] == 3


@pytest.mark.parametrize(("score", "best_step"), [("9 - index", 1), ("index", 3)])
def test_buffers_of_the_repeated_last_iteration_inherit_its_passed_threshold(
    jobs, score, best_step
):
    script = f"""
    model = UseCounts(1)
    model.register_buffer("batch_count", torch.zeros(()))
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for index in trainer.iterate_batches(range(9)):
            trainer.minimize_loss(model(0))
            trainer.average_metrics(dict(score={score}))
            if index == 2:
                wait_for_stop_signal()
            model.batch_count += 1
    """
    job_file = write_job(jobs, script, SETTINGS | {"job.step_count": 3})
    run_until_interruption(jobs, job_file, STOP_SIGNAL)
    shutil.rmtree(jobs.directory / "output/best")  # The launcher has to download it.
    job = jobs.start_node(job_file, "output", run_coordinator=True, worker_count=2, server_count=2)
    job.wait_for_exit()
    assert (job.load_model()["counts"], job.load_model()["batch_count"]) == (6, 3)
    assert load_file(job.output_directory / "best/model.safetensors")["counts"] == 2 * best_step
    run_ltps("report", job.output_directory, "--check")
    run_ltps("verify", job.output_directory)


COMPILED_VALIDATION = """
model, other = nn.Linear(1, 1), nn.Linear(1, 1)
nn.init.constant_(model.bias, 0)
nn.init.constant_(other.bias, 9)
features = torch.zeros(1)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for _ in trainer.iterate_batches(range(2)):
        trainer.minimize_loss(model(features).sum())
    model.eval()
    with torch.no_grad():
        {validation}
    trainer.average_metrics(dict(score=score))
"""
SWAPPED_WEIGHTS = """saved = model.bias.clone()
        model.bias.copy_(other.bias)
        score = torch.compile(lambda: model(features), backend="eager")()
        model.bias.copy_(saved)"""
COMPILED_MODULE = 'model.compile(backend="eager"); score = other(features)'
EAGER_TEACHER = (
    'score = other(features) - torch.compile(lambda: model(features), backend="eager")()'
)


@pytest.mark.parametrize(
    ("validation", "exit_code"),
    [
        pytest.param(SWAPPED_WEIGHTS, ExitCode.FAILED, id="swapped_weights"),
        pytest.param(COMPILED_MODULE, ExitCode.FAILED, id="copy"),
        pytest.param(EAGER_TEACHER, ExitCode.FINISHED, id="teacher"),
    ],
)
def test_compiled_validation_is_judged_by_its_weights(jobs, validation, exit_code):
    script = COMPILED_VALIDATION.format(validation=validation)
    settings = SINGLE_WORKER | BEST_SCORE | {"checkpoint.best_threshold": 5}
    jobs.run_job(write_job(jobs, script, settings), exit_code)


@pytest.mark.parametrize(
    ("in_step", "has_warning"),
    [("pass", True), ("other(features); other.bias.data += 1", True), ("other(features)", False)],
    ids=["only_validated", "moving_teacher", "frozen_teacher"],
)
def test_verdict_names_a_copy_that_ran_in_the_validation(jobs, in_step, has_warning):
    script = f"""
    model, other, features = nn.Linear(1, 1), nn.Linear(1, 1), torch.zeros(1)
    with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
        for _ in trainer.iterate_batches(range(2)):
            {in_step}
            trainer.minimize_loss(model(features).sum())
        trainer.average_metrics(dict(own_score=model(features), score=other(features)))
    """
    job = jobs.run_job(write_job(jobs, script, SINGLE_WORKER | BEST_SCORE))
    verdict = job.get_report()["verdict"]
    assert ("also ran a modified copy" in str(verdict)) == has_warning
    assert verdict["level"] == ("warning" if has_warning else "good")


def test_only_validations_bypass_the_compiled_code(jobs):
    script = """
    model = nn.Linear(1, 1)
    is_compiled = torch.compile(lambda: torch.compiler.is_compiling(), backend="eager")
    with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
        for epoch in range(2):
            for index in trainer.iterate_batches(range(3)):
                assert is_compiled() == (index != 2)
                trainer.minimize_loss(model(torch.ones(1)).sum())
                assert is_compiled()
                if index < 2:
                    model.eval()
                    assert not is_compiled()
                if index == 0:
                    model.train()
            assert not is_compiled()
            with torch.compiler.set_stance("force_eager"):
                model.eval().train()
                assert not is_compiled()
            torch.compile(lambda: model.train()(torch.ones(1)), backend="eager", fullgraph=True)()
    assert is_compiled()
    """
    jobs.run_job(write_job(jobs, script, SINGLE_WORKER | BEST_SCORE))
