"""An unchanged, seeded script must train the same steps after a restore."""

import pytest

from tests.known_issues.support import create_case, mark_known_issue
from tests.support.scripts import STOP_SIGNAL, assert_resume_equals_pytorch
from tests.training.test_epoch_decisions import train_script
from tests.training.test_restored_script_state import OVERSIZED_RESULT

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


@mark_known_issue("a result that exceeds the checkpoint's limit is recomputed with newer weights")
def test_resume_keeps_an_oversized_result_that_reaches_the_state(jobs):
    script = OVERSIZED_RESULT.format(statement='state["total"] += logits[0].item()')
    assert_resume_equals_pytorch(jobs, script, [STOP_SIGNAL])


UPDATED_GROUP = """
count = 0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(9)):
        for group in optimizer.param_groups:
            group.update(lr=0.5**count)
        train_batch(batch)
        count += 1
"""


@mark_known_issue("the slice does not know that `group` is one of the optimizer's")
def test_resume_keeps_a_counter_that_updates_a_group(tmp_path):
    expected = train_script(tmp_path, UPDATED_GROUP, {})
    assert train_script(tmp_path, UPDATED_GROUP, {5: "step_count"}) == expected


ONE_TIME_CHANGE = """
state, is_late = {"weight": 1.0}, False
with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
    for batch in trainer.iterate_batches(range(9)):
        if batch >= 2 and not is_late:
            is_late = True
            state["weight"] /= 2
        (state["weight"] * model.bias).backward()
        train_batch(state["weight"])
"""


@mark_known_issue("the flag is not restored, so that its branch runs again")
def test_resume_does_not_repeat_a_one_time_change_of_the_state(tmp_path):
    expected = train_script(tmp_path, ONE_TIME_CHANGE, {})
    assert train_script(tmp_path, ONE_TIME_CHANGE, {5: "step_count"}) == expected


RARE_ARGUMENT = """
import operator

weight = 1.0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(9)):
        operator.call(lambda _, value: train_batch(value), trainer, weight)
        if batch == 2:
            weight /= 2
"""


@mark_known_issue("it cannot be told from a value that another file's function only logs")
def test_resume_keeps_a_rarely_changed_argument(tmp_path):
    expected = train_script(tmp_path, RARE_ARGUMENT, {})
    assert train_script(tmp_path, RARE_ARGUMENT, {5: "step_count"}) == expected


INTEGER_MILESTONES = """
criterion, passed_steps, weight = torch.nn.HuberLoss(), set(), 1.0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(9)):
        if batch >= 2 and 2 not in passed_steps:
            passed_steps.add(2)
            weight = 0.5
            vars(criterion).update(delta=0.1)
        (loss := weight * criterion(model(torch.zeros(1)), torch.ones(1))).backward()
        train_batch(loss.item())
"""


@mark_known_issue("a set of integers is restored without the effect of its branch")
def test_resume_runs_a_branch_that_a_set_of_integers_guards(tmp_path):
    expected = train_script(tmp_path, INTEGER_MILESTONES, {})
    assert train_script(tmp_path, INTEGER_MILESTONES, {5: "step_count"}) == expected


TOTAL_BESIDE_LONG_LIST = """
class Scorer(torch.nn.Module):
    score = None

    def set_score(self, total, predictions):
        self.score = total

scorer = Scorer()
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(2):
        total, predictions = 0.0, []
        for batch in trainer.iterate_batches(range(7)):
            train_batch(scorer.score)
            total += batch
            predictions.extend([batch] * 400)
        scorer.set_score(total, predictions)
"""
TOTALS_READ_THROUGH_VALUES = """
def train_epoch(score):
    totals = {"loss": 0.0}
    for batch in trainer.iterate_batches(range(7)):
        train_batch(score)
        totals["loss"] += batch
    return sum(totals.values())

score = None
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(2):
        score = train_epoch(score)
"""
NESTED_TOTALS = """
from collections import defaultdict

def train_epoch(split="train", name="loss"):
    totals = {totals}
    for batch in trainer.iterate_batches(range(7)):
        train_batch(batch)
        totals{keys} += batch
    return totals

with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(2):
        optimizer.param_groups[0]["lr"] = train_epoch()["train"]["loss"]
"""
TENSOR_GRADIENT = """
offset, count = torch.zeros(1, requires_grad=True), 0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(9)):
        count += 1
        (count * (offset + model.bias)).backward()
        train_batch(offset.item())
        offset.data += offset.grad
        offset.grad = None
"""
REPLACED_BEST_WEIGHTS = """
best_score, best_weights = -1.0, None
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(4):
        for batch in trainer.iterate_batches(range(4)):
            train_batch(batch)
        if trainer.is_skipping:
            continue
        if epoch <= best_score:
            break
        if epoch > best_score:
            best_score, best_weights = float(epoch), torch.ones(20_000)
print(best_weights.sum())
"""
RANGE_AROUND_NEXT = """
with ltps.torch.Trainer(model, optimizer) as trainer:
    batches = trainer.iterate_batches(range(12))
    for step in range(9):
        if (batch := next(batches, None)) is None:
            break
        train_batch(batch)
"""


