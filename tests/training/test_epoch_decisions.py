"""What a script decides between its epochs is the same after a restore, or that is refused."""

import os
import re
import runpy
from unittest import mock

import pytest

from ltps.worker.child_processes import SOURCE_CRC_VARIABLE
from ltps.worker.client import JobEndedError
from tests.training.scripted_client import ScriptedClient

pytestmark = pytest.mark.usefixtures("frozen_heap")

HEADER = """
import numpy as np, torch, ltps
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader

torch.manual_seed(0)
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), 1.0)

def train_batch(*values):
    client.next_record = repr((values, optimizer.param_groups[0]["lr"]))
    trainer.step()
"""
PHASES = """
state = {{"epoch_count": 0}}
with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
    while True:
        for batch in trainer.iterate_batches(range(3)):
            train_batch("first", batch)
        if {condition}:
            state["epoch_count"] += 1
            if state["epoch_count"] >= 2:
                break
    for epoch in range(4):
        for batch in trainer.iterate_batches(range(3)):
            train_batch("second", epoch, batch)
"""
STOPPING_OBJECT = """
class EarlyStopping:
    count = 0

    def update(self):
        self.count += 1
        return self.count >= 4

stopping = EarlyStopping()
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(9):
        for batch in trainer.iterate_batches(range(3)):
            train_batch(batch)
        if not trainer.is_skipping and stopping.update():
            break
"""
RETURNED_TOTAL = """
def train_epoch():
    total = 0.0
    for batch in trainer.iterate_batches(range(3)):
        train_batch(batch)
        total += 1 - trainer.step_index / 100
    return total / 3

scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, patience=0)
with ltps.torch.Trainer(model, optimizer, state={"scheduler": scheduler}) as trainer:
    for epoch in range(6):
        scheduler.step(train_epoch())
"""
RETURNED_METER = """
class AverageMeter:
    def __init__(self):
        self.total, self.count, self.mean = 0, 0, 0

    def update(self, value):
        self.total += value
        self.count += 1
        self.mean = self.total / self.count

def train_epoch():
    losses = AverageMeter()
    for batch in trainer.iterate_batches(range(5)):
        train_batch(batch)
        losses.update(batch + 0.5)
    return losses.mean

with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        optimizer.param_groups[0]["lr"] = train_epoch()
"""
LARGE_ARGUMENT = """
class Network(torch.nn.Module):
    def print_count(self, rows):
        print(len(rows))

def train_epoch():
    total, rows = 0.0, []
    for batch in trainer.iterate_batches(range(5)):
        train_batch(batch)
        total += batch
        rows.append(torch.zeros(100_000))
        other.print_count(rows)
    return total

other = Network()
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        optimizer.param_groups[0]["lr"] = train_epoch()
"""
CALLER_OBJECT = """
import operator

class Annealer:
    count = 0

    def get_rate(self):
        self.count += 1
        return 1 / self.count

def train_epoch():
    for batch in trainer.iterate_batches(range(3)):
        operator.call(lambda _: None, trainer)
        operator.call(train_batch, batch)

annealer = Annealer()
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(5):
        train_epoch()
        if not trainer.is_skipping:
            optimizer.param_groups[0]["lr"] = annealer.get_rate()
"""
PAIRED_LISTS = """
class Scorer(torch.nn.Module):
    def score_epoch(self, outputs, labels):
        assert len(outputs) == len(labels)

scorer = Scorer()
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        outputs, labels = [], []
        for batch in trainer.iterate_batches(range(5)):
            train_batch(batch)
            outputs.append(torch.zeros(100_000))
            labels.append(batch)
        scorer.score_epoch(outputs, labels)
"""
LAMBDA_PLATEAU = """
factor, bad_count = 1.0, 0
scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: factor)
with ltps.torch.Trainer(model, optimizer, scheduler) as trainer:
    for epoch in range(6):
        for batch in trainer.iterate_batches(range(3)):
            train_batch(batch)
        if not trainer.is_skipping:
            bad_count += 1
            if bad_count > 3:
                factor *= 0.5
"""
SET_OF_STEPS = """
bad_steps = set()
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(15)):
        train_batch(batch)
        if batch % 4 == 0:
            bad_steps.add(batch)
        if len(bad_steps) > 3:
            break
"""
REASSIGNED_TOTALS = """
import operator

class Scorer(torch.nn.Module):
    def check_totals(self, totals):
        assert totals == {"loss": 10}

scorer, recent = Scorer(), []
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        totals = {"loss": 0.0}
        for batch in trainer.iterate_batches(range(5)):
            operator.call(lambda _, values: train_batch(values), trainer, recent)
            recent = recent[-2:] + [batch / 2]
            totals = {key: totals[key] + batch for key in totals}
        if not trainer.is_skipping:
            scorer.check_totals(totals)
"""
CONTAINER_SUBCLASSES = """
from collections import defaultdict, namedtuple

def train_epoch():
    global pair
    totals = defaultdict(float)
    for batch in trainer.iterate_batches(range(5)):
        pair = Pair(pair.count + 1, pair.weight * 0.9)
        (pair.weight * model.bias).backward()
        train_batch(pair)
        totals[batch] += pair.weight
    return sum(totals.values())

Pair = namedtuple("Pair", "count weight")
pair = Pair(0, 1.0)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        optimizer.param_groups[0]["lr"] = train_epoch()
"""
MAX_RESULT = """
maximum = torch.zeros(2).max(0)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(12)):
        maximum = (torch.rand(2) + maximum.values).max(0)
        (maximum.values * model.bias).backward()
        train_batch(maximum)
"""
GROWN_VARIABLES = """
weights, teacher = torch.ones(1), None
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        for batch in trainer.iterate_batches(range(5)):
            (len(weights) * (teacher or model).bias).backward()
            train_batch(len(weights), teacher)
        weights, teacher = torch.ones(20_000), torch.nn.Linear(1, 1)
"""
DISABLED_PROGRESS_BAR = """
from tqdm import tqdm
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(4):
        for batch in tqdm(trainer.iterate_batches(range(3)), disable=trainer.is_skipping):
            train_batch(batch)
"""
DETACHED_BATCHES = """
teacher = torch.nn.Linear(1, 1)
batches = [{"target": teacher(torch.rand(1)), "y": index} for index in range(12)]
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(batches):
        batch["target"] = batch["target"].detach()
        train_batch(batch["y"])
"""
FLAT_GRADIENT = """
other, flat_gradient = torch.nn.Linear(1, 1, bias=False), torch.zeros(1)
other.weight.grad = flat_gradient.view(1, 1)
state = {"other": other, "optimizer": torch.optim.SGD(other.parameters(), 0.1)}
with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
    for batch in trainer.iterate_batches(range(12)):
        flat_gradient.zero_()
        (other.weight * torch.tensor(float(trainer.is_skipping) + 1)).backward()
        train_batch(other.weight.item())
        state["optimizer"].step()
"""
GROWING_STATE = """
state = {"scales": torch.ones(1)}
with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
    for batch in trainer.iterate_batches(range(12)):
        state["scales"].resize_(batch + 1).fill_(batch)
        train_batch(state["scales"].sum().item())
"""
WRAPPED_OPTIMIZER = """
class Wrapper(torch.optim.Optimizer):
    def __init__(self, inner):
        self.state_dict, self.load_state_dict = inner.state_dict, inner.load_state_dict

other = torch.nn.Linear(1, 1)
state = {"optimizer": Wrapper(torch.optim.SGD(other.parameters(), 0.1))}
with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
    for batch in trainer.iterate_batches(range(12)):
        train_batch(batch)
"""
GROWING_BUFFER = """
model.register_buffer("scales", torch.ones(1))
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(12)):
        train_batch(model.scales.sum())
        model.scales.resize_(3).fill_(batch)
"""
SCHEDULER_ARGUMENT = """
scheduler, count = torch.optim.lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 3), 0
with ltps.torch.Trainer(model, optimizer, state={"scheduler": scheduler}) as trainer:
    for epoch in range(3):
        for batch in trainer.iterate_batches(range(5)):
            train_batch(batch)
            count += 1
            scheduler.step(count / 5)
"""
MODEL_METHOD = """
class Network(torch.nn.Linear):
    def set_step(self, step):
        self.temperature = 1 + step / 10

model, count = Network(1, 1), 0
optimizer = torch.optim.SGD(model.parameters(), 1.0)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(12)):
        model.set_step(count)
        train_batch(model.temperature)
        count += 1
"""
OTHER_SCHEDULER = """
class Scheduler:
    __module__ = "numpy.installed"

    def __init__(self, optimizer):
        self.optimizer = optimizer
        optimizer.param_groups[0]["initial_lr"] = 0.5

setattr(Scheduler, "set_step", lambda self, step: self.optimizer.param_groups[0].update(lr=step))
scheduler, count = Scheduler(optimizer), 0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(12)):
        scheduler.set_step(count := count + 1)
        train_batch(batch)
"""
PROGRESS_BAR = """
from tqdm import tqdm
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(2):
        for batch in trainer.iterate_batches(tqdm(DataLoader(range(12)), mininterval=0)):
            train_batch(batch)
"""
LOADER_IN_STATE = """
loader = StatefulDataLoader(range(5))
state = {"loader": loader, "total": 0}
with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
    for epoch in range(5):
        for index, batch in enumerate(trainer.iterate_batches(loader)):
            train_batch(batch, state["total"])
            state["total"] += 1
            if index == 2:
                break
"""
PROCESS_AUGMENTATION = """
loader = StatefulDataLoader(range(6), collate_fn=lambda ids: (ids, torch.rand(1)), num_workers=1)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(loader, 2):
        train_batch(batch)
"""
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


