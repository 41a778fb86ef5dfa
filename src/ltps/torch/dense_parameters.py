"""Dense parameters as views of the worker's snapshot, and the packing of their gradients."""

import numpy as np
import torch
from torch import Tensor

from ltps.tensors.layout import DENSE_WIDTH, Ids, Layout, Values
from ltps.tensors.memory import libc


class DenseParameters:
    def __init__(self, parameters: dict[str, Tensor], layout: Layout, snapshot: Values) -> None:
        """Make `parameters` views of `snapshot`, so that a pull needs no copy into the model."""
        self._parameters = parameters
        self._rows = layout.dense_rows
        for name, parameter in parameters.items():
            values = torch.from_numpy(snapshot[self._rows[name].start :]).flatten()
            parameter.data = values[: parameter.numel()].view(parameter.shape)
        if hasattr(libc, "malloc_trim"):  # Aligned gradients do not fit the freed storage.
            libc.malloc_trim(0)
        self._identities = [_get_identity(parameter) for parameter in parameters.values()]
        self._packed_values = np.empty_like(snapshot)
        self._packed_rows: Ids = np.empty(0, np.int64)
        self._packed_views: dict[str, Tensor] = {}

    def check_unmodified(self) -> None:
        for (name, parameter), identity in zip(
            self._parameters.items(), self._identities, strict=True
        ):
            if _get_identity(parameter) != identity:
                raise RuntimeError(
                    f"parameter {name!r} was modified on the worker; only the shards' optimizers "
                    "can change it"
                )

    def pack_gradients(self) -> tuple[Ids, Values]:
        """Return the rows of the parameters that have a gradient, and the gradient's values."""
        gradients = {
            name: parameter.grad
            for name, parameter in self._parameters.items()
            if parameter.grad is not None
        }
        if gradients.keys() != self._packed_views.keys():
            self._arrange_views(list(gradients))
        for name, gradient in gradients.items():
            self._packed_views[name].copy_(gradient.detach().to_dense())
        return self._packed_rows, self._packed_values[: len(self._packed_rows)]

    def _arrange_views(self, names: list[str]) -> None:
        self._packed_views = {}
        has_gradient = np.zeros(len(self._packed_values), np.bool_)
        remaining = torch.from_numpy(self._packed_values).flatten()
        for name in names:
            parameter, rows = self._parameters[name], self._rows[name]
            has_gradient[rows.start : rows.stop] = True
            self._packed_views[name] = remaining[: parameter.numel()].view(parameter.shape)
            remaining[parameter.numel() : len(rows) * DENSE_WIDTH] = 0
            remaining = remaining[len(rows) * DENSE_WIDTH :]
        self._packed_rows = np.flatnonzero(has_gradient)


def _get_identity(parameter: Tensor) -> tuple[int, int]:
    """Return the storage address and autograd's counter of in-place operations."""
    return parameter.data_ptr(), parameter._version
