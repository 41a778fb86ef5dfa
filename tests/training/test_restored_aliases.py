"""A restore keeps the aliases of a script's variables, and the effects of its one-time branches."""

import pytest

from tests.support.scripts import assert_resume_equals_pytorch
from tests.training.test_epoch_decisions import train_script
from tests.training.test_script_variables import create_script
from tests.training.test_script_variables import train_script as train_with_warnings

pytestmark = pytest.mark.usefixtures("frozen_heap")

ALIASED_LIST = """
histories = [[1.0]]
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(4):
        history = []
        histories.append(history)
        for batch in trainer.iterate_batches(range(3)):
            (model.bias * (sum(histories[-1]) + 10 * len(history))).backward()
            train_batch(model.bias.grad.item())
            history.append(batch + 0.5)
"""
ALIASED_DICT = """
statistics = {task: {"scale": 1.0} for task in range(2)}
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(4):
        current = statistics[epoch % 2]
        for batch in trainer.iterate_batches(range(3)):
            total = sum(item["scale"] for item in statistics.values())
            (model.bias * (current["scale"] + 100 * total)).backward()
            train_batch(model.bias.grad.item())
            current["scale"] += batch + 0.5
"""


@pytest.mark.parametrize("script", [ALIASED_LIST, ALIASED_DICT], ids=["list", "dict"])
def test_restored_containers_give_the_same_steps(tmp_path, script):
    assert train_script(tmp_path, script, {7: "step_count"}) == train_script(tmp_path, script, {})


PERTURBATION_LIST = """
torch.manual_seed(0)
model = nn.Linear(1, 1)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for epoch in range(3):
        deltas = [torch.zeros(1, requires_grad=True) for _ in range(2)]
        for x in trainer.iterate_batches(torch.ones(4, 1)):
            trainer.minimize_loss((model(x + deltas[0]) - deltas[1]).square().sum())
            for delta in deltas:
                delta.data.add_(0.05 * delta.grad.sign())
                delta.grad.zero_()
"""


def test_resume_keeps_the_gradients_of_a_list_of_tensors(jobs):
    assert_resume_equals_pytorch(jobs, PERTURBATION_LIST, [6])


SET_OF_STAGES = """
torch.manual_seed(0)
model, started_stages, weight = nn.Sequential(nn.Linear(1, 1), nn.Tanh()), set(), 1.0
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for epoch in range(4):
        for x in trainer.iterate_batches(torch.ones(4, 1)):
            if epoch >= 2 and "late" not in started_stages:
                started_stages.add("late")
                weight = 0.5
                model[1].register_forward_hook(lambda module, inputs, output: 3 * output)
            trainer.minimize_loss(weight * model(x).sum())
"""


def test_resume_keeps_a_hook_that_a_set_guards(jobs):
    assert_resume_equals_pytorch(jobs, SET_OF_STAGES, [10])


EPOCH_SCRIPT = """
{}
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(4):
        {}
        for batch in trainer.iterate_batches(samples):
            text = repr([{}])
            (model.bias * len(text)).backward()
            train_batch(text)
            {}
"""
SHARED_OBJECTS = {
    "list": ("rows = [[1.0]]", "rows.append(row := [])", "rows, row", "row.append(batch + 0.5)"),
    "view": ("bank = torch.zeros(2, 2)", "row = bank[epoch % 2]", "bank, row", "row += batch"),
    "array": ("bank = np.zeros((2, 2))", "row = bank[epoch % 2]", "bank, row", "row += batch"),
    "items": ("pair = [first := torch.ones(1)]", "", "first, pair", "pair[0].add_(batch)"),
    "optimizer": (
        "",
        "deltas = [torch.zeros(1, requires_grad=True)]; attack = torch.optim.SGD(deltas, 0.5)",
        "deltas[0].item()",
        "attack.zero_grad(); (deltas[0] * batch).backward(); attack.step()",
    ),
    "data": (
        "samples, memory = [[0.5], [1.5], [2.5]], {'previous': [9.5]}",
        "",
        "batch, len(memory), memory",
        "memory['previous'] = batch",
    ),
}


