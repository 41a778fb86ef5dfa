"""Where formats 1 and 2 keep a row: at local row `id // shard_count` of a part.

Each run of `shard_count` consecutive ids is spread over all parts, rotated by a hash of the local
row. All parts of a fixed table have the same number of rows, of which the last may be padding.
"""

import numpy as np

from ltps.tensors.layout import Ids


def locate_legacy_rows(shard_count: int, ids: Ids) -> tuple[Ids, Ids]:
    """Return the shard and the local row of each of `ids`, which may be any int64."""
    local_rows = ids // shard_count
    return (ids - local_rows * shard_count + _hash_rows(local_rows)) % shard_count, local_rows


def list_legacy_ids(shard: int, shard_count: int, local_rows: Ids) -> Ids:
    """Invert `locate_legacy_rows`. A result at or above the segment's row_count is padding."""
    return local_rows * shard_count + (shard - _hash_rows(local_rows)) % shard_count


def _hash_rows(local_rows: Ids) -> Ids:
    product = local_rows.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    return (product >> np.uint64(33)).astype(np.int64)
