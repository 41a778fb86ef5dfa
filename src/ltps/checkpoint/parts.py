"""The content of checkpoint parts: one safetensors file per shard, and one for all workers."""

import functools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

import msgspec
import numpy as np

from ltps.checkpoint.file_system import Buffer
from ltps.checkpoint.format import CheckpointError, CorruptDataError
from ltps.checkpoint.part_loader import MIN_LIVE_STEP, REMOVED_IDS, PartLoader, get_part_metadata
from ltps.checkpoint.part_slices import INDEX, create_index, encode_checked_tensors
from ltps.checkpoint.tensor_stream import LazyTensor, PieceReader, encode_tensors
from ltps.exchange.assignment import OptimizerSnapshot, WorkerState
from ltps.tensors.keyed_store import IDS, LAST_STEPS
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Values
from ltps.tensors.model import get_plain_name
from ltps.tensors.safetensors_header import TensorEntry, create_entry, encode_header
from ltps.tensors.shard_snapshot import ShardSnapshot
from ltps.tensors.shard_state import PARAMETERS, UPDATE_COUNTS, ShardState, get_store_segment
from ltps.tensors.slots import SlotRows, compute_slots

Buffers = dict[str, tuple[TensorEntry, bytes]]


class NonFiniteStateError(CheckpointError):
    """Trained parameters have overflowed, and must not replace a good checkpoint."""


def encode_shard_part(snapshot: ShardSnapshot) -> Iterator[Buffer]:
    """Yield the part in pieces, or a patch if `snapshot` holds only the changed rows.

    Equal states have equal parts, at any step or generation.
    """
    tensors = {
        f"{segment}.{UPDATE_COUNTS}": LazyTensor.from_array(counts)
        for segment, counts in enumerate(snapshot.update_counts)
        if segment != DENSE_SEGMENT
    }
    for name in snapshot.stores:
        store_tensors = _list_store_tensors(snapshot, name)
        tensors |= {f"{name}.{column}": tensor for column, tensor in store_tensors.items()}
    is_patch = bool(snapshot.changes)
    metadata = get_part_metadata(snapshot.shard, snapshot.layout.shard_count, is_patch)
    yield from (encode_tensors if is_patch else encode_checked_tensors)(tensors, metadata)


def _list_store_tensors(snapshot: ShardSnapshot, name: str) -> dict[str, LazyTensor]:
    store, segment = snapshot.stores[name], get_store_segment(name)
    rows, default_rows = snapshot.list_rows(name), snapshot.default_rows[segment]
    tensors, is_keyed = {}, IDS in store.templates
    readers: dict[str, Callable[[Ids], np.ndarray]] = {
        column: functools.partial(store.read_rows, column)
        for column in store.templates
        if column != LAST_STEPS or snapshot.layout.segments[segment].is_dynamic
    }
    if PARAMETERS in readers:
        readers[PARAMETERS] = functools.partial(_read_finite_rows, snapshot, segment)
    if snapshot.changes and is_keyed:
        # Without the counts, NumPy uses a hash table, which is 50 times slower than its sort.
        removed_ids = np.unique_counts(np.concatenate(snapshot.changes[name].removed_ids)).values
        tensors[REMOVED_IDS] = LazyTensor.from_array(removed_ids)
        tensors[MIN_LIVE_STEP] = LazyTensor.from_array(np.array([snapshot.min_live_steps[name]]))
    elif snapshot.changes:
        tensors[IDS] = LazyTensor.from_array(default_rows.list_ids(np.asarray(rows)))
    elif is_keyed:
        slots = compute_slots(segment, store.read_rows(IDS, np.asarray(rows))).astype(np.uint16)
        rows = np.asarray(rows)[slots.argsort(kind="stable")]
        tensors[INDEX] = create_index(0, np.bincount(slots))
    else:
        tensors[INDEX] = create_index(default_rows.slots.start, default_rows.slot_sizes)
        for column, read_rows in readers.items():
            readers[column] = functools.partial(_read_by_position, default_rows, read_rows)
    return tensors | {
        column: LazyTensor(store.templates[column], rows, read_rows)
        for column, read_rows in readers.items()
    }


def _read_by_position(
    rows: SlotRows, read_rows: Callable[[Ids], np.ndarray], positions: Ids
) -> np.ndarray:
    """`positions` are consecutive."""
    return read_rows(rows.find_rows_by_slot(positions[0], positions[-1] + 1))


def load_shard_part(
    states: Sequence[ShardState],
    source_shard: int,
    source_shard_count: int,
    pieces: Iterable[Buffer],
    homes: Mapping[int, int] | None = None,
) -> int:
    """Copy the rows of one part, slice or patch that belong to `states`, which share one layout.

    `homes` has the home of the rows by movable segment; other rows go to their default shards. A
    patch's movable rows go to its own shard's home. Returns how many rows of the dense segment and
    of fixed tables were copied.

    Consumes `pieces` to the end. After an exception, load the same part from another replica or
    discard `states`.
    """
    for state in states:
        state.clear_caches()
    loader = PartLoader(states, source_shard, source_shard_count, PieceReader(pieces), homes or {})
    loader.load_part()
    return loader.fixed_row_count


