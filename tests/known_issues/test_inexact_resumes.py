"""An unchanged, seeded script must train the same steps after a restore."""

import pytest

from ltps.config.loading import ConfigError
from tests.known_issues.support import mark_known_issue
from tests.support.scripts import assert_resume_equals_pytorch
from tests.training.test_epoch_decisions import assert_exact_restores

ZIPPED_LOADER = """
first, second = (DataLoader(range(5), shuffle=True) for _ in range(2))
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        for batch, other in zip(trainer.iterate_batches(first), second):
            train_batch(batch, other)
"""
OWN_GENERATOR = """
generator = np.random.default_rng(0)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        for batch in trainer.iterate_batches(generator.permutation(5).tolist()):
            train_batch(batch, generator.random())
"""
PERSISTENT_VALIDATION = """
held_out = DataLoader(range(2), num_workers=1, persistent_workers=True)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        for batch in trainer.iterate_batches(range(5)):
            train_batch(batch, torch.rand(()).item())
        if not trainer.is_skipping:
            list(held_out)
"""


@pytest.mark.xfail(strict=True, raises=(AssertionError, ConfigError), reason="other random numbers")
@pytest.mark.parametrize(
    "script",
    [ZIPPED_LOADER, OWN_GENERATOR, PERSISTENT_VALIDATION],
    ids=["zipped_loader", "own_generator", "persistent_validation"],
)
def test_restore_keeps_the_random_numbers(tmp_path, script):
    assert_exact_restores(tmp_path, script)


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
