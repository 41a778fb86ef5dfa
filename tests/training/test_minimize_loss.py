"""`minimize_loss` pushes the same bits as the separate calls, whatever the script does."""

import contextlib
import copy
import dataclasses
import functools
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from torch import nn, optim
from torch.autograd.graph import get_gradient_edge
from torch.distributed.optim import _apply_optimizer_in_backward
from torch.nn import functional
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader

from ltps.logs.training_events import OverlapMeasured
from ltps.torch import DynamicEmbedding, Trainer
from ltps.torch.model.overlap import graph, splitter
from ltps.workloads.padding import add_padding
from tests.training.scripted_client import ScriptedClient

pytestmark = pytest.mark.usefixtures("frozen_heap")

WIDTH, STEP_COUNT = 8, 4
IDS = torch.randint(20, (STEP_COUNT * 6, 3), generator=torch.Generator().manual_seed(0))


class RecordingClient(ScriptedClient):
    def __init__(self):
        super().__init__({})
        self.observed = []
        """What the script's hooks saw."""
        self.late_names = []
        """By step: the parameters whose gradient was computed after the rows had left."""
        self.push_counts = STEP_COUNT * [0]
        """By step: the calls of `push_dense_views`."""
        self.model = None
        self._rows, self._views, self._missing_names = {}, [], []

    def get_dense(self):
        dense = super().get_dense()
        dense[:] = 0.3 * np.random.default_rng(0).standard_normal(dense.shape)
        return dense

    def pull_rows(self, table, ids):
        return np.sin(ids[:, None] + np.arange(WIDTH), dtype=np.float32)

    def request_current_rows(self, step, ids_by_table):
        pass

    def is_step_interrupted(self):
        return False

    def push_rows(self, tables, hyperparameters, is_flush, norm_limit):
        assert not self._rows
        if not all(np.isfinite(values).all() for _, values in tables.values()):
            return False
        self._rows, self._missing_names = copy.deepcopy(tables), self._list_missing_gradients()
        self._norm_limit = norm_limit
        return True

    def push_dense_views(self, views):
        assert self._rows
        if is_finite := all(np.isfinite(values).all() for _, values in views):
            self._views += copy.deepcopy(views)
            self.push_counts[self._step] += 1
        return is_finite

    def push_gradient(self, gradient, hyperparameters, **options):
        assert not self._rows.keys() & gradient.tables.keys()
        assert not self._rows or self._norm_limit == options["norm_limit"]
        whole = dataclasses.replace(gradient, dense_views=gradient.dense_views + self._views)
        ids, values = map(np.concatenate, zip(*whole.iterate_dense_parts(), strict=True))
        parts = {**self._rows, **gradient.tables, 0: (np.sort(ids), values[ids.argsort()])}
        bits = {key: (ids.tobytes(), values.tobytes()) for key, (ids, values) in parts.items()}
        self.next_record = bits, options
        dense_rows = self._layout.dense_rows
        self.late_names.append({name for name in self._missing_names if dense_rows[name][0] in ids})
        self._rows, self._views, self._missing_names = {}, [], []
        return super().push_gradient(gradient, hyperparameters, **options)

    def _list_missing_gradients(self):
        parameters = self.model.named_parameters()
        return [name for name, item in parameters if "table" not in name and item.grad is None]

    def describe_obstacles(self):
        events = [call.args[0] for call in self.events.emit.call_args_list]
        overlaps = [event for event in events if isinstance(event, OverlapMeasured)]
        return "; ".join(obstacle for event in overlaps for obstacle in event.obstacles)


class OverwriteOutput(torch.autograd.Function):
    """Like an in-place activation, it overwrites the next layer's input in its backward pass."""

    @staticmethod
    def forward(context, values):
        context.output = values.tanh()
        return context.output.detach()

    @staticmethod
    def backward(context, gradient):
        slopes = context.output.numpy()
        slopes[:] = 1 - slopes**2
        return gradient * context.output


def record_gradients(block, *_):
    for parameter in block.get_model().parameters():
        is_dense = parameter.grad is not None and not parameter.grad.is_sparse
        block.observed.append(is_dense and parameter.grad.numpy().tobytes())


