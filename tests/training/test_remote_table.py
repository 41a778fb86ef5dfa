"""RemoteTable against PyTorch's own modules, with rows pulled from a local array."""

import copy

import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from torch import nn
from torch.utils.checkpoint import checkpoint

from ltps.torch.model.remote_table import RemoteTable


def convert_module(module):
    """Return a remote copy of `module`, its table, and the list of ids of each pull."""
    pulls = []

    def pull_rows(name, ids):
        pulls.append(ids.tolist())
        return module.weight.detach().numpy()[ids]

    remote = copy.deepcopy(module)
    return remote, RemoteTable("items.weight", remote.weight, pull_rows), pulls


def assert_same_gradient(table, module):
    ids, values = table.get_gradient()
    expected = module.weight.grad.coalesce()
    assert ids.tolist() == expected.indices()[0].tolist()
    torch.testing.assert_close(torch.from_numpy(values), expected.values())


@settings(deadline=None)
@given(
    lookups=st.lists(st.lists(st.lists(st.integers(0, 49)), min_size=1), min_size=1, max_size=4),
    mode=st.sampled_from(["sum", "mean"]),
    padding_index=st.none() | st.integers(0, 2),
    include_last_offset=st.booleans(),
)
def test_bags_match_pytorch(lookups, mode, padding_index, include_last_offset):
    module = nn.EmbeddingBag(
        50,
        3,
        mode=mode,
        sparse=True,
        padding_idx=padding_index,
        include_last_offset=include_last_offset,
    )
    remote, table, pulls = convert_module(module)
    for bags in lookups:
        ids = torch.tensor([row_id for bag in bags for row_id in bag], dtype=torch.int64)
        offsets = torch.tensor([0, *map(len, bags)]).cumsum(0)[: len(bags) + include_last_offset]
        actual, expected = remote(ids, offsets), module(ids, offsets)
        torch.testing.assert_close(actual, expected)
        (actual + expected).backward(torch.randn(actual.shape))
    assert_same_gradient(table, module)
    pulled_ids = [row_id for ids in pulls for row_id in ids]
    assert len(pulled_ids) == len(set(pulled_ids))


@pytest.mark.parametrize("shape", [(), (0,), (2, 0), (2, 3, 4)])
def test_ids_of_any_shape(shape):
    module = nn.Embedding(9, 3, sparse=True)
    remote, table, _ = convert_module(module)
    ids = torch.randint(9, shape)
    torch.testing.assert_close(remote(ids), module(ids))
    (remote(ids) + module(ids)).square().sum().backward()
    assert_same_gradient(table, module)


def test_announced_ids_are_pulled_once():
    remote, table, pulls = convert_module(nn.Embedding(9, 3, sparse=True))
    table.announce_ids(np.array([1, 2, 5]))
    (remote(torch.tensor([5])) + remote(torch.tensor([1]))).sum().backward()
    assert pulls == [[1, 2, 5]]
    assert table.get_gradient()[0].tolist() == [1, 5]


def test_grad_attribute_can_be_read_scaled_and_cleared():
    module = nn.Embedding(9, 3, sparse=True)
    remote, table, _ = convert_module(module)
    for model in (module, remote):
        model(torch.tensor([7])).sum().backward()
        model.zero_grad(set_to_none=False)
        model(torch.tensor([1, 4, 4])).square().sum().backward()
        model.weight.grad /= 4
        model(torch.tensor([4, 2])).sum().backward()
    assert_same_gradient(table, module)
    torch.optim.SGD(remote.parameters()).zero_grad()
    assert table.get_gradient() is None


def test_gradient_of_another_tensor_does_not_accumulate():
    remote, table, _ = convert_module(nn.EmbeddingBag(9, 3, mode="sum", sparse=True))
    weights = torch.ones(1, 2, requires_grad=True)
    torch.autograd.grad(remote(torch.tensor([[1, 2]]), None, weights).sum(), weights)
    assert table.get_gradient() is None


@pytest.mark.parametrize("row_id", [-1, 9])
def test_out_of_range_id_is_named(row_id):
    remote, _, _ = convert_module(nn.Embedding(9, 3, sparse=True))
    with pytest.raises(IndexError, match=rf"id {row_id} is out of range for 'items\.weight'"):
        remote(torch.tensor([3, row_id]))


