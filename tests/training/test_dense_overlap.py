"""Tiled gradients and pending parameters give PyTorch's values."""

import copy
import ctypes
import io
import operator
import os
import weakref
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.utils.data import DataLoader

from ltps.tensors import dense_tiles
from ltps.torch import Trainer
from ltps.torch.model.overlap import pending, tiles
from ltps.worker.client import ScriptRestart
from ltps.workloads import padding
from tests.training.scripted_client import ScriptedClient
from tests.training.test_minimize_loss import (
    OTHER_BLOCKS,
    SCRIPTS,
    SPLIT_BLOCKS,
    call_separately,
    ignore_costs,
    train_model,
)

pytestmark = pytest.mark.usefixtures("frozen_heap", "small_tiles")

STEP_COUNT, LEARNING_RATE = 5, 0.05
INPUTS = torch.randn(STEP_COUNT * 6, 24, generator=torch.Generator().manual_seed(0))


@pytest.fixture
def small_tiles(monkeypatch):
    monkeypatch.setattr(dense_tiles, "TILE_ROW_COUNT", 14)
    monkeypatch.setattr(tiles, "MIN_TILE_ROW_COUNT", 1)
    monkeypatch.setattr(pending, "MIN_MEAN_VALUE_COUNT", 1)
    monkeypatch.setattr(pending, "_has_compiled", False)
    torch._dynamo.reset()
    with ignore_costs():
        yield
    pending._remove_guards()


class SgdClient(ScriptedClient):
    """Applies SGD. A pending row is NaN until the worker waits for it."""

    def __init__(self):
        super().__init__({})
        self.calls = []
        """By step: the names of the awaited parameters, and the script's own entries."""
        self.pushed_rows = []
        """By step: the ranges of each `push_dense_views`."""
        self.interrupted_step = None

    def declare_model(self, model, initial_values, *_):
        layout = super().declare_model(model)
        self._dense, self._values, self._gradient = (ScriptedClient.get_dense(self) for _ in "abc")
        self._is_pending = np.zeros(len(self._dense), bool)
        for name, rows in layout.dense_rows.items():
            self._values[rows.start :].ravel()[: initial_values[name].size] = initial_values[
                name
            ].flat
        return layout

    def get_dense(self):
        return self._dense

    def begin_step(self, allows_pending_dense=False):
        assert not self._is_pending.any()
        self._dense[:] = np.nan if allows_pending_dense else self._values
        self._is_pending[:] = self.has_pending_dense = allows_pending_dense
        self.calls.append([])
        self.pushed_rows.append([])
        return super().begin_step()

    def wait_for_dense_rows(self, rows):
        self.calls[-1] += [name for name, item in self._layout.dense_rows.items() if item == rows]
        if not self.is_step_interrupted():
            self._dense[rows] = self._values[rows]
        self._is_pending[rows] = False
        self.has_pending_dense = bool(self._is_pending.any())

    def is_step_interrupted(self):
        return self._step == self.interrupted_step

    def push_rows(self, tables, hyperparameters, is_flush, norm_limit):
        return not self._is_pending.any()

    def push_dense_views(self, views):
        self.pushed_rows[-1].append([range(row, row + len(values)) for row, values in views])
        for row, values in views:
            self._gradient[row : row + len(values)] += values
        return True

    def push_gradient(self, gradient, hyperparameters, **options):
        assert not self._is_pending.any()
        for rows, values in gradient.iterate_dense_parts():
            self._gradient[rows] += values
        if is_finite := bool(np.isfinite(self._gradient).all()):
            self._values -= LEARNING_RATE * self._gradient
        self._gradient[:] = 0
        super().push_gradient(gradient, hyperparameters)
        return is_finite


def build_model():
    torch.manual_seed(0)
    layers = nn.Linear(24, 50), nn.Tanh(), nn.Linear(50, 70), nn.LayerNorm(70), nn.Linear(70, 3)
    return nn.Sequential(*layers)