def hook_activation(block, values):
    side = values.sin()
    side.register_hook(lambda gradient: record_gradients(block) or gradient.mul_(2))
    return side + block.linear(values)


def hook_node(block, values):
    output = block.linear(values.flatten(0, 1))
    output.grad_fn.register_hook(lambda gradients, _: tuple(2 * item for item in gradients))
    return output.view(values.shape)


def retain_gradient(block, values):
    block.output = block.linear(values)
    block.output.retain_grad()
    return block.output


def use_autocast(block, values):
    with torch.autocast("cpu"):
        return block.linear(values).float()


def multiply_sparse_input(block, values):
    features = values.detach().flatten(0, 1).relu().to_sparse()
    return values + torch.mm(features, block.linear.weight.t()).view(values.shape)


def multiply_with_alpha(block, values):
    rows = values.flatten(0, 1)
    return torch.addmm(rows, rows, block.linear.weight, alpha=0.5).view(values.shape)


def compile_region(block, values):
    return torch.compile(functional.linear, backend="aot_eager")(values, block.linear.weight)


SPLIT_BLOCKS = {
    "linear": lambda block, values: block.linear(values).tanh(),
    "in_place": lambda block, values: block.linear(values).relu_(),
    "no_bias": lambda block, values: functional.linear(values, block.linear.weight),
    "untransposed": lambda block, values: values @ block.linear.weight,
    "strided": lambda block, values: block.linear(values.transpose(0, 1)).transpose(0, 1),
    "cross": lambda block, values: values * block.linear(values) + values,
    "broadcast": lambda block, values: values + block.linear(values).sum(),
    "one_row": lambda block, values: values + block.linear(values[0, :1]),
    "dropout": lambda block, values: functional.dropout(block.linear(values)),
    "autocast": use_autocast,
    "retained": retain_gradient,
}
"""The weight of their `linear` is deferred."""
OTHER_BLOCKS = {
    "attention": lambda block, values: block.attention(values),
    "constant_input": lambda block, values: values + values.detach() @ block.linear.weight,
    "conditional": lambda block, values: block.linear(values) if torch.rand(()) < 0.5 else values,
    "as_input": lambda block, values: values + block.linear(block.linear.weight).sum(0),
    "frozen": lambda block, values: block.linear.requires_grad_(False)(values),
    "sparse_input": multiply_sparse_input,
    "alpha": multiply_with_alpha,
}
ORDINARY_WEIGHTS = {
    "shared": lambda block, values: block.linear(block.linear(block.linear(values))),
    "regularized": lambda block, values: block.linear(values) + block.linear.weight.norm(),
    "checkpointed": lambda block, values: checkpoint(
        lambda rows: block.linear(block.norm(rows)), values.flatten(0, 1), use_reentrant=False
    ).view(values.shape),
    "parametrized": lambda block, values: functional.linear(values, block.linear.weight.tanh()),
}
ORDINARY_PASSES = {
    "activation_hook": hook_activation,
    "node_hook": hook_node,
    "reentrant": lambda block, values: checkpoint(block.linear, values, use_reentrant=True),
    "custom_function": lambda block, values: block.linear(OverwriteOutput.apply(values)),
    "compiled": compile_region,
}
PERSISTENT_HOOKS = {
    "weight_hook": lambda block, hook: block.linear.weight.register_hook(hook),
    "bias_hook": lambda block, hook: block.linear.bias.register_post_accumulate_grad_hook(hook),
    "module_hook": lambda block, hook: block.linear.register_full_backward_hook(hook),
    "accumulator_hook": lambda block, hook: block.accumulator.register_prehook(hook),
}
BLOCKS = SPLIT_BLOCKS | OTHER_BLOCKS | ORDINARY_WEIGHTS | ORDINARY_PASSES
BLOCKS |= dict.fromkeys(PERSISTENT_HOOKS, SPLIT_BLOCKS["linear"])


class Block(nn.Module):
    def __init__(self, kind):
        super().__init__()
        self.kind, self.output = kind, None
        self.linear, self.norm = nn.Linear(WIDTH, WIDTH), nn.BatchNorm1d(WIDTH)
        if kind == "attention":
            self.attention = nn.TransformerEncoderLayer(WIDTH, 2, 16, batch_first=True)

    def forward(self, values):
        return BLOCKS[self.kind](self, values)


