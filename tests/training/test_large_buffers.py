"""Non-persistent buffers of any size start from worker 0's, or are refused by name."""

from ltps.exchange.assignment import ExitCode
from tests.support.scripts import write_job
from tests.training.settings import EXACT_MODE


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


def test_buffer_beyond_the_limit_of_the_state_must_be_equal_on_all_workers(jobs):
    script = """
    model = UseCounts(1)
    for name, value in ("equal", 1), ("unequal", ltps.torch.get_worker_index()):
        model.register_buffer(name, torch.full((33 << 17,), value), persistent=False)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for _ in trainer.iterate_batches(range(3)):
            trainer.minimize_loss(model(0))
    """
    job = jobs.run_job(write_job(jobs, script, EXACT_MODE), ExitCode.FAILED)
    assert "buffer 'unequal' differs from worker 0's" in job.read_output()
