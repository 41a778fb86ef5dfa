"""Dense parameters as views of the worker's snapshot, and the packing of their gradients."""

import contextlib
import functools
import itertools
import sys
from collections.abc import Iterator

import numpy as np
import torch
from torch import Tensor

from ltps.exchange.worker.gradient import DenseViews
from ltps.tensors.layout import DENSE_WIDTH, Ids, Layout, Values
from ltps.tensors.memory import libc
from ltps.torch.model.checksum import compute_checksums

MIN_VIEW_ROW_COUNT = 4096
"""A smaller gradient costs less to copy than to send with calls of its own."""
_MIN_TRIM_BYTES = 16 << 20
"""A smaller model gains more from keeping the heap whose page faults the launcher has taken."""
_TRIMMED_STEP_COUNT = 2


class DenseParameters:
    def __init__(
        self,
        parameters: dict[str, Tensor],
        layout: Layout,
        snapshot: Values,
        released_bytes: int,
    ) -> None:
        """Make `parameters` views of `snapshot`, so that a pull needs no copy into the model.

        One whose storage the script also holds, as in an earlier `state_dict()`, gets copies.
        """
        self._parameters = parameters
        self._names = {parameter: name for name, parameter in parameters.items()}
        self._rows = layout.dense_rows
        self._copied_values: dict[str, Tensor] = {}
        for name, parameter in parameters.items():
            values = snapshot[self._rows[name].start :].reshape(-1)[: parameter.numel()]
            view = torch.from_numpy(values).view(parameter.shape)
            if has_alias(parameter):
                self._copied_values[name] = view
            else:
                parameter.data = view
        self._snapshot = snapshot
        self._indices = {name: index for index, name in enumerate(parameters)}
        starts = [self._rows[name].start for name in parameters]
        self._bounds = DENSE_WIDTH * np.array([*starts, len(snapshot)], np.int64)
        is_large = max(snapshot.nbytes, released_bytes) >= _MIN_TRIM_BYTES
        self._may_trim = is_large and hasattr(libc, "malloc_trim")
        self._gradient_count = 0
        self._views = [describe_view(parameter) for parameter in parameters.values()]
        self._versions = [parameter._version for parameter in parameters.values()]
        self.record_published_values()
        self._arrange_views({})

    def trim_heap(self) -> None:
        """Release the storage that the initial parameters and the first gradients have left.

        Long-lived objects separate its pieces, and an aligned tensor does not fit one of its size.
        """
        if self._may_trim and self._gradient_count <= _TRIMMED_STEP_COUNT:
            libc.malloc_trim(0)

    def record_published_values(self, is_pending: bool = False) -> None:
        """Call this whenever the worker's node may have written the snapshot.

        If `is_pending`, `record_parameter` must follow for each, before any other method.
        """
        self._deferred_values: Values | None = None
        self._earlier_checksums: list[np.ndarray] = []
        """Of the versions before idle steps, of which the script may restore a copy."""
        if is_pending:
            self._checksums = np.zeros(len(self._parameters), np.uint64)
            return
        self._checksums = compute_checksums(self._snapshot, self._bounds)
        for name, values in self._copied_values.items():
            self._parameters[name].data.copy_(values)

    def record_parameter(self, name: str) -> None:
        index = self._indices[name]
        self._checksums[index] = compute_checksums(self._snapshot, self._bounds[index:][:2])[0]
        if name in self._copied_values:
            with torch._C.DisableTorchFunctionSubclass():
                self._parameters[name].data.copy_(self._copied_values[name])

    @contextlib.contextmanager
    def keep_swapped_values(self) -> Iterator[None]:
        """If the script has swapped in other weights, defer the version that this block gets."""
        checksums, earlier_checksums = self._checksums, self._earlier_checksums
        is_equal = (compute_checksums(self._snapshot, self._bounds) == checksums).all()
        if is_equal and all(map(self._is_copy_equal, self._copied_values)):
            yield
            earlier_checksums.append(checksums)
            self._deferred_values = self._snapshot.copy()
            self._earlier_checksums = earlier_checksums
            return
        values = self._snapshot.copy()
        copies = {name: self._parameters[name].data.clone() for name in self._copied_values}
        yield
        self._deferred_values, self._checksums = self._snapshot.copy(), checksums
        self._snapshot[:], self._earlier_checksums = values, earlier_checksums
        for name, tensor in copies.items():
            self._parameters[name].data.copy_(tensor)

    def has_earlier_version(self) -> bool:
        """Return whether the script has restored a copy from before its idle steps."""
        if self._deferred_values is None:
            return False
        checksums = compute_checksums(self._snapshot, self._bounds)
        if (checksums == compute_checksums(self._deferred_values, self._bounds)).all():
            return False
        published = self._checksums, *self._earlier_checksums
        return any((checksums == item).all() for item in published)

    def load_deferred_values(self) -> None:
        if self._deferred_values is not None:
            self.check_unmodified(is_final=True)
            self._snapshot[:] = self._deferred_values
            self.record_published_values()

    def check_unmodified(self, is_final: bool) -> None:
        """Refuse parameters that differ from the published ones.

        Unless `is_final`, also refuse an in-place operation without an effect so far, such as a
        clamp, which would otherwise stop the job many steps later.
        """
        checksums = compute_checksums(self._snapshot, self._bounds)
        matches = checksums == self._checksums
        for earlier in self._earlier_checksums:
            matches |= checksums == earlier
        is_equal = matches.tolist()
        for index, (name, parameter) in enumerate(self._parameters.items()):
            if not (
                is_equal[index]
                and describe_view(parameter) == self._views[index]
                and (name not in self._copied_values or self._is_copy_equal(name))
                and (is_final or parameter._version == self._versions[index])
            ):
                raise create_modification_error(name)

    def has_other_values(self) -> bool:
        """Return whether the script has swapped in values that the shards did not publish."""
        try:
            self.check_unmodified(is_final=True)
        except RuntimeError:
            return True
        return False

    def _is_copy_equal(self, name: str) -> bool:
        actual, expected = self._parameters[name].data, self._copied_values[name]
        return actual.view(torch.int32).equal(expected.view(torch.int32))

    def pack_gradients(self, has_pushed_tiles: bool) -> tuple[Ids, Values, DenseViews]:
        """Return the `dense_rows`, `dense_values` and `dense_views` of a `Gradient`.

        They are empty if `has_pushed_tiles`.
        """
        self._gradient_count += 1
        views, packed_gradients = [], {}
        for name, parameter in self._parameters.items():
            if has_pushed_tiles or (gradient := parameter.grad) is None:
                continue
            gradient, rows = gradient.detach().to_dense(), self._rows[name]
            if len(rows) >= MIN_VIEW_ROW_COUNT:
                views.append((rows.start, _view_rows(gradient)))
                row_count = gradient.numel() // DENSE_WIDTH
                if rows := rows[row_count:]:
                    gradient = gradient.reshape(-1)[row_count * DENSE_WIDTH :]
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