def train_script(tmp_path, script, faults):
    (path := tmp_path / "train.py").write_text(HEADER + script)
    client = ScriptedClient(faults)
    client.fail = mock.Mock()
    steps = client.run_script(lambda: runpy.run_path(str(path), {"client": client}, "__main__"))
    assert "may_harm_model=True" not in str(client.events.emit.call_args_list)
    return steps


def assert_exact_restores(tmp_path, script):
    expected = train_script(tmp_path, script, {})
    for step in 6, 7, 9:
        for faults in {step: "preemption"}, {step: "checkpoint", step + 2: "rollback"}:
            assert train_script(tmp_path, script, faults) == expected


SCRIPTS = {
    "phases": PHASES.format(condition="True"),
    "stopping_object": STOPPING_OBJECT,
    "returned_total": RETURNED_TOTAL,
    "returned_meter": RETURNED_METER,
    "large_argument": LARGE_ARGUMENT,
    "caller_object": CALLER_OBJECT,
    "paired_lists": PAIRED_LISTS,
    "lambda_plateau": LAMBDA_PLATEAU,
    "set_of_steps": SET_OF_STEPS,
    "reassigned_totals": REASSIGNED_TOTALS,
    "container_subclasses": CONTAINER_SUBCLASSES,
    "max_result": MAX_RESULT,
    "grown_variables": GROWN_VARIABLES,
    "disabled_progress_bar": DISABLED_PROGRESS_BAR,
    "detached_batches": DETACHED_BATCHES,
    "flat_gradient": FLAT_GRADIENT,
    "growing_buffer": GROWING_BUFFER,
    "growing_state": GROWING_STATE,
    "wrapped_optimizer": WRAPPED_OPTIMIZER,
    "scheduler_argument": SCHEDULER_ARGUMENT,
    "model_method": MODEL_METHOD,
    "other_scheduler": OTHER_SCHEDULER,
    "progress_bar": PROGRESS_BAR,
    "loader_in_state": LOADER_IN_STATE,
    "process_augmentation": PROCESS_AUGMENTATION,
    "zipped_loader": ZIPPED_LOADER,
    "own_generator": OWN_GENERATOR,
}


