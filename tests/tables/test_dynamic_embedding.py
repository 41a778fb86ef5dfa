"""The dynamic modules in plain PyTorch, against `torch.nn`'s modules on renumbered ids."""

import copy
import functools
import pickle

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn
from torch.fx.experimental.proxy_tensor import make_fx
from torch.testing import assert_close

from ltps.torch import DynamicEmbedding, DynamicEmbeddingBag, RowwiseAdagrad, normal_initializer
from tests.storage.builders import ID_POOL

IDS = torch.from_numpy(ID_POOL[::20].copy())
OPTIMIZERS = [
    functools.partial(torch.optim.SGD, lr=0.1, momentum=0.9),
    functools.partial(torch.optim.Adagrad, lr=0.1, initial_accumulator_value=0.3),
    functools.partial(torch.optim.SparseAdam, lr=0.1, eps=1e-4),
    functools.partial(RowwiseAdagrad, lr=0.1, initial_accumulator_value=0.3),
]


def train_table(table, optimizer, steps, ids=IDS):
    """Each step accumulates two backward passes of two lookups."""
    for step in steps:
        generator = torch.Generator().manual_seed(step)
        optimizer.zero_grad()
        for first, second in ids[torch.randint(len(ids), (2, 2, 4, 3), generator=generator)]:
            (table(first) * table(second) - 1).square().mean().backward()
        optimizer.step()


def build_table(**options):
    return DynamicEmbedding(3, initializer=normal_initializer(), **options)


@pytest.mark.parametrize("build_optimizer", OPTIMIZERS)
@pytest.mark.parametrize("mode", [None, "sum", "mean"])
def test_training_equals_a_fixed_table(build_optimizer, mode):
    options = {"initializer": normal_initializer(), "padding_idx": int(IDS[7])}
    dynamic = DynamicEmbeddingBag(3, mode, **options) if mode else DynamicEmbedding(3, **options)
    fixed_class = functools.partial(nn.EmbeddingBag, mode=mode) if mode else nn.Embedding
    weight = dynamic(IDS[:, None]).detach().view(-1, 3)
    fixed = fixed_class(*weight.shape, sparse=True, padding_idx=7, _weight=weight)
    train_table(dynamic, build_optimizer(dynamic.parameters()), range(12))
    train_table(fixed, build_optimizer(fixed.parameters()), range(12), torch.arange(len(IDS)))
    assert_close(dynamic(IDS[:, None]).view(-1, 3), fixed.weight)
    assert not fixed.weight[7].any() and IDS[7] not in dynamic.state_dict()["ids"]


def test_lookup_without_a_gradient_stores_nothing():
    table = DynamicEmbedding(3)
    values = table(IDS)
    assert len(table.state_dict()["ids"]) == 0
    assert values.equal(DynamicEmbedding(3)(IDS.flip(0)).flip(0))
    assert not values.equal(DynamicEmbedding(3, seed=1)(IDS))


@pytest.mark.parametrize("assign", [False, True])
def test_loaded_table_serves_trained_and_unseen_ids(assign):
    table, served = build_table(seed=5), DynamicEmbedding(3)
    train_table(table, OPTIMIZERS[1](table.parameters()), range(2))
    state = safetensors.torch.load(safetensors.torch.save(table.state_dict()))
    assert 0 < len(state["ids"]) == len(state["weight"]) < len(IDS)
    served.load_state_dict(state, strict=True, assign=assign)
    with torch.inference_mode():
        for module in (served, copy.deepcopy(served), pickle.loads(pickle.dumps(served))):
            assert module(IDS).equal(table(IDS))


@pytest.mark.parametrize("build_optimizer", OPTIMIZERS)
@pytest.mark.parametrize("is_reused", [False, True])
def test_state_dicts_of_module_and_optimizer_resume_training(build_optimizer, is_reused):
    expected, table = build_table(), build_table()
    train_table(expected, build_optimizer(expected.parameters()), range(8))
    train_table(table, optimizer := build_optimizer(table.parameters()), range(4))
    saved = copy.deepcopy((optimizer.state_dict(), table.state_dict()))
    train_table(table, optimizer, range(4, 8))
    assert_close(table.state_dict(), expected.state_dict())
    if not is_reused:
        optimizer = build_optimizer((table := build_table()).parameters())
    optimizer.load_state_dict(saved[0])
    table.load_state_dict(saved[1])
    train_table(table, optimizer, range(4, 8))
    assert_close(table.state_dict(), expected.state_dict())


