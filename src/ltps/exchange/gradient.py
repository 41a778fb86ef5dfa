"""Gradients as sets of blocks, and their conversion to and from chunks."""

import itertools
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numba import njit

from ltps.exchange import chunks as chunk_format
from ltps.exchange.chunks import KEY_ID_BITS, KEY_STEP_BITS, MessageKey
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.codec import INT4, INT8, add_rows, encode_records
from ltps.tensors.layout import Ids, Values


@dataclass(slots=True)
class GradientPart:
    """Blocks of one segment on one shard, none of which contains anything older than
    `origin_step`. `ids` is strictly ascending."""

    segment: int
    origin_step: int
    ids: Ids
    values: Values

    def select_blocks(self, mask: np.ndarray) -> "GradientPart":
        return GradientPart(self.segment, self.origin_step, self.ids[mask], self.values[mask])


@dataclass(slots=True)
class EncodedGradient:
    """A message's chunks, with the chunk index of every block of every part."""

    chunks: ChunkBatch
    parts: list[tuple[GradientPart, Ids]]
    rounding_errors: list[tuple[GradientPart, Ids]]


def merge_ids(id_arrays: list[Ids]) -> Ids:
    """Return the ascending union. `np.unique` is several times slower, because it hashes."""
    ids = np.sort(np.concatenate(id_arrays))
    is_first = np.ones(len(ids), np.bool_)
    np.not_equal(ids[1:], ids[:-1], out=is_first[1:])
    return ids[is_first]


@njit("UniTuple(i8[::1], 2)(i8[::1])", cache=True, nogil=True)
def _index_ids(ids: Ids) -> tuple[Ids, Ids]:
    """Return the distinct `ids` in order of appearance, and the index of each id among them."""
    bit_count = int(np.log2(len(ids) + 1)) + 2
    slots = np.full(1 << bit_count, -1, np.int32)
    distinct_ids, indices = np.empty_like(ids), np.empty_like(ids)
    count = 0
    for position, value in enumerate(ids):
        slot = value * 0x61C8864680B583EB >> 64 - bit_count & len(slots) - 1
        while slots[slot] >= 0 and distinct_ids[slots[slot]] != value:
            slot = slot + 1 & len(slots) - 1
        if slots[slot] < 0:
            slots[slot], distinct_ids[count] = count, value
            count += 1
        indices[position] = slots[slot]
    return distinct_ids[:count], indices


def _rank_ids(ids: Ids) -> tuple[Ids, Ids]:
    """Return the distinct `ids` in ascending order, and the position of each id among them."""
    distinct_ids, indices = _index_ids(ids)
    order = distinct_ids.argsort()
    ranks = np.empty_like(order)
    ranks[order] = np.arange(len(order))
    return distinct_ids[order], ranks.take(indices)


def locate_ids(sorted_ids: Ids, ids: Ids) -> tuple[Ids, np.ndarray]:
    """Return the position of each of `ids` in nonempty `sorted_ids`, and whether it is there."""
    positions = np.minimum(sorted_ids.searchsorted(ids), len(sorted_ids) - 1)
    return positions, sorted_ids[positions] == ids


@njit("i8[::1](i8[::1], i8[::1])", cache=True)
def _locate_subset(ids: Ids, subset: Ids) -> Ids:
    """Equivalent to `ids.searchsorted(subset)` for an ascending subset, in linear time."""
    positions = np.empty(len(subset), np.int64)
    index = position = 0
    while index < len(subset):
        positions[index] = position
        index += ids[position] == subset[index]
        position += 1
    return positions


@njit("void(i8[::1], f4[:, ::1], i8[::1], f4[:, ::1])", cache=True, nogil=True)
def add_matching_rows(target_ids: Ids, target: Values, ids: Ids, values: Values) -> None:
    """Add each row of `values` to the row of `target` with its id, if any. Ids are ascending."""
    position = index = 0
    while position < len(target_ids) and index < len(ids):
        difference = ids[index] - target_ids[position]
        if difference == 0:
            for column in range(values.shape[1]):
                target[position, column] += values[index, column]
        position += difference >= 0
        index += difference <= 0


def _sum_parts(parts: list[GradientPart]) -> tuple[Ids, Values, Ids, list[Ids]]:
    """Return the ids, sums and oldest origin steps of the blocks, and each part's positions."""
    if len(parts) == 1:
        part, count = parts[0], len(parts[0].ids)
        return part.ids, part.values.copy(), np.full(count, part.origin_step), [np.arange(count)]
    ids = merge_ids([part.ids for part in parts])
    sums = np.zeros((len(ids), parts[0].values.shape[1]), np.float32)
    origin_steps = np.empty(len(ids), np.int64)
    part_positions = []
    parts.sort(key=lambda part: -part.origin_step)
    for part in parts:
        positions = _locate_subset(ids, part.ids)
        add_rows(sums, positions, part.values)
        origin_steps[positions] = part.origin_step
        part_positions.append(positions)
    return ids, sums, origin_steps, part_positions


