"""Some rows of a segment, as unique ids and their values."""

import numpy as np

from ltps.tensors.id_index import IdIndex
from ltps.tensors.layout import Ids, Values

SparseRows = tuple[Ids, Values]
SegmentRows = dict[int, SparseRows]
EncodedSegments = dict[int, tuple[bytes, bytes]]


def add_rows(first: SparseRows, second: SparseRows) -> SparseRows:
    """Return the sum, with the rows of `first` in their order."""
    index = IdIndex(len(first[0]) + len(second[0]))
    index.insert_keys(first[0])
    positions = index.insert_keys(second[0])
    values = np.zeros((index.count, first[1].shape[1]), np.float32)
    values[: len(first[0])] = first[1]
    values[positions] += second[1]
    return index.ids.copy(), values


def add_segments(rows: SegmentRows, added: SegmentRows) -> None:
    """Add `added` to `rows`, which then shares no values with it."""
    for segment, (ids, values) in added.items():
        rows[segment] = (
            add_rows(rows[segment], (ids, values)) if segment in rows else (ids, values.copy())
        )


def encode_segments(rows: SegmentRows) -> EncodedSegments:
    return {segment: (ids.tobytes(), values.tobytes()) for segment, (ids, values) in rows.items()}


def decode_segments(data: EncodedSegments, row_widths: list[int]) -> SegmentRows:
    return {
        segment: (
            np.frombuffer(ids, np.int64).copy(),
            np.frombuffer(values, np.float32).reshape(-1, row_widths[segment]).copy(),
        )
        for segment, (ids, values) in data.items()
    }
