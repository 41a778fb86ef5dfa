"""A resume must be refused if any trained batch has changed."""

import pytest

from ltps.exchange.assignment import ExitCode
from tests.known_issues.support import create_case
from tests.support.scripts import SINGLE_WORKER, write_job

SCRIPT = """
samples = list(range(8))
is_resumed = "SWAPS_SAMPLES" in os.environ
if is_resumed:
    samples[1], samples[7] = samples[7], samples[1]

class StatefulSource:
    def __init__(self, first_available_index=0):
        self.state, self.first_available_index = dict(index=0), first_available_index

    def __iter__(self):
        while (index := self.state["index"]) < len(samples):
            if index < self.first_available_index:
                raise FileNotFoundError(index)
            self.state["index"] += 1
            yield samples[index], self.state.get("level", 0) + index / 10

    def state_dict(self):
        return dict(self.state)

    def load_state_dict(self, state):
        self.state = dict(state)

model, source = UseCounts(8), {source}
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for index, _ in trainer.iterate_batches(source):
        trainer.minimize_loss(model(index))
        if trainer.step_index == 2:
            {statement}
"""
KILL_ONCE = 'if not (DIRECTORY / "killed").exists(): (DIRECTORY / "killed").touch(); os._exit(9)'


@pytest.mark.parametrize(
    ("source", "statement"),
    [
        create_case(
            "lost_worker",
            "the digest is lost with the worker",
            "lambda partition, step: (samples[step], 0.0)",
            KILL_ONCE,
        ),
        create_case(
            "edited_state",
            "no replay reaches the saved state",
            "StatefulSource()",
            'source.state["level"] = 1',
        ),
        create_case(
            "replay_raises", "the replay ends early", "StatefulSource(int(is_resumed))", "pass"
        ),
    ],
)
def test_resume_with_another_earlier_batch_is_refused(jobs, source, statement):
    """The resumed job trains sample 1 twice, and never sample 7."""
    script = SCRIPT.format(source=source, statement=statement)
    job_file = write_job(jobs, script, SINGLE_WORKER | {"job.step_count": 8})
    jobs.run_job(job_file, overrides={"job.step_count": 6})
    job = jobs.run_job(job_file, None, environment={"SWAPS_SAMPLES": "1"})
    assert job.process.returncode == ExitCode.INVALID_INPUT, job.load_model()
