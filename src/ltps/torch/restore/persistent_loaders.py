"""The script's own loaders with `persistent_workers`, which draw a seed only in their first pass.

A resumed script skips that pass, so its next one must take the seed from the checkpoint.
"""

import itertools
import weakref
from collections.abc import Callable
from typing import Any, ClassVar

import torch
from torch.utils.data import DataLoader

from ltps.torch.model.script_optimizers import find_other_instances
from ltps.torch.restore.random_state import States, get_generator_state, set_generator_state
from ltps.torch.restore.script_frames import generate_frames, is_library

SEED_PREFIX = "base seed "
_MAX_MEMBER_COUNT = 256
"""Of each container or record, this many members are searched for a loader."""


class PersistentLoaders:
    current: ClassVar["PersistentLoaders | None"] = None

    def __init__(self) -> None:
        PersistentLoaders.current = self
        self._loaders = weakref.WeakValueDictionary[str, DataLoader[Any]]()
        """Those that have started their processes."""
        self._states: States = {}
        """Of the generator from which each of them drew its seed."""
        self._saved_states: States = {}
        """Of those that only the earlier run has started."""
        self._restored_loaders = weakref.WeakSet[DataLoader[Any]]()
        """Those that existed at the restore. One that a validation builds draws in every run."""

    def create_iterator(self, loader: DataLoader[Any], create: Callable[[Any], Any]) -> Any:
        if not (loader.persistent_workers and loader.num_workers) or loader._iterator is not None:
            return create(loader)
        kind = f"{SEED_PREFIX}{_find_name(loader)} {type(loader.dataset).__name__}"
        names = (f"{kind} {loader.batch_size} {index}" for index in itertools.count())
        name = next(item for item in names if item not in self._loaders)
        generator, saved = loader.generator, self._saved_states.pop(name, None)
        if saved and loader in self._restored_loaders:
            loader.generator = torch.Generator()
            set_generator_state(loader.generator, saved)
        self._loaders[name] = loader
        self._states[name] = get_generator_state(loader.generator or torch.default_generator)
        try:
            return create(loader)
        finally:
            loader.generator = generator

    def get_states(self) -> States:
        return self._saved_states | {name: self._states[name] for name in list(self._loaders)}

    def load_states(self, states: States) -> None:
        """Load the result of `get_states`, beside which `states` may have other generators."""
        self._saved_states = {
            name: state
            for name, state in states.items()
            if name.startswith(SEED_PREFIX) and name not in self._loaders
        }
        if self._saved_states:
            self._restored_loaders.update(find_other_instances(DataLoader, ()))


def _find_name(loader: object) -> str:
    """Return its outermost variable, since a resumed script may start loaders in another order."""
    for frame in reversed(list(generate_frames(None))):
        for name, value in list(frame.f_locals.items()):
            if value is loader:
                return str(name)
            members = value if type(value) in (dict, list, tuple) else _get_attributes(value)
            items = members.values() if isinstance(members, dict) else members
            for index, item in enumerate(list(itertools.islice(items, _MAX_MEMBER_COUNT))):
                if item is loader:
                    return f"{name}[{index}]"
    return ""


def _get_attributes(value: object) -> dict[str, Any]:
    is_record = type(value).__name__.endswith("Namespace") or not is_library(type(value).__module__)
    return getattr(value, "__dict__", {}) if is_record else {}
