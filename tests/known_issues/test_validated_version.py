"""All workers must validate the version that their mean is recorded for."""

import pytest

from tests.known_issues.support import mark_known_issue
from tests.support.scripts import BEST_SCORE, write_job
from tests.training.settings import EXACT_MODE


@mark_known_issue("the worker with the shorter partition does not wait for the last step")
@pytest.mark.parametrize("construct", ["mean_per_step", "compiled"])
def test_workers_with_uneven_partitions_validate_the_exported_model(jobs, construct):
    script = f"""
    model = nn.Linear(1, 1, bias=False)
    module = torch.compile(model, backend="eager") if {construct == "compiled"} else model
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for index in trainer.iterate_batches(range(3 + 4 * trainer.worker_index)):
            module(torch.ones(1)).backward()
            trainer.step(1.0)
            if {construct == "mean_per_step"}:
                trainer.average_metrics(dict(index=index))
        model.eval()
        with torch.no_grad():
            mean = trainer.average_metrics(dict(score=module(torch.ones(1)).item()))["score"]
        (DIRECTORY / f"mean-{{trainer.worker_index}}").write_text(str(mean))
    """
    job = jobs.run_job(write_job(jobs, script, EXACT_MODE | BEST_SCORE))
    mean = float((jobs.directory / "mean-1").read_text())
    assert mean == pytest.approx(job.load_model()["weight"].item())
