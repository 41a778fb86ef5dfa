"""Makes an iterator replayable although other code draws from its generators between reads.

A state of a Mersenne Twister takes 2.5 kB or more, so it is logged as the number of key updates
since the state that a replay has at that point, and the few fields beside the key.
"""

import ast
import zlib
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch

from ltps.torch.restore.random_state import (
    GeneratorSet,
    States,
    get_generator_state,
    select_changed,
)

MAX_LOG_BYTES = 16 << 20
_BLOCK_BYTES = 32 << 10
_KEY_LENGTH = 624
_TORCH_SEED, _TORCH_KEY = slice(0, 8), slice(24, 24 + 8 * _KEY_LENGTH)
_MAX_UPDATE_COUNT = 1 << 17
_MAX_RESEEDED_UPDATE_COUNT = 1 << 8
"""Bounds the search once it has failed, since a script that reseeds does so in every step."""

Offsets = tuple[bytes, ...]
"""Part of the checkpoint format: compressed blocks of lines, then the uncompressed latest lines."""


class RandomLog:
    """Logs, for each read, the states of the generators that both it and other code drew from.

    Attributes:
        entries: Whole states by read index: of the first read, and of all up to release 0.3.
        offsets: The other reads' states. Both are replaced, never modified in place.
        is_replaying: Whether reads take their states from the log.
        logs_first_read: Set if a replay may reach the first read with other states.
    """

    def __init__(
        self,
        generators: GeneratorSet,
        entries: dict[int, States] | None = None,
        offsets: Offsets = (),
    ) -> None:
        self.entries = entries or {}
        self.offsets: Offsets = ()
        self.is_replaying = False
        self.logs_first_read = False
        self._generators = generators
        self._saved_lines = _generate_lines(offsets)
        self._saved_line = next(self._saved_lines, None)
        self._reseeded_names: set[str] = set()
        self._read_count = 0
        self._replay_states: States = {}
        """The states that a replay would have at this point."""

    def end_replay(self) -> None:
        self.is_replaying = False
        self.entries = {key: item for key, item in self.entries.items() if key < self._read_count}
        self._replay_states = self._generators.get_states()

    def read_item(self, iterator: Iterator[Any]) -> Any:
        index, generators = self._read_count, self._generators
        self._read_count += 1
        if self.is_replaying:
            self._load_states(index)
            return next(iterator)
        before = generators.get_states()
        expected = self._replay_states = self._replay_states or before
        try:
            return next(iterator)
        finally:  # The read that ends a pass may draw too.
            drawn = select_changed(generators.get_states(), before)
            self._replay_states = expected | drawn
            states = {name: before[name] for name in drawn}
            if states and self.logs_first_read and not index:
                self.entries = {0: states}
            elif shared := select_changed(states, expected):
                offsets = {
                    name: self._encode_state(name, expected[name], shared[name]) for name in shared
                }
                self._append_line(index, offsets)

    def _load_states(self, index: int) -> None:
        self._generators.set_states(self.entries.get(index, {}))
        if self._saved_line and self._saved_line[0] == index:
            states, offsets = self._generators.get_states(), self._saved_line[1]
            self._generators.set_states(
                {
                    name: _decode_state(states[name], *offsets[name])
                    for name in offsets & states.keys()
                }
            )
            self._append_line(index, offsets)
            self._saved_line = next(self._saved_lines, None)

    def _encode_state(self, name: str, base: Any, state: Any) -> tuple[int | None, Any]:
        key, fields = _split_state(state)
        if key is None:
            return None, state
        limit = _MAX_RESEEDED_UPDATE_COUNT if name in self._reseeded_names else _MAX_UPDATE_COUNT
        if (count := _count_updates(_get_base_key(base, fields), key, limit)) is None:
            self._reseeded_names.add(name)
            return None, state
        return count, fields

    def _append_line(self, index: int, offsets: dict[str, Any]) -> None:
        *blocks, lines = self.offsets or (b"",)
        lines += f"{(index, offsets)!a}\n".encode()
        if len(lines) > _BLOCK_BYTES:
            blocks, lines = [*blocks, zlib.compress(lines)], b""
            if sum(map(len, blocks)) > MAX_LOG_BYTES:
                raise RuntimeError(
                    f"the source of iterate_batches and the script both use the random generators "
                    f"{sorted(offsets)}, whose log exceeds {MAX_LOG_BYTES} bytes at batch {index}; "
                    "give the dataset a generator of its own, or use loader processes"
                )
        self.offsets = (*blocks, lines)


def _generate_lines(offsets: Offsets) -> Iterator[tuple[int, dict[str, Any]]]:
    for index, block in enumerate(offsets, 1):
        lines = block if index == len(offsets) else zlib.decompress(block)
        yield from map(ast.literal_eval, lines.decode().splitlines())


def _split_state(state: Any) -> tuple[np.ndarray | None, Any]:
    """Return the key and the other fields; no key unless `state` is a Mersenne Twister's."""
    if isinstance(state, bytes):
        key = np.frombuffer(state[_TORCH_KEY], np.uint64).astype(np.uint32)
        return key, state[: _TORCH_KEY.start] + state[_TORCH_KEY.stop :]
    if isinstance(state, tuple):
        version, words, normal = state
        return np.array(words[:_KEY_LENGTH], np.uint32), (version, words[_KEY_LENGTH:], normal)
    if state["bit_generator"] != "MT19937":
        return None, state
    return np.frombuffer(*state["state"]["key"]), state | {"state": state["state"] | {"key": None}}


def _decode_state(base: Any, update_count: int | None, fields: Any) -> Any:
    if update_count is None:
        return fields
    twister = _create_twister(_get_base_key(base, fields), _KEY_LENGTH)
    twister.random_raw(update_count * _KEY_LENGTH, output=False)
    key = twister.state["state"]["key"]
    if isinstance(fields, bytes):
        start = _TORCH_KEY.start
        return fields[:start] + key.astype(np.uint64).tobytes() + fields[start:]
    if isinstance(fields, tuple):
        return fields[0], (*key.tolist(), *fields[1]), fields[2]
    return fields | {"state": fields["state"] | {"key": (key.tobytes(), key.dtype.str)}}


def _get_base_key(base: Any, fields: Any) -> Any:
    """A state of PyTorch names its seed, so it can be derived after `manual_seed` too."""
    if isinstance(base, bytes) and base[_TORCH_SEED] != fields[_TORCH_SEED]:
        seed = int(np.frombuffer(fields[_TORCH_SEED], np.uint64)[0])
        base = get_generator_state(torch.Generator().manual_seed(seed))
    return _split_state(base)[0]


def _create_twister(key: np.ndarray, position: int) -> np.random.MT19937:
    twister = np.random.MT19937(0)
    twister.state = {"bit_generator": "MT19937", "state": {"key": key, "pos": position}}
    return twister


def _count_updates(base_key: np.ndarray, key: np.ndarray, limit: int) -> int | None:
    """Return how many updates lead from `base_key` to `key`; None if more than about `limit`."""
    if np.array_equal(base_key, key):
        return 0
    expected = _create_twister(key, 0).random_raw(_KEY_LENGTH)
    twister, count = _create_twister(base_key, _KEY_LENGTH), 0
    while count < limit:
        outputs = twister.random_raw((min(count + 4, 256), _KEY_LENGTH))
        for row in np.flatnonzero(outputs[:, -1] == expected[-1]):
            if np.array_equal(outputs[row], expected):
                return count + int(row) + 1
        count += len(outputs)
    return None
