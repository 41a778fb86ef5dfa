"""State in the objects that a step trains with is restored, or named."""

import runpy
import sys
import textwrap

import pytest

from ltps.worker.child_processes import SOURCE_CRC_VARIABLE
from tests.training.test_script_effects import RecordingClient
from tests.training.test_script_variables import FAULTS, train_script

pytestmark = pytest.mark.usefixtures("frozen_heap")

LIBRARY = """
import random, torch
from torch import nn

call_count = 0

def compute_weight():
    global call_count
    call_count += 1
    return 1 / call_count

def set_rate(optimizer, step):
    optimizer.param_groups[0]["lr"] = 0.9**step

def train_step(trainer, output, weight):
    trainer.minimize_loss(output * weight)

def save_checkpoint(optimizer, *values):
    pass

class Checkpointer:
    def __init__(self, optimizer):
        self.optimizer, self.paths = optimizer, []
    def step(self, name):
        self.paths.append(name)
        return self.paths[-1]

class Annealer:
    def __init__(self):
        self.count = self.logged_count = 0
        self.value = 1.0
    def advance(self):
        self.count += 1
        self.value = 1 / self.count
    def set_value(self, value):
        self.value = value.item()
    def record_call(self):
        self.logged_count += 1
    def get_weight(self):
        return 0.9**self.count
    def get_logged_count(self):
        return self.logged_count
    @property
    def weight(self):
        return self.get_weight()
    def state_dict(self):
        return {"count": self.count}
    def load_state_dict(self, values):
        self.count = values["count"]

class Scheduler:
    def __init__(self, optimizer):
        self.optimizer, self.count = optimizer, 0
    def update_rate(self):
        self.count += 1
        for group in self.optimizer.param_groups:
            group["lr"] = self.count**-0.5
    def set_step(self, step):
        self.optimizer.param_groups[0]["lr"] = 0.9**step

class Sampler:
    def __init__(self):
        self.generator = random.Random(0)
    def draw_value(self):
        return self.generator.random()

class Warmup(nn.Module):
    def __init__(self):
        super().__init__()
        self.count = 0
    def forward(self, values):
        self.count += 1
        return values * self.count

class Centering(nn.Module):
    def __init__(self, is_persistent):
        super().__init__()
        self.register_buffer("mean", torch.zeros(1), persistent=is_persistent)
    def forward(self, values):
        self.mean.lerp_(values.detach(), 0.5)
        return values - self.mean

class Cached(nn.Module):
    def __init__(self):
        super().__init__()
        self.call_count, self.scales, self.table, self.last_values = 0, {}, None, None
    def forward(self, values):
        self.call_count += 1
        self.last_values = values * 2
        if self.table is None:
            self.table = torch.ones(1)
        key = values.item()
        if key not in self.scales:
            self.scales[key] = key / 2
        return self.last_values * self.table * self.scales[key]

class GrowingCache(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.length, self.width = 0, width
    def forward(self, values):
        if (index := int(values)) >= self.length:
            self.length = index + 1
            self.table = torch.arange(float(self.length)).repeat(self.width, 1)
        return values * self.table[0, index]
"""
SCRIPT = """
import itertools, sys, numpy as np, torch, ltps
from torch import nn
sys.modules.pop("script_library", None)
import script_library as library

torch.manual_seed(0)
model = nn.Sequential({layer}, nn.Linear(1, 8), nn.Dropout(0), nn.Linear(8, 1))
optimizer, state = torch.optim.SGD(model.parameters()), dict()
batches = torch.arange(1.0, 7.0)[:, None]
{setup}
with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
    for epoch in range(3):
        {prologue}
        for {target} in {source}:
{body}
            trainer.minimize_loss({loss})
"""
SOURCE = "trainer.iterate_batches(batches)"
CYCLE = "other = itertools.cycle(range(100))"
ZIP = {"target": "batch, index", "source": f"zip({SOURCE}, other)", "body": "batch = batch + index"}
ANNEALER = "item = library.Annealer()"
CARRIED_STATES = {
    "model.0.count": {"layer": "library.Warmup()"},
    "model.0.mean": {"layer": "library.Centering(False)"},
    "item.count": {"setup": ANNEALER, "body": "item.advance(); batch = batch * item.get_weight()"},
    "item.count by attribute": {
        "setup": ANNEALER,
        "body": "item.advance(); batch = batch * item.value",
    },
    "item.count by property": {
        "setup": ANNEALER,
        "body": "item.advance(); batch = batch * item.weight",
    },
    "scheduler.count": {
        "setup": "scheduler = library.Scheduler(optimizer)",
        "body": "scheduler.update_rate()",
    },
    "script_library.call_count": {"body": "batch = batch * library.compute_weight()"},
    "script_library.call_count by name": {
        "setup": "from script_library import compute_weight",
        "body": "batch = batch * compute_weight()",
    },
    "teacher": {
        "setup": "teacher = nn.Linear(1, 1)",
        "body": "for parameter in teacher.parameters(): parameter.data.lerp_(batch[0], 0.1)",
        "loss": "model(teacher(batch).detach())",
    },
    "other": {"setup": CYCLE, "body": "batch = batch + next(other)"},
    "bank": {
        "setup": "bank = torch.zeros(1000)",
        "body": "bank[500 + trainer.step_index] = 1; batch = batch + bank.sum()",
    },
}
COUNTED_STEP = "count += 1; batch = batch * count\n"
RESTORED_STATES = [
    {"setup": "count = 0", "body": "library.set_rate(optimizer, count); count += 1"},
    {
        "setup": "count, scheduler = 0, library.Scheduler(optimizer)",
        "body": "scheduler.set_step(count); count += 1",
    },
    {
        "setup": "count = 0",
        "body": "count += 1\nlibrary.train_step(trainer, model(batch), weight=count)\ncontinue",
    },
    {
        "setup": "count, best_step, losses = 0, 0, []",
        "body": COUNTED_STEP + "losses += 500 * [0.5]\nif count == 3: best_step = count\n"
        "library.save_checkpoint(optimizer, best_step, losses)",
    },
    {
        "setup": "count, checkpointer = 0, library.Checkpointer(optimizer)",
        "body": COUNTED_STEP + "if count == 3: checkpointer.step('best')",
    },
    {
        "setup": "count = 0",
        "body": COUNTED_STEP + "if count == 5: model.register_forward_hook(lambda *_: None)",
    },
    {
        "setup": "import collections; recent = collections.deque(maxlen=3)",
        "body": "recent.append(bool(batch > 3)); batch = batch + sum(recent)",
    },
    {"setup": "generator = np.random.default_rng(0)", "body": "batch = batch * generator.random()"},
    {
        "setup": "generator = torch.Generator().manual_seed(0)",
        "body": "batch = batch * torch.rand(1, generator=generator)",
    },
    {"setup": "sampler = library.Sampler()", "body": "batch = batch * sampler.draw_value()"},
    {
        "setup": "generator = torch.Generator().manual_seed(0)\n"
        "batches = torch.utils.data.DataLoader(batches[:, 0], shuffle=True, generator=generator)",
        "body": "batch = batch * torch.rand(1, generator=generator)",
    },
    {"body": "if trainer.step_index in (3, 9): model[1].requires_grad_(trainer.step_index > 3)"},
    {"body": "if trainer.step_index in (3, 9): model[2].p = trainer.step_index / 20"},
    {
        "setup": "model[2].p = 0.5",
        "body": "if trainer.step_index in (3, 9): model[2].train(trainer.step_index > 3)",
    },
    {"layer": "library.Centering(True)"},
    {"layer": "library.Cached()"},
    {"layer": "library.GrowingCache(1)"},
    {"layer": "library.GrowingCache(20_000)"},
    {
        "setup": ANNEALER,
        "body": "batch = batch * item.value\nif trainer.step_index == 3: item.set_value(batch)",
    },
    {"setup": ANNEALER, "body": "item.record_call(); batch = batch * item.get_weight()"},
    {
        "setup": f"state['item'] = {ANNEALER}",
        "body": "item.advance(); batch = batch * item.get_weight()",
    },
    {"setup": "teacher = nn.Linear(1, 1)", "loss": "model(teacher(batch).detach())"},
    {"setup": "wrapper = nn.Sequential(model)", "loss": "wrapper(batch)"},
    {
        "setup": f"{CYCLE}; ltps.torch.mark_transient(other)",
        "body": "trainer.log_metrics(dict(index=next(other)))",
    },
    {"setup": "cache = {}", "body": "cache[batch.item()] = batch; batch = cache[batch.item()]"},
    {"prologue": CYCLE, **ZIP},
    {"prologue": f"iterator = {SOURCE}", "source": "iter(lambda: next(iterator, None), None)"},
]