def run_plain_step(script, inputs):
    script.minimize_loss(script.model(inputs).square().mean())


def train_with_trainer(client, run_step, prepare=lambda _: None):
    model = build_model()
    optimizer = optim.SGD(model.parameters(), LEARNING_RATE)
    scheduler = optim.lr_scheduler.StepLR(optimizer, 1, gamma=1)
    script = SimpleNamespace(model=model, optimizer=optimizer, client=client)

    def run_script():
        with Trainer(model, optimizer, scheduler) as trainer:
            script.minimize_loss, script.prepared = trainer.minimize_loss, prepare(model)
            for inputs in trainer.iterate_batches(DataLoader(INPUTS, batch_size=6)):
                client.calls[-1].append("batch")
                run_step(script, inputs)

    client.run_script(run_script)
    return model


def train_with_pytorch(run_step, prepare=lambda _: None):
    model = build_model()
    optimizer = optim.SGD(model.parameters(), LEARNING_RATE)

    def minimize_loss(loss):
        loss.backward()
        if all(item.grad.isfinite().all() for item in model.parameters()):
            optimizer.step()
        optimizer.zero_grad()

    script = SimpleNamespace(model=model, optimizer=optimizer, minimize_loss=minimize_loss)
    script.prepared = prepare(model)
    for inputs in INPUTS.split(6):
        run_step(script, inputs)
    return model


def check_values(*arguments):
    client = SgdClient()
    actual, expected = train_with_trainer(client, *arguments), train_with_pytorch(*arguments)
    torch.testing.assert_close(actual.state_dict(), expected.state_dict())
    return client


def test_small_gradients_precede_the_tiles_in_row_order():
    client = check_values(run_plain_step)
    rows = client._layout.dense_rows
    for small_rows, *tile_rows in client.pushed_rows[:STEP_COUNT]:
        assert small_rows == [
            rows[name] for name in ("0.bias", "2.bias", "3.weight", "3.bias", "4.bias")
        ]
        expected = [row for name in ("0.weight", "2.weight", "4.weight") for row in rows[name]]
        assert [row for [item] in tile_rows for row in item] == expected
        # The exchange's tiles end at every 12th row. "2.weight" can be cut only at every 25th.
        assert [item.stop for [item] in tile_rows] == [12, 19, 45, 70, 75, 85]


def test_gradient_of_an_untrained_weight_is_not_sent_but_reported():
    client, model = SgdClient(), build_model()
    trained = [item for item in model.parameters() if item is not model[2].weight]

    def run_script():
        with Trainer(model, optim.SGD(trained, LEARNING_RATE)) as trainer:
            for inputs in trainer.iterate_batches(DataLoader(INPUTS, batch_size=6)):
                trainer.minimize_loss(model(inputs).square().mean())

    client.run_script(run_script)
    assert torch.equal(model[2].weight, build_model()[2].weight)
    assert not torch.equal(model[0].weight, build_model()[0].weight)
    assert "'2.weight' has a gradient but no optimizer" in str(client.events.emit.call_args_list)


def test_each_layer_is_awaited_where_it_is_used():
    def run_step(script, inputs):
        script.optimizer.zero_grad()
        script.model.zero_grad()
        for index, layer in enumerate(script.model):
            inputs = layer(inputs)
            getattr(script, "client", SimpleNamespace(calls=[[]])).calls[-1].append(index)
        script.minimize_loss(inputs.square().mean())

    assert check_values(run_step).calls[3] == [
        *("batch", "0.weight", "0.bias", 0, 1, "2.weight", "2.bias", 2),
        *("3.weight", "3.bias", 3, "4.weight", "4.bias", 4),
    ]


def test_non_finite_gradient_is_discarded_whole():
    def run_step(script, inputs):
        is_bad = inputs.equal(INPUTS[12:18])
        hidden = script.model[:4](inputs)
        # Only the last weight's gradient overflows.
        hidden = hidden.detach() * 1e38 + 0 * hidden if is_bad else hidden
        script.minimize_loss(script.model[4](hidden).sum() / (1 if is_bad else 100))

    pushed_rows = check_values(run_step).pushed_rows[:STEP_COUNT]
    assert list(map(bool, pushed_rows)) == [True, True, False, True, True]


