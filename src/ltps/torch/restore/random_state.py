"""Comparable, serializable states of the random generators of PyTorch, NumPy and Python."""

import array
import contextlib
import random
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import torch

States = dict[str, Any]
"""Generator states by name. A state is never modified in place."""

GLOBAL_GENERATORS: dict[str, Any] = {
    "torch": torch.default_generator,
    "numpy": np.random,
    "random": random,
}
GENERATOR_TYPES = (torch.Generator, np.random.Generator, np.random.RandomState, random.Random)


def is_generator(value: object) -> bool:
    return isinstance(value, GENERATOR_TYPES) and not isinstance(value, random.SystemRandom)


def select_changed(states: States, reference: States) -> States:
    """Return the entries of `states` that differ from those of `reference`."""
    return {name: state for name, state in states.items() if state != reference.get(name)}


def pack_changed(states: States, reference: States) -> States:
    """Like `select_changed`, for states that are only set again: 625 integers encode slowly."""
    return {
        name: [state[0], array.array("I", state[1]).tobytes(), state[2]]
        if isinstance(state, tuple)
        else state
        for name, state in select_changed(states, reference).items()
    }


def get_generator_state(generator: Any) -> Any:
    if isinstance(generator, torch.Generator):
        return generator.get_state().numpy().tobytes()
    if generator is random or isinstance(generator, random.Random):
        return generator.getstate()
    if isinstance(generator, np.random.Generator):
        return _pack_arrays(generator.bit_generator.state)
    return _pack_arrays(generator.get_state(legacy=False))


def set_generator_state(generator: Any, state: Any) -> None:
    if isinstance(generator, torch.Generator):
        generator.set_state(torch.frombuffer(bytearray(state), dtype=torch.uint8))
    elif generator is random or isinstance(generator, random.Random):
        is_packed = isinstance(state, list)
        generator.setstate(
            (state[0], (*array.array("I", state[1]),), state[2]) if is_packed else state
        )
    elif isinstance(generator, np.random.Generator):
        generator.bit_generator.state = _unpack_arrays(state)
    else:
        generator.set_state(_unpack_arrays(state))


def _pack_arrays(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _pack_arrays(item) for key, item in value.items()}
    return (value.tobytes(), value.dtype.str) if isinstance(value, np.ndarray) else value


def _unpack_arrays(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _unpack_arrays(item) for key, item in value.items()}
    return np.frombuffer(*value).copy() if isinstance(value, tuple) else value


class GeneratorSet:
    """The three global generators, and optionally others."""

    def __init__(self, others: Mapping[str, Any] | None = None) -> None:
        self._generators = {**GLOBAL_GENERATORS, **(others or {})}

    def __contains__(self, generator: object) -> bool:
        return any(item is generator for item in self._generators.values())

    def get_states(self) -> States:
        return {name: get_generator_state(item) for name, item in self._generators.items()}

    def set_states(self, states: States) -> None:
        """Load `states`, except those of generators that this set lacks."""
        for name, state in states.items():
            if name in self._generators:
                set_generator_state(self._generators[name], state)

    @contextlib.contextmanager
    def substitute_states(self, states: States) -> Iterator[None]:
        previous = {name: get_generator_state(self._generators[name]) for name in states}
        self.set_states(states)
        try:
            yield
        finally:
            self.set_states(previous)
