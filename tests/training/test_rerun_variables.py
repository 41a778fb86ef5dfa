"""A rerun of a fully trained job defines the variables that its final code reads."""

import pytest

from tests.support.scripts import SINGLE_WORKER, wait_for_exit, write_job

LOOP_VARIABLE_SCRIPT = """
model = UseCounts(4)
with Trainer(model, SGD(model.parameters(), lr=1.0)) as trainer:
    for batch in trainer.iterate_batches(lambda partition, step: torch.tensor([step % 4])):
        trainer.minimize_loss(model(batch))
assert "FAILS" not in os.environ
print("last batch:", batch)
"""


def test_rerun_of_the_final_code_has_the_loop_variable(jobs):
    job_file = write_job(jobs, LOOP_VARIABLE_SCRIPT, SINGLE_WORKER | {"job.step_count": 4})
    wait_for_exit(jobs.start_job(job_file, environment={"FAILS": "1"}), 120, 1)
    wait_for_exit(jobs.start_job(job_file, "--resume"), 120)


@pytest.mark.parametrize("source", ["load_batch", "range(4), 2"], ids=["function", "epochs"])
def test_rerun_after_the_end_of_the_data_has_the_loss_and_keeps_the_state(jobs, source):
    script = f"""
    def load_batch(partition, step):
        return next(iter(range(step, 8))) % 4

    model, state = UseCounts(4), {{"count": 0}}
    with Trainer(model, SGD(model.parameters(), lr=1.0), state=state) as trainer:
        for batch in trainer.iterate_batches({source}):
            trainer.minimize_loss(loss := model(batch))
            state["count"] += 1
    assert "FAILS" not in os.environ
    assert (loss.item(), state["count"], model.counts.tolist()) == (1, 8, [2, 2, 2, 2])
    """
    job_file = write_job(jobs, script, SINGLE_WORKER)
    wait_for_exit(jobs.start_job(job_file, environment={"FAILS": "1"}), 120, 1)
    job = jobs.run_job(job_file)
    assert job.load_model()["counts"].tolist() == [2, 2, 2, 2]
