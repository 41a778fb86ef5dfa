"""A variable that the script changes is restored, also in an edited script."""

import itertools
import os
import runpy
import textwrap
from unittest import mock

import pytest

from ltps.worker.child_processes import SOURCE_CRC_VARIABLE
from tests.training.settings import EXACT_MODE
from tests.training.test_script_effects import RecordingClient

pytestmark = pytest.mark.usefixtures("frozen_heap")

SCRIPT = """
import time, types, torch, ltps

model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters())
beta, count, best, total, history, last_time = 1.0, 0, 0, 0.0, [], time.time()
model.scale, average, state = 1.0, torch.zeros(3), dict(beta=1.0)
pair, activation = (1.0, 0.0), torch.nn.Identity()
options = types.SimpleNamespace(beta=1.0, total=0.0, period=2)

def compute_loss(batch):
    return model(batch).sum() * beta

def compute_scale(values):
    return values.beta

def lower_beta():
    global beta
    beta *= 0.9

with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
    for epoch in range(3):
        for batch in trainer.iterate_batches(torch.arange(1.0, 7.0)[:, None]):
{body}
{epilogue}
"""
STEP = "trainer.minimize_loss(compute_loss(batch))"
PAIR_STEP = f"batch = batch * pair[1]\n{STEP}"
CARRIED_VARIABLES = [
    ("beta", f"beta *= 0.9; {STEP}"),
    ("beta", f"{STEP}\nlower_beta()"),
    ("beta", f"if trainer.step_index in (5, 10): beta = trainer.step_index / 2\n{STEP}"),
    ("count", f"count += 1\nfor group in optimizer.param_groups: group['lr'] = count\n{STEP}"),
    ("count", f"{STEP}\ncount += 1\nif count == 15: break"),
    ("options.beta", "options.beta /= 2\n(model(batch) * options.beta).backward()\ntrainer.step()"),
    ("model.scale", "model.scale /= 2\ntrainer.minimize_loss(model(batch) * model.scale)"),
    ("average", f"average.mul_(0.9).add_(batch)\nbatch = batch - average[0]\n{STEP}"),
    ("history", f"history.append(batch)\nbatch = sum(history)\n{STEP}"),
    ("pair", f"if trainer.step_index in (5, 10): pair = (beta, trainer.step_index)\n{PAIR_STEP}"),
    (
        "activation",
        "if trainer.step_index in (5, 10):\n"
        "  activation = torch.nn.Tanh() if trainer.step_index == 5 else torch.nn.ReLU()\n"
        f"batch = activation(batch)\n{STEP}",
    ),
]
HIDDEN_CHANGES = [
    f"batch = batch * {value}\n{STEP}\nif trainer.step_index in (2, 9): {change}"
    for value, change in [
        ("options.beta", "setattr(options, 'beta', 1 / trainer.step_index)"),
        ("(history or [1])[-1]", "history.insert(9, trainer.step_index)"),
        ("(1 + average[0])", "torch.add(average, 1, out=average)"),
        ("compute_scale(options)", "setattr(options, 'beta', 1 / trainer.step_index)"),
    ]
]
OTHER_VARIABLES = [
    (f"total += batch.item()\ncount += 1\n{STEP}\ntrainer.log_metrics(dict(a=total / count))", ""),
    (f"{STEP}\ncount += 1\nif count % 5: continue\nprint(count)", ""),
    (f"options.total += 1\nhistory.append(batch)\nbatch = batch * options.beta\n{STEP}", ""),
    ("total += batch.item()\nmodel(batch).backward()\ntrainer.step(total)", ""),
    (f"beta = 0.9**trainer.step_index\nbeta *= 2\n{STEP}", ""),
    (f"if trainer.step_index > 2: beta = 0.9**trainer.step_index\n{STEP}", ""),
    (f"state['beta'] *= 0.9\nbeta = state['beta']\n{STEP}", "state['beta'] += 1"),
    (STEP, "beta *= 0.5"),
    (f"{STEP}\nif time.time() > last_time + 999: break\nlast_time = time.time()", ""),
    (  # The index of a cache that no checkpoint holds must not be restored without it.
        "if count != trainer.step_index // 3 + 1:\n"
        "  count = trainer.step_index // 3 + 1\n"
        "  pair = iter([]), count\n"
        f"batch = batch * pair[1]\n{STEP}",
        "",
    ),
    (f"optimizer.param_groups[0]['lr'] *= 0.9\n{STEP}", ""),
    (f"count += 1\nif count % options.period: model(batch).backward()\nelse: {STEP}", "count = 0"),
    (f"if count % 2: {STEP}\nelse: model(batch).backward()\ncount += 1", "count = 0"),
    (
        "total += model(batch)\nif batch % 2 == 0:\n  trainer.minimize_loss(total)\n  total = 0",
        "total = 0",
    ),
]
FAULTS = [
    {8: "preemption"},
    {8: "step_count"},
    {6: "step_count"},
    {8: "checkpoint", 14: "rollback"},
]


def create_script(body, epilogue=""):
    return SCRIPT.format(
        body=textwrap.indent(body, " " * 12), epilogue=textwrap.indent(epilogue, " " * 8)
    )


