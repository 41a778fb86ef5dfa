"""A drain between a step's rows and its dense gradient, which `minimize_loss` sends apart."""

import time

import pytest

from ltps.coordinator.partial_batches import PARTIAL_BATCH_REASON
from tests.support.scripts import continue_script, wait_for_script, write_job

SETTINGS = {
    "job.step_count": 20,
    "cluster.worker_count": 4,
    "cluster.failure_timeout_s": 3,
    "sync.step_deadline_ms": 500,
}
SCRIPT = """
import contextlib

class PausingMode(torch.utils._python_dispatch.TorchDispatchMode):
    def __torch_dispatch__(self, function, types, arguments=(), options=None):
        result = function(*arguments, **options or {})
        if function is torch.ops.aten.mm.default and result.shape == (80, 64):
            (DIRECTORY / f"sent-{trainer.worker_index}").touch()
            if trainer.worker_index == 3:
                while len(list(DIRECTORY.glob("sent-*"))) < 4:
                    time.sleep(0.02)
                wait_for_fault()
        return result

model = nn.ModuleDict({
    "rows": nn.Embedding.from_pretrained(torch.zeros(80 + 1024, 64), False, sparse=True),
    "dense": nn.Linear(64, 80, bias=False),
})
nn.init.zeros_(model.dense.weight)
optimizer = SGD(model.parameters(), 4.0)
scheduler = lr_scheduler.LambdaLR(optimizer, lambda step: 1 + step)
with Trainer(model, optimizer, scheduler) as trainer:
    for index in trainer.iterate_batches(lambda partition, step: (4 * step + partition) % 80):
        rows = model.rows(torch.tensor([index, *range(80, 80 + 1024)])).sum()
        loss = -rows - model.dense(1 + 0 * rows.expand(16384, 64))[0, index]
        with PausingMode() if trainer.step_index == 5 else contextlib.nullcontext():
            while index >= 76 and not (DIRECTORY / "drained").exists():
                time.sleep(0.02)  # In the last step, since a drain fails if the job ends first.
            trainer.minimize_loss(loss)
"""


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("has_relay", [False, True])
def test_drained_aggregator_waits_for_a_live_workers_dense_gradient(jobs, has_relay, is_killed):
    settings = {
        "cluster.shard_count": 1,
        "cluster.server_count": 3,
        "cluster.sites": ["a", "b"],
        "transport.host_relay": has_relay,
    }
    job = jobs.start_job(write_job(jobs, SCRIPT, SETTINGS | settings))
    wait_for_script(jobs, job)
    delay = job.wait_for_event("step_delayed", hop="aggregator", site="b", step=5)
    drain = jobs.start_command(["drain", job.output_directory, delay["node"]])
    job.wait_for_event("placement_changed")
    if is_killed:
        job.signal_node("worker:3")
    else:
        time.sleep(2 * SETTINGS["cluster.failure_timeout_s"])  # No timeout may end the wait.
    continue_script(jobs)
    drain.wait_for_exit()
    (jobs.directory / "drained").touch()
    job.wait_for_exit()
    applying_steps = job.load_model()["dense.weight"][:, 0].round() - 1
    assert applying_steps[20:24].tolist() == [5, 5, 5, 5]
    assert job.load_model()["rows.weight"][20:24, 0].round().tolist() == [6, 6, 6, 6]
    # Only a rollback removes the rows of the killed worker's batch.
    reasons = [event["reason"] for event in job.read_events("generation_started")]
    assert reasons[1:] == [f"worker:3 {PARTIAL_BATCH_REASON}"] * is_killed