class Model(nn.Module):
    def __init__(self, kinds, is_dynamic):
        super().__init__()
        self.table = DynamicEmbedding(WIDTH) if is_dynamic else nn.Embedding(20, WIDTH, sparse=True)
        self.bag_table = nn.EmbeddingBag(20, WIDTH, sparse=True)
        self.positions = nn.Embedding(3, WIDTH)
        self.blocks = nn.Sequential(*map(Block, kinds))
        self.head = nn.Linear(WIDTH, 1)

    def forward(self, ids):
        values = self.blocks(self.table(ids) + self.positions(torch.arange(3)))
        return self.head(values.mean(1) + self.bag_table(ids)).float().square().mean()


def accumulate_gradients(script, ids):
    script.model(ids[:2]).backward()
    script.minimize_loss(script.model(ids[2:]))


def add_gradient_penalty(script, ids):
    loss = script.model(ids)
    (gradient,) = torch.autograd.grad(loss, script.model.head.bias, create_graph=True)
    script.minimize_loss(loss + gradient.square().sum())


def clip_earlier(script, ids):
    script.trainer.clip_gradient_norm(0.5)
    script.minimize_loss(script.model(ids))


def step_in_context(create_context, script, ids):
    loss = script.model(ids)
    with create_context():
        script.minimize_loss(loss)


def overflow_once(script, ids):
    script.minimize_loss(script.model(ids) * (torch.inf if script.trainer.step_index == 1 else 1))


SCRIPTS = {
    "plain": lambda script, ids: script.minimize_loss(script.model(ids)),
    "clipped": lambda script, ids: script.minimize_loss(script.model(ids), 0.1),
    "two_passes": lambda script, ids: script.minimize_loss(script.model(ids) * script.model(ids)),
    "non_finite": overflow_once,
    "accumulated": accumulate_gradients,
    "penalty": add_gradient_penalty,
    "clipped_earlier": clip_earlier,
    "under_autocast": functools.partial(step_in_context, lambda: torch.autocast("cpu")),
    "under_inference_mode": functools.partial(step_in_context, torch.inference_mode),
}


def call_separately(trainer, loss, max_norm=None):
    loss.backward()
    if max_norm is not None:
        trainer.clip_gradient_norm(max_norm)
    trainer.step(loss)


def train_model(minimize_loss, kinds, run_step=SCRIPTS["plain"], is_dynamic=False, prepare=None):
    torch.manual_seed(0)
    client = RecordingClient()
    model = client.model = Model(kinds, is_dynamic)
    if prepare:
        prepare(model)
    for block in model.blocks:
        block.observed, block.get_model = client.observed, lambda: model
        block.accumulator = get_gradient_edge(block.linear.weight).node
        if register_hook := PERSISTENT_HOOKS.get(block.kind):
            register_hook(block, functools.partial(record_gradients, block))
    trained = [item for item in model.parameters() if "_in_backward_optimizers" not in vars(item)]

    def run_script():
        with Trainer(model, optim.SGD(trained, 0.1)) as trainer:
            minimize = functools.partial(minimize_loss, trainer)
            script = SimpleNamespace(model=model, trainer=trainer, minimize_loss=minimize)
            for ids in trainer.iterate_batches(DataLoader(IDS, batch_size=6)):
                run_step(script, ids)
                outputs = [block.output for block in model.blocks if block.output is not None]
                tensors = [*model.buffers(), *(output.grad for output in outputs)]
                client.observed += [tensor.numpy().tobytes() for tensor in tensors]

    client.run_script(run_script)
    return client


def check_equality(*arguments, **options):
    expected = train_model(call_separately, *arguments, **options)
    actual = train_model(Trainer.minimize_loss, *arguments, **options)
    assert len(actual.steps) == STEP_COUNT
    assert actual.steps == expected.steps
    assert actual.observed == expected.observed
    assert not any(expected.late_names)
    return actual


@contextlib.contextmanager
def ignore_costs():
    with pytest.MonkeyPatch.context() as patch:
        for name in ("SPLIT", "PRODUCT", "NODE"):
            patch.setattr(graph, f"{name}_COST_S", 0)
        yield


