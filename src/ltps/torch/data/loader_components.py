"""The state in a loader's datasets and samplers that decides the order of an epoch."""

import contextlib
import inspect
import itertools
import re
import zlib
from typing import Any

import numpy as np
import torch
from torch.utils.data import DataLoader, Dataset, IterableDataset, Sampler, WeightedRandomSampler

from ltps.torch.restore.local_state import Stateful
from ltps.torch.restore.random_state import (
    GLOBAL_GENERATORS,
    GeneratorSet,
    is_generator,
    select_changed,
)

MAX_SHUFFLED_LENGTH = 250_000
"""The order of a longer list would take too much of a worker's state."""
WEIGHTS_SUFFIX = ":weights"
_MAX_GENERATOR_COUNT = 256
_MAX_COMPARED_COMPONENT_COUNT = 16
_CHILD_NAMES = ("dataset", "sampler", "batch_sampler", "collate_fn", "transform")
_LOADING_METHOD_NAMES = ("__getitem__", "__getitems__", "__call__")
_COMPONENT_TYPES = (DataLoader, Dataset, Sampler)
_SCALAR_TYPES = (bool, int, float, str)
_COUNTER_NAME = re.compile("epoch|seed")


def list_components(root: object) -> dict[str, Any]:
    """Return `root` and the loaders, datasets, samplers and transforms that it wraps, by path."""
    components, seen_ids = [("loader", root)], {id(root)}
    for path, component in components:
        for name, value in _get_attributes(component).items():
            is_list = isinstance(value, list | tuple) and (
                name == "datasets" or any(map(_is_component, value[:1]))
            )
            if not (is_list or name in _CHILD_NAMES or _is_component(value)):
                continue
            for index, child in enumerate(value if is_list else [value]):
                if id(child) not in seen_ids:
                    seen_ids.add(id(child))
                    components.append((f"{path}.{name}[{index}]", child))
    return dict(components)


def find_generators(components: dict[str, Any]) -> dict[str, Any]:
    """Return the distinct generators that `components` hold or their code names, by path."""
    generators: dict[int, tuple[str, Any]] = {}
    for path, component in components.items():
        for name, value in _get_attributes(component).items():
            if is_generator(value) and value is not GLOBAL_GENERATORS["torch"]:
                generators.setdefault(id(value), (f"{path}.{name}", value))
    for path, component in components.items():
        for name, value in _list_code_variables(component).items():
            if is_generator(value) and value is not GLOBAL_GENERATORS["torch"]:
                generators.setdefault(id(value), (f"{path}:{name}", value))
    return dict(itertools.islice(generators.values(), _MAX_GENERATOR_COUNT))


def _list_code_variables(component: object) -> dict[str, Any]:
    """Return the global and enclosed variables of the functions that load its samples."""
    methods = [getattr(type(component), name, None) for name in _LOADING_METHOD_NAMES]
    variables: dict[str, Any] = {}
    for function in filter(inspect.isfunction, (component, *methods)):
        with contextlib.suppress(ValueError):  # An enclosed variable has no value yet.
            found = inspect.getclosurevars(function)
            variables |= {**found.globals, **found.nonlocals}
    return variables


