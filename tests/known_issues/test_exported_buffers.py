"""The export must have the buffers that were changed last."""

from tests.known_issues.support import mark_known_issue
from tests.support.scripts import write_job


@mark_known_issue("the buffers are those of the worker that trained the last step")
def test_export_has_the_statistics_that_a_worker_with_a_shorter_partition_recomputed(jobs):
    script = """
    model, batch = nn.BatchNorm1d(1), torch.tensor([[0.0], [2.0]])
    with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
        for features in trainer.iterate_batches([batch] * (4 + trainer.worker_index)):
            trainer.minimize_loss(model(features).square().mean())
        if trainer.worker_index == 0:
            torch.optim.swa_utils.update_bn([batch + 2], model)
    """
    assert jobs.run_job(write_job(jobs, script)).load_model()["running_mean"].item() == 3
