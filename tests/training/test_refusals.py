"""What the shards cannot train is refused by name before the first step."""

import re

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler

from ltps.tensors.layout import Layout
from ltps.torch import normal_initializer
from ltps.torch.model.model_spec import describe_model
from ltps.torch.model.replica import ModelReplica
from ltps.torch.model.schedule import Schedule


@pytest.mark.parametrize(
    ("module", "optimizer_class", "message"),
    [
        (nn.Embedding(9, 3, max_norm=1), optim.SGD, "'item.weight': max_norm"),
        (nn.EmbeddingBag(9, 3, mode="max", sparse=True), optim.SGD, "'item': mode='max'"),
        (nn.Embedding(9, 3, scale_grad_by_freq=True, sparse=True), optim.SGD, "'item': scale_grad"),
        (nn.Embedding(9, 3, sparse=True, device="meta"), optim.SGD, "'item.weight' is on the meta"),
        (nn.Embedding(9, 3, sparse=True), optim.Adam, "adam to parameter 'item.weight'"),
        (nn.Linear(2, 2), optim.SparseAdam, "sparse_adam to parameter 'item.weight'"),
        (nn.Linear(2, 2), optim.LBFGS, "optimizer LBFGS is not supported"),
        (nn.Linear(2, 2).double(), optim.SGD, "'item.weight' has dtype torch.float64"),
        (nn.LazyLinear(2), optim.SGD, "'item.weight' is lazy"),
        (nn.SyncBatchNorm(2), optim.SGD, "'item': SyncBatchNorm"),
        (nn.BatchNorm1d(2, device="meta"), optim.SGD, "buffer 'item.running_mean'"),
    ],
)
def test_unsupported_module(module, optimizer_class, message):
    model = nn.ModuleDict({"item": module})
    with pytest.raises(ValueError, match=re.escape(message)):
        describe_model(model, Schedule([optimizer_class(model.parameters())], []), {}, False)


def test_arguments_that_do_not_match_the_model():
    model = nn.Linear(2, 2)
    optimizer = optim.SGD(model.parameters())
    with pytest.raises(ValueError, match="'weights'"):
        describe_model(model, Schedule([optimizer], []), {"weights": normal_initializer()}, False)
    with pytest.raises(ValueError, match="'bias' appears more than once"):
        describe_model(model, Schedule([optimizer, optim.Adam([model.bias])], []), {}, False)
    with pytest.raises(ValueError, match=r"shape \(7,\) that is not a parameter"):
        describe_model(model, Schedule([optim.SGD([torch.ones(7)])], []), {}, False)


def test_unsupported_schedulers():
    optimizer = optim.SGD(nn.Linear(2, 2).parameters())
    with pytest.raises(ValueError, match="ReduceLROnPlateau"):
        Schedule([optimizer], [lr_scheduler.ReduceLROnPlateau(optimizer)])
    lr_scheduler.StepLR(optimizer, 1)
    with pytest.raises(ValueError, match="scheduler that is not in `schedulers`"):
        Schedule([optimizer], [])


def test_optimizer_state_is_not_dropped_silently():
    model = nn.Linear(2, 2)
    optimizer = optim.Adam(model.parameters())
    model(torch.ones(2)).sum().backward()
    optimizer.step()
    with pytest.raises(ValueError, match="Adam has state"):
        Schedule([optimizer], [])


def convert_model(model):
    spec = describe_model(model, Schedule([optim.SGD(model.parameters())], []), {}, False)
    replica, layout = ModelReplica(model, spec, pull_rows=None), Layout(spec, shard_count=1)
    replica.bind_snapshot(layout, np.zeros((layout.segments[0].row_count, 64), np.float32))
    return replica


def test_parameter_modified_in_place():
    model = nn.Linear(2, 2)
    replica = convert_model(model)
    with torch.no_grad():
        model.bias.clamp_(min=0)
    with pytest.raises(RuntimeError, match="'bias' was modified on the worker"):
        replica.collect_gradient()


def test_group_option_that_pytorch_ignores():
    optimizer = optim.Adagrad([{"params": [torch.ones(1)], "initial_accumulator_value": 1}])
    with pytest.raises(ValueError, match="initial_accumulator_value"):
        Schedule([optimizer], [])


@pytest.mark.parametrize("create_view", [nn.Parameter, nn.Buffer])
def test_view_of_a_trained_parameter(create_view):
    model, values = nn.Module(), torch.ones(4, 4)
    model.left, model.right = nn.Parameter(values[:, :2]), nn.Parameter(values[:, 2:])
    schedule = Schedule([optim.SGD(model.parameters())], [])
    assert len(describe_model(model, schedule, {}, False).parameters) == 2
    model.tied = create_view(model.right.data.T)
    with pytest.raises(ValueError, match="'right' and 'tied' share memory"):
        describe_model(model, schedule, {}, False)