def encode_gradient(
    key: MessageKey,
    parts: list[GradientPart],
    rounding_errors: list[GradientPart],
    get_encoding: Callable[[int], int],
    chunk_size: int,
    generator: np.random.Generator,
    first_index: int = 0,
) -> EncodedGradient:
    """Sum nonempty `parts` by block and pack the sums into chunks, indexed in shuffled order.

    Blocks share a chunk only if their oldest origin steps are equal, so that a residual does not
    age the blocks beside it. `rounding_errors` are added to the blocks that are sent anyway.
    `get_encoding` maps a segment to its encoding.
    """
    parts_by_segment = defaultdict(list)
    for part in parts:
        parts_by_segment[part.segment].append(part)
    batches: list[ChunkBatch] = []
    placed_parts, placed_errors = [], []
    chunk_count = 0
    for segment, segment_parts in parts_by_segment.items():
        encoding = get_encoding(segment)
        carries_error = encoding in (INT8, INT4)
        ids, sums, origin_steps, part_positions = _sum_parts(segment_parts)
        for error in rounding_errors:
            if error.segment == segment:
                add_matching_rows(ids, sums, error.ids, error.values)
        chunk_indices = np.empty(len(ids), np.int64)
        for origin_step in {part.origin_step for part in segment_parts}:
            positions = (origin_steps == origin_step).nonzero()[0]
            if not len(positions):
                continue
            # An infrequent row's rounding error is dropped, so it must have a mean of zero.
            seed = int(generator.random() * 2**32) if encoding == INT4 else 0
            records = encode_records(sums, positions, encoding, seed)
            batch = chunk_format.pack_chunks(
                key, segment, encoding, ids[positions], records, origin_step, chunk_size
            )
            chunk_indices[positions] = np.arange(chunk_count, chunk_count + len(batch)).repeat(
                chunk_format.read_field(batch, chunk_format.BLOCK_COUNT)
            )
            chunk_count += len(batch)
            batches.append(batch)
            if carries_error:
                chunk_format.add_values(batch.payloads, -1.0, sums, positions)
        for part, positions in zip(segment_parts, part_positions, strict=True):
            placed_parts.append((part, chunk_indices[positions]))
        if carries_error:
            placed_errors.append((GradientPart(segment, key.message_id, ids, sums), chunk_indices))
    if not batches:
        empty = ChunkBatch(np.empty((0, chunk_size), np.uint8), np.empty(0, np.int32))
        return EncodedGradient(empty, [], [])
    shuffled_indices = generator.permutation(chunk_count)
    chunks = chunk_format.shuffle_chunks(batches, shuffled_indices, first_index)
    shuffled_indices += first_index
    return EncodedGradient(
        chunks,
        [(part, shuffled_indices[indices]) for part, indices in placed_parts],
        [(part, shuffled_indices[indices]) for part, indices in placed_errors],
    )


def sum_chunks(
    scaled_batches: list[tuple[ChunkBatch, float]], block_widths: list[int], by_origin: bool
) -> list[GradientPart]:
    """Sum (chunks, scale) pairs into one part per segment, or per segment and origin step."""
    if not scaled_batches:
        return []
    step_mask = (1 << KEY_STEP_BITS) - 1 if by_origin else 0
    oldest_steps = np.full(len(block_widths), chunk_format.NO_STEP)
    key_arrays = [
        chunk_format.read_block_keys(batch.payloads, batch.lengths, step_mask, oldest_steps)
        for batch, _ in scaled_batches
    ]
    keys, positions = _rank_ids(np.concatenate(key_arrays))
    groups = keys >> KEY_ID_BITS
    key_widths = np.take(block_widths, groups >> KEY_STEP_BITS)
    parts = []
    for width in set(block_widths):
        has_width = key_widths == width
        width_groups, ids = groups[has_width], keys[has_width] & (1 << KEY_ID_BITS) - 1
        if not len(ids):
            continue
        rows = positions
        if len(ids) < len(keys):
            rows = np.where(has_width, has_width.cumsum() - 1, -1).take(positions)
        sums = np.zeros((len(ids), width), np.float32)
        for (batch, scale), batch_keys in zip(scaled_batches, key_arrays, strict=True):
            chunk_format.add_values(batch.payloads, scale, sums, rows)
            rows = rows[len(batch_keys) :]
        bounds = [0, *(np.diff(width_groups).nonzero()[0] + 1).tolist(), len(ids)]
        for start, stop in itertools.pairwise(bounds):
            group = int(width_groups[start])
            segment = group >> KEY_STEP_BITS
            step = int(oldest_steps[segment])
            step += group - step & step_mask
            parts.append(GradientPart(segment, step, ids[start:stop], sums[start:stop]))
    return parts
