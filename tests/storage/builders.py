"""A small model with every kind of parameter, and functions that train and save it."""

import math
from pathlib import Path

import numpy as np

from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import (
    WORKERS_PART,
    CheckpointId,
    Manifest,
    PartDigest,
    get_shard_part_name,
)
from ltps.checkpoint.part_placement import find_saved_homes, list_placements, select_source_slots
from ltps.checkpoint.part_slices import PartSlice
from ltps.checkpoint.parts import (
    encode_shard_part,
    encode_workers_part,
    load_shard_part,
)
from ltps.checkpoint.store import CheckpointStore
from ltps.exchange.assignment import WorkerState
from ltps.tensors.initializers import create_initial_state
from ltps.tensors.layout import Layout
from ltps.tensors.model import DynamicOptions, GroupSpec, Initializer, ModelSpec, ParameterSpec
from ltps.tensors.shard_state import ShardState, get_parameter_rows

SITES = ["a", "b", "c", "d"]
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


def create_states(shard_count, model=MODEL, home_count=1, **options) -> list[ShardState]:
    layout = Layout(model, shard_count, home_count)
    return [create_initial_state(layout, shard, 7, **options) for shard in range(shard_count)]


def apply_global_gradient(
    states, segment, rows, gradient, hyperparameters, step=0, locate_rows=None
) -> None:
    shards = (locate_rows or states[0].layout.locate_rows)(segment, rows)
    for state in states:
        mask = shards == state.shard
        state.apply_rows(segment, rows[mask], gradient[mask], hyperparameters, step)


def train_states(states, steps, first_step=0, locate_rows=None) -> list[ShardState]:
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
            apply_global_gradient(
                states, index, rows, gradient, hyperparameters, step - first_step, locate_rows
            )
        for state in states:
            state.end_step(step - first_step)
    return states


def read_global_rows(states, segment, ids) -> np.ndarray:
    layout = states[0].layout
    values = np.empty((len(ids), layout.segments[segment].row_width), np.float32)
    shards = layout.locate_rows(segment, ids)
    for state in states:
        values[shards == state.shard] = state.read_rows(segment, ids[shards == state.shard])
    return values


def gather_parameters(states) -> dict[str, np.ndarray]:
    """Return the values of all parameters; of a dynamic table, the rows of ID_POOL."""
    layout = states[0].layout
    parameters = {}
    for parameter in layout.model.parameters:
        segment, rows = get_parameter_rows(layout, parameter)
        ids = ID_POOL if parameter.dynamic else np.arange(rows.start, rows.stop)
        values = read_global_rows(states, segment, ids)
        if not parameter.dynamic:
            values = values.ravel()[: math.prod(parameter.shape)].reshape(parameter.shape)
        parameters[parameter.name] = values
    return parameters


def encode_state(state) -> bytes:
    return b"".join(encode_shard_part(state.take_snapshot()))


def open_part_slice(part: bytes, bounds, info=None) -> PartSlice:
    info = info or PartDigest([part]).get_info()
    return PartSlice(lambda offset, length: part[offset : offset + length], info, bounds)


def restore_states(sources, shard_count, piece_size=1000, sites=("a",), model=None):
    """Return shards that take their rows from slices of the parts of `sources`, saved in SITES."""
    parts = [encode_state(source) for source in sources]
    layout = Layout(model or sources[0].layout.model, shard_count, min(len(sites), shard_count))
    placements, row_count = list_placements(sources[0].layout, SITES), 0
    states = [ShardState(layout, shard, has_default_rows=False) for shard in range(shard_count)]
    for state in states:
        for index, bounds in select_source_slots(layout, sites, placements, state.shard).items():
            part = open_part_slice(parts[index], bounds)
            pieces = (part.read_range(i, piece_size) for i in range(0, part.size, piece_size))
            homes = find_saved_homes(layout, sites, placements[index])
            row_count += load_shard_part([state], index, len(parts), pieces, homes)
    assert row_count == sum(segment.row_count for segment in layout.segments)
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
    model, placements = states[0].layout.model, list_placements(states[0].layout, SITES)
    manifest = Manifest(
        checkpoint_id, model, len(states), 1, parts, replicas, placements=placements
    )
    for store in stores:
        store.grant_generation(1)
        store.write_manifest(manifest, 1)
    return stores
