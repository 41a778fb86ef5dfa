"""Lookups of nested tensors of ids, whose own dispatch would bypass that of a RemoteWeight."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from ltps.torch.model.remote_table import RemoteWeight


class _NestedLookupMode(TorchFunctionMode):
    def __torch_function__(
        self, function: Any, types: Any, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        is_lookup = function in (functional.embedding, functional.embedding_bag)
        if not (is_lookup and isinstance(args[1], RemoteWeight) and args[0].is_nested):
            return function(*args, **kwargs or {})
        ids, weight = args[0].contiguous(), args[1]
        if function is functional.embedding:
            rows = function(ids.values(), weight, **kwargs)
            return torch.nested.nested_tensor_from_jagged(rows, ids.offsets())
        options = kwargs | {"offsets": ids.offsets(), "include_last_offset": True}
        if (sample_weights := kwargs["per_sample_weights"]) is not None:
            options["per_sample_weights"] = sample_weights.contiguous().values()
        return function(ids.values(), weight, **options)


def support_nested_ids(forward: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap the `forward` method of a table's module."""

    @functools.wraps(forward)
    def run_forward(*args: Any, **kwargs: Any) -> Any:
        if not any(getattr(item, "is_nested", False) for item in (*args, *kwargs.values())):
            return forward(*args, **kwargs)
        with _NestedLookupMode():
            return forward(*args, **kwargs)

    return run_forward
