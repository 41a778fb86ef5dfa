"""A caller's variable is restored although the inner loop has an argument of the same name."""

from tests.training.test_epoch_decisions import assert_exact_restores

PASSED_GLOBAL = """
import operator

weight = 1.0

def train_epoch():
    for batch in trainer.iterate_batches(range(4)):
        operator.call(lambda *_: None, trainer, weight)
        train_batch(batch)

with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(4):
        train_epoch()
        if not trainer.is_skipping:
            weight *= 0.5
            optimizer.param_groups[0]["lr"] = weight
"""


def test_global_that_the_inner_loop_passes_to_an_imported_function_is_restored(tmp_path):
    assert_exact_restores(tmp_path, PASSED_GLOBAL)
