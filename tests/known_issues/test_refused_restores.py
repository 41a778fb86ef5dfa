"""A restore of a valid script must neither be refused nor reload more than it needs."""

import pytest

from ltps.worker.client import JobEndedError
from tests.known_issues.support import create_case, mark_known_issue
from tests.training.test_epoch_decisions import train_script

EARLY_STOPPED_PHASE = """
state = {"best": 9}
with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
    for epoch in range(9):
        for batch in trainer.iterate_batches(range(3)):
            train_batch("first", batch)
        if not trainer.is_skipping:
            if (error := abs(epoch - 0.25)) > state["best"]:
                break
            state["best"] = error
    for epoch in range(3):
        for batch in trainer.iterate_batches(range(3)):
            train_batch("second", epoch, batch)
"""
ONE_TIME_BRANCH = """
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(5):
        if not hasattr(client, "has_profile"):
            for batch in trainer.iterate_batches(range(3)):
                train_batch(epoch, batch)
            client.has_profile = True
            continue
        for batch in trainer.iterate_batches(range(3)):
            train_batch(epoch, batch)
"""


@pytest.mark.parametrize(
    "script",
    [
        create_case(
            "early_stopping", "the skipped validation has the `break`", EARLY_STOPPED_PHASE
        ),
        create_case("branch", "a replaced loop looks like an omitted one", ONE_TIME_BRANCH),
    ],
)
def test_resume_passes_other_loops_than_the_first_run(tmp_path, script):
    expected = train_script(tmp_path, script, {})
    try:
        actual = train_script(tmp_path, script, {10: "preemption"})
    except JobEndedError as error:
        actual = error.outcome.reason
    assert actual == expected


ANNOTATED_BATCHES = """
batches = [{"x": torch.rand(1), "y": index} for index in range(5)]
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        for batch in trainer.iterate_batches(batches):
            batch["logits"] = model(batch["x"]) + epoch
            train_batch(batch["y"])
"""


@mark_known_issue("the replay digests what the script has stored in the list's batches")
def test_resume_accepts_a_list_whose_batches_the_script_changes(tmp_path):
    try:
        steps = train_script(tmp_path, ANNOTATED_BATCHES, {7: "step_count"})
    except ValueError as error:
        raise AssertionError(error) from None
    assert len(steps) == 15


FROZEN_TABLE = """
model.table = torch.nn.Embedding.from_pretrained(torch.zeros(100_000, 200, dtype=torch.bfloat16))
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(2)):
        train_batch(batch)
"""


@mark_known_issue("it stays on the workers, and counts as a buffer")
def test_large_frozen_bfloat16_parameter_is_accepted(tmp_path):
    try:
        steps = train_script(tmp_path, FROZEN_TABLE, {})
    except ValueError as error:
        raise AssertionError(error) from None
    assert len(steps) == 2