def create_modification_error(name: str) -> RuntimeError:
    return RuntimeError(
        f"parameter {name!r} was modified on the worker; only the shards' optimizers can change "
        "it. Use torch.nn.utils.parametrize for a constraint, keep a moving average in a buffer "
        "or in `state`, and undo a temporary change with parameter.data.copy_()"
    )


def _view_rows(gradient: Tensor) -> Values:
    values = gradient.detach().to_dense().contiguous().view(-1).float().numpy()
    return values[: len(values) - len(values) % DENSE_WIDTH].reshape(-1, DENSE_WIDTH)


def has_alias(parameter: Tensor) -> bool:
    """Return whether anything else refers to its storage. A placeholder has stride 0."""
    return _count_storage_users(parameter) != _count_sole_user() and all(parameter.stride())


def _count_storage_users(tensor: Tensor) -> tuple[int, int]:
    storage = tensor.untyped_storage()
    return torch._C._storage_Use_Count(storage._cdata), sys.getrefcount(storage)


@functools.cache
def _count_sole_user() -> tuple[int, int]:
    return _count_storage_users(torch.empty(1, device="cpu"))


def describe_view(parameter: Tensor) -> tuple[object, ...]:
    return parameter.data_ptr(), parameter.dtype, parameter.shape, parameter.stride()
