"""Saves the random generators of a DataLoader's processes with their batches, and sets them.

A restore can thus skip batches, and its processes still draw the numbers that PyTorch's would.
"""

import dataclasses
import functools
import types
from typing import Any, ClassVar

from torch.utils.data import DataLoader, get_worker_info
from torch.utils.data.dataloader import _BaseDataLoaderIter

from ltps.torch.data.loader_components import find_generators, list_components
from ltps.torch.restore.random_state import GeneratorSet, States, pack_changed

ProcessStates = dict[int, States]
"""By the index of the process. Part of the checkpoint format."""


@dataclasses.dataclass
class LoadReport:
    process_index: int
    previous_states: States
    """Of the generators that the load drew from."""
    states: States
    """After the load: of the same generators, or of all those of a persistent process."""
    batch: Any = None


class ProcessHooks:
    """Replaces the `collate_fn` and `worker_init_fn` of a loader. They run in its processes."""

    current: ClassVar["ProcessHooks"]

    def __init__(self, loader: DataLoader[Any], initial_states: ProcessStates) -> None:
        _wrap_iterator()
        self._collate, self._initialize = loader.collate_fn, loader.worker_init_fn
        self._is_persistent = loader.persistent_workers
        self._initial_states = initial_states
        self._task: RestoreTask | None = None

    def get_options(self) -> dict[str, Any]:
        return {"collate_fn": self._collate_samples, "worker_init_fn": self._initialize_process}

    def begin_task(self, task: "RestoreTask") -> None:
        self._task = task
        self._set_states(task.previous_states)

    def _initialize_process(self, index: int) -> None:
        if self._initialize is not None:
            self._initialize(index)
        info = get_worker_info()
        assert info
        # The generators have the names that they have in the main process.
        loader = types.SimpleNamespace(dataset=info.dataset, collate_fn=self._collate)
        self._index, self._generators = (
            index,
            GeneratorSet(find_generators(list_components(loader))),
        )
        self._set_states(self._initial_states.get(index, {}))
        ProcessHooks.current = self

    def _set_states(self, states: States) -> None:
        self._generators.set_states(states)
        self._states = self._generators.get_states()

    def _collate_samples(self, samples: Any) -> LoadReport:
        task, self._task = self._task, None
        batch = None if task and task.is_padding else self._collate(samples)
        previous = self._states
        self._set_states(task.final_states if task else {})
        states = pack_changed(self._states, {} if self._is_persistent else previous)
        return LoadReport(self._index, pack_changed(previous, self._states), states, batch)


@dataclasses.dataclass
class RestoreTask:
    """Indices that set the generators of the process which receives them, around their load."""

    indices: Any
    previous_states: States
    final_states: States
    is_padding: bool
    """Whether it only takes a process's turn, so that later batches reach their own processes."""

    def __reduce__(self) -> tuple[Any, ...]:
        """A process unpickles a task right before it loads it, and gets the plain indices."""
        return _begin_task, tuple(vars(self).values())


def _begin_task(indices: Any, *fields: Any) -> Any:
    ProcessHooks.current.begin_task(RestoreTask(indices, *fields))
    return indices


def take_report(iterator: object) -> LoadReport | None:
    """Return that of the batch which `iterator` has just yielded."""
    return getattr(iterator, "__dict__", {}).pop("_load_report", None)


@functools.cache
def _wrap_iterator() -> None:
    """Also the script may read from persistent processes, and must get plain batches."""
    method = _BaseDataLoaderIter.__next__

    @functools.wraps(method)
    def read_batch(iterator: Any) -> Any:
        if not isinstance(result := method(iterator), LoadReport):
            return result
        iterator._load_report = dataclasses.replace(result, batch=None)
        return result.batch

    _BaseDataLoaderIter.__next__ = read_batch  # type: ignore[method-assign,assignment]
