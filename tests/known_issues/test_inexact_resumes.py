"""An unchanged, seeded script must train the same steps after a restore."""

import os
from unittest import mock

from ltps.worker.child_processes import SOURCE_CRC_VARIABLE
from tests.known_issues.support import mark_known_issue
from tests.support.scripts import STOP_SIGNAL, assert_resume_equals_pytorch
from tests.training.test_epoch_decisions import RETURNED_TOTAL, assert_exact_restores, train_script
from tests.training.test_restored_script_state import OVERSIZED_RESULT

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


@mark_known_issue("an edited script gets no saved variables, and a returned total is not compared")
def test_resume_of_an_edited_script_keeps_the_total_of_its_epoch(tmp_path):
    edit = f"import os; os.environ[{SOURCE_CRC_VARIABLE!r}] += '1'"
    with mock.patch.dict(os.environ, {SOURCE_CRC_VARIABLE: "1"}):
        script = edit + RETURNED_TOTAL
        expected = train_script(tmp_path, script, {})
        assert train_script(tmp_path, script, {7: "step_count"}) == expected


@mark_known_issue("a result that exceeds the checkpoint's limit is recomputed with newer weights")
def test_resume_keeps_an_oversized_result_that_reaches_the_state(jobs):
    script = OVERSIZED_RESULT.format(statement='state["total"] += logits[0].item()')
    assert_resume_equals_pytorch(jobs, script, [STOP_SIGNAL])