@pytest.mark.parametrize("parts", SHARED_OBJECTS.values(), ids=list(SHARED_OBJECTS))
def test_restore_keeps_the_aliases_that_an_epoch_builds(tmp_path, parts):
    script = "samples = range(3)" + EPOCH_SCRIPT.format(*parts)
    expected = train_script(tmp_path, script, {})
    for step in 4, 6, 8:
        rollbacks = ({step: "checkpoint", step + count: "rollback"} for count in (1, 3))
        for faults in {step: "step_count"}, {step: "preemption"}, *rollbacks:
            assert train_script(tmp_path, script, faults) == expected, faults


def test_alias_that_a_step_assigns_is_restored(tmp_path):
    body = """
if trainer.step_index % 5 == 0:
    total = average[trainer.step_index % 3]
trainer.minimize_loss(model(batch) * (total + average.sum()))
total += 0.5
"""
    (path := tmp_path / "train.py").write_text(create_script(body))
    expected = train_with_warnings(path, {})
    assert train_with_warnings(path, {10: "step_count"}) == expected
    assert train_with_warnings(path, {8: "step_count"}) == expected


ONE_TIME_BRANCH = """
marker, weight = {}, 1.0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(9)):
        if batch >= 2 and {}:
            weight = 0.5
            {}
            {}
        (loss := weight * criterion(model(torch.zeros(1)), torch.ones(1))).backward()
        train_batch(loss.item())
"""
HOOK = "model.register_forward_hook(lambda module, inputs, output: output + 3)"
SETTING = "vars(criterion).update(delta=0.1)"


@pytest.mark.parametrize(
    "parts",
    [
        ("set()", "'late' not in marker", "marker.add('late')", SETTING),
        ("[]", "'late' not in marker", "marker.append('late')", SETTING),
        ("{}", "not marker.get(2)", "marker.update({2: True})", SETTING),
        ("('early', 0)", "marker != ('late', 1)", "marker = 'late', 1", SETTING),
        ("1.0", "marker != 0.3", "marker = 0.3", HOOK),
        ("[]", "2 not in marker", "marker.append(2)", HOOK),
    ],
    ids=["set", "names", "flags", "tuple", "float", "integers"],
)
def test_resume_keeps_the_effect_of_a_one_time_branch(tmp_path, parts):
    script = "criterion = torch.nn.HuberLoss()" + ONE_TIME_BRANCH.format(*parts)
    assert train_script(tmp_path, script, {5: "step_count"}) == train_script(tmp_path, script, {})


METHOD_IN_BRANCH = """
class Network(torch.nn.Linear):
    def set_stage(self, stage):
        self.activation = torch.nn.Tanh()

model, stage = Network(1, 1), {}
optimizer = torch.optim.SGD(model.parameters(), 1.0)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(9)):
        if batch >= 2 and not stage:
            {}
            model.set_stage(stage)
        train_batch(hasattr(model, "activation"))
"""


@pytest.mark.parametrize("parts", [("False", "stage = True"), ("0", "stage += 1")])
def test_resume_keeps_the_module_that_a_one_time_branch_adds(tmp_path, parts):
    script = METHOD_IN_BRANCH.format(*parts)
    assert train_script(tmp_path, script, {5: "step_count"}) == train_script(tmp_path, script, {})


ONE_TIME_EDITS = {
    "repeated": ("optimizer.param_groups[0]['lr'] *= 0.1", "pass"),
    "absolute": ("optimizer.param_groups[0]['lr'] = 0.1", "pass"),
    "each_step": (
        "optimizer.param_groups[0]['lr'] = 0.1",
        "optimizer.param_groups[0]['lr'] = 1 / batch.item()",
    ),
}


@pytest.mark.parametrize("case", ONE_TIME_EDITS)
def test_one_time_branch_changes_the_rate_once(tmp_path, case):
    body = """
if batch > 1 and not count:
    count = True
    {}
{}
trainer.minimize_loss(model(batch))
"""
    (path := tmp_path / "train.py").write_text(create_script(body.format(*ONE_TIME_EDITS[case])))
    assert train_with_warnings(path, {3: "step_count"}) == (train_with_warnings(path, {})[0], [])
