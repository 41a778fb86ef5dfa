"""An export must have the weights of its metric, and the buffers of its last iteration."""

import pytest

from ltps.exchange.assignment import ExitCode
from tests.known_issues.support import create_case, mark_known_issue
from tests.support.scripts import (
    BEST_SCORE,
    SINGLE_WORKER,
    write_job,
)


@mark_known_issue("a copy that runs beside the model cannot be told from a teacher")
def test_metric_of_a_copy_that_runs_beside_the_model_passes_no_threshold(jobs):
    script = """
    model, average = nn.Linear(1, 1), nn.Linear(1, 1)
    nn.init.constant_(average.bias, 9)
    with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
        for _ in trainer.iterate_batches(range(2)):
            trainer.minimize_loss(model(torch.zeros(1)).sum())
        scores = {"own_score": model(torch.zeros(1)), "score": average(torch.zeros(1))}
        trainer.average_metrics(scores)
    """
    settings = SINGLE_WORKER | BEST_SCORE | {"checkpoint.best_threshold": 5}
    job = jobs.run_job(write_job(jobs, script, settings), None)
    assert job.process.returncode == ExitCode.FAILED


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
        create_case("swapped_weights", "the pass runs no hook", SWAPPED_WEIGHTS, ExitCode.FAILED),
        create_case("copy", "the model may have run unseen", COMPILED_MODULE, ExitCode.FAILED),
        create_case("teacher", "only the teacher runs a hook", EAGER_TEACHER, ExitCode.FINISHED),
    ],
)
def test_compiled_validation_is_judged_by_its_weights(jobs, validation, exit_code):
    script = COMPILED_VALIDATION.format(validation=validation)
    settings = SINGLE_WORKER | BEST_SCORE | {"checkpoint.best_threshold": 5}
    jobs.run_job(write_job(jobs, script, settings), exit_code)
