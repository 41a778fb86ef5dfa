"""Dense parameters as views of the worker's snapshot, and the packing of their gradients."""

import itertools

import numpy as np
import torch
from torch import Tensor

from ltps.tensors.layout import DENSE_WIDTH, Ids, Layout, Values
from ltps.tensors.memory import libc

MIN_VIEW_ROW_COUNT = 4096
"""A smaller gradient costs less to copy than to encode with calls of its own."""
_MIN_TRIM_BYTES = 16 << 20
"""A smaller model gains more from keeping the heap whose page faults the launcher has taken."""
_TRIMMED_STEP_COUNT = 2


class DenseParameters:
    def __init__(self, parameters: dict[str, Tensor], layout: Layout, snapshot: Values) -> None:
        """Make `parameters` views of `snapshot`, so that a pull needs no copy into the model."""
        self._parameters = parameters
        self._rows = layout.dense_rows
        for name, parameter in parameters.items():
            values = torch.from_numpy(snapshot[self._rows[name].start :]).flatten()
            parameter.data = values[: parameter.numel()].view(parameter.shape)
        self._may_trim = snapshot.nbytes >= _MIN_TRIM_BYTES and hasattr(libc, "malloc_trim")
        self._gradient_count = 0
        self._identities = [_get_identity(parameter) for parameter in parameters.values()]
        self._arrange_views({})

    def trim_heap(self) -> None:
        """Release the storage that the initial parameters and the first gradients have left.

        Long-lived objects separate its pieces, and an aligned tensor does not fit one of its size.
        """
        if self._may_trim and self._gradient_count <= _TRIMMED_STEP_COUNT:
            libc.malloc_trim(0)

    def check_unmodified(self) -> None:
        for (name, parameter), identity in zip(
            self._parameters.items(), self._identities, strict=True
        ):
            if _get_identity(parameter) != identity:
                raise RuntimeError(
                    f"parameter {name!r} was modified on the worker; only the shards' optimizers "
                    "can change it"
                )

    def pack_gradients(self) -> tuple[Ids, Values, list[tuple[int, Values]]]:
        """Return the `dense_rows`, `dense_values` and `dense_views` of a `Gradient`."""
        self._gradient_count += 1
        views, packed_gradients = [], {}
        for name, parameter in self._parameters.items():
            if parameter.grad is None:
                continue
            gradient, rows = parameter.grad.detach().to_dense(), self._rows[name]
            if len(rows) >= MIN_VIEW_ROW_COUNT:
                row_count, flat = gradient.numel() // DENSE_WIDTH, gradient.contiguous().view(-1)
                values = flat[: row_count * DENSE_WIDTH].float().numpy()
                views.append((rows.start, values.reshape(row_count, DENSE_WIDTH)))
                gradient, rows = flat[values.size :], rows[row_count:]
            if rows:
                packed_gradients[rows] = gradient
        if packed_gradients.keys() != self._packed_views.keys():
            self._arrange_views(packed_gradients)
        for rows, gradient in packed_gradients.items():
            self._packed_views[rows].copy_(gradient)
        return self._packed_rows, self._packed_values, views

    def _arrange_views(self, gradients: dict[range, Tensor]) -> None:
        self._packed_rows: Ids = np.fromiter(itertools.chain(*gradients), np.int64)
        self._packed_values = np.zeros((len(self._packed_rows), DENSE_WIDTH), np.float32)
        self._packed_views: dict[range, Tensor] = {}
        remaining = torch.from_numpy(self._packed_values).flatten()
        for rows, gradient in gradients.items():
            self._packed_views[rows] = remaining[: gradient.numel()].view(gradient.shape)
            remaining = remaining[len(rows) * DENSE_WIDTH :]


def _get_identity(parameter: Tensor) -> tuple[int, int]:
    """Return the storage address and autograd's counter of in-place operations."""
    return parameter.data_ptr(), parameter._version
