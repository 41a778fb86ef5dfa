"""Without any fault, a script must train PyTorch's model, or get an error that names the cause."""

from tests.known_issues.support import mark_known_issue
from tests.support.scripts import assert_equals_pytorch_or_refused, write_job
from tests.training.settings import EXACT_MODE

MAX_NORM = """
torch.manual_seed(1)
model = nn.Embedding(10, 8, max_norm=0.5, sparse=True)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for ids in trainer.iterate_batches(torch.arange(6).split(2)):
        with torch.no_grad():
            model(torch.arange(10))
        trainer.minimize_loss(model(ids).square().sum())
"""


@mark_known_issue("validation renormalizes no stored row")
def test_table_with_max_norm_equals_pytorch_or_is_refused(jobs):
    job = jobs.start_job(write_job(jobs, MAX_NORM, EXACT_MODE))
    assert_equals_pytorch_or_refused(jobs, job, MAX_NORM, "max_norm")


@mark_known_issue("non-persistent buffers beyond 8 MiB are not broadcast")
def test_workers_start_from_a_large_non_persistent_buffer_of_worker_0(jobs):
    script = """
    model = UseCounts(2)
    indices = torch.full((9 << 17,), ltps.torch.get_worker_index())  # 9 MiB
    model.register_buffer("indices", indices, persistent=False)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for _ in trainer.iterate_batches(range(3)):
            trainer.minimize_loss(model(model.indices[0]))
    """
    job = jobs.run_job(write_job(jobs, script, EXACT_MODE))
    assert job.load_model()["counts"].tolist() == [6, 0]