def save_and_load(value):
    torch.save(value, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=False)


def read_natively(tensor):
    """Read the memory as a C++ extension does, without any hook of the tensor."""
    with torch._C.DisableTorchFunction():
        data = ctypes.string_at(tensor.data_ptr(), tensor.nbytes)
    return torch.frombuffer(bytearray(data), dtype=torch.float32)


def read_in_thread(script):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(lambda: read_natively(script.model[2].weight)).result()


def read_in_child_process(script):
    read_end, write_end = os.pipe()
    if not (process_id := os.fork()):
        os.write(write_end, read_natively(script.model[2].weight).numpy().tobytes())
        os._exit(0)
    os.waitpid(process_id, 0)
    os.close(write_end)
    with open(read_end, "rb") as file:
        return torch.frombuffer(bytearray(file.read()), dtype=torch.float32)


def get_group(script):
    return script.optimizer.param_groups[0]["params"]


READS = {
    "attribute": lambda script: read_natively(script.model[2].weight),
    "registry": lambda script: read_natively(script.model[2]._parameters["weight"]),
    "variables": lambda script: torch.cat(tensors=[vars(script.model[2])["_parameters"]["weight"]]),
    "iteration": lambda script: list(map(read_natively, script.model.parameters())),
    "group_item": lambda script: read_natively(get_group(script)[2]),
    "group_iteration": lambda script: list(map(read_natively, get_group(script))),
    "group_sum": lambda script: list(map(read_natively, operator.add([], get_group(script)))),
    "group_copy": lambda script: list(map(read_natively, get_group(script).copy())),
    "state_dict": lambda script: copy.deepcopy(script.model.state_dict()),
    "deep_copy": lambda script: copy.deepcopy(script.model).state_dict(),
    "shallow_copy": lambda script: read_natively(copy.copy(script.model[2]).weight),
    "pickle": lambda script: save_and_load(script.model).state_dict(),
    "thread": read_in_thread,
    "child_process": read_in_child_process,
    "compiled": lambda script: torch.compile(script.model, backend="eager", fullgraph=True)(INPUTS),
}
SAVED_REFERENCES = {
    "parameter": (lambda model: model[2].weight, torch.tensor),
    "list": (lambda model: list(model[2].parameters()), lambda items: read_natively(items[0])),
    "registry": (lambda model: model[2]._parameters, lambda items: read_natively(items["weight"])),
    "weak": (lambda model: weakref.ref(model[2].weight), lambda item: read_natively(item())),
    "alias": (lambda model: model[2].weight.detach(), read_natively),
    "numpy": (lambda model: model[2].weight.detach().numpy(), np.copy),
    "storage": (
        lambda model: model[2].weight.untyped_storage(),
        lambda item: torch.Tensor(item.clone()),
    ),
    "torchscript": (lambda model: torch.jit.trace(model, INPUTS), lambda item: item(INPUTS)),
}
"""How a script saves a reference, and how it reads that."""


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("kind", READS)
def test_no_read_sees_a_pending_value(kind):
    results = []

    def run_step(script, inputs):
        if inputs.equal(INPUTS[18:24]):
            results.append(READS[kind](script))
        run_plain_step(script, inputs)

    assert check_values(run_step).calls[3][0] == "batch"
    torch.testing.assert_close(*results)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("is_saved_late", [False, True])
@pytest.mark.parametrize("kind", SAVED_REFERENCES)
def test_saved_reference_makes_the_step_wait(kind, is_saved_late):
    (save_reference, read_reference), results = SAVED_REFERENCES[kind], []

    def run_step(script, inputs):
        if inputs.equal(INPUTS[18:24]):
            results.append(read_reference(script.prepared))
        elif inputs.equal(INPUTS[12:18]) and is_saved_late:
            script.prepared = save_reference(script.model)
        run_plain_step(script, inputs)

    calls = check_values(run_step, lambda model: is_saved_late or save_reference(model)).calls[3]
    torch.testing.assert_close(*results)
    assert calls.index("2.weight") < calls.index("batch")
    assert kind == "torchscript" or calls.index("batch") < calls.index("4.weight")


