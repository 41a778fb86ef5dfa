"""With `max_norm`, an export must have the rows that a validation has renormalized."""

from tests.known_issues.support import mark_known_issue
from tests.support.scripts import (
    SINGLE_WORKER,
    STOP_SIGNAL,
    assert_equals_pytorch,
    run_until_interruption,
    write_job,
)

SCRIPT = """
model = nn.Embedding.from_pretrained(torch.ones(3, 4), False, max_norm=1, sparse=True)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for epoch in range(2):
        for _ in trainer.iterate_batches(range(3)):
            if epoch == 1:
                wait_for_stop_signal()
            time.sleep(0.6)
            trainer.minimize_loss(model(torch.tensor(0)).sum())
        if not trainer.is_skipping:
            time.sleep(2)  # The shards may begin a periodic checkpoint of this step.
            with torch.no_grad():
                model(torch.tensor(1 + epoch))
            trainer.average_metrics({"score": 1.0})
"""


@mark_known_issue("a periodic checkpoint of the validated step precedes the lookup", strict=False)
def test_resume_keeps_the_rows_that_a_validation_has_renormalized(jobs):
    job_file = write_job(jobs, SCRIPT, SINGLE_WORKER | {"checkpoint.interval_s": 0.05})
    run_until_interruption(jobs, job_file, STOP_SIGNAL)
    assert_equals_pytorch(jobs, jobs.run_job(job_file), SCRIPT)
