"""An unchanged, seeded script must train the same steps after a restore."""

import pytest

from tests.known_issues.support import create_case, mark_known_issue
from tests.support.scripts import STOP_SIGNAL, assert_resume_equals_pytorch
from tests.training.test_epoch_decisions import train_script
from tests.training.test_restored_script_state import OVERSIZED_RESULT


@mark_known_issue("a result that exceeds the checkpoint's limit is recomputed with newer weights")
def test_resume_keeps_an_oversized_result_that_reaches_the_state(jobs):
    script = OVERSIZED_RESULT.format(statement='state["total"] += logits[0].item()')
    assert_resume_equals_pytorch(jobs, script, [STOP_SIGNAL])


RANGE_AROUND_NEXT = """
with ltps.torch.Trainer(model, optimizer) as trainer:
    batches = trainer.iterate_batches(range(12))
    for step in range(9):
        if (batch := next(batches, None)) is None:
            break
        train_batch(batch)
"""
PENDING_OPERAND = """
def train_epoch():
    return len([train_batch(batch, total) for batch in trainer.iterate_batches(range(3))])

total = 0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        total += train_epoch()
"""


@pytest.mark.parametrize(
    "script",
    [
        create_case("operand", "no variable holds the list or the operand", PENDING_OPERAND),
        create_case("range", "the range starts again, with a warning", RANGE_AROUND_NEXT),
        create_case(
            "unused_index",
            "the index is named although it changes nothing",
            RANGE_AROUND_NEXT.replace("range(9)", "range(99)"),
        ),
    ],
)
def test_resume_trains_the_same_steps_without_a_warning(tmp_path, script):
    expected = train_script(tmp_path, script, {})
    assert train_script(tmp_path, script, {5: "preemption"}) == expected
