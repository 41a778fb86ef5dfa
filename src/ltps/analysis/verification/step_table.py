"""Per-step state that is compressed while it is not in use, and the format of all saved state."""

import io
import pickle
import re
import zlib
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, Generic, TypeVar

BLOCK_STEP_COUNT = 32
MAX_OPEN_BLOCK_COUNT = 512
"""Over all tables. It covers the steps of two log segments."""
_ALLOWED_CLASS_PATTERN = re.compile(
    r"ltps\.(analysis\.(records|restore_discards|verification\.\w+)|logs\.\w+_events) \w+"
    r"|builtins (dict|int|float|list|range|set)|collections (Counter|defaultdict|deque)|array array"
)

T = TypeVar("T")


class StateUnpickler(pickle.Unpickler):
    """Creates only containers and the verifier's classes, so that a file cannot run code."""

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == ("array", "_array_reconstructor"):
            return super().find_class(module, name)
        if _ALLOWED_CLASS_PATTERN.fullmatch(f"{module} {name}"):
            value = super().find_class(module, name)
            if isinstance(value, type) and value.__module__ == module:
                return value
        raise pickle.UnpicklingError(f"{module}.{name} is not a part of the verifier's state")


class OpenBlocks:
    """The uncompressed blocks of all tables, oldest first."""

    def __init__(self) -> None:
        self.blocks: deque[tuple[StepTable[Any], int]] = deque()

    def compress_oldest(self, keeps_recent: bool = True) -> None:
        """Changes to values that a table returned before this call may be lost."""
        while len(self.blocks) > keeps_recent * MAX_OPEN_BLOCK_COUNT:
            table, index = self.blocks.popleft()
            table.compress_block(index)


class StepTable(Generic[T]):
    """A `defaultdict` by step. Values must not share mutable objects with other state."""

    def __init__(self, create_value: Callable[[], T], open_blocks: OpenBlocks) -> None:
        self._create_value = create_value
        self._open_blocks = open_blocks
        self._blocks: dict[int, dict[int, T] | bytes] = {}

    def _open_block(self, index: int) -> dict[int, T]:
        if isinstance(data := self._blocks.get(index), dict):
            return data
        block: dict[int, T] = {}
        if data:
            block = StateUnpickler(io.BytesIO(zlib.decompress(data))).load()
        self._blocks[index] = block
        self._open_blocks.blocks.append((self, index))
        return block

    def compress_block(self, index: int) -> None:
        self._blocks[index] = zlib.compress(pickle.dumps(self._blocks[index]), 1)

    def __getitem__(self, step: int) -> T:
        if step not in (block := self._open_block(step // BLOCK_STEP_COUNT)):
            block[step] = self._create_value()
        return block[step]

    def get(self, step: int) -> T | None:
        return self._open_block(step // BLOCK_STEP_COUNT).get(step)

    def pop_items(self) -> Iterator[tuple[int, T]]:
        """Remove and yield all steps in order. Compresses other blocks between them."""
        for index in sorted(self._blocks):
            block = self._open_block(index)
            self._blocks[index] = {}
            yield from sorted(block.items())
            self._open_blocks.compress_oldest()
