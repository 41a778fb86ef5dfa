"""Which models ask the hops for complete steps."""

import pytest
import torch
from torch import nn

from ltps.tensors.layout import DENSE_WIDTH, Layout
from ltps.tensors.model import GroupSpec, ModelSpec, ParameterSpec
from ltps.torch.replica import ModelReplica
from ltps.torch.sparse_momentum import SparseMomentumDetector


def list_flags(group, loss_functions):
    """Return `needs_complete_steps` of each step of a model with the parameters "a" and "b"."""
    model = nn.ParameterDict({name: nn.Parameter(torch.ones(16)) for name in "ab"})
    spec = ModelSpec(tuple(ParameterSpec(name, (16,), 0) for name in model), (group,))
    replica = ModelReplica(model, spec, pull_rows=None)
    replica.bind_snapshot(Layout(spec, 1), torch.ones(2, DENSE_WIDTH).numpy())
    replica.record_published_values()
    flags = []
    for compute_loss in loss_functions:
        replica.reset_step()
        compute_loss(model).backward()
        flags.append(replica.collect_gradient().needs_complete_steps)
    return flags


@pytest.mark.parametrize(
    ("group", "names_by_step", "expected"),
    [
        (GroupSpec("adam", {}), ["ab", "a", "ab"], [False, True, True]),
        (GroupSpec("sgd", {"momentum": 0.9}), ["a", "b", "a"], [False, True, True]),
        (GroupSpec("rmsprop", {"momentum": 0.9}), ["a", "b", "a"], [False, True, True]),
        (GroupSpec("adamw", {}), ["a", "a", "ab"], [False] * 3),
        (GroupSpec("sgd", {"momentum": 0.0}), ["a", "b", "a"], [False] * 3),
        (GroupSpec("adagrad", {}), ["a", "b", "a"], [False] * 3),
    ],
)
def test_parameter_with_momentum_that_loses_its_gradient_is_detected(
    group, names_by_step, expected
):
    losses = [
        lambda model, names=names: sum(model[name].sum() for name in names)
        for names in names_by_step
    ]
    assert list_flags(group, losses) == expected


@pytest.mark.parametrize(
    ("group", "value_count", "expected"),
    [
        (GroupSpec("sgd", {"momentum": 0.9}), 1, True),
        (GroupSpec("sgd", {"momentum": 0.9}), 2, False),
        (GroupSpec("sgd", {"momentum": 0.0}), 1, False),
        (GroupSpec("adam", {}), 1, False),
    ],
)
def test_mostly_zero_gradient_with_unbounded_momentum_is_detected(group, value_count, expected):
    flags = list_flags(group, [lambda model: model["a"][:value_count].sum()] * 5)
    assert flags == [False] * 3 + [expected] * 2


@pytest.mark.parametrize(
    ("group", "group_index", "expected"),
    [
        (GroupSpec("sparse_adam", {}), 0, True),
        (GroupSpec("sgd", {"momentum": 0.9}), 0, True),
        (GroupSpec("sparse_adam", {}), None, False),
        (GroupSpec("sgd", {"momentum": 0.0}), 0, False),
        (GroupSpec("rowwise_adagrad", {}), 0, False),
    ],
)
def test_trained_table_with_momentum_is_detected(group, group_index, expected):
    table = ParameterSpec("table", (4, 2), group_index, is_table=True)
    assert SparseMomentumDetector(ModelSpec((table,), (group,))).is_detected == expected
