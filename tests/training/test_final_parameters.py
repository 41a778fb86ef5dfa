"""The code after the `with` block has the final parameters, however late they arrive."""

from tests.support.scripts import write_job

SCRIPT = """
model = nn.ParameterDict({"weight": torch.zeros(300, 1000)})
with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
    for _ in trainer.iterate_batches(range(30 if trainer.worker_index else 1), 1):
        trainer.minimize_loss(-model["weight"].sum())
values = model["weight"].detach().unique().tolist()
(DIRECTORY / f"final-{trainer.worker_index}").write_text(repr(values))
"""


def test_finished_worker_with_a_slow_link_waits_for_the_final_parameters(jobs):
    settings = {"transport.encoding": None, "transport.host_relay": False}
    faults = [{"source": "server", "destination": "worker:0", "rate_mbit": 3}]
    job = jobs.run_job(write_job(jobs, SCRIPT, settings), faults=faults)
    expected = repr([job.load_model()["weight"].max().item()])
    assert [(jobs.directory / f"final-{index}").read_text() for index in (0, 1)] == [expected] * 2