@pytest.mark.parametrize(
    ("state", "message"),
    [
        ({}, 'Missing key.*"weight", "ids"'),
        ({"weight": torch.ones(2, 3)}, "needs both ids and weight"),
        ({"ids": torch.tensor([4, 4]), "weight": torch.ones(2, 3)}, "without duplicates"),
        ({"ids": torch.tensor([4, 5]), "weight": torch.ones(2, 4)}, r"shape \(N, 3\)"),
    ],
)
def test_invalid_state_dict_is_refused(state, message):
    with pytest.raises(RuntimeError, match=message):
        DynamicEmbedding(3).load_state_dict(state)


def test_overflow_raises_or_warns():
    with pytest.raises(RuntimeError, match="exceeds max_row_count=60"):
        build_table(max_row_count=60)(IDS).sum().backward()
    table = build_table(max_row_count=60, overflow="evict")
    with pytest.warns(UserWarning, match="evicts its least recently used rows"):
        train_table(table, OPTIMIZERS[1](table.parameters()), range(5))
    assert len(table.state_dict()["ids"]) == 60


def test_copy_continues_with_the_optimizer_state_of_the_original():
    table = build_table()
    train_table(table, optimizer := OPTIMIZERS[1](table.parameters()), range(3))
    new_optimizer = OPTIMIZERS[1](table.parameters())
    copied_optimizer = OPTIMIZERS[1]((copied := copy.deepcopy(table)).parameters())
    copied_optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))
    train_table(table, optimizer, [0])
    train_table(copied, copied_optimizer, [0])
    train_table(table, new_optimizer, [1])
    train_table(torch.compile(copied, backend="eager"), OPTIMIZERS[1](copied.parameters()), [1])
    assert_close(copied.state_dict(), table.state_dict())


@pytest.mark.parametrize("build_optimizer", OPTIMIZERS)
def test_steps_without_an_admitted_id_are_valid(build_optimizer):
    table = DynamicEmbeddingBag(3, admission_use_count=3)
    optimizer, row_counts = build_optimizer(table.parameters()), []
    for ids in (IDS[:0], IDS[:1], IDS[:1], IDS[:2]):
        optimizer.zero_grad(set_to_none=False)
        table(ids, torch.tensor([0])).sum().backward()
        row_counts.append(len(table.state_dict()["ids"]))
        optimizer.step()
    assert row_counts == [0, 0, 0, 1]


def test_loaded_rows_expire_without_any_gradient():
    table = build_table(expiry_step_count=3)
    table.load_state_dict({"ids": IDS[:2], "weight": torch.ones(2, 3)})
    optimizer, row_counts = torch.optim.SGD(table.parameters()), []
    for _ in range(3):
        optimizer.step()
        row_counts.append(len(table.state_dict()["ids"]))
    assert row_counts == [2, 2, 0]


def test_autograd_selects_the_table_by_its_weight():
    table, other = build_table(), torch.ones(3, requires_grad=True)
    loss = (table(IDS[:2]) * other).sum()
    loss.backward(inputs=[other], retain_graph=True)
    assert table.weight.grad is None
    loss.backward(inputs=[table.weight], retain_graph=True)
    assert table.weight.grad.to_dense().sum() == 6
    table.weight.register_hook(lambda gradient: gradient / 2)
    with pytest.raises(RuntimeError, match=r"gradient hooks .* 'DynamicEmbedding'"):
        loss.backward()


@pytest.mark.parametrize("convert", [np.int64, np.int32, torch.tensor])
def test_options_accept_the_integers_of_numpy_and_pytorch(convert):
    names = ["embedding_dim", "padding_idx", "seed", "expiry_step_count", "max_row_count"]
    expected = DynamicEmbeddingBag(**dict.fromkeys(names, 5))
    table = DynamicEmbeddingBag(**dict.fromkeys(names, convert(5)), sparse=True, device="meta")
    assert repr(table) == repr(expected)
    assert_close(table.state_dict(), expected.state_dict())


@pytest.mark.parametrize("options", [{"padding_idx": 2**63}, {"seed": 0.5}, {"sparse": False}])
def test_invalid_option_is_refused_by_name(options):
    with pytest.raises(ValueError, match=next(iter(options))):
        DynamicEmbedding(3, **options)


@pytest.mark.parametrize(
    "trace",
    [torch.jit.trace, torch.export.export, lambda table, inputs: make_fx(table)(*inputs)],
)
def test_tracers_do_not_record_rows_as_constants(trace):
    with pytest.raises(RuntimeError, match="convert_for_serving"):
        trace(build_table(), (IDS,))
