"""Prepares a loader's components for a pass: sets their epoch, and makes their order repeatable."""

import contextlib
import functools
from collections.abc import Iterator
from typing import Any

from torch.utils.data import DataLoader

from ltps.torch.data.loader_components import list_components
from ltps.torch.restore.loop_draws import record_validation
from ltps.torch.restore.persistent_loaders import PersistentLoaders
from ltps.worker.epoch_calls import get_epoch_calls, trainer_epoch, wrap_set_epoch

_open_passes: list[tuple[int, list[Any]]] = []
"""While the Trainer reads: the epoch and its prepared components, also for a wrapper's thread."""


def record_script_epochs(components: list[Any], first_epoch: int) -> None:
    """Record the epochs that the script has set for the loop that starts at `first_epoch`."""
    for component in components:
        if not hasattr(type(component), "set_epoch"):
            continue
        for owner in type(component).__mro__:  # It may not come from a `class` statement.
            wrap_set_epoch(owner)
        calls, attributes = get_epoch_calls(component), getattr(component, "__dict__", {})
        epoch = attributes.get("epoch", attributes.get("_epoch"))
        if calls.script_argument is not None:
            calls.loop_arguments[first_epoch] = calls.script_argument
        elif not calls.is_known and isinstance(epoch, int) and epoch > 0:  # Of its constructor.
            calls.loop_arguments[first_epoch] = epoch
        calls.is_known = True


def prepare_components(components: list[Any], epoch: int) -> None:
    token = trainer_epoch.set(epoch)
    try:
        for component in components:
            if hasattr(component, "set_epoch"):
                component.set_epoch(epoch)
            if isinstance(component, DataLoader):
                component.in_order = True  # A replay cannot repeat the timing of its processes.
    finally:
        trainer_epoch.reset(token)


@contextlib.contextmanager
def prepare_nested_loaders(components: list[Any], epoch: int) -> Iterator[None]:
    """Prepare each DataLoader that starts in this block, however a wrapper refers to it."""
    wrap_data_loader()
    _open_passes.append((epoch, components))
    try:
        yield
    finally:
        _open_passes.pop()


@functools.cache
def wrap_data_loader() -> None:
    method = DataLoader.__iter__

    @functools.wraps(method)
    def create_iterator(loader: DataLoader[Any]) -> Any:
        for epoch, prepared in _open_passes[-1:]:
            prepared_ids, nested = set(map(id, prepared)), list_components(loader).values()
            components = [item for item in nested if id(item) not in prepared_ids]
            record_script_epochs(components, epoch)
            prepare_components(components, epoch)
        is_source = _open_passes or "_ltps_sampler" in vars(loader)  # Of a LoaderAdapter.
        loaders = None if is_source else PersistentLoaders.current
        iterator = loaders.create_iterator(loader, method) if loaders else method(loader)
        record_validation()
        return iterator

    DataLoader.__iter__ = create_iterator  # type: ignore[method-assign,assignment]
