"""A refused resume leaves the checkpoint as it was."""

from ltps.exchange.assignment import ExitCode
from tests.training.settings import EXACT_MODE

SCRIPT = """
    import itertools, os, random, torch, ltps

    torch.multiprocessing.set_start_method("fork")  # The script cannot run twice in one process.
    days = itertools.count()

    class DailyFiles(torch.utils.data.IterableDataset):
        def __iter__(self):
            first = 8 * next(days)
            return iter(random.Random(os.environ["SEED"]).sample(range(first, first + 8), 8))

    model = torch.nn.Embedding.from_pretrained(torch.zeros(16, 1), freeze=False, sparse=True)
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=1)) as trainer:
        for ids in trainer.iterate_batches(torch.utils.data.DataLoader(DailyFiles()), 2):
            (-model(ids)).sum().backward()
            trainer.step()
"""


def test_other_order_is_refused_and_the_same_order_resumes(jobs):
    job_file = jobs.write_job(SCRIPT, {**EXACT_MODE, "cluster.worker_count": 1})
    jobs.run_job(job_file, overrides={"job.step_count": 12}, environment={"SEED": "1"})
    refused = jobs.run_job(job_file, ExitCode.INVALID_INPUT, environment={"SEED": "2"})
    assert "worker:0: cannot continue epoch 1" in refused.read_output().splitlines()[-1]
    job = jobs.run_job(job_file, environment={"SEED": "1"})
    assert (job.load_model()["weight"] == 1).all()
    assert job.get_report()["skipped_batch_count"] == 0
