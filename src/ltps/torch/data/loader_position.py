"""A worker's position in its loader's data, as checkpoints hold it."""

import dataclasses
from typing import Any

import numpy as np
import torch

from ltps.config.loading import ConfigError
from ltps.torch.data.batch_digest import parse_digest
from ltps.torch.data.batch_samples import parse_samples
from ltps.torch.data.loader_adapter import LoaderAdapter
from ltps.torch.data.loader_components import WEIGHTS_SUFFIX, find_generators, list_components
from ltps.torch.data.loader_cursor import Cursor, ReadRecord, SourceRead
from ltps.torch.data.loader_kinds import find_distributed_sampler
from ltps.torch.data.loader_processes import ProcessStates
from ltps.torch.restore.loop_draws import DrawRecord
from ltps.torch.restore.random_state import States, get_generator_state


@dataclasses.dataclass(frozen=True)
class Position:
    cursor: Cursor
    """Without `start_states` if the loop of its epoch had not started."""
    first_epoch: int
    """Of the loop, that is, of the call of `iterate_batches`."""
    partition: tuple[int, int]
    """The worker index and the worker count."""
    batches_per_step: int
    loop_batch_count: int = 0
    owed_batch_count: int = 0
    batch_size: int | None = None
    process_count: int | None = None
    random_states: States = dataclasses.field(default_factory=dict)
    earlier_passes: tuple[Cursor, ...] | None = ()
    loop_ends: tuple[Cursor, ...] = ()
    """The state after the latest loops, without the generators that no loop draws from."""
    history: tuple[Cursor, ...] | None = None
    """The ended passes that may have left hidden state; None if they are too many to record."""
    unnamed_states: list[bytes] | None = None
    """Release 0.1 saved the states of a loader's generators by order instead of by name."""
    last_passes: tuple[Cursor, ...] = ()
    """The latest one, also if `history` omits it."""
    draws: DrawRecord = dataclasses.field(default_factory=DrawRecord)
    has_several_loaders: bool = False
    process_states: ProcessStates = dataclasses.field(default_factory=dict)
    launch_id: str | None = None

    def follows_loop(self, stop_epoch: float) -> bool:
        is_later = (self.cursor.epoch, self.cursor.batch_index) > (stop_epoch, 0)
        return is_later or self.first_epoch >= stop_epoch


def parse_position(values: dict[str, Any], random_states: States, seed: int) -> Position:
    """Build a Position from its decoded fields. The other arguments complete an older format's."""
    if "first_epoch" in values:
        fields: dict[str, Any] = {
            name: tuple(_parse_cursor(item, values["batch_size"]) for item in values[name])
            for name in ("earlier_passes", "loop_ends", "history", "last_passes")
            if values.get(name) is not None
        }
        fields["cursor"] = _parse_cursor(values["cursor"], values["batch_size"])
        fields["draws"] = DrawRecord(**values.get("draws", {}))
        if "reads" not in values["cursor"]:  # These names were relative to the dataset.
            fields["process_states"] = {
                index: {
                    key.replace("loader.", "loader.dataset[0].", 1): state
                    for key, state in states.items()
                }
                for index, states in values.get("process_states", {}).items()
            }
        return Position(**values | fields)
    saved = values["cursor"]
    epoch, batch_index = saved["epoch"], saved["batch_index"]
    epoch_seed = int(np.random.SeedSequence([seed, epoch]).generate_state(1)[0])
    states = {"torch": get_generator_state(torch.Generator().manual_seed(epoch_seed))}
    cursor = Cursor(epoch, batch_index, start_states=states, source_state=saved["source_state"])
    return Position(
        dataclasses.replace(cursor, reads=ReadRecord(samples=None)),
        epoch,
        values["partition"],
        values["batches_per_step"],
        loop_batch_count=batch_index,
        random_states=random_states,
        unnamed_states=[state.numpy().tobytes() for state in saved["generator_states"]],
    )


def _parse_cursor(values: dict[str, Any], batch_size: int | None) -> Cursor:
    values = dict(values)
    reads = values.get("reads") or {"digest": values.pop("digest", None), "samples": None}
    digest, samples = parse_digest(reads["digest"]), reads["samples"]
    values["reads"] = ReadRecord(
        **reads | {"digest": digest, "samples": samples and parse_samples(samples)}
    )
    values["last_read"] = (read := values.get("last_read")) and SourceRead(**read)
    values.pop("has_script_edits", None)  # Of a prerelease of 0.4.
    # Format 2 omitted the samples that runs with other batch sizes had consumed.
    if (sample_count := values.pop("sample_offset", 0)) and batch_size:
        sizes = _divide_samples(sample_count, batch_size)
        count = sum(count for _, count in sizes)
        log = {index and index + count: item for index, item in values["random_log"].items()}
        values.update(batch_index=values["batch_index"] + count, batch_sizes=sizes, random_log=log)
    return Cursor(**values)


def _divide_samples(sample_count: int, batch_size: int) -> tuple[tuple[int, int], ...]:
    batch_count, remainder = divmod(sample_count, batch_size)
    return ((batch_size, batch_count), (remainder, 1))[: 1 + bool(remainder)]


