"""An export must have the weights and buffers of its metric, and the rows of its validations."""

from safetensors.numpy import load_file

from ltps.exchange.assignment import ExitCode
from tests.known_issues.support import mark_known_issue
from tests.support.scripts import (
    BEST_SCORE,
    SINGLE_WORKER,
    write_job,
)
from tests.training import test_max_norm as max_norm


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


@mark_known_issue("a best checkpoint has the state from before the code that a restore repeats")
def test_best_checkpoint_has_the_buffers_that_changed_before_its_validation(jobs):
    script = """
    model = UseCounts(1)
    model.register_buffer("update_count", torch.zeros(()))
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for epoch in range(2):
            for _ in trainer.iterate_batches(range(3)):
                trainer.minimize_loss(model(0))
            model.update_count += 1
            trainer.average_metrics({"score": -model.eval().update_count})
            model.train()
    """
    job = jobs.run_job(write_job(jobs, script, SINGLE_WORKER | BEST_SCORE))
    assert load_file(job.output_directory / "best/model.safetensors")["update_count"] == 1


@mark_known_issue("the state with the newer buffers follows the lookup", strict=False)
def test_restore_keeps_the_renormalized_rows_of_a_script_that_changes_buffers(jobs, monkeypatch):
    script = max_norm.VALIDATED_STEPS.replace(
        "def validate(index):",
        "model.register_buffer('count', torch.zeros(()))\n\n"
        "def validate(index):\n    model.count += 1",
    )
    monkeypatch.setattr(max_norm, "VALIDATED_STEPS", script)
    max_norm.test_periodic_checkpoint_loses_no_renormalized_row(jobs, epoch_count=1)