@pytest.fixture
def write_script(tmp_path, monkeypatch):
    (tmp_path / "script_library.py").write_text(LIBRARY)
    monkeypatch.syspath_prepend(tmp_path)

    def write_file(body="", **parts):
        defaults = {"layer": "nn.Identity()", "setup": "", "prologue": "", "target": "batch"}
        parts = defaults | {"source": SOURCE, "loss": "model(batch)"} | parts
        path = tmp_path / "train.py"
        path.write_text(SCRIPT.format(body=textwrap.indent(body, " " * 12), **parts))
        return path

    yield write_file
    sys.modules.pop("script_library", None)


@pytest.mark.parametrize("faults", FAULTS)
@pytest.mark.parametrize("case", CARRIED_STATES)
def test_state_that_changes_the_training_is_restored_or_named(write_script, case, faults):
    path = write_script(**CARRIED_STATES[case])
    expected_steps, warnings = train_script(path, {})
    assert warnings == []
    steps, warnings = train_script(path, faults, is_edited=faults == {8: "step_count"})
    if case == "other":
        assert steps != expected_steps
        assert ["the script's other could not be saved" in item for item in warnings] == [True]
    else:
        assert (steps, warnings) == (expected_steps, [])


@pytest.mark.parametrize("faults", FAULTS)
@pytest.mark.parametrize("parts", RESTORED_STATES)
def test_restore_trains_the_same_steps_without_a_warning(write_script, parts, faults):
    path = write_script(**parts)
    assert train_script(path, faults) == (train_script(path, {})[0], [])


