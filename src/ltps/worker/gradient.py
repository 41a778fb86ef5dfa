"""A worker's gradient for one step, and its division among shards."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from ltps.protocol.data.gradient import GradientPart
from ltps.tensors.codec import find_finite_rows
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Layout, Values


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


def group_rows_by_shard(layout: Layout, rows: Ids) -> Iterator[tuple[int, Ids, Ids]]:
    """Yield each shard that has any of ascending `rows`, their positions and their local rows."""
    shards, local_rows = layout.locate_rows(rows)
    order = shards.astype(np.uint16).argsort(kind="stable")
    start = 0
    for shard, stop in enumerate(np.bincount(shards).cumsum().tolist()):
        if stop > start:
            yield shard, order[start:stop], local_rows[order[start:stop]]
        start = stop


def split_gradient(layout: Layout, gradient: Gradient, step: int) -> ShardedGradient:
    """Copy `gradient` into one list of parts per shard."""
    segments = {layout.table_segments[name]: rows for name, rows in gradient.tables.items()}
    if len(gradient.dense_rows):
        segments[DENSE_SEGMENT] = (gradient.dense_rows, gradient.dense_values)
    parts_by_shard: list[list[GradientPart]] = [[] for _ in range(layout.shard_count)]
    is_finite = True
    for index, (rows, values) in segments.items():
        segment = layout.segments[index]
        for shard, positions, local_rows in group_rows_by_shard(layout, rows):
            blocks = segment.split_rows(values.take(positions, axis=0))
            is_finite = is_finite and bool(find_finite_rows(blocks).all())
            part = GradientPart(index, step, segment.get_block_ids(local_rows), blocks)
            parts_by_shard[shard].append(part)
    return ShardedGradient(parts_by_shard, sorted(segments), is_finite)
