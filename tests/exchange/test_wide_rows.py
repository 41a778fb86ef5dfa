"""A server's memory is linear in the width of a table."""

from tests.support.scripts import SINGLE_WORKER, write_job


def test_server_reads_a_16_mib_table_of_wide_rows_within_1_gib(jobs):
    script = """
    model = nn.Embedding(512, 8192, sparse=True)
    optimizer = SGD(model.parameters(), 1.0)
    with Trainer(model, optimizer, get_ids=lambda ids: {"weight": ids}) as trainer:
        for ids in trainer.iterate_batches([torch.arange(512)] * 5):
            model(ids).sum().backward()
            trainer.step(1.0)
    """
    job = jobs.run_job(write_job(jobs, script, SINGLE_WORKER | {"cluster.failure_timeout_s": 30}))
    events = job.read_events("transport_counters", node="server:0")
    assert max(event["max_rss_bytes"] for event in events) < 1 << 30
