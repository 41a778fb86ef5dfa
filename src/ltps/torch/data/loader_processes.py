"""Carries the random states of a map-style DataLoader's persistent processes over a restore.

Without them, only loading all earlier epochs again would give the same augmentations.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator
from typing import Any

from torch.utils.data import DataLoader, get_worker_info

from ltps.torch.data.loader_components import find_generators, list_components
from ltps.torch.restore.random_state import GeneratorSet, States

ProcessStates = dict[int, States]
"""By the index of the process. Part of the checkpoint format."""


@functools.cache
def _get_process_generators() -> tuple[int, GeneratorSet]:
    info = get_worker_info()
    assert info
    return info.id, GeneratorSet(find_generators(list_components(info.dataset)))


def collate_with_states(collate: Callable[[Any], Any], samples: Any) -> tuple[Any, ProcessStates]:
    batch = collate(samples)
    index, generators = _get_process_generators()
    return batch, {index: generators.get_states()}


def initialize_process(
    initialize: Callable[[int], None] | None, states: ProcessStates, index: int
) -> None:
    if initialize is not None:
        initialize(index)
    _get_process_generators()[1].set_states(states.get(index, {}))


@contextlib.contextmanager
def reseed_processes(components: list[Any]) -> Iterator[None]:
    """Give other random numbers to the processes that `components` start in this block."""
    functions = {item: item.worker_init_fn for item in components if isinstance(item, DataLoader)}
    for loader, initialize in functions.items():
        loader.worker_init_fn = functools.partial(_reseed_process, initialize)
    try:
        yield
    finally:
        for loader, initialize in functions.items():
            loader.worker_init_fn = initialize


def _reseed_process(initialize: Callable[[int], None] | None, index: int) -> None:
    initialize_process(initialize, {}, index)
    generators = _get_process_generators()[1]
    generators.reseed_generators(generators.get_states(), 0)
