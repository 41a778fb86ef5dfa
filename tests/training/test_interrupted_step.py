SCRIPT = """
    import itertools, time, torch, ltps

    model = torch.nn.Embedding.from_pretrained(torch.ones(100_000, 1), freeze=False, sparse=True)
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=0.01)) as trainer:
        for step in trainer.iterate_batches(lambda partition, step: step):
            for row in itertools.count():
                loss = model(torch.tensor([row])).sum()
                if (trainer.generation, step) != (1, 3) or loss == 0:
                    break
                time.sleep(0.01)
            loss.backward()
            trainer.step(loss)
"""


def test_step_that_a_rollback_interrupts_logs_no_loss(jobs):
    settings = {"job.step_count": 6, "cluster.worker_count": 1, "cluster.shard_count": 3}
    job = jobs.start_job(jobs.write_job(SCRIPT, settings | {"checkpoint.rewind": False}))
    job.wait_for_step(2)
    job.signal_node("server:1")
    job.wait_for_exit()
    metrics = job.read_events("metrics")
    assert [event["step"] for event in metrics] == [*range(3), *range(6)]
    assert min(event["values"]["loss"] for event in metrics) > 0.9