class LoaderComponents:
    """Covers generators, and what `__iter__` typically changes: counters and shuffled lists.

    Restoring these spares a replay the earlier epochs. The digest detects whatever they omit.
    """

    def __init__(self, loader: object) -> None:
        components = list_components(loader)
        self.objects = list(components.values())
        self.generators = GeneratorSet(find_generators(components))
        self._attributes: dict[str, tuple[Any, str, Any]] = {
            f"{path}.{name}": (component, name, value if type(value) is int else value.copy())
            for path, component in components.items()
            if _is_iterated(component)
            for name, value in _get_attributes(component).items()
            if _is_tracked(name, value)
        }
        self._samplers = {
            f"{path}{WEIGHTS_SUFFIX}": item
            for path, item in components.items()
            if isinstance(item, WeightedRandomSampler) and len(item.weights) <= MAX_SHUFFLED_LENGTH
        }
        self._owners = dict(itertools.islice(components.items(), _MAX_COMPARED_COMPONENT_COUNT))
        self._unedited_values: dict[str, Any] = {}
        """Of each scalar that the script has set between two reads: its value before that."""
        self._loader_keys: set[str] = set()
        """Of the scalars that a read has changed. They may describe a cache, so none is set."""

    def read_scalars(self) -> dict[str, Any]:
        """Return the numbers and strings among the attributes of the outermost components."""
        return {
            f"{path}.{name}": value
            for path, component in self._owners.items()
            for name, value in list(_get_attributes(component).items())
            if type(value) in _SCALAR_TYPES
        }

    def record_changes(self, previous: dict[str, Any], is_by_script: bool) -> dict[str, Any]:
        """Attribute the changes since `previous` to the script or to a read. Return the scalars."""
        scalars = self.read_scalars()
        for key in select_changed(scalars, previous):
            if not is_by_script:
                self._loader_keys.add(key)
                self._unedited_values.pop(key, None)
            elif key in previous and key not in self._loader_keys:
                self._unedited_values.setdefault(key, previous[key])
        return scalars

    def get_unedited_values(self) -> dict[str, Any]:
        return dict(self._unedited_values)

    def get_script_attributes(self) -> dict[str, Any]:
        """Return the scalars that only the script has set, such as the level of a curriculum."""
        scalars = self.read_scalars() if self._unedited_values else {}
        return {key: value for key, value in scalars.items() if key in self._unedited_values}

    def set_script_attributes(self, values: dict[str, Any]) -> None:
        for key, value in values.items():
            path, _, name = key.rpartition(".")
            attributes = _get_attributes(self._owners.get(path))
            if type(value) in _SCALAR_TYPES and name in attributes:
                self._unedited_values.setdefault(key, attributes[name])
                attributes[name] = value

    def get_attributes(self) -> dict[str, Any]:
        """Return the changed counters and scalars, and the permutation of each shuffled list."""
        values = self.get_script_attributes()
        for key, (component, name, initial) in self._attributes.items():
            value = getattr(component, name, None)
            if type(value) is not type(initial):
                continue
            if type(value) is int:
                if value != initial:
                    values[key] = value
                continue
            permutation = _find_permutation(initial, value)
            if permutation is not None and (permutation != np.arange(len(permutation))).any():
                values[key] = permutation
        return values

    def copy_changed_weights(self, first_crcs: dict[str, int]) -> dict[str, Any]:
        """Return the samplers' weights that differ from `first_crcs`, to which this adds.

        A resumed script builds a sampler before the variables with its weights are restored.
        """
        weights = {key: np.array(item.weights.tolist()) for key, item in self._samplers.items()}
        return {
            key: array
            for key, array in weights.items()
            if first_crcs.setdefault(key, crc := zlib.crc32(array.data)) != crc
        }

    def set_attributes(self, values: dict[str, Any]) -> None:
        for key, sampler in self._samplers.items():
            if len(values.get(key, ())) == len(sampler.weights):
                torch.as_tensor(sampler.weights).data.copy_(torch.from_numpy(values[key]))
        scalars = self._unedited_values | values
        self.set_script_attributes({key: scalars[key] for key in scalars.keys() - self._attributes})
        for key, (component, name, initial) in self._attributes.items():
            value: Any = getattr(component, name, None)
            if type(value) is not type(initial):
                continue
            if type(value) is int:
                vars(component)[name] = values.get(key, initial)
            elif (current := _find_permutation(initial, value)) is not None:
                permutation = values.get(key, np.arange(len(initial)))
                if len(permutation) == len(current) and (permutation != current).any():
                    value[:] = [initial[index] for index in permutation.tolist()]


def _get_attributes(component: object) -> dict[str, Any]:
    return getattr(component, "__dict__", {})


def _is_component(value: object) -> bool:
    kind = type(value)
    is_node = hasattr(kind, "get_state") and hasattr(kind, "reset")  # Of torchdata.nodes.
    return is_node or hasattr(kind, "set_epoch") or isinstance(value, _COMPONENT_TYPES)


def _is_iterated(component: object) -> bool:
    is_map_style = isinstance(component, Dataset) and not isinstance(component, IterableDataset)
    return hasattr(component, "__iter__") and not (is_map_style or isinstance(component, Stateful))


def _is_tracked(name: str, value: Any) -> bool:
    if type(value) is int:
        return _COUNTER_NAME.search(name) is not None
    is_vector = type(value) is np.ndarray and value.ndim == 1 and value.dtype.kind in "iuUS"
    return (is_vector or type(value) is list) and len(value) <= MAX_SHUFFLED_LENGTH


def _find_permutation(initial: Any, current: Any) -> np.ndarray | None:
    """Return the indices into `initial` that give `current`, if it has the same elements."""
    if len(initial) != len(current):
        return None
    if isinstance(initial, list):
        initial, current = (np.fromiter(map(id, items), np.int64) for items in (initial, current))
    permutation = np.empty(len(initial), np.int32)
    permutation[current.argsort(kind="stable")] = initial.argsort(kind="stable")
    return permutation if np.array_equal(initial[permutation], current) else None
