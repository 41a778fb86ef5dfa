"""An unchanged, seeded script must train the same steps after a restore."""

from tests.known_issues.support import mark_known_issue
from tests.support.scripts import assert_resume_equals_pytorch
from tests.training.test_epoch_decisions import assert_exact_restores

PERSISTENT_VALIDATION = """
held_out = DataLoader(range(2), num_workers=1, persistent_workers=True)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        for batch in trainer.iterate_batches(range(5)):
            train_batch(batch, torch.rand(()).item())
        if not trainer.is_skipping:
            list(held_out)
"""


@mark_known_issue("the loader draws its base seed once per process")
def test_skipped_persistent_loader_keeps_the_random_numbers(tmp_path):
    assert_exact_restores(tmp_path, PERSISTENT_VALIDATION)


INITIAL_LOSS = """
model = UseCounts(1)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    initial_loss = (model.counts - 2).square().item()
    for _ in trainer.iterate_batches(range(10)):
        trainer.minimize_loss((model.counts - 2).square() / initial_loss)
"""


@mark_known_issue("the `with` block starts with the checkpoint's weights")
def test_resume_keeps_a_value_that_the_initial_weights_gave(jobs):
    assert_resume_equals_pytorch(jobs, INITIAL_LOSS, [6])
