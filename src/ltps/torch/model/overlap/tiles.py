"""Sends a dense gradient in the order of its rows, while it is computed (journal/worker-tiles.md).

The next forward pass needs the first layers first, so they get the longest time for their exchange.
"""

import math
from collections.abc import Callable, Mapping

import numpy as np
from torch import Tensor

from ltps.tensors.layout import DENSE_WIDTH, Layout, Values
from ltps.torch.model.overlap.products import WeightProduct

TILE_VALUE_COUNT = 175_000
MIN_TILE_ROW_COUNT = 128
"""Of a weight. Each tile reads the layer's whole input, so a smaller one multiplies slowly."""

PushViews = Callable[[list[tuple[int, Values]]], bool]


class TileSender:
    def __init__(self, parameters: Mapping[str, Tensor], layout: Layout) -> None:
        self._first_rows = {
            parameters[name]: rows.start for name, rows in layout.dense_rows.items()
        }
        specs = [item for item in layout.model.parameters if item.name in parameters]
        self._trained = {parameters[item.name] for item in specs if item.group_index is not None}

    def send_gradient(self, products: list[WeightProduct], push_views: PushViews) -> None:
        """Compute and release `products`, and push them after all other dense gradients.

        The caller has established that the whole gradient is finite.
        """

        def push_parts(parts: list[tuple[int, Tensor]]) -> None:
            views = [(row, _pad_to_rows(values)) for row, values in parts if values.numel()]
            if views and not push_views(views):
                raise RuntimeError("a dense gradient exceeds the bound that its operands give")

        deferred, first_rows = {item.weight for item in products}, self._first_rows
        others = [item for item in first_rows if item not in deferred]
        push_parts([(first_rows[item], item.grad) for item in others if item.grad is not None])
        products.sort(key=lambda item: -first_rows.get(item.weight, 0))
        while products:
            product = products.pop()
            weight = product.weight
            # Autograd accumulates, and shows an untrained weight's gradient to `ParameterAudit`.
            if weight in self._trained and weight.grad is None and product.has_tiles:
                for rows in _divide_rows(*weight.shape):
                    first_row = first_rows[weight] + rows.start * weight.shape[1] // DENSE_WIDTH
                    push_parts([(first_row, product.compute_tile(rows))])
            else:
                product.backpropagate()
                if weight in first_rows and weight.grad is not None:
                    push_parts([(first_rows[weight], weight.grad)])


def _divide_rows(row_count: int, width: int) -> list[slice]:
    """Return a weight's tiles. Each begins at a row of the dense segment."""
    tile_count = min(round(row_count * width / TILE_VALUE_COUNT), row_count // MIN_TILE_ROW_COUNT)
    alignment = DENSE_WIDTH // math.gcd(width, DENSE_WIDTH)
    step = alignment * math.ceil(row_count / max(tile_count, 1) / alignment)
    return [slice(start, start + step) for start in range(0, row_count, step)]


def _pad_to_rows(gradient: Tensor) -> Values:
    values = gradient.detach().to_dense().reshape(-1).float().contiguous().numpy()
    if remainder := -len(values) % DENSE_WIDTH:
        values = np.concatenate([values, np.zeros(remainder, np.float32)])
    return values.reshape(-1, DENSE_WIDTH)
