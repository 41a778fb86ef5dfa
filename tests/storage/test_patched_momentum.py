"""A state that has applied steps itself, and then loads a patch of changed rows."""

import numpy as np

from ltps.checkpoint.parts import encode_shard_part, load_shard_part
from ltps.tensors.layout import Layout
from ltps.tensors.model import GroupSpec, ModelSpec, ParameterSpec
from ltps.tensors.shard_state import ShardState

OPTIONS = {"lr": 1.0, "momentum": 0.9, "dampening": 0.0, "weight_decay": 0.0}
OPTIONS |= {"nesterov": False, "maximize": False}


def apply_step(states, step, row):
    for state in states:
        state.apply_rows(1, np.array([row]), np.ones((1, 4), np.float32), [OPTIONS], step)


def test_momentum_keeps_moving_a_row_that_arrived_in_a_patch():
    model = ModelSpec((ParameterSpec("table", (8, 4), 0, True),), (GroupSpec("sgd", OPTIONS),))
    source, target = (ShardState(Layout(model, 1), 0) for _ in range(2))
    apply_step([source, target], step=0, row=0)
    changes = source.track_changes()
    apply_step([source], step=1, row=1)
    load_shard_part([target], 0, 1, encode_shard_part(changes.take_snapshot()))
    apply_step([source, target], step=2, row=0)
    assert target.parameters[1][1, 0] == np.float32(-1.9)
    assert np.array_equal(source.parameters[1], target.parameters[1])
