"""Sends a dense gradient in the order of its rows, while it is computed (journal/worker-tiles.md).

The next forward pass needs the first layers first, so they get the longest time for their exchange.
"""

import itertools
import math
from collections.abc import Callable, Mapping

import numpy as np
from torch import Tensor

from ltps.exchange.worker.gradient import DenseViews
from ltps.tensors.dense_tiles import list_dense_tiles
from ltps.tensors.layout import DENSE_WIDTH, Ids, Layout, Values
from ltps.torch.model.overlap.products import WeightProduct

MIN_TILE_ROW_COUNT = 128
"""Of a weight. Each tile reads the layer's whole input, so a smaller one multiplies slowly."""

PushViews = Callable[[DenseViews], bool]


class TileSender:
    def __init__(self, parameters: Mapping[str, Tensor], layout: Layout) -> None:
        bounds = np.array([rows.stop for rows in list_dense_tiles(layout)])
        self._first_rows: dict[Tensor, int] = {
            parameters[item.name]: layout.dense_rows[item.name].start
            for item in layout.model.parameters
            if not item.is_table and item.group_index is not None
        }
        """Of the trained parameters. A tile leaves without the gradient of any other."""
        self._tiles = {
            item: _divide_rows(item.shape[0], item.shape[1], bounds - row)
            for item, row in self._first_rows.items()
            if item.ndim == 2
        }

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
        products.sort(key=lambda item: -first_rows.get(item.weight, math.inf))
        while products:
            product = products.pop()
            weight = product.weight
            # Autograd accumulates, and shows an untrained weight's gradient to `ParameterAudit`.
            if weight in self._tiles and weight.grad is None and product.has_tiles:
                for rows in self._tiles[weight]:
                    first_row = first_rows[weight] + rows.start * weight.shape[1] // DENSE_WIDTH
                    push_parts([(first_row, product.compute_tile(rows))])
            else:
                product.backpropagate()
                if weight in first_rows and weight.grad is not None:
                    push_parts([(first_rows[weight], weight.grad)])


def _divide_rows(row_count: int, width: int, bounds: Ids) -> list[slice]:
    """Cut a weight soon after each of the exchange's `bounds`, which are relative dense rows.

    Each tile begins at a dense row.
    """
    alignment, cuts = DENSE_WIDTH // math.gcd(width, DENSE_WIDTH), [0]
    for bound in bounds[(bounds > 0) & (bounds * DENSE_WIDTH < row_count * width)].tolist():
        cut = alignment * -(-bound * DENSE_WIDTH // (width * alignment))
        if cut < row_count and (len(cuts) == 1 or cut - cuts[-1] >= MIN_TILE_ROW_COUNT):
            cuts.append(cut)
    return list(itertools.starmap(slice, itertools.pairwise([*cuts, row_count])))


def _pad_to_rows(gradient: Tensor) -> Values:
    values = gradient.detach().to_dense().reshape(-1).float().contiguous().numpy()
    if remainder := -len(values) % DENSE_WIDTH:
        values = np.concatenate([values, np.zeros(remainder, np.float32)])
    return values.reshape(-1, DENSE_WIDTH)
