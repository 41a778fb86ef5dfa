"""A shard's initial parameters: from worker 0, or generated from a seed."""

import math
from collections.abc import Iterator

import numba
import numpy as np
import safetensors.numpy

from ltps.logs.base import EventSink
from ltps.tensors.hashing import generate_bits
from ltps.tensors.keyed_store import IDS, KeyedRowStore
from ltps.tensors.layout import Ids, Layout, Values
from ltps.tensors.model import Initializer, ParameterSpec, get_sibling_name
from ltps.tensors.row_kernels import derive_key
from ltps.tensors.shard_state import PARAMETERS, ShardState, get_local_rows, get_parameter_rows
from ltps.tensors.state_file import InitialStateError

__all__ = [
    "InitialStateError",
    "check_initial_state",
    "create_initial_state",
    "generate_parameter",
    "generate_rows",
]

_WINDOW_VALUE_COUNT = 1 << 22
"""How many consecutive values of a parameter are processed at once, over all shards."""


def create_initial_state(
    layout: Layout,
    shard: int,
    seed: int,
    initial_rows: bytes = b"",
    events: EventSink | None = None,
    is_warm_start: bool = False,
) -> ShardState:
    """Take each parameter from `initial_rows`, else from its initializer.

    With `is_warm_start`, the caller loads the remaining values and calls `check_initial_state`.
    """
    given_rows = safetensors.numpy.load(initial_rows) if initial_rows else {}
    state = ShardState(layout, shard, events)
    for parameter in layout.model.parameters:
        segment, local_rows = get_local_rows(layout, shard, parameter)
        if parameter.dynamic and parameter.name in given_rows:
            ids = given_rows[get_sibling_name(parameter.name, IDS)]
            rows = state.dynamic_tables[segment].rows.insert_ids(ids, -1)
            state.reset_slots(segment, rows)
            state.stores[str(segment)].columns[PARAMETERS][rows] = given_rows[parameter.name]
        # A new state has its default rows in the order of ids, also in a keyed store.
        values = state.stores[str(segment)].columns[PARAMETERS]
        destination = values[local_rows.start : local_rows.stop]
        width = destination.shape[1]
        for window, rows in _iterate_windows(layout, shard, parameter):
            if parameter.name in given_rows:
                destination[window] = given_rows[parameter.name][window]
            elif parameter.initializer:
                values = generate_rows(parameter.initializer, seed, parameter.name, rows, width)
                values[-1, math.prod(parameter.shape) - rows[-1] * width :] = 0
                destination[window] = values
            elif not is_warm_start:
                raise InitialStateError(
                    f"parameter {parameter.name!r} has no initial values: "
                    "give it an initializer or set job.initial_state"
                )
    if not is_warm_start:
        check_initial_state(state)
    return state


def check_initial_state(state: ShardState) -> None:
    """Raise InitialStateError if a trained parameter is not finite."""
    for parameter in state.layout.model.parameters:
        segment, rows = get_local_rows(state.layout, state.shard, parameter)
        store = state.stores[str(segment)]
        values = store.columns[PARAMETERS][rows.start : rows.stop]
        if isinstance(store, KeyedRowStore):
            values = store.columns[PARAMETERS][: store.row_count]
            if store.id_count < store.row_count:  # A free row keeps its last values.
                values = values.sum(axis=1, dtype=np.float64)[store.list_live_rows()]
        extremes = [values.min(initial=0), values.max(initial=0)]
        if parameter.group_index is not None and not np.isfinite(extremes).all():
            raise InitialStateError(f"parameter {parameter.name!r} has non-finite initial values")


def generate_rows(initializer: Initializer, seed: int, name: str, rows: Ids, width: int) -> Values:
    """Each value depends only on `seed`, `name` and its index in the flattened parameter."""
    values = np.empty((len(rows), width), np.float32)
    if initializer.kind == "constant":
        values.fill(initializer.arguments[0])
    else:
        key = derive_key(f"{seed}:{name}")
        is_normal = initializer.kind == "normal"
        first, second = initializer.arguments
        scale = second if is_normal else second - first
        _fill_random(values, np.array(rows, np.int64), key, is_normal, first, scale)
    if initializer.padding_row is not None:
        values[rows == initializer.padding_row] = 0
    return values


def generate_parameter(parameter: ParameterSpec, seed: int) -> Values:
    """Return the whole parameter, with the values that the shards generate."""
    if parameter.initializer is None:
        raise InitialStateError(f"parameter {parameter.name!r} has no initializer")
    rows, width = np.arange(math.prod(parameter.shape[:1])), math.prod(parameter.shape[1:])
    values = generate_rows(parameter.initializer, seed, parameter.name, rows, width)
    return values.reshape(parameter.shape)


def _iterate_windows(
    layout: Layout, shard: int, parameter: ParameterSpec
) -> Iterator[tuple[slice, Ids]]:
    """Yield slices of the parameter's local rows, with their row indices within the parameter."""
    segment, global_rows = get_parameter_rows(layout, parameter)
    shard_rows = layout.get_default_rows(segment, shard)
    local_rows = shard_rows.get_local_range(global_rows)
    length = 1 + _WINDOW_VALUE_COUNT // (layout.segments[segment].row_width * layout.shard_count)
    for start in range(0, len(local_rows), length):
        window = slice(start, start + length)
        indices = np.arange(local_rows[window].start, local_rows[window].stop)
        yield window, shard_rows.list_ids(indices) - global_rows.start


@numba.njit(
    "void(float32[:, ::1], int64[::1], uint64, boolean, float32, float32)", cache=True, nogil=True
)
def _fill_random(
    values: Values, rows: Ids, key: np.uint64, is_normal: bool, offset: float, scale: float
) -> None:
    """SplitMix64, evaluated at each value's index; the Box-Muller transform for normal values."""
    width = values.shape[1]
    for i, row in enumerate(rows):
        for j in range(width):
            bits = generate_bits(key, row * width + j)
            sample = np.float32(np.int64(bits >> np.uint64(40))) * np.float32(2.0**-24)
            if is_normal:
                uniform = np.float32(np.int64(bits & np.uint64(2**40 - 1)) + 1)
                radius = np.sqrt(np.float32(-2) * np.log(uniform * np.float32(2.0**-40)))
                sample = radius * np.cos(np.float32(2 * np.pi) * sample)
            values[i, j] = offset + scale * sample