@pytest.mark.parametrize("script", SCRIPTS.values(), ids=list(SCRIPTS))
def test_restore_repeats_the_decisions(tmp_path, script):
    assert_exact_restores(tmp_path, script)


def test_restore_that_misses_the_end_of_a_phase_is_refused(tmp_path):
    with pytest.raises(JobEndedError) as error:
        train_script(
            tmp_path, PHASES.format(condition="not trainer.is_skipping"), {10: "preemption"}
        )
    assert re.search(r"loop 3 is at line \d+, but was at line \d+", error.value.outcome.reason)


def test_flag_is_not_restored_without_the_effect_of_its_branch(tmp_path):
    script = """
is_late, weight = False, 1.0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(9)):
        if batch >= 2 and not is_late:
            is_late, weight = True, 0.5
            model.register_forward_hook(lambda *_: torch.ones(1, requires_grad=True))
        (loss := weight * model(torch.zeros(1))).backward()
        train_batch(loss.item())
"""
    assert train_script(tmp_path, script, {5: "step_count"}) == train_script(tmp_path, script, {})


PERSISTENT_VALIDATION = """
held_out = DataLoader(range(2), num_workers=1, persistent_workers=True)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        for batch in trainer.iterate_batches(range(5)):
            train_batch(batch, torch.rand(()).item())
        if not trainer.is_skipping:
            list(held_out)
"""


