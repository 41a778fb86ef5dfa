"""What a source's type and attributes say about its length, its batches and its state."""

import inspect
import operator
from collections.abc import Iterator, Sequence
from typing import Any

from torch.utils.data import BatchSampler, DataLoader, DistributedSampler, IterableDataset

from ltps.torch.data.loader_components import find_generators, list_components
from ltps.torch.restore.local_state import Stateful
from ltps.torch.restore.random_state import GeneratorSet


def estimate_length(loader: object) -> int:
    """Return the number of batches of a pass, or 0 if it is unknown."""
    generators = GeneratorSet(find_generators(list_components(loader)))
    try:
        # A bucketing sampler may shuffle in order to count its batches.
        with generators.substitute_states(generators.get_states()):
            return operator.length_hint(loader)
    except NotImplementedError:
        return 0


def has_position_state(loader: object) -> bool:
    """Return whether it has a `state_dict` whose load does not read the pass again."""
    dataset = loader.dataset if isinstance(loader, DataLoader) else None
    is_generator = inspect.isgeneratorfunction(getattr(dataset, "__iter__", None))
    is_stream = isinstance(dataset, IterableDataset) and not isinstance(dataset, Stateful)
    return isinstance(loader, Stateful) and not (is_stream and is_generator)


def find_distributed_sampler(objects: list[Any]) -> "DistributedSampler[Any] | None":
    """Return one whose indices are the samples of the batches, in that order."""
    loaders = [item for item in objects if isinstance(item, DataLoader)]
    if len(loaders) != 1 or any(isinstance(item, IterableDataset) for item in objects):
        return None
    sampler: Any = loaders[0].batch_sampler
    if sampler is None:
        sampler = loaders[0].sampler
    elif isinstance(sampler, BatchSampler) and type(sampler).__module__.startswith("torch"):
        sampler = sampler.sampler
    return sampler if type(sampler).__iter__ is DistributedSampler.__iter__ else None


def is_single_use(loader: Any) -> bool:
    """Return whether it is an iterator whose `__iter__` is built in, or only returns `self`.

    Any other may reset the loader. Its replays are verified like those of every iterable.
    """
    code = getattr(type(loader).__iter__, "__code__", None)
    return isinstance(loader, Iterator) and not (code and code.co_names)


def apply_node_state(loader: Any, is_between_passes: bool) -> None:
    """The Loader of torchdata.nodes defers a state, and would continue a pass that has ended."""
    loader._iter_for_state_dict = False
    if is_between_passes:
        state, loader._next_iter_state_dict = loader._next_iter_state_dict, None
        iterator = loader._it or iter(loader)
        iterator.reset(state)
        if iterator._num_yielded:
            next(iterator, None)  # Its sampler advances the epoch only after a read.


def get_batch_size(loader: Any) -> int | None:
    inner = [item for item in list_components(loader).values() if isinstance(item, DataLoader)]
    for owner in (loader, getattr(loader, "batch_sampler", None), *inner[:1]):
        if type(size := getattr(owner, "batch_size", None)) is int:
            return size
    return None


def measure_batches(batches: Any) -> int | None:
    """Return the size of the first batches, except a final one, if it is constant."""
    sizes = set(map(_measure_batch, batches[: min(len(batches) - 1, 8)]))
    return sizes.pop() if len(sizes) == 1 and len(batches) > 2 else None


def _measure_batch(batch: Any) -> int | None:
    """Return the length of the first tensor in `batch`."""
    if isinstance(batch, dict):
        batch = list(batch.values())
    if isinstance(batch, Sequence) and not isinstance(batch, str):
        return _measure_batch(batch[0]) if batch else None
    return batch.shape[0] if getattr(batch, "ndim", 0) else None
