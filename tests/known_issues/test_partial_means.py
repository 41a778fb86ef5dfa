"""A mean must select a checkpoint exactly if all workers have validated that version."""

import re

from ltps.exchange.assignment import ExitCode
from tests.known_issues.support import mark_known_issue
from tests.support.scripts import BEST_SCORE, write_job
from tests.training.settings import EXACT_MODE

SETTINGS = EXACT_MODE | BEST_SCORE | {"checkpoint.best_threshold": 0.5}


@mark_known_issue("only model.eval() or a forward pass waits for the longer partitions")
def test_validation_without_a_forward_pass_selects_a_checkpoint_with_uneven_partitions(jobs):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for _ in trainer.iterate_batches(range(3 + 4 * trainer.worker_index)):
            trainer.minimize_loss(model(0))
        trainer.average_metrics({"score": model.counts.item()})
    """
    job = jobs.run_job(write_job(jobs, script, SETTINGS), None)
    assert job.process.returncode == ExitCode.FINISHED, job.read_output()


@mark_known_issue("only the worker with the longest partition sees is_finished before the call")
def test_sums_of_an_uneven_last_epoch_have_all_workers(jobs):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        while True:
            for _ in trainer.iterate_batches(range(3 + 4 * trainer.worker_index)):
                trainer.minimize_loss(model(0))
            if trainer.is_finished:
                break
            print(f"worker_count={trainer.sum_tensors({'count': 1})['count']}", flush=True)
    """
    job = jobs.run_job(write_job(jobs, script, EXACT_MODE | {"job.step_count": 14}))
    assert set(re.findall(r"worker_count=(\d)", job.read_output())) == {"2"}
