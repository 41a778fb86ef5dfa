"""A hop publishes a tile as rounded differences from what its clients have."""

from dataclasses import dataclass

import numpy as np

from ltps.exchange.compact.row_encoding import EncodedRows, decode_rows, encode_rows
from ltps.exchange.plans.plan import Rows
from ltps.tensors.codec import E4M3
from ltps.tensors.layout import Ids

_DENSE_ENCODINGS = np.array([E4M3])


def encode_differences(differences: Rows, positions: Ids) -> EncodedRows:
    packed = differences.gather_rows(positions)
    return encode_rows(differences.plan, positions, packed, _DENSE_ENCODINGS)


@dataclass(slots=True)
class PublishedTile:
    """A tile as a hop's clients have it. A rounding error is part of the next difference."""

    version: int
    rows: Rows

    def approach_values(self, version: int, target: Rows) -> Rows:
        """Return the differences from `target`, and add them as the clients will decode them."""
        plan, values = target.plan, self.rows.values
        differences, positions = Rows(plan), np.arange(plan.count)
        with np.errstate(invalid="ignore"):  # The difference of two equal infinities is NaN.
            differences.values = np.where(target.values == values, 0, target.values - values)
        values += decode_rows(plan, positions, *encode_differences(differences, positions))[0]
        self.version = version
        return differences