@pytest.mark.parametrize(
    "use_weight",
    [
        lambda module: module.weight.norm(),
        lambda module: module.weight[3],
        lambda module: module.weight.data,
        lambda module: torch.cat([torch.ones(1, 3), module.weight]),
        lambda module: nn.init.normal_(module.weight),
        lambda module: module.state_dict(),
        copy.deepcopy,
    ],
)
def test_use_outside_a_lookup_is_refused_by_name(use_weight):
    remote, _, _ = convert_module(nn.Embedding(9, 3, sparse=True))
    assert (remote.weight.shape, remote.weight.device.type) == ((9, 3), "cpu")
    with pytest.raises(RuntimeError, match=r"cannot use 'items\.weight'"):
        use_weight(remote)


def test_backward_through_an_earlier_step_is_refused():
    remote, table, _ = convert_module(nn.Embedding(9, 3, sparse=True))
    loss = remote(torch.tensor([1])).sum()
    table.reset_rows()
    with pytest.raises(RuntimeError, match="earlier step"):
        loss.backward()


def run_selective_backward(model, other):
    loss = (model(torch.tensor([[1, 4, 4], [2, 3, 3]])) * other).square().sum()
    loss.backward(inputs=[other], retain_graph=True)
    (3 * loss).backward(inputs=[model.weight])


def double_gradient(weight):
    weight.grad *= 2


def run_with_hooks(model, other):
    ids = torch.tensor([[1, 4, 4], [2, 3, 3]])
    model(ids).sum().backward()
    model.weight.register_hook(lambda gradient: gradient * (torch.arange(9) > 1)[:, None])
    model.weight.register_post_accumulate_grad_hook(double_gradient)
    (model(ids) * model(ids + 2)).sum().backward()


def run_functional_gradient(model, other):
    loss = (model(torch.tensor([[1, 4, 4], [2, 3, 3]])) * other).square().sum()
    gradient, _ = torch.autograd.grad(loss, [model.weight, other])
    assert model.weight.grad is None
    model.weight.grad = gradient


def run_frozen_after_lookup(model, other):
    model(torch.tensor([[5]])).sum().backward()
    loss = (model(torch.tensor([[1]])) * other).sum()
    model.requires_grad_(False)
    loss.backward()


def run_recomputed_lookup(model, other):
    output = checkpoint(lambda: model(torch.tensor([[1, 2]])).square(), use_reentrant=False)
    output.sum().backward(inputs=[model.weight])


@pytest.mark.parametrize("module_class", [nn.Embedding, nn.EmbeddingBag])
@pytest.mark.parametrize(
    "run_backward",
    [
        run_selective_backward,
        run_with_hooks,
        run_functional_gradient,
        run_frozen_after_lookup,
        run_recomputed_lookup,
    ],
)
def test_autograd_treats_a_table_like_any_parameter(module_class, run_backward):
    module = module_class(9, 3, sparse=True, padding_idx=3)
    remote, table, _ = convert_module(module)
    for model in (module, remote):
        run_backward(model, torch.ones(3, requires_grad=True))
    assert_same_gradient(table, module)


def test_tracing_is_refused():
    remote, _, _ = convert_module(nn.Embedding(9, 3, sparse=True))
    with pytest.raises(RuntimeError, match=r"items\.weight"):
        torch.jit.trace(lambda ids: remote(ids), torch.tensor([1]))


def test_prepared_lookups_serve_only_equal_ids():
    module = nn.Embedding(50, 3, sparse=True)
    remote, table, pulls = convert_module(module)
    ids, invalid_ids = torch.arange(40) % 30, torch.tensor([1, 50])
    table.prepare_ids(
        unique_ids := table.get_valid_ids([ids, invalid_ids]), [ids, ids[:20], invalid_ids]
    )
    table.announce_ids(unique_ids)
    ids[-1] = 45  # The script may change its batch.
    for lookup in ids[:20], ids, ids[:20], ids[:17], torch.arange(40) % 30:
        torch.testing.assert_close(remote(lookup), module(lookup))
    assert pulls == [list(range(30)), [45]]
    with pytest.raises(IndexError):
        remote(invalid_ids)
    table.reset_rows()
    remote(torch.tensor([49]))
    torch.testing.assert_close(remote(ids[:20]), module(ids[:20]))
