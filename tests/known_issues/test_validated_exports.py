"""An export must have the weights and buffers of its metric, and the rows of its validations."""

import pytest
from safetensors.numpy import load_file

from tests.known_issues.support import create_case, mark_known_issue
from tests.support.scripts import (
    BEST_SCORE,
    SINGLE_WORKER,
    write_job,
)
from tests.training import test_max_norm as max_norm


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


GUARDED_LOOKUP = """
model = nn.Embedding.from_pretrained(torch.ones(40000, 4), False, max_norm=1, sparse=True)
model.register_buffer("constant", torch.zeros(()))
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for index in trainer.iterate_batches(range(40000)):
        if trainer.is_skipping:
            continue
        time.sleep(0.02)
        trainer.minimize_loss(0 * model(torch.tensor(0)).sum())
        with torch.no_grad():
            model(torch.tensor(1 + index))
"""


@mark_known_issue("a checkpoint precedes the lookup, so its iteration is repeated", strict=False)
def test_resume_of_max_norm_omits_no_code_of_a_loop_that_continues_while_skipping(jobs):
    settings = SINGLE_WORKER | {"checkpoint.interval_s": 0.5}
    job = jobs.start_job(job_file := write_job(jobs, GUARDED_LOOKUP, settings))
    job.wait_for_event("checkpoint_saved", lambda event: event["step"] > 0)
    job.kill_host()
    step_count = 3 + max(event["step"] for event in job.read_events("checkpoint_started"))
    job = jobs.run_job(job_file, overrides={"job.step_count": step_count})
    assert "was omitted once" not in str(job.get_report()["verdict"])


@pytest.mark.parametrize(
    "statement",
    [
        create_case(
            "dynamo",
            "compiled code runs eagerly after a loop",
            "torch._dynamo.export(nn.functional.relu)(inputs)",
        ),
        create_case(
            "strict",
            "the Trainer has a global forward hook",
            "torch.export.export(nn.ReLU(), (inputs,), strict=True)",
        ),
    ],
)
def test_script_exports_a_graph_within_the_with_block(jobs, statement):
    script = f"""
    model, inputs = nn.Linear(1, 1), torch.zeros(1)
    with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
        for _ in trainer.iterate_batches(range(2)):
            trainer.minimize_loss(model(inputs).sum())
        trainer.average_metrics(dict(score=1.0))
        {statement}
    """
    jobs.run_job(write_job(jobs, script, SINGLE_WORKER | BEST_SCORE))