def encode_workers_part(
    states: Mapping[int, WorkerState], snapshot: OptimizerSnapshot | None = None
) -> bytes:
    """`decode_workers_part` attaches `snapshot` to the state with the lowest index."""
    contents = {}
    if snapshot and states:
        if not np.isfinite(np.frombuffer(snapshot.weights, np.float32)).all():
            raise NonFiniteStateError("an optimizer of the workers has made parameters non-finite")
        contents[f"{min(states)}.optimizer_snapshot"] = msgspec.msgpack.encode(snapshot)
    for index, state in sorted(states.items()):
        contents[f"{index}.buffers"] = state.buffers
        contents[f"{index}.trainer_state"] = state.trainer_state
        if state.shared_state:
            contents[f"{index}.shared_state"] = state.shared_state
        if state.idle_step_count:
            contents[f"{index}.idle_step_count"] = b"%d" % state.idle_step_count
        if names := state.changed_buffer_names:
            contents[f"{index}.changed_buffer_names"] = msgspec.json.encode(names)
        if names := state.recomputed_buffer_names:
            contents[f"{index}.recomputed_buffer_names"] = msgspec.json.encode(names)
    tensors = {name: create_entry("U8", [len(data)]) for name, data in contents.items()}
    steps = {str(index): str(state.step) for index, state in sorted(states.items())}
    return b"".join([encode_header(tensors, steps), *contents.values()])


def decode_workers_part(data: bytes) -> dict[int, WorkerState]:
    reader = PieceReader([data])
    header = reader.read_header()
    contents = {name: reader.read_bytes(entry.size) for name, entry in header.tensors.items()}
    reader.check_end()

    def decode_names(key: str) -> tuple[str, ...]:
        return tuple(msgspec.json.decode(contents.get(key, b"[]")))

    def decode_snapshot(key: str) -> OptimizerSnapshot | None:
        data = contents.pop(key, None)
        return msgspec.msgpack.decode(data, type=OptimizerSnapshot) if data else None

    try:
        return {
            int(index): WorkerState(
                int(step),
                contents[f"{index}.buffers"],
                contents[f"{index}.trainer_state"],
                int(contents.get(f"{index}.idle_step_count", 0)),
                decode_names(f"{index}.changed_buffer_names"),
                decode_names(f"{index}.recomputed_buffer_names"),
                decode_snapshot(f"{index}.optimizer_snapshot"),
                contents.get(f"{index}.shared_state", b""),
            )
            for index, step in header.metadata.items()
        }
    except (KeyError, ValueError) as error:
        raise CorruptDataError(f"malformed workers part: {error!r}") from error


def get_optimizer_snapshot(states: Mapping[int, WorkerState]) -> OptimizerSnapshot | None:
    """`states` are those of a workers part."""
    return states[min(states)].optimizer_snapshot if states else None


def select_model_buffers(states: Mapping[int, WorkerState]) -> Buffers:
    """Take each from the worker that trained last, among those that ever changed it, or else all.

    The lowest index wins a tie. A recomputed buffer counts as trained in its state's step.
    """
    changes = sorted(
        (-version, index, names)
        for index, state in states.items()
        for version, names in (
            (state.get_buffer_version(), state.changed_buffer_names),
            (state.step, state.recomputed_buffer_names),
        )
    )
    changed: Buffers = {}
    for _, index, changed_names in changes:
        if names := set(changed_names).difference(changed):
            buffers = decode_buffers(states[index].buffers)
            changed |= {name: buffers[name] for name in names}
    if not states:
        return {}
    last_index = min(states, key=lambda index: (-states[index].get_buffer_version(), index))
    return decode_buffers(states[last_index].buffers) | changed


def list_changed_buffers(data: bytes, earlier: WorkerState) -> tuple[str, ...]:
    """Return the `changed_buffer_names` of the buffers `data`, which follow `earlier`."""
    contents = {name: content for name, (_, content) in decode_buffers(earlier.buffers).items()}
    return tuple(
        name
        for name, (_, content) in decode_buffers(data).items()
        if name in earlier.changed_buffer_names or content != contents.get(name)
    )


def decode_buffers(data: bytes) -> Buffers:
    """Split `WorkerState.buffers` into its tensors, without interpreting their dtypes."""
    if not data:
        return {}
    reader = PieceReader([data])
    return {
        get_plain_name(name): (entry, reader.read_bytes(entry.size))
        for name, entry in reader.read_header().tensors.items()
    }


def encode_buffers(buffers: Buffers) -> bytes:
    header = encode_header({name: entry for name, (entry, _) in buffers.items()}, {})
    return b"".join([header, *(data for _, data in buffers.values())])


def _read_finite_rows(snapshot: ShardSnapshot, segment: int, rows: Ids) -> Values:
    values = snapshot.stores[str(segment)].read_rows(PARAMETERS, rows)
    if (is_finite := np.isfinite(values)).all():
        return values
    for row in rows[~is_finite.all(axis=1)].tolist():
        for _, trained_rows in snapshot.group_rows[segment]:
            if segment != DENSE_SEGMENT or row in trained_rows:
                raise NonFiniteStateError(
                    f"shard {snapshot.shard} has non-finite parameters in "
                    f"{snapshot.layout.segments[segment].name}"
                )
    return values
