"""A worker's gradient for one step, and its division among shards."""

import itertools
from dataclasses import dataclass

import numpy as np

from ltps.exchange.gradient import GradientPart
from ltps.tensors.codec import find_finite_rows
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Layout, Segment, Values


@dataclass(frozen=True)
class Gradient:
    """All ids are strictly ascending. Parameters without a gradient are omitted."""

    dense_rows: Ids
    dense_values: Values
    tables: dict[str, tuple[Ids, Values]]


@dataclass(frozen=True)
class ShardedGradient:
    parts_by_shard: list[list[GradientPart]]
    segments: list[int]
    is_finite: bool


def sort_rows_by_shard(
    layout: Layout, segment: Segment, rows: Ids
) -> tuple[Ids, Ids, dict[int, slice]]:
    """Return the order of ascending `rows` by shard, their block ids, and each shard's blocks."""
    shards, local_rows = layout.locate_rows(rows)
    order = shards.astype(np.uint16).argsort(kind="stable")
    stops = (np.bincount(shards).cumsum() * segment.blocks_per_row).tolist()
    slices = {
        shard: slice(start, stop)
        for shard, (start, stop) in enumerate(itertools.pairwise([0, *stops]))
        if stop > start
    }
    return order, segment.get_block_ids(local_rows[order]), slices


def split_gradient(layout: Layout, gradient: Gradient, step: int) -> ShardedGradient:
    """Copy `gradient` into one list of parts per shard."""
    segments = {layout.table_segments[name]: rows for name, rows in gradient.tables.items()}
    if len(gradient.dense_rows):
        segments[DENSE_SEGMENT] = (gradient.dense_rows, gradient.dense_values)
    parts_by_shard: list[list[GradientPart]] = [[] for _ in range(layout.shard_count)]
    is_finite = True
    for index, (rows, values) in segments.items():
        segment = layout.segments[index]
        order, block_ids, slices = sort_rows_by_shard(layout, segment, rows)
        blocks = segment.split_rows(values.take(order, axis=0))
        is_finite = is_finite and bool(find_finite_rows(blocks).all())
        for shard, span in slices.items():
            parts_by_shard[shard].append(GradientPart(index, step, block_ids[span], blocks[span]))
    return ShardedGradient(parts_by_shard, sorted(segments), is_finite)
