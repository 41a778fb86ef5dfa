"""A script that hangs before its restart must cost only time."""

from tests.support.scripts import wait_for_exit

SCRIPT = """
import os, pathlib, time, torch, ltps

marker = pathlib.Path(__file__).with_name("has_hung")
time.sleep(7)
model = torch.nn.Embedding.from_pretrained(torch.zeros(20, 1), freeze=False, sparse=True)
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), 1)) as trainer:
    try:
        for index, ids in enumerate(trainer.iterate_batches(torch.arange(20))):
            (-model(ids)).sum().backward()
            trainer.step()
            if (trainer.generation, trainer.worker_index, index) == (1, 1, 9):
                os.kill(os.getpid(), 9)
    finally:
        time.sleep(1)
        if trainer.worker_index == 2 and not marker.exists():
            marker.touch()
            time.sleep(600)
"""
JOB = """
[job]
script = "train.py"
[cluster]
worker_count = 3
shard_count = 1
stall_timeout_s = 30
[sync]
staleness_bound = 0
loss_limit = 0
[checkpoint]
interval_s = 3600
"""


def test_slowly_starting_script_that_hangs_before_its_restart_is_replaced(jobs):
    (jobs.directory / "train.py").write_text(SCRIPT)
    (job_file := jobs.directory / "job.toml").write_text(JOB)
    wait_for_exit(job := jobs.start_job(job_file), 180)
    assert job.load_model()["weight"].ravel().tolist() == [1] * 20
