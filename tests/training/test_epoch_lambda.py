"""A LambdaLR may read the loop variable `epoch`, also beside the script's own edits."""

from tests.support.scripts import SINGLE_WORKER, write_job


def test_first_step_of_a_resume_has_the_rate_of_its_epoch(jobs):
    script = """
    model, epoch = UseCounts(9), 0
    optimizer = SGD(model.parameters(), 1.0)
    scheduler = lr_scheduler.LambdaLR(optimizer, lambda _: 1 + epoch)
    with Trainer(model, optimizer, scheduler) as trainer:
        for epoch in range(3):
            optimizer.param_groups[0]["maximize"] = epoch > 0
            for index in trainer.iterate_batches(range(3 * epoch, 3 * epoch + 3)):
                assert trainer.is_skipping or index != 7 or "FAILS" not in os.environ
                trainer.minimize_loss(model(index))
    """
    job_file = write_job(jobs, script, SINGLE_WORKER)
    jobs.run_job(job_file, 1, environment={"FAILS": "1"})
    assert jobs.run_job(job_file).load_model()["counts"].tolist() == [1] * 3 + [-2] * 3 + [-3] * 3
