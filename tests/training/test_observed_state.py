"""Whatever a script changes is restored, however the value reaches a later step."""

import pytest

from ltps.torch.restore.step_recorder import RecordError
from ltps.torch.worker_steps import WorkerSteps
from tests.support.scripts import (
    SINGLE_WORKER,
    assert_resume_equals_pytorch,
    wait_for_exit,
    write_job,
)
from tests.training.test_epoch_decisions import HEADER, train_script
from tests.training.test_script_variables import STEP, create_script
from tests.training.test_script_variables import train_script as train_with_warnings

pytestmark = pytest.mark.usefixtures("frozen_heap")

INITIAL_LOSS = """
model = UseCounts(1)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    initial_loss = (model.counts - 2).square().item()
    for _ in trainer.iterate_batches(range(10)):
        trainer.minimize_loss((model.counts - 2).square() / initial_loss)
"""


def test_resume_keeps_a_value_that_the_initial_weights_gave(jobs):
    assert_resume_equals_pytorch(jobs, INITIAL_LOSS, [6])


UPDATED_GROUP = """
count = 0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(9)):
        for group in optimizer.param_groups:
            group.update(lr=0.5**count)
        train_batch(batch)
        count += 1
"""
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
RARE_ARGUMENT = """
import operator

weight = 1.0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(9)):
        operator.call(lambda _, value: train_batch(value), trainer, weight)
        if batch == 2:
            weight /= 2
"""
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
FIRST_STEP_BRANCH = """
import operator

count, start_time = 0, None
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(9)):
        if count == 0:
            start_time = 1.0
        train_batch(batch)
        operator.call(lambda *_: None, trainer, count := count + 1)
        assert start_time
"""
SCRIPTS = {
    "updated_group": UPDATED_GROUP,
    "one_time_change": ONE_TIME_CHANGE,
    "rare_argument": RARE_ARGUMENT,
    "integer_milestones": INTEGER_MILESTONES,
    "total_beside_long_list": TOTAL_BESIDE_LONG_LIST,
    "totals_read_through_values": TOTALS_READ_THROUGH_VALUES,
    "tensor_gradient": TENSOR_GRADIENT,
    "replaced_best_weights": REPLACED_BEST_WEIGHTS,
    "partner_total": PARTNER_TOTAL,
    "ring_buffer": RING_BUFFER,
    "local_accumulation": LOCAL_ACCUMULATION,
    "recurrent_state": RECURRENT_STATE,
    "first_step_branch": FIRST_STEP_BRANCH,
    "nested_defaultdict": NESTED_TOTALS.format(
        totals="defaultdict(lambda: defaultdict(float))", keys='["train"]["loss"]'
    ),
    "computed_keys": NESTED_TOTALS.format(totals='{"train": {"loss": 0.0}}', keys="[split][name]"),
}


@pytest.mark.parametrize("script", SCRIPTS.values(), ids=list(SCRIPTS))
def test_restore_trains_the_same_steps_without_a_warning(tmp_path, script):
    expected = train_script(tmp_path, script, {})
    assert len(expected) >= 9
    stops = [{step: kind} for step in (5, 7) for kind in ("preemption", "step_count")]
    for faults in *stops, {5: "checkpoint", 7: "rollback"}:
        assert train_script(tmp_path, script, faults) == expected, faults


LOOP_VARIABLE_SCRIPT = """
model = UseCounts(4)
with Trainer(model, SGD(model.parameters(), lr=1.0)) as trainer:
    for batch in trainer.iterate_batches(lambda partition, step: torch.tensor([step % 4])):
        trainer.minimize_loss(model(batch))
assert "FAILS" not in os.environ
print("last batch:", batch)
"""


def test_rerun_of_the_final_code_has_the_loop_variable(jobs):
    job_file = write_job(jobs, LOOP_VARIABLE_SCRIPT, SINGLE_WORKER | {"job.step_count": 4})
    wait_for_exit(jobs.start_job(job_file, environment={"FAILS": "1"}), 120, 1)
    wait_for_exit(jobs.start_job(job_file, "--resume"), 120)


@pytest.mark.parametrize(
    ("statement", "name"),
    [
        ("history.extend(range(400))", None),
        ("history.extend(range(400)); history[-399 // 2] += 1; history[3] += 1", None),
        ("history.extend([batch + 1] * 400)", None),
        ("state['text'], state['count'] = bytes(20 << 20), trainer.step_index", None),
        ("history.extend([0.5] * 500_000)", "history"),
        ("options.text = bytes(40 << 20)", "options.text"),
    ],
)
def test_large_value_is_restored_or_named(tmp_path, statement, name):
    body = f"{statement}\nbatch = batch * sum(history[:4] + history[-250::50])\n{STEP}"
    script = create_script(body).replace("dict(beta=1.0)", "dict(text=bytes(20 << 20))")
    (path := tmp_path / "train.py").write_text(script)
    steps, warnings = train_with_warnings(path, {9: "step_count"})
    if name:
        assert [f"script's {name} could not be saved" in item for item in warnings] == [True]
    else:
        assert (steps, warnings) == train_with_warnings(path, {})


RECORDED_LOOP = """
total = 0.0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(DataLoader(range(9), shuffle=True)):
        logits = torch.rand(100_000)
        train_batch(batch, total, logits[0])
        total += batch.item()
        if batch == 99:
            table = torch.zeros(2_000_000)
"""


