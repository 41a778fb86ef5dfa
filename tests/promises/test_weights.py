"""Checks the weight with which gradients from other sites reach a table."""

import numpy as np

THREE_SITES = {"cluster.worker_count": 6, "cluster.shard_count": 3, "cluster.sites": list("abc")}


def test_deferred_rows_keep_their_weight_when_other_workers_finish(jobs):
    script = """
        import torch, ltps

        def load_batch(partition, step):
            if step >= (12 if partition % 2 == 0 else 6):
                raise StopIteration
            return torch.arange(30 * step, 30 * step + 30)

        model = torch.nn.Embedding.from_pretrained(torch.zeros(360, 4), freeze=False, sparse=True)
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=1)) as trainer:
            for ids in trainer.iterate_batches(load_batch):
                (-model(ids).sum()).backward()
                trainer.step()
    """
    job = jobs.run_job(jobs.write_job(script, THREE_SITES))
    weight = job.load_model()["weight"]
    np.testing.assert_allclose(weight[: 6 * 30], 1, rtol=1e-5)
    np.testing.assert_allclose(weight[6 * 30 :], 0.5, rtol=1e-5)


def test_small_columns_of_infrequent_rows_get_their_gradient(jobs):
    script = """
        import torch, ltps

        model = torch.nn.Embedding.from_pretrained(torch.zeros(400, 16), freeze=False, sparse=True)
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=1)) as trainer:
            for ids in trainer.iterate_batches(lambda _, step: torch.arange(step % 8, 400, 8)):
                (model(ids) @ torch.tensor([-1] + [-0.05] * 15)).sum().backward()
                trainer.step()
    """
    job = jobs.run_job(jobs.write_job(script, {**THREE_SITES, "job.step_count": 40}))
    expected = [5] + [0.25] * 15
    np.testing.assert_allclose(job.load_model()["weight"].mean(axis=0), expected, rtol=0.1)