def test_skipped_persistent_loader_keeps_the_random_numbers(tmp_path):
    assert_exact_restores(tmp_path, PERSISTENT_VALIDATION)


PERSISTENT_IN_LOOP = """
def create_loader():
    return DataLoader(range(2), shuffle=True, num_workers=1, persistent_workers=True)

held_out = create_loader()
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(range(9)):
        train_batch(batch, torch.rand(()).item())
        if batch % 3 == 1 and not trainer.is_skipping:
            {statement}
            list(held_out)
"""


@pytest.mark.parametrize("statement", ["pass", "held_out = create_loader()"])
def test_persistent_loader_draws_as_many_seeds_as_without_a_restore(tmp_path, statement):
    script = PERSISTENT_IN_LOOP.format(statement=statement)
    expected = train_script(tmp_path, script, {})
    for faults in {1: "checkpoint", 3: "rollback"}, {3: "preemption", 4: "preemption"}:
        assert train_script(tmp_path, script, faults) == expected


def test_resume_of_an_edited_script_keeps_the_total_of_its_epoch(tmp_path):
    edit = f"import os; os.environ[{SOURCE_CRC_VARIABLE!r}] += '1'"
    with mock.patch.dict(os.environ, {SOURCE_CRC_VARIABLE: "1"}):
        script = edit + RETURNED_TOTAL
        expected = train_script(tmp_path, script, {})
        assert train_script(tmp_path, script, {7: "step_count"}) == expected


def test_edited_script_does_not_get_a_total_of_another_structure(tmp_path):
    script = f"""
import os
is_edited = os.environ[{SOURCE_CRC_VARIABLE!r}] != "1"
os.environ[{SOURCE_CRC_VARIABLE!r}] += "1"

def train_epoch():
    totals = {{"error" if is_edited else "loss": 0.0}}
    for batch in trainer.iterate_batches(range(5)):
        train_batch(batch)
        totals["error" if is_edited else "loss"] += 1
    return totals

with ltps.torch.Trainer(model, optimizer) as trainer:
    train_epoch()
"""
    with mock.patch.dict(os.environ, {SOURCE_CRC_VARIABLE: "1"}):
        assert len(train_script(tmp_path, script, {3: "step_count"})) == 5


