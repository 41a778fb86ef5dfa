"""What a script does to `parameter.grad` between the backward pass and `trainer.step()`.

Under DistributedDataParallel that code gets the averaged gradient. Here it gets this worker's, so
an edit has the same effect only if it is affine and does not depend on the gradient's values.
`clip_grad_norm_` is handed to the shards, and any other edit is refused.
"""

import contextlib
import functools
import math
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from ltps.torch.model.clipped_gradients import ClippedGradients

_IGNORED_NAMES = {
    *("data_ptr", "dim", "element_size", "hash", "indices", "is_coalesced", "is_contiguous", "len"),
    *("dense_dim", "sparse_dim", "is_complex", "is_floating_point", "coalesced"),
    *("nnz", "numel", "size", "stride"),
    *("isfinite", "isinf", "isnan"),  # The Trainer would discard a non-finite gradient anyway.
}
_LINEAR_NAMES = {
    *("get", "set", "getitem", "setitem", "clone", "coalesce", "contiguous", "copy", "detach"),
    *("flatten", "narrow", "reshape", "squeeze", "t", "to", "to_dense", "transpose", "unsqueeze"),
    *("values", "view", "view_as", "requires_grad", "sparse_coo_tensor", "cat", "stack"),
    *("cpu", "double", "float", "expand", "expand_as", "permute", "select", "chunk", "split"),
    *("add", "iadd", "radd", "sub", "isub", "rsub", "neg", "mean", "sum", "nan_to_num"),
    *("fill", "fill_diagonal", "index_fill", "index_put", "masked_fill", "tril", "triu", "where"),
}
_PRODUCT_NAMES = {"mul", "imul", "rmul", "matmul", "rmatmul", "mm"}
_QUOTIENT_NAMES = {"div", "idiv", "truediv", "itruediv", "true_divide"}

_monitor: "GradientMonitor | None" = None


class GradientMonitor:
    """Watches the trained parameters in `names`, until `close` or the next instance."""

    def __init__(
        self,
        names: Mapping[Tensor, str],
        worker_count: int,
        clip_gradient_norm: Callable[[float, float, list[Tensor]], Tensor],
        cancel_clipping: Callable[[], None],
        backward_parameters: Iterable[Tensor] = (),
    ) -> None:
        global _monitor
        self.names, self.ids = names, set(map(id, names))
        self.backward_ids = set(map(id, backward_parameters))
        """PyTorch updates these in the backward pass, after which they have no gradient."""
        self.is_averaged = worker_count > 1
        self.clip_gradient_norm = clip_gradient_norm
        self.clipped: ClippedGradients | None = None
        self.clipped_ids: set[int] | None = None
        """Of the parameters that this step has passed to `clip_grad_norm_`."""
        self._cancel_clipping = cancel_clipping
        self.nonlinear_name: str | None = None
        """The first function that was not linear in a gradient, since gradients were cleared."""
        self.storages: set[torch.UntypedStorage] = set()
        """Of the gradients that the script has read in this step."""
        _install_wrappers()
        _monitor = self

    def close(self) -> None:
        global _monitor
        _monitor = None

    def reset_step(self) -> None:
        self.nonlinear_name = self.clipped = self.clipped_ids = None
        self.storages.clear()

    def record_discard(self) -> None:
        """Call this after the script has cleared a gradient."""
        self.nonlinear_name = None
        if self.clipped and self.clipped.are_discarded():
            self.clipped = self.clipped_ids = None
            self._cancel_clipping()

    def check_edit(self) -> None:
        if self.nonlinear_name:
            raise RuntimeError(
                f"the script changes a gradient with or after {self.nonlinear_name}(), which gets "
                "this worker's gradient instead of the average. Clip with "
                "trainer.clip_gradient_norm(), scale gradients before reading their values, or "
                "change each worker's gradient in parameter.register_hook()"
            )


@contextlib.contextmanager
def suspend_monitor() -> Iterator[None]:
    """For a block in which the parameters have the averaged gradient."""
    global _monitor
    monitor, _monitor = _monitor, None
    try:
        yield
    finally:
        _monitor = monitor


