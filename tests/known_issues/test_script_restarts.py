"""A script that must restart costs only time."""

from tests.known_issues.support import mark_known_issue
from tests.support.scripts import wait_for_exit, write_job
from tests.training.settings import EXACT_MODE

SIGNALLED_VALIDATION = """
import signal, subprocess

model = UseCounts(1)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for _ in trainer.iterate_batches(lambda partition, step: step):
        trainer.minimize_loss(model(0))
    model.eval()
    child = subprocess.Popen(["sleep", "1"])
    if trainer.worker_index == 1 and not (marker := DIRECTORY / "signalled").exists():
        marker.touch()
        os.kill(os.getpid(), signal.SIGTERM)
        child.terminate()
    child.wait()
    trainer.average_metrics({"score": 1.0})
"""


@mark_known_issue("the script restarts after the last step", strict=False)
def test_stop_signal_to_one_worker_in_the_final_validation_does_not_fail_the_job(jobs):
    job_file = write_job(jobs, SIGNALLED_VALIDATION, EXACT_MODE | {"job.step_count": 3})
    wait_for_exit(jobs.start_job(job_file), 180)