def train_script(path, faults, is_edited=False):
    """Return each step's gradient and hyperparameters, and the warnings."""
    client, run_indexes = RecordingClient(faults), itertools.count()

    def run_script():
        with mock.patch.dict(os.environ, {SOURCE_CRC_VARIABLE: str(is_edited * next(run_indexes))}):
            runpy.run_path(str(path))

    steps = client.run_script(run_script).values()
    return [(s.gradient.dense_values.tolist(), s.groups) for s in steps], client.list_warnings()


@pytest.mark.parametrize("faults", FAULTS)
@pytest.mark.parametrize("body", [*(body for _, body in CARRIED_VARIABLES), *HIDDEN_CHANGES])
def test_plain_variable_is_restored(tmp_path, body, faults):
    (path := tmp_path / "train.py").write_text(create_script(body))
    assert train_script(path, faults) == (train_script(path, {})[0], [])


@pytest.mark.parametrize("body", [body for _, body in CARRIED_VARIABLES])
def test_variable_of_an_edited_script_is_restored(tmp_path, body):
    (path := tmp_path / "train.py").write_text(create_script(body))
    assert train_script(path, {8: "step_count"}, is_edited=True) == (train_script(path, {})[0], [])


def test_edited_initial_value_replaces_the_saved_one_and_is_named(tmp_path):
    edit = f"import os; beta += int(os.environ[{SOURCE_CRC_VARIABLE!r}])\nwith ltps"
    script = create_script(f"beta *= 0.9; {STEP}").replace("with ltps", edit)
    (path := tmp_path / "train.py").write_text(script)
    steps, [warning] = train_script(path, {8: "step_count"}, is_edited=True)
    assert steps != train_script(path, {})[0]
    assert "the script's beta has another initial value" in warning


def test_variable_of_a_function_is_restored(tmp_path):
    head, tail = create_script(f"scale *= 0.9\nbatch = batch * scale\n{STEP}").split("with ltps")
    body = textwrap.indent(f"scale = 1.0\nwith ltps{tail}", "    ")
    (path := tmp_path / "train.py").write_text(f"{head}def main():\n{body}\nmain()")
    for faults in FAULTS:
        assert train_script(path, faults) == (train_script(path, {})[0], [])


@pytest.mark.parametrize("faults", FAULTS)
@pytest.mark.parametrize(("body", "epilogue"), OTHER_VARIABLES)
def test_variable_without_an_effect_is_not_named(tmp_path, body, epilogue, faults):
    (path := tmp_path / "train.py").write_text(create_script(body, epilogue))
    assert train_script(path, faults) == (train_script(path, {})[0], [])


def test_result_of_a_skipped_validation_is_restored(tmp_path):
    epilogue = """
if not trainer.is_skipping:
    best = max(best, auc := 0.9 - epoch / 10)
    if auc < best:
        break
"""
    (path := tmp_path / "train.py").write_text(create_script(STEP, epilogue))
    assert len(train_script(path, {})[0]) == 12
    assert train_script(path, {8: "preemption"}) == train_script(path, {})
    assert train_script(path, {8: "preemption"}, is_edited=True) == train_script(path, {})


def test_rollback_to_the_first_step_restores_a_variable(tmp_path):
    (path := tmp_path / "train.py").write_text(create_script(f"beta /= 2; {STEP}"))
    assert train_script(path, {3: "rollback"}) == (train_script(path, {})[0], [])


def test_verdict_keeps_the_variable_of_an_earlier_launch(jobs):
    script = create_script(f"batch = batch * next(scales)\n{STEP}")
    script = script.replace("with ltps", "scales = iter(range(99))\nwith ltps")
    job_file = jobs.write_job(script, {**EXACT_MODE, "cluster.worker_count": 1})
    for step_count, expected_level in [(3, "good"), (5, "warning"), (7, "warning")]:
        job = jobs.run_job(job_file, overrides={"job.step_count": step_count})
        verdict = job.get_report()["verdict"]
        assert verdict["level"] == expected_level
    [problem] = verdict["problems"]
    assert "scales could not be saved" in problem


SCHEDULED_SCRIPT = """
import torch, ltps

model, factor, count = torch.nn.Linear(1, 1), 1, 0
optimizer = torch.optim.SGD(model.parameters(), 1.0)
scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: factor / (1 + count))
with ltps.torch.Trainer(model, optimizer, {arguments}) as trainer:
    for epoch in range(3):
        for batch in trainer.iterate_batches(range(6)):
            trainer.step()
            {statement}
"""
SCHEDULE_CHANGES = [
    ("scheduler", "factor *= 0.9"),
    ("scheduler", "count += 1"),
    ("scheduler", "if trainer.step_index in (3, 9): factor = 1 / trainer.step_index"),
    ("scheduler", "if trainer.step_index == 9: factor = 0.5"),
    ("state=dict(scheduler=scheduler)", "factor *= 0.9; scheduler.step()"),
]


@pytest.mark.parametrize(("arguments", "statement"), SCHEDULE_CHANGES)
def test_number_that_a_schedule_reads_is_restored(tmp_path, arguments, statement):
    script = SCHEDULED_SCRIPT.format(arguments=arguments, statement=statement)
    (path := tmp_path / "train.py").write_text(script)
    expected_steps, _ = train_script(path, {})
    assert expected_steps[0] != expected_steps[-1]
    for faults in FAULTS:
        assert train_script(path, faults) == (expected_steps, []), faults
    assert train_script(path, {14: "step_count"}, is_edited=True) == (expected_steps, [])
