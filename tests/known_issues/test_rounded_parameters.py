"""The code after the `with` block must have the exported parameters with any encoding."""

from tests.known_issues.support import mark_known_issue
from tests.support.scripts import write_job

SCRIPT = """
model = nn.ParameterDict({"weight": torch.zeros(300, 1000)})
with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
    for step in trainer.iterate_batches(lambda partition, step: step):
        trainer.minimize_loss((model["weight"] * torch.randn(300, 1000)).sum())
        if step == 1:
            break
(DIRECTORY / f"final-{trainer.worker_index}").write_text(repr(model["weight"][:, 0].tolist()))
"""


@mark_known_issue("the exact copy gets only 2 failure timeouts", strict=False)
def test_worker_with_a_slow_link_waits_for_the_exact_parameters(jobs):
    settings = {"transport.encoding": "compact", "transport.host_relay": False}
    faults = [{"source": "server", "destination": "worker:0", "rate_mbit": 0.5}]
    job = jobs.run_job(write_job(jobs, SCRIPT, settings), faults=faults)
    expected = repr(job.load_model()["weight"][:, 0].tolist())
    assert [(jobs.directory / f"final-{index}").read_text() for index in (0, 1)] == [expected] * 2