@settings(max_examples=60, deadline=None)
@given(
    st.lists(st.sampled_from(sorted(SPLIT_BLOCKS | OTHER_BLOCKS | ORDINARY_WEIGHTS)), max_size=4),
    st.lists(st.sampled_from(sorted(BLOCKS.keys() - {"compiled"})), max_size=1),
    # In inference mode, PyTorch's own backward pass fails for checkpoints and sparse inputs.
    st.sampled_from(sorted(SCRIPTS.keys() - {"under_inference_mode"})),
    st.booleans(),
    st.randoms(),
)
@ignore_costs()
def test_any_script_equals_the_separate_calls(kinds, any_kinds, script, is_dynamic, random):
    kinds = random.sample(kinds + any_kinds, len(kinds + any_kinds))
    check_equality(kinds, SCRIPTS[script], is_dynamic)


@pytest.mark.parametrize("kind", SPLIT_BLOCKS)
@ignore_costs()
def test_weights_follow_the_rows(kind):
    client = check_equality([kind])
    assert client.late_names == STEP_COUNT * [{"blocks.0.linear.weight", "head.weight"}]
    assert client.push_counts == STEP_COUNT * [1 + 2]  # The other gradients, and each weight.
    assert not client.describe_obstacles()


@pytest.mark.parametrize("script", SCRIPTS)
@ignore_costs()
def test_script_equals_the_separate_calls(script):
    check_equality(["cross", "in_place"], SCRIPTS[script])


@ignore_costs()
def test_compiled_function_may_call_minimize_loss():
    def run_step(script, ids):
        torch.compile(script.minimize_loss, backend="aot_eager")(script.model(ids))

    client = train_model(Trainer.minimize_loss, ["linear"], run_step)
    assert client.steps == train_model(call_separately, ["linear"]).steps
    assert client.late_names[-1]


@ignore_costs()
def test_attention_is_split():
    assert len(check_equality(["attention"]).late_names[-1]) == 5


@pytest.mark.parametrize(
    ("kind", "reason"),
    [
        ("shared", "is used more than once"),
        ("regularized", "is used more than once"),
        ("checkpointed", "is checkpointed"),
        ("parametrized", "is not a linear layer's weight"),
    ],
)
@ignore_costs()
def test_weight_keeps_the_ordinary_order(kind, reason):
    client = check_equality([kind, "linear"])
    assert client.late_names == STEP_COUNT * [{"blocks.1.linear.weight", "head.weight"}]
    assert f"'blocks.0.linear.weight' {reason}" in client.describe_obstacles()


@pytest.mark.parametrize(
    ("kind", "obstacle"),
    [
        ("activation_hook", "registers a hook"),
        ("node_hook", "registers a hook"),
        ("module_hook", "registers a hook"),
        ("reentrant", "CheckpointFunction"),
        ("custom_function", "OverwriteOutput"),
        ("compiled", "CompiledFunction"),
        ("weight_hook", "'blocks.0.linear.weight' has a gradient hook"),
        ("bias_hook", "'blocks.0.linear.bias' has a gradient hook"),
        ("accumulator_hook", "'blocks.0.linear.weight' has a gradient hook"),
    ],
)
@ignore_costs()
def test_script_code_sees_the_ordinary_order(kind, obstacle):
    client = check_equality([kind, "linear"])
    assert not any(client.late_names)
    assert obstacle in client.describe_obstacles()


@pytest.mark.parametrize("script", ["clipped", "clipped_earlier"])
@ignore_costs()
def test_clipped_rows_precede_the_weight_gradients(script):
    assert all(check_equality(["linear"], SCRIPTS[script]).late_names)


@ignore_costs()
def test_backward_pass_after_clipping_is_refused_before_any_row_is_sent(monkeypatch):
    def clip_between_passes(script, ids):
        script.model(ids[:2]).backward()
        script.trainer.clip_gradient_norm(0.5)
        script.minimize_loss(script.model(ids[2:]))

    monkeypatch.setattr(RecordingClient, "push_rows", lambda *_: pytest.fail("rows were sent"))
    with pytest.raises(RuntimeError, match="changed after the step was clipped"):
        train_model(Trainer.minimize_loss, ["linear"], clip_between_passes)


