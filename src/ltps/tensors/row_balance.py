"""Checks that the shards together hold every row of a fixed table exactly once.

No shard knows which rows of a movable table it should have. So each reports how its rows differ
from its default rows, and those differences must cancel over all shards.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numba
import numpy as np

from ltps.tensors.hashing import READ_ONLY_IDS, generate_bits
from ltps.tensors.layout import Ids, Layout
from ltps.tensors.row_store import split_rows
from ltps.tensors.shard_state import ShardState

_WINDOW_ROW_COUNT = 1 << 20
_HASH_MODULUS = 1 << 64


class RowBalance(NamedTuple):
    """The held rows of a segment minus the default rows."""

    segment: int
    row_count: int
    id_hash: int
    """The sum of their ids' hashes, modulo 2**64."""


def compute_row_balances(state: ShardState) -> list[RowBalance]:
    balances = []
    for segment in state.layout.movable_segments:
        if not state.layout.segments[segment].is_dynamic:
            ids, default_rows = state.list_ids(segment), state.default_rows[segment]
            windows = split_rows(range(default_rows.count), _WINDOW_ROW_COUNT)
            id_hash = _sum_hashes(ids) - sum(map(_sum_hashes, map(default_rows.list_ids, windows)))
            row_count = len(ids) - default_rows.count
            balances.append(RowBalance(segment, row_count, id_hash % _HASH_MODULUS))
    return balances


def describe_imbalance(layout: Layout, balances: Iterable[RowBalance]) -> str | None:
    """Return the defect that the `balances` of all shards show, if any."""
    totals: dict[int, tuple[int, int]] = {}
    for segment, row_count, id_hash in balances:
        total = totals.get(segment, (0, 0))
        totals[segment] = total[0] + row_count, (total[1] + id_hash) % _HASH_MODULUS
    for segment, (row_count, id_hash) in sorted(totals.items()):
        name, expected = layout.segments[segment].name, layout.segments[segment].row_count
        if row_count:
            return f"{expected + row_count} rows of {name}, expected {expected}"
        if id_hash:
            return f"some rows of {name} twice, and lacks others"
    return None


@numba.njit(numba.uint64(READ_ONLY_IDS), cache=True, nogil=True)
def _sum_hashes(ids: Ids) -> int:
    total = np.uint64(0)
    for row_id in ids:
        total += generate_bits(np.uint64(1), row_id)
    return total  # type: ignore[return-value]