def test_state_dict_hook_sees_no_pending_value():
    values = []

    def register_hook(model):
        model.register_state_dict_post_hook(
            lambda _, entries, *arguments: values.append(read_natively(entries["2.weight"]))
        )

    train_with_trainer(SgdClient(), run_plain_step, register_hook)
    assert len(values) > STEP_COUNT and torch.cat(values).isfinite().all()


def test_storage_from_before_the_trainer_stays_current():
    client, model = SgdClient(), build_model()
    storage = model[2].weight.untyped_storage()

    def run_script():
        with Trainer(model, optim.SGD(model.parameters(), LEARNING_RATE)) as trainer:
            for inputs in trainer.iterate_batches(DataLoader(INPUTS, batch_size=6)):
                assert torch.Tensor(storage.clone()).equal(model[2].weight.flatten())
                trainer.minimize_loss(model(inputs).square().mean())

    client.run_script(run_script)
    assert not model[2].weight.equal(build_model()[2].weight)


def test_parameters_that_training_reads_without_a_guard_are_awaited_first():
    def compute_loss(parameters, inputs):
        return torch.nn.functional.linear(inputs, *parameters).square().mean()

    def run_step(script, inputs):
        hidden = script.model[:2](inputs)
        gradients = torch.func.grad(compute_loss)(script.prepared, hidden.detach())
        for parameter, gradient in zip(script.prepared, gradients, strict=True):
            parameter.grad = gradient.detach()
        script.minimize_loss(script.model[3:](hidden.repeat(1, 2)[:, :70]).square().mean())

    calls = check_values(run_step, lambda model: list(model[2].parameters())).calls[3]
    assert calls[:3] == ["2.weight", "2.bias", "batch"]


def test_a_change_of_a_pending_parameter_is_refused():
    def run_step(script, inputs):
        if inputs.equal(INPUTS[18:24]):
            script.model[2].weight.data.mul_(2)
        run_plain_step(script, inputs)

    with pytest.raises(RuntimeError, match=r"'2\.weight' was modified"):
        train_with_trainer(SgdClient(), run_step)


def test_a_read_that_a_rollback_interrupts_restarts_the_script():
    def run_step(script, inputs):
        if inputs.equal(INPUTS[18:24]):
            script.client.interrupted_step = 3
            with torch.no_grad(), pytest.raises(ScriptRestart):
                script.model[2].weight.sum()
            raise InterruptedError
        run_plain_step(script, inputs)

    with pytest.raises(InterruptedError):
        train_with_trainer(SgdClient(), run_step)


def test_padding_sleeps_per_tile_and_after_the_wait(monkeypatch):
    client = SgdClient()
    monkeypatch.setattr(padding.time, "sleep", lambda duration: client.calls[-1].append(duration))
    train_with_trainer(client, run_plain_step, lambda model: padding.add_padding(model, 1000))

    durations = [item for item in client.calls[3] if isinstance(item, float)]
    assert client.calls[3][:4] == ["batch", "0.weight", "0.bias", durations[0]]
    assert sum(durations) == pytest.approx(1)
    assert len(durations) == 3 + 3 + 6


@pytest.mark.parametrize(
    ("kinds", "script"),
    [(list(SPLIT_BLOCKS | OTHER_BLOCKS), "plain"), *((["cross"], name) for name in SCRIPTS)],
)
def test_tiles_equal_the_gradient_of_separate_calls(kinds, script):
    expected, actual = (
        train_model(minimize_loss, kinds, SCRIPTS[script]).steps
        for minimize_loss in (call_separately, Trainer.minimize_loss)
    )
    assert actual == expected