def test_persistent_loaders_that_take_turns_keep_their_seeds(tmp_path):
    script = """
first, second = (DataLoader(range(2), num_workers=1, persistent_workers=True) for _ in range(2))
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        for batch in trainer.iterate_batches(range(3)):
            train_batch(batch, torch.rand(()).item())
        if not trainer.is_skipping:
            list(second if epoch % 2 else first)
"""
    assert train_script(tmp_path, script, {4: "preemption"}) == train_script(tmp_path, script, {})


@pytest.mark.parametrize(
    "statement", ["list(loaders[epoch % 2])", "read_loader(loaders[0]) if epoch else [*loaders[0]]"]
)
def test_persistent_loaders_in_a_dict_keep_their_seeds(tmp_path, statement):
    script = f"""
def read_loader(data):
    return list(data)

loaders = {{key: DataLoader(range(2), num_workers=1, persistent_workers=True) for key in (0, 1)}}
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        for batch in trainer.iterate_batches(range(3)):
            train_batch(batch, torch.rand(()).item())
        if not trainer.is_skipping:
            {statement}
"""
    assert train_script(tmp_path, script, {4: "preemption"}) == train_script(tmp_path, script, {})


SELF_RESETTING_LOADER = """
class Loader:
    def __iter__(self):
        self.items = iter(range(2))
        return self

    def __next__(self):
        return next(self.items)

with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(Loader(), 2):
        train_batch(batch)
"""


def test_loader_whose_iter_resets_and_returns_it_is_accepted(tmp_path):
    try:
        steps = train_script(tmp_path, SELF_RESETTING_LOADER, {})
    except TypeError as error:
        raise AssertionError(error) from None
    assert len(steps) == 4


SHUFFLING_ITERATOR = """
class Loader:
    samples = torch.arange(5)

    def __iter__(self):
        self.samples, self.index = self.samples[torch.randperm(5)], 0
        return self

    def __next__(self):
        if self.index == 5:
            raise StopIteration
        self.index += 1
        return self.samples[self.index - 1]

loader = Loader()
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(4):
        for batch in trainer.iterate_batches(loader):
            train_batch(batch, torch.rand(()))
"""


def test_loader_that_resets_itself_is_restored(tmp_path):
    assert_exact_restores(tmp_path, SHUFFLING_ITERATOR)


def test_iterator_that_does_not_reset_itself_is_refused(tmp_path):
    script = SELF_RESETTING_LOADER.replace("self.items = iter(range(2))", "pass")
    with pytest.raises(TypeError, match="Loader cannot be read again"):
        train_script(tmp_path, script, {})


EXHAUSTED_SOURCE = """
class Loader:
    index = 0

    def __iter__(self):
        while self.index < 5:
            self.index += 1
            yield self.index
        self.index = 0

with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(Loader(), 3):
        train_batch(batch)
"""


@pytest.mark.parametrize("faults", [{5: "rollback"}, {5: "checkpoint", 10: "rollback"}])
def test_rollback_repeats_an_epoch_that_has_exhausted_its_source(tmp_path, faults):
    expected = train_script(tmp_path, EXHAUSTED_SOURCE, {})
    assert train_script(tmp_path, EXHAUSTED_SOURCE, faults) == expected


BEST_WEIGHTS = """
import time
best_error, best_weights, best_time = 9, {initial_value}, None
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(9):
        for batch in trainer.iterate_batches(range(3)):
            train_batch(batch)
        if trainer.is_skipping:
            continue
        if epoch < best_error:
            best_error, best_weights = float(epoch), torch.ones({size})
            best_time = time.time()
        elif epoch > best_error + 2:
            break
client.steps["result"] = best_weights.sum().item()
print(best_time)
"""


@pytest.mark.parametrize("initial_value", ["None", "torch.zeros(2)"])
def test_restore_keeps_the_best_weights_beside_their_score(tmp_path, initial_value):
    assert_exact_restores(tmp_path, BEST_WEIGHTS.format(initial_value=initial_value, size=2))


def test_resume_keeps_large_best_weights(tmp_path):
    assert_exact_restores(tmp_path, BEST_WEIGHTS.format(initial_value="None", size=200_000))
