"""Embeddings with `sparse=False`: TorchRec's become tables, and other large ones are reported."""

import functools
import math
from collections.abc import Iterator
from typing import Any

from torch import Tensor, nn

from ltps.tensors.model import GroupSpec, Initializer, ModelSpec, ParameterSpec
from ltps.tensors.optimizers import find_restriction
from ltps.torch.dynamic_embedding import DynamicModule
from ltps.torch.initializers import uniform_initializer
from ltps.torch.model.module_names import get_owner
from ltps.torch.model.table_gradient import has_gradient_hooks

_TORCHREC_COLLECTIONS = {
    "EmbeddingBagCollection": ("embedding_bags", "embedding_bag_configs"),
    "EmbeddingCollection": ("embeddings", "embedding_configs"),
}
"""By class name, so that TorchRec is no dependency: the lookup modules and their configurations."""
_MIN_REPORTED_VALUE_COUNT = 500_000
_MIN_EMBEDDING_ROW_COUNT = 20_000
"""A matrix outside `torch.nn`'s modules with this many rows is taken for an embedding."""


def find_torchrec_tables(model: nn.Module) -> dict[Tensor, Initializer | None]:
    """Return the weights of unsharded collections, each with TorchRec's uniform initializer."""
    return {
        lookups[config.name].weight: _convert_initializer(config.init_fn)
        for lookups, configs in _iterate_collections(model)
        for config in configs
    }


def find_table_candidates(model: nn.Module) -> set[Tensor]:
    """Return the weights that become tables if their optimizer supports that."""
    lookups = (item for item in model.modules() if getattr(item, "sparse", None) is True)
    dynamic = (item for item in model.modules() if isinstance(item, DynamicModule))
    return {weight for item in (*lookups, *dynamic) for weight in item.parameters(False)} | {
        weight for weight in find_torchrec_tables(model) if not has_gradient_hooks(weight)
    }


def describe_large_embeddings(model: nn.Module, spec: ModelSpec) -> list[str]:
    """Return a warning for each large embedding that is exchanged whole."""
    dense = [parameter for parameter in spec.parameters if not parameter.is_table]
    total_count = sum(math.prod(parameter.shape) for parameter in dense)
    warnings = []
    for parameter in dense:
        value_count = math.prod(parameter.shape)
        if len(parameter.shape) != 2 or value_count < _MIN_REPORTED_VALUE_COUNT:
            continue
        group = None if parameter.group_index is None else spec.groups[parameter.group_index]
        if advice := _get_advice(model, parameter, group):
            warnings.append(
                f"embedding {parameter.name!r} ({parameter.shape[0]:,} x {parameter.shape[1]}) is "
                f"exchanged whole: {value_count / 1e6:,.1f} MB (E4M3) to {value_count * 4e-6:,.1f} "
                f"MB (fp32) per worker, step and direction, which is "
                f"{value_count / total_count:.0%} of the dense traffic. {advice}"
            )
    return warnings


def _get_advice(model: nn.Module, parameter: ParameterSpec, group: GroupSpec | None) -> str | None:
    """Return how `parameter` can become a table, or None if it is no embedding."""
    names = (parameter.name, *parameter.aliases)
    owners = [get_owner(model, name) for name in names]
    lookup_count = sum(isinstance(owner, nn.Embedding | nn.EmbeddingBag) for owner in owners)
    if not lookup_count:
        if isinstance(owners[0], nn.Linear) or parameter.shape[0] < _MIN_EMBEDDING_ROW_COUNT:
            return None
        return "If a batch uses few of its rows, use nn.Embedding(sparse=True)."
    if lookup_count < len(owners):
        return "It is tied to another kind of module, which uses all of its rows."
    if group and (restriction := find_restriction(group, is_table=True)):
        return f"A table (sparse=True) cannot have its optimizer {group.name}: {restriction}."
    if has_gradient_hooks(model.get_parameter(parameter.name)):
        return "Its gradient hooks expect a dense gradient; move them to the lookup's output."
    return "With sparse=True, only the rows of each batch are exchanged."


def _iterate_collections(model: nn.Module) -> Iterator[tuple[Any, Any]]:
    for module in model.modules():
        for base in type(module).__mro__:
            if base.__module__.startswith("torchrec.") and base.__name__ in _TORCHREC_COLLECTIONS:
                lookups, get_configs = _TORCHREC_COLLECTIONS[base.__name__]
                yield getattr(module, lookups), getattr(module, get_configs)()


def _convert_initializer(function: Any) -> Initializer | None:
    if isinstance(function, functools.partial) and function.func is nn.init.uniform_:
        return uniform_initializer(function.keywords.get("a", 0), function.keywords.get("b", 1))
    return None
