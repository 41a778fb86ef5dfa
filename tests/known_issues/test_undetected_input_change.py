"""Inputs that differ between launches must give the right result, or exit code 2."""

import numpy as np
import pytest

from ltps.exchange.assignment import ExitCode
from tests.known_issues.support import create_case
from tests.support.scripts import SINGLE_WORKER, run_until_interruption, write_job

SAMPLE_COUNT = 240
ONE_EPOCH = """
is_changed = "IS_CHANGED" in os.environ
worker_index, worker_count = ltps.torch.get_worker_index(), ltps.torch.get_worker_count()
{source}
model = UseCounts(240)
with Trainer(model, SGD(model.parameters(), worker_count)) as trainer:
    for batch in trainer.iterate_batches(source):
        trainer.minimize_loss({loss})
"""
REORDERED_FILES = """
files = torch.arange(240).view(8, 30)
source = data.DataLoader(files[[0, *range(7, 0, -1)] if is_changed else range(8)].flatten(), 4)
"""
RESHUFFLED_FUNCTION = """
batches = torch.randperm(240, generator=torch.Generator().manual_seed(int(is_changed))).split(4)

def source(partition_index, step):
    if step >= len(batches):
        raise StopIteration
    return batches[step]
"""
RELABELED_STREAM = """
class Samples:
    def __iter__(self):
        for indices in torch.arange(240).split(4):
            yield indices, torch.tensor(-1.0 if is_changed else 1.0)

source = Samples()
"""


@pytest.mark.parametrize(
    ("source", "overrides"),
    [
        create_case("file_order", "only the first batch is compared", REORDERED_FILES, {}),
        create_case(
            "load_batch",
            "load_batch is not verified after a change of the script, arguments or seed",
            RESHUFFLED_FUNCTION,
            {"job.arguments": ["--verbose"]},
        ),
        create_case("labels", "the digest omits floats", RELABELED_STREAM, {}),
    ],
)
def test_changed_resume_trains_each_sample_once_or_is_refused(jobs, source, overrides):
    loss = "model(batch[0]) * batch[1]" if source == RELABELED_STREAM else "model(batch)"
    job_file = write_job(jobs, ONE_EPOCH.format(source=source, loss=loss), SINGLE_WORKER)
    run_until_interruption(jobs, job_file, 10)
    job = jobs.start_job(job_file, "--resume", overrides=overrides, environment={"IS_CHANGED": "1"})
    if job.wait_for_exit(None) != ExitCode.INVALID_INPUT:
        job.wait_for_exit()
        np.testing.assert_allclose(job.load_model()["counts"], np.ones(SAMPLE_COUNT), atol=1e-5)
