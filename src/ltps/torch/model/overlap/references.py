"""Finds the parameters that a script can read without asking a module or an optimizer for them.

Native code reads a tensor without any hook, so only a count of its references excludes a reader.
"""

import gc
import sys
import weakref
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch.autograd.graph import get_gradient_edge
from torch.optim import Optimizer

from ltps.torch.model.dense_parameters import has_alias

_CONTAINER_TYPES = (dict, list, set, frozenset, tuple)


class ReferenceCounter:
    def __init__(self, owner: object, model: nn.Module, guarded_lists: list[Any]) -> None:
        """References from the private objects of `owner` and from `guarded_lists` are harmless."""
        self._owner = owner
        self._registries = [vars(module)["_parameters"] for module in model.modules()]
        self._guarded_lists = guarded_lists
        self._holders: list[object] = []
        """The private objects that refer to a parameter or to a registry."""
        self._call_count = 0

    def find_exposed_names(self, parameters: Mapping[str, Tensor]) -> set[str]:
        """Return those of `parameters` that have any other reference, or whose storage has one.

        The mapping itself is private.
        """
        self._call_count += 1
        names = self._compare_counts(parameters)
        # A holder that is not yet known makes a parameter look exposed, which is safe.
        if names and self._call_count.bit_count() == 1:
            ids = {*map(id, parameters.values()), *map(id, self._registries)}
            self._holders.clear()  # Its references would count as the script's.
            self._holders = [
                item for item in _find_holders(self._owner, ids) if item is not parameters
            ]
            names = self._compare_counts(parameters)
        return names

    def _compare_counts(self, parameters: Mapping[str, Tensor]) -> set[str]:
        # The counts of a new module's objects are the baseline of this version of PyTorch.
        blank = {flag: nn.Parameter(torch.zeros(1), flag) for flag in (False, True)}
        registries = [*self._registries, vars(blank_module := nn.Module())["_parameters"]]
        blank_module.weight, blank_module.bias = blank.values()
        tensors = [*parameters.values(), *blank.values()]
        holders = [*self._holders, *self._guarded_lists, *registries]
        holders += parameters, self._registries, blank
        # While a gradient's accumulator exists, it is one user, whichever graphs refer to it.
        accumulators = [get_gradient_edge(item).node for item in tensors if item.requires_grad]
        known_counts = Counter(map(id, gc.get_referents(*holders)))
        counts = _count_other_references(registries, known_counts)
        exposed_ids = {
            id(item)
            for registry, count in zip(registries, counts, strict=True)
            if count != counts[-1]
            for item in registry.values()
        }
        counts = _count_other_references(tensors, known_counts)
        users = [
            (count, item._use_count(), weakref.getweakrefcount(item), has_alias(item))  # type: ignore[attr-defined]
            for item, count in zip(tensors, counts, strict=True)
        ]
        del accumulators
        return {
            name
            for (name, item), actual in zip(parameters.items(), users, strict=False)
            if id(item) in exposed_ids or actual != users[len(parameters) + item.requires_grad]
        }


def _count_other_references(items: Iterable[object], known_counts: Counter[int]) -> list[int]:
    """Each result includes the same number of references from this call."""
    return [sys.getrefcount(item) - known_counts[id(item)] for item in items]


def _find_holders(owner: object, target_ids: Collection[int]) -> list[object]:
    """Return the private objects of `owner` that refer to a target.

    A container is private once all its references have been found, so the script has none.
    """
    holders: dict[int, object] = {}
    stack, visited_ids, counts = [owner], {id(owner)}, Counter[int]()
    while stack:
        holder = stack.pop()
        items = [*{id(item): item for item in _count_referents(holder, counts)}.values(), []]
        *other_counts, baseline = _count_other_references(items, counts)
        for item, other_count in zip(items, other_counts, strict=False):
            if id(item) in target_ids:
                holders[id(holder)] = holder
            elif id(item) not in visited_ids and (
                other_count == baseline if type(item) in _CONTAINER_TYPES else _is_private(item)
            ):
                visited_ids.add(id(item))
                stack.append(item)
        item = None
    return list(holders.values())


def _count_referents(holder: object, counts: Counter[int]) -> list[object]:
    referents = list(filter(gc.is_tracked, gc.get_referents(holder)))
    counts.update(map(id, referents))
    return referents


def _is_private(item: object) -> bool:
    is_public = issubclass(type(item), (nn.Module, Optimizer, Tensor, list, ReferenceCounter))
    return not is_public and str(type(item).__module__).startswith("ltps.torch.")
