"""A resume must be refused if any trained batch has changed."""

import pytest

from ltps.exchange.assignment import ExitCode
from tests.known_issues.support import mark_known_issue
from tests.support.scripts import SINGLE_WORKER, write_job

SCRIPT = """
samples = list(range(8))
if "SWAPS_SAMPLES" in os.environ:
    samples[1], samples[7] = samples[7], samples[1]

def load_batch(partition, step):
    return torch.tensor(samples[step])

class StatefulSource:
    index = 0

    def __iter__(self):
        while self.index < len(samples):
            self.index += 1
            yield torch.tensor(samples[self.index - 1])

    def state_dict(self):
        return dict(index=self.index)

    def load_state_dict(self, state):
        self.index = state["index"]

model = UseCounts(8)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for index in trainer.iterate_batches({source}):
        trainer.minimize_loss(model(index))
"""


@mark_known_issue("a restore compares only one batch of such a source")
@pytest.mark.parametrize("source", ["load_batch", "StatefulSource()"])
def test_resume_with_another_earlier_batch_is_refused(jobs, source):
    """The resumed job would train sample 1 twice, and never sample 7."""
    job_file = write_job(jobs, SCRIPT.format(source=source), SINGLE_WORKER | {"job.step_count": 8})
    jobs.run_job(job_file, overrides={"job.step_count": 4})
    job = jobs.run_job(job_file, None, environment={"SWAPS_SAMPLES": "1"})
    assert job.process.returncode == ExitCode.INVALID_INPUT