@pytest.mark.parametrize(("step", "is_restored"), [(4, True), (6, True), (8, False)])
def test_zip_advances_an_iterator_only_within_the_first_epoch(write_script, step, is_restored):
    path = write_script(setup=CYCLE, **ZIP)
    steps, warnings = train_script(path, {step: "preemption"})
    assert (steps == train_script(path, {})[0]) == is_restored
    assert ["the script's other could not" in item for item in warnings] == [True] * (
        not is_restored
    )


def test_setting_of_an_edited_script_replaces_the_saved_one(write_script, monkeypatch):
    def train_with_rate(rate, saved_state=None):
        path = write_script(prologue=f"if epoch == 1: model[2].p = {rate}")
        monkeypatch.setenv(SOURCE_CRC_VARIABLE, str(rate))
        client = RecordingClient({8: "checkpoint"}, saved_state=saved_state)
        variables = {}
        client.run_script(lambda: variables.update(runpy.run_path(str(path))))
        return client, variables["model"]

    client, _ = train_with_rate(0.3)
    _, model = train_with_rate(0.1, client.checkpoint)
    assert model[2].p == 0.1


MANUAL_LOOP = """
import math, torch, ltps

model, step = torch.nn.Linear(1, 1), 0
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters())) as trainer:
    batches = trainer.iterate_batches(torch.arange(1.0, 7.0)[:, None], math.inf)
    {}
        if (batch := next(batches, None)) is None:
            break
        trainer.minimize_loss(model(batch) * step)
        step += 1
"""


@pytest.mark.parametrize("faults", FAULTS)
def test_for_loop_around_next_is_named_and_a_while_loop_is_restored(tmp_path, faults):
    (path := tmp_path / "while.py").write_text(MANUAL_LOOP.format("while step < 16:"))
    expected = train_script(path, {})
    assert train_script(path, faults) == expected
    (path := tmp_path / "for.py").write_text(MANUAL_LOOP.format("for step in range(16):"))
    assert train_script(path, {}) == expected
    _, [warning] = train_script(path, faults)
    assert "the script's loop variable step counts from " in warning
