"""Tensors that share a table's initial storage. In PyTorch they would follow its training."""

import gc
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves

from ltps.torch.remote_table import METADATA_FUNCTIONS


class _InvalidAlias(Tensor):
    table_name: str

    @classmethod
    def __torch_function__(
        cls, function: Any, types: Any, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        if function in METADATA_FUNCTIONS:
            with torch._C.DisableTorchFunctionSubclass():
                return function(*args, **kwargs or {})
        alias = next(item for item in tree_leaves((args, kwargs)) if isinstance(item, cls))
        raise RuntimeError(
            f"cannot use {alias.table_name!r} through a tensor that shared its memory before the "
            "Trainer: the table is on the shards. For its initial rows, clone() the tensor "
            "first; for its current rows, look them up"
        )


def invalidate_aliases(weights: dict[str, Tensor]) -> None:
    """Make each use of a `weight.data`, a `state_dict()` entry or a pretrained tensor raise."""
    names = {weight.untyped_storage(): name for name, weight in weights.items()}
    for item in gc.get_objects() if names else ():
        is_strided = type(item) is Tensor and item.layout == torch.strided
        if is_strided and (name := names.get(item.untyped_storage())):
            item.__class__, item.table_name = _InvalidAlias, name
