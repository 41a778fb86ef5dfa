"""A small model with every kind of parameter, and functions that train and save it."""

import math
from pathlib import Path

import numpy as np

from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import WORKERS_PART, CheckpointId, Manifest, get_shard_part_name
from ltps.checkpoint.parts import (
    encode_shard_part,
    encode_workers_part,
    get_source_shards,
    load_shard_part,
)
from ltps.checkpoint.store import CheckpointStore
from ltps.exchange.assignment import WorkerState
from ltps.tensors.initializers import create_initial_state
from ltps.tensors.layout import Layout
from ltps.tensors.model import DynamicOptions, GroupSpec, Initializer, ModelSpec, ParameterSpec
from ltps.tensors.shard_state import ShardState, get_parameter_rows

NORMAL = Initializer("normal", (0.0, 1.0))
MODEL = ModelSpec(
    parameters=(
        ParameterSpec("scale", (), 0, initializer=NORMAL),
        ParameterSpec("encoder.weight", (13, 21), 0, False, NORMAL, aliases=("decoder.weight",)),
        ParameterSpec("items.weight", (41, 3), 1, True, NORMAL),
        ParameterSpec("frozen", (70,), None, initializer=NORMAL),
        ParameterSpec("users.weight", (5, 67), 2, True, Initializer("uniform", (-1.0, 1.0), 2)),
        ParameterSpec("bias", (130,), 3, initializer=Initializer("constant", (0.5,))),
    ),
    groups=(
        GroupSpec("adamw", {"lr": 0.01}),
        GroupSpec("sparse_adam", {"lr": 0.01}),
        GroupSpec("rowwise_adagrad", {"lr_decay": 0.1, "initial_accumulator_value": 0.1}),
        GroupSpec("sgd", {"lr": 0.1, "momentum": 0.9}),
    ),
)


ID_POOL = np.unique(
    np.concatenate(
        [
            [-(2**63), -1, 0, 2**63 - 1],
            np.arange(1500) << 44,
            np.random.default_rng(0).integers(-(2**63), 2**63, 4500),
        ]
    )
)


def create_dynamic_model(group_index=2, **options) -> ModelSpec:
    """Return MODEL with a dynamic table as its last segment."""
    dynamic = DynamicOptions(**options)
    table = ParameterSpec("roads.weight", (0, 5), group_index, True, NORMAL, dynamic=dynamic)
    return ModelSpec((*MODEL.parameters, table), MODEL.groups)


def create_states(shard_count, model=MODEL, **options) -> list[ShardState]:
    layout = Layout(model, shard_count)
    return [create_initial_state(layout, shard, 7, **options) for shard in range(shard_count)]


def apply_global_gradient(states, segment, rows, gradient, hyperparameters, step=0) -> None:
    shards, _ = states[0].layout.locate_rows(rows)
    for state in states:
        mask = shards == state.shard
        state.apply_rows(segment, rows[mask], gradient[mask], hyperparameters, step)


def train_states(states, steps, first_step=0) -> list[ShardState]:
    """Apply the gradients of `steps` in a job whose step 0 is `first_step`."""
    layout = states[0].layout
    hyperparameters = [group.options for group in layout.model.groups]
    for step in steps:
        generator = np.random.default_rng(step)
        for index, segment in enumerate(layout.segments):
            rows = np.flatnonzero(generator.random(segment.row_count) < 0.6)
            if segment.is_dynamic:
                rows = generator.permutation(ID_POOL)[:500]
            gradient = generator.standard_normal((len(rows), segment.row_width), np.float32)
            apply_global_gradient(states, index, rows, gradient, hyperparameters, step - first_step)
        for state in states:
            state.end_step(step - first_step)
    return states


def gather_parameters(states) -> dict[str, np.ndarray]:
    """Return the values of all parameters; of a dynamic table, the rows of ID_POOL."""
    layout = states[0].layout
    parameters = {}
    for parameter in layout.model.parameters:
        segment, rows = get_parameter_rows(layout, parameter)
        if parameter.dynamic:
            stacked = np.stack([state.read_rows(segment, ID_POOL) for state in states])
            shards, _ = layout.locate_rows(ID_POOL)
            parameters[parameter.name] = stacked[shards, np.arange(len(ID_POOL))]
            continue
        stacked = np.stack([state.parameters[segment] for state in states])
        values = stacked[layout.locate_rows(np.arange(rows.start, rows.stop))].ravel()
        parameters[parameter.name] = values[: math.prod(parameter.shape)].reshape(parameter.shape)
    return parameters


def encode_state(state) -> bytes:
    return b"".join(encode_shard_part(state.take_snapshot()))


def restore_states(sources, shard_count, piece_size=1000):
    parts = [encode_state(source) for source in sources]
    layout = Layout(sources[0].layout.model, shard_count)
    states = [ShardState(layout, shard) for shard in range(shard_count)]
    for state in states:
        for index in get_source_shards(len(parts), shard_count, state.shard):
            part = parts[index]
            pieces = (part[start : start + piece_size] for start in range(0, len(part), piece_size))
            load_shard_part([state], index, len(parts), pieces)
    return states


def save_checkpoint(directory: Path, states, step, buffers=b"") -> list[CheckpointStore]:
    """Write each part to two of `len(states)` stores, and the manifest to all of them."""
    stores = [
        CheckpointStore(LocalFileSystem(), directory / f"server-{index}", f"store-{index}")
        for index in range(len(states))
    ]
    contents = {get_shard_part_name(state.shard): encode_state(state) for state in states}
    contents[WORKERS_PART] = encode_workers_part({0: WorkerState(step, buffers, b"position")})
    checkpoint_id = CheckpointId(1, step)
    parts, replicas = {}, {}
    for index, (part, content) in enumerate(contents.items()):
        for store in (stores[index - 1], stores[index % len(stores)]):
            parts[part] = store.write_part(checkpoint_id, part, [content])
            replicas.setdefault(part, []).append(store.store_id)
    manifest = Manifest(checkpoint_id, states[0].layout.model, len(states), 1, parts, replicas)
    for store in stores:
        store.grant_generation(1)
        store.write_manifest(manifest, 1)
    return stores