def test_successor_continues_from_a_record(tmp_path, monkeypatch):
    records, open_step = {}, WorkerSteps.open_step

    def record_step(steps, start, source):
        open_step(steps, start, source)
        records[start.generation, start.step] = steps.state.encode_record()
        if start.step == 5:
            steps._client.saved_state = records[1, 5]

    expected = train_script(tmp_path, RECORDED_LOOP, {})
    monkeypatch.setattr(WorkerSteps, "open_step", record_step)
    assert train_script(tmp_path, RECORDED_LOOP, {6: "kill"}) == expected
    assert min(step for generation, step in records if generation > 1) == 5
    with pytest.raises(RecordError, match="cannot hold the script's table"):
        train_script(tmp_path, RECORDED_LOOP.replace("batch == 99", "trainer.step_index == 5"), {})


EQUAL_VALUES = [
    "torch.zeros(0, 3), torch.ones(2, dtype=torch.bfloat16), torch.eye(2).T, torch.ones(1) * 1j",
    "np.zeros(0), np.array(2.0), np.array(['a', 'bc']), np.eye(2).T, np.float16(1), 2**70, 1j",
    "torch.Size([1]), torch.float16, torch.device('cpu'), np.dtype('f4'), range(2), slice(1, 2)",
    "collections.OrderedDict(b=1, a=2), collections.deque([1], 3), bytearray(b'a'), frozenset([1])",
    "collections.defaultdict(list, a=[1]), collections.UserDict(a=1), types.SimpleNamespace(a=1)",
    "datetime.datetime(2020, 1, 2, 3), datetime.timedelta(1), pathlib.Path('a'), ['\\udce9']",
    "torch.nn.functional.gelu.__name__, torch.nn.GELU, torch.tanh, int, torch.nn.LSTM(1, 1)",
    "{torch.nn.Tanh: 1, (1, 2): 2}, torch.ones(2).max(0), torch.nn.BatchNorm1d(2).state_dict()",
    "[item.random() for item in (np.random.RandomState(1), random.Random(1))], math.nan",
]
UNSAVED_VALUES = [
    "{logging.getLogger(): 1, object(): 2}, re.compile('a'), threading.Lock(), [].append",
    "torch.eye(2).to_sparse(), torch.ones(1, device='meta'), np.array([None]), np.datetime64()",
    "{decimal.Decimal(1): 1}, fractions.Fraction(1, 2), memoryview(b'a'), (i for i in 'ab'), sys",
    "functools.reduce(lambda inner, _: [inner], range(3000), []), ValueError('a'), print",
    "torch.compile(torch.nn.Tanh(), backend='eager'), torch.distributions.Normal(0, 1), np.sum",
]
KINDS_SCRIPT = """
import collections, datetime, decimal, fractions, functools, logging, math, pathlib, random, re
import sys, threading, types

values, table = None, {{}}
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(7)):
        train_batch({expression})
        if batch == 1:
            values = {values},
            table.update(enumerate(values))
            table.update(values[0] if type(values[0]) is dict else ())
"""


@pytest.mark.parametrize("values", EQUAL_VALUES, ids=range(len(EQUAL_VALUES)))
def test_each_kind_of_value_is_restored(tmp_path, values):
    script = KINDS_SCRIPT.format(values=values, expression="values, table")
    assert train_script(tmp_path, script, {5: "preemption"}) == train_script(tmp_path, script, {})


@pytest.mark.parametrize("values", UNSAVED_VALUES, ids=range(len(UNSAVED_VALUES)))
def test_value_that_cannot_be_saved_is_named(tmp_path, values):
    script = HEADER + KINDS_SCRIPT.format(values=values, expression="")
    script = script.replace("    client.next_record =", "    _ =")
    (path := tmp_path / "train.py").write_text(script)
    steps, warnings = train_with_warnings(path, {5: "preemption"})
    assert len(steps) == 7
    assert any("script's values could not be saved" in item for item in warnings)


SAMPLER_WEIGHTS = """
weights = torch.ones(32)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        for ids in trainer.iterate_batches(DataLoader(range(32), 4, sampler={sampler})):
            train_batch(ids)
            weights[ids] *= 0.001
"""
MANUAL_BARS = """
import tqdm

with ltps.torch.Trainer(model, optimizer) as trainer, tqdm.tqdm(total=12) as bar:
    for epoch in range(3):
        epoch_bar = tqdm.tqdm(total=4, disable=epoch == 2)
        for batch in tqdm.tqdm(trainer.iterate_batches(range(4))):
            train_batch(batch, bar.n, epoch_bar.n)
            bar.update(), epoch_bar.update()
        if not trainer.is_skipping:
            validation_bar = tqdm.tqdm(total=1)
"""
ASSIGNED_ARGUMENT = """
def train_epoch(weight):
    for batch in trainer.iterate_batches(range(4)):
        train_batch(batch, weight)
    return weight / 3

weight = 1.0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        weight = 0.5 + train_epoch(weight) * (not trainer.is_skipping)
"""


@pytest.mark.parametrize("step", [4, 6, 8])
@pytest.mark.parametrize(
    "script",
    [
        SAMPLER_WEIGHTS.format(sampler="torch.utils.data.WeightedRandomSampler(weights, 16)"),
        MANUAL_BARS,
        ASSIGNED_ARGUMENT,
    ],
    ids=["sampler_weights", "manual_bars", "assigned_argument"],
)
def test_value_that_is_read_before_the_position_is_restored(tmp_path, script, step):
    expected = train_script(tmp_path, script, {})
    for faults in {step: "preemption"}, {step: "checkpoint", step + 1: "rollback"}:
        assert train_script(tmp_path, script, faults) == expected