class _WorkerGradient(Tensor):
    """The class of a gradient that the script has read, and of its linear functions."""

    @classmethod
    @torch.compiler.disable
    def __torch_function__(
        cls, function: Any, types: Any, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        name = function.__name__.partition(".")[0].strip("_").removeprefix("foreach_")
        arguments = [_list_tensors(argument, cls) for argument in (*args, kwargs)]
        tensors = [tensor for items in arguments for tensor in items]
        storages = _monitor.storages if _monitor else ()
        _set_classes(tensors, Tensor)
        try:
            versions = [(item, item._version) for item in tensors if _get_storage(item) in storages]
            result = function(*args, **kwargs or {})
            is_edit = any(name == "set" or item._version != version for item, version in versions)
        finally:
            _set_classes(tensors, cls)
        is_ignored = name in _IGNORED_NAMES or name.startswith("new_") or name.endswith("_like")
        if _monitor is None or is_ignored or _is_compiling():
            return result
        if name == "zero":
            if is_edit:
                _monitor.record_discard()
        elif (
            (name in _LINEAR_NAMES and function is not Tensor.__float__)
            or (name in _PRODUCT_NAMES and sum(map(bool, arguments)) == 1)
            or (name in _QUOTIENT_NAMES and not any(arguments[1:]))
        ):
            _set_classes(_list_tensors(args[0] if name == "setitem" else result, Tensor), cls)
        else:
            _monitor.nonlinear_name = _monitor.nonlinear_name or function.__name__
        if is_edit:
            _monitor.check_edit()
        if versions and isinstance(result, np.ndarray) and _is_script_call(depth=2):
            result.flags.writeable = False  # NumPy's writes would not be seen.
        return result


def _is_compiling() -> bool:
    """Return whether the caller is `torch.compile`, which inspects tensors and their classes."""
    return torch._guards.CompileContext.try_get() is not None


def _list_tensors(value: Any, tensor_class: type[Tensor]) -> list[Tensor]:
    return [item for item in tree_leaves(value) if type(item) is tensor_class]


def _set_classes(tensors: Iterable[Tensor], tensor_class: type[Tensor]) -> None:
    for tensor in tensors:
        tensor.__class__ = tensor_class


def _get_storage(tensor: Tensor) -> torch.UntypedStorage:
    return (tensor._values() if tensor.is_sparse else tensor).untyped_storage()


def monitor_gradient_property(original: Any) -> property:
    """Wrap the descriptor of a Parameter class's `grad`."""

    @torch.compiler.disable
    def get_gradient(parameter: Tensor) -> Tensor | None:
        gradient = original.__get__(parameter)
        if type(gradient) not in (Tensor, _WorkerGradient) or _is_compiling():
            return gradient
        _set_classes([gradient], Tensor)
        monitor = _find_monitor(parameter)
        if monitor and (monitor.is_averaged or monitor.nonlinear_name or monitor.clipped):
            monitor.storages.add(_get_storage(gradient))
            _set_classes([gradient], _WorkerGradient)
        return gradient

    @torch.compiler.disable
    def set_gradient(parameter: Tensor, gradient: Tensor | None) -> None:
        if (monitor := _find_monitor(parameter)) and gradient is not None:
            monitor.check_edit()
        original.__set__(parameter, gradient)
        if monitor and gradient is None:
            monitor.record_discard()

    return property(get_gradient, set_gradient, lambda parameter: original.__set__(parameter, None))


def _find_monitor(parameter: Tensor) -> GradientMonitor | None:
    is_monitored = _monitor and id(parameter) in _monitor.ids and _is_script_call(depth=3)
    return _monitor if is_monitored else None


def _is_script_call(depth: int) -> bool:
    """Return whether DistributedDataParallel would give the average to the code `depth` frames up.

    `torch.compiler.disable` adds one frame.
    """
    module = sys._getframe(depth + 1).f_globals.get("__name__", "")
    return not module.startswith("ltps.") and torch._C._current_graph_task_id() < 0


@functools.cache
def _install_wrappers() -> None:
    nn.Parameter.grad = monitor_gradient_property(Tensor.grad)  # type: ignore[assignment]
    # The script may have imported the function by name, so replace what its decorator calls.
    decorated: Any = nn.utils.clip_grad_norm_
    for cell in decorated.__closure__ or ():
        if cell.cell_contents is decorated.__wrapped__:
            cell.cell_contents = functools.partial(_clip_gradient_norm, cell.cell_contents)


@torch.compiler.disable
def _clip_gradient_norm(
    clip_locally: Callable[..., Tensor],
    parameters: Tensor | Iterable[Tensor],
    max_norm: float,
    norm_type: float = 2.0,
    error_if_nonfinite: bool = False,
    foreach: bool | None = None,
) -> Tensor:
    """Replaces `clip_grad_norm_`."""
    parameters = [parameters] if isinstance(parameters, Tensor) else list(parameters)
    if monitor := _monitor:
        parameters = [item for item in parameters if id(item) not in monitor.backward_ids]
    ids = set(map(id, parameters))
    gradients = [item.grad for item in parameters if item.grad is not None]
    has_tables = any(gradient.is_sparse for gradient in gradients)  # PyTorch cannot clip them.
    if not (monitor and ids & monitor.ids and (monitor.is_averaged or has_tables)):
        return clip_locally(parameters, max_norm, norm_type, error_if_nonfinite, foreach)
    others = (item for item in monitor.names if id(item) not in ids)
    if max_norm == math.inf and any(item.grad is not None for item in others):
        # The idiom for logging norms, of which the shards compute one per step.
        values = [item.coalesce().values() if item.is_sparse else item for item in gradients]
        return nn.utils.get_total_norm(values, norm_type, error_if_nonfinite, foreach)
    if monitor.nonlinear_name == "clip_grad_norm_":
        raise RuntimeError("call clip_grad_norm_ once per step, after the last backward pass")
    norm = monitor.clip_gradient_norm(max_norm, norm_type, parameters)
    if error_if_nonfinite and not norm.isfinite():
        raise RuntimeError(f"error_if_nonfinite=True, and the gradient's norm is {float(norm)}")
    if max_norm < math.inf:
        monitor.nonlinear_name, monitor.clipped_ids = "clip_grad_norm_", ids
    return norm
