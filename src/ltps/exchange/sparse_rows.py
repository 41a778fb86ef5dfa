"""Some rows of a segment, as unique ids and their values."""

import numpy as np

from ltps.tensors.id_index import IdIndex
from ltps.tensors.layout import Ids, Values

SparseRows = tuple[Ids, Values]
SegmentRows = dict[int, SparseRows]


def add_rows(first: SparseRows, second: SparseRows) -> SparseRows:
    """Return the sum, with the rows of `first` in their order."""
    index = IdIndex(len(first[0]) + len(second[0]))
    index.insert_keys(first[0])
    positions = index.insert_keys(second[0])
    values = np.zeros((index.count, first[1].shape[1]), np.float32)
    values[: len(first[0])] = first[1]
    values[positions] += second[1]
    return index.ids.copy(), values


def encode_rows(rows: SparseRows) -> tuple[bytes, bytes]:
    return rows[0].tobytes(), rows[1].tobytes()


def decode_rows(data: tuple[bytes, bytes], width: int) -> SparseRows:
    ids, values = np.frombuffer(data[0], np.int64), np.frombuffer(data[1], np.float32)
    return ids.copy(), values.reshape(-1, width).copy()