def convert_position(
    position: Position, adapter: LoaderAdapter, partition: tuple[int, int], first_cursor: Cursor
) -> Position:
    """Express `position` in this run's batch size and worker count.

    `first_cursor` is that of this run's loop, and supplies the state that `position` lacks.
    """
    cursor = _name_generator_states(position, adapter)
    is_own = position.partition[0] == partition[0]
    if not (is_own and cursor.start_states):
        cursor = dataclasses.replace(
            first_cursor,
            epoch=cursor.epoch,
            batch_index=cursor.batch_index,
            batch_sizes=cursor.batch_sizes,
            first_batch_crcs=cursor.first_batch_crcs if is_own else (),
        )
    states = position.process_states if is_own else {}
    position = dataclasses.replace(position, cursor=cursor, process_states=states)
    old_size, new_size = position.batch_size, adapter.batch_size
    if not (old_size and new_size):
        old_size = new_size = new_size or 1
    sample_count = cursor.count_samples(old_size)
    if position.partition == partition and adapter.is_stateful:
        if old_size == new_size or not sample_count:
            return position
        if sample_count % new_size or cursor.last_read is None:
            raise _describe_change("batch_size", old_size, new_size, cursor)
        # No batch of another size can verify the state, so the pass is replayed without it.
        last_read = dataclasses.replace(cursor.last_read, field_crcs=())
        cursor = dataclasses.replace(cursor, last_read=last_read)
    is_streamed = not (adapter.is_map_style or adapter.is_stateful)
    if sample_count and is_streamed and position.process_count not in (None, adapter.process_count):
        raise _describe_change("num_workers", position.process_count, adapter.process_count, cursor)
    if position.partition == partition and old_size == new_size:
        return position

    is_repartitioned = position.partition != partition
    counts = position.partition[1], partition[1]
    if is_repartitioned:
        if sample_count and counts[0] != counts[1]:
            share = _share_samples(sample_count * counts[0], partition, new_size, adapter)
            if share is None:
                raise _describe_change("cluster.worker_count", *counts, cursor)
            sample_count = share
        attributes = cursor.start_attributes
        if attributes and position.partition[0] != partition[0]:
            attributes = {
                key: item for key, item in attributes.items() if WEIGHTS_SUFFIX not in key
            }
        cursor = Cursor(cursor.epoch, 0, (), cursor.start_states, attributes)
    batch_count, remainder = divmod(sample_count, new_size)
    if sample_count and adapter.can_resize_batches():
        sizes = _divide_samples(sample_count, new_size)
        if not is_repartitioned:
            resized_count = sum(count for _, count in cursor.batch_sizes)
            sizes = (*cursor.batch_sizes, (old_size, cursor.batch_index - resized_count))
        batch_index = sum(count for _, count in sizes)
        cursor = dataclasses.replace(cursor, batch_index=batch_index, batch_sizes=sizes)
    elif remainder and old_size == new_size:
        raise _describe_change("cluster.worker_count", *counts, cursor)
    elif (
        old_size != new_size
        and sample_count
        and (remainder or adapter.is_map_style or adapter.process_count)
    ):
        raise _describe_change("batch_size", old_size, new_size, cursor)
    else:
        # Only the digest of all batches does not depend on their size.
        reads = cursor.reads if is_repartitioned else ReadRecord(cursor.reads.digest, None)
        cursor = dataclasses.replace(
            cursor, batch_index=batch_count, first_batch_crcs=(), reads=reads
        )
    keeps_processes = not (is_repartitioned and adapter.is_map_style and sample_count)
    return dataclasses.replace(
        position,
        cursor=cursor,
        loop_batch_count=(cursor.epoch - position.first_epoch) * adapter.batch_count + batch_count,
        random_states=position.random_states if is_own else {},
        earlier_passes=position.earlier_passes if keeps_processes else None,
    )


def _share_samples(
    sample_count: int, partition: tuple[int, int], batch_size: int, adapter: LoaderAdapter
) -> int | None:
    """Return how many of an epoch's first `sample_count` samples belong to `partition`.

    Return None if that is unknown, or if the workers would have different batch counts.
    """
    if (sampler := find_distributed_sampler(adapter.components.objects)) is None:
        return None
    share, remainder = divmod(sample_count, partition[1])
    remaining_count = len(sampler) - share
    if remainder and (remaining_count % batch_size in (0, 1) or (share + 1) % batch_size == 0):
        return None
    return share + (partition[0] < remainder)


def _name_generator_states(position: Position, adapter: LoaderAdapter) -> Cursor:
    cursor = position.cursor
    if position.unnamed_states is None:
        return cursor
    generators = find_generators(list_components(adapter.loader))
    names = [name for name, item in generators.items() if isinstance(item, torch.Generator)]
    states = cursor.start_states | dict(zip(names, position.unnamed_states, strict=False))
    # That release drew no seed for persistent processes before the sampler's.
    random_log = {0: states} if getattr(adapter.loader, "persistent_workers", False) else {}
    return dataclasses.replace(cursor, start_states=states, random_log=random_log)


def _describe_change(name: str, saved: int | None, current: int, cursor: Cursor) -> ConfigError:
    return ConfigError(
        f"the checkpoint is in the middle of epoch {cursor.epoch}, which this loader cannot "
        f"continue with {name}={current}; finish that epoch with {name}={saved}"
    )