@pytest.mark.parametrize(
    "script",
    [
        create_case("long_list", "the list blocks its group's restore", TOTAL_BESIDE_LONG_LIST),
        create_case("values", "the method is not the loop's key", TOTALS_READ_THROUGH_VALUES),
        create_case(
            "nested_defaultdict",
            "the resumed script has no inner dict yet",
            NESTED_TOTALS.format(
                totals="defaultdict(lambda: defaultdict(float))", keys='["train"]["loss"]'
            ),
        ),
        create_case(
            "computed_keys",
            "the slice follows only one computed key",
            NESTED_TOTALS.format(totals='{"train": {"loss": 0.0}}', keys="[split][name]"),
        ),
        create_case("gradient", "the repeated iteration recomputes it", TENSOR_GRADIENT),
        create_case("best_weights", "they are compared at the restore", REPLACED_BEST_WEIGHTS),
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


PARTNER_TOTAL = """
def train_epoch():
    correct_count = count = 0
    for batch in trainer.iterate_batches(range(9)):
        train_batch(batch)
        correct_count += 1
        count += 1
    assert correct_count == count
    return count

with ltps.torch.Trainer(model, optimizer) as trainer:
    train_epoch()
"""


@mark_known_issue("a variable that only the code after a loop reads is in no slice")
def test_resume_keeps_a_total_that_changes_with_a_restored_one(tmp_path):
    expected = train_script(tmp_path, PARTNER_TOTAL, {})
    assert train_script(tmp_path, PARTNER_TOTAL, {7: "preemption"}) == expected


RING_BUFFER = """
class Network(torch.nn.Linear):
    pointer = 0

    def forward(self, value):
        self.queue[self.pointer : self.pointer + 1] = value
        self.pointer = (self.pointer + 1) % 3
        return self.bias + self.queue[0]

model = Network(1, 1)
model.register_buffer("queue", torch.zeros(3))
optimizer = torch.optim.SGD(model.parameters(), 1.0)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(12)):
        (loss := model(batch)).backward()
        train_batch(loss.item())
"""
LOCAL_ACCUMULATION = """
other = torch.nn.Linear(1, 1)
state = {"other": other, "optimizer": torch.optim.SGD(other.parameters(), 0.1)}
with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
    for batch in trainer.iterate_batches(range(12)):
        other.bias.backward()
        if batch % 4 == 3:
            state["optimizer"].step()
            state["optimizer"].zero_grad()
        train_batch(other.bias.item())
"""
RECURRENT_STATE = """
class Network(torch.nn.Linear):
    def forward(self, value):
        hidden = torch.tensor(value) + (0 if self.hidden is None else self.hidden[0])
        self.hidden = hidden, hidden
        return self.bias + hidden

model = Network(1, 1)
optimizer = torch.optim.SGD(model.parameters(), 1.0)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(2):
        model.hidden = None
        for batch in trainer.iterate_batches(range(5)):
            (loss := model(batch)).backward()
            train_batch(loss.item())
"""


@pytest.mark.parametrize(
    "script",
    [
        create_case("ring_buffer", "the slice omits an assignment to a range", RING_BUFFER),
        create_case("accumulation", "a checkpoint has no local gradients", LOCAL_ACCUMULATION),
        create_case("recurrent_state", "the tuple does not become None again", RECURRENT_STATE),
    ],
)
def test_rollback_trains_the_same_steps(tmp_path, script):
    expected = train_script(tmp_path, script, {})
    assert train_script(tmp_path, script, {5: "checkpoint", 7: "rollback"}) == expected
