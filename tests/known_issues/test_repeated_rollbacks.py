"""One fault must not cause rollback after rollback."""

from tests.known_issues.support import mark_known_issue
from tests.support.scripts import wait_for_script, write_job

RESTARTING_SCRIPT = """
model = nn.Embedding(100, 1, sparse=True)
with Trainer(model, SGD(model.parameters(), 1)) as trainer:
    try:
        for index, ids in enumerate(trainer.iterate_batches(torch.arange(100))):
            model(ids).sum().backward()
            trainer.step()
            time.sleep(0.03)
            if index == 10:
                (DIRECTORY / "waiting").touch()
    finally:
        time.sleep(2 * (trainer.worker_index == 2))
"""


@mark_known_issue("the successors are lost with their relay", strict=False)
def test_restart_of_all_scripts_of_a_relay_causes_one_rollback(jobs):
    settings = {"cluster.worker_count": 3, "job.step_count": None, "transport.host_relay": True}
    job = jobs.start_job(write_job(jobs, RESTARTING_SCRIPT, settings))
    wait_for_script(jobs, job)
    job.signal_node("server:0")
    job.wait_for_exit()
    assert not job.read_events("node_lost", reason="its relay has exited")
