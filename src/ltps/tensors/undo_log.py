"""Before-images of a shard's recent steps, with which it returns to an earlier version."""

import math
from collections import deque
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from ltps.tensors.layout import DENSE_SEGMENT, Ids
from ltps.tensors.row_store import BeforeImage

if TYPE_CHECKING:
    from ltps.tensors.shard_state import ShardState

MIN_BUDGET_BYTES = 256 << 20
"""A larger shard's before-images may take as much memory as the shard."""


@dataclass(slots=True, eq=False)
class Savepoint:
    version: int
    annotation: Any
    update_counts: list[Ids]
    """Of the tables."""
    structures: dict[str, dict[str, int]]
    free_rows: dict[str, list[Ids]]
    images: dict[str, list[BeforeImage]] = field(default_factory=dict)
    """Of the writes until the next savepoint, in their order."""
    size: int = 0
    """Of `images`, once the next savepoint exists."""

    def has_writes(self) -> bool:
        return any(self.images.values())


class UndoLog:
    """It costs nothing before the first savepoint, and then one copy of each written row."""

    def __init__(self, state: "ShardState") -> None:
        self._state = state
        self._savepoints: deque[Savepoint] = deque()
        self.size = 0
        self._is_full = False

    @property
    def newest(self) -> Savepoint | None:
        return self._savepoints[-1] if self._savepoints else None

    def get_max_step_count(self) -> float:
        """Return how many steps the byte budget holds, once it is exhausted."""
        return len(self._savepoints) - 1 if self._is_full else math.inf

    def add_savepoint(self, version: int, annotation: Any, max_count: int) -> None:
        """Record that the state has `version` now. It replaces a savepoint of that version."""
        state, savepoints = self._state, self._savepoints
        if savepoints:
            last = savepoints[-1]
            last.size = sum(image.size for images in last.images.values() for image in images)
            self.size += last.size
        counts = [item.copy() for item in state.update_counts[DENSE_SEGMENT + 1 :]]
        structures = {name: store.get_structure() for name, store in state.stores.items()}
        free_rows = {name: store.get_free_rows() for name, store in state.stores.items()}
        savepoints.append(Savepoint(version, annotation, counts, structures, free_rows))
        self._start_recording()
        budget = max(MIN_BUDGET_BYTES, state.get_size())
        self._is_full = self.size > budget or (self._is_full and 2 * self.size > budget)
        while len(savepoints) > max_count or self.size > budget:
            self.size -= savepoints.popleft().size

    def get_annotations(self) -> dict[int, Any]:
        """Return that of each version to which the state can return."""
        return {item.version: item.annotation for item in self._savepoints}

    def clear(self) -> None:
        self._savepoints.clear()
        self.size = 0
        self._start_recording()

    def restore_version(self, version: int) -> None:
        """Undo all writes since the savepoint of `version`, and drop the later savepoints."""
        state, savepoints = self._state, self._savepoints
        if version not in self.get_annotations():
            raise KeyError(f"shard {state.shard} has no savepoint of version {version}")
        undone = [savepoints.pop()]
        while undone[-1].version != version:
            undone.append(savepoints.pop())
        self.size -= sum(item.size for item in undone)
        target = undone[-1]
        for name, store in state.stores.items():
            store.before_images = None
            for image in (image for item in undone for image in reversed(item.images[name])):
                store.write_rows(*image)
            store.set_structure(target.structures[name])
            store.rebuild_index(target.free_rows[name])
        for counts, saved in zip(
            state.update_counts[DENSE_SEGMENT + 1 :], target.update_counts, strict=True
        ):
            counts[:] = saved
        state.clear_caches()
        target.size = 0
        savepoints.append(target)
        self._start_recording()

    def _start_recording(self) -> None:
        for name, store in self._state.stores.items():
            store.before_images = None
            if self._savepoints:
                store.before_images = self._savepoints[-1].images[name] = []
