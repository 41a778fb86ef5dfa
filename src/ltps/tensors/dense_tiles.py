"""The parts of the dense segment that the bucket exchange sums and publishes separately."""

import itertools

from ltps.tensors.layout import DENSE_SEGMENT, Layout

TILE_ROW_COUNT = 2816
"""About 0.7 MB."""
PREFERRED_TILE_COUNT, MAX_SIZE_FACTOR = 16, 8
"""Further tiles add more CPU time than overlap, so a large model has larger ones instead."""


def list_dense_tiles(layout: Layout) -> list[range]:
    """Return at least one range of rows, of equal sizes and in the order of the forward pass."""
    row_count = layout.segments[DENSE_SEGMENT].row_count
    tile_count = min(-(-row_count // TILE_ROW_COUNT), PREFERRED_TILE_COUNT)
    tile_count = max(tile_count, -(-row_count // (MAX_SIZE_FACTOR * TILE_ROW_COUNT)), 1)
    bounds = [row_count * index // tile_count for index in range(tile_count + 1)]
    return list(itertools.starmap(range, itertools.pairwise(bounds)))
