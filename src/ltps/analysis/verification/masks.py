"""Sets of node indices as bit masks."""

from collections.abc import Iterable


def create_mask(ranges: Iterable[tuple[int, int]]) -> int:
    """Return the union of inclusive `ranges`."""
    mask = 0
    for first, last in ranges:
        mask |= (2 << last) - (1 << first)
    return mask


def list_indices(mask: int) -> list[int]:
    return [index for index in range(mask.bit_length()) if mask >> index & 1]