@ignore_costs()
def test_non_finite_rows_stay_in_the_whole_gradient():
    client = check_equality(["linear"], overflow_once)
    assert list(map(bool, client.late_names)) == [True, False, True, True]


@ignore_costs()
def test_weights_of_any_size_are_pushed_once():
    def replace_head(model):
        model.head = nn.Sequential(nn.Linear(WIDTH, 13), nn.Linear(13, 7), nn.Linear(7, 1))

    assert check_equality(["linear"], prepare=replace_head).push_counts == STEP_COUNT * [1 + 4]


@ignore_costs()
def test_no_tile_precedes_or_follows_a_non_finite_weight_gradient():
    def replace_head(model):
        model.head = nn.Sequential(nn.Linear(WIDTH, 16), nn.Linear(16, 1))
        model.extra = nn.Linear(10, 10, bias=False)

    def run_step(script, ids):
        inputs = torch.full((2, 10), torch.inf if script.trainer.step_index == 1 else 1.0)
        script.minimize_loss(script.model(ids) + script.model.extra(inputs).sum())

    assert check_equality(["linear"], run_step, prepare=replace_head).push_counts == [5, 0, 5, 5]


@pytest.mark.parametrize(
    "prepare",
    [
        lambda model: add_padding(model, 0.01),
        lambda model: _apply_optimizer_in_backward(optim.SGD, model.table.parameters(), {"lr": 1}),
    ],
)
@ignore_costs()
def test_own_hooks_allow_a_split(prepare):
    assert all(check_equality(["linear"], prepare=prepare).late_names)


@ignore_costs()
def test_unknown_pytorch_version_is_not_split(monkeypatch):
    monkeypatch.setattr(splitter, "MAX_TORCH_VERSION", (2, 5))
    client = check_equality(["linear"])
    assert not any(client.late_names)
    assert "not tested with PyTorch" in client.describe_obstacles()


@pytest.mark.parametrize(("repeat_count", "subject"), [(1, "linear layers"), (50_000, "rows")])
def test_small_step_is_not_split(repeat_count, subject):
    def run_step(script, ids):
        values = script.model.table(ids).flatten(0, 1).repeat(repeat_count, 1)
        script.minimize_loss(script.model.blocks(values).mean())

    client = check_equality(["linear"], run_step)
    assert not any(client.late_names)
    assert f"the {subject} take less time than a split" in client.describe_obstacles()


@ignore_costs()
def test_split_resumes_after_an_obstacle():
    def run_step(script, ids):
        loss = script.model(ids)
        script.minimize_loss(
            loss if script.trainer.step_index else OverwriteOutput.apply(loss[None])
        )

    assert list(map(bool, check_equality([], run_step).late_names)) == [False, True, True, True]


@ignore_costs()
def test_modified_input_raises_as_in_pytorch():
    def run_step(script, ids):
        values = script.model.table(ids).flatten(0, 1) + 1
        loss = script.model.head(values).sum()
        values.add_(1)
        script.minimize_loss(loss)

    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        train_model(Trainer.minimize_loss, [], run_step)


@pytest.mark.parametrize(
    "change_model",
    [
        lambda model: model.head.weight.data.mul_(2),
        lambda model: setattr(model.head, "bias", nn.Parameter(torch.ones(1))),
    ],
)
@ignore_costs()
def test_rows_of_a_changed_model_are_not_sent(change_model, monkeypatch):
    def run_step(script, ids):
        change_model(script.model)
        script.minimize_loss(script.model(ids))

    monkeypatch.setattr(RecordingClient, "push_rows", lambda *_: pytest.fail("rows were sent"))
    with pytest.raises(RuntimeError, match=r"'head\.\w+' was \w+ on the worker"):
        train_model(Trainer.minimize_loss, [], run_step)


@ignore_costs()
def test_step_is_not_repeated_after_its_rows_left(monkeypatch):
    def raise_memory_error(*_):
        raise MemoryError

    def run_step(script, ids):
        with contextlib.suppress(MemoryError):
            script.minimize_loss(script.model(ids))

    monkeypatch.setattr(graph.WeightProduct, "compute_tile", raise_memory_error)
    with pytest.raises(RuntimeError, match="cannot be repeated"):
        train_model(Trainer.minimize_loss, [], run_step)
