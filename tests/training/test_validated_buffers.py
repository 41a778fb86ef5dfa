"""A best checkpoint that lacks the buffers of its validation does not get the verdict `good`."""

import pytest
from safetensors.numpy import load_file

from ltps.exchange.assignment import ExitCode
from tests.support.scripts import BEST_SCORE, SINGLE_WORKER, write_job
from tests.training.settings import EXACT_MODE

MESSAGE = "buffers that the best checkpoint lacks"

NORMALIZATION = """
model, batch = nn.Sequential(nn.BatchNorm1d(1), nn.Linear(1, 1)), torch.tensor([[0.0], [2.0]])
model.register_buffer("average", torch.zeros(()))
model.register_buffer("unset", torch.tensor(math.nan))
model.register_buffer("pass_count", torch.zeros(()))

def count_pass(*_):
    model.pass_count += 1

def validate(score):
    model.eval()
    with torch.no_grad():
        model(batch), model(batch)
    trainer.average_metrics(dict(score=score))
    model.train()

model[1].register_forward_hook(count_pass)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    validate(-9)
    for epoch in range(2):
        for _ in trainer.iterate_batches(range(2 + 2 * trainer.worker_index)):
            trainer.minimize_loss(model(batch + trainer.worker_index).square().mean())
            model.average += 1
        if epoch == {epoch}:
            torch.optim.swa_utils.update_bn([batch + 50], model)
        validate(-epoch)
"""


def list_buffer_problems(job):
    return [item for item in job.get_report()["verdict"]["problems"] if MESSAGE in item]


@pytest.mark.parametrize(("epoch", "problem_count"), [(0, 1), (1, 0)], ids=["best", "worse"])
def test_verdict_names_statistics_that_only_the_best_validation_had(jobs, epoch, problem_count):
    script = NORMALIZATION.format(epoch=epoch)
    job = jobs.run_job(write_job(jobs, script, EXACT_MODE | BEST_SCORE))
    assert len(list_buffer_problems(job)) == problem_count


def test_best_checkpoint_at_the_step_count_has_the_validated_buffers_or_a_warning(jobs):
    script = """
    model = UseCounts(1)
    model.register_buffer("update_count", torch.zeros(()))
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for index in trainer.iterate_batches(range(9)):
            trainer.minimize_loss(model(0))
            assert index != int(os.environ.get("FAILING_INDEX", -1))
            model.update_count += 1
            trainer.average_metrics({"score": model.update_count})
    """
    job_file = write_job(jobs, script, SINGLE_WORKER | BEST_SCORE)
    job = jobs.run_job(job_file, overrides={"job.step_count": 3})
    assert load_file(job.output_directory / "best/model.safetensors")["update_count"] == 3
    assert not list_buffer_problems(job)

    overrides = {"job.step_count": 5}
    jobs.run_job(job_file, ExitCode.FAILED, overrides=overrides, environment={"FAILING_INDEX": "4"})
    job = jobs.run_job(job_file, overrides=overrides)
    update_count = load_file(job.output_directory / "best/model.safetensors")["update_count"]
    assert (update_count == 5) != bool(list_buffer_problems(job))
