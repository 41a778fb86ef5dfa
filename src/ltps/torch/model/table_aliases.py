"""Tensors that share a table's initial storage. In PyTorch they would follow its training."""

import gc
import inspect
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from ltps.tensors.model import ModelSpec
from ltps.torch.model.dense_parameters import has_alias
from ltps.torch.model.remote_table import METADATA_FUNCTIONS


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


def get_trained_tables(model: nn.Module, spec: ModelSpec) -> dict[str, Tensor]:
    return {
        item.name: model.get_parameter(item.name)
        for item in spec.parameters
        if item.is_table and item.group_index is not None
    }


def refuse_numpy_views(weights: dict[str, Tensor]) -> None:
    """Unlike a tensor, the result of `weight.detach().numpy()` cannot be made to raise later."""
    names = {item.untyped_storage(): name for name, item in weights.items() if has_alias(item)}
    for array in _generate_arrays() if names else ():
        base: object = array
        while isinstance(base, np.ndarray):
            base = base.base
        if isinstance(base, Tensor) and (name := names.get(base.untyped_storage())):
            raise ValueError(
                f"a NumPy array shares the memory of {name!r}, which moves to the shards, so it "
                "would keep the initial rows; copy() the array, or delete it before the Trainer"
            )


def _generate_arrays() -> Iterator[np.ndarray]:
    """The collector tracks no array, running frame, or dict or tuple of only untracked values."""
    values, frame = gc.get_referents(*gc.get_objects()), inspect.currentframe()
    while frame and (frame := frame.f_back):
        values += frame.f_locals.values()
    for value in values:
        if type(value) is np.ndarray:
            yield value
        elif type(value) in (dict, tuple) and not gc.is_tracked(value):
            values += value.values() if type(value) is dict else value
