"""A rollback that runs the script again must equal a start in a new process."""

import pytest

from tests.known_issues.support import create_case, run_with_rollback

IMPORTED_MODULE = """
import settings

settings.loss_weight *= 2
model = UseCounts(3)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for epoch in range(2):
        for index in trainer.iterate_batches(range(3)):
            if (epoch, index) == (1, 1):
                wait_for_fault()
            trainer.minimize_loss(settings.loss_weight * model(index))
"""
RESTORED_WEIGHTS = """
model = UseCounts(1)
with Trainer(model, SGD(model.parameters(), 0.25)) as trainer:
    for epoch in range(2):
        for _ in trainer.iterate_batches(range(2)):
            trainer.minimize_loss((model.counts - 16).square().sum())
        trained_counts = model.counts.detach().clone()
        try:
            model.counts.data.zero_()
            wait_for_fault()
            trainer.average_metrics({"score": 1.0})
        finally:
            model.counts.data.copy_(trained_counts)
"""
BARE_EXCEPT = """
model = UseCounts(3)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for index in trainer.iterate_batches(range(3), epoch_count=2):
        trainer.minimize_loss(model(index))
        if trainer.step_index == 3:
            try:
                wait_for_fault()
                trainer.average_metrics({"score": 1.0})
            except:
                pass
"""


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        create_case("imported_module", "imported modules are kept", IMPORTED_MODULE, [4, 4, 4]),
        create_case("finally", "it overwrites the restored weights", RESTORED_WEIGHTS, [15]),
        create_case("bare_except", "it catches the restart", BARE_EXCEPT, [2, 2, 2]),
    ],
)
def test_rollback_gives_the_result_of_an_uninterrupted_run(jobs, script, expected):
    (jobs.directory / "settings.py").write_text("loss_weight = 1.0")
    assert run_with_rollback(jobs, script).load_model()["counts"].tolist() == expected
