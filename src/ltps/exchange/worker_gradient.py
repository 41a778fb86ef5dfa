"""A worker's gradient for one step."""

from dataclasses import dataclass

from ltps.tensors.layout import Ids, Values


@dataclass(frozen=True)
class Gradient:
    """All ids are strictly ascending. Parameters without a gradient are omitted."""

    dense_rows: Ids
    dense_values: Values
    tables: dict[str, tuple[Ids, Values]]
