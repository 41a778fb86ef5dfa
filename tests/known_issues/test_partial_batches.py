"""A batch must be applied by all shards or counted as skipped."""

from tests.exchange.test_loss_accounting import (
    count_reported_batches,
)
from tests.known_issues.support import mark_known_issue
from tests.support.scripts import continue_script, wait_for_exit, write_job


@mark_known_issue("a new leader infers a lost relay only from two lost workers", strict=False)
def test_batch_of_a_relay_with_one_live_worker_is_applied_or_counted(jobs):
    script = """
    if ltps.torch.get_worker_index() == 3 and (DIRECTORY / "killed").exists():
        wait_for_fault()
    row_ids = torch.arange(4 * 50 * 64).view(4, 50, 64)
    model = nn.Embedding.from_pretrained(torch.zeros(row_ids.numel(), 256), False, sparse=True)
    optimizer = SGD(model.parameters(), 4.0)
    with Trainer(model, optimizer, get_ids=lambda ids: {"weight": ids}) as trainer:
        for ids in trainer.iterate_batches(lambda partition, step: row_ids[partition, step % 50]):
            time.sleep(0.05)
            while trainer.step_index == 15 and not (DIRECTORY / "killed").exists():
                time.sleep(0.02)
            if trainer.step_index == 45:
                wait_for_fault()
            (-model(ids).sum()).backward()
            trainer.step(1.0)
    """
    settings = {
        "job.step_count": 50,
        "cluster.worker_count": 4,
        "cluster.sites": ["a", "b"],
        "sync.loss_limit": 0.3,
        "transport.error_correction": False,
    }
    faults = [{"source": "relay", "destination": "server", "drop": 0.2, "delay_ms": 20}]
    job = jobs.start_job(write_job(jobs, script, settings), faults=faults)
    relay = job.wait_for_event("step_closed", hop="relay", site="b", step=2)["node"]
    (jobs.directory / "killed").touch()
    job.signal_node("worker:3")
    job.wait_for_step(job.wait_for_event("readers_changed")["step"] + 6)
    for node in "coordinator:0", relay:
        job.signal_node(node)
    continue_script(jobs)
    wait_for_exit(job, 40)
    is_complete = job.load_model()["weight"].reshape(4 * 50, -1).min(axis=1) > 0.5
    assert count_reported_batches(job) == (~is_complete).sum()
