"""A refused resume leaves the checkpoint as it was."""

from ltps.exchange.assignment import ExitCode
from tests.training.settings import EXACT_MODE

SCRIPT = """
    import itertools, os, random, torch, ltps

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


FUNCTION_SCRIPT = """
    import os, torch, ltps

    torch.manual_seed(int(os.environ["SEED"]))
    rows = torch.randperm(64).view(16, 4)
    model = torch.nn.Embedding(64, 1, sparse=True)
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters())) as trainer:
        for ids in trainer.iterate_batches(lambda partition, step: rows[step]):
            trainer.minimize_loss(model(ids).sum())
"""


def test_function_must_return_the_same_batches_also_if_the_script_has_changed(jobs):
    settings = {"cluster.worker_count": 1, "job.step_count": 8}
    job_file = jobs.write_job(FUNCTION_SCRIPT, settings)
    jobs.run_job(job_file, overrides={"job.step_count": 4}, environment={"SEED": "1"})
    refused = jobs.run_job(job_file, ExitCode.INVALID_INPUT, environment={"SEED": "2"})
    assert "load_batch now returns another batch" in refused.read_output().splitlines()[-1]
    job_file = jobs.write_job(FUNCTION_SCRIPT + "    print('edited')", settings)
    environment = {"SEED": "2", "LTPS_RESUME": "1"}
    refused = jobs.run_job(job_file, ExitCode.INVALID_INPUT, environment=environment)
    assert "load_batch now returns another batch" in refused.read_output().splitlines()[-1]
    jobs.run_job(job_file, environment=environment | {"SEED": "1"})
